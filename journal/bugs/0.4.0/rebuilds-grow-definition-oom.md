# Each rebuild kept its synonyms in memory for good

**Found by** the stress tester: with 1.8 MB of synonyms, each rebuild added 55 MiB of heap and 5 MB of definition, and the 18th killed a node of 1 GiB.

**Cause.** Each version's record kept the request and two copies of the analysis settings, whose compiled analyzers stayed with them. The layout also compiled the analyzer of every retired field.

**Fix.** The layout takes analyzers only for the fields that are not retired. From cluster version 5, the coordinator packs what a rebuild replaces as text, with references to the pieces that earlier versions have (`schema/rebuild/packing.rs`).
A revert unpacks it exactly.

**Rejected.** Dropping old settings: a replay, a standby or a restore to a time can need any version, and its analyzers decide results through the work limits.

**Tests.** `packed_versions_share_their_rules_and_revert_exactly`, and `test_rebuilds_release_replaced_synonyms`, which runs 30 rebuilds within 512 MiB.

**Cost.** A rebuild still adds the text of the rules that no earlier one has had. Versions that 0.3.0 has recorded stay unpacked, but are no longer compiled.
