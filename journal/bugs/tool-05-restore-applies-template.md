# A restore took a template's alias, fields and settings

**Found by** the operator audit. The restored index joined the production alias, whose reads then failed, and a shorter `gc_deletes` revived a deleted row.

**Cause.** The restore sent a plain `PUT /{index}`, which merges the matching templates.

**Fix.** It sends `restore=true`, which applies none. Overriding the template in the body cannot work: no value removes an alias or a field.

**Test.** `restore_takes_nothing_from_a_matching_template`. **Cost.** See [the entry on existing definitions](tool-02-existing-definitions.md).

The audit's script reads `gc_deletes` from `_settings`, which now [omits the default](new-remaining-small-differences.md) like OpenSearch, so it ends with an error. A copy that allows the omission passes, and still fails on `dd3df4c`.
