# A restored index completed its source's rebuild

**Found by** the histories tester. A snapshot from during a rebuild, which was later cancelled, restored an index that changed its own mapping within seconds.

**Cause.** The restored definition had the source's `pending_mapping` and task.

**Fix.** `create_restored_definition` aborts the rebuild, which retires the pending fields in a further schema version, and removes the task. A definition chose its message encoding by that task, so a rebuilt schema
without one would have been encoded wrongly. The encoding now follows the schema's replacements, and below cluster version 5 the copy keeps the task as a cancelled one.

**Test.** `copy_inherits_no_rebuild`.

**Cost.** None.
