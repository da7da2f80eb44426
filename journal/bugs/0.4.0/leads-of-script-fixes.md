# Leads of the tester of the fixes to scores and scripts

Commit aa877c15 was compared with OpenSearch 3.5, release 0.3.0 and the build before the fixes, each as separate processes.

## What ran

| Run | Result |
|---|---|
| 260 update scripts; 86 of them also in `_update_by_query` and as scripted upserts; 11 search scripts in 3 positions | `boxed-variable-refuses-parameter`, `change-by-query-iterates-stored-order` |
| 44 updates that store `params` in points, completions, children and dotted keys | No change |
| The largest map of 5 scripts before the limit of work | No change, within 6% |
| 225 scripts written by 0.3.0, 225 through a new node beside 0.3.0, and 225 at version 5. The nodes were killed and started without caches, and 0.3.0 took over from the new node | Every source and version was as acknowledged |
| 770 searches and changes, on 1 and 3 shards, and through both gateways of a mixed cluster | Changed rows and refusals are documented ones, but for the nested prefix below |
| 30 searches with booleans and indexed prefixes on 30,000 rows with patches and deletes | The hits of 0.3.0 |
| Changes by query with zeros, guards and expansions | `change-runs-script-on-excluded-zero`, `change-refuses-unreached-expansions` |
| 1,028 random patterns, in `regexp` with and without flags and in `include` | `regexp-space-matches-form-feed` |
| 400 random searches with guarded scripts, of which 199 fail | The statuses and results of the build before the fixes |
| 99 bulks with patches of points | `point-patch-before-new-field` |
| 8 indexes with years and early times | `repaired-year-beside-early-time` |

## The changed tests

| Test | Judgment |
|---|---|
| `upgrade_accepts_ordinary_scripts` | Weaker. It had a loop that removes its map's keys as an ordinary script with the same result at versions 4 and 5, and now has a loop over a copy. The original is accepted during an upgrade and gets 400 afterward. That is intended and in the changelog, and another test has both results |
| `view_follows_its_collection` | As strict. Its case has moved, and now checks both versions |
| `pages_by_a_large_scaled_sum_have_each_row_once` | Narrower: the prices of 9e16 became 4.6e16, so no sum exceeds 64 bits. That follows from the new 400, which `test_rankings.py` checks for a positive sum. No changed test checks it for the removed negative one |
| `test_open_scripts.py`, `test_open_answers_expressions.py` | The moved cases are as strict or stricter. But all refusals assign a member of `ctx._source` directly, so none covers the assignments that Painless accepts. `test_negative_zero_is_below_zero` deleted and then looked for the row; its replacement requires the 400, but only of `_update_by_query` |
| `test_rankings.py`, `test_filtered_scores.py`, `test_prefix_ranking.py`, `test_mixed_release_searches.py`, `test_old_indexes.py`, `test_early_dates.py`, `test_failing_scripts.py` | As strict or stricter |
| The new case of `\s` in `pattern.rs` | Wrong: it requires a match of U+000C |

## Seen, without a test

- Beside 0.3.0, `dfs_query_then_fetch` with a nested phrase prefix on a field with `index_prefixes` gets 400 "needs cluster version 5" from the new gateway. The old one serves it.
- In 20 of 225 sloppy or prefix phrases on arrays, with gaps of 0, 1 and 100, a row's highlight now differs from one on which OpenSearch and 0.3.0 agree. In the six that were read, all with a gap of 0, a word of a later value is marked in addition.
- `\S{2}[\W1]#*` matches terms, and none in OpenSearch.
- `"index": ""` in an `_msearch` header selects all indexes in OpenSearch, and is a missing index here and in 0.3.0.
- Painless refuses `Long l = 0L`, `Double d = Math.floor(x)` and other assignments of a primitive to a boxed variable, and a removal within `anyMatch` of a key set. They run here, as in 0.3.0.
- A change by query is refused for a row with both `-0.0` and `0.0`, which OpenSearch selects too.

## Not tried

A restore to a time across version 5, the order of maps in `_reindex`, the speed of boolean filters, and faults under load.
