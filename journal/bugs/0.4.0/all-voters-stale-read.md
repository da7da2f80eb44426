# Voters with stopped clocks confirmed stale reads

**Found by** the developer of an earlier fix, and [left open](../new-all-voters-stale-read.md) for its cost. The coordinator and its voters were paused with their clocks, and another node took over and acknowledged a write. On resuming they confirmed each other, and answered with the old value.

**Cause.** A voter's grant excludes only that voter's claim. Any other node claims after the grace, which assumes that the coordinator's clock runs. Freshness, recovery on new nodes and searches without the store exclude each other, and the default gave up the first.

**Fix.** The default now gives up the last. The gateway chooses what confirms its views, so the coordinator's options do not matter.

- From cluster version 5 it sends `StoredViewRequest`. The coordinator answers after a GET of its own lease record, or a renewal, that started after the request had arrived. The GETs are shared with all gateways and with the confirmation of epochs.
- An earlier coordinator may ask only its voters. Below that version the gateway therefore reads the lease record itself, and sends the request once the record has named that coordinator and term.
- `--trust-voters` restores the former requests on one node. No write's confirmation depends on it.

**Model.** The stored model of the coordinator describes an earlier read protocol, so a new one was written: two terms, two queries, no clocks, voters that always grant, any delay, and the rise of the cluster version at any time.
It has no stale read in 421,324 states. It has one if the voters count, if any record counts, if the coordinator's or the gateway's GET precedes the request, and if the gateway skips its GET or ignores the term.

**Rejected.** A GET by every gateway needs no new message, but 56 busy gateways would exceed the 5,500 GETs a second of an S3 partition. Asking the voters once the store is late brings the bug back.

**What else depended on the voters.**

- A coordinator whose GETs fail while its PUTs succeed would have stopped all reads. Its renewals therefore confirm too.
- Health for an alias, a wildcard or a restricted key lists the indexes, and would have failed during the outage that it should report. After 1 s it uses the node's last catalog.
- A read kept its permit of the read window while it waited for the confirmation, which would have limited a gateway to 512 reads per GET.

**Tests.** `stored_views.rs`, whose first test was the expected failure, and `health_reports_the_outage_while_searches_fail_by_default`. The directed tests of the lease, of clocks and of availability run with and without the option.
The random simulation sets it in 8 of 23 seeds, and only there does a stopped clock catch up. The seeded defects are `voters-confirm-by-default`, `earlier-get-confirms-view`, `earlier-renewal-confirms-view`, `old-coordinator-trusted` and `any-term-releases-request`.

**Cost.** Each get and search waits for a GET and up to 10 ms for its turn, beside its own execution. Reads wait during a store outage, and get 503 after `--query-timeout`. Until an upgrade is complete, each busy gateway sends up to 100 GETs a second, and a read starts only after one.
