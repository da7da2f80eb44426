# Changes of mappings and aliases waited while a split loaded

**Found by** the catalog audit. A new field got no answer until the children had loaded, and failed after 20 s.

**Cause.** The change also applies to the hidden successor, and the reply waited until its former owners were fenced. Its owners are not active before the switch.

**Fix.** The reply waits only for visible indexes. No gateway sends a write to a hidden successor, and the switch gives it a new version.

**Test.** `mapping_and_alias_changes_do_not_wait_for_a_split`, whose mapping change was an expected failure before. Its first draft also expected a prompt write
afterwards, but the test's fault delays the parents' last flush, for which writes do wait.

**Cost.** None.
