# Dead entries in the keyword index

## Problem
BM25 counted replaced versions until a merge, as Lucene does. The hottest key of the peak gets 1,300 description patches a second,
so its title's words soon looked common: on 200,000 rows its score fell from 7.2 to below 3.1, and it was first in 33 of 60 searches
during 7,800 patches. Dead entries also cost time. After the oldest 12% of 2M equal titles were deleted, a `match` took 31 ms and a
phrase 116, because each dead tie was verified.

## Options
Only the last one was built. The others' costs are estimates for one replica of a 7.5M-row shard at the peak, which has 4.5 text
removals per keyword query.

| Option | Exact | Why not |
|---|---|---|
| Tokenize the old text and store negative counts, which merges add up | Yes | About 5 µs per query in writes. Files of `9180795` and a split would need a correction that no log holds |
| A dead count per term and segment, from the old text | Yes | 43 dictionary lookups per removal, about 10 µs per query, and an undo for older snapshots |
| A bitmap of dead entries, checked for every posting | Yes | A mean list has tens of thousands of postings |
| That count, cached per term | No | 8,400 removals a second invalidate any bound on a rare term at once |
| The bitmap, and a sample per term | No | Chosen |

The writer marks each replaced entry and keeps the live document count and length, so those are exact and free. A plain sample of 32
would add 6% of noise to every term, although nearly all terms have the field's dead fraction. So the sample only tests that, and a
term that fails is counted. `docs/guarantees.md` has the bounds; the probability of a factor of 2 is the binomial tail of the test.

[liveness](liveness.md) rejected a bitmap because of its undo. Here 64 entries share the version of their last removal, and a reader
with an older snapshot asks the directory about that group. The directory still decides every hit, so a missing mark cannot change a
result set.

## Results
The row is first in 60 of 60 searches, with a constant score. After the deletes, the `match` and the phrase take 0.4-0.5 ms over HTTP,
no more than before them. The costs, in the setup of [keyword-cpu](keyword-cpu.md):

| | First version | Now |
|---|---|---|
| Reference query, the sample | 7 µs of 131 in a profile: 41 postings a term, and 1,024 after a chance failure | 3.1-3.6 µs of 56 with about 32 postings, and four times as many after a failure |
| Reference query, dropping dead candidates by their marks | 10 µs of 131 | Only in dense batches and after a failed first pass |
| Count up to 10,000 | 389 µs against 269 | Marks are read only where a sample is often dead |
| Marking, per reference write | 0.65 µs, of which 0.51 was a binary search | Below 0.1 µs, with a table from version to ordinal |

The wrong guess was that a 2 MB bitmap would stay in the cache. It does not: each mark is a miss like any other.

One shorter title in a segment, dead or alive, used to defeat the early end among equal scores. Blocks of ties are now skipped.
That still fails if many entries repeat the word and score lower.

## Long entries
With 1,000 rows of 20,000 equal tokens and a `timeout` of 20 ms, one node answered a 20-token phrase after 2.5-2.9 s and a `match` after
250-390 ms. Positions and memtable lists were not charged to the search. The budget now belongs to the searcher, and both end after 22-23 ms.
