# Named date formats refuse single digits, and `date` refuses a month (open)

- **Found by:** the [clients tester](small-differences-of-clients.md).
- **Symptom:** `date_optional_time` refuses `2024-2-9`, and `date` refuses `2024-02` and `2024`. OpenSearch 3.5 accepts them. So a later alternative of the format reads such a value instead, as `epoch_millis` does for `2024`, and `ignore_malformed` drops it.
- **Cause:** only the strict forms are parsed.
- **Failed attempt:** a2cbd38a padded single digits from semantics version 5 on, and gave `date` the patterns `yyyy-MM` and `yyyy`. It assumed that these spellings had always been refused, so that no stored row had one. But a later alternative or `ignore_malformed` had accepted them, and [those rows kept their former reading](upgrade-keeps-old-date-readings.md) while queries got the new one. During an upgrade, [date detection and `null_value`](date-parsing-during-upgrade.md) also took spellings that rows still refused. Missed rows are worse than a 400, so it was undone.
- **What a fix needs:** a repair that compares both readings of every row of such a field, and the cluster version in the parsing of queries and mappings. The former changes the meaning of a logged operation.
- **Test:** two expected failures in `test_open_clients.py`.
