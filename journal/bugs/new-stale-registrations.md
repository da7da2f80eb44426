# Each restart of all nodes made the next one slower

**Found by** an audit, as an unconfirmed lead. It repeats with five nodes whose peer links pass one proxy, killed 3 s after each recovery: over 24 restarts, the time until green rose from
2.4 s to about 11 s, and once to 73 s. An earlier attempt without the proxy had shown no trend.

**Cause.** A coordinator first deletes registrations after 2 minutes, so shorter terms accumulate them. In an election, every node pings every registered process, and
each ping to an ended one costs a TLS handshake with its successor at the same address.

**Fix.** One second after its election, a coordinator deletes the registrations that it has discovered and whose processes did not answer.

**Test.** `repeated_restarts_of_all_nodes_accumulate_no_registrations`. Without the deletion, 17 remained of 3 nodes. Run beside the measurement above, 24 real restarts took 2.2-4.7 s without a trend.

**Cost.** A running node that missed the election and has not joined within that second joins up to 1 s later.
