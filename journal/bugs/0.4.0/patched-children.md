# A bulk of plain patches is applied in part after scripts have changed its rows' children

- **Found by:** the tester of the fixes to bulks.
- **Symptom:** 1,500 rows have 1,000 nested children each (90 KB). One bulk changes a child of each row with the recognized loop, and is acknowledged. A later bulk of 1,500 patches `{"title": "x"}` gets 200 with 533 items applied and 967 with 429, on an idle node of 1 GiB. The same happens after a `_flush` and 10 s, and after a mapping change, which gives the bulk a forecast. One bulk that alternates such loops with patches of another object is partial too. That breaks CORE-2, with plain use and no concurrent write.
- **Cause:** `apply_operation` rewrites and indexes the whole row (`evaluate_upgrade`) for every patch that is not small, if `row.has_child_patches()`. A patch of `title` is not small, because its group has the children. The admission misses that three times: `Classifier::depends_on_row` requests no forecast for the patch; `forecast_change` tests only `has_child_patches_in(&members)`; and `RowChanges` does not record the child patches of the bulk's own loops. The exemption then ends at the output limit. The partial bulk is older than 31211820, which misses this case.
- **Fix:** the forecast asks `is_small_patch`, as apply does, and remembers the child patches of the bulk's own loops. A shard's part with more than 16 patches gets a forecast if the shard may have a large row.
  The gateway learns that from each forecast, and believes "none" for 1 s. The cost of a bulk's first 16 patches never ends its exemption. That also covers scalar patches that make many large groups due for a rewrite.
- **Failed attempt:** requesting the forecast alone left the scalar patches partial, because the forecast ignored that a patch's removed bytes make a group due, also the group of another member of the delta.
- **Rejected:** publishing whether a shard has large rows, which changes messages that 0.3.0 reads; and postponing the rewrites in apply, which leaves the copies of large deltas.
- **Test:** `test_patched_children.py`, whose last two tests were expected failures, and `scalar_patches_that_rewrite_large_rows_are_whole` in the simulation, with the seeded defect `large-rows-without-forecast`.
- **Cost:** on a shard with a group above 2 KiB, such bulks are sent to the owner twice and looked up twice, also if they only change prices. Other shards get one forecast per second and gateway. That was not timed.
  The 1,500 patches of the symptom are admitted or refused by the cost of rewriting their rows, until the shard has folded its child patches.
