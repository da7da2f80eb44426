# A lost descriptor blocked the deletion of every other snapshot

- **Found by:** the operator tester.
- **Symptom:** each deletion in that repository got 504 and freed nothing, until the damaged snapshot was deleted.
- **Cause:** only the descriptor said which files the snapshot shares, so the collection stopped.
- **Fix:** the repository's index lists, per snapshot, the snapshots whose files it names. If a descriptor is missing or corrupt, the collection keeps those directories whole, and deletes the other garbage.
- **Rejected:** treating the snapshot as empty, which deletes files that it needs once an operator has put the descriptor back. Keeping all files and answering 200, which lets the repository grow silently.
- **Test:** `test_lost_descriptor_blocks_no_deletion_and_keeps_its_files` in `tests/known_issues/test_damaged_repository.py` failed before the fix.
- **Cost:** one id in the index for each snapshot whose files another one names.
- **Remains:** an entry that release 0.3.0 has written or rewritten has no list, so its lost descriptor blocks the collection as before. Nothing else records what it shares.
