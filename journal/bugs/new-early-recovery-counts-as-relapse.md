# A node stayed unhealthy for 24 s after overlapping faults on most nodes

**Found by** the random simulation: seed 5019443 was not green 15 s after its faults.

**Cause.** While most nodes are unhealthy, `limit_unhealthy_nodes` ends some diagnoses before their recovery period. The node's next symptom then counted as a relapse, although it had not recovered.
One node collected three within 11 s, the last in a gap of the symptoms of one full disk. That raised its recovery period from 3 s to 24 s.

**Fix.** A symptom is a relapse only after a whole recovery period without one. The cluster state's format is unchanged.

**Test.** `symptom_within_the_recovery_period_is_no_relapse`, for the health model.

**Cost.** A new coordinator does not know when a node's last symptom was. A relapse within one recovery period of an election therefore makes the node unhealthy, but doubles no period.
