# A script in a bulk could not add the first value to an empty list or object

**Found by** the clients audit. With the row `{"tags": []}`, `ctx._source.tags.add('sale')` got 400 at each repetition. `_update` applied it.

**Cause.** The [prediction](new-script-field-from-row.md) runs on samples of the mapped fields, which had neither an empty list nor an object without fields. It ignored the failed write into that value, so the row was not read and no field was mapped.

**Fix.** The samples have all objects. A write into a value that no sample has makes the gateway read the row.

**Rejected.** Reading the row after every failed write: the sample of a mapped list of strings is a string, so `stats.tags.add(...)` would have caused a read permanently.

**Test.** `bulk_script_maps_the_first_value_of_an_empty_container` failed before the fix.

**Cost.** One read before such a script, until the field is mapped. Not measured.
