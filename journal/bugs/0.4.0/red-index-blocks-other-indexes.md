# Bulks to a red index stalled the bulks to healthy indexes

- **Found by:** the core tester. The limit on writes into n-grams had caused it.
- **Symptom:** while three clients repeated bulks to a red index, a bulk to another index took 9-10 s instead of 0.1 s.
- **Cause:** a request held the node's permits for n-grams while it only waited for an owner.
- **Fix:** [the admission of whole bulks](overloaded-shard-tears-bulk.md) holds no reservation during a wait.
- **Test:** `tests/known_issues/test_red_index_isolation.py`.
