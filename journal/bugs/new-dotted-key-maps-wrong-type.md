# A script that read an object of a new dotted key mapped the type of its other branch

**Found by** the patches audit, as an unreleased regression: with `{"offer.price": 9.99}`, `price = offer?.price ?: 0` mapped a `long`.

**Cause.** The dry run nested dotted keys by the schema before the item, and the logged operation by the one after it.

**Fix.** An item that adds fields is evaluated again for the later items. A scripted upsert first maps the dotted keys that it keeps of its input, and runs again before its other values are mapped.

**Failed attempt.** Mapping only the objects first changed nothing, because a key is nested only if its object has a mapped leaf.

**Test.** Three cases of `only_a_written_value_maps_a_field`.

**Cost.** Up to two more dry runs of an item that adds a field.
