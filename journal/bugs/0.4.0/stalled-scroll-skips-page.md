# A scroll skipped a page after a store stall

- **Found by:** the tester of the fixes to reads and imports. [An earlier fix](isolated-node-serves-deleted-point-in-time.md) had caused it.
- **Symptom:** a client that keeps the first id timed out during a stall of 3 s, repeated its request, and got 40 of 50 rows.
- **Cause:** the catalog was confirmed inside the forwarded call, which moved the scroll after the client's timeout.
- **Fix:** the node that receives the request confirms it, and forwards nothing for a client that has left.
- **Test:** `tests/known_issues/test_stalled_scrolls.py`.
