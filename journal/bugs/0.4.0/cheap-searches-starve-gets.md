# Cheap searches starved gets and writes

- **Found by:** the developers, as a known issue of 0.3.0.
- **Symptom:** with 1,500 connections that repeat a short aggregation on two nodes of one core, 30 of 36 gets got 429. A get that arrived with 400 searches was answered last.
- **Cause:** a short search runs on the thread that receives it, in the order of arrival, and gets shared every limit with searches.
- **Fix:** each of the three queues lets gets pass.
  - An HTTP thread runs searches in rounds, of which a pass takes 1 ms, or as long as its other tasks took (`freshdex-api/src/scheduler.rs`). Gets and searches are shed separately.
  - The window of reads that wait for other nodes has separate permits for gets.
  - Another node's search that has waited 10 ms for its thread goes to the query scheduler.
- **Result:** under that load none of 77 gets was refused. Their median was 28 ms on one node and 176 ms on the other, on an overloaded machine.
- **Test:** `test_get_overtakes_a_backlog_of_short_searches`, `test_search_overload.py` and `other_tasks_pass_a_round_of_searches_which_keep_their_order`. The third change has no test of its own.
- **Cost:** one more poll per search, not timed.
- **Not a bug:** one `_msearch` does not block its thread, because every 8 searches wait for a view, also if they are invalid. With 256 searches of 900 fuzzy words, a get took at most 30 ms.
