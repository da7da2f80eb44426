# A drain's probe left a new index red

**Found by** the handover audit. One node could not write below `indexes/`, an index was created, and another node began to drain. The index stayed red with "manifest is missing", also after a restart. `dd3df4c` has no such probe.

**Cause.** The draining standby's takeover probe wrote `files/0-0-probe/0` before the first owner had stored the manifest. Any object in the directory proved that the manifest had existed, and any table file that the log had.

**Fix.** Neither `find_manifest` nor `is_log_lost` counts probe files. That covers every sender and every late PUT, and opens a shard that has such a file and no repair marker yet.

**Test.** `probe_file_before_the_first_manifest_proves_no_loss` failed in 4 of 4 seeds. The audit's script now passes. Simulation seed 5036839 had failed for the same reason.

**Cost.** None.
