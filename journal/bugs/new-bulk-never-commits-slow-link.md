# Over a slow peer link, a large bulk was aborted at every attempt

Found by a core audit, with 90 MiB over links of 10 MB/s.

**Cause.** A participant asked the others about the batch after 1 s, and one whose prepare was still in transit refused it. The gateway
could also resend an aborted request before the queue's timeout saw it, without end.

**Fix.** A participant adds 1 s per MB above 2 MiB, up to 5 s, before it asks. It estimates the batch's size from its own part. The
gateway checks the write timeout at each abort. The reproduction then commits in 5.4 s without an abort.

A prepare that needed over 5 s was still refused. That age bounds how long owners remember refusals, and the other shards wait
meanwhile, so it was not raised.

**Second fix.** From cluster version 3, a write of 4 MiB or more is *staged*: the gateway sends it to its owners in chunks, and the
prepares refer to those. An owner that lacks a chunk refuses the prepare. The rules of the commit
are unchanged. On a debug build, 90 MiB over links of 2 MB/s then committed in 18.6 s without an abort, and small writes to the index took at most 0.9 s.

**Tests.** `large_writes.rs` (simulation). `write_commits_although_its_transfer_exceeds_the_prepare_age_limit` failed without staging. It limits the link's rate, and
replaces an expected failure that held every prepare for 6 s whatever its size, which an owner must still refuse. 3,000 random seeds passed once with every write staged.

**Cost.** If the gateway of a large batch stalls and stays a member, the index's writes wait up to 5 s longer.
The owner holds a second copy until the write ends, and accepts no new one above four times its limit of pending writes.
The first version had [two regressions](new-concurrent-uploads-starve.md), and did not cover [a change of the owner](new-owner-change-unstages.md).
