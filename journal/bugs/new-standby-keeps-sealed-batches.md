# A standby kept batches that the sealed log lacked

**Found by** the replay audit. A log lost its end and was sealed while its standby was paused. The standby then answered with the lost batches, and applied later conditional writes differently. Once it took over, those acknowledged writes were lost, with green health. `dd3df4c` does the same.

**Cause.** A standby resumed its stream by timestamp alone.

**Fix.** The stream carries the position of the owner's last durable prepare, and a subscription returns it. An owner answers "stream expired" if that position is beyond the recorded end of its epoch, and a claimant makes the same check on its own open table.
An open replica that takes over is also reopened once the operator has accepted a loss. Before, it stored the repair marker again until its node restarted.

**A rejected idea.** Finding the standby's last batch in the owner's history is not enough. Commit order differs from log order, so the last batch can survive while an earlier one is lost.

**Tests.** `standby_discards_batches_that_the_sealed_log_lacks` and `open_standby_discards_lost_batches_once_the_loss_is_accepted` failed before. The audit's script passes.

**Cost.** A few bytes at the end of two messages, which earlier builds ignore (`log_position_is_compatible_with_cluster_version_2`). The check needs this release on the standby and on the owners.
