# With a history, each new field rewrote 17 definitions

**Found by** the availability tester: 150 new fields in an index of 600 left 391 MiB in the store.

**Cause.** The catalog held each retained definition in full.

**Fix and tests.** The deltas of [restore-gets-later-definition](restore-gets-later-definition.md). Definitions that snapshots pin, and those before a change of an existing field, are still stored in full.
