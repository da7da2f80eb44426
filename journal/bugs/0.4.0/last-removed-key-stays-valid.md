# The last key of the key file could not be revoked

- **Found by:** the clients tester.
- **Symptom:** with the operator's key in `--api-key`, the file's only key was removed. After SIGHUP, that key still deleted a document.
- **Cause:** a reload took the whole file or nothing, and a file without a key counted as invalid. A mistyped line or a comment after a key kept removed keys valid in the same way.
- **Fix:** a reload installs the valid keys, and logs the rest. A node with a key file stays closed when no key is left. At start, an invalid line or the lack of any key is still an error.
- **Cost:** a mistyped line locks its client out until the next reload, and an emptied file every client. `secured_cluster.test.js` relied on an empty file being ignored, and now uses an invalid line.
- **Tests:** `tests/known_issues/test_key_file.py`.
