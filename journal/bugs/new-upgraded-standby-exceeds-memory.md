# An upgraded standby exceeded its memory during an upgrade

**Found by** the owners audit. With an owner on dd3df4c and 90 MB/s on 8 shards, the upgraded node had 1,738 to 1,930 MiB at `--memory-mib 1024`.

**Cause.** Such an owner ignores a standby's request for a flush, so the node did not count those standbys toward its limit of unflushed writes.

**Fix.** It counts them. Until cluster version 3, a standby sends the prepare of a freeze itself, which every release logs. The script now peaks at 967 to 1,028 MiB, and with two new nodes at 1,010 (debug build).

**Test.** `unflushed_writes_stay_within_the_limit_of_their_node_during_an_upgrade` failed before.

**Cost.** Smaller flushes during an upgrade, as after it.
