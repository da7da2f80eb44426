# The aggregation results of open scrolls were outside the budgets

**Found by** the budget audit. 195 scrolls held 1,541 MiB on a node of 1 GiB.

**Cause.** A scroll kept them until its second page, and charged only its request.

**Fix.** The first page takes them. No response has the id of that page, so no client can ask for it again.

**Test.** `open_scroll_retains_no_aggregation_results`.

**Cost.** None.
