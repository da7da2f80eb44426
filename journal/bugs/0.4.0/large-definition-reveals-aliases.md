# `GET /{index}` shows a limited key the aliases that it does not cover

- **Found by:** the clients tester, by comparing a limited key's responses on two clusters, of which one had other tenants' indexes and aliases.
- **Symptom:** a key `read[shop-1-*]` sends `GET /shop-1-*`, and gets every alias of its indexes with its filter, also `billing-review`, which it does not cover. That happens each time if the selected mappings exceed 128 KiB together, as with five indexes of 900 fields. With tiny mappings it happened once in about 200 such requests on a busy machine. That breaks SEC-4, and undoes "alias exclusion reveals index names". No row is disclosed. `GET /{index}/_alias` omits the alias, and so does the same request on one of the indexes. **0.3.0 does not have the bug; cd92cb04 has caused it.**
- **Cause:** `describe_indexes` in `handlers/index.rs` now writes its response in `build_response`, which runs the closure on a worker thread if the mappings exceed `MAX_INLINE_BYTES`, or if the first attempt has used up its time slice of 5 ms. `describe_aliases` reads the key from the task-local `IndexPermission::get_current()`, and on that thread gets the default, which permits everything. The handler has to capture the permission, or `run_on_worker` has to pass it on as it does the `ReadAccount`. By the code, no other closure of a worker reads it.
- **Fix:** `run_on_worker` passes the permission to every closure.
- **Test:** `test_large_definition_aliases.py`.
