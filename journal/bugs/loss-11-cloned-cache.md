# A node on a cloned cache disk became a second coordinator

**Found by** the protocol audit and the history audit: in a partition, the old coordinator answered stale reads for up to 10 s.

**Cause.** A process may claim the lease at once in place of a voter that held the lock of its cache directory, because that one has ended. The directory was
recognized by its inode number, which a clone keeps. The clone's node took a running voter for its predecessor.

**Fix.** Each recorded process names the kernel's boot id, the device and the inode. Only then is the lock the same lock. The device and the inode alone are not enough,
because a cloned virtual machine keeps both. Dropping predecessors altogether would have cost 15 s at every restart of all nodes.

A clone of a running machine's memory has a second process with the same id, which nothing local can detect. The guarantees exclude it.

**Test.** `process_inherits_no_id_from_a_cloned_disk`. Both scripts pass; the write is acknowledged after 17.1 s, like in the control.

**Cost.** After a reboot of all voters' machines, and at the first start after all dd3df4c nodes were stopped together, the election waits for `--store-grace`
(15 s, or 3.5 s with one node) instead of 0.5 s. This follows from the rule, and was not measured.
