# No budget counted the rows that dry runs compute

**Found by** the fields audit. 64 concurrent bulks of 13 KB, whose scripts each built a row of 2 MiB, took a node beyond 4,096 MiB.

**Cause.** A batch keeps each result until its response. Only the work limit of each batch bounded them.

**Fix.** The bytes by which a result exceeds its row and its item are reserved from the budget for responses. Once that fails, the batch's further scripts run only in apply.
The first attempt still ran the scripts of rows with priority, and peaked at 3,576 MiB. The peak is now 1,586 MiB, and 676 MiB without dry runs (one run each, debug build).

**Test.** `results_of_dry_runs_share_the_response_budget`.

**Cost.** While that budget is exhausted, large responses get 429, and so does a script that adds a field.
