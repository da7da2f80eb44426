# A coordinator that is paused together with all its voters answers stale reads

Release 0.4.0 [fixes this](0.4.0/all-voters-stale-read.md) by default, and gives up searches without the store instead.

**Found by** the developer of the LOSS-12 fix. All of them are paused with stopped clocks for longer than `--store-grace`, and another node takes over.
On resuming they confirm each other until one learns of the successor, at the latest from the next renewal. Without the store, that lasts for the rest of the grace.

**No protocol can fix it.** Assume one that keeps these promises although clocks may stop:

- *Outage:* with no other fault, a search is answered while the store answers nothing (`--store-grace`).
- *Recovery:* after the loss of all nodes and their disks, new nodes on the same store eventually acknowledge writes.
- *Freshness:* a search that starts after an acknowledgement sees that write.

Let S be the nodes of a cluster in which a key has the value 1, and consider three runs that are equal up to a moment t.

1. From t on, the store answers nothing. A search arrives. By *outage*, S answers it after finitely many steps, with 1.
2. At t, S is destroyed, and new nodes N start. By *recovery*, N acknowledges a write of 2 after a finite time d.
3. At t, S is paused for d with stopped clocks, and N starts. N and the store receive exactly what they do in run 2, so N acknowledges the write. Then S resumes, cut off from N and the store, and the search arrives.

In runs 1 and 3, each node of S has the same state, clock readings and messages, so it answers 1 in run 3 too. That breaks *freshness*. The argument uses no property of the lease, so no fence, quorum or
timeout avoids it. A minority's takeover shrinks S from all nodes to those that confirm a search. More voters only enlarge that set, and the failure of each one would then stop searches in a store outage.

Writes have no promise like *outage*, which is why [their case](new-write-to-deleted-index-acknowledged.md) could be fixed.

**Attempt.** Confirming every query by a GET, as a sole voter does, is one line: `LeaseRenewal::find_granted_round` returns `None`. It removed the stale read, and broke the
promise of searches in a store outage: in `searches_continue_through_a_store_stall_of_ten_seconds` a search took 10.02 s. Three other directed tests failed too. On three real nodes, the
median GET rose from 1.4-2.0 ms to 22-29 ms. It was not kept.

**Not built.** Asking the store first, and the voters only once it is late, would keep that promise and need a store fault in addition to the pause. It has the same latency on every
query of every cluster, and leaves the case above.

**Compared with release 0.1.0,** which relied on the clock of any replaced coordinator, the condition is narrower. If it is met and the store is also unreachable, the stale period can be longer:
15 s instead of 1.4 s.
