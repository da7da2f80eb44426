# Small differences from OpenSearch

**Found by** the search audit. The core and clients audits added cases.

**Cause.** Each parser followed an assumption that no case of the differential test exercised.

**Fix.** Each follows OpenSearch 3.5. The comparison widened most of them.

| Case | Rule |
|---|---|
| A later null bound of a `range` | Each key overrides those before it, so two bounds on one side are no longer a 400 |
| `match_bool_prefix` of `True` | Every query on a boolean takes only `true` and `false` |
| Rounding to the hour in a half-hour gap | Any rounding keeps the local time, also in an overlap |
| `key_as_string` in `date_time_no_millis` | It ends with the zone's id, and a search reads such a date back |
| `max_score` with `search_after` | That of the page |
| A leading line break of `_msearch` | It is skipped, unless the next line cannot be a header |
| `version=-4` before `op_type` in a URL | `op_type` is read first |
| The default of `gc_deletes` | `_settings` omits it |
| What overrides a legacy template | It replaces top-level properties and `dynamic_templates`. `_meta` is merged for both kinds of template |
| A scalar for an object without fields | A 400 also under `dynamic: false`, from semantics version 3 on |
| `null` beside a dotted key of its object | A document omits the null, from semantics version 3 on. A patch is still refused, because it cannot both clear and merge an object |

**Not changed.** In a `scaled_float` histogram with factor 1 and interval 0.25, the value 4 has the key 4.25, and in OpenSearch 4. No rule gives
OpenSearch's buckets, OpenSearch's ranges, and buckets that agree with their ranges: there, a range that starts at the value and is this narrow matches nothing.
The docs promise the last two, in "Edges of buckets". A differential case now checks those ranges, and
`scaled_histogram_agrees_with_the_range_queries_of_its_edges` checks the buckets.

**Tests.** `query_cases.py` and `client_cases.py` in `tests/compatibility`. Before the fix, 106 of their 673 requests differed.

**Cost.** Requests that relied on one of the differences get OpenSearch's answer.
