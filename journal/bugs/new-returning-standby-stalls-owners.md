# A returning node with many shards stalled their owners

**Found by** the second catalog audit, also on dd3df4c. With 48 shards at 75 MB/s, a node returned after 24 s. The others stalled for 1 to 1.8 s, and 5 to 10 writes got 503.

**Cause.** The control loop encoded a whole window of 32 MiB per shard in one poll.

**Fix.** The streams of a node that have not caught up yet share one window of unreceived bytes equally, with at least 256 KiB each (`replica/stream.rs`).
With the audit's script, a debug build and a load average above 100, the slowest search after the return took 0.2 to 0.7 s in five runs, against 0.5 to 2.4 s in five before. No request failed, and one run had an election.
Two further runs shared the machine with the simulation tests. They had stalls, and one had 503s, but their requests took over 1 s before the return too.

**Test.** `backlogs_of_a_returning_standby_share_one_window` sent all 96 MiB at once before the fix. It replaces an expected failure with a backlog of 48 MiB, whose bound of 8 MiB was below one window.

**Cost.** A node sends backlogs at no more than about 32 MiB per 50 ms. With over 128 such streams, a burst exceeds one window.
