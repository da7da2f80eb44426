# Small flushes

## Problem
A flush wrote one file per family, and each family merged and entered the base by itself, with a manifest PUT each time. One node with 300 indexes
of 26 fields at 2 rows/s had 76,000 objects for 40 MiB of data after 45 s, and failed with `ENOMEM` at `vm.max_map_count`.

## Options
Only the last was built. The objections to the others are calculated.

| Option | Objection |
|---|---|
| Pack each flush, and keep merging per family | A pack lives until its last file is merged, which stored families delay for 16 to 128 flushes, and the merges still write a file each |
| One pack per shard, which each flush rewrites | About 1 MB written per 20 rows |
| Any family's merge takes the other families of the same packs along | One changing entry of a rare field rewrites the largest pack every minute |
| Flushes absorb older packs by size ratio | No merge jobs at all, but packs would be neither runs nor base, so pausing, forcing and the merge lag would need rules of their own |
| **The packs are the files of one more index** | Chosen. The index policy decides on the sums of their files' estimates, and a job runs the ordinary merge of each family into one buffer |

A flush is packed as a whole or not at all, which keeps the packs a suffix of every family. A larger flush has the earlier packs unpacked. A table
that has separate files packs only flushes of up to 2 MiB, so the reference workload at its peak writes none. A large table with few writes has up to
eight packs as further sources of each index; that cost to queries was not measured.

## Result
500 indexes at 2 rows/s have about 5 files per replica after 10 minutes, and send 1,200 PUT/s for 1,000 single writes a second. They upload 4 to 10 MB/s.
The merge planner and the shard statistics still visit every packed file at each housekeeping step, which a profile shows as the largest cost of such a node.
