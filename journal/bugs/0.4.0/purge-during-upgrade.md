# During an upgrade, a purge kept a replaced value if another rebuild followed a cancelled one

- **Found by:** the tester of the fixes to backups.
- **Symptom:** the cluster has one upgraded node and one of 0.3.0, and merges are paused. A rebuild is cancelled, a patch replaces a value, and a second rebuild starts. A purge gets 200, and the value is still in a table file 45 s later. docs/deleted-data.md says that a purge "removes rows and values at once", and neither it nor the README names a cluster version. Without the second rebuild, the same cluster removes the value. A cluster of 0.3.0 alone was not run.
- **Cause:** no fix has caused it, but 20617d68 does not cover it, as only [its journal entry](purge-skips-retired-value.md) says. `plan_retired_value_removal` returns nothing below semantics version 5, and the purge then reports success.
- **Fix:** an old replica cannot apply the step that removes the values, so below version 5 an upgraded node answers 400 if the index has a running rebuild and a retired field. It checks again after the fold, for a rebuild that has started meanwhile. Once the rebuild has ended or is cancelled, the purge removes the value.
- **Test:** `test_purge_during_upgrade.py` was an expected failure. `test_consecutive_retired_values.py` has the same steps at cluster version 5.
- **Cost:** the catalog does not say whether the retired values are already gone, so such a purge is refused then too, and so is `_forcemerge` with `max_num_segments`. A node of 0.3.0 still answers 200.
