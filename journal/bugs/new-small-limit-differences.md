# Small differences in limits, aliases and options

**Found by** the shop audit.

**Cause.** Three limits counted something other than what the docs name, and no case of the differential test had the other inputs.

**Fix.** These follow OpenSearch 3.5: `terms` with up to 65,536 values on a `text`; any `size` of a `terms` aggregation; a one-word `match` as
one clause; an empty `include` of a number; `"_source": ""`; raw `deflate`; `pipeline: "_none"` and an empty `routing` in a bulk action; and
`must_exist` of an alias removal. A sort by an unsupported metadata field is a 400 also with `unmapped_type`.

**Not changed.** `ctx.op = 'NOOP'` in a change by query is still a 400. A conflicting `create` maps its fields, as in OpenSearch. `{index}` in an
alias, a mapping change for no index, and the forms of `GET _mapping` stay as in `dd3df4c`, whose programs may rely on them.

**Tests.** `list_limit_requests` and `list_alias_removal_requests` of the differential test, and `unmapped_type_does_not_hide_an_unsupported_sort_by_metadata`.

**Cost.** None.
