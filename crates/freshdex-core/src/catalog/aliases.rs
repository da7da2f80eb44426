//! Aliases: further names of indexes.
//!
//! Invariants: no alias has the name of an index, and at most one of an alias's indexes has `is_write_index: true`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{is_selected, list_required_patterns, matches_name, select_names};
use crate::mapping::validate_index_name;
use crate::schema::{Alias, Index};
use crate::{Error, ErrorKind, IndexDefinition, Result};

/// The most pairs of an index and an alias in a cluster.
const MAX_ALIAS_COUNT: usize = 10_000;
/// The most bytes in the filters of those pairs.
const MAX_FILTER_BYTES: usize = 4 << 20;

/// What a request does with the index that it names.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Access {
    Read,
    Write,
}

/// Returns the one of `indexes` that has `name` as its name or as an alias.
pub fn resolve_name<'a>(
    indexes: impl Iterator<Item = &'a Index> + Clone,
    name: &str,
    access: Access,
) -> Result<&'a Index> {
    if let Some(index) = indexes.clone().find(|index| index.definition.name == name) {
        return Ok(index);
    }
    let mut targets = indexes
        .filter_map(|index| Some((index, index.definition.aliases.get(name)?.is_write_index)));
    let target_count = targets.clone().count();
    let problem = match access {
        _ if target_count == 0 => return Err(Error::index_not_found(name)),
        Access::Read => "has more than one index, and a read must name exactly one",
        Access::Write => "has no write index; set [is_write_index] for exactly one of its indexes",
    };
    let is_target = |is_write_index: Option<bool>| {
        is_write_index
            .filter(|_| access == Access::Write)
            .unwrap_or(target_count == 1)
    };
    let target = targets.find(|(_, is_write_index)| is_target(*is_write_index));
    target
        .map(|(index, _)| index)
        .ok_or_else(|| Error::invalid_request(format!("alias [{name}] {problem}")))
}

/// One action of `POST /_aliases`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AliasAction {
    /// Names or patterns of indexes.
    pub indexes: Vec<String>,
    /// Names of aliases, or patterns in a removal.
    pub aliases: Vec<String>,
    pub operation: AliasOperation,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AliasOperation {
    /// The alias has no filter.
    Add(Alias),
    /// Unless `must_exist` is set, an absent alias is an error only if the whole request has no effect.
    Remove {
        must_exist: Option<bool>,
    },
    RemoveIndex,
    /// Needs cluster version 4. A message cannot have the filter within the alias.
    AddWithFilter(Alias, String),
}

/// The aliases of every index, by the index's name, and the names of the closed indexes.
#[derive(Clone, Debug, PartialEq)]
pub struct AliasTable(
    pub BTreeMap<String, BTreeMap<String, Alias>>,
    pub BTreeSet<String>,
);

impl AliasTable {
    pub fn new<'a>(definitions: impl Iterator<Item = &'a IndexDefinition>) -> Self {
        let mut table = Self(BTreeMap::new(), BTreeSet::new());
        for definition in definitions {
            let name = &definition.name;
            table.0.insert(name.clone(), definition.aliases.clone());
            table.1.extend(definition.is_closed.then(|| name.clone()));
        }
        table
    }

    /// Returns the table after all `actions`. Their patterns refer to this table.
    pub fn apply_actions(&self, actions: &[AliasAction]) -> Result<Self> {
        let mut table = self.clone();
        let mut change_count = 0;
        let mut added_filter_bytes = 0;
        let mut absent_pattern = None;
        let (deletions, changes): (Vec<_>, _) = actions
            .iter()
            .partition(|action| action.operation == AliasOperation::RemoveIndex);
        for action in deletions.into_iter().chain(changes) {
            let index_names = self.match_indexes(&action.indexes)?;
            match &action.operation {
                AliasOperation::RemoveIndex => {
                    table.0.retain(|name, _| !index_names.contains(name));
                    change_count += index_names.len();
                }
                AliasOperation::Add(alias) | AliasOperation::AddWithFilter(alias, _) => {
                    let mut alias = alias.clone();
                    if let AliasOperation::AddWithFilter(_, filter_json) = &action.operation {
                        alias.filter_json = Some(filter_json.clone());
                        added_filter_bytes +=
                            filter_json.len() * index_names.len() * action.aliases.len();
                        check_filter_bytes(added_filter_bytes)?;
                    }
                    change_count += index_names.len() * action.aliases.len();
                    check_alias_count(change_count)?;
                    action
                        .aliases
                        .iter()
                        .try_for_each(|name| validate_index_name(name))?;
                    for name in index_names {
                        let aliases = table
                            .0
                            .get_mut(name)
                            .ok_or_else(|| Error::index_not_found(name))?;
                        aliases.extend(
                            action
                                .aliases
                                .iter()
                                .map(|name| (name.clone(), alias.clone())),
                        );
                    }
                }
                AliasOperation::Remove { must_exist } => {
                    let aliases = index_names.iter().flat_map(|name| self.0[*name].keys());
                    let mut selected = BTreeSet::from_iter(aliases.map(String::as_str));
                    selected.retain(|name| {
                        is_selected(&action.aliases, |pattern| matches_name(pattern, name))
                    });
                    for (position, pattern) in action.aliases.iter().enumerate() {
                        if position > 0 && pattern.starts_with('-') {
                            continue;
                        }
                        let is_removed =
                            |name: &str| matches_name(pattern, name) && selected.contains(name);
                        let removed_count = table.remove_aliases(self, &index_names, is_removed);
                        change_count += removed_count;
                        let has_alias = |index_name: &&String| {
                            self.0[*index_name].keys().any(|name| is_removed(name))
                        };
                        match (removed_count, must_exist) {
                            (_, Some(true))
                                if removed_count == 0 || !index_names.iter().all(has_alias) =>
                            {
                                return Err(create_absent_error(pattern));
                            }
                            // This also removes an alias that an earlier action has added.
                            (_, Some(false))
                                if is_selected(&action.aliases, |other| {
                                    matches_name(other, pattern)
                                }) =>
                            {
                                for &index_name in &index_names {
                                    table
                                        .0
                                        .get_mut(index_name)
                                        .map(|aliases| aliases.remove(pattern));
                                }
                            }
                            (0, None) => absent_pattern = Some(pattern),
                            _ => {}
                        }
                    }
                }
            }
        }
        if let (0, Some(pattern)) = (change_count, absent_pattern) {
            return Err(create_absent_error(pattern));
        }
        table.check_invariants()?;
        Ok(table)
    }

    /// Removes the aliases of `previous` that pass `is_removed`, and returns their number.
    fn remove_aliases(
        &mut self,
        previous: &Self,
        index_names: &BTreeSet<&String>,
        is_removed: impl Fn(&str) -> bool,
    ) -> usize {
        let mut removed_count = 0;
        for &index_name in index_names {
            for name in previous.0[index_name]
                .keys()
                .filter(|name| is_removed(name))
            {
                removed_count += 1;
                self.0
                    .get_mut(index_name)
                    .map(|aliases| aliases.remove(name));
            }
        }
        removed_count
    }

    /// Returns the names of the indexes that the `patterns` of an action select. A wildcard selects no closed index.
    pub fn match_indexes(&self, patterns: &[String]) -> Result<BTreeSet<&String>> {
        for pattern in list_required_patterns(patterns) {
            if self.0.values().any(|aliases| aliases.contains_key(pattern)) {
                return Err(Error::invalid_request(format!(
                    "[{pattern}] is an alias; name its indexes instead"
                )));
            }
            if !self.0.keys().any(|name| matches_name(pattern, name)) {
                return Err(Error::index_not_found(pattern));
            }
        }
        let has_name = |name: &&String| {
            !select_names(patterns, &[name.as_str()], !self.1.contains(*name)).is_empty()
        };
        let names = BTreeSet::from_iter(self.0.keys().filter(has_name));
        match names.is_empty() {
            true => Err(Error::index_not_found(&format!(
                "{:.300}",
                patterns.join(",")
            ))),
            false => Ok(names),
        }
    }

    pub fn check_invariants(&self) -> Result<()> {
        check_alias_count(self.0.values().map(BTreeMap::len).sum())?;
        let aliases = self.0.values().flat_map(BTreeMap::values);
        let filters = aliases.flat_map(|alias| &alias.filter_json);
        check_filter_bytes(filters.map(String::len).sum())?;
        let mut writable_names = BTreeSet::new();
        for (name, alias) in self.0.values().flatten() {
            if self.0.contains_key(name) {
                return Err(Error::invalid_request(format!(
                    "[{name}] cannot be the name of both an index and an alias"
                )));
            }
            if alias.is_write_index == Some(true) && !writable_names.insert(name) {
                return Err(Error::invalid_request(format!(
                    "alias [{name}] has more than one write index"
                )));
            }
        }
        Ok(())
    }

    /// Returns the indexes of `next` that have, here or there, an alias that differs on any index.
    ///
    /// Each needs a new version of its definition, because a request through that alias may now address another index.
    pub fn list_affected_indexes<'a>(&self, next: &'a Self) -> Vec<&'a String> {
        let mut changed_names = BTreeSet::new();
        for (table, other) in [(self, next), (next, self)] {
            for (index_name, aliases) in &table.0 {
                let find_other = |name| other.0.get(index_name)?.get(name);
                let changes = aliases
                    .iter()
                    .filter(|&(name, alias)| find_other(name) != Some(alias));
                changed_names.extend(changes.map(|(name, _)| name));
            }
        }
        let is_affected = |index_name: &&String| {
            let mut aliases = [self, next]
                .into_iter()
                .filter_map(|table| table.0.get(*index_name))
                .flatten();
            aliases.any(|(name, _)| changed_names.contains(name))
        };
        next.0.keys().filter(is_affected).collect()
    }
}

fn create_absent_error(pattern: &str) -> Error {
    Error::new(
        ErrorKind::AliasNotFound,
        format!("aliases [{pattern}] missing"),
    )
}

fn check_filter_bytes(size_bytes: usize) -> Result<()> {
    if size_bytes > MAX_FILTER_BYTES {
        return Err(Error::invalid_request(format!(
            "the filters of all aliases exceed the limit of {MAX_FILTER_BYTES} bytes"
        )));
    }
    Ok(())
}

fn check_alias_count(count: usize) -> Result<()> {
    if count > MAX_ALIAS_COUNT {
        return Err(Error::invalid_request(format!(
            "the indexes exceed the limit of {MAX_ALIAS_COUNT} aliases"
        )));
    }
    Ok(())
}
