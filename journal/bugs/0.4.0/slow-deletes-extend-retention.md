# Slow deletes extend `gc_deletes` by more than half

- **Found by:** the tester of the fixes to deletes, scrolls and confirmations.
- **Symptom:** the store's PUTs take 600 to 700 ms, and three clients delete continuously. With `gc_deletes` of 20 s, a deleted key kept its version for 32.3 s, and for 21.3 s in the preceding build. docs/deleted-data.md promises a growth of one write or one second per minute. The key stays in the shard for as long. No answer is wrong, because docs/api.md calls the setting the least time.
- **Cause:** **4c977060 has caused it.** Every write with a delete that takes over 0.5 s renews its lease. `SteadyClock::grant_lease` then keeps the clock within a second of that batch until the new lease ends, a second after the renewal. So the clock loses the duration of each such write, and not one per retention.
- **Also:** a bulk that [waits for another index](delete-lease-takeover.md) renews its leases, and had the same effect. So had any writes of over a second.
- **The missing rule:** the clock stops because a successor knows only the log, and the log did not say how long an acknowledgement takes.
- **Fix:** a batch logs an *expiry margin*, which its deletes add to their expiry (`gateway/expiry_margin.rs`). The clock stops only for a write that outlasts its margin by a second. The margin is the longest recent write of that index on that gateway,
  from 0.5 s up to 20 s or `gc_deletes`. It is part of the deleted row, so flushes, splits and successors need nothing else. Its rules have a [model](../../lease-models.md#leases-of-deletes).
- **Rejected, not built:** a limit of two seconds after the batch in place of one. Writes of up to a second would cost nothing, but a successor could then count two seconds before the acknowledgement toward `gc_deletes`, which trades a delay for a loss.
  A successor that stops its clock for as long would be safe, but each takeover would extend each retention.
- **Test:** `test_slow_deletes.py`, the former expected failure; `slow_delete_with_a_margin_outlasts_a_takeover`, with the seeded defect `expiry-without-margin`; those in `commit/steady_clock.rs`.
- **Cost:** a section in the header of a batch that follows a slow write. For 10 s after one stall, deletes last longer by its duration. A gateway's first slow write has no margin, and still stops the clock.
