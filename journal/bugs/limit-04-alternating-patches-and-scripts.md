# Alternating patches and scripts of a large row blocked apply for minutes

**Found by** the limits and engine audits. A bulk alternated a patch within a 1 MB object with a script. All writes got 504 for over a minute.

**Cause.** A script ends the combined evaluation of a row's patches, so each patch parsed the object again. The amplification limit
counted written bytes only, and nothing for a `noop`.

**Fix.** A batch keeps up to 8 MiB of large groups decoded and parsed for the later operations of their rows (`write/group_cache.rs`). That
changes no result, so it also applies to the replay of an old WAL. From semantics version 3 on, the remaining reads count toward the
amplification limit, whatever the outcome: parsed bytes by a quarter, and decoded bytes of large groups by a sixteenth. This also bounds
plain nested patches of a large object in separate batches.

The two reproductions' bulks took 5.6 s and 2.0 s on a loaded machine, in a build with debug assertions.

An old WAL is not charged. One that `dd3df4c` had left with such a bulk on 32 rows exceeded the cache, and took 160 s to open. For version 2, a group that does not fit
is now cached with only the values that the batch's patches name. That store then opened in 14 s, with the same versions.

**Tests.** `old_logs::alternating_patches_and_scripts_parse_each_large_row_only_once`, `semantics::batch_parses_a_stored_object_once_between_scripts` and `semantics::parsing_a_stored_object_counts_toward_the_amplification_limit`.

**Cost.** Patches that parse 512 MiB of stored objects between two freezes of a shard now get 429. The crate `self_cell` is a new dependency.
