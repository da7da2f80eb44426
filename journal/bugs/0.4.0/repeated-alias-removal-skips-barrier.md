# A repeated removal of an alias got 404 before earlier writes had committed

- **Found by:** the core tester, from the code. The fix showed the same for a repeated addition of a filtered write index.
- **Symptom:** a client repeats `DELETE /{index}/_alias/{name}` after a 504, takes the 404 for success, and copies the index without a write that was still in flight.
- **Cause:** `defer_reply` skipped the [barrier](write-commits-after-block-returns.md) for every error. `list_addressed_indexes` did not count `AddWithFilter` as an addition.
- **Fix:** the errors that a repetition gets, for a missing alias and an existing index, wait like a success. Both kinds of addition address the former write index.
- **Tests:** `repeated_removal_of_an_alias_waits_for_its_earlier_writes` and `repeated_move_to_a_filtered_write_index_waits_for_the_former_one`.
- **Cost:** removing a missing alias from a red index gets 504 instead of 404.
