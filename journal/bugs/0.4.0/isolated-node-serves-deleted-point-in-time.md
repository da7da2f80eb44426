# An isolated node kept serving a point in time of a deleted index

- **Found by:** the core tester.
- **Symptom:** a node that was cut off and removed answered its point in time with 200 for as long as the partition lasted, although the index had been deleted.
- **Cause:** [the first fix](point-in-time-reads-deleted-index.md) relied on every member adopting the deletion, and a removed node is no member.
- **Fix:** each page and each search of a point in time first confirms the node's catalog with a view, like any other read.
- **Test:** `tests/known_issues/test_isolated_point_in_time.py`.
- **Cost:** one view per request, so scrolls and points in time stop whenever searches do.
