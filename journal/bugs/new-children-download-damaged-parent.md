# Each child of a split downloaded a damaged cache file for itself

**Found by** the replay audit. After a split into 16 shards, four altered bytes in one inherited file grew the cache from 5.5 to 93 MB.

**Cause.** The shared download covered only files whose name the cache lacked.

**Fix.** It covers every inherited file that fails its checksum. The caller skips the verified files, so none is read twice.

**Test.** `children_share_one_download_of_damaged_cache_files` failed before. With the audit's script, the cache stays at 5.5 MB.

**Cost.** None measured.
