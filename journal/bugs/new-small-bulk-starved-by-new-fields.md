# Other clients' new fields starve a small bulk

The scripts audit found that 590 KB of scripts on large rows got 503 after 30 s while another client added unrelated fields, a regression of 4dce815.
The bulks audit found the same for 1 MB with generated ids on a slow peer link.

**Cause.** Only a body of 1 MiB or more kept its parse after an unrelated change. A dry run costs the size of the rows, though, and each parse generates other ids, which discards a staged upload.

**Fix.** Every bulk keeps its parse. The audits' scripts now commit in 3.1 s and 1.9 s on a debug build.

**Test.** `small_bulk_keeps_its_generated_keys_after_an_unrelated_field`.

**Cost.** A few allocations per bulk; not measured. The repetitions of a kept parse have their own timeout of 30 s, so a starved small bulk can wait about 60 s for its 503.

**Second fix.** A write below 256 KiB was never staged, so each attempt transferred it again. That threshold now halves with each further second of the request's age.
Staging every repeated write was rejected on paper: after a split, thousands of small ones would each get their own batch.
`small_write_commits_on_a_slow_link_beside_a_stream_of_new_fields` (simulation) failed on 4 of 4 seeds.

**Third fix.** A change that overtakes a prepare aborts it, however small that is. After such an abort of a request that is 5 s old, the gateway asks the coordinator to delay the index's
mapping changes by three times the attempt's duration, between 1 and 4 s. `write_commits_although_new_fields_overtake_its_prepares` (simulation) failed on 2 of 4 seeds without it.
It replaces an expected failure that required an owner to accept an older definition, which [was rejected](outage-15-bulk-starved-by-new-fields.md).

While a write starves, mapping changes of its index take up to 4 s longer. Both fixes need cluster version 3. Changes of settings and aliases are not delayed.
