# Where the time goes

**The full size was not run**, because no cluster of separate machines was available. This is the [local peak](../docs/performance.md#one-machine): eight nodes, the store and the load generator on one
32-core AMD EPYC virtual machine, with 8M rows in 4 shards on tmpfs instead of 60M on eight machines. It takes 250,000 writes/s + 15,000 searches/s for 60 s.
The build is `4ea1be47`, shortly before release 0.4.0, with its default: a GET confirms each search. The figures are from the quietest of three runs, with the other two in parentheses.

| | Write | Search |
|---|---|---|
| Typical request (p50), ms | 111 (111, 112) | 31.4-31.7 by class (31.2-31.7) |
| Slowest 1% (p99), ms | 133 (134, 136) | 45-46 (the same) |
| Least time that the store allows, p50 / p99, ms | 87 / 111, by the model below. The run takes **1.3 / 1.2 times** that | 20 / 30 for one GET. The run takes **1.6 / 1.5 times** that |
| Mean time on the gateway, ms | 105.8 | 29.1 |
| First stage | 0.17 (0.16, 0.17): waiting for its batch to be sent | 2.5 (2.5, 2.6): waiting for a read timestamp from the coordinator |
| Second stage | 96.1 (96.2, 96.5): **waiting for the log's interval, the PUT and the GET**, with the prepares and votes. The model's mean is 86, and 0.3.0 took 69-70 without the GET | 2.4 (2.5, 2.6): sending to the shards, queueing and computing there, and merging |
| Third stage | 9.5 (9.6, 10.0): waiting until the shards have applied it and the read timestamp has passed it | 24.2 (23.8, 23.8): **waiting for the GET that confirms that timestamp**. It is 0.5 with `--trust-voters`, and on 0.3.0 |
| Computing, as CPU time on all nodes | 52 µs (55, 55) per row, with the gateways' share of the searches | On the shards: get 0.01, filter 0.2, keyword 0.4, `knn` 0.9 ms |
| Why the slowest are slowest | The store's slow draws: the p99 is 22 ms above the p50, and 24 in the model. It is no single episode: the p99 of a second was 132 ms in the median and at most 142 | Not traced. The p99 is 14 ms above the p50, and 8-9 with `--trust-voters` |
| **Both** | | |
| Busy cores of the nodes | 16.8 (17.6, 17.7) of 32, beside 2.1 for the generator | |
| By thread class | `request` 4.8, `http` 4.3, `apply` 2.7, `control` 2.4, `flush` 1.1, `query` 0.8, `merge` 0.3, `transfer` 0.2, `long_search` 0.1 | |
| Sending, and files | The kernel has about 23% of that CPU time: 12 points in `control` and `http`, which serve the sockets, 6 in `request` and 2 in `flush` | |
| Start and load of the 8M rows, s | 42 (44, 45) | |

So writes and searches both mostly wait for the store. With `--trust-voters`, a search waits for its timestamp about as long as it reads the shards.

The quietest run of 0.3.0 had 15.0 busy cores, with `request` 4.0, `http` 3.8, `control` 2.6 and no `query` threads; the other classes were equal. The growth was not traced to a change.
The default does not cause it, because that round's run with `--trust-voters` had 17.5.

## The limit

The store draws each PUT from 20-80 ms and each GET from 10-30 ms, uniformly. A bulk waits for the slowest of four shards, and each needs a PUT and then a GET.
With a segment every 10 ms that [repeats its predecessor](repeated-segments.md), a shard takes `U(0, 10) + min(PUT, 10 + PUT) + GET`. The table has 40,000 random draws of the maximum of four, with no CPU or network time.
Without the GET, the same model gives 66 / 86 ms. It leaves out that the shards share the coordinator's GETs, which start at most every 10 ms.

That is the limit at this request rate. No number of duplicate requests could take less than 30 ms.
**The service level of 100 ms is below the model's p99**, so less CPU time cannot restore it while [the GET](bugs/0.4.0/rejected-coordinator-loses-write.md) follows the PUT.

## Before searches waited for a GET

The build `b7a3e1fb` had the GET after each PUT, and its voters confirmed the searches. It alternated with 0.3.0 on a busier host, without a refusal, and shows what withheld CPU time does to the tail. The p99s are those of the worst window and class.

| | `b7a3e1fb` | 0.3.0 |
|---|---|---|
| CPU time that the host withheld in about 200 s around the run, s | 852, 45, 7 | 245, 329, 2 |
| Write p50, ms | 123, 110, 110 | 91, 87, 81 |
| Write p99, ms | 173, 135, 132 | 153, 121, 99 |
| Keyword p50, ms | 14.1, 7.6, 7.1 | 12.6, 10.8, 6.8 |
| Search p99, ms | 58, 20.4, 17 | 55, 40, 17 |
| Busy cores | 18.2, 16.5, 16.4 | 18.8, 17.6, 14.8 |

In its worst run, a search's second stage grew most, from 2.4 to 6.8 ms. In its quietest, the least busy, median and busiest node had 1.8, 2.1 and 2.5 cores. The busiest were the four owners, with 2.2-2.5 against 1.8-1.9, because they have more work.

## Not measured

- A real network, disk or object store, and the store's own CPU time.
- The division of a stage between computing, sending and waiting. The stage timers give only means, and the CPU times are totals.
- The stages of the slowest 1%. The reasons above are inferences; [peak-stages](peak-stages.md) has a trace from before the GET.
- When half, 90% and all of the nodes had finished the load, and the load's limit.
- The GETs of searches without writes beside them, and each node's share of the CPU time on `4ea1be47`.
- The time between the client and the gateway, which the p50 and p99 include and the stages do not.

The stages and thread classes are in the report of `freshdex bench`, and the kernel's share comes from `scripts/measure-node.sh --details threads`. A node's cores are its `freshdex_process_cpu_seconds_total` over 52 s of the run.
