# A dotted key from before its mapping replaced a newer value, or kept matching

**Found by** the catalog audit. A row had `"size.width": 10` and the newer `{"size": {"width": 20}}`. After `size.width` was mapped, a
patch of another member left only 10. A patch of the three-level `offer.price.amount` left the old value beside the new one.

**Cause.** The rewrite of a row for a newer schema merged each dotted key over its object, and nested only the first dot of top-level keys.

**Fix.** From semantics version 3 on (`write/dotted_keys.rs`), a dotted key at any level moves into its object unless that would displace a
value. Otherwise it stays and is indexed, as in OpenSearch, until a patch of its field removes it. The delta of such a row marks it, so
other rows' patches check nothing. The repair pass marks the rows that version 2 left with dotted keys.

**Rejected.** Letting the nested value win passes both reproductions, but loses the acknowledged value if the dotted key was written
last. A row does not record which spelling is newer.

**Tests.** The `dotted_keys` module, with a model test of random spellings and mappings, and `repair::patch_replaces_a_dotted_key_that_version_2_has_kept`.

**Cost.** Each patch of a row with two spellings rewrites the row. The delta header has a new variant. Replaced values need a backup or another write.
