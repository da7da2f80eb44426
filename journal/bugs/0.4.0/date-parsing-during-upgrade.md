# During an upgrade, an upgraded node reads dates by other rules than its rows (open)

- **Found by:** the tester of the fixes to scripts, dates and rebuilds, on a cluster with one node of 0.3.0.
- **Symptom:** until cluster version 5, three requests fail through an upgraded node. **a2cbd38a has caused all three:** the build before that commit, and in the first two cases the old node of the same cluster, are the controls.

  | Request | Upgraded node | Control |
  |---|---|---|
  | A `term` query for `-1.5`, after a write of that value | no hit | 1 hit |
  | A write of `"2024-02"` to a new field under `dynamic_date_formats: ["date"]` | 400 | 201, as text |
  | A mapping with `format: date_optional_time` and `null_value: "2024-2-9"` | 200, and then each row with `null` gets 400 | 400 for the mapping |

  docs/cluster-changes.md said that a row is rounded up and refuses single digits, but not that queries and mappings already differ from it.
- **Cause:** `DateFormat::parse_text` and `parse_number` use `SemanticsVersion::CURRENT`. Queries, the detection of dates and the check of a `null_value` call them whatever the cluster version is, and rows use the logged version.
- **Fix:** the second and third case ended when [those spellings were undone](lenient-date-spellings-refused.md). The first is open, without an attempt: a query would need the cluster version and the progress of each shard's repair. The rounding stays, because this miss ends with that repair, whereas the former difference from OpenSearch was permanent.
- **Test:** `test_open_date_parsing_during_upgrade.py`, which expects the first case to fail.
