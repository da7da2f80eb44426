# Creating an index got 504 while another index of its alias could not commit

- **Found by:** the core tester, from the code.
- **Symptom:** a template gives every index one alias. While one of them is red or has an undecided batch, the creation of the next one gets 504 after 20 s.
- **Cause:** each index of a changed alias gets a new version, and the reply waited for the earlier writes of all of them.
- **Fix:** a change of aliases waits for the indexes that it names, and for the one that it can take writes from: the only other index of an added alias, unless that has `is_write_index`. Reads follow the published version, which needs no owner.
- **Test:** `index_with_a_shared_alias_is_created_beside_a_blocked_one`.
- **Cost:** none.
