# Scrolls, points in time and changes by query

## Pins are detached lazily

An [export](export-snapshot.md) copies the row directory when it opens, which took 1.2 s for 1M rows on a loaded machine. A point in time
for three searches cannot pay that. A pin now holds the ordinary snapshot, and is detached only once the later writes outnumber its rows,
when their undo records approach the size of the copy. The price is that the limit on copies can end a scroll that is already open.
Exports still copy at once.

## Where the state lives

| Option | Verdict |
|---|---|
| The position in the scroll id, as in an export's cursor | A client that keeps sending the first id, which works on OpenSearch, would loop forever |
| A constant id, as in OpenSearch | The official clients repeat a request after a broken connection, and would skip a page silently |
| **State on the opening node, and a page number in the id** | A repetition returns the same page, and the first id always advances |

## Pages

A search per page visits all matches each time. Without an order, each shard sends a bitmap of its matches once, and a page only fetches.
With an order, up to 10,000 hits are ranked at a time. A scroll fails unless it ends at exactly the counted number of hits.

Wrong guess: that a snapshot always gives the same scores. On 240,000 rows, 26 of 30 keyword searches of one point in time changed after 3 s
of writes, by about 0.1%, which is enough to repeat or skip a hit after `search_after`. The document frequency in a memtable is estimated from
the length of its list, which keeps growing. Tests with fewer than 100,000 rows per shard never reach that estimate. Pinned snapshots now count
exactly. One of 5 `knn` searches changed too, so a scroll resolves its neighbors once.

A slice is a predicate on the key's hash, because slices are opened at different timestamps, between which row ids can move. It reads every
key: 13 µs per returned row against 4 without it, for one of four slices of a query that matches a tenth of 20,000 rows.

## Changes by query run their script at the gateway

Logging the script with each row would log its parameters too: 2 GB for a map of 10,000 prices of 20 bytes. At the gateway they are parsed
once per batch, a `noop` writes nothing, and the result is an ordinary conditional patch. Only the members that the script names are fetched.

One batch of 1,000 rows in flight would give 12,500 rows/s at an 80 ms commit. Rounds of up to 8 batches, 25 ms apart, are estimated
at twice that without a burst on the apply thread.

## Against OpenSearch

The first comparison had two ratios above a half: 0.76 for a point in time on 500,000 rows, and 0.67 for `_delete_by_query` on 20,000. It ran
at a load average of up to 130, and merges that earlier features had caused could fall into a later one. With a forced merge before each
feature, and no change to those paths, they were 0.18 and 0.26.

## Repetitions of the first scroll id

Where a node sees that a request with the first id may skip a page, it prevents that:

| Case | Result |
|---|---|
| The client has closed the connection, or its sending side | 503, and the scroll does not move |
| The scroll's node is paused | The request waits, and returns the second page or 404 |
| The client leaves while its request is forwarded | The forwarding node reports that, and the next request gets the page. Below cluster version 5, it closes the scroll |
| Below cluster version 5, a request begins before a forwarded one has got its page | 404 |
| The forwarding node sends no report for 5 s | 404 |
| A request begins while the previous page is still being written | It gets the next page once that connection is known to have been open after its start. If the write then fails, later requests get 404 |
| The scroll has exactly two pages, the second was sent on a persistent connection, and the id comes again on a new one | 404 in place of the empty page |
| The connection fails before the node has written the whole page to it | The scroll ends, so later requests get 404, unless that page was empty |
