# A cache file that changes while it is open

## Problem
Files were verified when they were opened, uploaded or merged. On real nodes, one bit that was flipped in an open file still did damage:

- A patch of `views` copied the unmapped member `"Q77.5"` as `"P77.5"` into a new file with a valid checksum. So did a promoted standby.
- A patch that set the member to `"P77.5"` was acknowledged as a `noop`, and was gone after a restart.

## Options
Only the last two were built, and the costs of the others are estimates.

| Option | Verdict |
|---|---|
| Verify the touched files before each flush | Uniform patches touch every file, so it reads the whole shard every few seconds. The wrong `noop` is acknowledged by then |
| Verify all files at a promotion | Adds seconds to a failover, and the standby's memtables may already hold the altered bytes |
| Compare the memtables of owner and standby | Needs a standby, and cannot tell which one is wrong |
| A checksum per 4 KiB block | A lookup touches three blocks: 192 cold cache lines instead of about 4 |
| **A checksum per payload, in its entry** | The lookup has loaded the entry, and the patch is about to read the payload, so it adds no cache miss |
| **Scrubbing in the background** | Prevents nothing, but ends the wrong answers of queries |

A standby applies the same patches, so it finds a corrupt payload as the owner does, and a promotion needs no verification.

- The checksum is a 16-bit remainder of the word sum. It detects every single flipped bit of a payload, which a truncated CRC or hash does not.
  It includes the version and the length, so a flipped offset or version is noticed too, except once in 65,521.
- A patch of a large row needs only the *length* of its large group, and the length selects the code path. Verifying the whole group would
  again make a patch cost the row's size, so a long payload has a second checksum of its header.
- A file of version 1 gets its checksums when it is opened, in 4 bytes of heap per entry. The first patch of a row of that version
  measures all of its groups, which now reads them whole. So the same scan finds the longest payload, and files of small groups skip the lookup.

## Cost
`write_mix --scale-down 4 --rows 4000000 --seconds 100 --skip-training`, alternately, with seeds 1-3 on a busy machine:

| Per write | Without payload checksums | With them |
|---|---|---|
| CPU time of apply, flushes and merges, µs | 8.40, 7.33, 7.47 | 8.10, 7.86, 7.32 |
| File bytes | 764, 648, 645 | 773, 656, 647 |

The CPU difference is within the noise. The scrubber was not timed.

## What remains
A query does not verify what it reads. It touches a few cache lines of each 4 KiB page of postings, attribute indexes and vector codes, so
checksums that are cheap in bytes would multiply its memory traffic. Scrubbing at 32 MiB/s passes over a cache of 24 GB in 12 minutes.

Most of this was closed later: see [bugs/loss-16-altered-cache.md](bugs/loss-16-altered-cache.md).
