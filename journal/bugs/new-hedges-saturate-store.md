# Hedges kept a store with a limited request rate saturated

**Found by** the ledger audit. After a restart of three nodes with 96 shards, on a store that queues requests and serves 400 a second, no takeover had finished after 5 minutes.

**Cause.** The budget for hedges counted only bytes, and exempted small requests. Each waiting request sent two hedges a second, so the store's queue grew without a limit.

**Fix.** Each store client has a budget for the number of its shards' hedges: a burst of 128, 5 a second, 0.2 per answer to a first attempt, and 8 per answer to a later one.
A saturated store answers first attempts, while hedges that help pay for further ones. The lease is exempt. The audit's script was green after 26-47 s in six runs of the development profile on a loaded machine.
One of those runs had four diagnoses of unhealthy nodes.

**Failed attempts.** With one hedge per answer, and a forced one after 8 refusals, neither of two runs was green in 60 s. With 30 hedges a second instead of 5, four runs took 34-55 s and one over 60 s.

**Test.** `hedges_do_not_saturate_a_store_with_a_limited_request_rate` failed before.

**Cost.** During a stall, the shards' requests of one client are repeated only 5 times a second, until a repetition is answered. The effect on the latency at the peak load was not measured.
