# A path that dropped full-size packets stopped all writes

**Found by** the protocol audit. With packets above 1,450 bytes dropped on the way to one node, no write succeeded, and the node stayed healthy.

**Cause.** Pings are small and have their own connection. A stalled connection retransmits too rarely to move the loss estimate, and only peers with large messages notice it.

**Fix.** Twice a second, a node sends 2 KiB on the write lane to each peer that it pings. Two retransmission timeouts in a row mark the path as stalled until
such a message is acknowledged. While pings still pass, that is reported as a total packet loss. The padding is the cancellation of a call that cannot exist, so earlier releases ignore it.
The reproduction ran 20 bulks/s before the fault and 20.8 during it.

**Rejected, not built.** Large pings with a timeout: they cannot tell a stall from a large bulk on a slow link.

**Test.** `path_that_drops_full_size_packets_is_stalled_until_a_probe_arrives`, on real sockets with a packet filter. It fails without the padding.

**Cost and limits.** 4 KiB/s per pinged peer. Like any packet loss, the fault must show on two paths of one node, and the probe finds only a path MTU below 2 KiB.
