# During an upgrade, a first scroll id skips a page after a pause

**Found by** the scrolls audit: with one `dd3df4c` member, a request timed out while the scroll's node was paused, and its repetition got an empty page.
The client had 10 of 15 rows in 9 of 9 trials, and in 0 of 6 without an old member.

**Cause.** The round trip that keeps the request from a paused node is `Call::AllocateRequestId`, which needs cluster version 3.

**Fix.** Below that version, the forwarding node first asks for a page that no scroll has. Every release refuses that without an effect. The real
call follows only after the refusal, and only if the client is still connected. A `dd3df4c` node that forwards a request behaves as before.

**Test.** `first_scroll_id_is_forwarded_only_to_an_answering_node_during_an_upgrade`.

**Cost.** One more round trip for a forwarded first id, as at cluster version 3.
