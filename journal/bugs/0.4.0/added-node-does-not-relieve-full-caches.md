# An added node did not end the refusals of full caches

- **Found by:** the availability tester.
- **Symptom:** three full nodes kept their owners after a node with enough space had joined, and every write got 429.
- **Cause, as read:** the coordinator discards cache failures if over half of the nodes have one, and balancing ignores the sizes of replicas.
- **Fix:** none of its own. Since the disk budget of [overwrites-fill-disk-forever](overwrites-fill-disk-forever.md), the owners move to the new node, and writes resume. Those two rules are unchanged, and why they no longer hold the owners was not traced.
- **Test:** `test_added_node_ends_the_refusals_of_full_caches` in `tests/known_issues/test_open_outages.py`, which fails without that change.
