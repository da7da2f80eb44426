# The disk backend of `freshdex store`

## Problem
The local store must not distort what it is used to measure. The acknowledgement budget is p99 100 ms and the model's
floor with 20-80 ms PUTs is 89 ms, so the store may add only a millisecond or two, at 1,500 PUT/s of 40-400 KB beside
300 MB/s of multipart uploads. It must also be safe for fencing tests, which rules out `s3s-fs`: that checks a
precondition and renames a file with no lock and no fsync.

All figures are from a 32-core AMD EPYC VM with ext4 (no journal) on a virtual disk. Compile jobs shared the machine and
the disk (load average 11-23), so compare only runs within one table.

## Layout: a file per object, or packs and a journal
A throwaway Python probe (48 threads, 150 KB bodies, offered 1,500/s, one 2.5 s run each) timed the system calls alone:

| Sequence per object | Achieved | p50 | p99 |
|---|---|---|---|
| create, write, fsync (not atomic) | 1,538/s | 2.1 ms | 14.6 ms |
| the same, then rename and fsync the directory | 1,032/s | 45.5 ms | 101.8 ms |
| that, beside 330 MiB/s of large files | 1,073/s | 39.4 ms | 103.3 ms |

The usual atomic sequence saturates below the target, and the large files are not the cause. It also needs escaping of
keys, a directory scan and sort for LIST, a copy or a second format for multipart objects, and a lock per key.

**Chosen:** bodies are appended to pack files, and one thread commits names to a journal in groups. A PUT is two
`fdatasync` calls on existing files, and the directory is synced once per 64 MiB pack. The commit thread makes
preconditions atomic without locks, LIST reads a B-tree, and multipart completion is one record. Dead bodies become holes,
so nothing is copied. With no injected latency, 1,500 PUT/s took p50 4.3 ms and p99 25 ms end to end over HTTP (one 8 s
run of the first version). The price is that objects cannot be inspected with `ls`, and that all names are in memory.

Not built: a single log with the bodies inline. It saves one fsync, but small PUTs would queue behind each other's bytes,
and reclaiming space would need copying. Also not tried: a file per object with the directory fsyncs grouped.

## Wrong guess: sync large uploads in small steps
The first version synced after every 1 MiB of a large body, to keep the device's queue short for the WAL's fsyncs. It made
the tail worse in all three alternating pairs, presumably because 300 more flushes a second cost more than they save
(`store_load`, 1,500 PUT/s and 300 MiB/s, 10 s, injected 20-80 ms):

| Large bodies | PUT p99, three runs |
|---|---|
| synced every 1 MiB | 197, 248, 102 ms |
| synced once at the end (**chosen**) | 93, 86, 82 ms |

Two earlier runs of the 1 MiB version gave 80.8 ms, so the difference seems to appear only while others use the disk.

## Concurrent small writes: 32 or 128
Each concurrent write holds its own pack. A limit of 32 caps the rate at 1,500/s once an fsync takes 21 ms, which may have
contributed to the 200 ms tails above. In three later alternating pairs there was no difference: p99 80.3, 80.2, 80.1 ms
with 32 and 80.2, 80.1, 80.1 ms with 128. 128 is kept as headroom, on the arithmetic alone.

## Injected latency
The deadline is drawn when the request arrives, so disk time is hidden inside it instead of added. The commit starts at a
random time up to 15 ms before the deadline, which leaves room for the journal's fsync and lets other clients see a write
before its own client does, as on S3.

Tokio's timer rounds up to a millisecond. Sleeping the last 2 ms on a blocking thread gains 0.7 ms for up to 0.1 cores
(constant 50 ms, 400 PUT/s, 4 s, measured at the client):

| Sleep | p50, three runs | p99 |
|---|---|---|
| Tokio timer | 51.5, 51.7, 51.9 ms | 52.6, 61.3, 53.9 ms |
| timer, then a thread (**chosen**) | 50.8, 51.1, 51.1 ms | 51.3, 52.4, 53.2 ms |

## Delayed ACKs and BBR
About one WAL PUT in 20,000 took 100-130 ms although the store's timers and fsyncs were on time. `ss -ti` showed client sockets with
unsent data, an open window and nothing in flight, for up to 84 ms. This kernel's congestion control is BBR, which paces
packets by its bandwidth estimate. The store delayed each last ACK until its reply or for 40 ms, so the estimate on loopback
was about 70 Mbit/s. The store now sets `TCP_QUICKACK` after every read. The injected latency is unchanged.

Local alternating runs of `store_load`, 800 PUT/s for 12 s, with an injected 20-30 ms and the data in memory:

| ACKs | p99.9, ms | Maximum, ms |
|---|---|---|
| Delayed | 63.8, 56.4, 41.5 | 74, 74, 81 |
| At once (**chosen**) | 32.9, 34.8, 37.2 | 37, 39, 51 |

Polling `ss` found 10,305 sockets that had waited for 10 ms or more in 30 s before, and none in 10 s after. A node that uses
BBR could meet the same with another store; its S3 client has no option for the congestion control.

## Memory that grew with time
The store grew from 0.3 to 5.1 GiB in an hour. Read buffers were allocated on blocking threads and freed on workers, and the allocator
keeps memory per thread. The long purge delay was the other suspect, and was not the cause. Four stores served one cluster at once, with
equal shares of 40,000 writes/s. Resident MiB:

| | After 40 s | After 280 s | At the end of a 7-minute run |
|---|---|---|---|
| Before | 181 | 561 | 749 |
| Before, with a purge delay of 1 s | 173 | 612 | 803 |
| Buffers allocated on the workers, 16 reads at a time (**chosen**) | 122 | 152 | 142 |
| The same, with a purge delay of 1 s | 82 | 106 | 119 |

CPU time was within 2% for all four.

## What remains
At the target load the store uses 1.8-2.1 cores, 85% of it in the kernel. A profile of the first version showed page cache
writes (23%), futex wake-ups (15%), `fdatasync` (15%) and sockets (16%), and no hashing. `O_DIRECT` would remove the first,
but would send every GET to the disk; it was not tried.

## Throughput, before release 0.3.0

The load is conditional PUTs of 40-400 KB, deleted about 2 s later, beside 48 MiB multipart uploads that are each read
back by range. With the default 20-80 ms, a store with no overhead would show p50 50.0 ms and p99 79.4 ms.

| PUT/s | Uploads, and reads again | Duration | PUT p50 | p99 | p99.9 | Max | Store CPU | Peak memory |
|---|---|---|---|---|---|---|---|---|
| 800 | 100 MiB/s | 10 s | 49.6 ms | 80.3 ms | 81.4 ms | 124 ms | 1.0 cores | 109 MiB |
| 1,500 | 300 MiB/s | 60 s | 51.0 ms | 80.3 ms | 91.9 ms | 151 ms | 2.1 cores | 186 MiB |

These are single runs over loopback on a 32-core AMD EPYC VM with ext4 (no journal) on a virtual disk, shared with
compile jobs. Over 80% of the CPU time is in the kernel. With `freshdex store` running:

```sh
cargo run --release -p freshdex-store --example store_load -- http://127.0.0.1:9000 1500 300 60
```
