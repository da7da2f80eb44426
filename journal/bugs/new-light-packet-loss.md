# Light packet loss was detected late, and shared loss was blamed on one node

**Found by** running the simulation with more seeds. With a loss of 5% in one direction, 6 of 400 runs still had slow writes after 5 s. With 3% on all paths, 97 of 100 runs marked a node as unhealthy.

**Cause.** A quiet path carries about 15 packets a second. The estimate rested on a handful of losses, and crossed its threshold by chance, in both directions.

**Fix.** After a lost packet, a node sends an empty message every 10 ms on up to five of its paths, for as long as their counts contain a loss (`coordinator/health/sensor.rs`).
None of 2,000 runs with 5% is late now. None of 100 runs has a diagnosis with 3% on all paths, with 1% on one node, or with 5% on one path. These figures are from the simulation only.

**Rejected, not built.** Tolerating longer gaps in the evidence: it trades late diagnoses for wrong ones.

**Tests.** `light_packet_loss_is_detected_in_time_on_quiet_paths` and `packet_loss_that_is_rare_shared_or_on_one_path_moves_nothing` fail without the messages.

**Cost.** Up to 500 small packets a second from a node with losses. On a quiet path, they dilute a loss that affects only large packets. A path that drops all of those is still found.
