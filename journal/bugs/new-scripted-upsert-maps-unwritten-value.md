# A dotted key let an unwritten value of a scripted upsert decide a type (open if the script removes the key)

The scripts tester found it. With the `upsert` `{"offer.price": 0}`, the script `ctx._source.offer = ['price': 9.99]` stored 9.99 and mapped a `long`.
That was a regression of 3dc5f24. A script's dotted read of a new nested object had the same effect.

**Cause.** A script sees a dotted key as a path only once that is mapped. The dry run kept the types of its first evaluation, although the script wrote other values with them.

**Fix.** `find_stable_result` adds the result's fields tentatively, evaluates the script again and reverts them, until two rounds add the same fields.
If four rounds do not agree, the earlier rule applies. That is so for a script that reads a dotted input and then removes it.

`ctx._source.offer.price = 9.99` with that `upsert` still gets 400 while `offer` is unmapped, because `offer` is `null` for the script.

**Tests.** `overwritten_dotted_key_of_an_upsert_decides_no_type`, and a case of `only_a_written_value_maps_a_field`.

**Cost.** Up to five more evaluations of a script that adds a field; not measured. A wrong type needs a reindex.

**Open.** `ctx._source.remove('offer')` keeps the key `offer.price` while that is unmapped, and removes it once it is mapped. No result is stable, so the unwritten 0 maps a `long`.
A script that fails only once its dotted key is mapped also leaves the field behind. A fix needs apply to nest unmapped keys. `tests/known_issues/test_dotted_upserts.py` shows it.
