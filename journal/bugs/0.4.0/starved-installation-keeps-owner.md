# An owner that starved while it installed a manifest kept its shard

- **Found by** `owner_with_starved_flushes_loses_its_shard_before_a_write_is_delayed`, after another change had shifted the schedule of seed 0. Writes got 429 for the rest of the fault.
- **Cause:** the owners compare how long their flushes take to write and upload. The installation of the manifest runs on the same threads, and blocks the next flush. An owner that starved there had only its earlier, fast samples.
- **Fix:** a running installation counts as a continuation of the last flush.
- **Test:** `owner_that_starves_while_it_installs_a_manifest_loses_its_shard` starts the fault during the PUT of the manifest.
