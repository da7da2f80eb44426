# Three cases of late segments that need an operator (open)

**Found by** earlier audits, and examined again by a developer. None is silent: the shard serves, is red, and names the segments, which it keeps. In each, two executions leave the same store and the same surviving nodes, and need opposite decisions.

| Expected failure | One execution | The other | Why nothing separates them |
|---|---|---|---|
| `known_issue_segments_that_return_after_the_seal_are_not_replayed` | The segments were acknowledged, and lost with every proof | Their owner crashed before it sent them | The shard must open in the second. After that a gateway may have repeated their batches, and a `_create` can be acknowledged on both sides of the seal, so [no order of a replay](../loss-17-restore-order.md) gives all answers |
| `known_issue_segment_in_place_of_a_lost_first_seal_makes_the_shard_red` | A PUT in flight takes the position of a lost seal, and its writer dies | The same bytes were acknowledged, lost, and put back over the seal | The segment was built before either, and its date is that of its arrival. Green would hide lost writes in the second |
| `known_issue_shard_is_red_although_an_earlier_release_has_flushed_the_late_segment` | `dd3df4c` replayed the segment and flushed | It flushed, and the segment returned afterward | That release records neither the end of its replay nor the batches of a flush. The rows do not show it either, because later writes can have replaced them |

**Considered for the second, and not built.** A writer that survives knows that it has not voted, and could put the seal back. That leaves the dead writer, and lets a fenced process overwrite WAL objects, which nothing may do today.
It would turn a false alarm after a lost seal into a way to erase a segment.
