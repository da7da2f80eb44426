# Failover on a refused connection

**Problem.** SIGKILL of an owner paused writes for 1.3-1.4 s, of which 1 s was the wait for its silence. A killed coordinator's successor
waited for the end of its lease, and then 80 ms for reports.

**Decision.** When the coordination connection to a peer ends, a node connects to its address. `ECONNREFUSED` starts the failover.

- The coordinator removes the member once a quorum has granted a heartbeat that was sent *after* the refusal. A rejecting firewall makes an
  isolated coordinator see every peer refuse, while their grants count for another 500 ms. With the older grants, it stored a state without them in 16 of 16 seeds.
- A voter claims the lease at once. A holder that still runs confirms no view without that voter's grant or its own stored record, so no clock is
  involved. Other nodes still wait: when they did not, 16 of 16 seeds had a stale read.
- The new owner reads the log while it claims the manifest, and keeps the result if the claimed manifest has no later replay point and the same epoch ends.
- A gateway asks about a batch as soon as one of its epochs is replaced, and the claimant keeps the question until it can answer.

| Simulation: 64 crashes, half of them of the coordinator | Median pause | Longest |
|---|---|---|
| Refusals, the early claim and the kept questions, which were not separated | 333 ms | 602 ms |
| Also the log read during the claim | 288 ms | 487 ms |
| Also the rules of [standby-wait.md](standby-wait.md) and [handovers.md](handovers.md) | 290 ms | 431 ms |

In the run of 602 ms, the dead coordinator's last renewal took effect after the voters had read the record, so both claims failed once.
[earlier-measurements](earlier-measurements.md#failovers-and-restarts) has the figures of real processes.

**A wrong guess.** The first version tried four connections within 62 ms. At a load average of 125 on 32 cores, four of twelve kills were noticed only
by their silence, probably because the listener outlasted them. A successful connection now waits for its reset, and 15 of 15 kills were noticed at a load of about 100.

**Not built.** Storing a small state inside the lease record would save one PUT, for a new format and a larger record in every gateway's GETs.
A refusal that follows no connection is ignored, because a node whose peer port is unreachable can be a member through the connections that it opens.
