# Monitoring the whole cluster

The status page showed only the opened node, so a loaded cluster could show 0 writes/s, and the benchmark's totals did not say
which flow or thread to work on.

## Where the figures come from

| Option | Result |
|---|---|
| The browser asks every node | Rejected without a trial: it needs each node's HTTP address to be reachable, and CORS, which nodes refuse |
| Heartbeats carry the counters | Rejected without a trial: it costs bytes on the coordination lane while nobody watches, and shows nothing without a coordinator |
| The opened node calls its peers on each poll | Chosen. It costs nothing while no page is open, and works from the last known members. With the store frozen and no coordinator, the page still shows that the store answers none of the three nodes |

Rates use each node's own clock, because a slow node's answer arrives late. Latencies come from the sum of the nodes' histograms.

## CPU time per thread class

The first draft read `/proc/self/task`: two files per thread on each poll, on a thread that serves queries. Threads now register their
CPU clock, so a reading is one system call per thread, and a thread that exits keeps its time. On three nodes at 5,000 writes/s the classes summed to
1.106 cores, against 1.11 for the processes.

## The Prometheus library

`prometheus` writes the text format that `/metrics` already had. `promtool check metrics` rejects any name with `nanoseconds`, and six such
names are released. Removing them would break users' queries without an error, so they stay beside `query_cpu_seconds_total`, and
the CI check leaves out exactly those six.

## The size of a remembered delete

On one shard with the reference mapping, deletes 3,000,001 to 6,000,000 of distinct 16-byte keys added 321 MB of anonymous memory and 67 MB of
files, in one run: 107 and 22 bytes each.
