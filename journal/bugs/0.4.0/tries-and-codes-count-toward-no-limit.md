# The tries of fuzzy words and the codes of filtered `knn` counted toward no limit

- **Found by:** the review of the journal.
- **Symptom:** the first fuzzy search of a field with long terms exceeded a node's memory.
- **Cause:** searches build both and keep them with the files.
- **Fix:** while a search builds one, [the meter of allocations](search-script-memory-oom.md) stops it. Above 70% of the memory, a node frees its tries if they exceed a sixteenth of it. Codes are optional, and are built only while the heap stays below 45%.
- **Failed attempt:** the meter alone. A repeated search continued the trie, and doubled it at once, so the trie now checks its own size first.
- **Test:** `test_tries_of_fuzzy_words_fit_memory` in `tests/known_issues/test_read_memory.py`. The limit of the codes has no test, because it takes millions of vectors.
- **Cost:** on a node that is short of memory, fuzzy searches build their tries again, and filtered `knn` is slower.
