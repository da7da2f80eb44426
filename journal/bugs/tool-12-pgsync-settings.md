# pgsync with the documented settings exited at a delete

**Found by** the clients audit. An insert and a delete in one transaction gave a 404 item, at which pgsync exited, again after each restart.

**Cause.** The advice, not the server. The streaming helper raises on any failed item. The new test showed that this includes an item's 429, so the
documented retries never applied to items either.

**Fix.** The settings add `RAISE_ON_ERROR=false`. That alone would drop an item after its tenth 429, so the retry count is now practically unlimited, with a bounded delay.
The timeout exceeds the longest wait of a write.

**Test.** `tests/compatibility/test_pgsync.py` runs the example with real pgsync behind a proxy that refuses each bulk once as a whole and once by item.

**Cost.** pgsync logs and skips an invalid row instead of exiting.
