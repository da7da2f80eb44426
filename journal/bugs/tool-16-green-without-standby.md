# An index with default settings turned green when it lost its last standby

**Found by** the tests of the previous release: after a kill of one of two nodes, health was green and `wait_for_active_shards=all` succeeded.

**Cause.** The default replica count followed the current members.

**Fix.** Health uses the cluster size, in which a lost node counts for 10 minutes. After that, or after a drain, the cluster has one node, and the default is no standby.
Yellow for 60 s after the loss of one node of three is intended: the standbys wait for its return.

**Test.** `index_with_default_replica_count_is_yellow_after_the_loss_of_its_standby`, which failed before.

**Cost.** A client that waits for green on the last node waits until another one joins, or for 10 minutes.
