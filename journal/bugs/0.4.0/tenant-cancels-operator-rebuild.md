# A limited key cancelled the operator's rebuild

**Found by** the connectors tester.

**Symptom.** A key that covered the index could read and cancel the task.

**Cause.** The task did not record who had started it.

**Fix.** From cluster version 5, it records the patterns of its key, and the rule of all other tasks applies. `GET /_freshdex/rebuild/{index}` follows it too.

**Test.** `key_reaches_only_the_rebuilds_of_keys_whose_patterns_it_covers` in `cluster_processes/index_patterns.rs`.

**Cost.** A rebuild that has started below cluster version 5 stays visible to every key that covers its index.
