# An overflowing score made a scroll's second page a 500

The limits audit found it with several boosts of 1e9.

**Cause.** The score became infinite, `dis_max` subtracted it from itself, and no row follows a cursor of NaN.

**Fix.** Boosts and sums saturate at the highest `f32`, as score functions already did.

**Test.** `scroll_returns_every_row_whose_score_overflows` in `cluster_processes/ranking.rs`.

**Cost.** None.
