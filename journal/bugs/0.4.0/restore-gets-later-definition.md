# A restore to a time got a later mapping and later settings

**Found by** the snapshots tester. After over 16 changes of a definition, a restore had later fields, later settings or a pending rebuild.

**Cause.** A window forgot a definition whose fields the next one also had.

**Fix.** From cluster version 5 a window keeps every definition. The newest is stored in full, and each earlier one as a delta from the next (`freshdex-core/src/schema/delta.rs`): a schema version, the added bytes of the mapping's text and a
merge patch of the settings. A delta is used only if applying it gives exactly the definition. Below that version, only definitions that differ in added fields are merged.

**Tests.** `restore_has_the_definition_of_its_time_after_many_changes`, `delta_restores_the_definition_and_does_not_grow_with_the_mapping`.

**Cost.** Each change copies and compares the definition once or twice on the control loop. A change of an existing field, such as the end of a rebuild, keeps a full definition.
