# A cluster with another list of endpoints deleted objects of a shared repository

- **Found by:** the operator tester.
- **Symptom:** half of the objects of another cluster's snapshot were gone.
- **Cause:** a path's hash chooses its endpoint, so each list had its own `index`, and took the other's objects for garbage.
- **Fix:** a snapshot and a collection fail with a 400 if they find an object on an endpoint that its hash does not choose, or the marker of another list. A cluster with several endpoints writes those markers with its first snapshot.
- **Rejected:** using only the first endpoint, which could not read the repositories that 0.3.0 has spread.
- **Test:** `tests/known_issues/test_repository_endpoints.py`.
- **Cost:** a GET per endpoint in each check. A cluster of release 0.3.0 checks nothing.
