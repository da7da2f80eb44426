# Aborted batches were logged again every 10 ms

Found by the simulation's watchdog, which ended four random seeds for their memory.

**Cause.** While a node has a stale state, one participant refuses each attempt, and the others log it. The gateway waited a fixed 10 ms.

**Fix.** The delay is half the time since the first abort after the last commit, from 10 to 250 ms. With only this change:

| Seed | Before | Peak memory after |
|---|---|---|
| 1018891 | ended at 1,152 MiB | 766 MiB |
| 1018991 | ended | 797 MiB |
| 1022975 | ended | 599 MiB |
| 1024215 | ended | 203 MiB |

**Test.** `aborted_batch_is_resent_with_backoff` (simulation) counted 334 to 372 aborts in 4 s, and allows 29.

**Cost.** After 0.5 s of aborts, an index's writes through that gateway resume up to 250 ms later.
