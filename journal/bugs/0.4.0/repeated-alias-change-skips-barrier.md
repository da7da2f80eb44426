# A repeated change of an alias did not wait for its former write index

**Found by** the tester of the [barrier](write-commits-after-block-returns.md). A client repeated an `_aliases` request that moved the write index, and got 200 at once. `_reindex` of the former index then omitted a row.

**Cause.** A repetition changes no version, so it waits only for the indexes that it addresses. Those were the ones that its actions name. The first fix had added the other indexes of an alias only to a creation.

**Fix.** A request addresses every index that has an alias which it adds. An index that has lost the alias is among those that the removal names.

**Test.** `definition_changes::repeated_move_of_the_write_index_waits_for_the_former_one`, which failed in 4 of 4 seeds.

**Cost.** None.
