# An update by query ignores an empty object for a dotted key of an unmapped object

**Closed in 0.3.0** by 153a0402 ("Treat a dotted key in a script as a path"), which ended its expected failure. The text below is from before that.

**Found by** the spellings audit. A row `{"box": {"size": {"width": 1}}}` precedes `dynamic: true`. `_update_by_query` with `ctx._source['box.size'] = [:]` succeeds and leaves the row unchanged.
`_update` stores the empty object, and so does `dd3df4c`, beside the old value.

**Cause.** Not traced. Probably the second run's patch nests the key, and a patch merges objects.

**Attempts.** None was made.

**Test.** `test_update_by_query_stores_an_empty_object_at_a_dotted_key_of_an_unmapped_object`.
