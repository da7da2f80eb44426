# A minority kept the lease although a larger group had challenged it

**Found by** the election audit, as two gaps in the challenge of `coordinator/challenge.rs`.

| Trigger | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A partition into groups of 2, 2 and 3 or 5 nodes. The largest took no write for the 30-40 s observed | All writers and the holder had the same period, so the pair could overwrite the object before every read | Each write follows after a random 250-750 ms. A read finds a group in proportion to its size | `largest_of_three_groups_replaces_the_minority` |
| A minority restarted over ten minutes after its takeover, and the majority returned behind a partition | A challenger counts only in place of a known absent node, and the lease record had dropped those names | The record keeps a name for 24 h, as the memory of a running node does. It still holds the cluster version for only ten minutes | `late_majority_replaces_a_minority_that_has_restarted` |

**Rejected, not built.** Counting unknown challengers: new nodes with a wrong address would evict a complete cluster, and every coordinator would have to poll the object.

**Cost.** With three groups, each read that finds the smaller one delays the takeover by 0.5 s. The lease record grows by a name per node that has left in the last 24 h.
A node that has been away for longer counts as a new one.

**Scripts.** The late majority serves after 3.5 s. With three groups, three runs passed all 36 attempts, in 4-11 s. Four other runs of the same binary ended with an attempt that took no write for 30 s, at load averages of up to 150 on 32 cores. In each, the minority had also lost its own second node
or its lease, unlike in the bug. The probable cause is the script's one proxy process: in later runs it was always runnable, and held up to 60,000 sockets. That was not proved. 300 simulated seeds pass.
