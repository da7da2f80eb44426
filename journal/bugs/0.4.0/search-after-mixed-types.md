# `search_after` skipped rows if the sort field's type differed

**Found by** the reports tester.

**Symptom.** `long` beside `float`, and `half_float` beside `float`, lost rows. `float` beside `unmapped_type: long` refused its own cursor `Infinity`.

**Cause.** That of [cursor-skips-rows-across-types](cursor-skips-rows-across-types.md). A `half_float` also rounded the cursor to 16 bits.

**Fix.** The same. The cursor of a `half_float` keeps 32 bits, also in the `after` of a `composite`.

**Test.** `pages_over_different_numeric_types_have_each_row_once` in `cluster_processes/index_sets.rs`.

**Cost.** See there.
