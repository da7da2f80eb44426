# `top_hits` ignores `rescore`

- **Found by:** the reports tester.
- **Symptom:** a bucket had the first phase's order and scores.
- **Cause:** only the search's own hits were rescored.
- **Fix:** a `top_hits` without a sort ranks the largest window in each bucket. The gateway rescores the windows of all buckets with one read per rescorer, and then cuts the page. A 400 would have refused a documented request.
- **Test:** `test_top_hits_follow_rescore` in `tests/known_issues/test_search_answers.py`; `list_rescore_requests` in `tests/compatibility/combination_cases.py`.
- **Cost:** One more read per rescorer and `top_hits`, and `window_size` hits per bucket.
