# Some searches ignored a field that a template had disabled

**Found by** a comparison of the docs' promises. `exists` on the parent of a `geo_point` matched nothing, so its `must_not` matched every row.
A sort with `unmapped_type` did not sort. Other queries and aggregations got a 400 that called the field unmapped.

**Cause.** A template stores such a field as a disabled object, which has no field for a pattern to match.

**First attempt.** All of these became a 400 for every disabled object, unless an `exists` also covered a searchable field. The pages tester
showed both mistakes: a user's own `enabled: false` got errors that OpenSearch does not give, and `_delete_by_query` with `must_not: exists: client`
still deleted a row that had only `client.ip`. Patterns of `multi_match`, `docvalue_fields` and the targets of `copy_to` missed the values too.

**Fix.** The disabled object gets the property `_stored_only`, with the names of the original's descendants. Every release ignores the properties
of a disabled object, so no format changes. A name or pattern that covers a marked path is a 400, and so is a new template that copies from one.

**Tests.** `search_of_a_stored_only_field_names_the_unsupported_types`, `search_ignores_an_object_that_the_user_has_disabled` and
`template_cannot_copy_from_a_stored_only_field`.

**Limits.** An older index does not record why an object is disabled, and its template may have changed since, so its user must add the marker.
A template that is already stored keeps ignoring such a `copy_to`, because a refusal would stop the creation of its indexes.

**Cost.** A search with a field pattern parses the mapping of an index with markers. The tester's script now stops at its template's `copy_to`.
