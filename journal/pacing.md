# Pacing file transfers

## Problem
A chunk of 8 MiB leaves as fast as TCP allows, and votes and queries queue behind it. A prototype that limited file sockets to 14 MB/s each lowered the write median at the full peak from 268 to 171 ms.

## Options

| Option | Verdict |
|---|---|
| `SO_MAX_PACING_RATE` | The HTTP client does not expose its sockets, and it does nothing for downloads |
| Chunks of 1 MiB | Eight times the PUTs and objects, and a new format |
| A rate from the recent demand | A flush offers its bytes only after the previous upload, so the estimate would limit itself |
| **Stream each body at 24 MB/s, doubled for each step of backlog** | Built. `object_store` takes only whole bodies, so paced uploads have a client of their own |

## Result
The set-up of [busy-threads](busy-threads.md), five phases each. The merge policy had by then halved the file bytes.

| MB/s per chunk | Write p50 / p99, ms | Keyword p50 / p99, ms |
|---|---|---|
| No limit | 134 / 253 | 27 / 111 |
| 25 | 131 / 226 | 25 / 108 |
| 12 | 145 / 253 | 25 / 80 |
| 7 | 133 / 216 | 25 / 98 |

That is within the noise. The tail of this run came from stalls that did not follow the traffic, which led to [file-deletion](file-deletion.md).

The first choice was 12 MB/s. Then, at 60M rows, a standby's machine lost 5 of its 8 cores to other tenants. Congestion control allows such a node one chunk at a time, and a shard
needs 40 MB/s. The standby fell behind until the owner had deleted files of the manifest that it was fetching, and each missing file cancelled its other downloads. Its memtables
then refused 9% of the run's writes. The rate was doubled, small files are now fetched first, and a missing file cancels nothing. The shares of these causes were not separated.
