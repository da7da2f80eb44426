# An interrupted import reverted the rows of its rerun

- **Found by:** the clients tester.
- **Symptom:** an import was interrupted while the network dropped its packets, and was run again through another node. When the network healed, half of 100,000 rows returned to their older price.
- **Cause:** the kernel retransmits the data of a socket that was closed normally, and a node applies a request whose client has only closed its sending side.
- **Fix:** the connections have `SO_LINGER` 0, so their end discards undelivered data. `reqwest` cannot set that, so both commands use the client of `hyper-util`.
- **Rejected:** dropping such requests in the node, which breaks clients that close their sending side; a deadline in the request, which depends on clocks. A proxy that holds a request can still deliver it late.
- **Test:** `test_interrupted_import_does_not_revert_its_rerun` in `tests/known_issues/test_imports.py`.
