//! Maps a method and a path to an endpoint, with the role and the URL parameters of that endpoint.

use std::borrow::Cow;

use freshdex_core::catalog::TemplateKind;
use http::StatusCode;
use smallvec::SmallVec;

use crate::access::Role;
use crate::error::ApiError;
use crate::snapshot_route::{SnapshotEndpoint, match_snapshot_segments};
use crate::status_page::{Asset, find_asset};
use crate::write_action::Action;

/// Search parameters that cannot change a result here, and have no effect.
pub const SEARCH_HINTS: &[&str] = &[
    "preference",
    "request_cache",
    "allow_partial_search_results",
    "batched_reduce_size",
    "max_concurrent_searches",
    "max_concurrent_shard_requests",
    "pre_filter_shard_size",
    "ccs_minimize_roundtrips",
];

/// How a list of index names is resolved. Java's clients send them with every request.
pub const INDEX_OPTIONS: &[&str] = &[
    "ignore_unavailable",
    "allow_no_indices",
    "expand_wildcards",
    "ignore_throttled",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Bulk,
    WriteDocument(Action),
    GetDocument,
    GetSource,
    MultiGet,
    Search,
    MultiSearch,
    Count,
    CreateIndex,
    DeleteIndex,
    GetIndex,
    GetMapping,
    UpdateMapping,
    GetAliases,
    PutAlias,
    DeleteAlias,
    UpdateAliases,
    CatAliases,
    GetTemplates(TemplateKind),
    PutTemplate(TemplateKind),
    DeleteTemplates(TemplateKind),
    GetPipelines,
    PutPipeline,
    DeletePipelines,
    GetIndexStatistics,
    GetClusterSettings,
    GetClusterMetadata,
    GetSettings,
    UpdateSettings,
    SetIndexClosed(bool),
    Analyze,
    Refresh,
    Flush,
    ForceMerge,
    ContinueScroll,
    CloseScrolls,
    OpenPointInTime,
    ClosePointsInTime,
    CloseAllPointsInTime,
    ListPointsInTime,
    UpdateByQuery,
    DeleteByQuery,
    Reindex,
    StartRebuild,
    GetRebuild,
    GetTask,
    ListTasks,
    CancelTasks,
    Snapshots(SnapshotEndpoint),
    OpenExport,
    ReadExportPage,
    CloseExport,
    GetInfo,
    /// `OPTIONS`, which HAProxy sends to `/` as its health check.
    ListMethods,
    GetHealth,
    GetReadiness,
    CatIndices,
    CatNodes,
    CatShards,
    CatRecovery,
    GetShards,
    GetStatistics,
    GetClusterStatistics,
    GetMetrics,
    SetMergesPaused(bool),
    GetAsset(&'static Asset),
}

/// A resolved request path. `index_name` and `key` are percent-decoded.
#[derive(Debug)]
pub struct Route<'a> {
    pub endpoint: Endpoint,
    pub index_name: Option<Cow<'a, str>>,
    pub key: Option<Cow<'a, str>>,
}

/// Resolves `path`. `HEAD` resolves like `GET`, and the connection omits the body.
pub fn resolve_route<'a>(method: &str, path: &'a str) -> Result<Route<'a>, ApiError> {
    let trimmed_path = path.strip_prefix('/').unwrap_or(path);
    let segments: SmallVec<[&str; 5]> = trimmed_path.split_terminator('/').take(5).collect();
    let method_name = if method == "HEAD" { "GET" } else { method };
    let Some((endpoint, index_name, key)) = match_segments(method_name, &segments) else {
        let mut methods = vec!["GET", "POST", "PUT", "DELETE"];
        methods.retain(|method| match_segments(method, &segments).is_some());
        let reason = format!("[{method:.100} {path:.300}] is not supported");
        return Err(match methods[..] {
            [] => ApiError::illegal_argument(reason),
            _ => {
                let reason = format!("{reason}; the path allows [{}]", methods.join(", "));
                ApiError::new(
                    StatusCode::METHOD_NOT_ALLOWED,
                    "illegal_argument_exception",
                    reason,
                )
            }
        });
    };
    let decode_segment = |segment: &'a str| {
        (percent_encoding::percent_decode_str(segment).decode_utf8()).map_err(|_| {
            ApiError::illegal_argument(format!("path segment [{segment:.300}] is not valid UTF-8"))
        })
    };
    Ok(Route {
        endpoint,
        index_name: index_name.map(decode_segment).transpose()?,
        key: key.map(decode_segment).transpose()?,
    })
}

/// Returns the endpoint, the index name and the key.
fn match_segments<'a>(
    method: &str,
    segments: &[&'a str],
) -> Option<(Endpoint, Option<&'a str>, Option<&'a str>)> {
    use Endpoint::*;
    if let Some((endpoint, first_name, second_name)) = match_snapshot_segments(method, segments) {
        return Some((Snapshots(endpoint), first_name, second_name));
    }
    let (index_name, segments) = match segments {
        ["metrics"] => (None, segments),
        ["_search", "scroll" | "point_in_time" | "pipeline", ..] | ["_tasks", ..] => {
            let (endpoint, id) = match_context_segments(method, segments)?;
            return Some((endpoint, None, id));
        }
        ["_freshdex", "export", index_name] if method == "POST" => {
            return Some((OpenExport, Some(index_name), None));
        }
        ["_freshdex", "rebuild", index_name] if matches!(method, "GET" | "POST") => {
            let endpoint = if method == "GET" {
                GetRebuild
            } else {
                StartRebuild
            };
            return Some((endpoint, Some(index_name), None));
        }
        ["_freshdex", "export", cursor] if method == "GET" => {
            return Some((ReadExportPage, None, Some(cursor)));
        }
        ["_freshdex", "export", id] if method == "DELETE" => {
            return Some((CloseExport, None, Some(id)));
        }
        ["_cat", "aliases", alias_name] if method == "GET" => {
            return Some((CatAliases, None, Some(alias_name)));
        }
        ["_cluster", "state", "metadata", index_name @ ..] if index_name.len() <= 1 => {
            return (method == "GET").then_some((
                GetClusterMetadata,
                index_name.first().copied(),
                None,
            ));
        }
        ["_cluster" | "_cat", _, index_name] => (Some(*index_name), &segments[..2]),
        [first, rest @ ..] if !first.starts_with('_') || *first == "_all" => (Some(*first), rest),
        _ => (None, segments),
    };
    let endpoint = match (method, index_name, segments) {
        ("POST" | "PUT", _, ["_bulk"]) => Bulk,
        ("POST" | "PUT", Some(_), ["_doc", _]) | ("POST", Some(_), ["_doc"]) => {
            WriteDocument(Action::Index)
        }
        ("POST" | "PUT", Some(_), ["_create", _]) => WriteDocument(Action::Create),
        ("POST", Some(_), ["_update", _]) => WriteDocument(Action::Update),
        ("DELETE", Some(_), ["_doc", _]) => WriteDocument(Action::Delete),
        ("GET", Some(_), ["_doc", _]) => GetDocument,
        ("GET", Some(_), ["_source", _]) => GetSource,
        ("GET" | "POST", _, ["_search"]) => Search,
        ("POST", Some(_), ["_search", "point_in_time"]) => OpenPointInTime,
        ("POST", Some(_), ["_update_by_query"]) => UpdateByQuery,
        ("POST", Some(_), ["_delete_by_query"]) => DeleteByQuery,
        ("POST", None, ["_reindex"]) => Reindex,
        ("GET" | "POST", _, ["_mget"]) => MultiGet,
        ("GET" | "POST", _, ["_msearch"]) => MultiSearch,
        ("GET" | "POST", _, ["_count"]) => Count,
        ("PUT", Some(_), []) => CreateIndex,
        ("DELETE", Some(_), []) => DeleteIndex,
        ("GET", Some(_), []) => GetIndex,
        ("GET", _, ["_mapping" | "_mappings"]) => GetMapping,
        ("PUT" | "POST", Some(_), ["_mapping" | "_mappings"]) => UpdateMapping,
        ("GET", _, ["_alias" | "_aliases"] | ["_alias", _]) => GetAliases,
        ("PUT" | "POST", Some(_), ["_alias" | "_aliases", _]) => PutAlias,
        ("DELETE", Some(_), ["_alias" | "_aliases", _]) => DeleteAlias,
        ("POST", None, ["_aliases"]) => UpdateAliases,
        ("GET", None, ["_cat", "aliases"]) => CatAliases,
        (_, None, [path @ ("_index_template" | "_template"), name @ ..]) => {
            let kind = match *path {
                "_template" => TemplateKind::Legacy,
                _ => TemplateKind::Composable,
            };
            match (method, name) {
                ("GET", [] | [_]) => GetTemplates(kind),
                ("PUT" | "POST", [_]) => PutTemplate(kind),
                ("DELETE", [_]) => DeleteTemplates(kind),
                _ => return None,
            }
        }
        ("GET", _, ["_stats"] | ["_stats", _]) => GetIndexStatistics,
        ("GET", _, ["_settings"]) => GetSettings,
        ("PUT", _, ["_settings"]) => UpdateSettings,
        ("POST", Some(_), ["_close"]) => SetIndexClosed(true),
        ("POST", Some(_), ["_open"]) => SetIndexClosed(false),
        ("GET" | "POST", _, ["_analyze"]) => Analyze,
        ("GET" | "POST", _, ["_refresh"]) => Refresh,
        ("GET" | "POST", _, ["_flush"]) => Flush,
        ("POST", _, ["_forcemerge"]) => ForceMerge,
        ("GET", None, []) => GetInfo,
        ("OPTIONS", None, [] | ["_cluster", "health"]) => ListMethods,
        ("GET", None, ["_cluster", "settings"]) => GetClusterSettings,
        ("GET", _, ["_cluster", "health"]) => GetHealth,
        ("GET", _, ["_cat", "indices"]) => CatIndices,
        ("GET", None, ["_cat", "nodes"]) => CatNodes,
        ("GET", _, ["_cat", "shards"]) => CatShards,
        ("GET", _, ["_cat", "recovery"]) => CatRecovery,
        ("GET", None, ["metrics"]) => GetMetrics,
        ("GET" | "OPTIONS", None, ["_freshdex", "ready"]) => GetReadiness,
        ("GET", None, ["_freshdex", "shards"]) => GetShards,
        ("GET", None, ["_freshdex", "stats"]) => GetStatistics,
        ("GET", None, ["_freshdex", "cluster", "stats"]) => GetClusterStatistics,
        ("POST", None, ["_freshdex", "merges", "pause"]) => SetMergesPaused(true),
        ("POST", None, ["_freshdex", "merges", "resume"]) => SetMergesPaused(false),
        ("GET", None, ["_freshdex", asset_path @ ..]) => GetAsset(find_asset(asset_path)?),
        _ => return None,
    };
    let has_key = matches!(
        endpoint,
        WriteDocument(_)
            | GetDocument
            | GetSource
            | GetAliases
            | PutAlias
            | DeleteAlias
            | GetTemplates(_)
            | PutTemplate(_)
            | DeleteTemplates(_)
            | GetIndexStatistics
    );
    Some((
        endpoint,
        index_name,
        segments.get(1).copied().filter(|_| has_key),
    ))
}

/// Returns the endpoint of a scroll, a point in time, a search pipeline or a task, and the id in its path.
fn match_context_segments<'a>(
    method: &str,
    segments: &[&'a str],
) -> Option<(Endpoint, Option<&'a str>)> {
    use Endpoint::*;
    Some(match (method, segments) {
        ("GET" | "POST", ["_search", "scroll"] | ["_search", "scroll", _]) => {
            (ContinueScroll, segments.get(2).copied())
        }
        ("DELETE", ["_search", "scroll"] | ["_search", "scroll", _]) => {
            (CloseScrolls, segments.get(2).copied())
        }
        ("DELETE", ["_search", "point_in_time"]) => (ClosePointsInTime, None),
        ("DELETE", ["_search", "point_in_time", "_all"]) => (CloseAllPointsInTime, None),
        ("GET", ["_search", "point_in_time", "_all"]) => (ListPointsInTime, None),
        ("GET", ["_search", "pipeline"] | ["_search", "pipeline", _]) => {
            (GetPipelines, segments.get(2).copied())
        }
        ("PUT", ["_search", "pipeline", name]) => (PutPipeline, Some(*name)),
        ("DELETE", ["_search", "pipeline", name]) => (DeletePipelines, Some(*name)),
        ("GET", ["_tasks"]) => (ListTasks, None),
        ("POST", ["_tasks", "_cancel"]) => (CancelTasks, None),
        ("GET", ["_tasks", id]) => (GetTask, Some(*id)),
        ("POST", ["_tasks", id, "_cancel"]) => (CancelTasks, Some(*id)),
        _ => return None,
    })
}

impl Endpoint {
    /// Returns whether the endpoint is a get or a search.
    pub fn is_read(self) -> bool {
        use Endpoint::*;
        matches!(
            self,
            GetDocument | GetSource | MultiGet | Search | MultiSearch | Count
        )
    }

    /// Returns whether a key with index patterns may use the endpoint. Its handler must then apply them.
    pub fn applies_index_patterns(self) -> bool {
        use Endpoint::*;
        self.is_read()
            || matches!(
                self,
                Bulk | WriteDocument(_)
                    | UpdateByQuery
                    | DeleteByQuery
                    | Reindex
                    | StartRebuild
                    | GetRebuild
                    | GetTask
                    | ListTasks
                    | CancelTasks
                    | ContinueScroll
                    | CloseScrolls
                    | OpenPointInTime
                    | ClosePointsInTime
                    | CloseAllPointsInTime
                    | ListPointsInTime
                    | CreateIndex
                    | DeleteIndex
                    | GetIndex
                    | GetClusterMetadata
                    | GetMapping
                    | UpdateMapping
                    | GetSettings
                    | UpdateSettings
                    | SetIndexClosed(_)
                    | GetAliases
                    | PutAlias
                    | DeleteAlias
                    | UpdateAliases
                    | Analyze
                    | Refresh
                    | Flush
                    | ForceMerge
                    | GetIndexStatistics
                    | CatAliases
                    | CatIndices
                    | CatShards
                    | CatRecovery
                    | GetHealth
                    | GetReadiness
                    | GetInfo
                    | ListMethods
            )
    }

    pub fn get_required_role(self) -> Role {
        use Endpoint::*;
        match self {
            Bulk | WriteDocument(_) | UpdateByQuery | DeleteByQuery | Reindex | CancelTasks => {
                Role::Write
            }
            ContinueScroll | CloseScrolls | OpenPointInTime | ClosePointsInTime | GetTask
            | ListTasks => Role::Read,
            Analyze | GetRebuild | GetClusterMetadata => Role::Read,
            StartRebuild => Role::Admin,
            Snapshots(endpoint) => endpoint.get_required_role(),
            SetIndexClosed(_) => Role::Admin,
            PutPipeline | DeletePipelines => Role::Admin,
            GetPipelines => Role::Read,
            // These reach the contexts of other clients.
            CloseAllPointsInTime | ListPointsInTime => Role::Admin,
            UpdateMapping | PutAlias | DeleteAlias | UpdateAliases | PutTemplate(_)
            | DeleteTemplates(_) => Role::Admin,
            GetAliases | CatAliases | GetClusterSettings | GetTemplates(_) | GetIndexStatistics => {
                Role::Read
            }
            CreateIndex | DeleteIndex | UpdateSettings | Flush | ForceMerge
            | SetMergesPaused(_) => Role::Admin,
            GetDocument | GetSource | MultiGet | Search | MultiSearch | Count | GetIndex
            | GetMapping | GetSettings | Refresh | GetInfo | ListMethods | GetHealth
            | GetReadiness | CatIndices | CatNodes | CatShards | CatRecovery | GetShards
            | GetStatistics | GetClusterStatistics | GetMetrics | OpenExport | ReadExportPage
            | CloseExport | GetAsset(_) => Role::Read,
        }
    }

    /// Returns the accepted URL parameters. The `_HINTS` cannot change a result here and have no effect.
    pub fn list_parameters(self) -> &'static [&'static [&'static str]] {
        use Endpoint::*;
        const WRITE: &[&str] = &[
            "refresh",
            "timeout",
            "wait_for_active_shards",
            "require_alias",
        ];
        const GET_HINTS: &[&str] = &["preference", "realtime", "refresh"];
        const ADMIN_HINTS: &[&str] = &[
            "timeout",
            "master_timeout",
            "cluster_manager_timeout",
            "local",
            "flat_settings",
            "include_defaults",
            "include_type_name",
        ];
        const MERGE_HINTS: &[&str] = &[
            "force",
            "wait_if_ongoing",
            "flush",
            "max_num_segments",
            "only_expunge_deletes",
        ];
        const CONDITION: &[&str] = &["if_seq_no", "if_primary_term", "version", "version_type"];
        const SOURCE: &[&str] = &["_source", "_source_includes", "_source_excludes"];
        const SEARCH: &[&str] = &[
            "size",
            "from",
            "sort",
            "track_total_hits",
            "version",
            "seq_no_primary_term",
            "timeout",
        ];
        const BY_QUERY: &[&str] = &[
            "conflicts",
            "max_docs",
            "scroll_size",
            "requests_per_second",
            "wait_for_completion",
            "wait_for_active_shards",
            "timeout",
        ];
        const BY_QUERY_HINTS: &[&str] =
            &["refresh", "scroll", "slices", "preference", "request_cache"];
        const SEARCH_FORMAT: &[&str] = &["typed_keys", "rest_total_hits_as_int"];
        const HEALTH: &[&str] = &[
            "wait_for_status",
            "wait_for_nodes",
            "wait_for_active_shards",
            "wait_for_no_initializing_shards",
            "wait_for_no_relocating_shards",
            "wait_for_events",
            "level",
        ];
        match self {
            Bulk => &[WRITE],
            WriteDocument(Action::Index | Action::Create) => &[&["op_type"], CONDITION, WRITE],
            WriteDocument(Action::Update) => &[
                &["retry_on_conflict", "doc_as_upsert"],
                SOURCE,
                CONDITION,
                WRITE,
            ],
            WriteDocument(Action::Delete) => &[CONDITION, WRITE],
            GetDocument | MultiGet => &[SOURCE, &["stored_fields"], GET_HINTS],
            GetSource => &[SOURCE, GET_HINTS],
            ContinueScroll => &[&["scroll_id", "scroll"], SEARCH_FORMAT],
            CloseScrolls => &[&["scroll_id"]],
            OpenPointInTime => &[
                &["keep_alive", "allow_partial_pit_creation", "preference"],
                INDEX_OPTIONS,
            ],
            ClosePointsInTime | CloseAllPointsInTime | ListPointsInTime => &[],
            Reindex => &[BY_QUERY, BY_QUERY_HINTS],
            UpdateByQuery | DeleteByQuery => &[BY_QUERY, BY_QUERY_HINTS, INDEX_OPTIONS],
            StartRebuild => &[&["wait_for_completion"]],
            GetRebuild => &[],
            GetTask => &[&["wait_for_completion", "timeout"]],
            ListTasks => &[&["actions", "detailed", "group_by"]],
            CancelTasks => &[&["actions"]],
            Search => &[
                SOURCE,
                SEARCH,
                SEARCH_FORMAT,
                &[
                    "search_type",
                    "search_pipeline",
                    "scroll",
                    "stored_fields",
                    "docvalue_fields",
                ],
                SEARCH_HINTS,
                INDEX_OPTIONS,
            ],
            MultiSearch => &[SEARCH_FORMAT, &["search_type"], SEARCH_HINTS],
            Count => &[&["preference"], INDEX_OPTIONS],
            CreateIndex => &[&["wait_for_active_shards", "restore"], ADMIN_HINTS],
            UpdateSettings | DeleteIndex | GetIndex | GetMapping | GetSettings | Refresh => {
                &[INDEX_OPTIONS, ADMIN_HINTS]
            }
            Analyze => &[],
            Snapshots(endpoint) => endpoint.list_parameters(),
            SetIndexClosed(_) => &[&["wait_for_active_shards"], INDEX_OPTIONS, ADMIN_HINTS],
            Flush | ForceMerge => &[INDEX_OPTIONS, MERGE_HINTS],
            GetHealth => &[HEALTH, ADMIN_HINTS],
            UpdateMapping | GetAliases | GetIndexStatistics | GetClusterMetadata => {
                &[INDEX_OPTIONS, ADMIN_HINTS]
            }
            GetClusterSettings | PutAlias | DeleteAlias | UpdateAliases | GetTemplates(_)
            | DeleteTemplates(_) => &[ADMIN_HINTS],
            GetPipelines | PutPipeline | DeletePipelines => &[ADMIN_HINTS],
            PutTemplate(_) => &[&["create", "cause"], ADMIN_HINTS],
            CatIndices | CatNodes | CatShards | CatAliases => {
                &[&["format", "v", "h", "bytes"], ADMIN_HINTS]
            }
            OpenExport => &[&["skip_red_shards"]],
            ReadExportPage | CloseExport => &[],
            CatRecovery => &[&["format", "v", "h", "bytes", "active_only"], ADMIN_HINTS],
            GetInfo | ListMethods | GetReadiness | GetShards | GetStatistics
            | GetClusterStatistics | GetMetrics | SetMergesPaused(_) | GetAsset(_) => &[],
        }
    }
}
