# `FreshdexSearchLatencyHigh` fires on every healthy cluster with default flags

- **Found by:** the operator tester.
- **Symptom:** Prometheus 2.42 with docs/alerts.yml scraped three green nodes with default flags, on `freshdex store` with its default latencies. They served 100 rows, with about two gets and two searches a second.
  The alert was pending after 20 s and fired after 10 minutes, for `get` and `keyword`, with a p99 of 49 ms. Its action is "Check CPU, merge lag, and whether freshdex_paged_file_bytes is above zero", none of which is the cause. No other alert fired.
  It therefore never clears, and cannot show slow searches. With `--trust-voters`, which is the behavior of 0.3.0, the test's reads stay below the threshold.
- **Cause:** since 0.4.0 each read waits for a GET of the store, and the README gives a p99 of 46 ms. The rule still has the threshold of 20 ms, and neither its action nor docs/monitoring.md names the store.
- **Fix:** the threshold is 0.25 s, like that of writes, and the action names the store. A comment gives the former one for `--trust-voters`.
- **Test:** `test_search_alert.py` compares the median time of a get on an idle cluster with the rule's threshold.
