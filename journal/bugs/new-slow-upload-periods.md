# Uploads that are slow for all nodes, but not for the probe, replace owners

**Found by** the owners audit. Uploads took 4 s on all nodes in the first 5 s of each 8 s, and two shards changed their owners 6-8 times a minute. Slow PUTs of only the manifests had the same effect.

**Cause.** `replica/store_comparison.rs` compared the owner's request with a peer's probe that starts later and has another path.

**Fix.** The owner sends one copy of the probe at the same time. The comparison counts only while that copy is unanswered. The audit's script now has no blocked owner.

**Test.** `equally_slow_manifest_uploads_replace_no_owner` failed before. No simulation of periodic slowness failed without the fix, so none was kept.

**Second fix.** A stall of all nodes' manifest PUTs for over 30 s still moved a shard, because a peer must not write the manifest, and probed with a table file. It now reads the manifest
and sends it back with a false `If-Match`. That PUT has the same path, and changes nothing. `shared_stall_of_manifest_uploads_replaces_no_owner` failed before.
`owner_that_alone_cannot_write_its_manifest_is_replaced` covers the opposite case.

**Cost.** One more request per comparison, and two GETs for each probe of a manifest. A store that refuses a false condition promptly and stalls only the manifest PUTs that succeed would still look like one node's fault after 30 s.
