# The loss of one of several store endpoints stopped all searches

**Found by** the protocol audit. When only the endpoint with `cluster/state` was down, the coordinator resigned after about 1.5 s, and nobody could succeed it.

**Cause.** The holder resigns when a voter shows that it can write while the lease is not renewed. The voter's probe went to whichever endpoint its path hashed to.

**Fix.** A probe counts only if the endpoint of the lease has accepted a PUT too.

The case of a store that refuses only the one key `cluster/state` [was fixed later](new-stalled-lease-key.md).

**Test.** `coordinator_does_not_resign_while_only_the_endpoint_of_its_lease_fails` failed before the fix. By calculation it does so in 15 of 16 runs, depending on the node ids.

**Cost.** With several endpoints, up to one more PUT per probe.
