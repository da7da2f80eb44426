# A bulk with an unmapped field saw half of another batch

**Found by** the history audit. Of two updates of rows that one concurrent bulk created, one got 200 and the other a final 404.

**Cause.** The fix of ANSWER-2 answered a refusal from the gateway's earlier read, and the other items at the commit.

**Fix.** Such an item is logged as an empty patch with its condition, so apply decides the 404 or 409. If it would have applied, it gets 429.

**Failed attempt.** An empty patch stores its external version, and the first fix still validated the `upsert`. The audit's differential script showed the second. Such an item now has a condition that never holds, and the gateway compares the returned version.

**Test.** `bulk_item_whose_row_appears_before_the_commit_is_not_answered_from_the_read`.

**Cost.** The refused item is logged, like any other.
