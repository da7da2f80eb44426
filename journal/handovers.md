# Handovers while writes continue

**Problem.** A planned change of owner was a failover without its detection. Writes stopped for two PUTs of the cluster state, a GET and a PUT of the manifest,
a LIST and GETs of the log, the seal, another PUT of the manifest, and their own segment. A drained coordinator added an election.

**Options**, calculated from mean latencies of 50 ms per PUT and 20 ms per read. Only the last was built, so the steps were not measured separately.

| Each row adds a rule | Time without an acknowledgement |
|---|---|
| As before | 400 ms |
| The former owner commits until it learns of the new epoch, and completes those batches | 215 ms |
| It seals its own log | 180 ms |
| It sends its last segments, while the successor claims the manifest and reads the rest | 130 ms |
| **The successor collects prepares meanwhile**, so the other shards have logged them | 100 ms |

Two PUTs remain: the manifest with the epoch's end, and the first segment. Overlapping them would write an epoch before the end of the previous one is recorded,
on which the rules for returned segments rest. The stored formats are unchanged, and every failure falls back to the ordinary takeover.
[earlier-measurements](earlier-measurements.md#failovers-and-restarts) has the measured pauses.

The new epoch starts 400 ms ahead of the coordinator's clock, and the previous one's watermarks count up to there. The model of [standby-wait.md](standby-wait.md)
has a stale read without that limit, if it covers earlier epochs too, or if a later epoch may start lower.

A drained coordinator asks a voter to claim the lease, and serves until it has. That is the early claim of [fast-failover.md](fast-failover.md).

**What failed.**

- The successor forwarded all votes to the former owner, also those for its own collected prepares. Those batches then waited for the gateway's question. The median of the longest
  pause per restart was 170 ms in the simulation, and 122 ms once it also kept the votes.
- The successor's seal had been the proof that it can write the log. Without it, a draining node left before its unwritable successor was noticed. The successor now adds a second seal beside its last manifest PUT.
- A seal behind lost segments hid that loss from another shard's takeover, because only a segment has the bounds of the other logs. A closing owner now writes one more segment,
  and no owner moves for balance while another shard of its index has none.
- With faster handovers, a cluster was green while a node that had returned from a pause still refused writes.
  Delaying its join failed when the only other node drained just then. It now joins at once, and holds its further reports back until it takes writes.

**Not solved.** On a store whose PUTs take seconds, the handover times out and a drain pauses writes as before. Only balancing waits for a faster store.
