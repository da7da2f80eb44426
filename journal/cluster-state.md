# The cluster state and the coordinator's lease

## Problems

- A node on a copy of the prefix had the same secret and member list, so it joined the original and logged acknowledged writes to the copy.
- A node that resumed in an emptied and re-founded prefix collected the new cluster's files. A missing `cluster/state` founded a cluster over existing data.
- A node answered from its cached definition of an index that had been re-created.
- Only PUTs renewed the lease, so searches stopped 1.4 s into a store stall. An isolated node could win it and remove the majority.

## Which store does a peer use?

| Option | Result |
|---|---|
| Compare bucket and prefix names | Nodes reach one store under different addresses, and two stores can have the same names |
| A node stays silent until it sees the lease record change | Passes on a replicated copy, whose record changes too |
| **A node writes a registration, and each peer reads it from its own store** | Chosen. A copy receives the original's writes but not the reverse. It costs a joining node one PUT, and each peer at most a few GETs |

The check is in `Node::receive_message`, so it covers calls, pings and relays. A check at the join alone would have let the copy's coordinator send its state to the original's members.

## A node that outlives its cluster

Checking the store's identity before each deletion leaves a window for a pause, and cannot stop a request that is in flight. Instead, each cluster draws an
incarnation, and its index ids and other paths derive from it. With ids from 0 (the seeded defect `shared-index-ids`), the first seed of the directed test loses a file.
Not covered: a backup of the *same* cluster that is restored into the prefix while one of its nodes is paused.

## An older `cluster/state`

The directory of an index that the state does not know proves that it is outdated. Older epochs prove it too, but an older copy may be all that an operator has, so
that case recovers: each shard is fenced until its epoch passes the manifest's. Before a manifest recorded its claimant, an owner could claim an
*equal* epoch and skip its log: all 8 seeds of `record_that_predates_an_epoch_loses_no_write` failed, 6 with partial writes.

## The catalog's version

Publications carry it, and it becomes visible like a read timestamp. Reads and writes use the cached definition, because their success proves it current: an index id names one
immutable definition, and a deleted id gets no read timestamp. Only their errors wait for a view. Looking up a view for every write would keep publications extended and so
delay every acknowledgement. Once a definition can change under one id, prepares and reads must carry its version as well.

The new linearizability check found an older fault in 1 of 4,000 seeds: a delayed copy of a creation request brought a deleted index back. The catalog now keeps the tokens of deleted indexes.

## The lease

PUTs renew it for 500 ms. The holder and up to two voters extend it together, so any one voter can claim after 500 ms, and other nodes wait for the grace. A lease that a majority renews
would survive a voter's failure during a stall, but would wait for the grace after every restart of all nodes.

- **A claim writes no state object**, so an election takes one PUT. Any other change takes two in sequence.
- **The clock limit does not cover the grace.** Reads need no advancing timestamp, so it stays 1.4 s ahead, or three PUTs of a slow store. Covering the grace would move
  timestamps by 15 s at every election, past the 5 s age limit of prepares. Snapshot retention uses the node's own clock regardless.
- **A holder that did not answer the claimant's pings is removed at once**, not after the member timeout. A killed coordinator then delays searches by at most 1.5 s in 32 seeds.
- **Restarted processes find each other through their registrations.** The state names only their predecessors, so they would otherwise wait 3 s for the lack of a quorum.
  The winner invites them at once. Before that they joined 200-400 ms after the election, and 4 of 720 restarts without caches, with a grace of 12 s, took over 15 s; now none does.
- **A larger cluster size restarts the quorum timeout.** A node counts toward the size from its first report, and grants only the next heartbeat. A sole survivor that two nodes joined
  within one heartbeat interval therefore resigned, in 137 of 400 seeds of the slow-claimant test. It still removes no node without a quorum.
- **A slow PUT is resolved by GETs.** Otherwise two voters whose replies take 1.5 s could replace each other's claims forever.
- The simulation's clock jumps used to fail the node's lease PUTs. Publications make every node's clock rate matter, so the lease clock is now separate and does not jump.
