# Equally slow downloads made a standby unhealthy

**Found** from a fixer's untried lead. With a delay of 3 s on every node's downloads, 4 of 4 simulated seeds had a diagnosis. It was not tried on real processes.

**Cause.** Only a standby downloads flushed files, so it has a backlog while its owner has none. The rule for download lag took that for a fault of the standby.

**Fix.** A standby with a backlog has a peer repeat a read that is 0.75 s overdue. If that one is as late, the standby reports `SharedDiskSlowness` for 10 s or until a peer is prompt, and its pressure is no symptom.

**Tests.** `equally_slow_downloads_make_no_standby_unhealthy`, and `standby_with_the_only_slow_downloads_is_unhealthy` for the opposite case. The latter delays by 8 s:
with 3 s, 5 of 16 seeds have no diagnosis, both with and without the fix.

**Cost.** Such a standby makes a peer download one chunk about every 3 s. If all downloads are slow, its backlog now delays writes. A peer that does not answer can delay a correct diagnosis by up to 10 s.
The comparison needs cluster version 3.
