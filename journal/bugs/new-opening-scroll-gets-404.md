# A request that opened a scroll got 404 when another node was killed

**Found by** the ledger audit, in a random fault run. The official clients do not repeat a 404, so their scroll helpers failed.

**Cause.** Only the pin was repeated with a new view. A holder that was lost between the pin and the first page gave the error of an open scroll.

**Fix.** The whole opening is repeated on a new snapshot. After three lost snapshots, the request gets 503.

**Test.** `scroll_whose_snapshot_is_lost_before_its_first_page_opens_another`.

**Cost.** None. Such a request still waits up to 5 s for the holder.
