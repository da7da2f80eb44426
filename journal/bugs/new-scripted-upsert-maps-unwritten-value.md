# A dotted key let an unwritten value of a scripted upsert decide a type

The scripts audit found it. With the `upsert` `{"offer.price": 0}`, the script `ctx._source.offer = ['price': 9.99]` stored 9.99 and mapped a `long`.
That was a regression of 3dc5f24. A script's dotted read of a new nested object had the same effect.

**Cause.** A script sees a dotted key as a path only once that is mapped. The dry run kept the types of its first evaluation, although the script wrote other values with them.

**Fix.** `find_stable_result` adds the result's fields tentatively, evaluates the script again and reverts them, until two rounds add the same fields.
If four rounds do not agree, the first result applies, as in OpenSearch 3.5.

That is so for `ctx._source.remove('offer')`, which keeps the key `offer.price` while that is unmapped, and removes it once it is mapped. At first apply ran the script again, so the unwritten 0 mapped a `long`,
as it did if the script failed only with the mapped key. The result for a missing row depends on no stored value, so once its fields are added, the gateway now sends it as a plain `upsert`.
It does the same if only the script's input does not fit the mapping, which the applications audit found to be a 400 (`only_the_result_of_a_scripted_upsert_must_fit_the_mapping`). A request with half of a surrogate pair is still evaluated by apply, because the dry run replaces that.

`ctx._source.offer.price = 9.99` with that `upsert` still gets 400 while `offer` is unmapped, because `offer` is `null` for the script.

**Tests.** `scripted_upsert_maps_exactly_the_dotted_keys_that_it_writes`, `overwritten_dotted_key_of_an_upsert_decides_no_type`, and a case of `only_a_written_value_maps_a_field`.

**Cost.** Up to five more evaluations of a script that adds a field; not measured. A wrong type needs a reindex.
