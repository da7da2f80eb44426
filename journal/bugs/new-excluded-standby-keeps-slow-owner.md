# A slow owner keeps a shard whose standby is excluded (open)

**Found by** the faults tester. Writes stayed slow for 25 s, against 2.6 s in `dd3df4c`.

**Cause.** Since the [replacement of blocked owners](outage-05-takeover-without-reads.md), `replace_owner` ignores a healthier standby that failed a takeover lately.

**No fix has been tried.** The earlier fix stays, because without it a blocked owner stops the index for as long as its fault lasts.

**Test.** `known_issue_standby_with_a_failed_takeover_does_not_replace_a_slow_owner`.
