# A delayed message with a jump of the cluster clock adds a later write to a restore (open)

- **Found by:** the random simulation: one of 640 seeds of `copies_hold_under_faults_of_the_repository_and_the_wall_clocks`.
- **Symptom:** a restore had a write that was sent 1.4 s after its time. It breaks SNAP-2.
- **Cause:** [a node writes to a history only with a recent clock reading](restore-has-write-of-isolated-node.md), and measures the age on its cluster clock. A delayed reading that is ahead of that clock moves it, and so looks new. The node must be the gateway and the owner of the write, get the delayed messages but not the later ones, and still have its epoch.
- **No fix was built.** Ignoring the reading that causes the jump fails, because the next delayed one then looks new. So does waiting for a later one, on a link with a constant delay. After a jump, the node needs the answer to a request that it has sent since. That is a new rule of the protocol, and adds a round trip to each election.
- **Test:** `known_issue_delayed_reading_with_a_jump_adds_a_later_write`.
