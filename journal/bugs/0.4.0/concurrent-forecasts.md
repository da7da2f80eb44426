# Concurrent forecasts of scripts exhaust a node's memory

- **Found by:** the tester of the fixes to bulks and memory.
- **Symptom:** a node with 16 cores and 1 GiB has 600 rows of 500 KB. 16 clients each send a bulk of 1,200 scripts, which appends twice to each row. The node exceeds its memory and is killed within a second, before it has answered any of them.
  Sent one after another, the bulks fit, and with 2, 4 or 8 cores and as many clients they get 413 at a peak of 618 MiB or less. No fix of this round has caused it: the build before them is killed too. 0.3.0 has no forecast, and was not tried.
- **Cause:** `forecast_operations` keeps the changed members of each row that has a later operation, until the cost reaches the limits of one write. Each thread of the query pool can run one forecast, and they neither reserve that memory nor have a read's account.
  The [bound on long analyses](concurrent-analysis.md) fixed the same mistake only for pipelines.
- **Fix:** the threads for forecasts share a quarter of the largest output of a write. A forecast that exceeds its share starts again, and only one such forecast runs on a node at a time (`replica/write_capacity/forecast_queue.rs`).
- **Test:** `test_concurrent_forecasts.py`.
- **Cost:** such a forecast repeats its beginning, and waits for those of other indexes, with 429 after the write timeout. The share is 7 MiB with 16 cores and 1 GiB, and 64 MiB with 2 cores and 2 GiB.
