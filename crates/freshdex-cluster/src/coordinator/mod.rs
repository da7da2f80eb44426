//! The coordinator: the leased role that detects failures, places shards and publishes read timestamps.

pub(crate) mod administration;
mod ancestors;
mod candidacy;
mod catalog_changes;
mod challenge;
mod collector;
mod confirmation;
mod deferred_replies;
mod departures;
mod election;
mod epoch_queries;
mod exclusions;
mod health;
pub(crate) mod heartbeat;
mod host;
mod index_publications;
mod lease;
mod lease_reads;
mod losses;
mod mapping_merges;
mod membership;
mod message;
mod placement;
mod progress;
mod publisher;
mod rechecks;
mod registry;
mod renewal;
mod replica_limit;
mod resignation;
mod results;
pub(crate) mod retention;
mod schedule;
mod slow_standbys;
mod split;
mod state_updates;
mod status;
mod store_task;
mod subscriber;
mod supervision;
pub(crate) mod takeover_probe;
pub(crate) mod view;
mod view_pacer;
mod view_requests;
mod windows;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_core::service::IndexId;
use freshdex_runtime::Time;

use self::collector::Collector;
use self::confirmation::Confirmation;
pub(crate) use self::confirmation::ConfirmationSource;
use self::deferred_replies::DeferredReply;
pub(crate) use self::election::Candidate;
use self::election::Election;
use self::epoch_queries::EpochAnswers;
use self::exclusions::Exclusions;
pub(crate) use self::health::PutTrialRequest;
use self::health::{HealthModel, Severity};
pub(crate) use self::host::{CoordinatorEvent, CoordinatorHost};
pub(crate) use self::index_publications::IndexEntries;
use self::losses::Losses;
use self::mapping_merges::MappingMerge;
use self::membership::Membership;
use self::message::ViewRequest;
pub(crate) use self::message::{CoordinationMessage, NodeCondition, Publication, Report, Timing};
use self::placement::trigger::PlanningTrigger;
use self::placement::{PlacementInput, ShardCondition};
use self::progress::{IndexProgress, MAX_ROUTED_LAG, ProgressInput};
use self::publisher::Publisher;
use self::rechecks::Rechecks;
use self::renewal::LeaseRenewal;
use self::results::ResultRelay;
use self::slow_standbys::SlowStandbys;
use self::split::SplitTimers;
pub(crate) use self::state_updates::StateReceiver;
use self::state_updates::StateSender;
pub(crate) use self::subscriber::RoutingUpdate;
use crate::catalog::measured_time::TimeMeter;
use crate::catalog::{ClusterState, IndexState, NodeDescriptor, NodeId, Placement, ShardKey};
use crate::commit::BatchResults;
use crate::flow::pacer::Pacer;
use crate::replica::{OwnerReport, ReplicaState};
use crate::rpc::Context;

const PLANNING_INTERVAL: Duration = Duration::from_millis(40);
/// In a large catalog, each index and each unsteady one lengthens that by about 20 times what its planning takes.
const PLANNING_DELAY_PER_INDEX: Duration = Duration::from_micros(4);
const PLANNING_DELAY_PER_UNSTEADY_INDEX: Duration = Duration::from_micros(40);

/// The time between updates that cannot advance a read timestamp, in clusters that pace their progress messages.
const DEFERRED_UPDATE_INTERVAL: Duration = Duration::from_millis(8);

/// A coordinator that took over a released lease does not release it this soon for being slow, so that nodes which
/// all find each other slow do not pass it around forever.
const MIN_TERM_DURATION: Duration = Duration::from_secs(3);

pub(crate) struct Coordinator {
    host: Arc<CoordinatorHost>,

    /// The state as decided. Reports are judged by it at once; other nodes see it only when it is durable.
    pub(crate) state: ClusterState,
    renewal: LeaseRenewal,
    /// The predecessor served no read timestamp above it.
    term_start: Timestamp,
    resignation_allowed_time: Time,
    /// A node that is elected while it drains serves until then, because no other one has just been able to claim.
    drain_resignation_time: Time,
    /// Until then, a drained coordinator waits for the voter that it has asked to claim the lease.
    succession_deadline: Option<Time>,
    membership: Membership,
    health: HealthModel,
    exclusions: Exclusions,
    slow_standbys: SlowStandbys,
    /// The nodes that report the progress of their standbys only with heartbeats.
    deferring_nodes: BTreeSet<NodeId>,
    progress: BTreeMap<IndexId, IndexProgress>,
    /// The indexes whose publication does not reflect every report.
    outdated_index_ids: BTreeSet<IndexId>,
    rechecks: Rechecks,
    has_new_reports: bool,
    can_advance_read_timestamp: bool,
    update_pacer: Pacer,
    last_update_time: Time,
    /// When the routes must be checked for a standby that has stopped reporting.
    route_check_time: Option<Time>,
    last_planning_time: Time,
    /// When a member that was silent at the last planning is to be removed.
    removal_time: Option<Time>,
    planning_trigger: PlanningTrigger,
    /// The revision of the decided state, and the durable state, at the last update.
    updated_revision: u64,
    updated_durable_state: Arc<ClusterState>,
    updated_deletion_count: u64,
    /// The indexes with a replica that does not serve, or with admission pressure.
    unsteady_index_ids: BTreeSet<IndexId>,
    state_sender: StateSender,
    confirmation: Confirmation,
    epoch_answers: EpochAnswers,
    publisher: Publisher,
    result_relay: ResultRelay,
    /// By index, a version of its definition after which no setting has changed. An index without one has had no change.
    settings_versions: BTreeMap<IndexId, u64>,
    mapping_merges: Vec<MappingMerge>,
    deferred_replies: Vec<DeferredReply>,
    collector: Collector,
    split_timers: SplitTimers,
    /// The cluster clock at the start of the current request or poll.
    clock_timestamp: Timestamp,
    /// Set while an index has a history.
    time_meter: Option<TimeMeter>,
}

impl Coordinator {
    fn new(
        host: Arc<CoordinatorHost>,
        context: &Context,
        election: Election,
        mut losses: Losses,
    ) -> Self {
        let Election {
            durable,
            previous,
            send_time,
            supporters,
            has_awaited_pongs,
            ..
        } = election;
        let state = ClusterState::clone(&durable.state);
        losses.observe_change(context.now, &context.state, &state);
        let replaced = previous.as_ref().map(|previous| &previous.record.value);
        let was_released = replaced.is_some_and(|record| record.is_released);
        let term_start =
            Timestamp::end_of_micros(replaced.map_or(0, |record| record.clock_limit_micros));
        let failed_holder = replaced
            .map(|record| record.holder.id)
            .filter(|holder| !supporters.contains(holder));
        let failed_zone =
            failed_holder.and_then(|holder| state.members.get(&holder)?.zone.as_ref());
        let has_failed = |member: &NodeDescriptor| {
            let is_silent = member.id != context.node_id && !supporters.contains(&member.id);
            let is_in_failed_zone = failed_zone.is_some() && member.zone.as_ref() == failed_zone;
            failed_holder == Some(member.id)
                || (is_in_failed_zone && is_silent && has_awaited_pongs)
        };
        let cluster_size = durable.record.value.cluster_size;
        let last_publication = host.publication.read().clone().unwrap_or_default();
        let mut membership = Membership::new(context.now, &state, cluster_size, has_failed, losses);
        membership.set_restarted_names(durable.record.value.restarted_names.clone());
        // A released lease is claimed as soon as a quorum has answered.
        if !was_released {
            membership.record_unanswered_pings(&[&supporters[..], &[context.node_id]].concat());
        }
        Self {
            state_sender: StateSender::new(durable.state.clone()),
            collector: Collector::new(context.now, &durable),
            renewal: LeaseRenewal::new(
                host.clone(),
                context,
                durable,
                send_time,
                supporters,
                membership.get_losses(),
            ),
            host,
            term_start,
            resignation_allowed_time: context.now
                + if was_released {
                    MIN_TERM_DURATION
                } else {
                    Duration::ZERO
                },
            drain_resignation_time: context.now
                + MIN_TERM_DURATION * u32::from(state.draining.contains(&context.node_id)),
            health: HealthModel::new(context.now, last_publication.health.clone()),
            exclusions: Exclusions::default(),
            slow_standbys: SlowStandbys::default(),
            deferring_nodes: BTreeSet::new(),
            succession_deadline: None,
            membership,
            progress: state
                .indexes
                .iter()
                .map(|(id, index)| (*id, IndexProgress::new(index.shards.len())))
                .collect(),
            outdated_index_ids: BTreeSet::new(),
            rechecks: Rechecks::default(),
            has_new_reports: true,
            can_advance_read_timestamp: false,
            update_pacer: Pacer::default(),
            last_update_time: Time::ZERO,
            route_check_time: None,
            last_planning_time: Time::ZERO,
            removal_time: None,
            planning_trigger: PlanningTrigger::default(),
            updated_revision: 0,
            updated_durable_state: Arc::default(),
            updated_deletion_count: 0,
            unsteady_index_ids: BTreeSet::new(),
            confirmation: Confirmation::default(),
            epoch_answers: EpochAnswers::default(),
            publisher: Publisher::new(&state, term_start),
            result_relay: ResultRelay::default(),
            settings_versions: (state.indexes.iter())
                .map(|(id, state)| (*id, state.index.definition.version))
                .collect(),
            mapping_merges: Vec::new(),
            deferred_replies: Vec::new(),
            split_timers: SplitTimers::new(),
            clock_timestamp: term_start,
            time_meter: None,
            state,
        }
    }

    /// Lets a process that is not a member join before the first placement, so that it keeps its predecessor's shards.
    fn invite_node(&mut self, context: &mut Context, node_id: NodeId) {
        let state = &self.renewal.get_durable().state;
        if !state.members.contains_key(&node_id) {
            self.state_sender
                .resend_state(context, node_id, state.revision - 1);
            self.publisher.request_publication(node_id);
        }
    }

    fn announce_durable_state(&mut self, context: &mut Context) {
        let state = &self.renewal.get_durable().state;
        if state.revision > context.state.revision {
            context
                .endpoint
                .network
                .set_members(&state.members.values().collect::<Vec<_>>());
            self.state_sender.announce_state(context, state);
        }
        self.has_new_reports = true;
    }

    pub(crate) fn receive_view_request(
        &mut self,
        context: &Context,
        from: NodeId,
        request: ViewRequest,
        source: ConfirmationSource,
    ) {
        self.confirmation
            .add_request(context, &self.renewal, from, request, source);
    }

    pub(crate) fn request_provisional_view(&mut self, from: NodeId, request: &ViewRequest) {
        self.publisher.request_provisional_view(from, request);
    }

    /// Tells `gateway` once the commit at `timestamp` is visible.
    pub(crate) fn relay_commit(
        &mut self,
        (index_id, timestamp, gateway): (IndexId, Timestamp, NodeId),
        results: Option<BatchResults>,
    ) {
        let progress = self.progress.get(&index_id);
        let read_timestamp = progress.map(|progress| progress.publication.read_timestamp);
        (self.result_relay).add_commit((index_id, timestamp, gateway), results, read_timestamp);
    }

    pub(crate) fn record_report_policy(&mut self, from: NodeId, defers_standby_reports: bool) {
        if !defers_standby_reports {
            self.deferring_nodes.remove(&from);
        } else if self.deferring_nodes.insert(from) {
            (self.deferring_nodes).retain(|node_id| self.state.members.contains_key(node_id));
        }
    }

    pub(crate) fn receive_report(&mut self, context: &mut Context, report: Report) {
        let from = report.member.id;
        context.observe_clock(report.clock_micros);
        let is_accepted = self
            .membership
            .accept_report(context.now, &mut self.state, &report);
        let durable_state = &self.renewal.get_durable().state;
        if report.state_revision < durable_state.revision && !report.has_only_progress {
            self.state_sender
                .resend_state(context, from, report.state_revision);
        }
        // A node joins only after it has heard the coordinator, which proves that both directions work.
        if !is_accepted && !report.has_only_progress {
            self.publisher.request_publication(from);
        }
        self.publisher.receive_report(&report);
        for results in report.results {
            let (index_id, gateway) = (results.key.index_id, results.batch_id.gateway);
            self.relay_commit((index_id, results.commit_timestamp, gateway), Some(results));
        }
        if !is_accepted {
            return;
        }
        self.has_new_reports = true;
        for replica in &report.replicas {
            let ShardKey { index_id, shard_id } = replica.key;
            let Some((index, progress)) = self
                .state
                .indexes
                .get_mut(&index_id)
                .zip(self.progress.get_mut(&index_id))
            else {
                continue;
            };
            self.can_advance_read_timestamp |= progress.can_advance_read_timestamp(from, replica);
            self.outdated_index_ids.insert(index_id);
            // A standby relays its owner's watermark, which can be ahead of the standby's own clock.
            context.observe_clock(
                replica
                    .applied
                    .map_or(0, |watermark| watermark.timestamp.to_micros()),
            );
            let placement = &mut index.shards[shard_id as usize];
            progress.shards[shard_id as usize].receive_report(
                context.now,
                placement,
                from,
                replica,
            );
            if !placement.has_manifest && matches!(replica.owner, Some(OwnerReport::Active { .. }))
            {
                placement.has_manifest = true;
                self.state.revision += 1;
            }
            if matches!(replica.owner, Some(OwnerReport::Stopped { epoch }) if epoch == placement.epoch)
            {
                placement.assign_owner(from, context.read_clock());
                self.state.revision += 1;
            }
        }
    }

    fn get_planning_interval(&self) -> Duration {
        let delay = PLANNING_DELAY_PER_INDEX * self.state.indexes.len() as u32
            + PLANNING_DELAY_PER_UNSTEADY_INDEX * self.unsteady_index_ids.len() as u32;
        PLANNING_INTERVAL + delay * u32::from(self.state.has_many_indexes())
    }

    fn is_planning_due(&self, context: &mut Context) -> bool {
        let exited_ids = self.list_exited_members(context);
        let is_informed = self.membership.is_informed(context.now);
        match exited_ids.is_empty() {
            true => {
                is_informed
                    && (context.get_elapsed(self.last_planning_time)
                        >= self.get_planning_interval()
                        || (self.removal_time).is_some_and(|time| context.poll_deadline(time)))
            }
            false => is_informed || self.membership.has_all_reports(&exited_ids),
        }
    }

    fn poll_coordinator(&mut self, context: &mut Context) {
        self.clock_timestamp = context.read_clock_timestamp();
        self.record_clock_reading();
        self.poll_mapping_merges(context);
        if self.is_planning_due(context) {
            self.last_planning_time = context.now;
            self.removal_time =
                (self.membership).find_removal_time(context.now, self.get_planning_interval() * 2);
            // Without a quorum, this node is more likely isolated than the silent ones have failed.
            if self.has_quorum(context) {
                self.plan_placement(context);
                self.poll_retention();
            }
            self.collector.poll_collector(
                context,
                &self.host.transfer_store,
                self.renewal.get_durable(),
            );
            self.has_new_reports = true;
        }
        self.has_new_reports |=
            (self.route_check_time).is_some_and(|time| context.poll_deadline(time));
        let interval = context.get_progress_interval();
        let is_deferred = !self.can_advance_read_timestamp && !interval.is_zero();
        let update_time = self.last_update_time
            + if is_deferred {
                DEFERRED_UPDATE_INTERVAL
            } else {
                Duration::ZERO
            };
        if self.has_new_reports
            && context.poll_deadline(update_time.max(self.update_pacer.get_earliest_time()))
        {
            self.has_new_reports = false;
            self.can_advance_read_timestamp = false;
            self.last_update_time = context.now;
            self.update_pacer.record_message(context.now, interval);
            self.start_barriers(context);
            self.update_publication(context);
            self.send_deferred_replies(context);
        }
        self.result_relay.poll_relay(context, &mut self.publisher);
        let measured_interval =
            (self.time_meter.as_ref()).and_then(TimeMeter::get_current_interval);
        (self.renewal).poll_renewal(context, &self.state, &self.membership, measured_interval);
        self.confirmation.poll_confirmation(
            context,
            &self.host,
            &mut self.renewal,
            self.epoch_answers.find_awaited_round(),
            |context, from, request| self.publisher.receive_request(context, from, request),
        );
        let stored_round = self.confirmation.get_stored_round(&self.renewal);
        self.epoch_answers.send_answers(context, stored_round);
        let lease_end = self.renewal.get_lease_end(context);
        let heartbeats = self.take_member_heartbeats(context);
        self.publisher.poll_publisher(
            context,
            &self.state,
            &self.host.views,
            lease_end,
            heartbeats,
        );
    }

    fn get_shard_condition(
        progress: &IndexProgress,
        key: ShardKey,
        placement: &Placement,
    ) -> ShardCondition {
        let shard = &progress.shards[key.shard_id as usize];
        ShardCondition {
            is_owner_active: shard.is_owner_active(placement),
            has_lost_table: shard.lost_table_watermark.is_some(),
            has_been_active: placement.epoch > 1 || shard.is_owner_active(placement),
            is_newly_open: shard.is_newly_open,
            size_bytes: shard.tiers.map(|tiers| tiers.run_bytes + tiers.base_bytes),
            serving_replicas: shard
                .list_serving_replicas(progress.publication.read_timestamp)
                .collect(),
            // An owner that has not reported to this coordinator yet is not replaced for that.
            open_replicas: (placement.list_replicas())
                .filter(|replica| {
                    shard
                        .states
                        .get(replica)
                        .map_or(placement.owner == Some(*replica), |state| {
                            *state == ReplicaState::Open
                        })
                })
                .collect(),
            failed_replicas: placement
                .list_replicas()
                .filter(|replica| shard.states.get(replica) == Some(&ReplicaState::Failed))
                .collect(),
            blocked_replicas: (shard.failures.keys().copied())
                .filter(|replica| shard.states.get(replica) != Some(&ReplicaState::Open))
                .collect(),
            ..ShardCondition::default()
        }
    }

    fn plan_placement(&mut self, context: &mut Context) {
        self.update_health(context);
        self.update_exclusions(context);
        self.poll_takeover_probes(context);
        self.record_drains(context.now);
        self.update_slow_standbys(context.now);
        let health = self.health.get_summary();
        let now = context.now;
        let known_node_count = self.count_known_nodes(now);
        let exited_ids = self.list_exited_members(context);
        let membership = &mut self.membership;
        membership.remove_lost_members(now, &mut self.state, &exited_ids);
        let previous_cluster_size = membership.get_cluster_size();
        membership.add_restarted_nodes(known_node_count);
        membership.update_cluster_size(now, &self.state);
        // A new member counts toward the cluster size before it has been sent a heartbeat.
        if membership.get_cluster_size() > previous_cluster_size {
            self.renewal.restart_quorum_timeout(now);
        }
        if !self.renewal.has_departures() {
            membership.raise_cluster_version(now, &mut self.state);
        }
        let members = || self.state.members.keys().copied();
        let input = PlacementInput {
            recent_loss_count: membership
                .count_recent_losses(now, context.config.standby_replacement_delay),
            max_replica_count: context.config.max_replica_count,
            usable_nodes: members()
                .filter(|node_id| {
                    membership.is_reporting(now, *node_id)
                        && health.get_severity(*node_id) < Severity::WithoutStore
                        && !self.state.draining.contains(node_id)
                })
                .collect(),
            has_silent_member: members().any(|node_id| !membership.is_reporting(now, node_id)),
            get_severity: &|node_id| health.get_severity(node_id),
            clock_micros: context.read_clock(),
            get_free_cache_bytes: &|node_id| membership.get_free_cache_bytes(node_id),
            excluded_nodes: self.exclusions.collect_excluded_nodes(now),
            get_condition: &|key, placement| ShardCondition {
                is_takeover_slow: self.progress[&key.index_id].shards[key.shard_id as usize]
                    .is_takeover_slow(now),
                is_store_slow: self.renewal.is_store_slow(),
                slow_standby: self.slow_standbys.find_overdue_standby(key),
                is_owner_blocked: self.exclusions.is_owner_blocked(key),
                draining_fallback: self.exclusions.find_draining_fallback(placement.owner),
                excluded_nodes: self.exclusions.list_excluded_nodes(now, key),
                ineligible_successors: (self.exclusions).list_ineligible_successors(
                    now,
                    key,
                    placement.owner,
                ),
                drain_successors: (placement.standbys.iter().copied())
                    .filter(|&standby| {
                        self.progress[&key.index_id].shards[key.shard_id as usize]
                            .is_handover_due(now, standby)
                    })
                    .collect(),
                ..Self::get_shard_condition(&self.progress[&key.index_id], key, placement)
            },
        };
        let are_all_serving = self.unsteady_index_ids.is_empty();
        let trigger = &mut self.planning_trigger;
        if let Some(slice) = trigger.start_planning(now, &self.state, &input, are_all_serving) {
            let member_ids = BTreeSet::from_iter(self.state.members.keys().copied());
            let is_selected = |index: &IndexState| {
                let index_id = index.index.id;
                let lacks_replica = |placement: &Placement| {
                    placement.owner.is_none()
                        || placement
                            .list_replicas()
                            .any(|id| !member_ids.contains(&id))
                };
                slice.contains(&index_id)
                    || index.shards.iter().any(lacks_replica)
                    || (self.unsteady_index_ids.contains(&index_id)
                        && self.progress[&index_id].has_large_shard())
            };
            let hidden_indexes: Vec<_> = self
                .state
                .indexes
                .extract_if(.., |_, index| index.is_hidden_by_split())
                .collect();
            let takeover_count = placement::update_placement(&mut self.state, &input, is_selected);
            trigger.delay_next_slice(now, context.config.opening_interval * takeover_count as u32);
            self.state.indexes.extend(hidden_indexes);
        }
        self.advance_splits(context);
    }

    /// Marks the indexes that a change of the state or of the diagnoses can affect. In a large catalog those are only
    /// the changed ones, once that change is durable.
    fn mark_affected_indexes(&mut self) {
        let durable = &self.renewal.get_durable().state;
        let previous = &self.updated_durable_state;
        let is_large = self.state.has_many_indexes();
        let is_decided = std::mem::replace(&mut self.updated_revision, self.state.revision)
            != self.state.revision;
        let has_new_health = self.health.get_summary() != self.publisher.get_published_health();
        if durable.revision == previous.revision && !has_new_health && (is_large || !is_decided) {
            return;
        }
        if is_large && !has_new_health && durable.has_same_settings(previous) {
            let changed_ids = (durable.list_changed_indexes(previous)).map(|index| index.index.id);
            self.outdated_index_ids.extend(changed_ids);
        } else {
            self.outdated_index_ids = self.progress.keys().copied().collect();
        }
        self.updated_durable_state = durable.clone();
        let deletion_count = self.state.count_deleted_indexes();
        if std::mem::replace(&mut self.updated_deletion_count, deletion_count) == deletion_count
            && is_large
        {
            return;
        }
        let has_index = |index_id: &IndexId| self.progress.contains_key(index_id);
        self.unsteady_index_ids.retain(has_index);
        self.publisher.retain_indexes(has_index);
        self.result_relay.retain_indexes(has_index);
    }

    fn update_publication(&mut self, context: &Context) {
        self.mark_affected_indexes();
        (self.outdated_index_ids).append(&mut self.rechecks.take_due_indexes(context.now));
        let durable = self.renewal.get_durable();
        let clock_limit = Timestamp::end_of_micros(durable.record.value.clock_limit_micros);
        // After a jump of the clock, an index with a history waits until the reading that converts it is durable.
        let retention = &durable.state.retention;
        let history_limit = (self.find_history_limit()).filter(|limit| *limit < clock_limit);
        let health = self.health.get_summary();
        let mut input = ProgressInput {
            now: context.now,
            health,
            limit: clock_limit,
            cluster_version: durable.state.get_cluster_version(),
            standby_wait: context.config.standby_wait,
            report_interval: context.get_progress_interval(),
            deferring_nodes: &self.deferring_nodes,
        };
        self.route_check_time = None;
        let mut idle_owners = BTreeSet::new();
        for index_id in &std::mem::take(&mut self.outdated_index_ids) {
            let Some(progress) = self.progress.get_mut(index_id) else {
                continue;
            };
            let placements = &self.state.indexes[index_id].shards;
            input.limit = history_limit
                .filter(|_| retention.find_window(*index_id).is_some())
                .unwrap_or(clock_limit);
            progress.update_publication(placements, &input);
            progress.publication.is_writable &= !durable.state.is_index_closed(*index_id);
            progress.publication.definition_version = durable
                .state
                .find_definition_version(*index_id)
                .unwrap_or(0);
            let read_timestamp = progress.publication.read_timestamp;
            let has_trailing_replica = progress.has_trailing_replica();
            if has_trailing_replica {
                self.route_check_time = Some(context.now + MAX_ROUTED_LAG);
            }
            let awaits_reading = input.limit < clock_limit.min(self.clock_timestamp);
            let is_limited = awaits_reading || read_timestamp >= input.limit;
            (self.rechecks).set_index(*index_id, has_trailing_replica || is_limited);
            if progress.is_steady(placements) {
                self.unsteady_index_ids.remove(index_id);
            } else {
                self.unsteady_index_ids.insert(*index_id);
            }
            let routes = progress.find_changed_routes(self.publisher.find_routes(*index_id));
            (self.publisher).update_index(*index_id, progress.publication, routes);
            self.result_relay.release_commits(*index_id, read_timestamp);
            idle_owners.extend(progress.list_idle_owners(placements));
        }
        (self.publisher).complete_publication(context, durable.state.catalog_version, health);
        for node_id in idle_owners {
            self.publisher.notify_node(node_id);
        }
    }

    fn find_read_timestamp(&self, index_id: IndexId) -> Option<Timestamp> {
        Some(self.progress.get(&index_id)?.publication.read_timestamp)
            .filter(|timestamp| *timestamp >= self.term_start)
    }
}
