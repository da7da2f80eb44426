# A slow owner keeps a shard whose standby is excluded

**Found by** the faults audit. Writes stayed slow for 25 s, against 2.6 s in `dd3df4c`.

**Cause.** Since the [replacement of blocked owners](outage-05-takeover-without-reads.md), `replace_owner` ignores a healthier standby that failed a takeover lately.

**Fix.** An owner that is unhealthy or drains ignores the exclusions from before that began. If the standby fails again, it is moved to a third node, which takes over.
The audit's script now shows 2.9 s of slow writes.

**Rejected, not built.** Ignoring every exclusion: the shard would pass between the slow and the blocked node for as long as both faults last.

**Tests.** `standby_with_an_earlier_failed_takeover_replaces_a_slow_owner` failed before. `third_node_replaces_a_slow_owner_whose_standby_cannot_read_the_store` fails without the move.

**Cost.** If the standby's fault has not ended, writes pause for one more blocked takeover.
