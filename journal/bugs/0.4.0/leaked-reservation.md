# A killed gateway's reservation refuses other bulks for 40 s

- **Found by:** the core tester.
- **Symptom:** on three nodes of 1 GiB, a node that has no replica and is not the coordinator is killed while it is the gateway of a bulk of 1.5 MB into a `search_as_you_type` field. The same bulk through the idle owner then waits 10 s and gets 429 "node [n2] has memory for 22300446", three times in a row, and succeeds 40 s after the kill. That breaks "A node's process exits: None fails. Writes pause for at most 0.6 s" in docs/guarantees.md (AVAIL-1). The bulk succeeds if the gateway is killed just after its response. 0.3.0 has no reservations.
- **Cause:** only the gateway's `Release` or `Cancel` ends a reservation before `EXPIRY_TIMEOUT_COUNT` write timeouts. `Reservations` in replica/write_capacity.rs does not record the gateway, so its removal from the cluster releases nothing. By the code, the same holds for the disk space of plain bulks, for the sum of many smaller bulks, and for a `Release` that a partition loses, because `Reservation::drop` sends it once.
- **Fix:** a reservation is a lease of 3 s, which its gateway renews every 0.5 s. That covers a killed or partitioned gateway, a lost `Release`, and a `Release` that overtakes its `Reserve`. An expired reservation counts as an ended write for row conflicts.
  It does not end at the gateway's removal from the cluster, because the owners may still be applying that write.
- **Test:** `test_reservation_lease.py`, and `test_reservation_lasts_while_its_write_is_in_flight` for the renewal.
- **Cost:** bulks that need the leaked capacity wait for up to 3 s. A write loses its reservation if its renewals are delayed by 3 s.
