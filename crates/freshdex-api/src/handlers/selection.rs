//! Resolves the names, aliases and patterns of a request that may address any number of indexes.

use freshdex_core::catalog::{list_required_patterns, matches_name, select_names};
use freshdex_core::json::JsonValue;
use freshdex_core::service::Index;
use freshdex_core::{Error, Result};

use crate::error::ApiError;
use crate::hints::parse_flag;
use crate::index_permission::IndexPermission;
use crate::limits::{MAX_NAME_BYTES, MAX_PATTERN_COUNT, check_limit};
use crate::parameters::Parameters;
use crate::route::Endpoint;
use crate::search::{IndexSet, SearchScope};

/// What a request does about a name or a pattern without an index.
#[derive(Clone, Copy, Default)]
pub struct SelectionOptions {
    /// `ignore_unavailable`
    pub ignores_missing_names: bool,
    /// `allow_no_indices: false`
    requires_matches: bool,
    /// Whether `expand_wildcards` has `closed` or `all`, if it is set.
    expands_to_closed: Option<bool>,
}

impl SelectionOptions {
    /// Returns options under which an absent name is no error, and wildcards select closed indexes too.
    pub(super) fn for_any_index() -> Self {
        Self {
            ignores_missing_names: true,
            requires_matches: false,
            expands_to_closed: Some(true),
        }
    }

    /// Supplies the default of `expand_wildcards` for `endpoint`.
    pub(super) fn with_defaults(mut self, endpoint: Endpoint) -> Self {
        use Endpoint::*;
        self.expands_to_closed.get_or_insert(matches!(
            endpoint,
            UpdateMapping
                | UpdateSettings
                | SetIndexClosed(false)
                | GetAliases
                | CatAliases
                | CatIndices
                | CatShards
                | CatRecovery
        ));
        self
    }

    pub fn from_parameters(parameters: &Parameters) -> Result<Self> {
        let mut options = Self::default();
        for (name, value) in parameters.list_values() {
            options.set_option(name, value)?;
        }
        Ok(options)
    }

    /// Ignores any other option.
    pub fn set_option(&mut self, name: &str, value: &JsonValue<'_>) -> Result<()> {
        match name {
            "ignore_unavailable" => self.ignores_missing_names = parse_flag(name, value)?,
            "allow_no_indices" => self.requires_matches = !parse_flag(name, value)?,
            "expand_wildcards" => {
                let mut states = (value.list_elements().iter())
                    .flat_map(|element| element.get_scalar_text().unwrap_or_default().split(','));
                self.expands_to_closed =
                    Some(states.any(|state| matches!(state, "closed" | "all")));
            }
            _ => {}
        }
        Ok(())
    }

    fn expands_to(self, index: &Index) -> bool {
        !index.definition.is_closed || self.expands_to_closed == Some(true)
    }

    /// Fails if a name or a pattern that must have one of `indexes` has none.
    fn check_patterns(self, patterns: &[&str], indexes: &[Index]) -> Result<()> {
        for pattern in list_required_patterns(patterns) {
            let is_wildcard = pattern.contains('*');
            let may_be_absent = match is_wildcard {
                true => !self.requires_matches,
                false => self.ignores_missing_names,
            };
            let is_match = |index: &Index| {
                (!is_wildcard || self.expands_to(index)) && matches_index(pattern, index)
            };
            if !may_be_absent && !indexes.iter().any(is_match) {
                return Err(Error::index_not_found(&format!("{pattern:.300}")));
            }
        }
        Ok(())
    }

    fn check_match_count(self, patterns: &[&str], match_count: usize) -> Result<()> {
        match match_count == 0 && self.requires_matches {
            true => Err(Error::index_not_found(&format!(
                "{:.300}",
                patterns.join(",")
            ))),
            false => Ok(()),
        }
    }
}

/// Returns the name and the aliases of `index`, as far as the key permits them.
pub(super) fn list_permitted_names(index: &Index) -> impl Iterator<Item = &str> {
    let permission = IndexPermission::get_current();
    (index.definition.list_names()).filter(move |name| permission.permits_name(name))
}

/// Returns whether `pattern` matches the name or an alias of `index`.
fn matches_index(pattern: &str, index: &Index) -> bool {
    list_permitted_names(index).any(|name| matches_name(pattern, name))
}

/// Returns whether `expression` is one name, which may still be an alias of several indexes.
pub(super) fn is_single_name(expression: Option<&str>) -> bool {
    expression.is_some_and(|name| name != "_all" && !name.contains(['*', ',']))
}

/// Returns the names, aliases, patterns and exclusions of `expression`, or `None` for all indexes.
pub(super) fn parse_patterns(expression: Option<&str>) -> Result<Option<Vec<&str>>> {
    let Some(expression) = expression.filter(|name| *name != "_all") else {
        return Ok(None);
    };
    let patterns = Vec::from_iter(expression.split(','));
    check_limit("index names", patterns.len(), MAX_PATTERN_COUNT)?;
    for pattern in patterns.iter().filter(|pattern| pattern.contains('*')) {
        check_limit("bytes in an index pattern", pattern.len(), MAX_NAME_BYTES)?;
    }
    Ok(Some(patterns))
}

/// Returns those of `indexes` that `patterns` select for the current key, by name, each with the names that select it.
///
/// An index outside of the key's patterns changes the result only by the 403 for a named alias of it.
pub(super) fn resolve_patterns(
    mut indexes: Vec<Index>,
    patterns: &[&str],
    options: SelectionOptions,
) -> Result<Vec<(Index, Vec<String>)>, ApiError> {
    IndexPermission::get_current().filter_listing(&mut indexes, patterns)?;
    options.check_patterns(patterns, &indexes)?;
    indexes.sort_by(|left, right| left.definition.name.cmp(&right.definition.name));
    let mut selection = Vec::new();
    for index in indexes {
        let names = Vec::from_iter(list_permitted_names(&index));
        let names = select_names(patterns, &names, options.expands_to(&index));
        if !names.is_empty() {
            let names = names.into_iter().map(str::to_owned).collect();
            selection.push((index, names));
        }
    }
    options.check_match_count(patterns, selection.len())?;
    Ok(selection)
}

/// Returns those of `indexes` that a search of `patterns` reads, by name.
pub(super) fn select_indexes(
    indexes: Vec<Index>,
    patterns: &[&str],
    options: SelectionOptions,
) -> Result<Vec<(Index, SearchScope)>, ApiError> {
    let mut selection = Vec::new();
    for (index, names) in resolve_patterns(indexes, patterns, options)? {
        match index.definition.check_open() {
            Ok(()) => {
                let scope = SearchScope::new(&index.definition, names.iter().map(String::as_str));
                selection.push((index, scope));
            }
            Err(_) if options.ignores_missing_names => {}
            Err(error) => return Err(error.into()),
        }
    }
    options.check_match_count(patterns, selection.len())?;
    if selection.len() > 1 {
        let definitions = selection.iter().map(|(index, _)| index.definition.clone());
        let index_set = IndexSet::new(definitions.collect());
        for (_, scope) in &mut selection {
            scope.is_one_of_several = true;
            scope.index_set = Some(index_set.clone());
        }
    }
    Ok(selection)
}
