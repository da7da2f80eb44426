# A committed write was repeated or refused once its index was deleted

Found by the history audit. A gateway was cut off with `stock -= 1` in flight. Meanwhile the row was copied to a new index, the alias
was swapped and the old index deleted. The gateway then applied the script again in the new index. Without an alias it answered 404 or 503
for rows that a search had returned.

**Cause.** When an index left the catalog, batches in flight got `IndexNotFound` like queued requests, and the REST layer repeats a request
after that. Only a split gave them an unknown outcome.

**Fix.** Every batch of operations in flight ends as unknown. A freeze still gets `IndexNotFound`. Answering 200 for a batch that is known
to be committed was rejected: another node may still read the index at an earlier timestamp.

**Test.** `write_beside_an_alias_swap_and_a_deletion_is_neither_repeated_nor_refused_once_applied` (simulation) failed on 16 of 16 seeds.

The fix made a change by query end with 504 if its index was deleted during a batch, which a client test caught once. It now reports the
deletion, with 500 (`change_by_query_reports_the_deletion_of_its_index_during_a_batch`).

**Cost.** A write that is in flight while its index is deleted gets 504, also if it was not applied.
