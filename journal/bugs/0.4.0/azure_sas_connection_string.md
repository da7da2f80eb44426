# A node refused Azure's connection string for a SAS

- **Found by:** the contracts tester. With only `BlobEndpoint` and `SharedAccessSignature`, the node exited and asked for `AZURE_STORAGE_ACCOUNT_NAME`.
- **Cause:** the name was always required, because the client library requires it.
- **Fix:** it is required only where a request uses it: for the default endpoint, for a signature with the account's key, and without explicit credentials. Otherwise the library gets a placeholder.
- **Test:** `test_connection_string_with_a_sas_needs_no_account_name`.
