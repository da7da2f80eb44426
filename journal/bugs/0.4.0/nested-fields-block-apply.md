# A document cost its children times all mapped nested fields

**Found by** the stress tester: 600 documents with 10,000 empty children and 990 mapped fields blocked an index for over a minute.

**Cause.** The extraction visited every child once per mapped leaf. Likewise, each key and each `null` of any object was compared with all inputs of its member.

**Fix.** Each child is walked once, and a lazily built tree finds the inputs below a key (`value/input_tree.rs`). The values and their order are unchanged, so nothing is charged or gated.

**Rejected.** Sorting or grouping the inputs for each document would slow down small documents in wide mappings.

**Tests.** `wide_objects` in freshdex-core, and `keys_cause_a_bounded_number_of_scans`. A test of the keys by their time passed without the fix too, and was dropped. The reproduction's bulk takes 5 s in a debug build.

**Open.** A stored value that does not fit its later fields is still visited once per field.
