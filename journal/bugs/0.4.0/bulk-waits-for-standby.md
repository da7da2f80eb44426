# A bulk with a reservation waits for a stalled standby

- **Found by:** the core tester.
- **Symptom:** on three nodes, the standby of a shard is paused for 0.9 s. A bulk of 100 rows (25 kB) into a `search_as_you_type` field, sent to the owner, is acknowledged only after the pause: in 0.96-0.99 s in 3 of 3 pauses, against 0.05-0.10 s without one. That breaks "A standby stalls: No write waits for it" in docs/guarantees.md (AVAIL-4). A bulk of 2 rows takes 0.07-0.08 s during the pause. 0.3.0 acknowledges the bulk of 100 rows in 0.03-0.07 s during the pause.
- **Cause:** `list_demands` in gateway/admission.rs includes each standby's node once the forecast output reaches `MIN_RESERVED_BYTES` (2 MiB). `reserve_capacity` then waits with `join_all` for every node that is not yet suspected, with no shorter timeout for a standby.
The redesign of the admission had only raised the threshold, to a 32nd of a node's capacity.
- **Fix:** after the owners' replies, the gateway waits for a standby for at most 1 ms per MiB of its output, or 5 ms if that is more. The standby still gets the reservation, and counts it against later writes.
- **Test:** `test_stalled_standby.py`, with nodes of 512 MiB, so that its bulk exceeds the new threshold.
- **Cost:** a standby's refusal that arrives later is ignored, so the standby gets a bulk for which it may lack the memory. That was already so for a suspected standby.
