# Leads of the tester of the fixes to deletes, scrolls and confirmations

The build is 6109bf73.

## Finds

| File | Class | Caused by |
|---|---|---|
| delete-lease-takeover.md | loss | No fix; 4c977060 is incomplete |
| upgrade-scroll-skips-page.md | wrong | 74f6583f |
| page-reported-before-sent.md | wrong | No fix; 74f6583f is incomplete |
| alias-barrier-with-three-indexes.md | wrong | 0cc2649b |
| short-delete-retention.md | delay | 4c977060 |
| slow-deletes-extend-retention.md | delay | 4c977060 |

The expected failures of the four regressions keep their promise on the build before the fixes.

## Changed tests

| Test | Verdict |
|---|---|
| `stopping_node_answers_request_on_every_pooled_connection` (378fbc96) | **Less strict.** Its writes take about 75 ms and start every 50 ms, so `late_requests` alone keeps the node open. With the same pacing on a running cluster, no request was in flight for 4 to 18 ms of 3.2 s, against 3.1 s of 8 s before. It would hardly notice the removal of `has_recent_request`; no mutant was built. Remedy: also send quick requests, such as `GET /`, at intervals for over 2 s |
| `request_that_began_before_a_page_was_returned_gets_that_page` (74f6583f) | **Less strict.** It covered `ReadNextPage`, which is still used below cluster version 5. Its replacement covers only `ReadReportedPage`, and the removed behavior is the regression above |
| `mock_service.rs` (67fe0317) | Slightly less strict: an unexpected `CloseScrolls` no longer takes a reply or panics. The mock's version is current, so the four older tests of forwarding no longer send `ReadNextPage` |
| `write_version` in `delete_retention.rs` | As strict. It uses `find_cached_index`, and has the same assertions |
| `repeated_move_of_the_write_index_waits_for_the_former_one`, `duplicate_of_a_forwarded_request_does_not_move_the_scroll` | As strict |
| `test_delayed_deletes.py`, `test_shared_scroll.py`, `test_failed_gets.py`, `test_consecutive_rebuilds.py` | As strict, and no longer expected failures |
| `test_upgrade_readiness.py` | Stricter |

## Histories

| Run | Faults | Result |
|---|---|---|
| Ledger, 3 nodes, 120 s, 3,944 writes | 4 of lost seals (49 objects, one with a rejecting firewall), 1 stopped clock, 5 others | No violation. The known red shard with segments behind a seal lasted for most of the run; a split and a purge of such an index got no reply in 90 s |
| Ledger, upgrade from 0.3.0, 120 s, 3,631 writes | 7 stopped clocks, 2 rejections, 8 drains, 10 others | No violation |
| Ledger, 3 nodes, 150 s | 6 stopped clocks, 1 lost seal, 6 isolations, 18 others | 4 reports from one write, which are the checker's: an external version through an alias, 4 s after a delete with `gc_deletes` of 1 s |
| Ledger, 3 new nodes, 170 s, 1,940 writes | 13 episodes of failing GETs on one node or all: 5 with a stopped clock, 6 with lost seals, 1 with a rejection | No violation. The known red shard again. 57 responses were 429, which was not examined |
| Ledger, one and two nodes of 0.3.0 among 3, 90 s each, 2,088 writes | 20 such episodes: 11 with a stopped clock, 3 with lost seals, 2 with a rejection | No violation. The known red shard in one run, and 35 responses of 429 in the other |
| Deletes, first scroll ids and gets, 3 new nodes, 150 s and 170 s | Failed and slow GETs, stalls of `cluster/state` and the log, pauses, kills, drains | 4,718 gets, none stale. 6,077 acknowledged deletes, no 504. 2 of 1,374 probes revived a row (see the first find). 2 of 1,045 finished scrolls lacked a page, both when a stall of 0.7 s ended at the client's timeout of 0.7 s; none with other timeouts, so probably lost in transit |
| The same with a coordinator of 0.3.0, 150 s | Failed and slow GETs, stalls, pauses | 1,874 gets, none stale. 564 complete scrolls. 14 early revivals, as docs/cluster-changes.md states |

## Leads that held

- A gateway's pause of 4 s with deletes in flight: 37 of 37 got 504 with `gc_deletes` of 2 s, and 33 of 33 were acknowledged and remembered with 60 s.
- A stall of `cluster/state` beyond the retention with bulks over 4 shards, a bulk for two indexes, and a script's delete: 6 of 6 lasted.
- Closing an index while its bulk waits for another one.
- A read through an alias that has gained an index beside a blocked one.
- About 500 changes by a wildcard beside creations and deletions: all 200, and the settings and mappings were applied.
- 90 cancellations of earlier rebuild tasks: each kept its outcome, and none ended the running one.
- A rebuild into n-grams under continuous writes with PUTs of 1.2, 2.2 and 3.5 s: as fast as before 054728e5.
- No find in 8167ed89, 1953b501, 054728e5, 67fe0317 or 784a257e.

## Not tried

- A gateway whose monotonic clock stops while it holds a delete's lease. The journal names it, and the README does not.
- The return of a step permit; clusters of over 8 nodes; 0.2.0.
- From the code: `DeliveryGuard` sends `CloseScrolls` without the request's key. Below version 5, an abandoned request could close the scroll of a key that it cannot read.
