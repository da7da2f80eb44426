# A node that started during a store outage accepted connections and answered none

**Found by** the history audit, also on `dd3df4c`. Neither a write nor the readiness check got a response until the store was back, so a client tried another node only after its own timeout.

**Cause.** The node listened before it probed the store and loaded the cluster's identity, which are retried without a limit.

**Fix.** It binds the port first, so that a wrong `--listen` still fails at once, and listens after those steps.

**Test.** `node_that_waits_for_the_store_at_its_start_refuses_connections` failed before the fix.

**Cost.** A client that connects during a normal start is refused for a few store round trips longer.
