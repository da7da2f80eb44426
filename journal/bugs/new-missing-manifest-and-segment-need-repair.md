# A brief absence of a manifest and one WAL segment needed an operator

**Found by** simulation seed 7055662. The store answered GETs of a shard's manifest with a wrong 404 while one of its WAL segments was absent for 0.8 s. The shard stayed red after both faults had ended.

**Cause.** The node checked the log without the manifest, found no batch at another shard's bound, and stored `repair-pending`, which only an operator deletes.

**Fix.** As with a manifest, a single lost object that a later segment proves needs no marker: the log cannot be read until it is back. It has not been reproduced on real processes.

**Test.** `brief_absence_of_a_manifest_and_a_segment_needs_no_repair`, which was an expected failure.

**Cost.** One more LIST while a manifest is unreadable.
