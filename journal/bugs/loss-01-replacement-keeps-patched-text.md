# A replacement of a large row kept the text index entries of its last patch

**Found by** the catalog, clients, queries, history and operator audits. A row with over 2 KiB of text got a patch of its title and then
its first document again. `_source` was right, but the row matched the patch's words and not its own, permanently.

**Cause.** The patch went into the row's delta and the text index. The replacement chose the text fields to index by comparing the new
document with the text group alone, found them equal, and dropped the delta.

**Fix.** From semantics version 3 on, a replacement also indexes the text fields of the delta's members. Scripts and rows that enter an
added field use the same code.

Wrong rows have no marker, so each owner logs one pass of `RepairRows` steps once the cluster version is 3 (`write/repair.rs`). It indexes a
text field again from the source, unless the field's entry has the version of the text group, and keeps `_version` and `_seq_no`.
Its cursor is in the manifest, so the children of a split continue it. Two things move the cursor back: a delayed operation of
version 2 that leaves a wrong row, and a row that moves below it. A shard whose first operation has version 3 needs no pass.

**Wrong guess.** Resending documents was not enough for the model test to find this. Its only text field took values from the long
description, so it also needed a second one.

**Tests.** `semantics::replacement_indexes_the_text_that_a_delta_had_changed`, the `repair` module and both model tests in
`freshdex-shard`, and `killed_store_keeps_every_row_and_version_and_has_its_text_repaired` on a store that dd3df4c wrote.

**Cost.** Three new maintenance steps and one manifest member. The pass reads each row's text once, at up to 4 MiB/s for a shard, and wrong
rows stay wrong until it reaches them. It can enter an older row into an added text field before the row's next change.
