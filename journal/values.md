# Values: conversions, sentinels and formats

## Problem

A `float` of 19.99 matched `gte: 19.99` and was counted in the bucket below 19.99. Paging over the `integer` 2147483647 lost rows.
`"2026"` in an `epoch_millis` field was a year. The differential test saw none of this, because its numbers were small and its
edges were exact in binary. The fix was to be one conversion per type, without changing what a stored log means.

## Conversions

Range buckets now carry the bounds that the query parser makes, and are counted as intervals of cells. Looking for relatives found
three more roundings through an `f64`: a `long` with a fraction or an exponent (`9007199254740993.0`), a `float` next to the midpoint
of two values, and `floor(x + 0.5)` for an odd `scaled_float` above 2^52. Operations of the first semantics version keep all three.

A histogram's `floor((value - offset) / interval)` has the same fault: the `float` 0.7 falls into the bucket 0.6. OpenSearch does that too.

| Option | Result |
|---|---|
| Keep OpenSearch's arithmetic | A click on a facet finds another count than the facet showed |
| Round every key like a query's bound | With a scaling factor of 1 and an interval of 2.4, the value 2 is in the bucket 2.4 |
| Correct the quotient by one step, against keys in the field's precision (chosen) | Agrees with the queries wherever the type can hold the keys |

Bucket indexes were `as i64`, which saturates. They now continue above 2^53 through the bits of the `f64`, so small ones still index an array.

## Missing sort values

A hit without a value shows 2147483647, which is also a value.

| Option | Result |
|---|---|
| Show `null` | Differs from OpenSearch in every such response |
| Show the real value in quotes | A cursor that a client builds from `_source` is still misread |
| Let that value tie with the missing ones (chosen) | OpenSearch's own order. One filter where the ranker reads a cell |

I expected to have to change the block skipping too. It needed nothing: a missing bound already leaves its side of the interval open.

## Date formats

`jiff`'s `strptime` takes fewer digits than a pattern has, so `26-03-29` would be the year 26, and `jiff::Timestamp` ends on 9999-12-30,
which made the common "never" date 9999-12-31 print as an integer. Patterns are therefore a list of tokens over `jiff::civil`.

Stored definitions have a `format` only in their mapping's text. Enforcing it there would refuse what running pipelines send, and would
fail at apply when a patch reads an old sibling value again. They get the format followed by the default forms instead, so the new
conversion accepts everything that the old one did. A date whose integers are not milliseconds does not mirror its source member.

## What fails a bulk

OpenSearch fails a whole bulk for an invalid action line or a syntax error in an update, and that is kept: it is a defect of the client.
Anything that depends on the data fails one item. Blank lines were skipped, so after an empty source the next action was taken for the
document. A blank line is now an empty source exactly when an action line or the end follows it.
