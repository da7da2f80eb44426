# Dynamic mapping refuses some documents that OpenSearch accepts (partly unsupported)

**Found by** the shop audit. Each case is a 400, also in `dd3df4c`.

| Case | Cause | Status |
|---|---|---|
| A dynamic template copies to an unmapped field | Only mapped targets were accepted | Fixed: the copied value maps the target in the same change, and a copy of a field to itself is dropped |
| It has two unmapped targets and matches them too (the pages audit) | Each target copies to the other, and a copy needed a mapped target | Fixed: the copies of a document's new fields are added after all of them (`new_copy_targets_can_copy_to_each_other`). A `dd3df4c` coordinator cannot add such fields |
| Its target stays unmapped: under `dynamic: false`, or as the target of a new target, such as `{name}_all` for all strings (the pages audit) | A schema cannot hold a copy to a field that does not exist | Unsupported. Dropping the copy would silently omit values once the target is mapped, and keeping it needs a new stored part of the schema. |
| It is the first to copy to a mapped top-level field other than `text` | Rows may store that field only in its column, so a second source would alter their `_source` | Fixed if the template exists when the field is mapped: a reserved member is its second source from then on, which `dd3df4c` lays out by its existing rule (`dynamic_template_copies_to_a_top_level_field_that_has_rows`). Unsupported for a field that precedes the template or this release, or that a template names through `{name}`: its rows would have to be rewritten |
| A new key ends with a dot | OpenSearch indexes it without the dot | Unsupported. Patches, scripts and replays would have to follow one more spelling of a field. Dropping the dot in the gateway would alter `_source`. |

**Decision.** Each unsupported case gets 201 from OpenSearch 3.5, and from `dd3df4c` a 400 that names the field. Nothing is stored or mapped. The manual of `dd3df4c` refuses
the first `copy_to` into such a top-level field, and does not mention the other two cases. All are now in its table of unsupported features.

**Tests.** `list_copy_target_requests` of the differential test, and `unsupported_new_field_is_refused_by_name`.

**Cost.** The own values of such a target are stored beside its column, as those of any other `copy_to` target.
