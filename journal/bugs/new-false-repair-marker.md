# A passing store fault can require a confirmed repair (open)

**Found by** the recovery tester. It showed with empty listings beside correct GETs, and with a wrong 404 for the manifest of a split's unwritten child. `dd3df4c` heals in both cases.

**Cause.** Both come from the [repair marker](loss-17-restore-order.md). A failed `verify_log` trusts one listing, and `is_log_lost` takes table files without a segment as proof, which a new child has too.

**No fix has been tried.** The marker stays, because the bug that it prevents loses rows.

**Test.** `test_shard_opens_after_empty_listings_of_its_log`, `test_child_of_a_split_opens_when_its_manifest_is_back`.
