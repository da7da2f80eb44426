# Scripted updates

Selling from one row through `if_seq_no` gave 10 sales a second: each sale needs a read and a commit, and all but one of the concurrent
ones conflict. A script that runs at apply has neither cost.

## What is logged

| Option | Verdict |
|---|---|
| The text | The parser becomes a stored format, and the apply thread needs a cache |
| A syntax tree | Decoding allocates for every operation, and evaluation recurses |
| **Stack code with forward jumps** | Runs directly on the logged bytes, and its length bounds the instruction count |

Only the last was built. The parser is a `peg` grammar. Chains of operators and of `else if` are lists, because a left-deep tree of a
65,535-byte script would be 30,000 levels deep.

A run yields JSON, which the client's own validator turns into an ordinary patch, replacement or delete. That costs a parse of a few bytes,
and the storage engine needs no second write path. The lookahead over patches of a large row stops at such an operation, or the script
would see later patches.

Collections are shared by reference, as in Java, so 64 doublings or one cycle fit in a short script. A budget of work per run bounds both.
The same work counts towards the shard's amplification limit, which bounds a batch.

## Painless is not what one expects

Observed on OpenSearch 3.5, and now in the differential test:

- `def` compound assignment casts to the target's type: `15 *= 0.9` is 13, and `15 += 5000000000L` is 705032719.
- `Math.max(15, 3)` is `15.0`.
- An unknown `ctx.op` is a noop in an update and an error in `_update_by_query`.
- `ctx._source.empty` calls `isEmpty()`. The first test document had a member of that name, which looked like three mismatches.

## New fields

The mapping cannot change at apply.

| Option | Verdict |
|---|---|
| Store the member unindexed | A search misses an acknowledged value |
| Fail the item at apply, extend the mapping, and send it again | The request becomes two batches, and its items are reordered |
| **Predict at the gateway** | Every statement runs once on a row of sample values. It also maps the fields of branches that do not run |

What the prediction misses fails its item. It is skipped if the script names only mapped leaves, or if nothing is dynamic.

## Speed

Three nodes, one standby, 20,000 guarded decrements of one row a second in bulks of 20, alternating with forced patches, on 4 cores of a
machine with a load average of about 100. Every run took exactly the units that it acknowledged.

| | p50 | p99 | CPU of all nodes per item |
|---|---|---|---|
| Script | 76, 75, 101 ms | 111, 98, 340 ms | 38, 43, 26 µs |
| Patch | 78, 81, 107 ms | 178, 175, 176 ms | 29, 25, 22 µs |

The tails are the machine's: on an idle one, the p99 was 87-89 ms for the script and 86 ms for the patch. The profile is flat: the interpreter's loop has 2% of the samples, and all of apply 31%.
