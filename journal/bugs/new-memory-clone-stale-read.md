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

**No protocol can fix it for every clone.** Take a cluster of several nodes in which a key has the value 1, and snapshot the memory of all of them at a moment t. In one run, the store answers nothing from t on, and a search
arrives. It must be answered, with 1, because searches continue in a store outage. In another run, the originals acknowledge a write of 2. The snapshots then resume, cut off from the originals and the store, and
the search arrives. The clones have the same state, clock readings and messages as the nodes of the first run, so they answer 1. Whatever the originals have written to the store, the clones cannot read it.

**Narrower cases.** A clone that reaches the store or an uncloned voter can be stopped, but only by a trace that the original has left there before each answer that shows a new write.

**Attempt.** The coordinator's node acknowledged a write only after a renewal that started after the commit, and started that renewal at once. The simulation gave these latencies of writes, with PUTs of 20-80 ms:

| p50; p99 in ms | Without | With a PUT per acknowledgement |
|---|---|---|
| 1 node, 5 writes/s | 73; 108 | 109; 194 |
| 1 node, 500 writes/s | 89; 113 | 141; 220 |
| 3 nodes, 500 writes/s, a third of them through the coordinator | 70; 87 | 75; 201 |

It was not kept, because it closes no case. With several nodes, the voters confirm a clone's search without the store. On a single node the clone would miss no acknowledged write, but a query of the original
can show a write before that renewal, and the clone then returns the older version. Delaying the publication itself until the renewal would close the case of a single node at least at this cost. That was not built.

**Test.** `known_issue_memory_clone_of_the_coordinator_is_stale_until_the_next_renewal` checks the returned rows.
