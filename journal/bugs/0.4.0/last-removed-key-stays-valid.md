# The last key of the key file cannot be revoked

- **Found by:** the clients tester.
- **Symptom:** with the operator's key in `--api-key`, the file's only key was removed. After SIGHUP, that key still deleted a document.
- **Cause (read from the code):** `AccessPolicy::new` refuses a file without a key even if other sources have keys. `reload_files` then keeps all previous keys, and only logs an error.
- **Open.**
- **Test:** `test_last_key_of_file_is_revoked` in `tests/known_issues/test_open_clients.py`.
