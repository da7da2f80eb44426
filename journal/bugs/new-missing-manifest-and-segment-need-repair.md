# A brief absence of a manifest and one WAL segment needs an operator (open)

**Found by** simulation seed 7055662. The store answered GETs of a shard's manifest with a wrong 404 while one of its WAL segments was absent for 0.8 s. The shard stayed red after both faults had ended.

**Cause.** The node checked the log without the manifest, and stored `repair-pending`, which only an operator deletes.

**Attempts.** None was made. It has not been reproduced on real processes.

**Test.** `known_issue_brief_absence_of_a_manifest_and_a_segment_needs_a_repair`.
