# Bugs

One entry per bug: what found it, how it showed, its cause, the fix and its test. [leads.md](leads.md) has the result of each unconfirmed lead.
An *audit* is a round of exploratory tests of one area on real processes, named after that area. Its scripts are not in the repository.

Together, the fixes before 0.4.0 cost 14% more CPU on one node and 39% on three. A single node's p99 rises by 84 ms for writes and 63 ms for searches, by the medians of
[three alternating runs](../earlier-measurements.md#shared-logs-against-020). The single fixes were not separated in those runs.

## Found in release 0.3.0, or in the fixes for 0.4.0

- [An added node did not end the refusals of full caches](0.4.0/added-node-does-not-relieve-full-caches.md)
- [A repeated move of a write index skips the barrier once a third index has the alias](0.4.0/alias-barrier-with-three-indexes.md)
- [A limited key could enumerate other index names](0.4.0/alias-exclusion-reveals-index-names.md)
- [An alias's filter adds `inner_hits` and highlights](0.4.0/alias-filter-adds-inner-hits.md)
- [Each `knn` clause copied the aliases' filters, outside all budgets](0.4.0/alias-filter-copies-oom.md)
- [Removing an index's aliases by a wildcard fails while an unrelated index is red](0.4.0/alias-wildcard-waits-for-unrelated-index.md)
- [Voters with stopped clocks confirmed stale reads](0.4.0/all-voters-stale-read.md)
- [One bulk's analysis delayed other clients' requests](0.4.0/analysis-delays-other-requests.md)
- [A node refused Azure's connection string for a SAS](0.4.0/azure_sas_connection_string.md)
- [Leads about snapshots, exports and upgrades](0.4.0/backup-leads.md)
- [A reset of the wall clocks to 1970 stops a cluster permanently](0.4.0/backward-steps-overflow-clock.md)
- [A blocked shard stopped the rebuilds of other indexes](0.4.0/blocked-shard-keeps-step-permit.md)
- [A query on a `boolean` ranks differently from OpenSearch](0.4.0/boolean-term-scores-one.md)
- [A script that assigns an integer parameter to a `Double` or `Long` gets 400](0.4.0/boxed-variable-refuses-parameter.md)
- [A bulk with a reservation waits for a stalled standby](0.4.0/bulk-waits-for-standby.md)
- [Cancelling the rebuild that had filled a cache freed nothing](0.4.0/cancelled-rebuild-keeps-cache-full.md)
- [A split after a cancelled one lost acknowledged writes](0.4.0/cancelled-split-loses-writes.md)
- [Case-insensitive ranges blocked the workers of large requests](0.4.0/case-folded-patterns-block-workers.md)
- [With a history, each new field rewrote 17 definitions](0.4.0/catalog-grows-with-history.md)
- [A dynamic template for every field refuses objects](0.4.0/catch-all-template-refuses-objects.md)
- [A change by query deleted rows for a value that OpenSearch refuses or reads as a year](0.4.0/change-by-query-accepts-ambiguous-values.md)
- [A change by query and a scripted upsert iterate an object in another order than Painless](0.4.0/change-by-query-iterates-stored-order.md)
- [A deletion of recent rows deleted a row of 1970](0.4.0/change-by-query-takes-1970-for-year.md)
- [A change by query is refused for a -0.0 in a row that its `min_score` excludes (open)](0.4.0/change-refuses-row-below-min-score.md)
- [A change by query is refused for a `max_expansions` that it does not reach](0.4.0/change-refuses-unreached-expansions.md)
- [A change by query runs its filter's script on the rows that a comparison with 0 excludes](0.4.0/change-runs-script-on-excluded-zero.md)
- [A change by query selected other rows than OpenSearch for `-0.0`, `min_score` and `max_expansions`](0.4.0/change-selects-uncertain-rows.md)
- [Cheap searches starved gets and writes](0.4.0/cheap-searches-starve-gets.md)
- [A child patch aborted every node](0.4.0/child-patch-during-rebuild-crashes-nodes.md)
- [A script lost its patch of a child](0.4.0/child-patch-lost-with-copy-to.md)
- [A wall clock that was ahead at the upgrade released every history](0.4.0/clock-ahead-at-upgrade-deletes-history.md)
- [A wall clock that was briefly ahead released every history](0.4.0/clock-ahead-deletes-history.md)
- [A jump of the monotonic clock expired deletes early](0.4.0/clock-jump-revives-deleted-row.md)
- [One closed index failed a whole `_mget`](0.4.0/closed-index-fails-whole-mget.md)
- [A write that a closed index refused still changed the mapping](0.4.0/closed-index-write-adds-fields.md)
- [Compiled patterns and synonyms counted toward no limit](0.4.0/compiled-analyzers-oom.md)
- [Acknowledged completions exhausted the memory at every start](0.4.0/completion-contexts-crash-loop.md)
- [A completion ignores the position of a leading stop word](0.4.0/completion-drops-leading-gap.md)
- [Paging a `composite` with a date `format` never ended](0.4.0/composite-cursor-repeats.md)
- [Concurrent documents for n-grams exhaust a node's memory before their refusal](0.4.0/concurrent-analysis.md)
- [Concurrent forecasts of scripts exhaust a node's memory](0.4.0/concurrent-forecasts.md)
- [A final conditional of a script split one bucket in two](0.4.0/conditional-splits-terms-bucket.md)
- [One client's default chunks of `search_as_you_type` text get 429](0.4.0/consecutive-chunks-get-429.md)
- [22 statements of the manual of 0.3.0 contradicted others](0.4.0/contradictions-in-the-manual.md)
- [Failed GETs on the coordinator stopped writes for a minute](0.4.0/coordinator-get-failures-stop-writes.md)
- [Deleting a snapshot also deleted its copy in another repository](0.4.0/copied-repository.md)
- [An owner did not upload a table file again that was corrupt in the store](0.4.0/corrupt-file-not-uploaded-again.md)
- [A corrupt table file that a snapshot found raised no alert](0.4.0/corrupt-file-without-alert.md)
- [A corrupt manifest or segment raised no alert, and `_cat` called its shard started](0.4.0/corrupt-object-alert-stays-silent.md)
- [`cross_fields` misses rows whose words are in fields with the same search analyzer](0.4.0/cross-fields-splits-groups.md)
- [`search_after` over an `integer` and a `long` index skips the value 2147483647 (partly open)](0.4.0/cursor-skips-highest-integer.md)
- [`search_after` skipped and repeated rows over several indexes](0.4.0/cursor-skips-rows-across-types.md)
- [`export --skip-red-shards` saves nothing of an index that was restored from a damaged snapshot](0.4.0/damaged-restore-export.md)
- [The Danish stemmer drops the last digit of model numbers](0.4.0/danish-stemmer-drops-digit.md)
- [During an upgrade, an upgraded node reads dates by other rules than its rows (open)](0.4.0/date-parsing-during-upgrade.md)
- [A delayed message with a jump of the cluster clock adds a later write to a restore](0.4.0/delayed-clock-reading.md)
- [A stall of `cluster/state` still used up `gc_deletes`](0.4.0/delayed-confirmation.md)
- [A read that was delayed across a rebuild returned rows without the rebuilt field](0.4.0/delayed-snapshot-loses-rebuilt-field.md)
- [A delete by query on a full cache blocked its own deletes](0.4.0/delete-by-query-blocks-itself-on-full-cache.md)
- [A restart or a split forgets the lease of a bulk's delayed delete](0.4.0/delete-lease-takeover.md)
- [With many shards, a deleted clone kept its source's purged values](0.4.0/deleted-clone-keeps-source-files.md)
- [Deleting an index with a history did not cancel its restore](0.4.0/deleted-index-keeps-restoring.md)
- [A retained deleted index stopped the collection of later ones](0.4.0/deleted-index-never-collected.md)
- [A deleted red index with a history blocks drains, while health and `inspect` show no problem (partly open)](0.4.0/deleted-red-index.md)
- [Deleting a running snapshot left its files in the repository](0.4.0/deleted-snapshot-leaves-files.md)
- [A deleted snapshot returned, or succeeded without its files](0.4.0/deleted-snapshot-returns.md)
- [An index that was deleted right after getting a history was lost](0.4.0/deletion-discards-new-history.md)
- [An index that was deleted during a split could not be restored to a later time](0.4.0/deletion-during-split-refuses-restore.md)
- [A descriptor that the repository refuses to return blocks all deletions](0.4.0/denied-descriptor.md)
- [Files that a repository refuses to return failed every later snapshot](0.4.0/denied-files-fail-snapshots.md)
- [Health omitted a flush or merge whose upload kept failing](0.4.0/denied-upload-keeps-health-green.md)
- [DFS misjudges whether nested text is scored](0.4.0/dfs-misjudges-nested-text.md)
- [`dfs_query_then_fetch` scores expanded words with each shard's statistics](0.4.0/dfs-uses-shard-statistics.md)
- [An empty cache refuses a bulk whose files take under half of it](0.4.0/disk-demand-exceeds-flush.md)
- [At cluster version 3, scripts with dotted keys deleted rows](0.4.0/dotted-default-deletes-row-during-upgrade.md)
- [A drained coordinator won every election on a slow store (partly fixed)](0.4.0/drained-coordinator-wins-on-slow-store.md)
- [The shown `earliest_time` was often outside the history](0.4.0/earliest-time-expires.md)
- [A real time in the first seconds of 1970 refused searches with a year number](0.4.0/early-date-refuses-searches.md)
- [Thousands of indexes cause repeated elections on a starved CPU (open)](0.4.0/elections-with-starved-cpu.md)
- [A wrongly empty listing deleted a history, or all snapshots of a repository](0.4.0/empty-listings.md)
- [A rebuild that enabled an object indexed none of its stored values](0.4.0/enabled-object-misses-rows.md)
- [A search read an excluded index through an alias](0.4.0/exclusion-ignored-with-alias.md)
- [`exists` ignored a stored child, so a deletion removed its row](0.4.0/exists-ignores-stored-child.md)
- [`must_not exists` deleted a row with a long stored value](0.4.0/exists-trusts-partial-multi-field.md)
- [One bulk into `search_as_you_type` or n-grams exhausted the memory at every replay](0.4.0/expanding-bulk-crash-loop.md)
- [An export's column of a `nested` field had only the first child](0.4.0/export-keeps-first-nested-child.md)
- [An export with a row that patches have built cannot be imported into its own cluster (open)](0.4.0/export-row-exceeds-write-limit.md)
- [An ordinary facet got 429 on an idle node](0.4.0/facet-refusal.md)
- [A failed `if_seq_no` hides a bulk's cost, so it is applied in part or exhausts the memory](0.4.0/failed-condition.md)
- [A failed rebuild changed matches and scores](0.4.0/failed-rebuild-changes-matches.md)
- [A failed rebuild kept a deleted row's key and value](0.4.0/failed-rebuild-keeps-deleted-value.md)
- [A shard logged steps without end after a failed rebuild](0.4.0/failed-rebuild-logs-steps-forever.md)
- [A rebuild changed the spelling of dotted keys](0.4.0/failed-rebuild-rewrites-dotted-keys.md)
- [After one search had failed, later sorted searches omitted rows](0.4.0/failed-search-poisons-match-cache.md)
- [Deleting a failed snapshot deleted another cluster's snapshot of that name](0.4.0/failed-snapshot-deletion-removes-other-backup.md)
- [A search ran its script three times on the row that failed it](0.4.0/failing-script-runs-three-times.md)
- [A `boolean` scored 1 under `min_score` in some filters, and within `nested`](0.4.0/filtered-scores.md)
- [A fold during a rebuild into `date` rewrote a year in `_source`](0.4.0/fold-during-rebuild-alters-year.md)
- [A fold during a rebuild dropped rows from the sort index](0.4.0/fold-during-rebuild-drops-sort-index-entry.md)
- [One bulk's forecast stops the bulks of patches of all other indexes](0.4.0/forecast-blocks-other-indexes.md)
- [A bulk waited for its owner only as long as a search](0.4.0/forecast-uses-query-timeout.md)
- [Ordinary calls of three supported frameworks get 400](0.4.0/frameworks-get-400.md)
- [A cache that filled after a rebuild's switch stayed full](0.4.0/full-cache-blocks-second-rebuild-pass.md)
- [With a standby, an oversized bulk made the owner change every 3 s, and deletes got 429](0.4.0/full-caches-swap-owner-and-refuse-deletes.md)
- [The test of a full heap could loop forever](0.4.0/full-heap-test-hangs.md)
- [A fuzzy search of a keyword leaves the exact match off the first page](0.4.0/fuzzy-keyword-omits-exact-match.md)
- [A fuzzy search got 429 on a node at 60% of its memory](0.4.0/fuzzy-refusal.md)
- [Searches exhausted a node's memory between their reads of shards](0.4.0/gateway-memory.md)
- [Health is green without any standby after the loss of two of three nodes](0.4.0/green-without-standby.md)
- [A bulk in flight that enlarges many rows tears a bulk with few scripts per row](0.4.0/growth-of-many-rows.md)
- [`wait_for_nodes` counted a node that had exited](0.4.0/health-counts-stopped-node.md)
- [Health turns yellow for moments long after the loss of two nodes](0.4.0/health-flickers-after-losses.md)
- [The health of every index names another tenant's deleted red index](0.4.0/health-reveals-deleted-index.md)
- [A history kept a purged value for up to twice its retention](0.4.0/history-keeps-value-twice-as-long.md)
- [A history that was acknowledged late in a split had no restore point](0.4.0/history-set-during-split-is-empty.md)
- [Odd markup blocked apply for minutes](0.4.0/html-strip-blocks-apply.md)
- [`hybrid` ranks the rows that a subquery scores 0](0.4.0/hybrid-ranks-unscored-rows.md)
- [With one red shard, an idle shard made the whole history unrestorable](0.4.0/idle-shard-blocks-restore.md)
- [`ignore_malformed` refuses a document with an object in the field](0.4.0/ignore-malformed-refuses-object.md)
- [An export with an `index.mapping.*` setting did not restore](0.4.0/import-ignores-mapping-settings.md)
- [An import made a blank cell match `false`](0.4.0/import-indexes-blank-as-false.md)
- [An interrupted import reverted the rows of its rerun](0.4.0/import-rerun-reverted-after-partition.md)
- [An import rounded lists of amounts to 7 digits](0.4.0/import-rounds-decimal-lists.md)
- [`--max-errors` skipped valid rows that the cluster refused](0.4.0/import-skips-blocked-rows.md)
- [`match` of several words misses rows under a second-level `include_in_parent`](0.4.0/included-text-misses-words.md)
- [A phrase prefix misses rows despite `index_prefixes`](0.4.0/index-prefixes-ignored.md)
- [A phrase prefix with very many completions takes seconds (open)](0.4.0/indexed-prefix-is-quadratic.md)
- [`inner_hits` exhausted a node's memory](0.4.0/inner-hits-oom.md)
- [`inspect` skipped the snapshots of a deleted or split index](0.4.0/inspect-skips-retained-indexes.md)
- [An isolated node kept serving a point in time of a deleted index](0.4.0/isolated-node-serves-deleted-point-in-time.md)
- [`knn_score` scores `cosinesimil` twice as high as OpenSearch 3.5](0.4.0/knn-score-doubles-cosine.md)
- [`knn_score` omits the matches that have no vector](0.4.0/knn-score-omits-rows-without-vector.md)
- [One bulk that exceeded the free space stopped all writes and deletes](0.4.0/large-bulk-exceeds-cache-forever.md)
- [`GET /{index}` shows a limited key the aliases that it does not cover](0.4.0/large-definition-reveals-aliases.md)
- [The last key of the key file could not be revoked](0.4.0/last-removed-key-stays-valid.md)
- [A late PUT of a corrupt chunk gave a false `SUCCESS`](0.4.0/late-corrupt-chunk.md)
- [Late kills repeated the retry of a quarantined index without end](0.4.0/late-kills-repeat-quarantine.md)
- [Three cases of late segments that need an operator (open)](0.4.0/late-segments-need-an-operator.md)
- [Leads of the tester of the fixes to backups](0.4.0/leads-of-backup-fixes.md)
- [Leads of the clients tester](0.4.0/leads-of-clients.md)
- [Leads of the core tester](0.4.0/leads-of-core.md)
- [What the tester of the fixes to scripts, dates and rebuilds ran](0.4.0/leads-of-date-and-rebuild-fixes.md)
- [Leads of the last clients tester](0.4.0/leads-of-last-client-tests.md)
- [Leads of the last core tester](0.4.0/leads-of-last-core-tests.md)
- [Leads of the tester of the last fixes](0.4.0/leads-of-last-fixes.md)
- [Leads of the last operator tester](0.4.0/leads-of-last-operator-tests.md)
- [Leads of the tester of the fixes to bulks and memory](0.4.0/leads-of-memory-fixes.md)
- [Leads of the tester of the memory limits](0.4.0/leads-of-memory-limits.md)
- [Leads of the operator's tools tester](0.4.0/leads-of-operator-tools.md)
- [Leads of the tester of the fixes to deletes, scrolls and confirmations](0.4.0/leads-of-protocol-fixes.md)
- [Leads of the tester of the fixes to rebuilds, restores and health](0.4.0/leads-of-rebuild-fixes.md)
- [Leads of the tester of the fixes to scores and scripts](0.4.0/leads-of-script-fixes.md)
- [Leads of the tester of the fixes to takeovers, deletes and scrolls](0.4.0/leads-of-takeover-fixes.md)
- [A killed gateway's reservation refuses other bulks for 40 s](0.4.0/leaked-reservation.md)
- [A lenient change by query refused a barcode beside an `integer` field](0.4.0/lenient-change-refused.md)
- [Named date formats refuse single digits, and `date` refuses a month (open)](0.4.0/lenient-date-spellings-refused.md)
- [`more_like_this` with a text and several `fields` matches other rows](0.4.0/liked-text-counts-once-per-field.md)
- [After the loss of the coordinator's machine, searches now exceed their bound of 1.5 s (open)](0.4.0/lost-coordinator-delays-searches.md)
- [A lost descriptor blocked the deletion of every other snapshot](0.4.0/lost-descriptor-blocks-deletions.md)
- [A lost link and its marker dropped segments that the shared log still had](0.4.0/lost-link-drops-shared-segments.md)
- [A snapshot whose repository was gone could not be deleted](0.4.0/lost-repository-pins-forever.md)
- [A table file that was lost in a split stopped the writes of all shards](0.4.0/lost-table-blocks-split.md)
- [Text fields, keywords and booleans ignore a change of `index.mapping.ignore_malformed`](0.4.0/malformed-setting-change.md)
- [`index.mapping.ignore_malformed` does not cover text, keywords and booleans (open)](0.4.0/malformed-setting-omits-field-types.md)
- [A map entry that is its own value aborted every node](0.4.0/map-entry-cycle-aborts-nodes.md)
- [`FreshdexMergeLagHigh` fires on a healthy cluster with 16 or more indexes](0.4.0/merge-lag-of-quiet-shard.md)
- [A flush and a snapshot never ended while a manifest was missing](0.4.0/missing-manifest-blocks-flush.md)
- [A shard's move pauses writes for over a second on a store with a limit per key (open)](0.4.0/move-pauses-writes-with-key-limit.md)
- [An old dotted key hid a row's children](0.4.0/nested-children-hidden-by-old-dotted-key.md)
- [`cross_fields` with an `analyzer` over a child's text and keyword is now refused (open)](0.4.0/nested-cross-fields-refused.md)
- [A document cost its children times all mapped nested fields](0.4.0/nested-fields-block-apply.md)
- [`matched_queries` names a clause that only an excluded child matches](0.4.0/nested-name-reports-other-child.md)
- [Deleting a snapshot erased another repository](0.4.0/nested-repository-is-deleted.md)
- [Deleting a snapshot erased a repository below `snapshots/`](0.4.0/nested_repository_deleted.md)
- [A drain or a new standby after one admitted bulk exhausts the receiving node's memory (open)](0.4.0/new-standby-exhausts-memory.md)
- [A completed rebuild got 504 if another one started within 100 ms](0.4.0/next-rebuild-hides-outcome.md)
- [An unchanging patch was an update during a rebuild](0.4.0/noop-patch-updates-during-rebuild.md)
- [A new export of a 0.1.0 cluster did not import into an index with its mapping](0.4.0/old-export-existing-index.md)
- [In an index from before 0.2.0, a search of a `copy_to` target silently misses rows (open)](0.4.0/old-index-misses-copied-address.md)
- [An index of 0.1.0 with `index_phrases` refuses write blocks, analyzers and rebuilds](0.4.0/old-index-refuses-settings.md)
- [An overloaded shard applied bulks in part](0.4.0/overloaded-shard-tears-bulk.md)
- [A small node refuses writes for memory that its data do not use](0.4.0/overwrites-exhaust-heap.md)
- [A burst of overwrites stopped an index's writes permanently](0.4.0/overwrites-fill-disk-forever.md)
- [A page counts as delivered before its forwarding node has sent it](0.4.0/page-reported-before-sent.md)
- [After a partition, health warned of lost writes, and a segment kept deleted rows](0.4.0/partition-leaves-shared-segment-forever.md)
- [A partition and a change of owner shorten `gc_deletes` (open)](0.4.0/partition-shortens-delete-retention.md)
- [A patch stored a row that the mapping refuses](0.4.0/patch-stores-invalid-row.md)
- [A bulk of plain patches is applied in part after scripts have changed its rows' children](0.4.0/patched-children.md)
- [Writes never resumed after paused merges had filled the cache](0.4.0/paused-merges-fill-disk-forever.md)
- [pgsync lost the changes made during a write block](0.4.0/pgsync-loses-changes-during-write-block.md)
- [A restarted pgsync lost deletes](0.4.0/pgsync-restart-loses-deletes.md)
- [The phrase suggester's correction depends on the order of writes](0.4.0/phrase-suggester-samples-rows.md)
- [The results of `percentiles_bucket` and `max_bucket` exhausted a node's memory](0.4.0/pipeline-results-oom.md)
- [A plain bulk of 4.5 MB was applied in part, and elasticdump dropped rows](0.4.0/plain-bulk-applied-in-part.md)
- [A scroll or point in time outlived its index](0.4.0/point-in-time-reads-deleted-index.md)
- [A point in time refuses the documented sort key `_shard_doc`](0.4.0/point-in-time-refuses-shard-doc.md)
- [A bulk's patch of one coordinate gets 429 if a new field follows it](0.4.0/point-patch-before-new-field.md)
- [A patch of one coordinate gets 400 beside a new field](0.4.0/point-patch-refusal.md)
- [A lost object of a pool lost acknowledged writes silently (partly open)](0.4.0/pools-lose-writes.md)
- [A phrase prefix under `index_prefixes` ranked by words outside of the phrase](0.4.0/prefix-ranking.md)
- [A prefix without a token matched nothing in `query_string`](0.4.0/prefix-without-token-matches-nothing.md)
- [After a split, a purge returned 200 and kept the deleted row](0.4.0/purge-after-split-keeps-row.md)
- [During an upgrade, a purge kept a replaced value if another rebuild followed a cancelled one](0.4.0/purge-during-upgrade.md)
- [A purge kept a replaced value after a cancelled rebuild](0.4.0/purge-keeps-retired-value.md)
- [A purge keeps a replaced value if another rebuild follows a cancelled one](0.4.0/purge-skips-retired-value.md)
- [A purge waited silently unless twice its output was free](0.4.0/purge-waits-for-disk-forever.md)
- [opensearch-py's `Document.init()` fails at the second start](0.4.0/python-document-init-fails-on-restart.md)
- [Under a query's `analyzer`, a number counts twice toward the limit of clauses (open)](0.4.0/query-analyzer-counts-twice.md)
- [A query's `analyzer` is ignored for numbers, booleans and addresses](0.4.0/query-analyzer-skips-numbers.md)
- [`query_string` reads `>5 north` and `The*` differently](0.4.0/query-string-differs-from-lucene.md)
- [`minimum_should_match`, `phrase_slop` and `*` of a query string select other rows](0.4.0/query-string-options-select-other-rows.md)
- [A query string with an `analyzer` requires `&` and stop words if it searches a keyword](0.4.0/query-string-requires-stop-word.md)
- [Rare differences of text queries (open)](0.4.0/rare-differences-of-text-queries.md)
- [During an upgrade, a node without the store refused every read and stayed ready](0.4.0/ready-node-refuses-reads-during-upgrade.md)
- [A write during a rebuild mapped fields that contradicted the rebuild's mapping](0.4.0/rebuild-accepts-unfit-write.md)
- [The 403 of a rebuild named another index](0.4.0/rebuild-error-names-index.md)
- [A rebuild into n-grams exhausted a node with many shards](0.4.0/rebuild-into-ngrams-crash-loop.md)
- [The repair of year numbers skipped a rebuilt `date` field](0.4.0/rebuild-keeps-year-millis.md)
- [The end of a rebuild reverted settings that had changed meanwhile](0.4.0/rebuild-lifts-later-write-block.md)
- [The end of a rebuild reverted a later change of the mapping](0.4.0/rebuild-reverts-later-mapping.md)
- [A rebuild reverted a parameter that its changed field only repeated](0.4.0/rebuild-reverts-repeated-parameter.md)
- [A completed rebuild left out a field that was added during its first pass](0.4.0/rebuild-skips-field-added-meanwhile.md)
- [Each rebuild kept its synonyms in memory for good](0.4.0/rebuilds-grow-definition-oom.md)
- [A merge that did not fit made all nodes unhealthy in turn](0.4.0/reclamation-fills-disk-forever.md)
- [`_cat/recovery` listed nothing while a restore copied files](0.4.0/recoveries-omit-restore.md)
- [Bulks to a red index stalled the bulks to healthy indexes](0.4.0/red-index-blocks-other-indexes.md)
- [A default bulk of `search_as_you_type` text gets 413 although it fits](0.4.0/refused-chunk.md)
- [An empty alternative and `\s` of a regular expression match other rows](0.4.0/regexp-differs-from-lucene.md)
- [`\s` of a regular expression matches a form feed](0.4.0/regexp-space-matches-form-feed.md)
- [`_reindex` with `op_type: create` deleted an existing row](0.4.0/reindex-create-deletes-existing-row.md)
- [`_reindex` into n-grams failed on its own batch size](0.4.0/reindex-exceeds-bulk-analysis-limit.md)
- [`_reindex` with external versions let a script delete rows](0.4.0/reindex-external-version-deletes-row.md)
- [A replaced coordinator confirmed a segment in the place of a lost seal](0.4.0/rejected-coordinator-loses-write.md)
- [A node kept a token that the store rejected](0.4.0/rejected_token_not_renewed.md)
- [A clock that was behind added later writes to a restore of a history from 0.3.0](0.4.0/released-clock-readings.md)
- [A row with a year and a time in the first 10 seconds of 1970 refuses searches for good](0.4.0/repaired-year-beside-early-time.md)
- [A repeated change of an alias did not wait for its former write index](0.4.0/repeated-alias-change-skips-barrier.md)
- [A repeated removal of an alias got 404 before earlier writes had committed](0.4.0/repeated-alias-removal-skips-barrier.md)
- [During an upgrade, a repeated deletion removes another cluster's snapshot](0.4.0/repeated-deletion-during-upgrade.md)
- [A takeover's replay exhausts the memory beside a point in time (open)](0.4.0/replay-beside-point-in-time.md)
- [A lost replay point keeps `export --skip-red-shards` from saving the intact shards (open)](0.4.0/replay-point-blocks-export.md)
- [A cluster with another list of endpoints deleted objects of a shared repository](0.4.0/repository-endpoints.md)
- [A backup went into the cluster's own bucket](0.4.0/repository_ignores_bucket.md)
- [`knn` in `rescore` ignores the alias's filter](0.4.0/rescore-knn-ignores-alias-filter.md)
- [Each restart postpones the cluster version by 10 minutes after an old node has left (open)](0.4.0/restart-delays-cluster-version.md)
- [A restarted node replays its own shards without a reservation, and exhausts its memory](0.4.0/restart-replay-exhausts-memory.md)
- [A wall clock that had been behind made a restore include later writes](0.4.0/restore-after-clock-correction.md)
- [A restore during an upgrade made the catalog unreadable for the old nodes](0.4.0/restore-during-upgrade.md)
- [A restore to a time returned an earlier index of that name](0.4.0/restore-gets-earlier-index.md)
- [A restore to a time got a later mapping and later settings](0.4.0/restore-gets-later-definition.md)
- [A restore to a time had a later write of a node that had missed an election](0.4.0/restore-has-write-of-isolated-node.md)
- [A restore to a time returns a deleted index whose name is an alias at that time](0.4.0/restore-of-alias-name.md)
- [Restoring 500 small indexes put the node into a crash loop](0.4.0/restore-of-many-indexes-oom.md)
- [A restored shard never left a node that could not open it](0.4.0/restore-on-small-cache.md)
- [A restore and the deletion of its snapshot both succeeded](0.4.0/restore-races-snapshot-deletion.md)
- [A restore to a time ignored the node's memory](0.4.0/restore-replay-exceeds-memory.md)
- [A restore to a time filled the cache](0.4.0/restore-replay-fills-cache.md)
- [A restore succeeded with a shard that could not open](0.4.0/restore-succeeds-without-shard.md)
- [A restore to the start of a history stayed red for an index from a cluster whose clock was ahead](0.4.0/restore-to-earliest-time-stays-red.md)
- [A restore to a time in an outage has later writes if the next coordinator's clock was far behind](0.4.0/restore-to-outage-has-writes-of-slow-clock.md)
- [After a clock was ahead, a restore to a time in an outage omits acknowledged writes](0.4.0/restore-to-outage-omits-writes.md)
- [A restore to a time in an outage omits writes if a clock that was ahead had shown that time](0.4.0/restore-to-outage-uses-fast-clock.md)
- [A restore waited for the merge backlog of its source](0.4.0/restore-waits-for-merge-backlog.md)
- [A restored index completed its source's rebuild](0.4.0/restored-index-completes-cancelled-rebuild.md)
- [A restored index opens late after random faults (open)](0.4.0/restored-index-opens-late.md)
- [A resumed snapshot reported SUCCESS with a corrupt chunk](0.4.0/resumed-copy.md)
- [A late flush made the last state of a deleted index unrestorable](0.4.0/retired-history.md)
- [A cache that returns after a takeover reports no loss (open)](0.4.0/returning-cache-reports-no-loss.md)
- [Bulks of counters starve a large write of their row](0.4.0/row-conflict-starves-write.md)
- [Searches of rows with many values ignored their deadline](0.4.0/row-work-ignores-deadline.md)
- [Rows changed after a task's id had become a 404](0.4.0/rows-change-after-task-is-missing.md)
- [`helpers.scan` returned 200 of 600 rows after a pause](0.4.0/scan-ends-early-after-pause.md)
- [A small bulk of appending scripts exhausted the memory at every replay](0.4.0/script-append-bulk-crash-loop.md)
- [An aggregation's script is slow for rows that return long lists (open)](0.4.0/script-batch-reruns.md)
- [An invalid script of 1 KB blocked an HTTP thread](0.4.0/script-cast-parse-hangs-node.md)
- [Scripts stored other values than Painless for subnormal numbers and surrogate halves](0.4.0/script-extreme-values-differ.md)
- [A script filter of `function_score` lost the best hits](0.4.0/script-filter-drops-best-hits.md)
- [Supported script methods returned other values than Painless](0.4.0/script-library-differs-from-painless.md)
- [A removed map entry lost its value](0.4.0/script-map-entry-loses-value.md)
- [A script's maps had another order than in Painless, and some failing scripts ran](0.4.0/script-maps-differ-from-painless.md)
- [During an upgrade, an upgraded node stores a script's result in the former order of a map (open)](0.4.0/script-order-during-upgrade.md)
- [Capitalizing a title destroyed a leading emoji](0.4.0/script-replaces-surrogate-half.md)
- [An aggregation's script values exhaust a node of 2 GiB again](0.4.0/script-values-exhaust-memory.md)
- [A scroll gets 400 while its alias has two indexes (open)](0.4.0/scroll-refuses-alias-of-two-indexes.md)
- [A shard still seals beside a flush that proves a loss, if the flushed shard keeps its replay point (open)](0.4.0/seal-beside-lost-outcome.md)
- [A shard seals its log although another shard's flush proves a loss, and the repair fails (partly open)](0.4.0/seal-ignores-flushed-sibling.md)
- [`search_after` skipped rows if the sort field's type differed](0.4.0/search-after-mixed-types.md)
- [`FreshdexSearchLatencyHigh` fires on every healthy cluster with default flags](0.4.0/search-alert-always-fires.md)
- [Concurrent bulks into `search_as_you_type` exhausted the memory](0.4.0/search-as-you-type-load-oom.md)
- [Leads about searches](0.4.0/search-leads.md)
- [The scripts of one search exhausted a node's memory](0.4.0/search-script-memory-oom.md)
- [Health stayed green beside a segment that had returned just after the seal](0.4.0/segment-returns-within-five-seconds.md)
- [The response of `GET /_settings` counted toward no budget](0.4.0/settings-response-oom.md)
- [A search of many indexes ignored its timeout](0.4.0/several-indexes-ignore-deadline.md)
- [A search of many indexes kept one parsed request per index](0.4.0/several-indexes-oom.md)
- [A bulk of large n-gram documents exhausted a node with many shards](0.4.0/sharded-ngram-bulk-crash-loop.md)
- [Creating an index got 504 while another index of its alias could not commit](0.4.0/shared-alias-waits-for-red-index.md)
- [A guarded script failed on a row that does not match](0.4.0/shared-facet-script-loses-guard.md)
- [A shared log kept deleted rows for up to a day on a node with many replicas](0.4.0/shared-log-keeps-deleted-rows.md)
- [A snapshot of an upgraded cluster stopped the backups of a cluster of 0.3.0](0.4.0/shared-repository-of-two-releases.md)
- [Threads that share a scroll got the same pages](0.4.0/shared-scroll.md)
- [With a short `gc_deletes`, a bulk for two indexes gets 504 without a fault](0.4.0/short-delete-retention.md)
- [`more_like_this` ranks common keywords above a rare one](0.4.0/similar-rows-ignore-rare-keywords.md)
- [`more_like_this` on tags reads all tags of the shard once per selected term (open)](0.4.0/similar-tags-scan-rows.md)
- [`export --skip-red-shards` saved nothing unless the damage was a missing table file (partly open)](0.4.0/skip-red-shards-exports-nothing.md)
- [A phrase with a slop and a repeated word exhausted a node's memory](0.4.0/sloppy-phrase-oom.md)
- [Slow deletes extend `gc_deletes` by more than half](0.4.0/slow-deletes-extend-retention.md)
- [Shards still move 15 s after a fault on a store with a limit per key (open)](0.4.0/slow-rebalancing-with-key-limit.md)
- [A few errors make a restore from a slow repository start over repeatedly](0.4.0/slow-repository.md)
- [A full cache kept its standbys although other nodes had the space](0.4.0/small-cache-keeps-standbys.md)
- [Small differences that the clients tester saw](0.4.0/small-differences-of-clients.md)
- [Seven small wrong answers](0.4.0/small-wrong-answers.md)
- [A snapshot or a restore never ends while a running owner cannot flush](0.4.0/snapshot-beside-lost-manifest.md)
- [A snapshot could not be deleted right after its restore](0.4.0/snapshot-deletion-refused-after-restore.md)
- [Two brief errors that were two minutes apart failed a long snapshot](0.4.0/snapshot-failure-timer.md)
- [A snapshot succeeded with a file that the repository had lost](0.4.0/snapshot-reuses-lost-file.md)
- [A snapshot was repeated while rebuilds started and ended](0.4.0/snapshot-waits-for-rebuilds.md)
- [The deletion of a snapshot never returned if the repository denied deletions](0.4.0/snapshot_deletion_hangs.md)
- [A snapshot never ended if its repository denied PUTs](0.4.0/snapshot_denied_put_hangs.md)
- [A chunk that started like an HTML tag was unreadable on SeaweedFS](0.4.0/sniffed_content_type.md)
- [A sort by `sum` treated all sums above 2^63 as equal](0.4.0/sort-by-sum-saturates.md)
- [A bulk of scalar patches is applied in part under a multi-valued sort index](0.4.0/sort-index-tears-bulk.md)
- [Two sorts over several indexes get 400](0.4.0/sorts-over-several-indexes-get-400.md)
- [A script that iterates over `ctx._source` stores another value than Painless (partly fixed)](0.4.0/source-order-changes-result.md)
- [The recovery of a full cache left its shard red](0.4.0/space-recovery-leaves-shard-red.md)
- [With a limit per key, a split with a merge backlog refused writes for over 10 s](0.4.0/split-refuses-writes-with-key-limit.md)
- [A scroll skipped a page after a store stall](0.4.0/stalled-scroll-skips-page.md)
- [A standby below half the write rate stays behind (open)](0.4.0/standby-below-half-the-write-rate.md)
- [A standby needed twice its shard's space, and never recovered](0.4.0/standby-cannot-adopt-merge.md)
- [A starved coordinator is replaced during a large mapping change (open)](0.4.0/starved-coordinator-fails-mapping-change.md)
- [An owner that starved while it installed a manifest kept its shard](0.4.0/starved-installation-keeps-owner.md)
- [Four faults of the status page](0.4.0/status-page-misleads.md)
- [A step backward of the wall clock hid a stop of the monotonic clock](0.4.0/step-backward-hides-stop.md)
- [500 snapshots in the store prevented every backup and clone](0.4.0/store-snapshots-prevent-backups.md)
- [A store stall used up `gc_deletes`](0.4.0/store-stall-expires-delete.md)
- [Leads of the stress tester](0.4.0/stress-leads.md)
- [Health stays green while no flush can be uploaded](0.4.0/stuck-flush-keeps-health-green.md)
- [Suggesters and `more_like_this` miss the values of nested children](0.4.0/suggesters-miss-nested-values.md)
- [A takeover after one admitted bulk exhausts the new owner's memory](0.4.0/takeover-exhausts-memory.md)
- [A template silently drops `norms: false`](0.4.0/template-drops-norms.md)
- [A failed creation showed a limited key the aliases of a template](0.4.0/template-error-names-foreign-alias.md)
- [A limited key cancelled the operator's rebuild](0.4.0/tenant-cancels-operator-rebuild.md)
- [A limited key was refused its own index and alias](0.4.0/tenant-key-refused-own-index.md)
- [Leads of the clients, core and operator's tools testers](0.4.0/tester-leads.md)
- [`top_hits` ignores `rescore`](0.4.0/top-hits-ignores-rescore.md)
- [A standby that trails passes for one in sync, and a lost segment tears a bulk (partly open)](0.4.0/trailing-standby-tears-bulk.md)
- [The tries of fuzzy words and the codes of filtered `knn` counted toward no limit](0.4.0/tries-and-codes-count-toward-no-limit.md)
- [A bulk of unique terms exhausts a node's memory, again at its replay](0.4.0/unique-terms.md)
- [Which events no node can prevent](0.4.0/unpreventable-events.md)
- [One bulk still blocks a small cache, and then even deletes get 429](0.4.0/unreserved-space.md)
- [A restore omitted the writes between a clock's correction and an outage](0.4.0/unstored-clock-correction.md)
- [`_update_by_query` cannot replace a `geo_point` or `completion` object](0.4.0/update-by-query-refuses-point-object.md)
- [During an upgrade, four kinds of scripts stored another value than Painless](0.4.0/upgrade-guard-accepts-differing-scripts.md)
- [An unfinished upgrade accepted scripts that it ran wrongly](0.4.0/upgrade-guard-misses-scripts.md)
- [During an upgrade, a script that copies a map of `params` got 400](0.4.0/upgrade-guard-refusal.md)
- [After the upgrade, a search for a year as a number missed the rows that 0.3.0 found](0.4.0/upgrade-hides-year-number-rows.md)
- [Dates that 0.3.0 has ignored or read differently stay wrong after the upgrade](0.4.0/upgrade-keeps-old-date-readings.md)
- [After an upgrade from cluster version 2, untouched rows start to match (open)](0.4.0/upgrade-repair-changes-matches.md)
- [Two repairs in the changelog repaired nothing](0.4.0/upgrade-repairs-without-effect.md)
- [During an upgrade, a scan ends early again after a short pause](0.4.0/upgrade-scroll-skips-page.md)
- [`PUT /w*/_settings` got 404 beside the deletion of one index](0.4.0/wildcard-change-fails-beside-deletion.md)
- [Wildcards selected closed indexes](0.4.0/wildcard-changes-closed-indexes.md)
- [Writes committed after a change of the definition had returned](0.4.0/write-commits-after-block-returns.md)
- [A write in flight makes a bulk exceed its forecast, so it is applied in part (partly open)](0.4.0/write-in-flight-tears-bulk.md)
- [A year as a JSON number deleted the wrong rows](0.4.0/year-number-deletes-all-rows.md)
- [A bound in the first hour of 1970 deleted rows with a year number](0.4.0/year-rows-deleted-with-epoch-bound.md)

## Lost or altered data

- [A replacement of a large row kept the text index entries of its last patch](loss-01-replacement-keeps-patched-text.md)
- [A redirected PUT counted as stored](loss-02-redirected-put.md)
- [A fold removed a keyword from the source after `ignore_above` was raised](loss-03-fold-drops-keyword.md)
- [A dotted key from before its mapping replaced a newer value, or kept matching](loss-04-old-dotted-keys.md)
- [A script that assigned `ctx._source` erased the row's values](loss-05-source-assignment.md)
- [A committed write was repeated or refused once its index was deleted](loss-06-write-repeated-after-deletion.md)
- [A bulk refused an item and applied a later one of the same key](loss-07-refusal-reorders-key.md)
- [An alias swap committed a bulk's items for one index as two batches](loss-08-bulk-torn-by-alias-swap.md)
- [A bulk got 400 after its items for another index had committed](loss-09-bulk-400-after-commit.md)
- [A change by query ignored `sort: _score`, and deleted other rows](loss-10-by-query-score-sort.md)
- [A node on a cloned cache disk became a second coordinator](loss-11-cloned-cache.md)
- [A stopped or jumping clock caused stale reads on any node](loss-12-stopped-clock.md)
- [`_mget` saw half a batch through an alias and its index's name](loss-13-mget-two-names.md)
- [A script could write a dotted key, but not read or remove it](loss-14-script-dotted-key.md)
- [A script's `? :` did not promote its branches](loss-15-conditional-promotion.md)
- [Queries read altered cache bytes, and changes by query and exports made them permanent](loss-16-altered-cache.md)
- [WAL segments that were put back in ascending order were lost](loss-17-restore-order.md)
- [The owner of an idle shard neither repaired nor reported a lost table file](loss-18-idle-shard-lost-file.md)

## Wrong answers

- [A repeated change of a mapping returned before every node used it](answer-01-repeated-mapping.md)
- [A value that was never written decided a new field's type](answer-02-unwritten-value-maps-field.md)
- [A task continued after it was reported as not running](answer-03-task-404-while-running.md)
- [A stopping node dropped a running change by query](answer-04-by-query-unanswered-on-drain.md)
- [A drain of another node ended a change by query with 404](answer-05-by-query-404-after-changes.md)
- [`time_zone: "GMT+8"` was read as UTC-8](answer-06-time-zone-sign.md)
- [An empty operand matched `false`, and an empty field name matched nothing](answer-07-empty-operand.md)
- [A delete with an external version did not create its templated index](answer-08-versioned-delete-creates-no-index.md)
- [An exclusion in a list of indexes was ignored](answer-09-index-exclusion.md)
- [`_update_by_query` did not map values that preceded `dynamic: true`](answer-10-dynamic-true-skips-old-values.md)
- [`docvalue_fields` ignored `_id`](answer-11-docvalue-metadata.md)
- [A deleted row made `field_value_factor` fail a valid search](answer-12-deleted-row-fails-search.md)
- [A `scaled_float` histogram disagreed with the range queries of its edges](answer-13-scaled-histogram-edges.md)
- [`date_histogram` misread `missing` and `extended_bounds`](answer-14-date-histogram-dates.md)
- [`"42 "` was mapped as a date, and a date template with a `format` refused dates](answer-15-date-detection.md)
- [Eight unlisted differences from OpenSearch in searches](answer-16-small-differences.md)
- [Pages of one `knn` query repeated and skipped rows](answer-17-knn-pages.md)
- [A repeated first scroll request skips the last page](answer-18-scroll-retry-skips-last-page.md)
- [A draining node reset a pipelining client within a response](answer-19-pipelined-response-reset.md)
- [An overflowing score made a scroll's second page a 500](answer-20-overflowing-score.md)

## Tools

- [A partitioned pandas data set got wrong ids](tool-01-pandas-range-index.md)
- [Backups failed the limits on new mappings](tool-02-existing-definitions.md)
- [The restore of a grown mapping could not be resumed](tool-03-resumed-restore.md)
- [A backup with a flipped bit restored wrong rows](tool-04-export-checksum.md)
- [A restore took a template's alias, fields and settings](tool-05-restore-applies-template.md)
- [No export with `gc_deletes` of 50 days or more](tool-06-long-durations.md)
- [A restore altered rows that precede a mapping change](tool-07-restore-alters-rows.md)
- [`_version` passed 2^63-1 after a plain write](tool-07-version-overflow.md)
- [A backup of a 0.1.0 cluster restored with unsearchable dates](tool-08-export-of-older-cluster.md)
- [A store that 0.1.0 opens stayed red after the upgrade](tool-09-upgrade-unclaimed-shard.md)
- [After a full stop, the cluster version rose without the last old node](tool-10-version-rises-early.md)
- [`inspect` reported lost objects in an intact store](tool-11-inspect-false-alarm.md)
- [pgsync with the documented settings exited at a delete](tool-12-pgsync-settings.md)
- [The health of an alias was red](tool-13-health-of-alias.md)
- [Health was red during a planned change of owner](tool-14-health-red-during-join.md)
- [The status page called idle nodes unable to reach the store](tool-15-idle-status-page.md)
- [An index with default settings turned green when it lost its last standby](tool-16-green-without-standby.md)
- [A long `--flush-interval` extended the deadline for deleted data](tool-17-purge-waits-for-flush.md)
- [Import refused ordinary files, or stopped despite `--max-errors`](tool-18-import-of-ordinary-files.md)
- [The status page showed failed writes, unknown sizes and cut names as facts](tool-19-status-page-figures.md)

## Outages

- [A drained coordinator won every election against unhealthy nodes](outage-01-drained-coordinator-livelock.md)
- [An isolated node succeeded a draining coordinator and evicted the majority](outage-02-isolated-node-after-drain.md)
- [After the loss of a node, new snapshots lacked shards](outage-03-pin-overwritten.md)
- [Two clean stops during a replay quarantined a healthy index](outage-04-quarantine-by-sigterm.md)
- [A takeover by a node that cannot read the store never ended](outage-05-takeover-without-reads.md)
- [A shard stayed red on the one node without cache space](outage-06-owner-without-space.md)
- [A new shard's first owner was never replaced](outage-07-failed-first-owner.md)
- [A path that dropped full-size packets stopped all writes](outage-08-large-packet-loss.md)
- [A store with random delays made all nodes unready](outage-09-slow-store-unready-nodes.md)
- [The loss of one of several store endpoints stopped all searches](outage-10-one-endpoint-outage.md)
- [A stalled reader of the log stopped the node](outage-11-blocked-log-pipe.md)
- [Changes of mappings and aliases waited while a split loaded](outage-12-split-blocks-catalog-changes.md)
- [A field that is added during a split makes writes wait for a reload of the children](outage-13-field-added-during-split.md)
- [A split of an index with 490 string fields stops writes for 10 s](outage-14-wide-mapping-split.md)
- [A large bulk never committed while another client added fields](outage-15-bulk-starved-by-new-fields.md)
- [A node did not recover from an emptied cache directory](outage-16-emptied-cache-directory.md)
- [A node that started while the store throttled exited with a wrong diagnosis](outage-17-throttled-start.md)
- [With merges paused, a forced purge of a split index does not return](outage-18-purge-after-split.md)
- [Shards lacked a standby for up to 96 s after repeated faults](outage-19-relapse-recovery.md)
- [Aborted batches were logged again every 10 ms](outage-20-retry-without-backoff.md)
- [Runs at the peak exceeded the availability bounds (partly fixed)](outage-21-bounds-under-load.md)

## Limits

- [A `_source` filter hung apply, and blocked or killed a node in a get](limit-01-source-filter-cost.md)
- [A wide mapping exhausts every node's memory at every start](limit-02-wide-mapping-memory.md)
- [A flush exhausts the memory at every start](limit-03-flush-memory.md)
- [An index that does not fit in memory takes down a node's other indexes at every start](limit-03-memory-quarantine.md)
- [Alternating patches and scripts of a large row blocked apply for minutes](limit-04-alternating-patches-and-scripts.md)
- [One document with many `copy_to` targets crashed every replica](limit-05-copy-to-amplification.md)
- [One search killed a node, because its response was built outside every budget](limit-06-response-memory.md)
- [The intermediate state of one search killed a node](limit-07-search-state.md)
- [The JSON trees of `pretty`, `filter_path` and request bodies killed a node](limit-08-json-trees.md)
- [Open scrolls, their pages and other unsent responses were outside the budgets](limit-09-scrolls-and-unsent-responses.md)
- [Adding thousands of fields caused elections](limit-10-mapping-change-stalls-coordinator.md)
- [Highlighting ignored `timeout`, and blocked other clients](limit-11-highlight-deadline.md)
- [A `write` key bypassed the mapping with the parameters of a restore](limit-12-restore-parameters.md)
- [Waits kept their connection slots after the client had gone](limit-13-abandoned-waits.md)

## Loosened tests

- [A simulation had its memtable limit tripled](test-02-standby-without-downloads.md)
- [The directed simulations ran without packs](test-03-directed-simulations-without-packs.md)
- [The simulation retried `IndexNotFound` without a limit, and accepted leaked quantizers](test-04-weakened-simulation-checks.md)
- [The range aggregation's edge cases skipped `integer`](test-05-integer-range-edges.md)
- [A contained panic failed no simulation](test-06-contained-panics.md)
- [A seeded defect was missed, and three tests covered less than in `dd3df4c`](test-07-missed-defect-and-narrowed-tests.md)

## Later finds

- [A write that its client had abandoned replaced that client's later writes](new-abandoned-write.md)
- [A shard stayed red after MinIO had overwritten a seal](new-aborted-put-overwrites-seal.md)
- [A running owner kept its part of a batch that two logs had lost](new-accepted-loss-tears-batch.md)
- [After any added field, the next patch of each large row rewrote all of it](new-added-field-rewrites-large-rows.md)
- [A coordinator that is paused together with all its voters answers stale reads](new-all-voters-stale-read.md)
- [A flipped row id in a file of vectors made a change by query delete another row](new-altered-vector-row-id.md)
- [After an upgrade, a returned segment at a split parent's seal marker is deleted](new-ancestor-end-overrides-marker.md)
- [The first takeover after an upgrade lists each ancestor's log while writes wait](new-ancestor-lists-delay-takeover.md)
- [Balancing moved a shard back and forth twice a second, and writes failed](new-balancing-reopens-standby.md)
- [Balancing left shards on a node that could not write to their index](new-balancing-to-unwritable-node.md)
- [On a single node, a bulk waited for one store GET per alias](new-bulk-confirms-each-alias.md)
- [A bulk item is parsed with a field that a later item adds](new-bulk-item-sees-later-field.md)
- [Over a slow peer link, a large bulk was aborted at every attempt](new-bulk-never-commits-slow-link.md)
- [A large bulk for several indexes got 503 on a slow link](new-bulk-of-several-indexes-unstaged.md)
- [A bulk read its rows again until a 503 while other clients deleted them](new-bulk-repeats-read.md)
- [A script in a bulk got 400 for a new field that the prediction missed](new-bulk-script-branch-hides-field.md)
- [A bulk's script reported `noop` where it fails alone](new-bulk-script-fails-or-skips.md)
- [A bulk with an unmapped field saw half of another batch](new-bulk-sees-half-batch.md)
- [Busy disks on the other nodes hid a standby's slow disk](new-busy-disks-hide-slow-standby.md)
- [An update by query mapped text as a date](new-by-query-date-decides.md)
- [A change by query ignored the order of `sort: _doc`](new-by-query-doc-order.md)
- [A scripted `_update_by_query` erased an old dotted key](new-by-query-erases-dotted-key.md)
- [An update by query ignores an empty object for a dotted key of an unmapped object](new-by-query-ignores-empty-object.md)
- [A scripted `_update_by_query` mishandled rows with unmapped dotted keys](new-by-query-second-run.md)
- [A change by query took `size` for `max_docs`](new-by-query-size-is-limit.md)
- [An update by query silently left a member unmapped](new-by-query-skips-whole-member.md)
- [The search for lost dotted keys exceeds a script's work limit](new-cancelled-key-exceeds-work-limit.md)
- [A write with a new field waited for a whole store outage](new-catalog-change-without-timeout.md)
- [Changes of aliases or fields starved a change of settings](new-catalog-changes-starve-settings.md)
- [Copies of a large catalog saturated the coordinator's links](new-catalog-resends.md)
- [A valid update got a version conflict when its row changed before a new field (partly open)](new-changed-row-gets-conflict.md)
- [Each child of a split downloaded a damaged cache file for itself](new-children-download-damaged-parent.md)
- [After a cache loss, each child of a split downloaded its whole parent](new-children-download-parent.md)
- [Concurrent staged writes delayed each other without a timeout](new-concurrent-uploads-starve.md)
- [Conditional scripts on large rows give a later item of their bulk 429](new-conditional-scripts-refuse-new-field.md)
- [Twelve statements of the manual contradicted others](new-contradictions-in-the-manual.md)
- [A dotted assignment was lost when the script then copied its map](new-copied-map-keeps-old-value.md)
- [A template's first `copy_to` was refused for some targets](new-copy-target-not-reserved.md)
- [A new `copy_to` target indexed its document's 9.99 as 9](new-copy-target-truncates-fraction.md)
- [`cross_fields` with `zero_terms_query: all` ignored the field's boost](new-cross-fields-zero-terms-boost.md)
- [A deep stored-only field blocked new fields during an upgrade](new-deep-marker-blocks-old-coordinator.md)
- [A delayed first scroll id skipped a later page](new-delayed-scroll-request.md)
- [`freshdex dev` sometimes failed with "Address already in use"](new-dev-port-race.md)
- [A dotted field before its disabled parent kept a mapping from growing](new-disabled-parent-blocks-new-fields.md)
- [A seal of release 0.1.0 falsely proved a loss](new-distant-version-1-seal.md)
- [`docvalue_fields` returns the value of a field that its row has not entered](new-doc-value-of-added-field.md)
- [Documents at the limits of size and depth failed](new-documents-at-their-limits.md)
- [A script's dotted key also changed another member with the same object](new-dotted-key-alters-shared-object.md)
- [An old dotted key within an array outlived a patch](new-dotted-key-in-array-keeps-matching.md)
- [Dotted keys lost values in copies of the source and across spellings](new-dotted-key-in-copied-source.md)
- [`putAll` and comparisons of maps missed dotted keys (`size` is open)](new-dotted-key-in-put-all.md)
- [A script that read an object of a new dotted key mapped the type of its other branch](new-dotted-key-maps-wrong-type.md)
- [Three valid scripts with dotted keys were refused](new-dotted-key-needless-refusals.md)
- [A dotted assignment got 400 beside a large list of `params`, or below `[]`](new-dotted-key-refusals.md)
- [A patch with a dotted key erased an array of objects](new-dotted-patch-erases-array.md)
- [A dotted key read an object that the script had replaced](new-dotted-read-of-replaced-object.md)
- [During an upgrade, a valid script on a dotted key gets 409](new-dotted-script-refused-during-upgrade.md)
- [A drain fails writes while all PUTs take seconds (open)](new-drain-on-slow-store-fails-writes.md)
- [A drain handed a shard to a node that could not write to its index](new-drain-target-cannot-write-index.md)
- [A drain timeout beside a slow node stops the searches of all indexes (open)](new-drain-timeout-stops-searches.md)
- [A drain to a standby that cannot read the store stops writes](new-drain-to-blocked-standby.md)
- [A drain handed a shard to a standby that then had to load it again](new-drain-to-outdated-standby.md)
- [A drain waited for a target that had lost the store](new-drain-to-storeless-target.md)
- [A drain waited two minutes for a change by query that had ended during a partition](new-drain-waits-for-ended-task.md)
- [A drain waited for the change by query of a killed node](new-drain-waits-for-killed-task.md)
- [Three failures of the drain simulation outside its committed seeds](new-drain-wide-seeds.md)
- [A draining node that was removed could not return, which failed changes by query](new-draining-node-cannot-rejoin.md)
- [No budget counted the rows that dry runs compute](new-dry-run-memory.md)
- [After a script that names no member, an upsert of the same bulk got 409 or mapped its unused `doc`](new-dry-run-skips-memberless-script.md)
- [`replication.type` was refused, and `filter_path` ignored an escaped dot](new-dump-setting-and-escaped-dot.md)
- [Dynamic mapping refuses some documents that OpenSearch accepts (partly unsupported)](new-dynamic-mapping-refuses-documents.md)
- [A large dynamic template let one document exhaust a node's memory](new-dynamic-template-exhausts-memory.md)
- [A node stayed unhealthy for 24 s after overlapping faults on most nodes](new-early-recovery-counts-as-relapse.md)
- [A wrongly empty listing ended the repair of a shard without a flush](new-empty-listing-ends-repair.md)
- [A store that briefly hid its objects left shards red until an operator acted](new-empty-listing-needs-operator.md)
- [A catalog change was applied twice after a thousand other requests](new-evicted-change-token.md)
- [A slow owner keeps a shard whose standby is excluded](new-excluded-standby-keeps-slow-owner.md)
- [An export widened the mode of the file that it replaced](new-export-output-file.md)
- [During an upgrade, a valid upsert got a version conflict](new-false-conflict-during-upgrade.md)
- [A passing store fault can require a confirmed repair](new-false-repair-marker.md)
- [A fault ended a change by query or an export with 500 (open for changes that are not idempotent)](new-fault-ends-change-with-500.md)
- [On a slow store, replacing an owner takes longer than its final flush](new-final-flush-takeover-is-slower.md)
- [Flushes kept a node from proving the loss of a log's end](new-flushes-delay-log-positions.md)
- [A forwarded 429 or 503 had no `Retry-After`](new-forwarded-refusal-lacks-retry-after.md)
- [Searches for frequent words timed out on a node that `dd3df4c` could serve](new-frequent-words-saturate-node.md)
- [Pages by `from` in the default order overlap across a flush](new-from-pages-across-flush.md)
- [Four edge cases of fuzzy matches and highlights](new-fuzzy-and-highlight-edge-cases.md)
- [A mapped update of a concurrently created row got 409](new-guarded-update-conflicts.md)
- [Health was briefly red while the coordinator drained](new-health-red-in-coordinator-drain.md)
- [Hedges kept a store with a limited request rate saturated](new-hedges-saturate-store.md)
- [`--help` printed a key in `FRESHDEX_URL`](new-help-shows-key.md)
- [A highlight covered all tokens of a word of over 255 characters](new-highlight-of-split-word.md)
- [A minority kept the lease although a larger group had challenged it](new-ignored-challenges.md)
- [An id in exponent notation added a row instead of replacing one](new-import-exponent-id.md)
- [An all-null Parquet column changed a field's proposed type](new-import-null-column-type.md)
- [Import proposed mappings that the server refuses](new-import-refuses-own-proposal.md)
- [An import over a slow link stopped with 408](new-import-slow-uplink.md)
- [The failing WAL uploads of one index stopped the writes of all indexes](new-index-holds-all-permits.md)
- [A write gets 504 when a partitioned coordinator flushes its shard](new-isolated-flush-fails-write.md)
- [The default values of Java's high-level client were refused](new-java-default-requests.md)
- [Two ordinary kills quarantined an index that its node was serving](new-kills-quarantine-serving-index.md)
- [One large bulk on a slow store link made each node unhealthy in turn](new-large-bulk-makes-nodes-unhealthy.md)
- [Concurrent searches with 10,000 hits exceeded the node's memory](new-large-size-exceeds-memory.md)
- [An idle node refused concurrent searches with `size: 10000` and one hit each](new-large-size-refuses-searches.md)
- [An ordinary kill long after a successful retry quarantined an index](new-late-kill-quarantines-index.md)
- [A segment that replaces a seal is replayed by a takeover before the next flush](new-late-segment-before-flush.md)
- [Deleting segments that had replaced a seal left the log without one](new-late-segments-erase-seal.md)
- [An update that needed its row only in a later parse mapped its unused `doc`](new-later-parse-lacks-row.md)
- [Light packet loss was detected late, and shared loss was blamed on one node](new-light-packet-loss.md)
- [Owners without their standby exhausted their node's memory](new-lost-standby-exhausts-owner-memory.md)
- [A fast load of many shards exhausted a node's memory](new-many-shards-exhaust-memory.md)
- [The size limit of a mapping failed valid items](new-mapping-size-fails-other-items.md)
- [Enabling a template's nested field counted its properties twice](new-marker-becomes-fields.md)
- [A template with a deep stored-only field could create no index](new-marker-exceeds-path-limits.md)
- [A clone of a running coordinator's memory answers stale reads (open)](new-memory-clone-stale-read.md)
- [A kill during the retry of a quarantined index reset its crash count](new-memory-retry-crash-loop.md)
- [A script gets 400 if it stores a merged map in a mapped object and a new one](new-merged-map-in-new-object-refused.md)
- [A minority kept the lease if a partition started during a restart](new-minority-keeps-lease-in-restart.md)
- [A brief absence of a manifest and one WAL segment needs an operator](new-missing-manifest-and-segment-need-repair.md)
- [A script with both spellings of a field lost an assignment](new-mixed-spellings-drop-assignment.md)
- [`_msearch` dropped the search `{}` after a blank header](new-msearch-blank-header.md)
- [An `_msearch` on a small node refused its own searches](new-msearch-refuses-itself.md)
- [A change by query with `now` counts as idempotent (no bug)](new-now-counts-as-idempotent.md)
- [A new field in an array of objects truncated its document's fractions](new-object-array-truncates-fraction.md)
- [A backup of 0.1.0 did not import into an existing index with its own mapping (partly open)](new-old-backup-existing-index.md)
- [Two new `copy_to` targets blocked a bulk under a dd3df4c coordinator](new-old-coordinator-blocks-bulk.md)
- [The first reads on an outdated cluster state missed the last writes](new-older-state-hides-last-writes.md)
- [A request that opened a scroll got 404 when another node was killed](new-opening-scroll-gets-404.md)
- [A seal at an outdated marker hides the loss of a replayed segment](new-outdated-marker-truncates-log.md)
- [A former owner acknowledged a segment that had overwritten its seal](new-overwritten-seal-acknowledges-write.md)
- [A slow bulk got 503 if its shard changed its owner](new-owner-change-unstages.md)
- [Searches fail in a partial partition, with green health](new-partial-partition-fails-searches.md)
- [A patch turned `"\ud83d"` in another member of its object into U+FFFD](new-patch-alters-half-surrogate.md)
- [A pattern skipped the multi-field of a stored-only field](new-pattern-skips-multi-field.md)
- [A script stored a value that had changed after its verification](new-payload-changes-after-verification.md)
- [Pages of a point in time repeated rows with a decay from `now`](new-pit-pages-with-now.md)
- [Each point-in-time search across nodes verified whole uncopied indexes](new-pit-search-verifies-indexes.md)
- [An interrupted takeover discarded the cache's proof of a lost log end](new-position-proof-used-once.md)
- [A drain's probe left a new index red](new-probe-before-manifest.md)
- [`putAll` drops a dotted key of an object with `dynamic: false`](new-put-all-drops-key-of-declared-object.md)
- [`putAll` lost the value of a dotted key](new-put-all-loses-dotted-key.md)
- [Failing PUTs are detected late after a store stall](new-put-failure-after-store-stall.md)
- [Small differences from OpenSearch in query options, one of which deleted every row](new-query-option-differences.md)
- [A store that is slow at random makes single nodes unhealthy](new-random-slow-store.md)
- [The test of a re-founded prefix could start on a prefix that was not empty](new-re-founding-test-races-put.md)
- [Truncated files of one index quarantined another index](new-read-errors-quarantine-other-index.md)
- [The recipe for reordered patches reads whole rows under `dynamic: true`](new-recipe-reads-whole-rows.md)
- [During an upgrade, an upsert that got 409 for a remembered delete mapped its field (partly open)](new-refused-upsert-maps-field-during-upgrade.md)
- [A running search read altered bytes after a file's copy was released](new-released-copy-is-unverified.md)
- [Small differences from OpenSearch](new-remaining-small-differences.md)
- [A removed dotted key reads the row's other spelling](new-removed-stored-key-reads-nested.md)
- [A repair restored only one shard's part of a batch](new-repair-tears-batch.md)
- [The repair of a missing object could upload altered bytes](new-repair-uploads-altered-file.md)
- [A takeover stopped waiting for the repair of a running owner's log](new-repair-wait-ends-early.md)
- [A standby with slow downloads reported replaced files as missing](new-replaced-file-reported-missing.md)
- [A shard is red for a segment that `dd3df4c` has replayed (open)](new-replayed-segment-reported.md)
- [A restart soon after a wide split exhausted the node's memory](new-restart-after-split-exhausts-memory.md)
- [A restarted node counted twice toward the cluster size](new-restarted-node-counted-twice.md)
- [A log that was lost with its manifest was sealed during its repair](new-restore-order-with-lost-manifest.md)
- [A scripted `_update_by_query` did not map the stored values of a restored index](new-restored-values-stay-unmapped.md)
- [A script reads a dotted default and deletes the row if its map ends in a new object](new-retained-default-deletes-row.md)
- [A dotted default replaces the stored value if its map ends in an unmapped object](new-retained-default-replaces-value.md)
- [A pause of 2.5 s used up all retries of the official clients, and ended pgsync](new-retries-fail-after-pause.md)
- [After a rolling upgrade, a returned segment undid an acknowledged write](new-returned-segment-undoes-create.md)
- [A returning node with many shards stalled their owners](new-returning-standby-stalls-owners.md)
- [A small bulk of scripts stalled other indexes' reads for seconds](new-sample-of-wide-member-stalls-node.md)
- [Pages by a large `scaled_float` skipped rows or never ended](new-scaled-single-value-pages.md)
- [Paging by a large `scaled_float` sum never ended](new-scaled-sum-pages.md)
- [A 17-digit `scaling_factor` changed when the catalog was read again](new-scaling-factor-changes-on-restart.md)
- [Searches with a score cursor timed out and starved others under writes](new-score-cursors-starve-searches.md)
- [Pages by `_score` repeated or skipped rows across a flush](new-score-pages-across-flush.md)
- [Pages by score skipped rows during a rolling upgrade](new-score-pages-in-upgrade.md)
- [A script in a bulk could not add the first value to an empty list or object](new-script-adds-to-empty-container.md)
- [Bulks of a script with an unused branch got 429 on an idle node](new-script-branch-exhausts-read-budget.md)
- [A script's change of a list below an array was discarded](new-script-changes-copied-list.md)
- [A script's result still depended on a later item of its bulk (partly open)](new-script-comparison-has-gaps.md)
- [A script could not add a field within an array, or one computed from its row](new-script-field-from-row.md)
- [A script could not add a field by its dotted key](new-script-new-dotted-field.md)
- [A script removed no dotted key from an array](new-script-removal-in-array.md)
- [A script replaced half of a surrogate pair beside the value that it changed](new-script-replaces-half-surrogate.md)
- [A dotted key let an unwritten value of a scripted upsert decide a type](new-scripted-upsert-maps-unwritten-value.md)
- [The aggregation results of open scrolls were outside the budgets](new-scroll-keeps-aggregations.md)
- [A client that keeps the first scroll id misses a lost page (open)](new-scroll-lost-middle-page.md)
- [During an upgrade, a first scroll id skips a page after a pause](new-scroll-pause-during-upgrade.md)
- [A first scroll request that was repeated during a pause skipped a page](new-scroll-retry-after-pause.md)
- [A WAL segment that could not be stored blocked its index forever](new-segment-retried-forever.md)
- [A segment that returns just after its seal is only logged](new-segment-returns-just-after-seal.md)
- [A change of settings was applied twice, and undid a later one](new-settings-applied-twice.md)
- [Packet loss on all paths made the coordinator unhealthy](new-shared-loss-slows-pings.md)
- [An index was not quarantined if the enforced memory limit exceeded `--memory-mib`](new-shared-machine-crash-loop.md)
- [Equally slow disks made a standby unhealthy](new-shared-slow-disks.md)
- [Equally slow downloads stop writes if every node is a standby](new-shared-slow-downloads-stop-writes.md)
- [Equally slow downloads made a standby unhealthy](new-shared-slow-downloads.md)
- [A shard alternates between nodes while PUTs below `indexes/` are slow for all](new-shared-slow-index-puts.md)
- [A store that delays only WAL PUTs makes the only owner unhealthy](new-shared-slow-wal-puts.md)
- [A store that is equally slow for all nodes replaces owners](new-shared-slowness-replaces-owners.md)
- [A template with `date_nanos` or an `ip` multi-field is refused (unsupported)](new-shipper-template-refused.md)
- [A node that had missed an index's deletion in a short pause answered a write with 504](new-short-pause-misses-deletion.md)
- [Seeds with large writes exceeded the simulator's memory limit](new-simulator-retains-large-writes.md)
- [During an upgrade, a coordinator's drain on a slow store stops requests](new-slow-election-after-drain.md)
- [A store that was slow for both nodes made a drain stop writes](new-slow-store-blocks-drain.md)
- [A new coordinator never replaced an owner that could not write to its index](new-slow-successor-never-replaced.md)
- [A takeover whose requests each take 1 s is not interrupted](new-slow-takeover-not-interrupted.md)
- [Uploads that are slow for all nodes, but not for the probe, replace owners](new-slow-upload-periods.md)
- [Other clients' new fields starve a small bulk](new-small-bulk-starved-by-new-fields.md)
- [Small differences in limits, aliases and options](new-small-limit-differences.md)
- [A staged batch of one row waited 10 s behind a queued large upload](new-small-upload-waits-in-queue.md)
- [Five unlisted differences from OpenSearch in writes and reads](new-small-write-differences.md)
- [A pause of 1.5 s ended exports and scrolls](new-snapshot-lost-in-pause.md)
- [A sole voter answered stale reads after a pause with a stopped clock](new-sole-voter-stale-read.md)
- [Sorted scrolls deadlocked on their budget](new-sorted-scrolls-deadlock.md)
- [A split deleted segments that a red shard had reported](new-split-deletes-restored-segments.md)
- [A split into 1,024 shards delays writes by about 3 s (open)](new-split-into-many-shards.md)
- [A split with many remembered deletes exhausted the node's memory](new-split-limit-ignores-deletes.md)
- [A child of a split got the content of a deleted file](new-split-maps-deleted-file.md)
- [After an upgrade, a segment that returned to a split parent's log was deleted](new-split-parent-segment-deleted.md)
- [Two simulations of splits depended on their schedule](new-split-simulations-depend-on-their-schedule.md)
- [A wide split of an index with long texts stalled writes, or did not end](new-split-stalls-with-long-texts.md)
- [A split failed writes beside an owner that could not upload table files](new-split-waits-for-stalled-uploads.md)
- [Each restart of all nodes made the next one slower](new-stale-registrations.md)
- [During an upgrade, a stale upsert gets the wrong error type](new-stale-upsert-error-type-during-upgrade.md)
- [The unanswered requests of one index used up the hedges of all](new-stalled-index-starves-hedges.md)
- [A stall of only the lease's key stops all searches (open)](new-stalled-lease-key.md)
- [A standby kept batches that the sealed log lacked](new-standby-keeps-sealed-batches.md)
- [A standby could not prove the loss of overlapping batches](new-standby-position-lags.md)
- [A node that started during a store outage accepted connections and answered none](new-starting-node-hangs.md)
- [`_stats` counted rows twice at the switch of a split](new-stats-overcount-in-split.md)
- [`_stats` reported a partial count as complete after a restart](new-stats-zero-after-restart.md)
- [A store with many slow PUTs hid one node's PUT fault](new-store-tail-hides-slow-node.md)
- [Nodes refused a store that had stopped sending request ids](new-store-without-request-ids.md)
- [Some searches ignored a field that a template had disabled (open for two kinds of search and one of change)](new-stored-only-fields.md)
- [A new coordinator never replaced an owner without the store](new-storeless-owner-never-replaced.md)
- [A takeover waited for the standby loads of a restarted node](new-takeover-behind-standby-loads.md)
- [A standby's takeover overrode a seal marker, and a restart reverted a write](new-takeover-overrides-marker.md)
- [A task that was reported as ended changed rows after a partition](new-task-continues-after-partition.md)
- [A node that had just restarted answered a change by query with "its node was removed"](new-task-on-restarted-node.md)
- [A throttled task that was reported as ended resumed after restarts](new-task-revives.md)
- [A template that was created during an upgrade made the older nodes refuse writes](new-template-during-upgrade.md)
- [`1e999` in a template's `_meta` made `GET /_template` a 500](new-template-with-huge-number.md)
- [A scroll page whose end stayed in the TLS buffer was skipped](new-tls-unflushed-page-skipped.md)
- [Import and export needed gigabytes for repeated or absent values](new-transfer-memory.md)
- [Truncating an open cache file ended the node with SIGBUS](new-truncated-cache-file.md)
- [A file that was truncated while a shard loaded aborted the node](new-truncation-during-open-aborts.md)
- [Two flipped bits cancelled in a payload's checksum](new-two-bits-pass-payload-checksum.md)
- [Writes that changed no row exhausted a node's memory, also at each restart](new-unchanged-rows-exhaust-memory.md)
- [A `--memory-mib` that nothing enforces misled the quarantine (partly fixed)](new-unenforced-memory-limit.md)
- [The upgrade's checklist lacked five changed answers](new-unlisted-incompatible-changes.md)
- [A node that accepted no peer connection failed searches with green health](new-unreachable-peer-port.md)
- [An unused branch mapped a field of an object that its bulk added](new-unread-row-maps-unused-branch.md)
- [An unreadable manifest confirmed a segment that had overwritten its seal](new-unreadable-manifest-confirms-segment.md)
- [An empty page that could not be sent ended its scroll](new-unsent-empty-page-ends-scroll.md)
- [An unused upsert mapped a field after a script](new-unused-upsert-after-script.md)
- [An unused upsert mapped fields in a bulk of very large rows](new-unused-upsert-of-large-rows.md)
- [A draining node did not take the shards of the only other node, which could not write](new-unwritable-owner-beside-draining-node.md)
- [An update that adds a field got 429 at each attempt](new-update-refused-forever.md)
- [After an alias swap, the row of the former index decided an update's new fields](new-update-reuses-row-of-other-index.md)
- [Updates erased or missed a dotted key that precedes its mapping](new-updates-of-old-dotted-keys.md)
- [During an upgrade, a drain to a node that cannot read the store stops writes](new-upgrade-drain-to-unreadable-target.md)
- [A segment that returned after an upgrade was deleted without a report](new-upgrade-drops-epoch-ends.md)
- [During an upgrade, a gateway that could not read the store took no writes](new-upgrade-gateway-without-store.md)
- [A shard that was lost before the upgrade from 0.1.0 opened empty](new-upgrade-opens-lost-shard.md)
- [After the upgrade, a strict object without fields refused writes that 0.1.0 took](new-upgrade-strict-object.md)
- [During an upgrade, new fields starved the writes of a node with slow GETs](new-upgrade-write-starved-by-fields.md)
- [An upgraded standby exceeded its memory during an upgrade](new-upgraded-standby-exceeds-memory.md)
- [A slow large bulk gave the bulks of another index 429](new-upload-refuses-other-index.md)
- [Large bulks of many indexes all finished last on a slow link](new-uploads-of-many-indexes-starve.md)
- [During an upgrade, a valid upsert gets 409 after a replayed write of a deleted row](new-valid-upsert-after-replay-during-upgrade.md)
- [An update that got 409 mapped a field after a versioned patch without a change](new-versioned-noop-maps-field.md)
- [The model test accepted words of a newer schema](new-weaker-text-index-check.md)
- [A restart's memory grew with the square of an index's shard count](new-wide-restart-exceeds-memory.md)
- [A deletion by query ignored a nested field's child behind a leading wildcard](new-wildcard-misses-nested-child.md)
- [Queries missed an acknowledged write after a split's switch or a mapping change](new-write-before-published-definition.md)
- [A coordinator with a stopped clock acknowledged a write to a deleted index](new-write-to-deleted-index-acknowledged.md)

## 0.2.0 beside `dd3df4c`

The [reference workload](../../docs/benchmark.md) on 2M rows, on an otherwise idle 32-core AMD EPYC virtual machine, with the data on tmpfs. 0.2.0 is measured at `c5e4027`. The releases alternate, with three
runs of 30 s each and a new seed per run. No run had a refusal or a wrong answer. Three nodes held the service levels in two runs. In the third run of 0.2.0, which missed them, the virtual CPUs waited 134 s for their host, against at most 8 s in the others.
**One node misses them, because its searches and writes [wait for a GET](../../docs/guarantees.md#clocks).**

| Cluster and load | Release | Busy cores | Write p99, ms | Search p99 of the slowest class, ms |
|---|---|---|---|---|
| One node on 8 cores; 250,000 writes/s + 15,000 searches/s | 0.2.0 | 6.62, 5.92, 7.11 | **178, 158, 270** | **69, 59, 229** |
| | `dd3df4c` | 5.82, 6.48, 5.60 | 94, 94, 93 | 6.3, 7.5, 6.2 |
| Three nodes on 5 cores each, with standbys; 150,000 + 9,000 | 0.2.0 | 9.07, 7.74, 8.92 | 97, 95, **121** | 12.5, 9.9, **38.4** |
| | `dd3df4c` | 6.44, 7.23, 6.18 | 96, 97, 97 | 8.5, 9.7, 10.9 |

```sh
scripts/measure-node.sh --output-dir /dev/shm/one "one --write-rate 250000 --duration 30s"
scripts/measure-node.sh --output-dir /dev/shm/three --node-cpus "0-4 5-9 10-14" "three --write-rate 150000 --duration 30s"
```

A keyword search takes 48% more CPU on one node and 99% more on three, by the medians, since its statistics are exact.
