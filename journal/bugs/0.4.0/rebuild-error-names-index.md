# The 403 of a rebuild named another index

**Found by** the reports tester.

**Symptom.** A rebuild through an alias of a foreign index got a 403 with that index's name.

**Cause.** The endpoint had its own lookup, which checked the resolved name.

**Fix.** It uses `IndexLookup`, and so does `_analyze`.

**Test.** `key_reaches_only_the_rebuilds_of_keys_whose_patterns_it_covers` in `cluster_processes/index_patterns.rs`.

**Cost.** None.
