//! The state of each node and shard as the coordinator sees it, with the reason for an operator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshdex_core::ShardId;
use freshdex_core::recovery::ReplicaRecovery;
use freshdex_core::service::{ClusterStatus, Health, NodeState, NodeStatus, ShardStatus};
use freshdex_runtime::Time;

use super::Coordinator;
use super::health::Symptom;
use super::placement::{ShardCondition, get_desired_replica_count};
use crate::catalog::{IndexState, NodeId, Placement, ShardKey};
use crate::rpc::Context;

/// A write fails after this long.
const STALLED_PUT_AGE: Duration = Duration::from_secs(10);

impl Coordinator {
    /// Returns the reason for health while a healthy node has a PUT that does not complete, as when one of several
    /// store endpoints is lost. No node gets a diagnosis then, because the others do no better.
    pub(super) fn describe_stalled_put(&self, now: Time) -> Option<String> {
        let mut members = self.state.members.values();
        members.find_map(|member| {
            let age = self.membership.find_observation(now, member.id)?.puts.pending?;
            let is_healthy = !self.health.get_summary().is_unhealthy(member.id);
            (is_healthy && age >= STALLED_PUT_AGE).then(|| {
                format!(
                    "the object store has not completed a PUT of node {} for {} s; writes can wait, and that node's log names the object",
                    member.name,
                    age.as_secs()
                )
            })
        })
    }

    /// Returns the reason for health while a deleted index cannot add its last writes to its history.
    fn describe_failed_deletion(&self) -> Option<String> {
        let indexes = self.state.indexes.values();
        let mut deleted_indexes = indexes.filter(|state| state.index.definition.is_deleted);
        deleted_indexes.find_map(|state| {
            let failure = (state.list_placements())
                .find_map(|(key, placement)| self.find_failure(key, placement.owner))?;
            let name = &state.index.definition.name;
            Some(format!(
                "{} [{name}] lacks its last writes; repair it, or send DELETE /_freshdex/history/{name}: {failure}",
ClusterStatus::DELETED_INDEX_PREFIX
            ))
        })
    }

    pub(super) fn get_status(&self, context: &Context) -> ClusterStatus {
        let mut shards = Vec::new();
        for index in self.state.list_visible_indexes() {
            shards.extend(
                index
                    .list_placements()
                    .map(|(key, placement)| self.get_shard_status(context, index, key, placement)),
            );
        }
        let mut nodes: Vec<_> = self
            .renewal
            .get_durable()
            .state
            .members
            .values()
            .map(|member| member.name.clone())
            .collect();
        nodes.sort();
        let reason = self.describe_failed_deletion();
        ClusterStatus {
            health: shards
                .iter()
                .map(|shard| shard.health)
                .chain(reason.as_ref().map(|_| Health::Yellow))
                .min()
                .unwrap_or(Health::Green),
            coordinator: self.get_member_name(self.state.coordinator),
            reason,
            term: self.state.term,
            cluster_version: self.renewal.get_durable().state.cluster_version,
            nodes,
            node_states: self.list_node_states(context.now),
            merges_paused: self.state.merges_paused,
            shards,
        }
    }

    fn list_node_states(&self, now: Time) -> BTreeMap<String, NodeStatus> {
        let mut states = BTreeMap::new();
        for (name, loss) in self.membership.get_losses().list_losses(now) {
            let minutes = now.saturating_sub(loss.time).as_secs() / 60;
            let age = match minutes {
                0 => "less than a minute".to_owned(),
                1..120 => format!("{minutes} min"),
                _ => format!("{} h", minutes / 60),
            };
            let (state, cause) = if loss.is_planned {
                (NodeState::Stopped, "after a stop signal")
            } else {
                (NodeState::Lost, "because its heartbeats stopped")
            };
            let status = NodeStatus {
                state,
                reason: Some(format!("removed {age} ago, {cause}")),
                free_cache_bytes: None,
                zone: loss.zone.clone(),
                max_cluster_version: None,
                former_shards: self.group_by_index(&loss.shards),
            };
            states.insert(name.clone(), status);
        }
        for member in self.state.members.values() {
            states.insert(member.name.clone(), self.get_member_status(member.id));
        }
        states
    }

    /// Omits the shards of deleted and hidden indexes.
    fn group_by_index(&self, keys: &[ShardKey]) -> BTreeMap<String, BTreeSet<ShardId>> {
        let names: BTreeMap<_, _> = (self.state.list_visible_indexes())
            .map(|state| (state.index.id, &state.index.definition.name))
            .collect();
        let mut shards = BTreeMap::<_, BTreeSet<_>>::new();
        for key in keys {
            if let Some(&name) = names.get(&key.index_id) {
                shards.entry(name.clone()).or_default().insert(key.shard_id);
            }
        }
        shards
    }

    fn get_member_status(&self, node_id: NodeId) -> NodeStatus {
        let (state, reason) = match self.health.get_summary().diagnoses.get(&node_id) {
            _ if self.state.draining.contains(&node_id) => {
                let reason = "it hands over its shards after a stop signal";
                (NodeState::Draining, Some(reason.to_owned()))
            }
            Some(diagnosis) => {
                let state = match diagnosis.symptom {
                    Symptom::PutFailure => NodeState::StoreUnreachable,
                    Symptom::CacheFailure => NodeState::CacheFailed,
                    _ => NodeState::Slow,
                };
                let prefix = if diagnosis.severity.is_unhealthy() {
                    ""
                } else {
                    "recovered, and in hold-down after this fault: "
                };
                (
                    state,
                    Some(format!("{prefix}{}", diagnosis.symptom.get_description())),
                )
            }
            None => (NodeState::Healthy, None),
        };
        NodeStatus {
            state,
            reason,
            free_cache_bytes: Some(self.membership.get_free_cache_bytes(node_id)),
            zone: self.state.members[&node_id].zone.clone(),
            max_cluster_version: self.membership.find_max_cluster_version(node_id),
            former_shards: BTreeMap::new(),
        }
    }

    fn describe_unhealthy_node(&self, node_id: NodeId) -> Option<String> {
        let diagnosis = self.health.get_summary().find_current_diagnosis(node_id)?;
        let name = self.get_member_name(node_id);
        Some(format!(
            "node {name} is unhealthy: {}",
            diagnosis.symptom.get_description()
        ))
    }

    /// Returns why a shard is red.
    fn find_outage_reason(
        &self,
        key: ShardKey,
        placement: &Placement,
        condition: &ShardCondition,
    ) -> Option<String> {
        let reason = match placement.owner {
            None => "no node can own the shard: none reaches the store and has the cache space"
                .to_owned(),
            Some(owner) if !condition.is_owner_active => format!(
                "owner {} is still recovering the shard from the store",
                self.get_member_name(owner)
            ),
            Some(_) if self.find_read_timestamp(key.index_id).is_none() => {
                "the index waits until each of its shards has a serving owner".to_owned()
            }
            Some(_) if condition.serving_replicas.is_empty() => {
                "no replica has applied the acknowledged writes yet".to_owned()
            }
            Some(owner) => return self.find_failure(key, [owner]),
        };
        Some(
            self.find_failure(key, placement.list_replicas())
                .unwrap_or(reason),
        )
    }

    /// Returns why a shard that is not red is yellow.
    fn find_degradation_reason(
        &self,
        now: Time,
        index: &IndexState,
        key: ShardKey,
        placement: &Placement,
        condition: &ShardCondition,
    ) -> Option<String> {
        if let Some(failure) = self.find_failure(key, placement.list_replicas()) {
            return Some(failure);
        }
        if let Some(failure) = self.find_child_failure(index, key) {
            return Some(format!("the split is delayed: {failure}"));
        }
        let desired_count = self.count_desired_replicas(now, index);
        let serving_count = condition.serving_replicas.len();
        // A replica that moves serves until its replacement does.
        if placement.leaving.is_some() && serving_count >= desired_count {
            return None;
        }
        let is_behind = |replica: &NodeId| !condition.serving_replicas.contains(replica);
        if let Some(replica) = placement.list_replicas().find(is_behind) {
            let name = self.get_member_name(replica);
            return self
                .describe_unhealthy_node(replica)
                .or_else(|| Some(format!("the replica on {name} is catching up")));
        }
        (serving_count < desired_count).then(|| format!("{serving_count} of {desired_count} replicas; waiting for a node to return, or for cache space on another"))
    }

    /// Returns why one of `replicas` cannot open the shard or take it over.
    pub(super) fn find_failure(
        &self,
        key: ShardKey,
        replicas: impl IntoIterator<Item = NodeId>,
    ) -> Option<String> {
        let failures = &self.progress[&key.index_id].shards[key.shard_id as usize].failures;
        replicas
            .into_iter()
            .find_map(|replica| failures.get(&replica).cloned())
    }

    fn find_child_failure(&self, index: &IndexState, key: ShardKey) -> Option<String> {
        let successor = &self.state.indexes[&index.find_own_split()?.successor_id];
        successor
            .list_placements()
            .filter(|(child_key, _)| self.state.find_parent(*child_key) == Some(key))
            .find_map(|(child_key, child)| self.find_failure(child_key, child.list_replicas()))
    }

    fn count_desired_replicas(&self, now: Time, index: &IndexState) -> usize {
        let node_count = self.state.members.len() - self.state.draining.len();
        get_desired_replica_count(
            index,
            node_count.max(self.membership.count_expected_nodes(now)),
        )
    }

    fn get_member_name(&self, node_id: NodeId) -> String {
        self.state
            .members
            .get(&node_id)
            .map(|member| member.name.clone())
            .unwrap_or_default()
    }

    fn get_shard_status(
        &self,
        context: &Context,
        index: &IndexState,
        key: ShardKey,
        placement: &Placement,
    ) -> ShardStatus {
        let progress = &self.progress[&key.index_id];
        let mut condition = Self::get_shard_condition(progress, key, placement);
        let shard = &progress.shards[key.shard_id as usize];
        let successor = placement
            .owner
            .filter(|_| shard.is_in_handover(context.now, placement));
        condition.is_owner_active |= successor.is_some();
        let is_serving = |node_id: &NodeId| condition.serving_replicas.contains(node_id);
        let (standbys, recovering_standbys): (Vec<_>, Vec<_>) =
            placement.standbys.iter().copied().partition(is_serving);
        let outage_reason = (self.find_outage_reason(key, placement, &condition))
            .or_else(|| context.pool_losses.get(&key).cloned());
        let (health, reason) = match outage_reason {
            Some(reason) => (Health::Red, Some(reason)),
            None => {
                match self.find_degradation_reason(context.now, index, key, placement, &condition) {
                    Some(reason) => (Health::Yellow, Some(reason)),
                    None => (
                        Health::Green,
                        successor.map(|owner| {
                            format!("{} is taking over the shard", self.get_member_name(owner))
                        }),
                    ),
                }
            }
        };
        let health = match &shard.warning {
            Some(_) => health.min(Health::Yellow),
            None => health,
        };
        let reasons = reason.into_iter().chain(shard.warning.clone());
        let reason = reasons.reduce(|reason, warning| format!("{reason}; {warning}"));
        let list_names = |node_ids: Vec<NodeId>| {
            node_ids
                .into_iter()
                .map(|id| self.get_member_name(id))
                .collect()
        };
        let find_recovery = |node_id| {
            Some(ReplicaRecovery {
                progress: *shard
                    .recoveries
                    .get(&node_id)
                    .filter(|_| !is_serving(&node_id))?,
                node: self.get_member_name(node_id),
            })
        };
        ShardStatus {
            index: index.index.definition.name.clone(),
            shard: key.shard_id,
            health,
            reason,
            epoch: placement.epoch,
            owner: placement.owner.map(|owner| self.get_member_name(owner)),
            standbys: list_names(standbys),
            recovering_standbys: list_names(recovering_standbys),
            recoveries: placement
                .list_replicas()
                .filter_map(find_recovery)
                .collect(),
            has_failed_owner: health == Health::Red
                && self.find_failure(key, placement.owner).is_some(),
            has_unknown_sizes: progress.shards[key.shard_id as usize].tiers.is_none(),
            unassigned_standby_count: self
                .count_desired_replicas(context.now, index)
                .saturating_sub(1 + placement.standbys.len()),
            read_timestamp: progress.publication.read_timestamp,
            tiers: progress.shards[key.shard_id as usize]
                .tiers
                .unwrap_or_default(),
        }
    }
}
