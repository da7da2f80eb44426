# A wide mapping exhausts every node's memory at every start

**Found by** the limits audit: one document with 499 strings on 256 shards, or an empty index with 1,000 vector fields of 16,000 dimensions,
took nodes above 2 GiB, again after each restart.

**Cause.** Each replica allocated tables for every mapped field: four page tables per text memtable, a dictionary, bounds and list blocks per
attribute, its own copy of the schema and the layout, and an untrained quantizer with a 16-row matrix of zeros and its own rotation signs.

**Fix.** No limit was added.
- Those tables are allocated at their first use, and a text memtable's first pages have 4 entries, not 256.
- The replicas of a node share equal definitions and their layouts (`schema_cache.rs`).
- An untrained quantizer stores no zeros, and all rotations share one sequence of signs. Its stored form and its id are unchanged. Sharing
  one quantizer per dimension was rejected, because a mapping can have 1,000 different ones.

| Heap bytes per field and replica | Before | After |
|---|---|---|
| Empty `text` | 10,693 | 1,215 |
| Empty `keyword` | 3,792 | 937 |
| Empty `knn_vector`, 6,400 to 16,000 dimensions | 1,138,319 | 2,647 |
| The first value of a `text` field | 17,543 | 4,453 |

The document on 256 shards now peaks at 537 MiB.

**What remains.** Memory still grows with replicas times fields. The same document on 990 shards of one node peaked at 1,839 MiB, and in each of
130 indexes at 1,357 MiB. docs/operations.md gives the sizing.

**Tests.** `field_without_values_costs_a_further_replica_little` and `first_value_of_a_text_field_allocates_little`.

**Cost.** One more pointer per access to those tables, which was not timed. No format changes. Memtable sizes decide only when the owner logs a freeze.
