# The recipe for reordered patches reads whole rows under `dynamic: true`

**Found by** the applications audit, with rows of 2 KB of text and a vector of 768 components on three nodes. An item took 130-136 µs of CPU time, against 28 µs on `dd3df4c`
and 24-28 µs under `strict`. No answer was wrong.

**Cause.** A script with an `if` reads its row, so that only a written value maps a field. `putAll` makes that the whole row.

**Decision.** This is a cost of those fixes, and stays. The recipe now sets `dynamic` to `strict` or `false`, which avoids the read. No test asserts a speed.
