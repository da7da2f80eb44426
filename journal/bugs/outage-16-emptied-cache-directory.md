# A node did not recover from an emptied cache directory

**Found by** the protocol audit. After `rm -rf CACHE_DIR/*` on an idle node, each new index stayed red.

**Cause.** Only a new table file created the directory again. A shard's apply marker did not, and an absent directory counted as a full disk.

**Fix.** The marker creates it too, and the free space is that of the nearest existing ancestor.

**Test.** `node_opens_a_new_index_after_its_cache_directory_was_removed` failed before the fix.

**Cost.** None.
