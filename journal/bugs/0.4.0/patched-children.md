# A bulk of plain patches is applied in part after scripts have changed its rows' children (open)

- **Found by:** the tester of the fixes to bulks.
- **Symptom:** 1,500 rows have 1,000 nested children each (90 KB). One bulk changes a child of each row with the recognized loop, and is acknowledged. A later bulk of 1,500 patches `{"title": "x"}` gets 200 with 533 items applied and 967 with 429, on an idle node of 1 GiB. The same happens after a `_flush` and 10 s, and after a mapping change, which gives the bulk a forecast. One bulk that alternates such loops with patches of another object is partial too. That breaks CORE-2, with plain use and no concurrent write.
- **Cause:** `apply_operation` rewrites and indexes the whole row (`evaluate_upgrade`) for every patch that is not small, if `row.has_child_patches()`. A patch of `title` is not small, because its group has the children. The admission misses that three times: `Classifier::depends_on_row` requests no forecast for the patch; `forecast_change` tests only `has_child_patches_in(&members)`; and `RowChanges` does not record the child patches of the bulk's own loops. The exemption then ends at the output limit. The partial bulk is older than 31211820, which misses this case.
- **Test:** `test_title_patches_after_child_updates_are_atomic` and `test_child_updates_between_patches_are_atomic` in `test_open_patched_children.py`. The patches pass without the loops.
