# Where the time goes

**The full size was not run**, because no cluster of separate machines was available. This is the [local peak](../docs/performance.md#one-machine): eight nodes, the store and the load generator on one
32-core AMD EPYC virtual machine, with 8M rows in 4 shards on tmpfs instead of 60M on eight machines. It takes 250,000 writes/s + 15,000 searches/s for 60 s.
The build is `b7a3e1fb`, shortly before release 0.4.0. The figures are from the quietest of three runs, with the other two in parentheses.

| | Write | Search |
|---|---|---|
| Typical request (p50), ms | 110 (110, 123) | Get 6.1, filter and keyword 7.1, `knn` 7.3 (up to 7.8, 14.5) |
| Slowest 1% (p99), ms | 132 (134, 167) | 14-17 (up to 19, 55) |
| Least time that the store allows, p50 / p99, ms | 87 / 111, by the model below. The run takes **1.3 / 1.2 times** that | None: a search needs no store request. No other limit was counted |
| Mean time on the gateway, ms | 106.4 | 5.4 |
| First stage | 0.15 (0.17, 0.45): waiting for its batch to be sent | 2.5 (2.6, 4.2): waiting for a read timestamp from the coordinator |
| Second stage | 96.0 (96.4, 101.3): **waiting for the log's interval, the PUT and the GET**, with the prepares and votes. The model's mean is 86, and 0.3.0 took 69 (71, 72) without the GET | 2.4 (2.7, 6.8): sending to the shards, queueing and computing there, and merging |
| Third stage | 10.2 (10.3, 17.4): waiting until the shards have applied it and the read timestamp has passed it | 0.5 (0.5, 0.6): waiting until every node would use that timestamp |
| Computing, as CPU time on all nodes | 49 µs per row, with the gateways' share of the searches | On the shards: get 0.01, filter 0.2, keyword 0.4, `knn` 1.0 ms |
| Why the slowest are slowest | The store's slow draws: the p99 is 22 ms above the p50, and 24 in the model. It is no single episode: the p99 of a second was 131 ms in the median and at most 154 | Not traced. The p99 tripled in the run whose host withheld the most CPU time, and the second stage grew most |
| **Both** | | |
| Busy cores of the nodes | 16.4 (16.5, 18.2) of 32, beside 2.3 for the generator | |
| By thread class | `http` 4.4, `request` 4.3, `apply` 2.9, `control` 2.8, `flush` 1.2, `merge` 0.3, `transfer` 0.2, `long_search` 0.2 | |
| Sending, and files | The kernel has about 22% of that CPU time: 14 points in `control` and `http`, which serve the sockets, and 2 in `flush` | |
| Least busy / median / busiest node, cores | 1.8 / 2.1 / 2.5. The busiest are the four owners, with 2.2-2.5 against 1.8-1.9, because they have more work | |
| Start and load of the 8M rows, s | 44 (46, 66) | |

So a write mostly waits for the store, and a search waits for its timestamp about as long as it reads the shards.

## The limit

The store draws each PUT from 20-80 ms and each GET from 10-30 ms, uniformly. A bulk waits for the slowest of four shards, and each needs a PUT and then a GET.
With a segment every 10 ms that [repeats its predecessor](repeated-segments.md), a shard takes `U(0, 10) + min(PUT, 10 + PUT) + GET`. The table has 40,000 random draws of the maximum of four, with no CPU or network time.
Without the GET, the same model gives 66 / 86 ms. It leaves out that the shards share the coordinator's GETs, which start at most every 10 ms.

That is the limit at this request rate. No number of duplicate requests could take less than 30 ms.
**The service level of 100 ms is below the model's p99**, so less CPU time cannot restore it while [the GET](bugs/0.4.0/rejected-coordinator-loses-write.md) follows the PUT.

## Not measured

- A real network, disk or object store, and the store's own CPU time.
- The division of a stage between computing, sending and waiting. The stage timers give only means, and the CPU times are totals.
- The stages of the slowest 1%. The reasons above are inferences; [peak-stages](peak-stages.md) has a trace from before the GET.
- When half, 90% and all of the nodes had finished the load, and the load's limit.
- The time between the client and the gateway, which the p50 and p99 include and the stages do not.

The stages and thread classes are in the report of `freshdex bench`, and the kernel's share comes from `scripts/measure-node.sh --details threads`. A node's cores are its `freshdex_process_cpu_seconds_total` over 52 s of the run.
