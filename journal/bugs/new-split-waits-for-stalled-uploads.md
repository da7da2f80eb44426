# A split failed writes beside an owner that could not upload table files

**Closed in 0.3.0** by 1692696a ("Stop running beside nodes of cluster version 2"), which ended its expected failure. The text below is from before that.

**Found by** the handover audit. One of 3 owners got 503 for its PUTs of table files only. During a split, all writes to the index waited 11 s, and the first got 503.

**Cause.** A closed parent takes no writes until its final flush. It exerts no admission pressure, so its upload counted as stalled only after 10 s, which is the write timeout too.

**Fix.** A closed parent whose manifest is not yet terminal counts as having a backlog, for which the limit is 2 s. The upload is still compared with another node's, so a store that is slow for all replaces no owner.

**Tests.** `owner_that_cannot_upload_its_final_flush_is_replaced_before_a_write_fails` fails without the fix. `equally_slow_final_flushes_replace_no_owner_and_make_no_node_unhealthy` passes with and without it.

**Cost.** During a final flush, a node writes a disk probe of 4 MiB every 2 s, and has a peer repeat an upload that takes over 0.7 s.

**Open.** Below cluster version 3 there are no probes, so such an owner is not replaced: `known_issue_owner_that_cannot_upload_its_final_flush_stays_during_an_upgrade`.
