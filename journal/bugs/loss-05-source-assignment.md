# A script that assigned `ctx._source` erased the row's values

**Found by** the clients audit and the engine audit. `def old = ctx._source; ctx._source = params.doc; ctx._source.created = old.created` stored `null`.

**Cause.** `ctx._source` was one lazily read object, and the assignment was `clear()` and `putAll()` on it. Java replaces a reference.

**Fix.** From semantics version 3 the run holds `ctx._source` as a value. The operation's version selects this, so the script format did not change, and
a log of version 2 replays as before. Changes by query run on the gateway, and use the new rules at once.

Probes on OpenSearch 3.5 showed the same cause elsewhere: `ctx._source == params.doc` was always false, and `map.putAll(ctx._source)` or
`['old': ctx._source]` failed. A run that needs all members is now repeated with the source as an ordinary map. `equals` of `0.0` and `-0.0`, and of NaNs,
now follows Java too.

**Test.** `source_is_a_reference_to_an_ordinary_map` failed before the fix, and also pins the results of version 2. The differential test has nine new scripts.

**Cost.** A script that compares or copies the whole source runs twice and replaces the row. Until a rolling upgrade ends, `_update` keeps the old rules.
