# Pages by a large `scaled_float` skipped rows or never ended

**Found by** the search audit. It showed with a factor of 100 and tied values near 3.6e13.

**Cause.** Between 2^51 and 2^52, dividing the scaled integer and scaling it again can give its neighbor.

**Fix.** A cursor is read as the neighboring integer that prints as its value. The first two versions of the test passed without the fix, because they had no ties.

**Test.** `pages_by_a_large_scaled_value_have_each_row_once`.
