# A limited key could enumerate other index names

**Found by** the connectors tester.

**Symptom.** An alias action on `["shop-1-*", "-shop-2-a*"]` got 200 or 404, depending on another tenant's indexes.

**Cause.** Exclusions were not checked, and the coordinator required each to match among all indexes.

**Fix.** The gateway resolves the actions of a limited key among its own indexes, and sends only names and patterns that the key covers. Four smaller disclosures went with it: `_index`, `indices_boost` and `more_like_this` matched hidden aliases, and an alias that also has a foreign index got 400 instead of 403. `_cat/aliases` refuses a foreign name.

**Test.** `responses_do_not_depend_on_the_names_outside_of_the_patterns` in `cluster_processes/index_patterns.rs`.

**Cost.** An action with an exclusion and an uncovered pattern applies to the indexes that existed when the gateway resolved it.
