# A restore altered rows that precede a mapping change

**Found by** the operator audit. An array from before its `knn_vector` was rounded, a dotted key was nested, and a member from before `dynamic: true` added a field.

**Cause.** Export assumed that a vector column reproduces its member, and import sent each row as an ordinary write unless that was refused.

**Fix.** Export compares a vector's text like any other. Import sends a row that an ordinary write would alter or map as
[unchecked](tool-03-resumed-restore.md). From semantics version 3 on, such a row keeps its dotted keys, which
[are indexed](loss-04-old-dotted-keys.md). Backups of earlier releases have only the rounded array.

**Tests.** `restore_keeps_a_row_that_precedes_a_mapping_change`, `restore_reproduces_random_indexes`.

**Cost.** Both commands format each vector once more. Not measured.
