# A passing store fault can require a confirmed repair

**Found by** the recovery audit. It showed with empty listings beside correct GETs, and with a wrong 404 for the manifest of a split's unwritten child. `dd3df4c` heals in both cases.

**Cause.** Both come from the [repair marker](loss-17-restore-order.md). A failed `verify_log` trusted one listing, and `is_log_lost` took table files without a segment as proof, which a new child has too.

**Fix.**
1. Every marker now rests on a listing that shows a fresh probe on each endpoint. The count of lost segments and the check against other shards' bounds had used further, unverified listings. A lost end of the log must also get a 404.
2. A child logs a freeze before it uploads its first file, so files without a segment prove a loss for every shard.
   Exempting children, or shards that still have `created`, would have hidden the real loss of such a log.

**Tests.** `empty_listings_of_an_intact_log_need_no_confirmation` and `unwritten_child_of_a_split_opens_when_its_manifest_is_back` fail without the fix.

**Cost.** One freeze and flush per child of a split. A takeover that cannot read its log writes the probes at each attempt.
