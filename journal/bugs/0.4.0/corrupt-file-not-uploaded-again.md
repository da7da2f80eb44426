# An owner did not upload a table file again that was corrupt in the store

- **Found by:** the upgrade tester.
- **Symptom:** one bit of a stored table file is inverted, while the owner has the intact file in its cache. No new standby opens the shard, and the loss of that cache makes the shard red.
- **Cause:** the owner repairs a file only if its listing shows a missing chunk or a wrong size. Nothing told it of a wrong checksum.
- **Fix:** from cluster version 5, a node whose download has a wrong checksum names the file to the owner (`CorruptFileRequest`). The owner's next garbage collection, which has confirmed its manifest, reads that file from the store, and uploads verified chunks from its cache if it is corrupt. The message is only a hint: a lost one is repeated by the next download, and a wrong one costs a read. It changes no rule of the commit protocol, and has no model or seeded defect.
- **Rejected:** letting the standby delete the corrupt object, so that the listing shows it. A faulty cache has the same symptom, and would delete an intact file. Reading all stored files periodically would cost a download of each shard per period.
- **Test:** `test_corrupt_file_repair.py` fails before the fix. It replaces an expected failure, which also waited for the reason "corrupt" that the repair now ends within seconds.
- **Cost:** for a standby whose cache alters its downloads, the owner downloads each of those files too, at most once in 2 s.
- **Remains:** only a replica's download triggers the repair. A snapshot that meets the corrupt file fails and raises the alert; adding a standby then repairs the file.
