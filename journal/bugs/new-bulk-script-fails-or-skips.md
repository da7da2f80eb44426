# A bulk's script reported `noop` where it fails alone

**Found by** the clients audit's bulk fuzzer (seed 20757), rerun after `new-script-comparison-has-gaps.md` had fixed its seeds 1923, 11593 and 11634. The script saw an object that only a later item maps, and got 200 with `noop` instead of 400 or the documented 429. No row was altered.

**Cause.** The two dry runs compared only the row after the script, which neither a failure nor a `noop` changes.

**Fix.** A failure is a result of its own (`RowHash::Failed`).

**Test.** `test_bulk_script_that_fails_alone_is_no_noop_before_a_later_field`.

**Cost.** None.
