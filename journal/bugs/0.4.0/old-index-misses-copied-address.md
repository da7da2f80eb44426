# In an index from before 0.2.0, a search of a `copy_to` target silently misses rows (open)

- **Found by:** the suspects tester.
- **Symptom:** a template gave an `ip` field a `copy_to`, and was deleted before the upgrade. A search of the target counts 0 rows, with status 200.
- **Cause:** that release stored the field as a disabled object without its `copy_to`. Only the template named the target.
- **Open.** The store holds nothing that tells such an object from one that the user has disabled, or names its target. Each option fails:

  | Option | Why not |
  |---|---|
  | Store markers while the template exists | The template is gone before a release with markers runs |
  | Refuse the texts that look like an address | The object can also have been a `half_float` or a `nested` field, with any values |
  | Refuse the fields without a value | A target can have other sources |
  | Refuse every search beside an unconfirmed object | This is complete, but the upgrade would stop all searches of each old index with a disabled object |
  | Recover the template from the store | A cluster state holds only the current templates, and the stored values are no evidence: a user's own disabled object can have the same ones |

  The answer agrees with the mapping that `GET _mapping` shows, and changes by query that could select such a row by absence get 400.
- **Test:** `test_search_covers_lost_copy_to_target_without_its_template` in `tests/known_issues/test_open_answers_old_indexes.py` is expected to fail.
