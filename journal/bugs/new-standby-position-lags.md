# A standby could not prove the loss of overlapping batches

**Found by** the replay audit. Two bulks started 30 ms apart, and both logs lost the second. A standby that had applied both took over with 10 of 20 rows and reported nothing. If it stayed open, a restart also reverted a later conditional write.

**Cause.** The standby recorded each batch's replay point, which is the position of the oldest pending prepare.

**Fix.** It records the position that [the stream now carries](new-standby-keeps-sealed-batches.md). A takeover requires that segment, also if the replica is open and in sync.

**Test.** `standby_proves_the_loss_of_overlapping_batches` failed before. The audit's script passes, also with `--hot`.

**Cost.** No further request.
