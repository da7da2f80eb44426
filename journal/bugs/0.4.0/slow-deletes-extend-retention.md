# Slow deletes extend `gc_deletes` by more than half (open)

- **Found by:** the tester of the fixes to deletes, scrolls and confirmations.
- **Symptom:** the store's PUTs take 600 to 700 ms, and three clients delete continuously. With `gc_deletes` of 20 s, a deleted key kept its version for 32.3 s, and for 21.3 s in the preceding build. docs/deleted-data.md promises a growth of one write or one second per minute. The key stays in the shard for as long. No answer is wrong, because docs/api.md calls the setting the least time.
- **Cause:** **4c977060 has caused it.** Every write with a delete that takes over 0.5 s renews its lease. `SteadyClock::grant_lease` then keeps the clock within a second of that batch until the new lease ends, a second after the renewal. So the clock loses the duration of each such write, and not one per retention.
- **Rejected, not built:** a limit of two seconds after the batch in place of one. Writes of up to a second would cost nothing, but a successor could then count two seconds before the acknowledgement toward `gc_deletes`, which trades a delay for a loss. A fix needs a limit that the log holds.
- **Also:** a bulk that [waits for another index](delete-lease-takeover.md) renews its leases, and has the same effect.
- **Test:** `test_delete_expires_beside_slow_deletes` in `test_open_slow_deletes_extend_retention.py`. The same load without deletes passes.
