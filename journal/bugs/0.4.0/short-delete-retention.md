# With a short `gc_deletes`, a bulk for two indexes gets 504 without a fault

- **Found by:** the tester of the fixes to deletes, scrolls and confirmations.
- **Symptom:** one node, and a store whose PUTs take 100 to 700 ms. Each bulk deletes a key of an index with `gc_deletes` of 1 s, and adds a row to another index. In 5 of 50 bulks the delete got 504 "its gc_deletes may have passed", although it was applied. One such bulk took 510 ms, half of the retention. docs/api.md expects that only "after a long pause of its node". By the code, every other item of that index gets the 504 too. The preceding build acknowledged all 50.
- **Cause:** **4c977060 has caused it.** `Service::renew_delete_lease` passes no commit timestamp, so the owner treats the batch as unknown, and adds half a lease to its age. It also counts the time for which its clock was stopped. And nothing renews the lease during the wait, which is the cause of [the forgotten lease](delete-lease-takeover.md) too. In general, a bulk fails once it has taken `gc_deletes` less 0.5 s and one index has finished 0.25 s earlier.
- **Fix:** the write returns its commit timestamp through `WriteOrigin`, and the bulk [renews the lease with it while it waits](delete-lease-takeover.md).
- **Test:** `test_short_delete_retention.py`.
