//! Parses and writes `inner_hits`.

use freshdex_core::inner_hits::{InnerHit, InnerHitList, InnerHits};
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::{MAX_RESULT_WINDOW, create_unsupported_error};
use freshdex_core::query::Query;
use freshdex_core::search::{SortTarget, SourceFilter};
use freshdex_core::{Error, FieldId, IndexDefinition, Result, Schema};

use super::query::{Options, QueryParser};
use super::request::apply_source_option;
use super::sort::{parse_sort, write_sort_value};
use crate::limits::check_limit;
use crate::response::JsonBuffer;

const DEFAULT_SIZE: u32 = 3;
/// The default of `index.max_inner_result_window`.
const DEFAULT_INNER_WINDOW: u32 = 100;
const MAX_INNER_HITS_COUNT: usize = 32;

impl QueryParser<'_> {
    /// Adds the `inner_hits` of a nested object, or else of `collapse`. Those from `first_child` on move into the former, and all nested
    /// ones are repeated in the latter.
    pub(super) fn add_inner_hits(
        &mut self,
        body: &JsonValue<'_>,
        object_id: Option<FieldId>,
        query: Query,
        first_child: usize,
    ) -> Result<()> {
        self.version_4_feature = Some("[inner_hits]");
        let mut options = Options::new("inner_hits", body)?;
        let name = options
            .take_text("name")?
            .or(object_id.map(|id| self.schema.get_nested_path(id)));
        let name =
            name.ok_or_else(|| Error::invalid_request("[inner_hits] of [collapse] needs [name]"))?;
        let offset = options
            .take_integer("from", 0..=MAX_RESULT_WINDOW)?
            .unwrap_or(0);
        let limit = options
            .take_integer("size", 0..=MAX_RESULT_WINDOW)?
            .unwrap_or(DEFAULT_SIZE);
        let window = self
            .schema
            .settings
            .find_value("max_inner_result_window")
            .unwrap_or(DEFAULT_INNER_WINDOW);
        if offset + limit > window {
            return Err(Error::invalid_request(format!(
                "[from] + [size] of [inner_hits] is {}, above the [index.max_inner_result_window] of {window}",
                offset + limit
            )));
        }
        let mut source_filter = SourceFilter::default();
        if let Some(value) = options.take_optional("_source") {
            apply_source_option(&mut source_filter, "_source", value, false)?;
        }
        let mut sort = options
            .take_optional("sort")
            .map_or(Ok(Vec::new()), |sort| parse_sort(self, sort))?;
        if matches!(&sort[..], [key] if key.target == SortTarget::Score && key.is_descending) {
            sort.clear();
        } else if object_id.is_some()
            && sort
                .iter()
                .any(|key| !matches!(key.target, SortTarget::Score | SortTarget::Field(_)))
        {
            return Err(create_unsupported_error(
                "a sort other than by a field or _score",
                "inner_hits",
            ));
        }
        let shows_version = options.take_flag("version")? == Some(true);
        options.take_hints(&["ignore_unmapped"]);
        for key in ["seq_no_primary_term", "explain", "track_scores"] {
            options.take_default(key, "false")?;
        }
        options.check_all_taken()?;
        let children = match object_id {
            Some(_) => self.inner_hits.split_off(first_child),
            None => self
                .inner_hits
                .iter()
                .filter(|other| other.object_id.is_some())
                .cloned()
                .collect(),
        };
        let name = name.to_owned();
        self.inner_hits.push(InnerHits {
            name,
            object_id,
            query,
            offset,
            limit,
            sort,
            source_filter,
            shows_version,
            named_queries: self.named_queries.clone().into_iter().collect(),
            children,
        });
        check_limit("[inner_hits]", self.inner_hits.len(), MAX_INNER_HITS_COUNT)
    }
}

pub(super) fn check_inner_hit_names(requests: &[InnerHits]) -> Result<()> {
    for (index, request) in requests.iter().enumerate() {
        if requests[..index]
            .iter()
            .any(|other| other.name == request.name)
        {
            return Err(Error::invalid_request(format!(
                "[inner_hits] already contains an entry for key [{:.100}]",
                request.name
            )));
        }
        check_inner_hit_names(&request.children)?;
    }
    Ok(())
}

/// Appends the member `inner_hits` to an open hit, unless `lists` is empty.
pub(super) fn write_inner_hits(
    output: &mut JsonBuffer,
    definition: &IndexDefinition,
    requests: &[InnerHits],
    lists: &[InnerHitList],
    is_total_integer: bool,
) -> Result<()> {
    if lists.is_empty() {
        return Ok(());
    }
    output.push_raw(r#","inner_hits":{"#);
    for (request, list) in requests.iter().zip(lists) {
        output
            .push_separator()
            .push_string(&request.name)
            .push_raw(r#":{"hits":{"total":"#);
        match is_total_integer {
            true => output.push_integer(list.match_count),
            false => output
                .push_raw(r#"{"value":"#)
                .push_integer(list.match_count)
                .push_raw(r#","relation":"eq"}"#),
        };
        output
            .push_raw(r#","max_score":"#)
            .push_f32(list.max_score)
            .push_raw(r#","hits":["#);
        for InnerHit {
            hit,
            offsets,
            matched_queries,
            children,
        } in &list.hits
        {
            output.check_budget()?;
            output
                .push_separator()
                .push_identity(&definition.name, &hit.document.key);
            if let Some(object_id) = request.object_id {
                write_offsets(output, &definition.schema, object_id, offsets);
            }
            if request.shows_version {
                output
                    .push_raw(r#","_version":"#)
                    .push_integer(hit.document.document_version);
            }
            output.push_raw(r#","_score":"#).push_f32(hit.score);
            output.push_source(&hit.document.source_json);
            if !request.sort.is_empty() {
                output.push_raw(r#","sort":["#);
                for (key, value) in request.sort.iter().zip(&hit.sort_values) {
                    write_sort_value(
                        output.push_separator(),
                        &definition.schema,
                        key,
                        None,
                        value,
                    );
                }
                output.push_raw("]");
            }
            write_matched_queries(output, matched_queries, |index| {
                &request.named_queries[index].0
            });
            write_inner_hits(
                output,
                definition,
                &request.children,
                children,
                is_total_integer,
            )?;
            output.push_raw("}");
        }
        output.push_raw("]}}");
    }
    output.push_raw("}");
    Ok(())
}

/// Appends the member `matched_queries` to an open hit, unless `indexes` is empty.
pub(super) fn write_matched_queries<'a>(
    output: &mut JsonBuffer,
    indexes: &[u16],
    get_name: impl Fn(usize) -> &'a str,
) {
    if !indexes.is_empty() {
        output.push_raw(r#","matched_queries":["#);
        for &index in indexes {
            output.push_separator().push_string(get_name(index.into()));
        }
        output.push_raw("]");
    }
}

/// Appends the member `_nested`, which has one level for each nested object down to `object_id`.
fn write_offsets(output: &mut JsonBuffer, schema: &Schema, object_id: FieldId, offsets: &[u32]) {
    let path = schema.get_nested_path(object_id);
    let paths = Vec::from_iter(
        [path]
            .into_iter()
            .chain(schema.list_nested_ancestors(path).map(|(path, _)| path)),
    );
    let mut start = 0;
    for (path, &offset) in paths.into_iter().rev().zip(offsets) {
        output
            .push_raw(r#","_nested":{"field":"#)
            .push_string(&path[start..])
            .push_raw(r#","offset":"#)
            .push_integer(offset);
        start = path.len() + 1;
    }
    output.push_raw("}".repeat(offsets.len()));
}
