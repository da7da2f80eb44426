# A seeded defect was missed, and three tests covered less than in `dd3df4c`

**Found by** a run of the seeded defects, and by the code review. The additions showed no bug in the product.

## `freeze-before-decisions` was not caught

**Cause.** The test holds one owner's prepares from 0.25 s to 1.05 s after it requests a split, and needs the parents to close meanwhile. In its four seeds they now close 1.05-1.34 s after the split starts,
when the prepares have been released. No second guard is involved.

**Fix.** `batches_that_are_undecided_behind_a_slow_link_reach_all_children_or_none` delays those messages through the whole split. With the defect, it finds a partial write in 7 of 8 seeds. The first test is unchanged.

## Coverage that is back

| Test | Had lost | Added |
|---|---|---|
| `lost_inherited_file_…` | The wait of 70 s, in which the uploaded file must not be deleted | A variant with the wait. It first merges the parents, because a compaction may free a run's file. All four seeds must pass every check |
| `histories.rs` | Semantics versions 1 and 2 without the repair step, which could hide their errors | A run without it. Only replacements and scripts on a row with patched text use version 3, because of a [released defect](loss-01-replacement-keeps-patched-text.md) |
| The two bit flips in the cache | The default memory limit | Variants with it. They check the documents and not the log, since a copy in memory never sees the flip |

## `ancestor-seal-deleted`

The first child of a split recreates the seal that ends an epoch, which could hide this defect. `ancestors_keep_their_seals…` still catches it in both seeds, through the further seals of an epoch. It now fails if its schedule has none.
