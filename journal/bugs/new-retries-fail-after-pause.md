# A pause of 2.5 s used up all retries of the official clients, and ended pgsync

**Found by** the client audit, with real pgsync and the documented settings; `dd3df4c` has it too.

**Cause.** For 300 ms after a pause, a node refuses every write, because it may have waited in a socket. The clients repeat a 503 three times without a delay, so all four attempts fell into that period.

**Fix.** The node sends those refusals at the end of the period, so the next attempt is accepted.

**Not fixable in the server.** pgsync also exits after four 503s in a store outage (one of 80 s, and not one of 45 s), or after a second pause, when its node is unhealthy and deliberately sends clients to the others. It lost nothing after a restart, and docs/connectors.md now asks for a supervisor.

**Test.** `immediate_retries_of_a_write_outlast_the_refusals_after_a_pause` failed before the fix.

**Cost.** Such a refusal takes up to 300 ms.
