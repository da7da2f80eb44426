# A scripted `_update_by_query` did not map the stored values of a restored index

**Found by** an audit, as a lead. Values that precede `dynamic: true` stayed unsearchable if the script used only mapped fields.

**Cause.** Whole rows were read only if the schema's history had a change of `dynamic`. A restored index has no history.

**Fix.** Every update by query of a dynamic mapping reads whole rows, as one without a script already did.

**Test.** `scripted_update_by_query_maps_the_stored_values_of_a_restored_index`.

**Cost.** Such a script no longer reads only its members, unless the mapping is `strict` or `dynamic: false`; not measured.
