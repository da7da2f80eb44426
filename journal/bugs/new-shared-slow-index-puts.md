# A shard alternates between nodes while PUTs below `indexes/` are slow for all

**Closed in 0.3.0** by 472b6bcc ("Blame a node for the store only after a paired comparison"), which ended its expected failure. The text below is from before that.

**Found by** the handover audit, with one shard on three nodes. Every node's PUTs below `indexes/` took 2.5 s, and its others were prompt. 3 of 9 bulks got 503. With a split, no write succeeded in 70 s.
If all PUTs take 2.5 s, the split fails 2 of 12 bulks. Nothing is lost, and `dd3df4c` does the same.

**Cause.** Only an owner has PUTs below `indexes/`, so [it is diagnosed as slow](new-shared-slow-wal-puts.md). Without the shard its symptom ends, and it is in hold-down when its successor is diagnosed.
`is_healthier` in `replace_owner` then returns the shard before that takeover has ended.

**Rejected, not built.**

- A grace period for an unhealthy owner's takeover. It also protects a node that alone is slow. One that grows, as for blocked owners, restarts whenever the parent of a split has an active owner.
- A takeover probe of a standby in hold-down. The probe has a fixed timeout, so on a slow store an owner whose PUTs below `indexes/` all fail would keep the shard until that hold-down ends, after 30 s to 16 minutes.

A fix has to give the health model each node's latency for the same paths, so that no node is diagnosed.

**Tests.** `known_issue_split_stops_writes_while_only_puts_below_indexes_are_slow` has no write for 49-60 s of the fault's 60 s. `writes_resume_after_a_split_while_all_puts_are_slow` is its control.
