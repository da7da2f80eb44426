//! The best completions of one shard.
//!
//! A row or a text can occur once among them, so a search lists growing numbers of the best entries until enough remain.

mod best_entries;
mod matcher;

use std::collections::BTreeSet;

use foldhash::HashMap;
use freshdex_core::query::Query;
use freshdex_core::suggest::{CompletionSuggester, ContextCondition, Suggestion};
use freshdex_core::value::Scalar;
use freshdex_core::value::completion::CompletionEntry;
use freshdex_core::{Result, RowId, ShardId};

use self::best_entries::{BestEntries, EntrySelection};
use self::matcher::KeyMatcher;
use crate::compile::compile_secondary_filter;
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::attribute::Attribute;

const LIMIT_GROWTH_FACTOR: usize = 8;

fn sort_completions(suggestions: &mut [Suggestion]) {
    suggestions.sort_by(|left, right| {
        right
            .score
            .total_cmp(&left.score)
            .then_with(|| (&left.text, left.row).cmp(&(&right.text, right.row)))
    });
}

/// Keeps those of a shard's `suggestions` that can be among the best of all shards. Returns whether no later one can.
fn retain_candidates(suggester: &CompletionSuggester, suggestions: &mut Vec<Suggestion>) -> bool {
    let size = suggester.size as usize;
    if !suggester.skips_duplicates {
        select_completions(suggester, suggestions);
        return suggestions.len() >= size;
    }
    // Another shard can take a row's best text, after which the row's next input counts. Each selected suggestion excludes
    // one row and one text, and so at most two of a set of suggestions that share neither.
    let disjoint_limit = (2 * size).saturating_sub(1);
    let (mut disjoint_rows, mut disjoint_texts) = (BTreeSet::new(), BTreeSet::new());
    let (mut text_counts, mut row_counts) = (
        HashMap::<_, usize>::default(),
        HashMap::<_, usize>::default(),
    );
    let mut indexes = HashMap::<_, usize>::default();
    sort_completions(suggestions);
    for suggestion in std::mem::take(suggestions) {
        let (row, text) = (suggestion.row, suggestion.text.clone());
        if let Some(&index) = indexes.get(&(row, text.clone())) {
            suggestions[index].contexts.extend(suggestion.contexts);
            continue;
        }
        let text_count = text_counts.entry(row).or_default();
        let row_count = row_counts.entry(text.clone()).or_default();
        if disjoint_rows.len() >= disjoint_limit || *text_count >= size || *row_count >= size {
            continue;
        }
        *text_count += 1;
        *row_count += 1;
        if !disjoint_rows.contains(&row) && disjoint_texts.insert(text.clone()) {
            disjoint_rows.insert(row);
        }
        indexes.insert((row, text), suggestions.len());
        suggestions.push(suggestion);
    }
    disjoint_rows.len() >= disjoint_limit
}

/// Keeps the best `size` of `suggestions`, by score and then by text.
pub(crate) fn select_completions(
    suggester: &CompletionSuggester,
    suggestions: &mut Vec<Suggestion>,
) {
    sort_completions(suggestions);
    let mut indexes_by_row = HashMap::<_, usize>::default();
    let mut texts = BTreeSet::new();
    for suggestion in std::mem::take(suggestions) {
        if let Some(&index) = indexes_by_row.get(&suggestion.row) {
            suggestions[index].contexts.extend(suggestion.contexts);
        } else if suggestions.len() < suggester.size as usize
            && (!suggester.skips_duplicates || texts.insert(suggestion.text.clone()))
        {
            indexes_by_row.insert(suggestion.row, suggestions.len());
            suggestions.push(suggestion);
        }
    }
    for suggestion in suggestions {
        suggestion.contexts.sort_unstable();
        suggestion.contexts.dedup();
    }
}

fn matches_context(condition: &ContextCondition, value: &str) -> bool {
    value
        .strip_prefix(&condition.value)
        .is_some_and(|rest| condition.is_prefix || rest.is_empty())
}

pub(crate) struct CompletionSearch<'a> {
    pub context: SearchContext<'a>,
    pub shard_id: ShardId,
    pub suggester: &'a CompletionSuggester,
}

impl<'a> CompletionSearch<'a> {
    pub fn find_completions(&self) -> Result<Vec<Suggestion>> {
        let matchers = self
            .suggester
            .prefixes
            .iter()
            .map(KeyMatcher::new)
            .collect::<Result<Vec<_>>>()?;
        let all_entries = EntrySelection {
            matchers: &matchers,
            boost: 0.0,
            has_context: None,
            row_filter: &Filter::ALL,
        };
        if self.suggester.contexts.is_empty() {
            return self.find_suggestions(all_entries, |_, _| Vec::new());
        }
        let mut suggestions = Vec::new();
        for condition in &self.suggester.contexts {
            let boosted = EntrySelection {
                boost: condition.boost,
                ..all_entries
            };
            let list_own_values = |entry: CompletionEntry<'a>| {
                let contexts = entry.list_contexts().filter(|&(name, value)| {
                    name == condition.name && matches_context(condition, value)
                });
                contexts.map(|(_, value)| value)
            };
            let name_value = |value: &str| (condition.name.clone(), value.to_owned());
            let has_context = |entry| list_own_values(entry).next().is_some();
            let selection = EntrySelection {
                has_context: Some(&has_context),
                ..boosted
            };
            suggestions.extend(self.find_suggestions(selection, |entry, _| {
                list_own_values(entry).map(name_value).collect()
            })?);
            if let Some(field_id) = condition.path_field_id {
                let attribute = Attribute::open(self.context.snapshot, field_id)?;
                let filter = match condition.is_prefix {
                    true => Query::Prefix {
                        field_id,
                        prefix: condition.value.clone(),
                    },
                    false => Query::Terms {
                        field_id,
                        values: vec![Scalar::String(condition.value.clone())],
                    },
                };
                let row_filter = &compile_secondary_filter(self.context, &filter)?;
                suggestions.extend(self.find_suggestions(
                    EntrySelection {
                        row_filter,
                        ..boosted
                    },
                    |_, row_id| {
                        let mut contexts = Vec::new();
                        attribute.visit_values(row_id, attribute.column.get_cell(row_id), |cell| {
                            contexts.extend(
                                attribute
                                    .get_keyword(cell)
                                    .filter(|value| matches_context(condition, value))
                                    .map(name_value),
                            )
                        });
                        contexts
                    },
                )?);
            }
            retain_candidates(self.suggester, &mut suggestions);
        }
        Ok(suggestions)
    }

    fn find_suggestions(
        &self,
        selection: EntrySelection<'_, 'a>,
        list_contexts: impl Fn(CompletionEntry<'a>, RowId) -> Vec<(String, String)>,
    ) -> Result<Vec<Suggestion>> {
        let size = self.suggester.size as usize;
        let attribute = Attribute::open(self.context.snapshot, self.suggester.field_id)?;
        let mut entry_limit = 2 * size.max(1);
        loop {
            let entries = BestEntries::new(self.context, attribute, selection, entry_limit, size)
                .list_entries()?;
            let has_all_entries = entries.len() < entry_limit;
            let mut suggestions = Vec::new();
            for (score, entry, row_ids) in entries {
                self.context
                    .budget
                    .charge_work(100 * row_ids.len() as u64)?;
                suggestions.extend(row_ids.into_iter().map(|row_id| Suggestion {
                    text: entry.input.to_owned(),
                    score,
                    row: Some((self.shard_id, row_id)),
                    contexts: list_contexts(entry, row_id),
                    ..Suggestion::default()
                }));
            }
            if retain_candidates(self.suggester, &mut suggestions) || has_all_entries {
                return Ok(suggestions);
            }
            entry_limit *= LIMIT_GROWTH_FACTOR;
        }
    }
}
