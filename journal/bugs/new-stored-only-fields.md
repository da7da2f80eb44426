# Some searches ignored a field that a template had disabled (open for two kinds of search and one of change)

**Found by** a comparison of the docs' promises. `exists` on the parent of a `geo_point` matched nothing, so its `must_not` matched every row.
A sort with `unmapped_type` did not sort. Other queries and aggregations got a 400 that called the field unmapped.

**Cause.** A template stores such a field as a disabled object, which has no field for a pattern to match.

**First attempt.** All of these became a 400 for every disabled object, unless an `exists` also covered a searchable field. The pages audit
showed both mistakes: a user's own `enabled: false` got errors that OpenSearch does not give, and `_delete_by_query` with `must_not: exists: client`
still deleted a row that had only `client.ip`. Patterns of `multi_match`, `docvalue_fields` and the targets of `copy_to` missed the values too.

**Fix.** The disabled object gets the property `_stored_only`, with the names of the original's descendants. Every release ignores the properties
of a disabled object, so no format changes. A name or pattern that covers a marked path is a 400.

**Older indexes.** The scrolls audit showed that `_delete_by_query` with `must_not: exists: geoip` still deleted a row with `geoip.ip` in an index or export
from `dd3df4c`, which has no marker, and that the test no longer covered such a mapping. A request that disables an object now leaves a trace in the schema
(`dynamic`, which has no effect in a disabled object). A change by query that covers a disabled object with neither that trace nor a marker is a 400.
A search is a 400 if the current templates make that path stored-only.

**`copy_to`.** Its target lacked the values of a stored-only field. Refusing such a template was tried and undone: `dd3df4c` accepts it, so a
shipper that installs its template at each start would have failed after the upgrade. A source whose target is mapped now becomes an unindexed `keyword` with
that `copy_to`, which every release applies alike. Where no copy is made (an unmapped target, a dynamic template below a `nested` field, an older index),
a change by query that searches the target is a 400. So is one with `*` in `multi_match`.

**Three further deletes.** The fields audit found that the guard took `{name}` in a target literally, and knew no multi-fields of an unmapped target. Such a target now covers each field that it can name,
and the multi-fields that a value would add. Sending back the result of `GET _mapping` also left the trace of a user's own object, after which the templates were not read.
They now decide for each object that has ever lacked that trace.

**Without the template.** Such a request still ended the guard, because it equaled the documented remedy. Repeating a disabled object now leaves no trace, and the remedy is an explicit `dynamic: false`,
which no derived mapping has and which an export keeps. An unmarked object has also lost its `copy_to`, so a change with `must_not` is a 400 if it searches a target of the mapping's other fields.
The fields audit then deleted the wrong row through `min_score`, through `sort` with `max_docs`, and after adding the documented marker, which has no `copy_to`. Those are now refused too, as is `knn`.
An added marker differs from a template's by its missing `type`. `change_by_query_does_not_select_by_a_target_that_may_lack_values` fails without the fix.
A marker survives `PUT _mapping`, a new index and a restore. A new index that is created with an unmarked mapping has the user's own disabled object, as in OpenSearch.

**Tests.** `search_of_a_stored_only_field_names_the_unsupported_types`, `search_of_a_stored_only_field_fails_in_an_index_without_markers`,
`search_ignores_an_object_that_the_user_has_disabled`, and `stored_only_fields.rs` of the process tests.

**Open for older indexes without their template.** The mapping of such an index equals that of a user's own disabled object, and has lost its `copy_to`, so no rule is right for
both. Searches through a parent ignore the values, and a change by query cannot know a target that has no other source:
`test_deletion_covers_the_target_of_only_an_unmarked_field_without_its_template` is the expected failure. Any field can be one, so the only complete guard refuses every `must_not`.
That would hit each restored index with a disabled object, and each new one whose dynamic template disables an object, because their schemas are the same.

**Open for searches of a target without the copy.** The target is often the main text field of its index and has its other sources' values, so a 400 would
break searches that work on `dd3df4c`. A schema cannot hold a copy to an unmapped field. `tests/known_issues/test_stored_only_fields.py` shows both.

**Cost.** A search with a field pattern parses the mapping of an index with markers or unmarked objects, and fetches the templates if it may cover one of the latter; not measured.
A change by query that covers a user's own `{"type": "object", "enabled": false}` in an older or restored index, or from a dynamic template, is a 400 until `PUT _mapping` gives it `dynamic: false`.
So is one with `must_not`, `min_score`, `knn` or a limited sort that uses a `copy_to` target in such an index.
A copied value must fit its target: an object or array form of a `geo_point` with `copy_to` is a 400 in OpenSearch 3.5, and the object form now is here.
