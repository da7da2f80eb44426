# A takeover waited for the standby loads of a restarted node

**Found** from a fixer's lead, on real processes. A node restarted with 48 cached standbys, and the owner of another index's shard without a standby was killed. The takeover on the restarted node
ended only after all 48 had opened, in three of three runs. That index took no writes for 6.5, 12.5 and 14.9 s on a busy machine.

**Cause.** A node loads 8 tables at a time, and takeovers and standbys shared one queue.

**Fix.** Standbys have a queue of their own. In three runs that alternated with those above, the takeover ended after 8-16 standbys had opened, and writes resumed after 6.0, 3.4 and 10.1 s.

The takeover still shares the threads and the downloads with the standbys. If those have to be downloaded, writes resumed after about 5 s both before and after the fix, and after 1.5-2 s without a restart.

**Test.** `preloads_standbys_and_takeovers_have_separate_concurrency_limits`.

**Cost.** Up to 16 tables can be loading at a time instead of 8, if the node has that many threads.
