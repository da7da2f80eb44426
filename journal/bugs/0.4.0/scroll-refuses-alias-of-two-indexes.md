# A scroll gets 400 while its alias has two indexes (open)

- **Found by:** the [clients tester](small-differences-of-clients.md).
- **Symptom:** during Wagtail's `ATOMIC_REBUILD`, 27 of 133 searches without a slice failed with 400 or 404. None had wrong rows.
- **Cause:** a scroll has one snapshot, one schema and one response format. Wagtail adds the alias to the new index, and then deletes the old one.
- **No fix was built.** Each option was judged from the code:

  | Option | Why not |
  |---|---|
  | Scrolls over several indexes | A new feature: a merge of sorted pages, totals and aggregations over several snapshots. Wagtail would get each row twice, and still a 404 once the old index is deleted |
  | Scrolling only the newest index | A wrong answer for every other alias |
  | Waiting until the alias has one index | It delays the 400 of every other alias, and leaves the 404 |

- **Test:** `test_scroll_accepts_an_alias_of_two_indexes` in `test_open_clients.py`.
