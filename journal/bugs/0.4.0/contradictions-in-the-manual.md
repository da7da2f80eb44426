# 22 statements of the manual of 0.3.0 contradicted others

**Found by** the reviewer who listed the promises. **Cause.** Changes updated one page and not another.

| Subject | Resolution |
|---|---|
| A kill pauses writes for 0.5 s or 0.6 s | 0.6 s, which the tests assert |
| Deleted keys last a minute or an hour | An hour after a delete with an external version. Each page says so |
| Faults never change an answer, yet reads can be stale | [The default has no stale read](all-voters-stale-read.md). The guarantees name both options that allow one |
| No write waits for a standby, yet one slows the writes | Both hold, and the guarantees name the slowdown and the upgrade from 0.2.0 |
| A red index can or cannot be exported | It can while the damaged shard is still open. Afterward only with `--skip-red-shards` |
| The lost write needs two or three faults | [It is fixed](rejected-coordinator-loses-write.md), and both statements are gone |
| All earlier data opens, yet a half-opened index of 0.1.0 is red | That index has no data |
| A claim needs a quorum, yet a minority claims | A quorum claims at once, and a minority after 3 s |
| Quiet shards keep deleted data for 5 or 12 more minutes | The flush is 5 minutes later. The log's 12 minutes count from the write |
| 503 is never applied, yet a drain gives it to a change by query | Only to one that has changed no row |
| The history's listing needs `admin` or `read` | `read` |
| No feature is ignored, yet some are | The page names its three kinds of exception, and lists `tdigest` and `slices` |
| A template's `ip` and `nested` fields are or are not indexed | They are, unless they have an unsupported parameter or `copy_to` |
| A partly applied change by query gets 504, 500 or also 409 | All three, on each page |
| A lone writer may repeat a write, yet a script applies twice | A script needs a version |
| Each scroll id names a page, yet the first does not | Both pages except the first |
| Phrase prefixes need `text`, or also run on `search_as_you_type` | Both types |
| A script that adds a field gets 409 or 429 | 429. The 409 during an upgrade is a known issue |
| `similarity` can or cannot change | Only one that no field uses, as a request confirmed |
| A field that one of several indexes lacks matches nothing, or is a 400 | It matches nothing |
| A limit gets 400 or 413, or also 429 | 429 where its description says so |
| `geo_point` takes `fields`; the list of sort keys | It takes none. The list has all keys |

**Test.** None: these resolutions changed only the manual, apart from the two linked fixes. **Cost.** None.
