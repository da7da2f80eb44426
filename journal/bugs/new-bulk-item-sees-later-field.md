# A bulk item is parsed with a field that a later item adds (open)

**Found by** the scripts tester's fuzzer. 13 of 909 random bulks differed from the same items as single requests, for example with a 400 instead of a 404 or 201.

**Cause.** All new fields of a bulk are mapped first, and the whole bulk is then parsed again. **No fix has been tried.**

**Test.** `test_bulk_item_does_not_see_the_field_of_a_later_item`.
