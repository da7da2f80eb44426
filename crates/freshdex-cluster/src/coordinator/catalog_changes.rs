//! Applies changes of aliases and templates. Each is validated completely before the state changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshdex_core::catalog::{
    Access, AliasAction, AliasOperation, AliasTable, CatalogChange, resolve_name,
};
use freshdex_core::service::{Index, IndexId};
use freshdex_core::{IndexDefinition, Result};

use super::Coordinator;

/// A gateway repeats a request for at most its query timeout.
const MAX_TOKEN_COUNT: usize = 1000;

impl Coordinator {
    pub(super) fn change_catalog(&mut self, change: CatalogChange, token: u64) -> Result<()> {
        if self.state.change_tokens.contains(&token) {
            return Ok(());
        }
        match change {
            CatalogChange::AddNewFields { .. }
            | CatalogChange::MergeMappings { .. }
            | CatalogChange::Rebuild { .. } => {
                unreachable!("mappings are merged outside the control loop")
            }
            CatalogChange::UpdateAliases(actions) => self.update_aliases(&actions)?,
            CatalogChange::PutTemplate {
                template,
                must_be_new,
            } => {
                self.state.templates =
                    Arc::new(self.state.templates.put_template(template, must_be_new)?);
            }
            CatalogChange::DeleteTemplates { kind, pattern } => {
                self.state.templates =
                    Arc::new(self.state.templates.delete_templates(kind, &pattern)?);
            }
        }
        self.record_change_token(token);
        Ok(())
    }

    pub(super) fn record_change_token(&mut self, token: u64) {
        self.state.change_tokens.push_front(token);
        self.state.change_tokens.truncate(MAX_TOKEN_COUNT);
        self.state.catalog_version += 1;
    }

    /// Returns whether `token` may have been recorded after `catalog_version`, and evicted. Each token raises the version.
    pub(super) fn may_have_evicted_token(&self, token: u64, catalog_version: u64) -> bool {
        self.state.catalog_version > catalog_version + MAX_TOKEN_COUNT as u64
            && !self.state.change_tokens.contains(&token)
    }

    /// Returns the indexes that `change` addresses, whether or not it alters them.
    pub(super) fn list_addressed_indexes(&self, change: &CatalogChange) -> Vec<IndexId> {
        let find_id = |name: &String| Some(self.state.find_index(name)?.index.id);
        match change {
            CatalogChange::UpdateAliases(actions) => {
                let table = self.create_alias_table();
                let matches = actions
                    .iter()
                    .flat_map(|action| table.match_indexes(&action.indexes));
                let names = BTreeSet::from_iter(matches.flatten());
                // A removal takes no writes from an index that it does not name.
                let additions = actions.iter().filter(|action| {
                    matches!(
                        action.operation,
                        AliasOperation::Add(_) | AliasOperation::AddWithFilter(..)
                    )
                });
                let aliases = additions.flat_map(|action| &action.aliases);
                let mut index_ids = self.list_implicit_write_indexes(aliases, &names);
                index_ids.extend(names.into_iter().filter_map(find_id));
                index_ids
            }
            _ => Vec::new(),
        }
    }

    /// Returns the other indexes from which the aliases of `definition` can take writes.
    pub(super) fn list_alias_peers(&self, definition: &IndexDefinition) -> Vec<IndexId> {
        self.list_implicit_write_indexes(definition.aliases.keys(), &[&definition.name].into())
    }

    /// Returns each index that gets the writes to one of `aliases` until the indexes with `new_names` have that alias too.
    /// If they have it already, the request may be a repetition, and any other index of that alias may have got its writes.
    /// An index with `is_write_index` keeps its role unless a request names it.
    fn list_implicit_write_indexes<'a>(
        &self,
        aliases: impl Iterator<Item = &'a String>,
        new_names: &BTreeSet<&String>,
    ) -> Vec<IndexId> {
        let mut holders = BTreeMap::from_iter(aliases.map(|name| (name, Vec::new())));
        if holders.is_empty() {
            return Vec::new();
        }
        let mut repeated_aliases = BTreeSet::new();
        for index in self.state.list_named_indexes() {
            for (name, alias) in &index.definition.aliases {
                match holders.get_mut(name) {
                    Some(_) if new_names.contains(&index.definition.name) => {
                        _ = repeated_aliases.insert(name)
                    }
                    Some(holders) => holders.push((index.id, alias.is_write_index)),
                    None => {}
                }
            }
        }
        (holders.into_iter())
            .filter(|(name, holders)| holders.len() == 1 || repeated_aliases.contains(name))
            .flat_map(|(_, holders)| holders)
            .filter_map(|(index_id, is_write_index)| is_write_index.is_none().then_some(index_id))
            .collect()
    }

    pub(super) fn find_named_index(&self, name: &str) -> Result<Index> {
        resolve_name(self.state.list_named_indexes(), name, Access::Read).cloned()
    }

    pub(super) fn create_alias_table(&self) -> AliasTable {
        AliasTable::new(
            self.state
                .list_named_indexes()
                .map(|index| &*index.definition),
        )
    }

    fn update_aliases(&mut self, actions: &[AliasAction]) -> Result<()> {
        let previous = self.create_alias_table();
        let next = previous.apply_actions(actions)?;
        for name in previous.0.keys().filter(|name| !next.0.contains_key(*name)) {
            self.delete_with_descendants(self.find_named_index(name)?.id);
        }
        self.install_aliases(&previous, &next)
    }

    /// Fails if the name or the aliases of a new index conflict with those of the others, and prepares those for it.
    pub(super) fn admit_aliases(&mut self, definition: &IndexDefinition) -> Result<()> {
        let is_involved = |other: &&IndexDefinition| {
            !other.aliases.is_empty() || definition.aliases.contains_key(&other.name)
        };
        let definitions = (self.state.list_named_indexes()).map(|index| &*index.definition);
        let previous = AliasTable::new(definitions.filter(is_involved));
        let mut next = previous.clone();
        next.0
            .insert(definition.name.clone(), definition.aliases.clone());
        next.check_invariants()?;
        self.install_aliases(&previous, &next)
    }

    fn install_aliases(&mut self, previous: &AliasTable, next: &AliasTable) -> Result<()> {
        let names = previous.list_affected_indexes(next).into_iter();
        for name in names.filter(|name| previous.0.contains_key(*name)) {
            let index = self.find_named_index(name)?;
            let mut definition = IndexDefinition::clone(&index.definition);
            definition.aliases = next.0[name].clone();
            self.replace_definition(index.id, definition);
        }
        Ok(())
    }
}
