# A client that keeps the first scroll id misses a lost middle page (open)

**Found by** the scrolls tester: the response with page 6 was lost with its connection, and the client ended with 90 of 100 rows and no error, as on `dd3df4c`.

**Cause.** The first id always advances. The [404 after a reconnect](answer-18-scroll-retry-skips-last-page.md) is cancelled by the next request on a reused connection.

**Why it stays.** Keeping `has_reconnected` would report the loss. It would also fail every complete scroll of such a client whose connection is ever
replaced, as by a proxy's limit of requests per connection. The node cannot distinguish the two. That change was not made, and the docs now state the limit.

**Test.** `test_reconnect_reports_a_lost_middle_page`.
