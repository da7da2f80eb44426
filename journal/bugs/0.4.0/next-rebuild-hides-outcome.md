# A completed rebuild got 504 if another one started within 100 ms

- **Found by:** the core tester.
- **Symptom:** with two clients that rebuild one index, 5 of 15 rebuilds got 504 with an unknown outcome.
- **Cause:** a definition keeps only its last task, and the request polls it every 100 ms.
- **Fix:** from cluster version 5, a task keeps its last 16 predecessors, which `_tasks` also finds. Their reasons name no row, because only the last task's is redacted after a deletion.
- **Test:** `test_consecutive_rebuilds.py`.
- **Cost:** about 100 bytes in the definition per predecessor, and its reason.
- **Remains:** a request whose node is paused for 16 further rebuilds still gets 504.
