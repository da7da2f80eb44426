# A script could not add a field by its dotted key

**Found by** the apply audit. `ctx._source['stats.clicks'] = 1` got 400 under `dynamic: true`, a regression of the LOSS-14 fix.

**Cause.** A prediction ignores removals, so it kept both spellings. That document was invalid, and no dry run started.

**Fix.** The prediction drops the dotted spelling.

**Test.** `script_adds_a_field_to_a_mapped_object_by_its_dotted_key`.

**Cost.** None.
