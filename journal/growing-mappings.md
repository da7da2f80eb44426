# Mappings that grow

An index id used to name one immutable definition. Adding a field has to change it at the same point on every replica and in every
replay, without pausing a shard that takes 150,000 writes/s. [docs/mappings.md](../docs/mappings.md) describes the behavior.

## Where the layout changes

| Option | Result |
|---|---|
| A logged freeze, after which the shard reopens | One flush per new field, so 1,000 fields write thousands of files |
| A batch with the definition, logged by each owner | Shards change at different timestamps, so an atomic batch enters the new index on only some of them |
| **Each batch logs its schema version** | No extra record and no freeze. The catalog keeps the schema's history, so the layout of any version follows from the newest definition |

A gateway sends its batches of a new version to all shards until one is acknowledged, so all shards adopt the version at one timestamp.

An older row stores an added member by name. Leaving it there would make every patch of that member rewrite all unmapped members, so the row's
next change moves it. Two watermarks of `_seq_no` in the manifest tell which rows may need that, and the others pay one comparison.

The coordinator merges mappings. With compare-and-swap by the gateways, each of *n* concurrent new fields would need up to *n* attempts.

## Wrong guesses

- A write could resolve an alias from the cached state, because the owner checks the definition's version. The simulation showed a gateway
  and an owner that had both missed a swap: the write went to the old index after a read had seen the new one.
- An array with mixed types is mapped by its first element. OpenSearch refuses it.
- A field that no row has costs nothing. Each read applied its `_source` filter to every member of the schema, so 1,000 more members raised
  a get from 13 to 36 µs. The filter is now applied to later members only if the row has them.

## Measurements

One node on 4 cores of a busy machine, with 2M rows, 150,000 writes/s and 1,500 searches/s, in two runs. No request was refused or failed.
Latency is left out, because phases without any change missed the service levels too.

| Change | Duration |
|---|---|
| `PUT _mapping` of a keyword, text, number or vector field | At most 0.19 s |
| An alias swap | At most 0.16 s |
| 1,000 writes with one new field each, from 8 clients | 83-84 s, and a median of 0.7 s each. The store gets 20-30 more PUT/s, on 420, and the cache 650 more files |

With those 1,000 members, half of them text, the reference workload on 200,000 rows needs 12% more CPU time: a get 14 µs instead of 11, and a
filter 141 µs instead of 110. Any member can then be in any of the shared groups, so a read checks all their stamps.

CPU time from `scripts/compare-pipelines.sh`, as the median of three rounds. Freshdex's includes its idle cost while a change waits for the store.

| Feature | 20,000 rows | OpenSearch | 1M rows | OpenSearch |
|---|---|---|---|---|
| New field by `PUT _mapping` | 3.9 ms | 29.7 ms | 3.9 ms | 28.5 ms |
| New field by a write | 6.4 ms | 47.1 ms | 6.5 ms | 47.9 ms |
| Alias swap | 3.6 ms | 12.4 ms | 3.3 ms | 12.1 ms |
| Search through an alias | 0.19 ms | 3.6 ms | 0.23 ms | 2.9 ms |
| `_stats` | 102 µs | 167 µs | 111 µs | 156 µs |

## A removed owner
A change was acknowledged once all members had adopted it. One random simulation seed showed the gap: an owner that had just been removed was no member, was not fenced yet, and as its own gateway
logged a write with the old mapping. The reply now also waits for the takeovers of the changed indexes, and is a 504 if one takes over 20 s.

## Rules of release 0.3.0 in detail

1. **The first value decides the type**, also among concurrent writes. An item of a bulk is checked against the fields of the earlier items only.
2. **An invalid item adds no field.** As in OpenSearch, a valid `index` or `create` adds its fields even if it then gets 409.
3. **An update adds only the fields of the values that it writes**, and a `doc` or an `upsert` that it does not use need not fit the mapping.
   The node reads the row to learn which values those are.
4. **No write stores an unmapped value.** If an update would, because its row has changed since that read or its bulk has read over 100 MiB, it is not applied, and the value is mapped.
   `_update` then repeats it. `_bulk` answers it and all later items of its `_id` with 429, so repeating them keeps their order.
   Until an upgrade from 0.2.0 is complete, the later items are applied, and the update then gets 409 `concurrent_modification_exception`.

A write with a new field waits for a change of the catalog, which takes two to four PUT latencies. Other writes do not.

After `dynamic` becomes `true`, `_update_by_query` maps the values that older rows have stored. It therefore reads whole rows, also with a script. A patch maps only its own.
If a row has values of several types in one new field, the order of precedence is text, date, fraction, integer. Dates get all of their formats. At the limit of
fields, the request fails with 400.

`dynamic_templates` chooses the mapping by `match`, `unmatch`, `path_match`, `path_unmatch`, `match_pattern` and `match_mapping_type`. The first
matching one applies, with `{name}` and `{dynamic_type}` replaced. An unmapped target of its `copy_to` is mapped by the copied value. The document gets 400 if
a target stays unmapped: under `dynamic: false`, or if only the template of another new target names it.
A top-level target other than `text` must be mapped with the template or after it, and be named without `{name}`, unless another field already copies to it.

With an `_index_template`, objects are merged, and the body's `dynamic_templates` replace their namesakes or follow the template's.
What overrides a `_template` replaces its whole `dynamic_templates`, and each top-level property with the same key. `_meta` is merged.

In an index that release 0.2.0 has created, a template's `ip`, `geo_point`, `half_float` and `nested` fields are disabled objects,
which are only stored. The same holds if one of a template's such fields has a parameter or a `copy_to` that its type does not support. The property `_stored_only` marks them in the mapping. Their `copy_to` applies if its target is mapped when the index is created.

A search or change by query that would ignore such values is a 400. Name other fields instead of:

- the field, its parent, its descendants, or a pattern that may cover one, including `*` and the default fields of a query;
- the target of a `copy_to` that does not apply, also that of a dynamic template below a `nested` field.

An index from before 0.2.0 has no markers. Its disabled objects with `type` or `properties` therefore count as stored-only, and so do those from an export or a dynamic template of 0.2.0.
Such a mapping has also lost the `copy_to` of these fields: the targets are refused while a template still names them, and a change by query must not have
`must_not`, `min_score`, `knn`, or `sort` with `max_docs`. If the object is your own, give it `"enabled": false, "dynamic": false` with `PUT _mapping`. Otherwise [rebuild](../docs/mappings.md#change-a-fields-type-or-analyzer) the field with its type, or for `nested` load a new index.
