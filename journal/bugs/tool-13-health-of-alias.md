# The health of an alias was red

Found by the operator audit: `GET /_cluster/health/{alias}` waited for its timeout and reported no shard.

**Cause.** The status names shards by their index, and the patterns were compared only with that.

**Fix.** Unless every pattern is the name of an index, health also reads the aliases.

**Tests.** `health_resolves_aliases_and_exclusions`, and a case of the differential test.
