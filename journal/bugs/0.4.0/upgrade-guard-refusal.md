# During an upgrade, a script that copies a map of `params` got 400

- **Found by:** the tester of the fixes to searches. [A stricter guard](upgrade-guard-accepts-differing-scripts.md) had caused it.
- **Symptom:** `params.stock.forEach((key, count) -> ctx._source.stock.put(key, count))` was refused, and so was any use of `Double.MIN_VALUE`.
- **Cause:** the guard took each member for a possible value of `params`, and each subnormal constant for one that is formatted.
- **Fix:** it does so only after the script has stored a value of `params`, and accepts subnormal numbers. Their text is that of 0.3.0 until version 5.
- **Test:** `tests/known_issues/test_scripts_during_upgrade.py`.
