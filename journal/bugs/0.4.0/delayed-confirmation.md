# A stall of `cluster/state` still used up `gc_deletes`

- **Found by:** the tester of the fixes to scrolls, exports and deleted data.
- **Symptom:** with `gc_deletes` of 6 s, the store holds the requests for `cluster/state` for 9 s, and answers all others. A delete with the external version 5 gets 200 after the stall. A write with version 3 follows at once, gets 201 and revives the row. That breaks WRITE-8, and "it counts from the acknowledgement" in docs/api.md. A longer `gc_deletes` is shortened by the stall, which the write's timeout limits to 20 s.
- **Cause:** `SteadyClock::record_read_timestamp` starts the retention once the index's read timestamp has passed the batch. But the gateway acknowledges only after the store has also confirmed the catalog (`gateway/commit_confirmation.rs`), and the owner does not know of that wait. By the code, a pause of the gateway after the commit has the same effect. No fix has caused it: 0.3.0 has it too, and 99459619 has missed this case.
- **The missing rule:** the first fix let the owner guess when the gateway acknowledges. Only the gateway knows, and it may be paused. So it acknowledges a delete only within a *lease*, from whose end the owner counts (`gateway/delete_lease.rs`).
- **Fix:** the first lease lasts a second from the prepare, and needs no message. After half of it, the gateway asks the shard's current owner for another. If the gateway has not heard the coordinator for 0.5 s, that owner confirms its epoch as after a PUT. An owner that no longer knows the batch assumes that its clock has run since the batch was sent. If the delete may then have expired, the write gets 504. A bulk renews the lease of an index that has waited for another one. No logged operation changes.
- **Failed attempt:** a confirmation for every lease. Its GET made the slowest write of a failover take 3.03 s in `node_without_store_delays_requests_within_limits`.
- **Rejected:** confirming the catalog before the prepare, which covers only this stall; a report of each acknowledgement to the owners, which no successor would get; a view in place of the owner's confirmation, because it says nothing about placements, and waits for the stalled record.
- **Tests:** `test_delayed_deletes.py` and `late_acknowledgement_*`, with the seeded defects `delete-acknowledged-without-lease` and `replaced-owner-grants-delete-lease`; `delete_lasts_for_the_retention_after_its_last_lease`. The rule has an [exhaustive model](../../lease-models.md#leases-of-deletes).
- **Cost:** a write with deletes that takes over 0.5 s needs a call to each of their owners. It gets 504 after a pause or a failover that outlasts `gc_deletes`, or if an owner is unreachable for 10 s. Under continuous deletes, the steady clock loses a second per `gc_deletes`, or per minute if that is less.
- **Remains:** the leases need cluster version 5. An owner restores the time of a paused gateway by holding its clock later, which its successor does not know (`known_issue_successor_counts_the_pause_of_a_gateway`).
  A [margin](slow-deletes-extend-retention.md) cannot cover that, because it is logged before the pause. Three rules would, and were not built: 504 for each late lease, which fails each delete in flight at a pause of a second;
  a successor that stops its clock for a whole retention, which doubles that at each takeover; and a limit that the log, the manifest and a split carry, and that is durable before the grant.
  A gateway whose monotonic clock stops does not notice its pause, as `known_issue_pause_of_a_gateway_with_a_stopped_clock_uses_up_the_retention` shows. No check can prevent that, because such a pause can also begin after the last check, like a delay of the response in the network.
