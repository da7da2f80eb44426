# Uploads that are slow for all nodes, but not for the probe, replace owners (partly fixed)

**Found by** the owners tester. Uploads took 4 s on all nodes in the first 5 s of each 8 s, and two shards changed their owners 6-8 times a minute. Slow PUTs of only the manifests had the same effect.

**Cause.** `replica/store_comparison.rs` compared the owner's request with a peer's probe that starts later and has another path.

**Fix.** The owner sends one copy of the probe at the same time. The comparison counts only while that copy is unanswered. The tester's script now has no blocked owner.

**Test.** `equally_slow_manifest_uploads_replace_no_owner` failed before. No simulation of periodic slowness failed without the fix, so none was kept.

**Cost.** One more request per comparison. An owner that alone cannot PUT only its manifests is replaced after 30 s instead of 2-10 s.

**Open.** No probe can tell that case from a stall of all nodes' manifest PUTs, because a peer must not write the manifest. Such a stall of over 30 s therefore still moves a shard:
`known_issue_shared_stall_of_manifest_uploads_replaces_an_owner`.
