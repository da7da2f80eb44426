# 500 snapshots in the store prevented every backup and clone

- **Found by:** the snapshots tester, as a lead.
- **Cause:** the limit counted all snapshots of the catalog, which also has those that are being copied or cloned.
- **Fix:** the snapshots that stay in the store and the others each have a limit of 500.
- **Test:** `limit_of_snapshots_in_the_store_prevents_no_backup_or_clone` in the simulation.
- **Cost:** the catalog's bound doubles.
