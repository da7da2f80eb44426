# The first reads on an outdated cluster state missed the last writes

**Found by** the simulation: `older_cluster_state_does_not_reuse_an_epoch` failed at seeds 2 and 3 after a change of the takeover's timing. It was not reproduced on real processes.

**Cause.** The read timestamp never exceeds the lease's clock limit. That of an outdated state was 0.2 s below the last acknowledged batch, so reads missed that batch until the next renewal. Nothing was lost.

**Fix.** A new coordinator publishes an index's read timestamp only once it has reached the prepares that the term's first owners have replayed. The test passes unchanged.

**Cost.** None measured. Owners that were active before the election cause no wait.
