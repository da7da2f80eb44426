# One bulk's forecast stops the bulks of patches of all other indexes

- **Found by:** the core tester.
- **Symptom:** on a node of 2 cores, one index gets a bulk of 50 scripts that each run into the loop limit. A bulk of two scalar patches to another index then takes 7.7 s instead of 0.03 s. Behind four such bulks it takes 27 s, and gets neither 429 nor 503. That breaks the equal shares of indexes (LIMIT-8), and the 429 after 10 s in the queue (LIMIT-7). Single updates, bulks of whole documents, gets and searches take 0.01 s meanwhile. **31211820 has caused it:** in 0.3.0 the patches take 0.01 s, beside one or four such bulks.
- **Cause:** `ForecastRequest` in replica/write_capacity.rs runs a whole forecast as one job of `Pool::Query`, which has a thread per two cores. The jobs of all indexes wait in that queue, without a timeout, and one runs until `MAX_WORK_BYTES`. `Classifier::depends_on_row` requires a forecast for every bulk with a patch once its index has gained a field.
- **Fix:** forecasts have threads of their own (`replica/write_capacity/forecast_queue.rs`), also the gateway's analysis of documents. An index gets one per two cores, and the node twice as many plus two. A forecast that has not started after the write timeout gets 429, and one whose caller has left is dropped.
- **Test:** `test_forecast_isolation.py`. No test covers the timeout.
- **Cost:** forecasts with a [large output](concurrent-forecasts.md) still wait for each other. Four indexes with expensive bulks can still occupy all threads, and three on a node of more than two cores.
