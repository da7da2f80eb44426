# The local peak, stage by stage

## Problem
The local peak took 15.5-17.1 cores against 20-21 for 0.2.0, where the target is two thirds, and its write p99 was 100-101 ms against a limit of 100.

## Huge pages of the copies
`smaps` showed that none of 2.9 GB of copied table files was in huge pages, although each copy is created in them. A copy is moved to the address of
its file's mapping. Linux aligns that address on ext4 and XFS but not on tmpfs, and splits the huge pages of a range that it moves to an unaligned address.
Files are now mapped at aligned addresses, and 97% of a node's anonymous memory is in huge pages.
