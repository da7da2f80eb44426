# A rebuild reverted a parameter that its changed field only repeated

**Found by** the tester of the rebuild and disk fixes: `PUT _mapping` raised `ignore_above` of a multi-field during the task, and the switch restored the old value.

**Cause.** `retain_changed_mappings` reduces only objects, so a changed leaf replaces the later mapping with all its parameters and multi-fields.

**Open.** No fix has been tried.

**Test.** `test_repeated_parameter_of_a_rebuilt_field_keeps_its_later_value` in `tests/known_issues/test_open_rebuilds_and_disks.py`.
