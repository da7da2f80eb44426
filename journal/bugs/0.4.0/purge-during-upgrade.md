# During an upgrade, a purge keeps a replaced value if another rebuild follows a cancelled one (open)

- **Found by:** the tester of the fixes to backups.
- **Symptom:** the cluster has one upgraded node and one of 0.3.0, and merges are paused. A rebuild is cancelled, a patch replaces a value, and a second rebuild starts. A purge gets 200, and the value is still in a table file 45 s later. docs/deleted-data.md says that a purge "removes rows and values at once", and neither it nor the README names a cluster version. Without the second rebuild, the same cluster removes the value. A cluster of 0.3.0 alone was not run.
- **Cause:** no fix has caused it, but 20617d68 does not cover it, as only [its journal entry](purge-skips-retired-value.md) says. `plan_retired_value_removal` returns nothing below semantics version 5, and the purge then reports success.
- **Test:** `test_open_purge_during_upgrade.py`. `test_consecutive_retired_values.py` has the same steps at cluster version 5.
