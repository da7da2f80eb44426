# Models of the leases of deletes and the reservations of bulks

**Problem.** Both mechanisms grew through several fixes, and had only directed tests. Two explicit-state models now explore every interleaving of small instances.
They are transcribed from the code and not derived from it, so they check the rules and not their implementation.

## Leases of deletes

One delete has a margin of 0 or 1 s, a lease of 1 s and a retention of 3 s. Time advances in ticks of 0.5 s, and the gateway acts for 3.5 s. Any step can be delayed or lost:
the batch's visibility, a request for a lease, its grant and its reply. The owner can log its clock or forget the batch at any time, and is replaced once, by a successor that replays the batch or does not know it.
All clocks have the same rate, the takeover takes no time, and the response leaves within half a lease of the gateway's last check.
The table has the most time by which the delete expires too early. A lease is *late* if the former owner grants it after the end of the preceding one, or no longer knows the batch.

| Rules | States | Same owner | Takeover | Takeover after a late lease |
|---|---|---|---|---|
| **Current** | 1,724,280 | 0 | 1.5 s | All |
| The gateway needs no lease | 2,114,675 | 2.5 s | All | All |
| The clock does not stop for a waiting batch | 2,692,071 | 0.5 s | 1.5 s | All |
| The clock does not stop during a lease | 1,963,809 | 0 | All | All |
| A replaced owner grants a lease | 3,533,952 | 0 | All | All |
| A lease is granted after the expiry | 1,869,829 | 0 | All | All |
| The expiry omits the margin | 1,699,459 | All | All | All |

So each broken rule shows, and the current ones have two gaps. The last column is the known issue of a paused gateway. The other one is larger than [assumed](bugs/0.4.0/store-stall-expires-delete.md):
besides the second for which the clock has run, a successor counts the rest of a lease that spans the takeover. Without ticks, that is under 2 s, less the duration of the takeover.

## Reservations of bulks

Three writes run on two owners, which each have memory for two. Their steps are the forecast, each reservation, each prepare, the apply in the order of the last prepares, and each release.
A refused write cancels its reservations and forecasts again, and keeps its precedence after a row conflict. One gateway can die at any step, after which its entries expire.
In *rows*, one write depends on a row's size, one enlarges it, and one does both. In *memory*, none enlarges it. In *flag*, the enlarging write is too small for a reservation.
The thresholds in bytes, the standbys and the messages' reordering are left out.

| Load | Rules | States | Result |
|---|---|---|---|
| Rows | **Current** | 36,297 | No outdated forecast is applied, and all writes can end from each state |
| Memory | **Current** | 21,569 | The same, and no node exceeds its memory |
| Rows | Running writes are not checked | 50,809 | 1,935 transitions apply an outdated forecast |
| Rows | Ended writes are not checked | 59,358 | 1,202 do |
| Rows | A dead gateway keeps its precedence | 32,138 | 3,174 states cannot end |
| Memory | The capacity is not checked | 13,688 | 261 states exceed it |
| Memory for one write | A write waits while it holds reservations | 14,183 | 1,440 states cannot end; none of 12,203 with the current rules |

The current rules hold only under three assumptions. Each is false in some real runs, and all belong to [one open bug](bugs/0.4.0/write-in-flight-tears-bulk.md).

| Load | Without the assumption that | States | Result |
|---|---|---|---|
| Flag | Each write that raises another's cost reserves its rows | 11,307 | 342 transitions apply an outdated forecast |
| Rows | The owner stays | 111,335 | 2,852 do |
| Rows | A dead gateway's write is applied within its lease of 3 s | 47,358 | 888 do. With the load *memory*, 183 of 30,521 states exceed a node's memory |

| Candidate rule, with the load *flag* | States | Outdated forecasts |
|---|---|---|
| A forecast waits for the shard's pending prepares | 11,307 | 342. A write is prepared just after it |
| The owner refuses a bulk's prepare if its row has changed since the forecast, or has a pending write | 17,655 | 324. A later prepare commits first, because the bulk commits at its other shard's timestamp |
| It also refuses each write to that row while the bulk is pending | 16,689 | None, nor in the 46,848 states with a takeover and with leases that end early |
