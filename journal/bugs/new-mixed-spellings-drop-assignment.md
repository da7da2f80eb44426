# A script with both spellings of a field lost an assignment

**Found by** the clients audit. `ctx._source['stats.views'] += 1; ctx._source.stats.views += 1` got 200 and added 1. An assignment below a replaced dotted key, and `putIfAbsent` after the removal of one, were dropped too.

**Cause.** A dotted key's change is applied at the end of the run. The check for conflicts knew only which entries were assigned, not in which order, and accepted equal values.

**Fix.** From the first change of a dotted key, a logical clock orders reads and writes (`freshdex-script/src/accesses.rs`). The dotted key supersedes earlier assignments to the nested form, unless the script has read the key. The run fails if it would drop a later change, or remove a value that the script has since read in its nested form. A prediction with such a conflict makes the gateway read the row.

**Rejected.** Changing the nested form at once would change each member that shares the object, and loses data in the migration of `loss-14-script-dotted-key.md`.

**Test.** `dotted_key_drops_no_later_use_of_the_nested_form` failed before the fix.

**Cost.** Part of semantics version 3. OpenSearch accepts most of these scripts and keeps both spellings; Freshdex answers 400 and changes nothing.
