# Wildcards selected closed indexes

**Found by** the connectors tester.

**Symptom.** Adding an alias to `orders-*` included a closed index, so searches of the alias failed. `expand_wildcards=open` had no effect.

**Cause.** Only searches tested `is_closed`, and `expand_wildcards` was treated as a hint.

**Fix.** The resolver applies `expand_wildcards`, with the default that OpenSearch 3.5 showed for each endpoint. The coordinator expands the wildcards of alias actions to open indexes only. Snapshots, `_cat/shards` and `_cat/recovery` keep including closed indexes, whose shards stay open.

**Test.** `list_closed_index_requests` in `index_set_cases.py`.

**Cost.** `GET /orders-*`, `_mapping`, `_settings`, `_stats`, `_flush` and `_forcemerge` need `expand_wildcards=all` for closed indexes. A search with that value now fails on one.
