# Packet loss on all paths made the coordinator unhealthy

**Found by** the simulation: `packet_loss_that_is_rare_shared_or_on_one_path_moves_nothing` failed at seed 4 after a change of the takeover's timing. With 3% loss on every path, the coordinator "answered pings far more slowly than the other nodes". It was not reproduced on real processes.

**Cause.** The margin of 60 ms is below one retransmission timeout. Probably the coordinator's pings wait most often, because its connections carry the most messages.

**Fix.** While most nodes lose over 1% of their packets, the margin is 200 ms larger. The test passes unchanged.

**Cost.** During such loss, a node that is less than 260 ms slower than the others is not found by its pings.
