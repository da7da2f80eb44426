# A limited key was refused its own index and alias

**Found by** the connectors tester.

**Symptom.** `PUT /shop-1-v2` got 403 for an alias of the operator's template, and so did the removal of its own alias from `*`.

**Cause.** The aliases were checked after the template was merged, and a wildcard of an alias action had to be covered by the key.

**Fix.** Only the aliases of the request's body are checked. A wildcard is restricted to the key's patterns.

**Test.** `key_creates_its_index_with_the_aliases_of_a_template` and `key_reaches_and_lists_only_the_names_of_its_patterns` in `cluster_processes/index_patterns.rs`.

**Cost.** None.
