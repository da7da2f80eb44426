# `docvalue_fields` returns the value of a field that its row has not entered

**Found by** the applications audit. A row that precedes an added field matches no query on it, but `docvalue_fields` returns its stored value. OpenSearch returns none.

**Cause.** The gateway derives these values from `_source`, with the current mapping.

The manual of `dd3df4c` says that an older row enters an added field when it next changes, and promises no derived value.

**Fix.** Once a mapping has changed, the replica returns the values from the row's columns with its source. That also covers a changed `ignore_above` or `copy_to`.
A new kind of peer request carries them from cluster version 3. Below that version, the hits of other nodes keep the derived values.
Comparing `_seq_no` was rejected: a shard records only its last change of the schema, so that would hide the values of earlier fields.

**Test.** `docvalue_fields_returns_only_the_values_that_a_row_has_entered`. For rows that follow their fields, 300 random requests on ten types, three nodes, scrolls and points in time had the same responses as before.

**Cost.** The values count towards the limit of a search's sources. The time was not measured.
