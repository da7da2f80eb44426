# An update that needed its row only in a later parse mapped its unused `doc`

The scripts audit found it. `{"doc": {"price": 5}, "upsert": {"price": 9.99}}` inserted 9.99 into a new `long` field if its alias moved during the bulk,
or if the item that had mapped `price` in the first parse was invalid in the second.

**Cause.** A batch that had read rows could request no others. For an unknown row, the `doc` was mapped first.

**Fix.** The rows keep their request. Each parse extends a copy of it, and the rows are read again if it has grown. It only grows, so that ends.

**Test.** The case with `weight` in `only_a_written_value_maps_a_field`. The alias swap was checked with the audit's script: 0 of 10 rows are missed, 10 of 10 before.

**Cost.** One more read in those cases, and a copy of the keys per parse; not measured.
