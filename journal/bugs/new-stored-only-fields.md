# Some searches ignored a field that a template had disabled (open)

**Found by** a comparison of the docs' promises. `exists` on the parent of a `geo_point` matched nothing, so its `must_not` matched every row.
A sort with `unmapped_type` did not sort. Other queries and aggregations got a 400 that called the field unmapped.

**Cause.** A template stores such a field as a disabled object, which has no field for a pattern to match.

**First attempt.** All of these became a 400 for every disabled object, unless an `exists` also covered a searchable field. The pages tester
showed both mistakes: a user's own `enabled: false` got errors that OpenSearch does not give, and `_delete_by_query` with `must_not: exists: client`
still deleted a row that had only `client.ip`. Patterns of `multi_match`, `docvalue_fields` and the targets of `copy_to` missed the values too.

**Fix.** The disabled object gets the property `_stored_only`, with the names of the original's descendants. Every release ignores the properties
of a disabled object, so no format changes. A name or pattern that covers a marked path is a 400.

**Tests.** `search_of_a_stored_only_field_names_the_unsupported_types` and `search_ignores_an_object_that_the_user_has_disabled`.

**Open for older indexes.** An older index does not record why an object is disabled, and its template may have changed since, so its user must add the marker.
The scrolls tester showed that `_delete_by_query` with `must_not: exists: geoip` deletes a row with `geoip.ip` there, as on `dd3df4c`. The same holds
for an index that an old node creates during an upgrade, or that is restored from an old export. The first attempt refused that query, but
restoring it would again refuse searches of a user's own disabled objects. `test_index_without_markers_keeps_rows_with_stored_only_values` shows it.

**Open for `copy_to`.** Its target lacks the values of a stored-only field. Refusing such a new template was tried and undone: `dd3df4c` accepts it, so a
shipper that installs its template at each start would have failed after the upgrade (`template_may_have_copy_to_in_a_stored_only_field`).
A fix must parse the values inside a disabled object, which was not tried. `test_stored_only_field_is_copied_to_its_target` shows it.

**Cost.** A search with a field pattern parses the mapping of an index with markers.
