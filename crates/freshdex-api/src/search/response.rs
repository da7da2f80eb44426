//! Writes the response to a search.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::search::{Document, Hit, SearchResponse, SortKey};
use freshdex_core::{Error, FieldId, IndexDefinition, Result};

use super::aggregation::AggregationFormats;
use super::fields::FieldSelection;
use super::sort::{write_scalar, write_sort_value};
use super::suggest::SuggestFormat;
use crate::response::JsonBuffer;

/// What the response needs to know about its request.
#[derive(Clone, Debug, Default)]
pub struct ResponseFormat {
    pub(super) sort: Vec<SortKey>,
    pub(super) aggregations: Option<Arc<AggregationFormats>>,
    pub(super) query_names: Vec<String>,
    pub(super) inner_hits: Vec<freshdex_core::inner_hits::InnerHits>,
    pub(super) suggesters: Vec<SuggestFormat>,
    pub(super) collapse_field: Option<FieldId>,
    pub(super) count_limit: Option<u64>,
    pub(super) shows_version: bool,
    pub(super) shows_sequence_number: bool,
    pub(super) has_typed_keys: bool,
    pub(super) fields: Option<Box<FieldSelection>>,
    /// `stored_fields: _none_`
    pub(super) omits_key: bool,
    /// `rest_total_hits_as_int`.
    pub(super) is_total_integer: bool,
    /// The positions of the page among the merged hits of several indexes.
    pub(super) merged_page: std::ops::Range<usize>,
    /// See [`super::common_cursor::find_common_kinds`]. It is empty for one index.
    pub(super) common_kinds: Vec<Option<freshdex_core::schema::FieldKind>>,
    /// The `timeout` of a search of several indexes.
    pub merged_timeout: Option<std::time::Duration>,
    /// About the memory of what only a hit needs, and of `sort`, in a search of several indexes.
    pub(super) hit_format_bytes: usize,
    pub(super) sort_bytes: usize,
    pub(super) deferred_aggregations: Option<Arc<super::merge::DeferredAggregations>>,
}

impl ResponseFormat {
    /// Returns the format of a search that selects no index.
    pub fn for_no_index(is_total_integer: bool) -> Self {
        Self {
            count_limit: Some(super::request::DEFAULT_COUNT_LIMIT),
            is_total_integer,
            ..Self::default()
        }
    }

    pub fn parses_sources(&self) -> bool {
        self.fields.is_some()
            || self
                .aggregations
                .as_ref()
                .is_some_and(|formats| formats.is_costly())
    }

    /// Appends the members of the response to an open object.
    pub fn write_response(
        &self,
        output: &mut JsonBuffer,
        definition: &IndexDefinition,
        response: &SearchResponse,
        elapsed: Duration,
    ) -> Result<()> {
        let shard_count = definition.get_shard_count();
        self.write_header(
            output,
            shard_count,
            response.match_count,
            response.max_score,
            elapsed,
        );
        for hit_index in 0..response.hits.len() {
            self.write_whole_hit(output, self, definition, response, hit_index)?;
        }
        output.push_raw("]}");
        if let Some(formats) = &self.aggregations {
            formats.write_aggregations(output, &response.aggregations, self)?;
        }
        if let Some(results) = response
            .phase_results
            .as_ref()
            .filter(|_| !self.suggesters.is_empty())
        {
            output.push_raw(r#","suggest":{"#);
            let mut documents = results.suggested_documents.iter();
            let write_next_document = &mut |output: &mut JsonBuffer| {
                let document = documents
                    .next()
                    .ok_or_else(|| Error::internal("a suggested row was not fetched"))?;
                output
                    .push_raw(r#","_index":"#)
                    .push_string(&definition.name)
                    .push_raw(r#","_id":"#)
                    .push_string(&document.key);
                self.write_document(output, definition, document)
            };
            for (format, suggestions) in self.suggesters.iter().zip(&results.suggestions) {
                format.write_member(
                    output.push_separator(),
                    suggestions,
                    self.has_typed_keys,
                    write_next_document,
                )?;
            }
            output.push_raw("}");
        }
        Ok(())
    }

    /// Appends the members before the first hit.
    pub(super) fn write_header(
        &self,
        output: &mut JsonBuffer,
        shard_count: u32,
        match_count: u64,
        max_score: Option<f32>,
        elapsed: Duration,
    ) {
        output
            .push_raw(r#""took":"#)
            .push_integer(elapsed.as_millis() as u64)
            .push_raw(r#","timed_out":false,"#);
        output.push_shards(shard_count).push_raw(r#","hits":{"#);
        match (self.count_limit, self.is_total_integer) {
            (None, false) => output.push_raw(""),
            (None, true) => output.push_raw(r#""total":-1,"#),
            (_, true) => output
                .push_raw(r#""total":"#)
                .push_integer(match_count)
                .push_raw(","),
            (Some(limit), false) => {
                output
                    .push_raw(r#""total":{"value":"#)
                    .push_integer(match_count.min(limit));
                output.push_raw(if match_count > limit {
                    r#","relation":"gte"},"#
                } else {
                    r#","relation":"eq"},"#
                })
            }
        };
        output
            .push_raw(r#""max_score":"#)
            .push_f32(max_score)
            .push_raw(r#","hits":["#);
    }

    /// `search_format` has the named queries and the inner hits. It is `self`, except for the hits of an aggregation.
    pub(super) fn write_whole_hit(
        &self,
        output: &mut JsonBuffer,
        search_format: &Self,
        definition: &IndexDefinition,
        response: &SearchResponse,
        hit_index: usize,
    ) -> Result<()> {
        output.check_budget()?;
        self.write_hit(
            output.push_separator(),
            definition,
            &response.hits[hit_index],
        )?;
        let results = response.phase_results.as_deref();
        if let Some(lists) = results.and_then(|results| results.inner_hits.get(hit_index)) {
            super::inner_hits::write_inner_hits(
                output,
                definition,
                &search_format.inner_hits,
                lists,
                search_format.is_total_integer,
            )?;
        }
        if let Some(indexes) = results.and_then(|results| results.matched_queries.get(hit_index)) {
            super::inner_hits::write_matched_queries(output, indexes, |index| {
                &search_format.query_names[index]
            });
        }
        output.push_raw("}");
        Ok(())
    }

    fn write_document(
        &self,
        output: &mut JsonBuffer,
        definition: &IndexDefinition,
        document: &Document,
    ) -> Result<()> {
        if let Some(fields) = &self.fields {
            fields.write_members(output, &definition.schema, document)?;
        } else {
            output.push_source(&document.source_json);
        }
        Ok(())
    }

    /// Leaves the hit's object open.
    fn write_hit(
        &self,
        output: &mut JsonBuffer,
        definition: &IndexDefinition,
        hit: &Hit,
    ) -> Result<()> {
        let document = &hit.document;
        match self.omits_key {
            true => output
                .push_raw(r#"{"_index":"#)
                .push_string(&definition.name),
            false => output.push_identity(&definition.name, &document.key),
        };
        if self.shows_version {
            output
                .push_raw(r#","_version":"#)
                .push_integer(document.document_version);
        }
        if self.shows_sequence_number {
            output.push_sequence_number(document.sequence_number);
        }
        output.push_raw(r#","_score":"#).push_f32(hit.score);
        self.write_document(output, definition, document)?;
        if let (Some(field_id), Some(Some(value))) = (self.collapse_field, hit.sort_values.last())
            && self.fields.is_none()
        {
            let field = definition.schema.get_field(field_id);
            output
                .push_raw(r#","fields":{"#)
                .push_string(&field.name)
                .push_raw(":[");
            write_scalar(output, field.kind, value).push_raw("]}");
        }
        if !self.sort.is_empty() {
            output.push_raw(r#","sort":["#);
            for (position, (key, value)) in self.sort.iter().zip(&hit.sort_values).enumerate() {
                let common_kind = self.common_kinds.get(position).copied().flatten();
                write_sort_value(
                    output.push_separator(),
                    &definition.schema,
                    key,
                    common_kind,
                    value,
                );
            }
            output.push_raw("]");
        }
        Ok(())
    }
}
