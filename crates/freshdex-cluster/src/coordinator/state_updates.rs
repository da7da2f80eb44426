//! Sends durable states to the nodes, without the definitions and templates that they already have.
//!
//! A catalog can have many megabytes, and a state shares its connection with heartbeats and publications. So a node
//! requests large definitions with a call, whose reply is encoded and decoded outside the control loops.
//! From cluster version 4 on, a state also omits the indexes that have not changed at all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::IndexId;
use freshdex_runtime::{Executor, Time};
use futures::FutureExt;
use futures::future::Either;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::administration::{Administration, AdministrationReply};
use super::store_task::StoreTask;
use super::{CoordinationMessage, CoordinatorHost};
use crate::catalog::retention::Retention;
use crate::catalog::{ClusterState, IndexState, NodeId, Placement, Split, load_state};
use crate::rpc::{Alternative, Context};

/// After it, a node that cannot reach the store asks the coordinator again.
const STORE_READ_TIMEOUT: Duration = Duration::from_secs(10);

/// Larger definitions are sent only on request.
const MAX_ANNOUNCED_BYTES: usize = 1 << 20;

/// A state is sent again only once a link of this rate has had the time to deliver the last copy.
const MIN_BYTES_PER_SECOND: f64 = 1_000_000.0;

/// A state whose `unchanged` indexes, and possibly its templates, are completed from the receiver's state.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StateUpdate {
    state: ClusterState,
    unchanged: BTreeMap<IndexId, (Vec<Placement>, Option<Split>)>,
    has_templates: bool,
    /// Every catalog from this version up to that of `state` has the omitted parts.
    min_catalog_version: u64,
    /// Absent from the message below cluster version 4.
    #[serde(
        skip_serializing_if = "Option::is_none",
        deserialize_with = "deserialize_last_member"
    )]
    retention: Option<RetentionUpdate>,
}

/// The first two variants have the encoding of an `Option`.
#[derive(Debug, Serialize, Deserialize)]
enum RetentionUpdate {
    Omitted,
    Version4(Arc<Retention>),
    /// From cluster version 5, whose members a message has only within JSON text.
    Json(
        #[serde(
            serialize_with = "serialize_json",
            deserialize_with = "deserialize_json"
        )]
        Arc<Retention>,
    ),
}

fn serialize_json<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&serde_json::to_string(value).map_err(serde::ser::Error::custom)?)
}

fn deserialize_json<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    deserializer: D,
) -> Result<T, D::Error> {
    serde_json::from_str(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

/// Reads a member that a message may end without.
fn deserialize_last_member<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or_default())
}

impl StateUpdate {
    pub(super) fn estimate_size_bytes(&self) -> usize {
        self.state.estimate_definition_bytes()
    }

    /// Returns `None` if `known` lacks an omitted part, or is not older than the update.
    fn complete_state(&self, known: &ClusterState) -> Option<ClusterState> {
        if known.catalog_version < self.min_catalog_version || known.revision >= self.state.revision
        {
            return None;
        }
        let mut state = self.state.clone();
        if !self.has_templates {
            state.templates = known.templates.clone();
        }
        if state.get_cluster_version() >= ClusterVersion::V4 {
            state.retention = match self.retention.as_ref()? {
                RetentionUpdate::Omitted => known.retention.clone(),
                RetentionUpdate::Version4(retention) | RetentionUpdate::Json(retention) => {
                    retention.clone()
                }
            };
        }
        for (index_id, (shards, split)) in &self.unchanged {
            let index = IndexState {
                shards: shards.clone(),
                split: *split,
                ..known.indexes.get(index_id)?.clone()
            };
            state.indexes.insert(*index_id, index);
        }
        Some(state)
    }
}

/// An update without the indexes that every state from `base_revision` on has in the same form.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StateDelta {
    update: StateUpdate,
    base_revision: u64,
    omitted_ids: Vec<Range<IndexId>>,
}

impl StateDelta {
    fn complete_state(&self, known: &ClusterState) -> Option<ClusterState> {
        if known.revision < self.base_revision {
            return None;
        }
        let mut state = self.update.complete_state(known)?;
        let omitted = (self.omitted_ids.iter()).flat_map(|ids| known.indexes.range(ids.clone()));
        let mut indexes: BTreeMap<_, _> = omitted.map(|(id, index)| (*id, index.clone())).collect();
        indexes.extend(state.indexes);
        state.indexes = indexes;
        Some(state)
    }
}

/// Completes the updates that a node receives.
pub(crate) struct StateReceiver {
    host: Arc<CoordinatorHost>,
    request: Option<StoreTask<Option<Arc<ClusterState>>>>,
}

impl StateReceiver {
    pub(crate) fn new(host: Arc<CoordinatorHost>) -> Self {
        Self {
            host,
            request: None,
        }
    }

    /// Returns the state of `update`, or requests the parts that this node lacks.
    pub(crate) fn receive_update(
        &mut self,
        context: &Context,
        from: NodeId,
        update: &StateUpdate,
    ) -> Option<ClusterState> {
        let state = update.complete_state(&context.state);
        if state.is_none() {
            self.request_state(context, from, update.state.revision);
        }
        state
    }

    /// Like [`Self::receive_update`].
    pub(crate) fn receive_delta(
        &mut self,
        context: &Context,
        from: NodeId,
        delta: &StateDelta,
    ) -> Option<ClusterState> {
        let state = delta.complete_state(&context.state);
        if state.is_none() {
            self.request_state(context, from, delta.update.state.revision);
        }
        state
    }

    /// Asks the sender of a state for it. If that call fails, as it does on a slow link, it is read from the store.
    fn request_state(&mut self, context: &Context, from: NodeId, revision: u64) {
        let known_revision = context.state.revision;
        if known_revision < revision && self.request.is_none() {
            let (known, endpoint) = (context.state.clone(), context.endpoint.clone());
            let versions = context.config.get_supported_versions();
            self.request = Some(StoreTask::spawn(&self.host, |host| async move {
                let (request, server) = (
                    Administration::GetStateUpdate { known_revision },
                    host.clone(),
                );
                let (call, reply) = async move {
                    endpoint
                        .call_node(&server, from, request, Alternative::None)
                        .await
                }
                .remote_handle();
                let _call = host.runtime.spawn(Executor::Request, call);
                match reply.await {
                    Ok(AdministrationReply::StateUpdate(update)) => {
                        update.complete_state(&known).map(Arc::new)
                    }
                    _ => {
                        let read = load_state(&host.control_store, &known, versions);
                        let result = host
                            .runtime
                            .run_with_timeout(STORE_READ_TIMEOUT, read)
                            .await?;
                        Some(result.ok()??.state)
                    }
                }
            }));
        }
    }

    pub(crate) fn take_requested_state(&mut self) -> Option<Arc<ClusterState>> {
        StoreTask::take_result(&mut self.request)?
    }
}

/// The first state that had the current value of a part of the catalog.
#[derive(Clone, Copy)]
struct Change {
    revision: u64,
    catalog_version: u64,
}

pub(super) struct StateSender {
    state: Arc<ClusterState>,
    /// By index, and with `None` for the templates.
    changes: BTreeMap<Option<IndexId>, Change>,
    /// The first revision that can be the base of a delta. Nodes derive the state of a claim from different sources.
    min_base_revision: u64,
    /// By index, the first revision with its current value, if that was announced in this term.
    index_revisions: BTreeMap<IndexId, u64>,
    retention_change: Change,
    resend_times: BTreeMap<NodeId, Time>,
}

impl StateSender {
    /// `state` is that of a claim, which has the catalog of the revision before it.
    pub(super) fn new(state: Arc<ClusterState>) -> Self {
        let change = Change {
            revision: state.revision - 1,
            catalog_version: state.catalog_version,
        };
        let parts = state.indexes.keys().copied().map(Some).chain([None]);
        Self {
            changes: parts.map(|part| (part, change)).collect(),
            min_base_revision: state.revision + 1,
            index_revisions: BTreeMap::new(),
            retention_change: change,
            state,
            resend_times: BTreeMap::new(),
        }
    }

    /// Sends the next durable state to its members.
    pub(super) fn announce_state(&mut self, context: &mut Context, state: &Arc<ClusterState>) {
        let previous = std::mem::replace(&mut self.state, state.clone());
        let change = Change {
            revision: state.revision,
            catalog_version: state.catalog_version,
        };
        if state.count_deleted_indexes() > previous.count_deleted_indexes() {
            self.changes.retain(|part, _| {
                part.is_none_or(|index_id| state.indexes.contains_key(&index_id))
            });
            (self.index_revisions).retain(|index_id, _| state.indexes.contains_key(index_id));
        }
        for current in state.list_changed_indexes(&previous) {
            let index_id = &current.index.id;
            self.index_revisions.insert(*index_id, state.revision);
            let is_same =
                |old: &IndexState| Arc::ptr_eq(&old.index.definition, &current.index.definition);
            if !previous.indexes.get(index_id).is_some_and(is_same) {
                self.changes.insert(Some(*index_id), change);
            }
        }
        if !Arc::ptr_eq(&previous.templates, &state.templates) {
            self.changes.insert(None, change);
        }
        if !Arc::ptr_eq(&previous.retention, &state.retention) {
            self.retention_change = change;
        }
        self.resend_times.retain(|_, time| context.now < *time);
        self.send_state(context, state.members.keys().copied(), previous.revision);
    }

    /// Sends the last announced state to a node that has `known_revision`, unless a copy may still be in transit.
    pub(super) fn resend_state(
        &mut self,
        context: &mut Context,
        node_id: NodeId,
        known_revision: u64,
    ) {
        if self
            .resend_times
            .get(&node_id)
            .is_none_or(|time| context.now >= *time)
        {
            self.send_state(context, [node_id], known_revision);
        }
    }

    fn send_state(
        &mut self,
        context: &mut Context,
        receivers: impl IntoIterator<Item = NodeId>,
        known_revision: u64,
    ) {
        let (state, omitted_ids) = (known_revision >= self.min_base_revision
            && self.state.get_cluster_version() >= ClusterVersion::V4)
            .then(|| self.omit_known_indexes(known_revision))
            .unzip();
        let state = state.unwrap_or_else(|| ClusterState::clone(&self.state));
        let mut update = self.remove_known_parts(state.clone(), known_revision);
        if update.estimate_size_bytes() > MAX_ANNOUNCED_BYTES {
            update = self.remove_known_parts(state, self.state.revision);
        }
        let update = match omitted_ids {
            Some(omitted_ids) => Either::Left(Arc::new(StateDelta {
                update,
                base_revision: known_revision,
                omitted_ids,
            })),
            None => Either::Right(Arc::new(update)),
        };
        let create_message = |is_local: bool| match &update {
            _ if is_local => CoordinationMessage::State(self.state.clone()),
            Either::Left(delta) => CoordinationMessage::StateDelta(delta.clone()),
            Either::Right(update) => CoordinationMessage::StateUpdate(update.clone()),
        };
        let size_bytes = postcard::experimental::serialized_size(&create_message(false))
            .expect("a message can be encoded");
        let transit_duration = Duration::from_secs_f64(size_bytes as f64 / MIN_BYTES_PER_SECOND);
        for node_id in receivers {
            let resend_time = self.resend_times.entry(node_id).or_default();
            *resend_time = (context.now + transit_duration).max(*resend_time);
            context.send_directly(node_id, create_message(node_id == context.node_id));
        }
    }

    /// Returns the state without the indexes that have not changed after `known_revision`, and their ids.
    fn omit_known_indexes(&self, known_revision: u64) -> (ClusterState, Vec<Range<IndexId>>) {
        let mut ranges: Vec<Range<IndexId>> = Vec::new();
        let mut state = self.state.clone_without_indexes();
        let mut revisions = self.index_revisions.iter().peekable();
        for (&index_id, index) in &self.state.indexes {
            let revision = revisions.next_if(|(id, _)| **id == index_id);
            if revision.is_some_and(|(_, revision)| *revision > known_revision) {
                state.indexes.insert(index_id, index.clone());
            } else if let Some(last) = ranges.last_mut().filter(|last| last.end == index_id) {
                last.end += 1;
            } else {
                ranges.push(index_id..index_id + 1);
            }
        }
        (state, ranges)
    }

    pub(super) fn create_update(&self, known_revision: u64) -> StateUpdate {
        self.remove_known_parts(ClusterState::clone(&self.state), known_revision)
    }

    fn remove_known_parts(&self, mut state: ClusterState, known_revision: u64) -> StateUpdate {
        let is_known = |part| self.changes[&part].revision <= known_revision;
        let unchanged = (state.indexes)
            .extract_if(.., |index_id, _| is_known(Some(*index_id)))
            .map(|(index_id, index)| (index_id, (index.shards, index.split)))
            .collect();
        if is_known(None) {
            state.templates = Arc::default();
        }
        let known_changes = self.changes.iter().filter(|(part, _)| is_known(**part));
        let known_retention =
            Some(&self.retention_change).filter(|change| change.revision <= known_revision);
        StateUpdate {
            retention: match state.get_cluster_version() {
                version if version < ClusterVersion::V4 => None,
                _ if known_retention.is_some() => Some(RetentionUpdate::Omitted),
                ClusterVersion::V4 => Some(RetentionUpdate::Version4(state.retention.clone())),
                _ => Some(RetentionUpdate::Json(state.retention.clone())),
            },
            state,
            unchanged,
            has_templates: !is_known(None),
            min_catalog_version: known_changes
                .map(|(_, change)| change)
                .chain(known_retention)
                .map(|change| change.catalog_version)
                .max()
                .unwrap_or(0),
        }
    }
}
