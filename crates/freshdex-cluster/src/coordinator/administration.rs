//! The coordinator's handling of index creation and deletion, settings and status requests.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::catalog::CatalogChange;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::{Health, Index, IndexId, MemberList};
use freshdex_core::{Error, ErrorKind, IndexDefinition, Result};
use freshdex_runtime::Pool;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::deferred_replies::EarlierWrites;
use super::progress::IndexProgress;
use super::retention::RetentionChange;
use super::state_updates::StateUpdate;
use super::{Coordinator, CoordinatorEvent, CoordinatorHost};
use crate::catalog::{IndexState, Placement, Split};
use crate::rpc::{Context, Request, RequestKind};

/// Bounds the size of the catalog. Below cluster version 4, every change writes all of it.
const MAX_INDEX_COUNT: usize = 20_000;
const MAX_VERSION_3_INDEX_COUNT: usize = 1000;
const MAX_DELETED_TOKEN_COUNT: usize = 1000;

/// An index has one shard per node by default, but enough to apply writes on several cores.
const MIN_DEFAULT_SHARD_COUNT: usize = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Administration {
    CreateIndex {
        definition: Arc<IndexDefinition>,
        token: u64,
    },
    DeleteIndex {
        index_id: IndexId,
        /// An earlier attempt may have deleted the index.
        is_repeated: bool,
    },
    /// Changes nothing unless the index still equals `expected`. Another shard count only starts a split.
    ReplaceDefinition {
        expected: Index,
        definition: Arc<IndexDefinition>,
    },
    ChangeCatalog {
        change: CatalogChange,
        token: u64,
    },
    CancelSplit(Split),
    SetMergesPaused(bool),
    GetStatus,
    ListMembers,
    GetStateUpdate {
        known_revision: u64,
    },
    /// Replaces [`Self::ReplaceDefinition`] from cluster version 3 on. A repetition with the same token has no effect.
    ReplaceDefinitionOnce {
        expected: Index,
        definition: Arc<IndexDefinition>,
        token: u64,
    },
    /// `request` has a token, and has no effect if an earlier copy's may have been evicted.
    Expiring {
        /// No copy of `request` was applied up to this version.
        catalog_version: u64,
        request: Box<Self>,
    },
    /// Keeps the mapping of an index unchanged for a while, so that a write can commit.
    DelayMappingMerges(IndexId, Duration),
    /// Returns the catalog version of a lease record that was sent after this request arrived.
    ConfirmCatalogVersion,
    /// From cluster version 4.
    ChangeRetention {
        change: RetentionChange,
        token: u64,
    },
    /// The barrier of a change of the index's definition, without a change. From cluster version 5.
    WaitForBarrier(IndexId),
}

impl Administration {
    /// Returns `false` only if the request leaves every existing index as it is.
    fn can_change_definitions(&self) -> bool {
        match self {
            Self::CreateIndex { definition, .. } => !definition.aliases.is_empty(),
            Self::GetStatus
            | Self::ListMembers
            | Self::ConfirmCatalogVersion
            | Self::WaitForBarrier(_) => false,
            _ => true,
        }
    }

    /// Returns the token that is recorded in the state's `change_tokens`.
    pub(crate) fn get_change_token(&self) -> Option<u64> {
        match *self {
            Self::ChangeCatalog {
                change: CatalogChange::AddNewFields { .. },
                ..
            } => None,
            Self::ChangeRetention { token, .. }
            | Self::ChangeCatalog { token, .. }
            | Self::ReplaceDefinitionOnce { token, .. } => Some(token),
            _ => None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum AdministrationReply {
    Index(Index),
    /// A `ClusterStatus` as JSON, because postcard cannot encode its flattened field.
    Status(String),
    /// The index has changed since the request was prepared.
    Conflict,
    Done,
    Members(MemberList),
    StateUpdate(Box<StateUpdate>),
    /// This copy of an [`Administration::Expiring`] had no effect.
    Expired,
    CatalogVersion(u64),
}

impl Request for Administration {
    const KIND: RequestKind = RequestKind::Administration;
    const REPLY_POOL: Pool = Pool::Catalog;
    type Reply = AdministrationReply;
    type Server = CoordinatorHost;

    fn estimate_reply_bytes(reply: &AdministrationReply) -> usize {
        match reply {
            AdministrationReply::StateUpdate(update) => update.estimate_size_bytes(),
            _ => 0,
        }
    }

    async fn handle_request(self, host: &Arc<CoordinatorHost>) -> Result<AdministrationReply> {
        let (reply, receiver) = oneshot::channel();
        host.send_event(CoordinatorEvent::Administration {
            request: self,
            reply,
        });
        receiver
            .await
            .unwrap_or_else(|_| Err(Error::unavailable("the coordinator changed")))
    }
}

impl Coordinator {
    pub(crate) fn administer_cluster(
        &mut self,
        context: &mut Context,
        request: Administration,
        sender: oneshot::Sender<Result<AdministrationReply>>,
    ) {
        self.clock_timestamp = context.read_clock_timestamp();
        let get_version = |index: &IndexState| (index.index.id, index.index.definition.version);
        // No write is sent to the hidden successor of a split, so it has no former owner to fence.
        let mut old_versions = Vec::new();
        if request.can_change_definitions() {
            old_versions.extend(self.state.list_visible_indexes().map(get_version));
        }
        // A repeated change alters nothing, and must wait like the first one.
        let named_index_ids: Vec<_> = match &request {
            Administration::ReplaceDefinition { expected, .. }
            | Administration::ReplaceDefinitionOnce { expected, .. } => vec![expected.id],
            Administration::ChangeCatalog { change, .. } => self.list_addressed_indexes(change),
            Administration::CreateIndex { definition, .. } => self.list_alias_peers(definition),
            _ => Vec::new(),
        };
        // These give every index of an alias a new version, which concerns only the reads of the unnamed ones.
        let changes_aliases = matches!(
            request,
            Administration::CreateIndex { .. }
                | Administration::ChangeCatalog {
                    change: CatalogChange::UpdateAliases(_),
                    ..
                }
        );
        let reply = match request {
            Administration::Expiring {
                catalog_version,
                request,
            } => {
                let is_expired = request
                    .get_change_token()
                    .is_some_and(|token| self.may_have_evicted_token(token, catalog_version));
                return match is_expired {
                    true => drop(sender.send(Ok(AdministrationReply::Expired))),
                    false => self.administer_cluster(context, *request, sender),
                };
            }
            Administration::GetStatus | Administration::ListMembers
                if !self.is_authoritative(context) =>
            {
                return drop(sender.send(Err(self.host.explain_outage())));
            }
            Administration::ListMembers => {
                return drop(sender.send(Ok(AdministrationReply::Members(context.list_members()))));
            }
            Administration::GetStatus => {
                let mut status = self.get_status(context);
                let outage = self.renewal.describe_store_outage(context);
                if let Some(reason) = outage.or_else(|| self.describe_stalled_put(context.now)) {
                    status.health = status.health.min(Health::Yellow);
                    status.reason = Some(reason);
                }
                if status.health == Health::Red && self.membership.is_term_starting(context.now) {
                    let error = Error::unavailable("the coordinator has just been elected");
                    return drop(sender.send(Err(error)));
                }
                let json = serde_json::to_string(&status).expect("a status has only string keys");
                return drop(sender.send(Ok(AdministrationReply::Status(json))));
            }
            Administration::CreateIndex { definition, token } => self
                .create_index(context, &definition, token)
                .map(AdministrationReply::Index),
            Administration::DeleteIndex {
                index_id,
                is_repeated,
            } => {
                let is_deleted = self.delete_with_descendants(index_id);
                (is_deleted || is_repeated)
                    .then_some(AdministrationReply::Done)
                    .ok_or_else(|| {
                        Error::new(
                            ErrorKind::IndexNotFound,
                            "another request has deleted the index",
                        )
                    })
            }
            Administration::ReplaceDefinition {
                expected,
                definition,
            } => self.change_definition(context, &expected, &definition, None),
            Administration::ReplaceDefinitionOnce {
                expected,
                definition,
                token,
            } => self.change_definition(context, &expected, &definition, Some(token)),
            Administration::ChangeCatalog {
                change:
                    change @ (CatalogChange::AddNewFields { .. }
                    | CatalogChange::MergeMappings { .. }
                    | CatalogChange::Rebuild { .. }),
                token,
            } => return self.enqueue_mapping_merge(change, token, sender),
            Administration::DelayMappingMerges(index_id, delay) => {
                self.delay_mapping_merges(index_id, delay);
                return drop(sender.send(Ok(AdministrationReply::Done)));
            }
            Administration::WaitForBarrier(index_id) => {
                let (writes, reply) = (EarlierWrites::Visible, Ok(AdministrationReply::Done));
                return self.add_deferred_reply(context, vec![index_id], writes, reply, sender);
            }
            Administration::ConfirmCatalogVersion => {
                return self.renewal.reply_after_renewal(sender);
            }
            Administration::GetStateUpdate { known_revision } => {
                let update = Box::new(self.state_sender.create_update(known_revision));
                return drop(sender.send(Ok(AdministrationReply::StateUpdate(update))));
            }
            Administration::ChangeCatalog { change, token } => self
                .change_catalog(change, token)
                .map(|()| AdministrationReply::Done),
            Administration::ChangeRetention { change, token } => self
                .change_retention(context, change, token)
                .map(|()| AdministrationReply::Done),
            Administration::CancelSplit(split) => {
                self.cancel_split(split).map(|()| AdministrationReply::Done)
            }
            Administration::SetMergesPaused(is_paused) => {
                self.state.merges_paused = is_paused;
                Ok(AdministrationReply::Done)
            }
        };
        old_versions.retain(|&(index_id, version)| {
            named_index_ids.contains(&index_id)
                || (!changes_aliases
                    && self.state.find_definition_version(index_id) != Some(version))
        });
        let index_ids = old_versions.iter().map(|(index_id, _)| *index_id).collect();
        self.defer_reply(context, index_ids, EarlierWrites::Visible, reply, sender);
    }

    /// Returns whether `current` is known to differ from `earlier` at most in its mapping and its aliases.
    fn has_same_settings(&self, current: &IndexState, earlier: &Index) -> bool {
        let version = earlier.definition.version;
        let settings_version = self
            .settings_versions
            .get(&earlier.id)
            .copied()
            .unwrap_or(0);
        current.index.definition.version == version
            || (version >= settings_version && !current.is_hidden())
    }

    fn change_definition(
        &mut self,
        context: &Context,
        expected: &Index,
        definition: &IndexDefinition,
        token: Option<u64>,
    ) -> Result<AdministrationReply> {
        let shard_count = expected.definition.shard_count;
        if token.is_some_and(|token| self.state.change_tokens.contains(&token)) {
            let definition = Arc::new(IndexDefinition {
                shard_count,
                ..definition.clone()
            });
            return Ok(AdministrationReply::Index(Index {
                id: expected.id,
                definition,
            }));
        }
        let current = self
            .state
            .indexes
            .get(&expected.id)
            .filter(|state| self.has_same_settings(state, expected));
        let Some(current) = current.map(|state| state.index.definition.clone()) else {
            return Ok(AdministrationReply::Conflict);
        };
        // The fields' options were derived from the new settings and the expected mapping.
        let replaces_fields = definition.schema.settings != current.schema.settings;
        if replaces_fields
            && (current.mappings_json != expected.definition.mappings_json
                || current.schema != expected.definition.schema)
        {
            return Ok(AdministrationReply::Conflict);
        }
        self.admit_replicas(context, Some(&expected.definition), definition)?;
        if definition.shard_count != shard_count {
            self.start_split(context, expected.id, definition.get_shard_count())?;
        }
        let mut schema = if replaces_fields {
            &definition.schema
        } else {
            &current.schema
        }
        .clone();
        schema.limits = definition.schema.limits;
        let definition = IndexDefinition {
            shard_count,
            schema,
            mappings_json: current.mappings_json.clone(),
            aliases: current.aliases.clone(),
            version: current.version,
            ..definition.clone()
        };
        if definition != *current {
            self.replace_definition(expected.id, definition);
            self.settings_versions
                .insert(expected.id, self.state.catalog_version);
        }
        if let Some(token) = token {
            self.record_change_token(token);
        }
        Ok(AdministrationReply::Index(
            self.state.indexes[&expected.id].index.clone(),
        ))
    }

    /// Makes `definition` the next version of an existing index. Requests that were parsed with an earlier one are
    /// parsed again.
    pub(super) fn replace_definition(
        &mut self,
        index_id: IndexId,
        mut definition: IndexDefinition,
    ) {
        if let Some(state) = self.state.indexes.get_mut(&index_id) {
            self.state.catalog_version += 1;
            definition.version = self.state.catalog_version;
            let previous = std::mem::replace(&mut state.index.definition, Arc::new(definition));
            self.update_successor_definition(index_id);
            self.retain_definition(index_id, previous);
        }
    }

    /// Takes an index and its replicas out of the state.
    pub(super) fn remove_index(&mut self, index_id: IndexId) {
        self.state.indexes.remove(&index_id);
        self.progress.remove(&index_id);
        self.settings_versions.remove(&index_id);
        self.state.catalog_version += 1;
    }

    pub(super) fn record_deleted_token(&mut self, creation_token: u64) {
        self.state.deleted_tokens.push_front(creation_token);
        self.state.deleted_tokens.truncate(MAX_DELETED_TOKEN_COUNT);
    }

    pub(super) fn admit_index_count(&self, added_count: usize) -> Result<()> {
        let max_index_count = match self.state.get_cluster_version() >= ClusterVersion::V4 {
            true => MAX_INDEX_COUNT,
            false => MAX_VERSION_3_INDEX_COUNT,
        };
        if self.state.indexes.len() + added_count > max_index_count {
            return Err(Error::invalid_request(format!(
                "the cluster has its limit of {max_index_count} indexes"
            )));
        }
        Ok(())
    }

    fn create_index(
        &mut self,
        context: &Context,
        definition: &IndexDefinition,
        creation_token: u64,
    ) -> Result<Index> {
        let name = &definition.name;
        if self.state.deleted_tokens.contains(&creation_token) {
            let message = format!("index [{name}] was created, and another request has deleted it");
            return Err(Error::new(ErrorKind::IndexNotFound, message));
        }
        match self.state.find_index(name) {
            Some(existing) if existing.creation_token == creation_token => {
                return Ok(existing.index.clone());
            }
            Some(_) => {
                return Err(Error::new(
                    ErrorKind::IndexAlreadyExists,
                    format!("index [{name}] already exists"),
                ));
            }
            None => self.admit_index_count(1)?,
        }
        self.admit_aliases(definition)?;
        let default_shard_count = self.state.members.len().max(MIN_DEFAULT_SHARD_COUNT) as u32;
        let shard_count = definition.shard_count.unwrap_or(default_shard_count);
        let definition = IndexDefinition {
            shard_count: Some(shard_count),
            ..definition.clone()
        };
        self.admit_replicas(context, None, &definition)?;
        Ok(self.insert_index(definition, creation_token))
    }

    /// Adds an index under the next id.
    pub(super) fn insert_index(
        &mut self,
        mut definition: IndexDefinition,
        creation_token: u64,
    ) -> Index {
        let shard_count = definition.get_shard_count();
        definition.version = self.state.catalog_version + 1;
        let index = Index {
            id: self.state.get_assigned_index_ids().end,
            definition: Arc::new(definition),
        };
        let shards = vec![Placement::default(); shard_count as usize];
        self.state.created_index_count += 1;
        self.state.catalog_version += 1;
        self.progress
            .insert(index.id, IndexProgress::new(shards.len()));
        self.state.indexes.insert(
            index.id,
            IndexState {
                index: index.clone(),
                creation_token,
                shards,
                split: None,
            },
        );
        self.retain_new_index(index.id);
        index
    }
}
