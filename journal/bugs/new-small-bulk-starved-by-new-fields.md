# Other clients' new fields starve a small bulk (open for changes within one round trip)

The scripts tester found that 590 KB of scripts on large rows got 503 after 30 s while another client added unrelated fields, a regression of 4dce815.
The bulks tester found the same for 1 MB with generated ids on a slow peer link.

**Cause.** Only a body of 1 MiB or more kept its parse after an unrelated change. A dry run costs the size of the rows, though, and each parse generates other ids, which discards a staged upload.

**Fix.** Every bulk keeps its parse. The testers' scripts now commit in 3.1 s and 1.9 s on a debug build.

**Test.** `small_bulk_keeps_its_generated_keys_after_an_unrelated_field`.

**Cost.** A few allocations per bulk; not measured. The repetitions of a kept parse have their own timeout of 30 s, so a starved small bulk can wait about 60 s for its 503.

**Second fix.** A write below 256 KiB was never staged, so each attempt transferred it again. That threshold now halves with each further second of the request's age.
Staging every repeated write was rejected on paper: after a split, thousands of small ones would each get their own batch.
`small_write_commits_on_a_slow_link_beside_a_stream_of_new_fields` (simulation) failed on 4 of 4 seeds.

**Open.** A change that overtakes a prepare still aborts it, however small that is: `known_issue_batch_in_transit_is_aborted_by_an_unrelated_new_field`.
