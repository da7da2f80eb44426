# A deep stored-only field blocked new fields during an upgrade

**Found by** the admin audit. Under a `dd3df4c` coordinator, an index that a new node had created from a template with an `ip` at depth 20 refused every new field.

**Cause.** Only this release exempts the [marker](new-stored-only-fields.md) from the limits of a path.

**Fix.** Below cluster version 3, a new index or field omits a marker that exceeds them. The templates then identify the field, as in an index of `dd3df4c`.

**Test.** `marker_beyond_the_limits_of_a_path_is_omitted_during_an_upgrade`.

**Cost.** None measured.
