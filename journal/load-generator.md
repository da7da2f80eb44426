# Load generator: cheap enough not to be the bottleneck

Problem: one process has to send 300,000 writes/s + 18,000 searches/s on schedule from about 6 cores, and the `single`
profile needs some 9,000 requests in flight.

All figures: one process pinned to 6 cores, against a throwaway server that discards requests and answers writes after
70 ms. The 32-core machine had a load average of 20-45 from other work, also on those cores. They are single runs
unless a range is given.

## HTTP client
| Option | Reference, 300,000 + 18,000 | `single`, 100,000 + 6,000 |
|---|---|---|
| `hyper_util`'s pooled client, up to 16,384 writes and 16,384 searches in flight | 2.03 cores | 5.0 cores for 90,000/s; never caught up; out of file descriptors at 20,000 |
| Own stack of `hyper` connections, driven by the requesting task; 12,000 and 2,048 in flight (chosen) | 1.8-2.3 cores (6 runs) | 3.6 cores; on schedule after 7 s |

The two changes of the second row were made together, so their separate gains are not known. The pooled client spawns a
task per connection, and opens a connection on every miss even if an idle one arrives first, so a burst opens more
connections than there are requests. Two later runs of the chosen client, at load averages of 35 and 44, reached only
79,000/s and 39,000/s, with a flat profile: `single` needs cores of its own. It has not been run on an idle machine.

## Scheduling
Tokio's timers have a resolution of 1 ms, so each stream has a thread that sleeps until a request is due and spawns it.
Scheduling error at the reference rate: p50 0.12-0.14 ms and p99 1.5-2.2 ms in five runs; p99 7 and 17 ms in two others.
At 5,000 writes/s: p50 0.18 ms, p99 0.41 ms. The tail is probably the other work on the same cores, which was not
verified. It is counted in every latency, and reported.

## Row content
Bodies are concatenated by hand, and embeddings are integers in units of 0.0001, which print without a float formatter.
The load runs at 496,000-529,000 rows/s on 3.6-3.9 cores. Profile: 34% alias-table sampling of words, 14% printing
vectors, 13% spelling words, 8% projecting vectors. That exceeds the 400,000 rows/s needed, so it was not tuned.

## When to re-create a deleted key
The most popular key gets about 3% of the writes, hence a delete every few bulks. If it were re-created only after the
delete's acknowledgement, it would be absent nearly always, and an estimated 12% of all patches would be cheap 404s. The
1,000 most popular keys are therefore queued for re-creation when the delete is planned. The others wait for the
acknowledgement, so that a reordered pair does not leave them deleted. Measured: 1.4% of the writes get a 404 (200,000
rows, 40,000 writes/s).

Wrong guess: that most of the rest came from stale 404s, which queue keys that are already re-created. Ignoring those
gave 5,815 404s in 10 s, against 5,482 and 5,287 without, and was removed.

## Several processes
Each process draws keys from the distribution of the whole table, discards those of the others, and advances its
schedule by every draw. The sum has exactly the skew of one process. The rejected alternative, a Zipf distribution per
process, has as many hottest keys as there are processes, each correspondingly less hot.

## Row content, sampling and cost in detail

| Part | Content |
|---|---|
| Row | Key `listing-<n>`. Keywords `category` (2,000 values, Zipf 1), `brand` (10,000, Zipf 1) and `seller_id` (100,000, uniform). Integers `price` (log-uniform, 100-100,000) and `stock` (0 in one row of ten). Date `updated_at`. `title` (5-11 words) and `description` (20-50 words), both copied to the indexed field `text`. A stored `change_note`. A 128-d `embedding` in the `l2` space. The index is sorted by category and price |
| Text | Half from a Zipf vocabulary of 200,000 words, half from the category's Zipf topic of 1,000 words |
| Vectors | One Gaussian cluster per category in a 24-d subspace. A cluster is as wide as the distribution of the centers, so clusters overlap |
| Writes | 70% price and stock patch, 22% description patch, 5% upsert with a new vector, 3% delete. The body of a patch, without its action line, averages 300 bytes, filled with a random `change_note`. Half of the keys are Zipf 0.99, half uniform. Bulks have 20-180 items |
| Searches | 6% of the write rate: 40% get, 25% filter (category, price range, in stock, cheapest 20), 25% keyword (1-3 title words without the 50 commonest, 70% AND, in stock, top 10), 10% `knn` (in stock, top 10). Hits return `_source` without the embedding |

Upserts re-create deleted keys first. A patch or delete of an absent key gets a 404, counts as a completed write, and
appears in the report's `404` column: about 1.5% of the writes at 200,000 rows without faults.

- **Several URLs.** Requests rotate over the nodes, and avoid one that has failed in the last second or has answered
  nothing for 250 ms. A write moves to another node only if it was not sent; a search also after a broken connection.
- **Connections.** One that was idle for 4 minutes is not reused. A request that finds its pooled connection closed before any byte
  is written takes another connection.
- **Recall.** `knn` compares a `knn` search with an exact scan that is sent at the same time, and `near_fresh_row` does
  so next to a vector that was just acknowledged. `fresh_row` is the fraction of just-acknowledged vectors that a nearby
  `knn` query finds. There is one exact scan a second up to 2M rows, and down to one in ten seconds above
  (`--recall-rate`); `n` is the number of true neighbors behind a figure.

| Sample | Check |
|---|---|
| About 400 searches a second per process | Hits satisfy the query, are unique and ordered, and are neither stale nor deleted; unpatched fields remain; a get finds a row that must exist |
| 20 writes a second (`--probe-rate`) | Directly after the acknowledgement, through the next node: a get, and a filter, keyword and exact vector search for the new and for the old value. A value that must be current finds the row, and an old one does not |
| Up to 100 writes a second that got a 404 | The row can have been absent |

One process needs about 2.3 cores for 300,000 writes/s + 18,000 searches/s, 3.6 cores for 100,000 writes/s of `single`,
3.6 cores to load 500,000 rows/s (AMD EPYC virtual machine, against a server that discards the requests), and 32 bytes
per key. Give `single` a `--warmup` of 15 s, in which it opens its connections.
