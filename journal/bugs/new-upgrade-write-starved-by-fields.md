# During an upgrade, new fields starved the writes of a node with slow GETs

**Found by** the handover audit, as a regression from [confirming a write before it is sent](new-upgrade-gateway-without-store.md). One of 3 nodes ran dd3df4c, another's GETs took 0.5 s longer, and a client added 5 fields a second.
A write through the slow node got 503 after 30 s.

**Cause.** Each attempt of the write waited for a new round of confirmation, after it had been parsed. Its definition became outdated during each wait.

**Fix.** Below cluster version 3, all attempts of a request share one round, in `WriteOrigin::confirmation_round`. That round starts after the request, which is all that the invariant requires.
Each batch of a change by query is a request of its own.

**Tests.** `new_fields_do_not_starve_a_gateway_with_slow_gets_during_an_upgrade` fails without the fix. `only_the_attempts_of_one_request_share_a_confirmation_round` covers the REST layer.

**Cost.** One small allocation per HTTP request.
