# A clone of a running coordinator's memory answers stale reads (open)

**Found by** the developer of the LOSS-11 fix, by reading. A clone, or a machine that is reset to a memory snapshot, has the process id and the term of its original.

**Three causes are fixed.**

| Cause | Fix | Test |
|---|---|---|
| A GET confirmed a query if the record had the same term and holder | The record must be one that this process sent | `memory_clone_of_a_sole_voter_answers_no_stale_read_after_a_renewal` |
| The voters grant the heartbeats of both | Once a grant names a newer record than its own, the coordinator asks the store | `voters_confirm_no_read_of_a_memory_clone_after_a_renewal` |
| A gateway took the answer to a later request of its original for the answer to its own | It accepts only answers to requests that it has sent | `memory_clone_uses_no_answer_to_a_request_of_its_original` |

The first two tests failed before. No real process was cloned: in the simulation, a paused node is the clone, and the test stores its original's records.

**What remains.** A clone of the coordinator is stale until the store or a voter has a renewal of the original that the clone lacks. Renewals are 150 ms apart.
If the original acknowledges a write and ends before its next renewal, nothing in the lease shows that it ran.

**Why it stays.** The two have the same identity, so only a trace of the original's acknowledgement can stop the clone. Each publication would have to be recorded where
each query looks, before any answer that depends on it. That is a PUT of the lease record (20-80 ms) after the WAL's PUT for every write. Recording it at the voters fails if they are cloned too, and
a clone of a whole cluster that cannot reach the store cannot be told from the original in a store outage; see [the voters' case](new-all-voters-stale-read.md).
The PUT per publication was not built. It would close the case of a single node.

**Test.** `known_issue_memory_clone_of_the_coordinator_is_stale_until_the_next_renewal` checks the returned rows.
