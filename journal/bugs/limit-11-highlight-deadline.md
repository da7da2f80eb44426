# Highlighting ignored `timeout`, and blocked other clients

**Found by** the limits audit and the queries audit. A phrase of 1,000 tokens on a text of 1 MB answered after 25 s despite
`timeout=1s`, and the readiness check waited as long. With more hits, bulks waited instead.

**Cause.** The response was written after the timeout's scope, and its cost was estimated as that of a copy. So it ran on the HTTP
thread, or under a permit that every large body needs.

**Fix.** A response first gets a time slice of 5 ms plus 20 ns per byte of its estimated cost. If it exceeds that, it restarts on workers
with permits of their own, until `timeout`, `--query-timeout` or the client's disconnect. Highlighting checks the deadline every 64 words of
a clause. A worker now holds its permit itself, because a cancelled request used to release it while the thread continued.

**Test.** `highlighting_ends_at_the_timeout`, which fails on dd3df4c. The first reproduction now gets 504 after 1.0 s, and
the readiness check does not wait.

**Cost.** A slow response repeats its first slice. One that needs more than `--query-timeout` gets 504.
