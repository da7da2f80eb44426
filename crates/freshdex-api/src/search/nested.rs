//! The `nested` query and sort. An inner query is parsed like any other; the shards decide which fields it sees.

use freshdex_core::json::JsonValue;
use freshdex_core::query::Query;
use freshdex_core::query::nested::{ChildScoreMode, NestedQuery, NestedSort};
use freshdex_core::search::SortTarget;
use freshdex_core::{Error, FieldId, Result};

use super::query::{Options, QueryParser, find_field, is_stored_only};

const SCORE_MODES: [(&str, ChildScoreMode); 5] = [
    ("avg", ChildScoreMode::Average),
    ("max", ChildScoreMode::Max),
    ("min", ChildScoreMode::Min),
    ("sum", ChildScoreMode::Sum),
    ("none", ChildScoreMode::None),
];

/// A `nested` clause within another one matches only the children of that one, and none of their ancestors.
fn remove_nested_clauses(query: &mut Query) {
    match query {
        Query::Nested(_) => *query = Query::MatchNone,
        _ => query.list_children_mut().for_each(remove_nested_clauses),
    }
}

impl QueryParser<'_> {
    /// Returns the id of the nested object at `path`.
    pub(super) fn parse_nested_path(&self, path: &JsonValue<'_>) -> Result<FieldId> {
        let path = path.expect_text("path")?;
        if is_stored_only(self.schema, path) {
            find_field(self.schema, path)?;
        }
        self.schema.find_nested_object(path).ok_or_else(|| {
            Error::invalid_request(match self.schema.objects.contains_key(path) {
                true => {
                    format!("[nested] nested object under path [{path:.300}] is not of nested type")
                }
                false => format!("[nested] failed to find nested object under path [{path:.300}]"),
            })
        })
    }

    /// Takes the `nested` option of a sort by `field_id`, or its older forms `nested_path` and `nested_filter`.
    pub(super) fn take_nested_sort(
        &mut self,
        options: &mut Options<'_, '_>,
        field_id: FieldId,
    ) -> Result<SortTarget> {
        let mut sort = NestedSort {
            field_id,
            levels: Vec::new(),
        };
        if let Some(path) = options.take_optional("nested_path") {
            self.add_sort_level(&mut sort, path, options.take_optional("nested_filter"))?;
        }
        let mut next_level = options.take_optional("nested");
        while let Some(level) = next_level {
            let mut options = Options::new("nested", level)?;
            self.add_sort_level(
                &mut sort,
                options.take_required("path")?,
                options.take_optional("filter"),
            )?;
            next_level = options.take_optional("nested");
            options.check_all_taken()?;
        }
        Ok(match sort.levels[..] {
            [] => SortTarget::Field(field_id),
            _ => SortTarget::Nested(sort.into()),
        })
    }

    fn add_sort_level(
        &mut self,
        sort: &mut NestedSort,
        path: &JsonValue<'_>,
        filter: Option<&JsonValue<'_>>,
    ) -> Result<()> {
        let object_id = self.parse_nested_path(path)?;
        let path = self.schema.get_nested_path(object_id);
        if let Some(outer_path) = sort
            .levels
            .last()
            .map(|level| self.schema.get_nested_path(level.0))
            && self
                .schema
                .list_nested_ancestors(path)
                .all(|(other, _)| other != outer_path)
        {
            return Err(Error::invalid_request(format!(
                "[nested] path [{path}] of [sort] is not within [{outer_path}]"
            )));
        }
        let inner_hit_count = self.inner_hits.len();
        let filter = filter.map_or(Ok(Query::MatchAll), |filter| {
            self.parse_secondary_filter(filter, "sort")
        })?;
        self.inner_hits.truncate(inner_hit_count);
        sort.levels.push((object_id, filter));
        Ok(())
    }

    pub(super) fn parse_nested(&mut self, mut options: Options<'_, '_>) -> Result<Query> {
        let path = options.take_required("path")?;
        let query = options.take_required("query")?;
        let score_mode = options
            .take_choice("score_mode", &SCORE_MODES)?
            .unwrap_or(ChildScoreMode::Average);
        let ignores_unmapped = options.take_flag("ignore_unmapped")? == Some(true);
        let inner_hits = options.take_optional("inner_hits");
        let name = path.expect_text("path")?;
        if ignores_unmapped
            && !self.schema.objects.contains_key(name)
            && !is_stored_only(self.schema, name)
        {
            return options.finish_query(Query::MatchNone);
        }
        let object_id = self.parse_nested_path(path)?;
        let first_child = self.inner_hits.len();
        let outer_names = std::mem::take(&mut self.named_queries);
        let query = Box::new(self.parse_secondary_filter(query, "nested")?);
        match inner_hits {
            Some(body) => {
                self.add_inner_hits(body, Some(object_id), *query.clone(), first_child)?
            }
            None => self.inner_hits.truncate(first_child),
        }
        let mut inner_names = std::mem::replace(&mut self.named_queries, outer_names);
        inner_names.values_mut().for_each(remove_nested_clauses);
        self.named_queries.extend(inner_names);
        options.finish_query(Query::Nested(NestedQuery {
            object_id,
            query,
            score_mode,
        }))
    }
}
