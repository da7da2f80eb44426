# A late flush made the last state of a deleted index unrestorable

- **Found by:** the operator tester.
- **Symptom:** a restore to a time after the deletion got 500 for a missing history object.
- **Cause:** an owner took over after the terminal flush, and committed another freeze after the index was retired. The collector had deleted the history object of that freeze, because the previous manifest did not name it.
- **Fix:** while a retired index has a window, the collector keeps the history and the checkpoints that are newer than the manifest. A closed index adds no restore point, so such a freeze names no deleted table file.
- **Test:** `tests/known_issues/test_retired_history.py`.
- **Cost:** a few small objects can stay until the window ends.
