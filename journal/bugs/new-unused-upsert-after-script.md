# An unused upsert mapped a field after a script

**Found by** the apply audit. In one bulk, a script and then a patch with an unused `upsert` of that row mapped the fields of the `upsert`.

**Cause.** Sources were read only for a script with an unmapped value, so the row became unknown in the dry run.

**Fix.** Any script in the batch makes it read sources.

**Test.** `only_a_written_value_maps_a_field`.

**Cost.** One substring search in each update body; not measured.
