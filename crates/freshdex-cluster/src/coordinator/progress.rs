//! Derives an index's read timestamp from its replicas' reports.
//!
//! Invariant: a watermark counts only if it belongs to the shard's current epoch at the moment it is received, or in a
//! handover, up to the start of that epoch. Every later epoch prepares above the coordinator's clock and above that
//! start, so an accepted watermark stays true permanently.
//!
//! From cluster version 4 on, a shard's watermark is its owner's. Reads also go to a standby that is slightly behind,
//! which holds them until it has their timestamp. That standby must follow the current epoch, because it trusts its
//! own watermark, and a replaced owner's can be false.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::recovery::RecoveryProgress;
use freshdex_core::service::TierStatistics;
use freshdex_runtime::Time;
use freshdex_wal::Epoch;

use super::exclusions::BlockedTakeovers;
use super::health::HealthSummary;
use super::view::{IndexRoutes, LOST_TABLE_ROUTE};
use crate::catalog::{IndexPublication, NodeId, Placement, Watermark};
use crate::flow::heap_pressure::EXHAUSTED_MEMORY_PRESSURE;
use crate::replica::{OwnerReport, ReplicaReport, ReplicaState};
use crate::timings::TIMINGS;

/// A replica that needs longer to reach another replica's watermark stops holding back the read timestamp.
const MAX_REPLICA_LAG: Duration = TIMINGS.max_replica_lag;

/// A standby that is further behind gets no reads, until it has kept up for the second duration.
pub(super) const MAX_ROUTED_LAG: Duration = TIMINGS.max_routed_lag;
const LAG_RETENTION: Duration = Duration::from_millis(100);

/// Above this, a standby's memtables would cost the whole index most of its write window. It is left behind instead.
pub(super) const MAX_STANDBY_PRESSURE: f32 = 0.5;

/// An owner that starts together with its standby opens about this much later, because it also reads and seals the log.
const TAKEOVER_DURATION: Duration = Duration::from_secs(1);

/// How long a draining owner keeps a shard for an unhealthy standby that may lack a flushed batch.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);

/// A planned change of owner that pauses writes for longer is an outage.
const MAX_HANDOVER_PAUSE: Duration = Duration::from_secs(2);

/// What an index's publication depends on besides its reports and placements.
pub(super) struct ProgressInput<'a> {
    pub now: Time,
    pub health: &'a HealthSummary,
    /// No read timestamp may exceed it.
    pub limit: Timestamp,
    /// Below version 4, a read timestamp waits for every replica that is in sync.
    pub cluster_version: ClusterVersion,
    pub standby_wait: Duration,
    /// The pacing of reports adds up to this much to a replica's apparent lag.
    pub report_interval: Duration,
    /// Their standbys have had no recent read, and report only with heartbeats.
    pub deferring_nodes: &'a BTreeSet<NodeId>,
}

#[derive(Default)]
pub(super) struct IndexProgress {
    pub publication: IndexPublication,
    pub shards: Vec<ShardProgress>,
    /// A change of the definition waits for this read timestamp, so idle owners must pass it like a prepare.
    pub barrier_timestamp: Timestamp,
}

#[derive(Default)]
pub(super) struct ShardProgress {
    replicas: BTreeMap<NodeId, ReplicaProgress>,
    /// As last reported.
    pub states: BTreeMap<NodeId, ReplicaState>,
    /// When an owner should be open that started together with the first open replica.
    opening_deadline: Option<Time>,
    /// The last report preceded `opening_deadline`.
    pub is_newly_open: bool,
    /// Those that reopen after falling behind, with slower downloads or a slower disk than a peer.
    stalled_standbys: BTreeSet<NodeId>,
    pub failures: BTreeMap<NodeId, String>,
    pub recoveries: BTreeMap<NodeId, RecoveryProgress>,
    /// Of the owner's last report.
    pub warning: Option<String>,
    pub blocked_takeovers: BlockedTakeovers,
    /// A claimant has reported a failure, and no replica has reported a watermark of its epoch or a later one.
    has_failed_takeover: bool,
    /// The best watermark and the time when the owner learned that it drains. Later flushes wait for a standby.
    drain_start: Option<(Timestamp, Time)>,
    /// Set while the current epoch's owner has no table. It replaces the watermarks of `replicas`.
    pub lost_table_watermark: Option<Watermark>,
    /// The newest epoch whose owner accepts prepares.
    active_epoch: Epoch,
    /// Of `active_epoch`.
    last_active_owner: Option<NodeId>,
    /// When `active_epoch` was replaced.
    takeover_start_time: Option<Time>,
    settled_through: Timestamp,
    highest_prepare_timestamp: Timestamp,
    /// The highest prepare timestamp of the first owner that became active in this term, if it replayed a log then.
    replayed_through: Timestamp,
    pub tiers: Option<TierStatistics>,
}

#[derive(Default)]
struct ReplicaProgress {
    applied_through: Timestamp,
    /// Of `applied_through`.
    epoch: Epoch,
    report_time: Time,
    pressure: f32,
    is_saturated: bool,
    /// A standby's `pressure` has exceeded [`MAX_STANDBY_PRESSURE`], and does not count until it has ended.
    is_pressure_ignored: bool,
    /// No comparison has shown that the node itself causes `pressure`.
    is_pressure_shared: bool,
    /// It is within [`MAX_REPLICA_LAG`] of the best replica. Flushes wait for it, and its pressure slows writes down.
    is_in_sync: bool,
    /// It is in sync and behind the shard's watermark.
    is_trailing: bool,
    /// It can hold a read above `applied_through`.
    can_hold_reads: bool,
    /// It has lately trailed by more than [`MAX_ROUTED_LAG`], which counts until then.
    lag_expiry_time: Option<Time>,
    /// An unhealthy standby would catch up and fall behind in turns, and delay writes and searches each time.
    is_excluded: bool,
    /// The best replica's watermark, and when this one fell behind it.
    target: Option<(Timestamp, Time)>,
}

impl ShardProgress {
    pub(super) fn receive_report(
        &mut self,
        now: Time,
        placement: &Placement,
        from: NodeId,
        report: &ReplicaReport,
    ) {
        if !placement.has_replica(from) {
            return;
        }
        let has_stalled_uploads = report.state == ReplicaState::UploadsStalled;
        let (state, recovery) = report.state.split_progress();
        (self.recoveries).retain(|node_id, _| *node_id != from && placement.has_replica(*node_id));
        (self.recoveries).extend(recovery.map(|progress| (from, progress)));
        let state = match state {
            ReplicaState::UploadsStalled
            | ReplicaState::Saturated
            | ReplicaState::SharedBacklog => ReplicaState::Open,
            state => state,
        };
        let awaits_first_owner =
            self.last_active_owner.is_none() && self.states.contains_key(&from);
        self.record_state(now, from, state);
        match report.get_failure() {
            Some(failure) => self.failures.insert(from, failure.clone()),
            None => self.failures.remove(&from),
        };
        if placement.owner == Some(from) {
            self.warning = report.get_warning().map(str::to_owned);
            self.has_failed_takeover |=
                report.get_failure().is_some() && !self.has_log_owner(placement);
            let is_blocked = matches!(report.owner, Some(OwnerReport::Blocked { epoch }) if epoch == placement.epoch);
            self.blocked_takeovers.record_report(
                now,
                placement.epoch,
                is_blocked || has_stalled_uploads,
            );
        }
        match state == ReplicaState::Opening && report.pressure > 0.0 {
            true => self.stalled_standbys.insert(from),
            false => self.stalled_standbys.remove(&from),
        };
        match report.applied {
            None => drop(self.replicas.remove(&from)),
            Some(watermark) if watermark.epoch == placement.epoch => {
                let replica = self.replicas.entry(from).or_default();
                replica.applied_through = watermark.timestamp;
                replica.epoch = watermark.epoch;
                replica.pressure = report.pressure;
                let max_pressure = if replica.is_pressure_ignored {
                    0.0
                } else {
                    MAX_STANDBY_PRESSURE
                };
                // Further writes would kill a standby without memory, and any node that replaced it.
                let lacks_memory = report.pressure == EXHAUSTED_MEMORY_PRESSURE;
                replica.is_pressure_ignored = placement.owner != Some(from)
                    && report.pressure > max_pressure
                    && !lacks_memory;
                let has_shared_backlog = report.state == ReplicaState::SharedBacklog;
                replica.is_pressure_shared = has_shared_backlog || lacks_memory;
                replica.is_saturated =
                    report.state == ReplicaState::Saturated || has_shared_backlog;
                replica.report_time = now;
            }
            Some(watermark)
                if watermark.epoch == self.active_epoch
                    && self.is_owner_finishing(now, placement) =>
            {
                if let Some(replica) = self.replicas.get_mut(&from) {
                    let epoch_end = Timestamp::end_of_micros(placement.start_micros);
                    replica.applied_through = watermark.timestamp.min(epoch_end);
                }
            }
            Some(_) => {}
        }
        if let Some(OwnerReport::Active {
            epoch,
            settled_through,
            highest_prepare_timestamp,
            tiers,
        }) = report.owner
            && epoch == placement.epoch
        {
            if std::mem::replace(&mut self.active_epoch, epoch) != epoch {
                self.drain_start = None;
            }
            if awaits_first_owner {
                self.replayed_through = highest_prepare_timestamp;
            }
            self.last_active_owner = Some(from);
            self.takeover_start_time = None;
            if !has_stalled_uploads {
                self.blocked_takeovers = BlockedTakeovers::default();
            }
            self.settled_through = self.settled_through.max(settled_through);
            self.highest_prepare_timestamp = self
                .highest_prepare_timestamp
                .max(highest_prepare_timestamp);
            self.tiers = tiers.or(self.tiers);
        }
        if let Some(OwnerReport::WithoutTable {
            watermark,
            settled_through,
            highest_prepare_timestamp,
        }) = report.owner
            && watermark.epoch == placement.epoch
        {
            self.lost_table_watermark = Some(watermark);
            self.replicas.clear();
            self.last_active_owner = None;
            self.settled_through = self.settled_through.max(settled_through);
            self.highest_prepare_timestamp =
                (self.highest_prepare_timestamp).max(highest_prepare_timestamp);
        }
    }

    fn record_state(&mut self, now: Time, from: NodeId, state: ReplicaState) {
        // A replica's first report to this coordinator does not tell since when it has been open.
        let deadline = match self.states.insert(from, state) {
            Some(_) => now + TAKEOVER_DURATION,
            None => now,
        };
        let is_open = |state: &ReplicaState| *state == ReplicaState::Open;
        let has_open_replica = self.states.values().any(is_open);
        self.opening_deadline = has_open_replica.then(|| self.opening_deadline.unwrap_or(deadline));
        self.is_newly_open = Some(now) < self.opening_deadline;
    }

    pub(super) fn is_owner_active(&self, placement: &Placement) -> bool {
        placement.owner.is_some() && self.active_epoch == placement.epoch
    }

    /// Unlike [`Self::is_owner_active`], includes an owner without a table.
    pub(super) fn has_log_owner(&self, placement: &Placement) -> bool {
        self.is_owner_active(placement) || self.lost_table_watermark.is_some()
    }

    pub(super) fn is_takeover_slow(&self, now: Time) -> bool {
        self.has_takeover_lasted(now, TAKEOVER_DURATION)
    }

    pub(super) fn has_takeover_lasted(&self, now: Time, duration: Duration) -> bool {
        (self.takeover_start_time).is_some_and(|start_time| now >= start_time + duration)
    }

    /// Returns whether an owner that is still a replica has just handed the shard to another node.
    pub(super) fn is_in_handover(&self, now: Time, placement: &Placement) -> bool {
        self.last_active_owner
            .is_some_and(|owner| placement.standbys.contains(&owner))
            && self
                .takeover_start_time
                .is_none_or(|start_time| now < start_time + MAX_HANDOVER_PAUSE)
    }

    /// Returns whether the previous epoch's owner may still commit batches, while its successor collects prepares.
    fn is_owner_finishing(&self, now: Time, placement: &Placement) -> bool {
        self.active_epoch + 1 == placement.epoch
            && self.is_in_handover(now, placement)
            && !self.has_takeover_lasted(now, TIMINGS.handover_period)
    }

    /// Returns the replicas that keep up with `read_timestamp`.
    pub(super) fn list_serving_replicas(
        &self,
        read_timestamp: Timestamp,
    ) -> impl Iterator<Item = NodeId> {
        let replicas = self.list_in_sync_replicas();
        replicas
            .filter(move |(_, replica)| {
                replica.applied_through >= read_timestamp || replica.is_trailing
            })
            .map(|(node_id, _)| *node_id)
    }

    /// Returns the replicas that get the reads at `read_timestamp`. One that lags is used only if no other has reached it.
    pub(super) fn list_routed_replicas(
        &self,
        read_timestamp: Timestamp,
    ) -> impl Iterator<Item = NodeId> {
        let has_prompt_replica = self.list_in_sync_replicas().any(|(_, replica)| {
            replica.applied_through >= read_timestamp && replica.lag_expiry_time.is_none()
        });
        let is_routed = move |replica: &ReplicaProgress| {
            let has_applied = replica.applied_through >= read_timestamp;
            match has_prompt_replica {
                true => {
                    replica.lag_expiry_time.is_none() && (has_applied || replica.can_hold_reads)
                }
                false => has_applied,
            }
        };
        self.list_in_sync_replicas()
            .filter(move |(_, replica)| is_routed(replica))
            .map(|(node_id, _)| *node_id)
            .chain(self.lost_table_watermark.map(|_| LOST_TABLE_ROUTE))
    }

    /// Returns the shard's watermark: the lowest of the owner and the standbys that are still awaited, or without an
    /// owner that is in sync, of all replicas that are.
    fn update_watermark(
        &mut self,
        placement: &Placement,
        read_timestamp: Timestamp,
        input: &ProgressInput<'_>,
    ) -> Timestamp {
        let owner = (self.last_active_owner).filter(|owner| {
            self.list_in_sync_replicas()
                .any(|(node_id, _)| node_id == owner)
        });
        let allows_trailing = input.cluster_version >= ClusterVersion::V4;
        let wait = if allows_trailing && owner.is_some() {
            input.standby_wait
        } else {
            Duration::MAX
        };
        let get_lag = |replica: &ReplicaProgress| {
            (replica.target).map_or(Duration::ZERO, |(_, since)| input.now.saturating_sub(since))
        };
        let awaited = (self.list_in_sync_replicas())
            .filter(|(node_id, replica)| owner == Some(**node_id) || get_lag(replica) < wait);
        let watermark = awaited
            .map(|(_, replica)| replica.applied_through)
            .min()
            .unwrap_or_default();
        // After a handover, the former owner is ahead until the new one has applied its last batches.
        let is_served = allows_trailing
            && (self.list_in_sync_replicas())
                .any(|(_, replica)| replica.applied_through >= read_timestamp);
        let served_through = if is_served {
            watermark.max(read_timestamp)
        } else {
            Timestamp::ZERO
        };
        for (node_id, replica) in &mut self.replicas {
            let report_interval = match input.deferring_nodes.contains(node_id) {
                true => TIMINGS.heartbeat_timeout,
                false => input.report_interval,
            };
            replica.is_trailing = replica.is_in_sync && replica.applied_through < served_through;
            replica.can_hold_reads = replica.is_trailing && replica.epoch == placement.epoch;
            replica.lag_expiry_time.take_if(|time| input.now >= *time);
            if replica.is_trailing && get_lag(replica) >= MAX_ROUTED_LAG + report_interval {
                replica.lag_expiry_time = Some(input.now + LAG_RETENTION);
            }
        }
        watermark
    }

    /// Returns whether a node's replica applies batches more slowly than another one.
    pub(super) fn is_behind(&self, node_id: NodeId) -> bool {
        self.replicas
            .get(&node_id)
            .is_some_and(|replica| !replica.is_in_sync)
    }

    /// Returns whether a replica keeps up with time to spare. At full load none does, and the slightly slower one is behind.
    pub(super) fn has_spare_apply_capacity(&self) -> bool {
        (self.replicas.values()).any(|replica| replica.is_in_sync && !replica.is_saturated)
    }

    pub(super) fn record_drain(&mut self, now: Time, is_owner_draining: bool) {
        let watermarks = self
            .replicas
            .values()
            .map(|replica| replica.applied_through);
        let start = (watermarks.max().unwrap_or_default(), now);
        self.drain_start = is_owner_draining.then(|| self.drain_start.unwrap_or(start));
    }

    /// Returns whether the handover from a draining owner to a standby that does not serve should wait no longer.
    pub(super) fn is_handover_due(&self, now: Time, standby: NodeId) -> bool {
        self.drain_start.is_some_and(|(timestamp, start_time)| {
            let replica = self.replicas.get(&standby);
            now >= start_time + HANDOVER_TIMEOUT
                || replica.is_some_and(|replica| replica.applied_through >= timestamp)
        })
    }

    /// Returns the admission pressure of a node's replica, if that is open and the node itself is the cause.
    pub(super) fn find_pressure(&self, node_id: NodeId) -> Option<f32> {
        if self.stalled_standbys.contains(&node_id) {
            return Some(1.0);
        }
        let replica = self.replicas.get(&node_id)?;
        (!replica.is_pressure_shared).then_some(replica.pressure)
    }

    /// Returns whether the memtables or runs of a node's replica are above their limits, whatever the cause.
    pub(super) fn has_backlog(&self, node_id: NodeId) -> bool {
        (self.replicas.get(&node_id)).is_some_and(|replica| replica.pressure > 0.0)
    }

    /// Returns whether the shard has no batch of its own left that would raise its watermark to `timestamp`.
    fn is_idle_before(&self, placement: &Placement, timestamp: Timestamp) -> bool {
        let owner = placement.owner.and_then(|owner| self.replicas.get(&owner));
        (self
            .lost_table_watermark
            .map(|watermark| watermark.timestamp))
        .or(owner.map(|owner| owner.applied_through))
        .is_some_and(|watermark| (self.highest_prepare_timestamp..timestamp).contains(&watermark))
    }

    /// Returns the lowest watermark of the replicas that are in sync.
    fn update_replicas(
        &mut self,
        now: Time,
        placement: &Placement,
        health: &HealthSummary,
    ) -> Option<Timestamp> {
        if !self.is_owner_active(placement) {
            self.takeover_start_time.get_or_insert(now);
        }
        self.replicas
            .retain(|node_id, _| placement.has_replica(*node_id));
        self.states
            .retain(|node_id, _| placement.has_replica(*node_id));
        (self.stalled_standbys).retain(|node_id| placement.has_replica(*node_id));
        self.failures
            .retain(|node_id, _| placement.has_replica(*node_id));
        // Lag counts only while the best replica reports. An owner often fails slightly ahead of its standby, and
        // dropping the standby then would leave queries no replica until the takeover.
        let (best, best_report_time) = self
            .replicas
            .values()
            .map(|replica| (replica.applied_through, replica.report_time))
            .max()?;
        for replica in self.replicas.values_mut() {
            let (target, since) = *replica.target.get_or_insert((best, now));
            let lag = now.saturating_sub(since);
            if replica.applied_through >= target {
                replica.is_in_sync |= lag <= MAX_REPLICA_LAG / 2 || replica.applied_through == best;
                replica.target = (replica.applied_through < best).then_some((best, now));
            } else if replica.applied_through == best {
                replica.is_in_sync = true;
                replica.target = None;
            } else if best_report_time > since + MAX_REPLICA_LAG {
                replica.is_in_sync = false;
            }
        }
        let has_alternative = self
            .replicas
            .iter()
            .any(|(node_id, other)| other.is_in_sync && !health.is_unhealthy(*node_id));
        for (&node_id, replica) in &mut self.replicas {
            replica.is_excluded =
                has_alternative && health.is_unhealthy(node_id) && placement.owner != Some(node_id);
        }
        self.list_in_sync_replicas()
            .map(|(_, replica)| replica.applied_through)
            .min()
    }

    fn list_in_sync_replicas(&self) -> impl Iterator<Item = (&NodeId, &ReplicaProgress)> {
        self.replicas
            .iter()
            .filter(|(_, replica)| replica.is_in_sync && !replica.is_excluded)
    }
}

impl IndexProgress {
    pub(super) fn new(shard_count: usize) -> Self {
        Self {
            shards: (0..shard_count).map(|_| ShardProgress::default()).collect(),
            ..Self::default()
        }
    }

    /// Returns whether every shard has an active owner, and every replica serves without admission pressure.
    pub(super) fn is_steady(&self, placements: &[Placement]) -> bool {
        self.publication.pressure == 0.0
            && self
                .shards
                .iter()
                .zip(placements)
                .all(|(shard, placement)| {
                    let serving_replicas =
                        shard.list_serving_replicas(self.publication.read_timestamp);
                    shard.is_owner_active(placement)
                        && !shard.blocked_takeovers.is_blocked()
                        && !shard
                            .replicas
                            .values()
                            .any(|replica| replica.is_pressure_ignored)
                        && serving_replicas.count() == placement.list_replicas().count()
                })
    }

    /// Returns whether `report` moves a replica past the read timestamp, which may have been waiting for it.
    pub(super) fn can_advance_read_timestamp(&self, from: NodeId, report: &ReplicaReport) -> bool {
        let replica = self.shards[report.key.shard_id as usize]
            .replicas
            .get(&from);
        let read_timestamp = self.publication.read_timestamp;
        replica.is_none_or(|replica| replica.applied_through <= read_timestamp)
            && report
                .applied
                .is_some_and(|watermark| watermark.timestamp > read_timestamp)
    }

    /// Stops routing to all replicas of earlier epochs once a takeover succeeds after a failure. It may have sealed a log
    /// without batches of which they have the other parts.
    fn remove_outdated_replicas(&mut self, placements: &[Placement]) {
        let mut has_recovered_shard = false;
        for (shard, placement) in self.shards.iter_mut().zip(placements) {
            (shard.lost_table_watermark).take_if(|watermark| {
                watermark.epoch != placement.epoch || placement.owner.is_none()
            });
            if shard.has_failed_takeover
                && (shard.lost_table_watermark.is_some()
                    || (shard.replicas.values()).any(|replica| replica.epoch == placement.epoch))
            {
                shard.has_failed_takeover = false;
                has_recovered_shard = true;
            }
        }
        if has_recovered_shard {
            for (shard, placement) in self.shards.iter_mut().zip(placements) {
                (shard.replicas).retain(|_, replica| replica.epoch == placement.epoch);
            }
        }
    }

    /// Returns whether a replica that opens needs enough cache space to affect where other shards fit.
    pub(super) fn has_large_shard(&self) -> bool {
        const MIN_LARGE_SHARD_BYTES: u64 = 16 << 20;
        let mut tiers = self.shards.iter().filter_map(|shard| shard.tiers);
        tiers.any(|tiers| tiers.run_bytes + tiers.base_bytes >= MIN_LARGE_SHARD_BYTES)
    }

    /// Returns the owners that raise their watermarks only once they have the publication.
    pub(super) fn list_idle_owners(
        &self,
        placements: &[Placement],
    ) -> impl Iterator<Item = NodeId> {
        let timestamp = self.publication.highest_prepare_timestamp;
        (self.shards.iter().zip(placements))
            .filter(move |(shard, placement)| shard.is_idle_before(placement, timestamp))
            .filter_map(|(_, placement)| placement.owner)
    }

    /// Returns the routes at the read timestamp, or `None` if they equal `published`.
    pub(super) fn find_changed_routes(
        &self,
        published: Option<&IndexRoutes>,
    ) -> Option<IndexRoutes> {
        let read_timestamp = self.publication.read_timestamp;
        let routes =
            || (self.shards.iter()).map(|shard| shard.list_routed_replicas(read_timestamp));
        let is_unchanged = published.is_some_and(|published| {
            (routes().zip(published)).all(|(route, known)| route.eq(known.iter().copied()))
        });
        (!is_unchanged).then(|| routes().map(Vec::from_iter).collect())
    }

    /// Returns whether the routes can change without a report.
    pub(super) fn has_trailing_replica(&self) -> bool {
        let mut replicas = self
            .shards
            .iter()
            .flat_map(ShardProgress::list_in_sync_replicas);
        replicas.any(|(_, replica)| replica.is_trailing || replica.lag_expiry_time.is_some())
    }

    /// Recomputes the publication. The read timestamp never decreases.
    pub(super) fn update_publication(
        &mut self,
        placements: &[Placement],
        input: &ProgressInput<'_>,
    ) {
        let ProgressInput {
            now, health, limit, ..
        } = *input;
        self.remove_outdated_replicas(placements);
        let mut next = IndexPublication {
            read_timestamp: limit,
            settled_through: limit,
            highest_prepare_timestamp: self.barrier_timestamp,
            is_writable: true,
            ..Default::default()
        };
        for (shard, placement) in self.shards.iter_mut().zip(placements) {
            let lost_table_watermark = shard
                .lost_table_watermark
                .map(|watermark| watermark.timestamp);
            let replicated_through = shard
                .update_replicas(now, placement, health)
                .or(lost_table_watermark)
                .unwrap_or_default();
            next.read_timestamp =
                next.read_timestamp
                    .min(lost_table_watermark.unwrap_or_else(|| {
                        shard.update_watermark(placement, self.publication.read_timestamp, input)
                    }));
            // A successor that lacks a flushed batch cannot continue with its open table.
            next.settled_through = next
                .settled_through
                .min(shard.settled_through)
                .min(replicated_through);
            next.highest_prepare_timestamp = next
                .highest_prepare_timestamp
                .max(shard.highest_prepare_timestamp);
            next.pressure = shard
                .list_in_sync_replicas()
                .filter(|(_, replica)| !replica.is_pressure_ignored)
                .map(|(_, replica)| replica.pressure)
                .fold(next.pressure, f32::max);
            next.is_writable &= shard.has_log_owner(placement)
                || (input.cluster_version >= ClusterVersion::V4
                    && shard.is_owner_finishing(now, placement));
        }
        // The clock limit of an outdated cluster state can be below acknowledged batches.
        if (self.shards.iter()).any(|shard| shard.replayed_through > next.read_timestamp) {
            next.read_timestamp = Timestamp::ZERO;
        }
        next.read_timestamp = next.read_timestamp.max(self.publication.read_timestamp);
        next.settled_through = next.settled_through.min(next.read_timestamp);
        // Each change is a message to every node, so these two wait for one unless an idle shard needs them.
        let mut shards = self.shards.iter().zip(placements);
        if next.read_timestamp == self.publication.read_timestamp
            && !shards.any(|(shard, placement)| {
                shard.is_idle_before(placement, next.highest_prepare_timestamp)
            })
        {
            next.settled_through = self.publication.settled_through;
            next.highest_prepare_timestamp = self.publication.highest_prepare_timestamp;
        }
        self.publication = next;
    }
}
