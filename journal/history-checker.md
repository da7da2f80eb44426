# The history checker

Problem: check 30 minutes of concurrent bulks and queries, with hundreds of bulks whose outcome is unknown, using only
the public API. `docs/history-checker.md` has the method and the figures.

## Finding the commit order

| Option | Status | Reason |
|---|---|---|
| General linearizability search | not built | A bulk with an unknown outcome stays pending forever, so the search grows exponentially with the faults |
| Version order per key, and cycle detection | not built | A filter, count or top-k answer depends on absent rows, which have no version to order by |
| A log row per group, patched by every bulk | chosen | Its `_version` is the order, so each answer is compared with a replayed state. Cost: all bulks of a group share one shard |

## What went wrong

- The first model compared every `_version`, which needed `gc_deletes` longer than the run, so no tombstone was ever
  dropped. The index now has the default, and only external versions and the log row's version are compared. The
  30-minute run predates this change; the two shorter runs follow it.
- The first injector counted a fault on a node that was already dead. It now picks a running node, and restarts the
  killed ones if there is none, which also yields faults during recovery.
- Seeded defects that need a narrow window are hard to hit from outside. `read-on-former-owner` survived two runs (35,000
  and 93,000 operations) and failed the third with 16 violations; the five that were printed came as a paused node
  resumed. The same settings on a build without the defect checked 228,000 operations without one. `missing-seal`
  survived all three runs. My guess, that a 1 s flush interval hid it, was not confirmed: it also survived at 60 s.
- A 135 s stall of the whole machine timed out three cluster tests on each store. The logs of independent clusters were
  silent over the same interval. The tests passed afterward with the same timeouts.
- With a small `--max-merge-backlog-mib`, writes were refused for 44 s after merges resumed. The overload test passed
  regardless, since it asserts no latency; its duration gave it away.

## After the HTTP threads, lanes and prefetching

| Commit | Run | Result |
|---|---|---|
| `4e33f35` | Seed 6101, 4 nodes for 4 min with `--duplicate-wal-puts` and background load | 78 faults, 111,417 operations, no violation |
| `8485d08` | Seed 2029, 4 nodes for 30 min with background load | 585 faults, 892,781 operations, no violation |
| `8485d08` | The failover scenario, 5 repetitions | 134,118 operations, no violation |

- In the failover scenario, a kill of a node other than the coordinator delayed writes by 1.33 s the first time and by
  2.07-2.26 s afterward, where `0b60211` had 1.23-1.34 s. The 0.8 s equal the longer failure timeout after a paused node
  has returned, which precedes each later kill. No run isolated that cause.
- The checker's groups have 16 rows and its client sends only plain requests, so it reaches neither the block scans nor
  the corners of the HTTP framing. Two throwaway scripts did. One compared 17,375 random searches (sorts, paging, phrases,
  counts and aggregations on up to 40,000 rows, across flushes, merges and restarts) with a model on `0670450` and
  `4e33f35`, and found no difference. The other sent raw requests over TCP and TLS, and found that a client that was still
  sending got a connection reset instead of a 431, or instead of a refusal after `Expect: 100-continue`. The node now
  reads such input for up to 5 s before it closes.

## The checker against its documentation

A comparison of the documented promises with the checker's code, at `2f0b645`, found:

- No test in CI crashed or partitioned a node while a batch had more than 8 participants. Only the long runs did. The process test of every fault kind now
  also runs with 16 shards. The other option was to draw more shards in the simulation: a modified copy with 9-16 shards and batches of 40 operations passed
  15,000 seeds. It is not committed, because it changes every seed's run, and the seeded defects would have to be found again.
- The checker accepts an empty or reversed `knn` answer, and a search without `hits.total`. The background load checks the order and measures the recall.
- 7.3% of the background writes got 404, against about 1.5% without faults on a larger table. None of the 11,064 that were checked was wrong. The probable cause is
  that the generator re-creates a key only after a response, and outages delay or refuse those upserts. No run isolated it.

## A slow store and seeded defects

These figures are from commits before release 0.1.0, at a load average of 30-150.

With 1% of PUTs taking 0.5-2 s, at 5,000 writes/s on three nodes, acknowledgement p99 is 172, 182 and 199 ms in three
runs of 60 s, and the maximum is 266 ms.

```sh
freshdex check --scenario slow-store --clients 1 --shards 1 --node-flags=--cores=2 \
  --bench-flags "--rows=50000 --write-rate=5000 --shards=3 --seed=11"
```

On binaries built with the [seeded defects](../docs/testing.md#seeded-defects), in runs of 100-200 s:

| Defect | `--faults` | Result |
|---|---|---|
| `acknowledgement-before-put` | `kill-all-before-put,kill` | caught |
| `half-committed-batch` | `kill,kill-all,store-errors,store-partition` | caught |
| `dropped-tombstone`, `stale-base-row-at-handover` | `kill,pause` | caught |
| `read-on-former-owner` | `partial-partition,one-way-partition,pause,store-errors`, with `--clients 6 --shards 3` | caught; missed in two runs with other settings |
| `missing-seal` | three different sets | **missed** in all three runs |
