# Busy disks on the other nodes hid a standby's slow disk

**Found by** the nodes audit, as a regression of [the rule for equally slow disks](new-shared-slow-disks.md). A standby whose disk was 100 times slower than the others' had no diagnosis, and kept causing 429s.

**Cause.** The peer's probe was cut off after 0.25 s, and that timeout counted as a disk as slow as the standby's.

**Fix.** A peer's disk is slow only after the same 0.75 s as the node's own. A result in between shows neither a shared nor a local fault, so the rule for download lag applies.
A peer that replies with a failure still counts as slow, because it does so too while earlier probes hang.

**Test.** `standby_with_a_slow_disk_is_unhealthy_beside_busy_disks` failed before.

**Cost.** None.
