# A change by query with `now` counts as idempotent (no bug)

**Found by** reading `is_idempotent`: a repetition after a 504 evaluates `now` again.

**Result.** A pause of its node ended a deletion of `lt: now-1h` with 504 after 20 rows. The repetition deleted 206 further rows, none of them younger than an hour, and kept no older one.
Each deleted row matched at a time within the client's call, as if the request had been delayed. Unlike `fuzziness` or `min_score`, the first attempt's deletions make no further row match.

**Rejected.** A 500 for such queries would end each interrupted retention job that a repetition completes.
