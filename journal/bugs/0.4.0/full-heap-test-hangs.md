# The test of a full heap could loop forever

- **Found by:** the developers, in one of three runs of the process tests.
- **Symptom:** `full_heap_refuses_all_writes_but_deletes` had not ended after 18 minutes. The node was right: it refused a small write with "accepts only deletes", and accepted a delete.
- **Cause:** the test sent only rows of 4 MB and waited for that text. Their forecast refused them first, with another 429.
- **Fix:** after such a 429 the test sends a small update, and still requires that text. It also has a deadline.
- **Test:** the same. No second reader has checked the change.
