# A delayed message with a jump of the cluster clock adds a later write to a restore

- **Found by:** the random simulation: one of 640 seeds of `copies_hold_under_faults_of_the_repository_and_the_wall_clocks`.
- **Symptom:** a restore had a write that was sent 1.4 s after its time. It breaks SNAP-2.
- **Cause:** [a node writes to a history only with a recent clock reading](restore-has-write-of-isolated-node.md), and measures the age on its cluster clock. A delayed reading that is ahead of that clock moves it, and so looks new. The node must be the gateway and the owner of the write, get the delayed messages but not the later ones, and still have its epoch.
- **The missing rule:** no message shows its own age, because a jump and a delay of the same size cancel out. Only a round trip does.
- **Fix:** from cluster version 5, and while an index has a history, the lease holder answers each heartbeat with a `ClockConfirmation`. It has the heartbeat's clock reading and the coordinator's own. The node adopts the latter, and counts the 0.75 s from the former too. That reading is its own and precedes the coordinator's, so neither a delay nor a jump can make it look newer.
- **Model:** 12 ticks, one jump of four sizes, and messages with every delay. A schedule fails if the node is writable while its clock is behind the coordinator's of two ticks earlier. It was written after the code.

  | Rule | Failing schedules |
  |---|---|
  | The age of the last reading | 11,895 of 121,680 |
  | The same, ignoring a reading that moves the clock | 4,535 |
  | No write at all after a reading has moved the clock | 3,439 |
  | An answer without the coordinator's reading | 866 of 569,400 |
  | The fix | 0 of 569,400 |

- **Test:** `delayed_reading_with_a_jump_adds_no_later_write`, which was an expected failure, with the seeded defect `clock-reading-without-round-trip`.
- **Cost:** with a history, the coordinator sends ten more messages a second to each node. After an election or a step of a clock, writes to such an index wait for up to one heartbeat and its round trip, 0.1 s, longer. They also wait while that round trip exceeds 0.65 s.
- **Remains:** below cluster version 5, which has no such message. `known_issue_delayed_reading_with_a_jump_adds_a_later_write_at_cluster_version_4` shows it.
