# An update that adds a field got 429 at each attempt

**Found by** the history audit, with a dotted key in a scripted upsert, and with an upsert after an outdated external version of a deleted row.

**Cause.** The dry run differed from apply: it kept dotted keys, and knew no remembered deletes. Each difference looked like a concurrent write.

**Fix.** It nests keys, patches arrays and validates a script's result as apply does. If the bulk has an external version, or a script uses `_version`, the gateway first asks for the versions of
the missing keys with an update whose condition never holds. Reads cannot return them without a new peer message.

**Test.** Five cases of `only_a_written_value_maps_a_field`.

**Cost.** One more commit for such a bulk while its field is unmapped. An owner of `dd3df4c` reports no version, so the second case remains until it is replaced.
