# A failed rebuild kept a deleted row's key and value

**Found by** the upgrade tester. Every later catalog, and the task's response, had both after the row was deleted and purged.

**Cause.** The task's reason quoted them, and only the next rebuild replaced it.

**Fix.** The reason no longer quotes the value. From cluster version 5 on, the coordinator's node looks the row up every 15 s, removes its key once it is deleted, and removes a value that 0.3.0 has stored.

**Test.** The process tests `rebuild::failed_or_cancelled_rebuild_changes_nothing` and `rebuild::failed_task_forgets_a_deleted_row_and_completed_task_has_indexed_the_added_fields`.

**Cost.** The error names the document, the field and the expected type, but not the value. Each such index takes one get per 15 s.
