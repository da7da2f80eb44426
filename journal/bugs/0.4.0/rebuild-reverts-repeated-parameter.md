# A rebuild reverted a parameter that its changed field only repeated

- **Found by:** the tester of the disk and rebuild fixes.
- **Symptom:** a rebuild changed the analyzer of `title` and repeated `title.raw` with `ignore_above: 10`. `PUT _mapping` raised that to 100 meanwhile, and the switch reverted it.
- **Cause:** a changed leaf is stored whole, and replaces the live one at the end.
- **Fix:** `PUT _mapping` carries each change of a repeated parameter, and each new multi-field, into the stored request. A parameter that the rebuild itself changes keeps its requested value.
- **Rejected:** storing the original leaf for a merge at the end, which a coordinator of 0.3.0 would refuse.
- **Test:** `rebuilt_field_keeps_later_changes_of_the_parameters_that_it_repeats` in `freshdex-core/tests/rebuild_body.rs`.
