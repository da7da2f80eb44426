//! What the name of an index adds to a search: the filters of its aliases, `_index` and `indices_boost`.

use std::cell::Cell;
use std::sync::Arc;

use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::query::{BoolQuery, Query};
use freshdex_core::source_filter::matches_wildcard;
use freshdex_core::{Error, IndexDefinition, Result, Schema};

use super::common_cursor::IndexSet;
use super::date_math::RequestClock;
use super::query::{QueryParser, apply_boost, match_any, parse_boost};
use crate::index_permission::IndexPermission;
use crate::limits::{MAX_PATTERN_COUNT, check_limit};

/// How a request has reached an index.
#[derive(Clone, Default)]
pub struct SearchScope {
    pub definition: Option<Arc<IndexDefinition>>,
    /// A row must match the filter of one of these aliases, unless there is none.
    pub filtered_aliases: Vec<String>,
    /// The creation time of the search's point in time.
    pub pinned_millis: Option<i64>,
    /// Whether the hits are merged with those of other indexes.
    pub is_one_of_several: bool,
    /// Whether the hits are the rows of a change by query or a `_reindex`.
    pub is_change: bool,
    /// Those indexes and this one.
    pub index_set: Option<Arc<IndexSet>>,
    /// The aliases that a request may test for.
    pub permission: IndexPermission,
}

impl SearchScope {
    /// `names` are the index's own name or its aliases. One without a filter selects all rows.
    pub fn new<'a>(
        definition: &Arc<IndexDefinition>,
        names: impl IntoIterator<Item = &'a str>,
    ) -> Self {
        let find_filtered_alias = |name: &str| {
            definition.aliases.get(name)?.filter_json.as_ref()?;
            Some(name.to_owned())
        };
        let aliases: Option<_> = names.into_iter().map(find_filtered_alias).collect();
        Self {
            definition: Some(definition.clone()),
            filtered_aliases: aliases.unwrap_or_default(),
            permission: IndexPermission::get_current(),
            ..Self::default()
        }
    }

    /// Returns the size of the text that a parse reads beside the request's body.
    pub fn get_filter_bytes(&self) -> usize {
        self.list_filters().map(|(_, json)| json.len()).sum()
    }

    fn list_filters(&self) -> impl Iterator<Item = (&str, &str)> {
        self.filtered_aliases.iter().filter_map(|name| {
            let alias = self.definition.as_ref()?.aliases.get(name)?;
            Some((name.as_str(), alias.filter_json.as_deref()?))
        })
    }

    fn matches_name(&self, pattern: &str, permission: &IndexPermission) -> bool {
        (self.definition.as_ref()).is_some_and(|definition| {
            if !pattern.contains('*') {
                let has_name =
                    definition.name == pattern || definition.aliases.contains_key(pattern);
                return has_name && permission.permits_name(pattern);
            }
            definition
                .list_names()
                .any(|name| matches_wildcard(pattern, name) && permission.permits_name(name))
        })
    }

    /// Returns the factor of the first entry of an `indices_boost` that names the index.
    pub(super) fn parse_index_boost(&self, entries: &JsonValue<'_>) -> Result<f32> {
        let mut members = Vec::new();
        for entry in entries.list_elements() {
            members.extend(entry.expect_object("indices_boost")?);
        }
        check_limit(
            "entries of [indices_boost]",
            members.len(),
            MAX_PATTERN_COUNT,
        )?;
        let mut first_factor = None;
        for (pattern, value) in members {
            let factor = parse_boost(value)?;
            first_factor = first_factor.or(self
                .matches_name(pattern, &self.permission)
                .then_some(factor));
        }
        Ok(first_factor.unwrap_or(1.0))
    }
}

/// Fails unless `filter_json` is a valid filter of the alias `name` on `schema`.
pub fn check_alias_filter(schema: &Schema, name: &str, filter_json: &str) -> Result<()> {
    let clock = RequestClock::default();
    let mut parser = QueryParser::new(schema, &clock);
    parser.parse_alias_filter(name, filter_json).map(drop)
}

pub(super) fn intersect_queries(query: Query, filter: Query) -> Query {
    Query::Bool(BoolQuery {
        must: vec![query],
        filter: vec![filter],
        ..BoolQuery::default()
    })
}

/// The filter of the aliases through which a request reads an index.
pub(super) struct AliasFilter {
    query: Query,
    json_bytes: usize,
    copy_count: Cell<usize>,
}

impl AliasFilter {
    /// Each copy counts toward a limit, because the budget of parsed bodies covers only the first.
    pub(super) fn copy_query(&self) -> Result<Query> {
        let description =
            "bytes of alias filters, counted for each vector clause and [global] aggregation";
        let copied_bytes = self.copy_count.replace(self.copy_count.get() + 1) * self.json_bytes;
        check_limit(description, copied_bytes, MAX_COPIED_FILTER_BYTES)?;
        Ok(self.query.clone())
    }

    /// Adds the filter to each vector search in `query`, so that it applies before the nearest rows are chosen.
    fn restrict_vector_searches(&self, query: &mut Query) -> Result<()> {
        for child in query.list_children_mut() {
            self.restrict_vector_searches(child)?;
        }
        let Query::Knn { filter, .. } = query else {
            return Ok(());
        };
        let own_filter = filter.get_or_insert_with(|| Query::MatchAll.into());
        let previous = std::mem::replace(&mut **own_filter, Query::MatchNone);
        **own_filter = intersect_queries(previous, self.copy_query()?);
        Ok(())
    }

    fn restrict_query(&self, query: &mut Query) -> Result<()> {
        self.restrict_vector_searches(query)?;
        if !matches!(query, Query::Knn { .. }) {
            *query = intersect_queries(
                std::mem::replace(query, Query::MatchNone),
                self.copy_query()?,
            );
        }
        Ok(())
    }
}

impl<'a> QueryParser<'a> {
    pub(super) fn selects_changed_rows(&self) -> bool {
        self.scope.is_some_and(|scope| scope.is_change)
    }

    /// Returns the mappings of the index, for the parameters that its schema lacks.
    pub(super) fn find_mappings(&self) -> Result<Option<&JsonValue<'a>>> {
        let Some(definition) = self.scope.and_then(|scope| scope.definition.as_ref()) else {
            return Ok(None);
        };
        let mappings =
            (self.mappings).get_or_init(|| JsonValue::parse_text(&definition.mappings_json));
        mappings.as_ref().map(Some).map_err(Error::clone)
    }

    /// Must precede the other parts of the request.
    pub(super) fn enter_scope(&mut self, scope: &'a SearchScope) -> Result<()> {
        self.scope = Some(scope);
        let filters = scope
            .list_filters()
            .map(|(name, json)| self.parse_alias_filter(name, json));
        let filters: Vec<_> = filters.collect::<Result<_>>()?;
        self.named_queries.clear();
        self.inner_hits.clear();
        self.permission = scope.permission.clone();
        let query = match <[_; 1]>::try_from(filters) {
            Ok([filter]) => Some(filter),
            Err(filters) => (!filters.is_empty()).then(|| match_any(filters)),
        };
        self.alias_filter = query.map(|query| AliasFilter {
            query,
            json_bytes: scope.get_filter_bytes(),
            copy_count: Cell::new(0),
        });
        Ok(())
    }

    fn parse_alias_filter(&mut self, name: &str, filter_json: &str) -> Result<Query> {
        self.parse_secondary_filter(&JsonValue::parse_request(filter_json)?, "filter")
            .map_err(|error| {
                let message = format!("the [filter] of alias [{name}]: {}", error.message);
                Error::new(error.kind, message)
            })
    }

    /// Applies the filter of the aliases and the factor of `indices_boost` to the query of a request.
    pub(super) fn apply_scope(&self, query: &mut Query, is_hybrid: bool, boost: f32) -> Result<()> {
        match (&self.alias_filter, is_hybrid) {
            (_, true) if boost != 1.0 => {
                return Err(create_unsupported_error("indices_boost", "hybrid"));
            }
            (Some(filter), true) => query
                .list_children_mut()
                .try_for_each(|subquery| filter.restrict_query(subquery))?,
            (Some(filter), false) => filter.restrict_query(query)?,
            (None, _) => {}
        }
        if boost != 1.0 {
            *query = apply_boost(std::mem::replace(query, Query::MatchNone), boost);
        }
        Ok(())
    }

    /// Applies the filter of the aliases to the vector searches of a query that only scores or describes hits.
    pub(super) fn restrict_secondary_query(&self, mut query: Query) -> Result<Query> {
        if let Some(filter) = &self.alias_filter {
            filter.restrict_vector_searches(&mut query)?;
        }
        Ok(query)
    }

    /// Returns the query for a condition on `_index`, which holds if one of `patterns` names the index or an alias of it.
    pub(super) fn create_index_query(&mut self, patterns: &[JsonValue<'_>]) -> Result<Query> {
        check_limit("values of [_index]", patterns.len(), MAX_INDEX_TERM_COUNT)?;
        let mut is_match = false;
        for (position, pattern) in patterns.iter().enumerate() {
            let pattern = super::query::expect_pattern(pattern, "_index")?;
            // A wildcard is matched against every alias. The first value belongs to its clause.
            self.count_clauses(usize::from(position > 0 && pattern.contains('*')))?;
            is_match |= self
                .scope
                .is_some_and(|scope| scope.matches_name(pattern, &self.permission));
        }
        Ok(match is_match {
            true => Query::MatchAll,
            false => Query::MatchNone,
        })
    }
}

const MAX_INDEX_TERM_COUNT: usize = 1024;
const MAX_COPIED_FILTER_BYTES: usize = 4 << 20;
