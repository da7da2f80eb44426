# An idle node refused concurrent searches with `size: 10000` and one hit each

**Found by** the client audit. About 230 of 320 such searches got 429, and 196-215 on `dd3df4c`. With pauses between them, a single node refused 84% against 0.2%, because its searches now wait for a GET.

**Cause.** Each search reserved 4 KiB per requested hit before it ran, and failed if that estimate did not fit.

**Fix.** Estimates take at most a quarter of the budget. Beyond that, a read starts with the lowest limit, and reserves more only when its sources exceed it.

**Test.** `search_with_a_large_size_and_few_hits_needs_no_budget` got 429 before the fix.

**Cost.** While the budget is a quarter full, a read with many sources runs again for each factor of 4 above 256 KiB.
