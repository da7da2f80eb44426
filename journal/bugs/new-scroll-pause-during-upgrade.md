# During an upgrade, a first scroll id skips a page after a pause (open)

**Found by** the scrolls tester: with one `dd3df4c` member, a request timed out while the scroll's node was paused, and its repetition got an empty page.
The client had 10 of 15 rows in 9 of 9 trials, and in 0 of 6 without an old member.

**Cause.** The round trip that keeps the request from a paused node is `Call::AllocateRequestId`, which needs cluster version 3.

**No fix was tried.** An older call without effects, such as `ListPointsInTime`, could replace it. `call_process` does not wait for an absent
process on that call, so it would have to change too.

**Test.** `known_issue_first_scroll_id_reaches_a_paused_node_until_the_upgrade_is_complete` shows the missing round trip with a mock peer.
