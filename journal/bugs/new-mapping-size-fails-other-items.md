# The size limit of a mapping failed valid items

**Found by** reading the code, as a lead, and confirmed on a real node.

**Cause.** Only the coordinator checked the 2 MiB, for the combined fields of concurrent requests. Its error failed a whole batch.

**Fix.** The gateway and the coordinator both add up an upper bound for each document's fields. The gateway refuses the item that exceeds the limit, and the coordinator skips it.

**Failed attempt.** Checking after the item was encoded left its operation in the batch, which the test showed.

**Test.** `size_limit_of_the_mapping_fails_only_the_items_that_exceed_it` failed before the fix.

**Cost.** The bound counts 16 bytes of punctuation for each new field, so a document just below the limit can be refused.
