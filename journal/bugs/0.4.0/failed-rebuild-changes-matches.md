# A failed rebuild changed matches and scores

**Found by** the suspects tester. The rows that the pass had visited matched fields and `copy_to` targets that had been added after their last write. The others did not.

**Cause.** The pass indexed each row with the whole mapping, and a failure retired only the pending fields.

**Fix.** The step `RepairRowsV5` writes only pending fields while the rebuild runs, and marks the rows that may lack values of live ones. The pass after the switch, which removes the old values, indexes the marked rows completely. The task now ends after that pass, so a completed rebuild still includes the added fields.

**Rejected.** Leaving members under their unmapped names until the switch: a new mirror field would then reproduce them a second time.

**Test.** `rebuild::effects::only_a_completed_rebuild_indexes_the_values_of_added_fields`, `nested::combined_model`, and the process test `rebuild::failed_task_forgets_a_deleted_row_and_completed_task_has_indexed_the_added_fields`.

**Cost.** A task lasts until the second pass ends, and cannot be cancelled during it. Marked rows are indexed twice, and their next patch rewrites them.
