# A completed rebuild gets 504 if another one starts within 100 ms (open)

- **Found by:** the core tester.
- **Symptom:** with two clients that rebuild one index, 5 of 15 rebuilds got 504 with an unknown outcome.
- **Cause:** a definition keeps only its last task, and the request polls it every 100 ms.
- **Fix:** none was tried. The task could keep the outcomes of its last predecessors.
- **Test:** `tests/known_issues/test_open_consecutive_rebuilds.py` is expected to fail.
