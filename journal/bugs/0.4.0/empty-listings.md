# A wrongly empty listing deleted a history, or all snapshots of a repository

- **Found by:** the operator tester.
- **Symptom:** after one empty listing, the history of a deleted or split index was gone. With a wrong 404 for `index` too, so were the objects of every snapshot.
- **Cause:** both collectors took the candidates from one listing and the live set from a later request, so an empty answer meant that nothing was live.
- **Fix:** the history is judged by the names in the first listing. A repository that has listed objects must have an `index`.
- **Test:** `tests/known_issues/test_empty_listings.py`.
- **Cost:** none; it saves a listing per retired shard.
