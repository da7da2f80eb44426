# A rebuild into n-grams exhausted a node with many shards

**Found by** the tester of the limits and answers fixes: a rebuild of 100 documents of 100 KB in 16 shards killed a node of 2 GiB, and again at each replay. 0.3.0 has it too.

**Cause.** A step indexes at least one row, here 100 MB of postings. Admission pressure stops further steps, but counts only applied ones, and all owners of a node logged theirs at once.

**Fix.** In an index with an expanding analyzer, a step that indexes rows holds one of the node's permits until the pressure includes its output (`replica/step_permits.rs`). That covers repairs and moves too. No step has changed its meaning.

**Test.** `test_rebuild_into_ngrams_fits_memory_with_many_shards`.

**Cost.** Such steps run on one shard of a node at a time per 2 GiB of memory, and one shard can keep the permit until its pass ends.

**Open.** On a node of 512 MiB, whose unflushed writes may take half of the memory, a rebuild of documents of 25 KB exceeded it in one of two runs. Standbys apply the steps of other nodes without a permit.
