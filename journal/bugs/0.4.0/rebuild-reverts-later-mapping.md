# The end of a rebuild reverted a later change of the mapping

**Found by** the tester of the [fix for settings](rebuild-lifts-later-write-block.md). A body repeated the whole mapping with one other type. `dynamic: strict`, `_meta` and a multi-field that were set while the task ran were gone at its end.

**Cause.** The first fix reduced only the body's settings, although the rule holds for all of it.

**Fix.** The start also drops each field and parameter that equals the live mapping (`mapping/rebuild_body.rs`). A field that the body changes still replaces its multi-fields, as the manual says.

**Test.** `rebuild_body::rebuild_keeps_later_changes_of_the_mapping_that_its_body_repeats`, which failed before.

**Cost.** None.
