# With merges paused, a forced purge of a split index does not return

**Found by** the catalog audit.

**Cause.** The request waits for the purge of all files, including inherited ones. The purge planner left those to the rewrite after a split,
which did not run during a pause.

**Fix.** That rewrite runs while a forced purge waits, within its usual limit on disk space. Inherited packs, which it skips, are purged directly.

**Test.** `forced_purge_of_a_split_index_finishes_while_merges_are_paused`. Its first version passed without the fix, because it left runs, which the request
merges before it purges.

**Cost.** A forced purge rewrites inherited files during a pause too.
