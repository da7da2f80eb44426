# An interrupted import reverts the rows of its rerun

- **Found by:** the clients tester.
- **Symptom:** the network dropped the packets to an import's node. The import was interrupted, and succeeded through another node. When the network healed, about half of 100,000 rows returned to the price of the import's first file.
- **Cause (read from the code):** the import closes its sockets gracefully, so the kernel retransmits whole bulks after the process has exited. `WriteRequest::is_abandoned` ignores a disconnection for 250 ms, which is enough to commit them. `SO_LINGER` 0 would stop the retransmissions, but only a deadline in the request would also stop a proxy that holds it.
- **Open.**
- **Test:** `test_interrupted_import_does_not_revert_its_rerun` in `tests/known_issues/test_open_clients_import.py`. A proxy holds the bulk in place of the kernel, and discards it after a reset.
