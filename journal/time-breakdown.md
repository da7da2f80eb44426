# Where the time goes

**The full size was not run**, because no cluster of separate machines was available. This is the [local peak](../docs/performance.md#one-machine): eight nodes, the store and the load generator on one
32-core AMD EPYC virtual machine, with 8M rows in 4 shards on tmpfs instead of 60M on eight machines. It takes 250,000 writes/s + 15,000 searches/s for 60 s.
The build is `4ea1be47`, before the [later fixes](#after-the-later-fixes) of release 0.4.0, with its default: a GET confirms each search. The figures are from the quietest of three runs, with the other two in parentheses.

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

## The comparison of `d6c9b3c6`

These are the runs behind the [current table](../docs/performance.md#one-machine). `d6c9b3c6` is 50 commits after `0524dea8`, and was measured with the method, the command and the seeds of the [next section](#after-the-later-fixes).
0.3.0 ran first, and no run was discarded.

| | `d6c9b3c6` | 0.3.0 |
|---|---|---|
| Writes/s | 251,452, 249,748, 249,740 | 250,454, 250,974, 250,523 |
| Searches/s | 14,995, 14,983, 14,997 | 14,997, 14,951, 15,000 |
| Refused, failed or wrong | 0, 0, 0 | 0, 0, 0 |
| Write p50, ms | 112.6, 112.6, 113.2 | 80.9, 80.4, 81.4 |
| Write p99 of the run, ms | 160.8, 148.5, 155.7 | 100.4, 97.8, 98.8 |
| Write p99 of the first / second window, ms | 170.0 / 152.6, 138.2 / 157.7, 164.9 / 149.5 | 97.8 / 103.4, 97.8 / 97.8, 100.4 / 97.8 |
| Mean `write_commit`, ms | 95.6, 95.9, 95.9 | 69.3, 69.5, 69.8 |
| Mean `write_visibility`, ms | 10.3, 10.1, 10.3 | 8.6, 8.0, 8.3 |
| Keyword p50, ms | 31.2, 31.4, 31.6 | 6.9, 6.7, 7.0 |
| Search p99 of the worst window and class, ms | 45.6, 45.6, 46.3 | 19.8, 16.8, 16.0 |
| Mean `read_visibility`, ms | 23.7, 23.8, 23.6 | 0.6, 0.5, 0.6 |
| Recall@10 of `knn` | 0.988, 0.988, 0.988 | 1.000, 1.000, 1.000 |
| Busy cores of the nodes | 19.29, 19.09, 19.52 | 15.52, 14.82, 14.80 |
| Of those, `request` threads | 5.18, 5.13, 5.28 | 4.04, 3.93, 3.94 |
| Of those, `http` threads | 5.02, 4.81, 5.03 | 3.89, 3.73, 3.72 |
| Of those, `search` threads | 1.80, 1.81, 1.86 | 0, 0, 0 |
| CPU time per write, µs | 60.8, 60.6, 61.6 | 46.5, 44.0, 43.9 |
| CPU time per keyword search on the shards, µs | 386, 386, 395 | 370, 366, 354 |
| Heap of a node, GiB | 2.4, 2.2, 2.3 | 2.1, 2.1, 2.2 |
| PUT/s | 423, 420, 418 | 423, 420, 419 |
| GET/s | 212, 211, 211 | 115, 114, 115 |
| Start and load of the 8M rows, s | 41, 43, 43 | 53, 41, 41 |
| Warnings and errors in the servers' log; their text was not kept | 2, 1, 2 | 0, 0, 0 |
| CPU time that the host withheld during the load and the run, s | 0.9, 1.4, 3.5 | 1.8, 0.8, 0.9 |

Against `0524dea8`, the medians have 8 ms more in the write p99 of the worst window, 4 ms more in that of the run, and 1% more busy cores. The ranges touch or overlap, and the two commits did not alternate, so this does not establish a regression.
The mean stages of a write are within 1 ms of those of `4ea1be47`, so the higher p99 comes from the tail alone.
The three thread classes above have 4.3 of the 4.5 additional cores. Neither these costs nor the lower recall were traced to a change, and the earlier comparisons on this page do not list the recall.

## After the later fixes

`0524dea8` is 101 commits after `4ea1be47`. It alternated with 0.3.0 (`2236c5e1`), which ran first, on an otherwise idle 32-core AMD EPYC virtual machine, with default settings and no discarded run.
Each commit's own release build was also the store and the load generator. The seeds were 1, 2 and 3:

```sh
cargo build --release
scripts/measure-node.sh --seed "$seed" --output-dir /dev/shm/peak --node-cpus "$(printf '0-31 %.0s' {1..8})" --client-cpus 0-31 --store-cpus 0-31 \
    --node-flags "--cores 4" --load-flags "--shards 4" --rows 8000000 "peak --write-rate 250000 --warmup 10s --duration 60s"
```

| | `0524dea8` | 0.3.0 |
|---|---|---|
| Writes/s | 250,645, 248,965, 250,062 | 250,336, 250,776, 249,067 |
| Searches/s | 15,001, 14,991, 15,002 | 15,000, 15,006, 15,024 |
| Refused, failed or wrong | 0, 0, 0 | 0, 0, 0 |
| Write p50, ms | 112.1, 112.6, 112.6 | 80.9, 80.9, 80.4 |
| Write p99 of the run, ms | 151.6, 152.6, 148.5 | 100.4, 98.8, 98.3 |
| Write p99 of the worst window, ms | 156.7, 157.7, 153.6 | 102.4, 99.3, 98.8 |
| Keyword p50, ms | 31.5, 31.6, 31.4 | 6.9, 6.8, 6.9 |
| Search p99 of the worst window and class, ms | 45.8, 45.8, 45.6 | 17.8, 16.3, 16.2 |
| Busy cores of the nodes | 19.05, 19.03, 19.34 | 15.64, 14.87, 15.01 |
| CPU time per write, µs | 60.1, 60.4, 61.1 | 46.8, 44.3, 44.7 |
| CPU time per keyword search on the shards, µs | 385, 388, 389 | 377, 363, 358 |
| PUT/s | 423, 420, 417 | 422, 421, 421 |
| GET/s | 211, 211, 211 | 115, 114, 115 |
| Start and load of the 8M rows, s | 43, 43, 43 | 50, 41, 42 |
| CPU time that the host withheld during the load and the run, s | 1.3, 1.1, 1.0 | 5.8, 0.7, 1.0 |

Against the quietest run of `4ea1be47` below, the medians have **24 ms more in the write p99 and 13% more busy cores**. The write p50 is 2 ms higher, and the searches' latencies are equal.
The two commits did not alternate with each other, but 0.3.0 had a write p99 of 98-99 ms and 15.0 cores in that comparison's quietest run and in this one's medians.
Against 0.3.0, the medians have 32 ms more in the write p50, 57 ms more in the write p99 of the worst window, 25 and 30 ms more in the searches' p50 and p99, and 27% more CPU time.
The growth was not traced to a change. The stages, the thread classes and `--trust-voters` were not measured on `0524dea8`.

## The comparison of `4ea1be47`

The three settings alternated, with the same command, and no request was refused or failed. The p99s are those of the worst window and class.

| | `4ea1be47` | `4ea1be47` with `--trust-voters` | 0.3.0 |
|---|---|---|---|
| Write p50, ms | 112, 111, 111 | 111, 111, 110 | 84, 81, 80 |
| Write p99, ms | 138, 135, 133 | 135, 134, 135 | 115, 101, 98 |
| Keyword p50, ms | 31.6, 31.4, 31.6 | 7.2, 6.9, 6.8 | 8.9, 6.9, 6.9 |
| Search p99, ms | 46, 45, 46 | 17, 16, 16 | 35, 18, 17 |
| Busy cores | 17.7, 17.6, 16.8 | 17.9, 18.0, 17.5 | 17.8, 15.4, 15.0 |
| PUT/s | 418, 418, 420 | 420, 420, 420 | 418, 417, 421 |
| GET/s | 212, 212, 212 | 211, 212, 212 | 114, 114, 116 |
| CPU time that the host withheld in the 120-130 s of the load and the run, s | 45, 2, 1 | 7, 3, 1 | 87, 21, 1 |

In the third runs, which were the quietest, `4ea1be47` added 30 ms to a write's p50 and 35 ms to its p99. It took 12% more CPU time than 0.3.0, and 16% more with `--trust-voters`.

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
