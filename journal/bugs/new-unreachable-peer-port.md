# A node that accepted no peer connection failed searches with green health

**Found by** the operator audit. A node with a wrong `--advertise` joined and owned shards, whose searches got 503 through the other nodes.

**Cause.** Each lane's connection was opened by the side that sent first. The node opened the coordination lane, so it looked reachable, but never the lanes on which it only answers.

**Fix.** Twice a second, each node opens every missing connection to every member. One working direction is then enough. Two such nodes still cannot reach each other.

**Test.** `node_without_inbound_connections_receives_on_every_lane`, which fails if the lanes are not opened.

**Cost.** Four connections per pair of nodes, also while idle.
