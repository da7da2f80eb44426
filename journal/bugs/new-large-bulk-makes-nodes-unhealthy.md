# One large bulk on a slow store link made each node unhealthy in turn

**Found by** the core audit. At 4 MB/s per store connection, a bulk of 40 MiB never committed: each owner was diagnosed and fenced during its PUT.

**Cause.** The health model allowed a PUT its size at 16 MB/s, and compared the rest with the other nodes' small PUTs.

**Fix.** Bytes beyond the first MiB are allowed 250 KB/s. Probes run beside such a PUT, so a node that cannot PUT at all is found as before.
The reproduction's bulk committed after 12.1 s, without a diagnosis.

**Test.** `large_put_on_a_slow_link_counts_as_no_latency`, which fails without the allowance.

**Cost.** A node on which only large PUTs hang is found 4 s later per MB.
