# A bulk item is parsed with a field that a later item adds

**Found by** the scripts audit's fuzzer. 13 of 909 random bulks differed from the same items as single requests, for example with a 400 instead of a 404 or 201.

**Cause.** All new fields of a bulk are mapped first, and the whole bulk is then parsed again.

**Fix.** The parse that adds the fields sees each item with only those of the earlier items. The next parse now keeps its results (`write/decisions.rs`): an invalid item stays invalid,
an update of a missing row or with a failing condition need not fit, and a scripted upsert writes the same row. Errors are dropped if another request has mapped a field differently first.
Reading the row of every invalid patch was rejected: it changes a documented 400, and misses the items that a later field makes valid.

**Test.** `bulk_item_is_not_checked_against_the_field_of_a_later_item`. Of 600 random bulks of conflicting types, 45 differed from single requests before and 5 afterward,
all of those only in the spelling of a dotted key with `null` or `[]`. Of 1,400 further ones, 3 had another status and 1 lacked such a key, all as described below.

**Dotted keys.** A script sees a dotted key as a path once its object has fields, also if a later item has added those. Apply has one schema per batch, so the right result needs either several
batches, which ends the bulk's common commit, or a schema version in each logged operation. The script is refused instead (`write/script_results.rs`): if a later item adds a field below a member that it uses,
its row is read, and the dry runs before and after the change are compared. If the resulting rows differ in more than the spelling of keys, the item gets 429, or 409 if a later item has its `_id`.
A script beyond the limits of the dry run is [refused too](new-script-comparison-has-gaps.md). The first attempt left the refused operation in the batch, which the test caught:
`script_is_refused_only_if_the_object_of_a_later_item_changes_its_result`.

**Regression.** The fields audit found that a scripted upsert that is a `noop` alone created its row if its bulk added any field. Its input was then sent without nesting its dotted keys, so apply ran
the script on another input than the dry run. It is now nested (`discarded_upsert_has_nested_keys_in_a_bulk_that_adds_a_field`).

**Cost.** A request that adds fields keeps a copy of the schema and the results of its scripted upserts until it ends; not measured.
