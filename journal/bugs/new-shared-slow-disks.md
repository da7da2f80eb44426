# Equally slow disks made a standby unhealthy

**Found** from an audit's untried lead. With disk jobs of 3 s on all nodes, 4 of 4 simulated seeds had a diagnosis.

**Cause.** A standby writes each flushed file after its owner has, so it has a backlog while the owner has none. The rule for download lag took that for a fault of the standby.

**Fix.** A standby with a backlog runs the disk comparison that owners use. While its disk is slow and no compared peer's is far quicker, it reports `SharedDiskSlowness`, and its pressure is no symptom.

**Tests.** `equally_slow_disks_replace_no_owner` now also requires that no node is unhealthy, which failed before. `standby_with_the_only_slow_disk_is_unhealthy` covers the opposite case.

**Cost.** A standby with a backlog writes 4-8 MiB of probes every 2 s. If all disks are slow, its backlog now delays writes, as the owner's does.
