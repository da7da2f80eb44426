# The model test accepted words of a newer schema

**Found by** the apply audit. By reading: each word could follow the schema of its row or the newest one.

**Cause.** The check was relaxed because a repair or a move may index text with the newest schema.

**Fix.** The check is exact again, for all text fields. All seeds pass without the allowance.

**Test.** `each_row_is_indexed_with_the_schema_of_its_last_change`.

**Cost.** None.
