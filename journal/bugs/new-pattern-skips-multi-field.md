# A pattern skipped the multi-field of a stored-only field

**Found by** the scrolls audit: `_delete_by_query` with `must_not: exists: *.keyword` deleted a row whose `ip` field has a `keyword` multi-field.

**Cause.** The [marker](new-stored-only-fields.md) had the names in `properties`, and not those in `fields`.

**Fix.** It has both, so such a pattern is a 400.

**Test.** `pattern_covers_the_multi_field_of_a_stored_only_field`.

**Cost.** A search with such a pattern must name its fields instead.
