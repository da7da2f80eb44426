# Ten thousand indexes

## Problem
Index 1,001 was refused. With 990 indexes on three nodes, a creation uploaded 1.6 MB and took 0.6-1.6 s with its first write. Each publication copied every index's entry on
every node, each change of one route sent all routes, and each state woke every replica. A failover started all takeovers at once, which raised a node from 380 to 1,490 MiB.

## The stored catalog
| Option | Result |
|---|---|
| One cumulative delta beside a snapshot | On paper: under 100 KB it needs a snapshot of 17 MB every 60 creations, 280 KB each on average |
| A chain of deltas, merged in tiers | On paper: the fewest bytes, but some creation writes the 17 MB, or a background compaction races with the coordinator's changes |
| One object per page | On paper: a failover changes all 313 pages of placements, and waits for their PUTs |
| **Pages, of which a commit writes the changed ones into one object** | Chosen. No compaction, at most four concurrent PUTs, and a catalog of up to 32 indexes keeps its format |

The coordinator reads the previous page table from the store for each commit, which takes one GET. A table in memory could name objects that the collector had deleted
after it had repaired a lost root.

A claim changes placements without writing them, so a term's first state writes all its pages, and is the base of no delta in a message.

## Idle indexes
| Option | Result |
|---|---|
| Close an idle index, and open it on the next request | On paper: under 500 Zipf writes/s the last of 10,000 indexes gets a write every 200 s. With a timeout of a minute half would stay open, and about 25 requests a second would wait 0.5 s for a takeover |
| No timer for an idle replica | Not built: a lost message, a purge deadline and an aging run would each need their own wake-up |
| **One rate of idle polls per node, and paced takeovers** | Chosen. A node polls at most 160 idle replicas a second, so 6,700 are each polled every 51 s. An index with a waiting request skips the queue of takeovers |

One node usually has the standbys of all shards of another. After a failover with 10,000 indexes, the cluster is therefore red for about 10 s, by calculation.

The pass over an idle shard finds late PUTs and lost files, so it stays. Its interval grows with the square of a node's replicas, up to a day. Three idle nodes with 4,000 indexes sent 0.07 LISTs a second,
and no PUT beside the lease's. Before, they sent 6 LISTs. The first flushes of thousands of new indexes take a few minutes, because each step waits for an idle poll.

## What grew with the index count
Profiles of three nodes while 64 clients created indexes. The shares are of one node's samples on an overloaded machine, and the changes were not measured one by one.

| Cost | Share | Change |
|---|---|---|
| Each report checked every index with a trailing standby again, and an idle standby trails until its next poll | 25% | Beyond 64 such indexes, the checks are paced |
| Planning visited all indexes, and the unsteady ones five times, every 40 ms | 10% | Its interval follows both counts |
| The checks of backlogs visited every unsettled replica, which after an election is each one | 20% | They visit those that had a backlog at their last poll |
| Each election read and parsed the catalog on every control thread | 12% | An unchanged one is kept, and another is parsed in the catalog's pool |
| Each opened file visited all regions, each opened replica all definitions, and it copied the map of all replicas | 12%, 6%, 2% | A running sum, a map by name, and a persistent map |
| A failover opened a new standby for every shard at once, with a buffer of 2 MiB per file | 450 to 1,800 MiB with 1,000 indexes | The buffer starts at 32 KiB. Above 256 indexes, standbys and balancing wait for the replacement delay, and standbys stay within the replica limit |

The coordinator still answers pings later than the other nodes. It was then taken for slow, and so was each successor, so that margin grows by 20 µs per index.

## Result
`scripts/measure_scale.py indexes BINARY --indexes 10000 --rate 500`, on a quiet machine with 16 cores, one run for each victim:

| | Owner killed | Coordinator killed | Target |
|---|---|---|---|
| Creation with the first write | 476-723 ms | 425-682 ms | 1 s |
| Write p50 / p99 | 71 / 293 ms | 68 / 266 ms | |
| Highest memory, before / after the failover | 1,171 / 1,538 MiB | at most 1,490 MiB | 2,048 MiB |
| Write p99 / slowest in the failover | 3.0 / 3.6 s | 2.4 / 2.9 s | 3 s |

No request failed. The first flushes hid the bytes of a creation there; it stored 27 KB with 1,000 indexes and 33 KB with 4,000.

The slowest search took 1 s in the first run, so writes probably waited over 2 s for their takeovers, which share 256 request permits with 3,300 idle ones. The idle ones now start 2 s later. The table precedes that change.

Where the control threads get a fraction of a core, 64 concurrent creations still cause elections from a few thousand indexes on. Each creation visits all definitions three times.

## Wrong guesses
- **Deltas in the store and in messages are the whole job.** With them alone, 2,600 indexes saturated the coordinator of a debug build, and it lost its lease. About a third of its time
  recomputed every index's publication after each revision, and each new owner's first report is a revision. It now recomputes only the indexes that a durable state changes.
- **Waking every replica at an election is cheap.** On a machine at load 100, where the control threads got 40% of a core, 3,000 indexes caused 12 elections in two minutes: a node
  polled all its replicas in one pass, and the new coordinator missed its grants meanwhile. A pass now polls at most 256, and a settled replica's first interval grows with the replica count.
  Neither change was measured alone.
- **A replica needs 500 KB.** With one row it takes about 140 KB and four mappings, of which three are marker files. Huge pages doubled the resident size.
  The largest parts are the tasks' futures, the file's copy and the first segments of the directory's arrays; none exceeds 8%.

## On a quiet machine

`20a185c7`, 10,000 indexes and 500 writes/s, 150 s after their creation, one run per victim: 0.9 cores, 126 PUT/s and 2 LIST/s. The slowest write took 2.1 s after an owner's kill and 2.8 s after the coordinator's.
After only 30 s, during the first flushes, `ad9d809a` took 3.6 and 2.9 s. `a5b27f31` was not measured there.
