# Release 0.3.0 on separate machines

## Questions

One machine with 32 cores holds neither 60M rows with standbys nor a network between the nodes, so it leaves these open:

1. Does the full peak run for 20 minutes without a refusal, within the service levels plus four times (writes) and twice (searches) the p99 of a UDP echo?
2. At that load, is the cluster green within 5 minutes of a power loss, and of the replacement of a destroyed machine? Release 0.2.0 never was.
3. Does the history checker find anything meanwhile?

The smallest cluster for them is the peak's own: 8 nodes of 8 cores, 10 stores of 2 cores for 100 GB on disks of 24 GiB, and 4 load generators of 4 cores.
