# A sole voter answered stale reads after a pause with a stopped clock

**Found by** the lease audit. The only node was paused with its clock, and another took over and acknowledged a write. On resuming, the first
answered 32 of 32 GETs with the old value, with a healthy store and no partition.

**Cause.** Without another voter, the coordinator confirmed each request for a view at once.

**Fix.** While a record without another voter may be in effect, only a GET of the lease record that started after the request confirms it. GETs
overlap, one per 10 ms. The audit's idea of trusting the clock while that GET fails was rejected, because a store fault would bring the bug back.
In the model without clocks, any node may now replace a sole voter at any moment. It holds for 2 nodes and 6 record versions and for 3 and 4
(71 million states), and has a stale read without the rule.

**A mistake.** Waiting reads filled the gateway's window of 512, and the first version refused 29% of 15,000 searches/s. A single node's window now holds 1,024.

**Tests.** `replaced_sole_voter_with_a_stopped_clock_answers_no_stale_read` checks the returned rows, and had stale ones before.
`one_get_confirms_a_thousand_reads_of_a_sole_voter` failed with the old window. The random clock stops no longer spare a sole voter. The script has 0 stale reads of 32.

**Cost.** A coordinator without another voter answers no search in a store outage (before: for 3.5 s).
Measured on one node with a store whose GETs take 10-30 ms, alternately, at a load average of 55 to 130 on 32 cores:

| | Before | With the fix |
|---|---|---|
| One client: GET p50 | 0.8-1.0 ms | 24-25 ms |
| 15,000 searches/s and 2,000 writes/s on 20,000 rows: GET p50; p99 | 0.6-1.8; 9-14 ms | 35-42; 60-114 ms, none refused |
| Store GETs per second at that rate | 0 | 89-93 |
| Single writes, p50 | 60-66 ms | 58-62 ms |

**A later correction.** The election audit showed that GETs of 1.2 s failed every read, with green health. A sole voter now waits up to 10 s for its GET, and spreads the
overlapping ones. `sole_voter_answers_while_each_get_takes_two_seconds` failed before.
