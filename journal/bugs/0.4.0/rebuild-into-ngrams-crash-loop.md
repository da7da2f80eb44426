# A rebuild into n-grams exhausted a node with many shards

**Found by** the tester of the limits and answers fixes: a rebuild of 100 documents of 100 KB in 16 shards killed a node of 2 GiB, and again at each replay. 0.3.0 has it too.

**Cause.** A step indexes at least one row, here 100 MB of postings. Admission pressure stops further steps, but counts only applied ones, and all owners of a node logged theirs at once.

**Fix.** In an index with an expanding analyzer, a step that indexes rows holds one of the node's permits until the pressure includes its output (`replica/step_permits.rs`). That covers repairs and moves too. No step has changed its meaning.

On a node of 512 MiB, whose unflushed writes may take half of the memory, documents of 25 KB still exceeded it in one of four runs, and peaked at 457-463 MiB in the others.
So on a tight heap such a step also waits for the flushes that are due. Six runs then peaked at 373-417 MiB.

**Tests.** `test_rebuild_into_ngrams_fits_memory_with_many_shards`, and `step_waits_only_for_due_flushes_on_a_tight_heap`.

**Cost.** Such steps run on one shard of a node at a time per 2 GiB of memory, and one shard can keep the permit until its pass ends. Heavy writes on a tight heap delay them.

**Open.** Standbys apply the steps of other nodes without a permit.
