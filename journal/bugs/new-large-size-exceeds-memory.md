# Concurrent searches with 10,000 hits exceeded the node's memory

**Found by** the scores audit. It was a regression of [another fix](new-large-size-refuses-searches.md). 800 such searches took a node with `--memory-mib 1024` to 1.6-2.7 GiB.

**Cause.** A search held no reservation while it fetched its hits from other nodes. Only the estimate of its sources had limited the number of searches in that phase.

**Fix.** After the merge, a search reserves 1 KiB and the sort values of each actual hit until its response is assembled.
The node now peaks at 528 MiB, and at 637 with ids of 400 characters (debug build).

**Test.** `fetch_phase_reserves_memory_for_the_actual_hits` failed before the fix.

**Cost.** About 750 of those 800 searches get 429; `dd3df4c` also refused nearly all. Up to about 200 hits need no reservation.
