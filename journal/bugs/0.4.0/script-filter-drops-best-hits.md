# A script filter of `function_score` lost the best hits

**Found by** the search tester.

**Symptom.** With a script that fails only on excluded rows, a search returned unboosted rows with status 200.

**Cause.** The top-k search computed the factors of unverified candidates with failures suppressed. After a failure the rest of the batch counted as false, which gave too low a bound.

**Fix.** A filter that can fail is never a leaf of the score tree, and never part of one. Such a query scores its matches, as one with a script score does.

**Rejected.** Treating a failure as a match: under `must_not`, or with a weight below 1, that is no upper bound.

**Test.** `failure_on_an_excluded_row_has_no_effect` in `tests/model/script_failures.rs`.

**Cost.** A text search with a script in a function's filter, or under `must_not`, no longer skips rows by their score bounds. This was not timed.
