# After a cache loss, each child of a split downloaded its whole parent

**Found by** reading, and reproduced with merges paused. A node with 16 children and a cache of 39 MB restarted without it. It downloaded 689 MB, and its cache took 651 MB.

**Cause.** A child linked inherited files only from its ancestors and from siblings that were already open. After a restart, all children open at once.

**Fix.** The children of a node take turns to download the missing files of an ancestor, and link those that an earlier one has fetched. A child that lacks no file does not wait.

**Test.** `children_share_one_download_of_their_parent_after_a_cache_loss` measured 3.5 to 4 times the stored bytes before the fix.

**Cost.** A stalled download delays the siblings, which need the same file.
