# Each restart postpones the cluster version by 10 minutes after an old node has left (open)

- **Found by:** the operator tester.
- **Symptom:** two of three nodes are upgraded from 0.3.0, and the third is lost for good. Without a further event, the version was 5 after 615 s.
  If the coordinator restarts after 40 and 80 s and returns at once, by SIGTERM or by SIGKILL, it was still 4 after 660 s, and 5 after 720 s. With a restart about every three minutes, it was still 4 after 760 s.
  docs/cluster-changes.md says that a node which has left holds the version for 10 minutes "unless it returns". The lease record's `departures` had expired on time. Meanwhile the fixes of version 5 are off, and a history of 5 minutes had grown to 775 s. Not run on 0.3.0.
- **Cause:** `raise_cluster_version` (`coordinator/membership.rs`) also needs `members.len() >= cluster_size`. That size falls only `CLUSTER_SIZE_RETENTION` after `last_removal_time`, which each election and each removal resets.
- **Test:** `known_issue_restart_postpones_the_cluster_version_after_a_node_has_left`.
- **No fix was tried:** it was found when the protocol of version 5 was already frozen.
