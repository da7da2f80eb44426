# Some searches ignored a field that a template had disabled

**Found by** a comparison of the docs' promises. `exists` on the parent of a `geo_point` matched nothing, so its `must_not` matched every row.
A sort with `unmapped_type` did not sort. Other queries and aggregations got a 400 that called the field unmapped.

**Cause.** A template stores such a field as a disabled object, which has no field for a pattern to match.

**Fix.** All of these are a 400 that names the unsupported types. A mapping does not record why an object is disabled, so the same holds for
`enabled: false`. An `exists` that also covers searchable fields uses only those, as OpenSearch does beside a disabled object.

**Test.** `search_of_a_stored_only_field_names_the_unsupported_types`.

**Cost.** Those two requests are also refused for an object that the user has disabled.
