# Three failures of the drain simulation outside its committed seeds

**Found by** the fixers of the lease and of node health, who ran `drain_during_another_fault_finishes_and_requests_succeed` with more seeds.

**Seed 209, five nodes: no defect.** The scenario sends a write to a node 279 ms after its pause has ended. A node refuses writes with 503 for 300 ms after a pause
(`PAUSE_REFUSAL_PERIOD`), because it cannot tell them from those that waited in a socket and whose clients have since written newer values. The test is unchanged.

**Seeds 94 and 138, two nodes: already fixed.** The drain did not finish; in seed 94, after the only other node had been excluded as a blocked owner.
A draining node has since been made to [try that node again](new-drain-to-blocked-standby.md). 2,500 seeds pass with two and with three nodes, and 400 with four.
With that retry disabled, seeds 62, 118 and 174 of 400 fail in the same way. Like 94 and 138, they block one node's store.
