# A split into 1,024 shards delays writes by about 3 s (open)

**Found by** the core audit: a split of 3,000 rows from 1 to 1,024 shards on 3 nodes delayed writes by 3 to 5 s, and not by the documented 1 to 2 s. Splits
into 64 and 256 shards stayed within that. After the other fixes of splits, two runs measured 2.6 and 3.3 s, without a failed request.

**Cause.** Writes wait until every child has finished a takeover, and all children start on the parent's node. Each makes about six requests to the store, and
links and loads the parent's last flush. A profile showed page faults, file system calls and directory updates, and no function above 14%.

**Failed attempts.** Each was measured once, the processes with a debug build on a loaded machine. None was kept.

| Change | Simulation | Processes |
|---|---|---|
| None | 2.0 s | 2.6 s |
| Standbys do not poll the store for the children's manifests | 1.9 s | 3.0 s |
| Also, a child's first claim reads nothing before its PUT | 1.8 s | 4.5 s |
| Also, 2,048 concurrent recovery requests instead of 256 | 1.6 s | 3.7 s |

A split into 2 takes 0.6 s in the simulation. So the limit of requests, which was the first guess, is not the main cause. A fix probably has to claim the children's manifests, and
let them log writes, before they have loaded the last flush. That changes the split protocol, and was not tried.

**Test.** `known_issue_split_into_very_many_shards_delays_writes` compares the delay with that of a split into 2 shards, in virtual time.
