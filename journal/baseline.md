# The baseline

The tag `baseline` is commit `3fffb86e2c7ba60c347b98c1cc69d447f052c540`: the first version that runs the main job end to end.
Every later version is measured against it.

```
freshdex bench --url URL0 URL1 URL2 --rows 2000000 --write-rate 52000 --search-rate 3120 --duration 180s
```

Three nodes, three shards with one standby each, PUT latency 20-80 ms. One run in each setting, on AMD EPYC (Zen 5) VMs.

| | One 32-core machine, oversubscribed by builds (load average 40) | Separate 8-core VMs, 2 ms round trip through user-space tunnels |
|---|---|---|
| Writes/s, searches/s | 52,247 and 3,120 | 52,239 and 3,119 |
| Wrong answers | 0 of 101,404 checked | 0 of 101,691 checked |
| Refused, failed | 0, 1 | 0, 0 |
| Flushes, merges into the base | 70, 175 | 70, 171 |
| Acknowledgement p50 / p99 | 108 / 565 ms | 104 / 397 ms |
| Keyword p50 / p99 | 20 / 561 ms | 8.8 / 95 ms |
| Recall@10 | 0.984 | 0.986 |
| Node CPU | 3.93 cores | 4.68 cores |
| CPU per write, with the standby and the searches' HTTP and RPC | 54 µs | 67 µs |
| Shard CPU per get / filter / keyword / knn | 28 / 179 / 244 / 820 µs | 28 / 196 / 276 / 932 µs |
| PUT/s; bytes written per byte ingested | 500; 3.2 | 571; 3.2 |
| Merge lag | up to 48 s | up to 49 s |

Both runs hold the rate and neither holds the latency service levels.

The one failure was a real fault of the design: a keyword query was preempted for longer than its 15 ms time slice, which was
measured on the wall clock, so it was restarted in the low-priority pool and starved there until its deadline. The slice is CPU
time now.

## `8485d08` against the baseline

One node on 8 cores of an idle machine, 2M rows, 150,000 writes/s + 9,000 searches/s for 180 s. The versions alternate, each run has
a new seed, and both use the store and the load generator of `8485d08`. The tag builds only without `--locked`.

| | `baseline` | `8485d08` |
|---|---|---|
| Busy cores | 4.87, 4.85, 4.81 | 3.35, 3.34, 3.38 |
| Write p99 of the worst window, ms | 148, 166, 117 | 92, 92, 92 |
| Windows above 100 ms | 10 of 18 | 0 of 18 |
| CPU per write without the shards' query time, µs | 20.6, 20.3, 20.3 | 14.4, 14.3, 14.7 |
| Shard CPU per get / filter / keyword / knn, medians, µs | 15 / 170 / 155 / 784 | 12 / 115 / 114 / 515 |
| Bytes written per byte ingested | 3.1, 3.1, 3.1 | 3.6, 3.5, 3.6 |
| Anonymous memory, GiB | 1.6, 1.6, 1.6 | 2.3, 2.4, 2.3 |

That is 1.44 times the writes per busy core, for 16% more bytes written and 0.7 GiB more memory.

Short phases overstate the sustainable rate, or machines of one type differ; these runs do not separate the two. On a second
machine, 20 s phases held the service levels at 350,000 writes/s (p99 92 ms), and a `knn` search cost 310-405 µs. On the idle one,
45 s at 300,000 missed them (103 ms), as did one 180 s run of three at 250,000 (105 ms in one window). The generator's own p99
delay was at most 1 ms on the second machine and 1.6-3.5 ms on the idle one.

## Later series

The same method, three alternating runs each. Each run continues at 250,000 writes/s.

| Commit | Busy cores at 150,000 writes/s | `baseline` | Runs within the service levels, at 150,000 and 250,000 |
|---|---|---|---|
| `7074239` | 3.37, 3.42, 3.42 | 4.85, 5.06, 5.22 | 2 and 2; the slow windows had a p99 of 184 and 299 ms |
| `2f0b645` | 3.56, 3.40, 3.49 | 4.94, 4.79, 5.01 | 3 and 3 |

The second series is no evidence of a fix. The only guess for the slow windows, the allocator's purge, [was wrong](threads.md#who-purges) for one node.
Its 2% more CPU time is no evidence of a regression either: the two commits did not alternate with each other.
