# A change by query and a scripted upsert iterate an object in another order than Painless

- **Found by:** the tester of the fixes to scores and scripts, by a comparison with OpenSearch 3.5.
- **Symptom:** a row has `"size": {"width": 1, "height": 2, "depth": 3}`. In `_update_by_query` and in a scripted upsert, `String.join(',', ctx._source.size.keySet())` stores `width,height,depth`, and `depth,width,height` in OpenSearch. The objects in `params._source` of a search's script differ in the same way. In `_update` of an existing row both store the first. That breaks "Results are those of Painless" in docs/scripts.md, whose "As in Java ... stored objects in the stored order" holds only for `_update`. The README lists only `ctx._source` itself. 0.3.0 has that case too. **2778f44d has caused two more:** for a stored object and a parameter with the same members in the same order, `params.size.toString() == ctx._source.size.toString()` is true in OpenSearch's change by query, in 0.3.0 and before that commit, and is now false. So a script that compares the texts or the lists of keys or values of both takes its other branch, also in a search. And a loop over `size.keySet()` that removes `height`, which is Java's last key, now gets 400 in `_update_by_query`, where OpenSearch and 0.3.0 update the row.
- **Cause:** OpenSearch evidently parses the source into a `LinkedHashMap` only for the update of an existing row, and into a `HashMap` for a change by query and for `upsert`: its errors name `LinkedHashMap.LinkedValues` and `HashMap.Values`. `Heap::import_tree` gives the hash order only to `Origin::Params`.
- **Fix:** a change by query, `_reindex`, a search and, from semantics version 5, an upsert import the row's objects as `HashMap`s. The comparison that drops a patch's unchanged values now ignores the order of keys, because a script writes an object in the order of its iteration.
- **Compared:** 648 random runs of 14 scripts in updates, upserts, changes by query and `_reindex`, with those of [the source's own order](source-order-changes-result.md). Each stored OpenSearch's row, or got the 400 of that file.
- **Test:** `test_script_iteration_order.py`, whose five cases failed before; `version_5.rs` for the replay.
- **Cost:** each key of an object that such a script reads is hashed once more; not measured. OpenSearch also stores the unchanged objects of such a row in hash order, and Freshdex does not, so a later `_update` can iterate them differently.
