# A fold during a rebuild into `date` rewrote a year in `_source`

- **Found by:** the core tester. No release had it.
- **Symptom:** 2020 became 1577836800000 after a rebuild from `long` to `date`, if a patch of a large row was folded meanwhile.
- **Cause:** a fold has semantics version 3, under which both the live and the pending column reproduce 2020, so it dropped the stored value. The patch had given the pending column the year.
- **Fix:** a fold keeps a value that the pending column really has as a year. No log of a release has such a column.
- **Rejected:** a fold step of version 5, which an owner that has not yet seen that version would not log.
- **Test:** `fold_keeps_a_number_that_the_pending_date_reads_as_a_year` in `freshdex-shard/tests/shard/rebuild/effects.rs`.
- **Side effect:** the first version of the fix panicked when the pending field was a vector, which `shard_has_the_results_and_the_rows_of_the_evaluator` showed.
