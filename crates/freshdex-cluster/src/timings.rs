//! The periods that depend on each other. The compiler checks their relations, and the module that uses one describes it.

use std::time::Duration;

/// Bounds the ratio of two nodes' clock rates.
pub(crate) const CLOCK_RATE_MARGIN: f64 = 1.05;

pub(crate) struct Timings {
    pub heartbeat_interval: Duration,
    pub heartbeat_timeout: Duration,
    pub broadcast_interval: Duration,
    pub ping_interval: Duration,
    pub path_timeout: Duration,
    pub round_trip_window: Duration,
    pub coordinator_silence_limit: Duration,
    pub restart_timeout: Duration,
    pub member_timeout: Duration,
    pub pause_threshold: Duration,
    pub suspicion_delay: Duration,
    pub candidacy_delay: Duration,
    pub renewal_interval: Duration,
    pub lease_duration: Duration,
    pub voter_timeout: Duration,
    pub min_clock_lead: Duration,
    pub max_evidence_gap: Duration,
    pub recovery_period: Duration,
    pub max_replica_lag: Duration,
    pub max_routed_lag: Duration,
    pub handover_period: Duration,
    pub snapshot_retention: Duration,
    min_status_request_delay: Duration,
    max_status_request_delay: Duration,
    pub prepare_grace_period: Duration,
    pub max_prepare_age: Duration,
    pub outcome_retention: Duration,
    pub burst_tolerance: Duration,
    pub link_confirmation_period: Duration,
}

pub(crate) const TIMINGS: Timings = Timings {
    heartbeat_interval: Duration::from_millis(100),
    heartbeat_timeout: Duration::from_millis(120),
    broadcast_interval: Duration::from_millis(80),
    ping_interval: Duration::from_millis(100),
    path_timeout: Duration::from_millis(400),
    round_trip_window: Duration::from_secs(1),
    coordinator_silence_limit: Duration::from_millis(400),
    restart_timeout: Duration::from_millis(300),
    member_timeout: Duration::from_secs(1),
    pause_threshold: Duration::from_secs(1),
    suspicion_delay: Duration::from_millis(200),
    candidacy_delay: Duration::from_millis(1400),
    renewal_interval: Duration::from_millis(150),
    lease_duration: Duration::from_millis(500),
    voter_timeout: Duration::from_secs(1),
    min_clock_lead: Duration::from_millis(1400),
    max_evidence_gap: Duration::from_millis(300),
    recovery_period: Duration::from_secs(3),
    max_replica_lag: Duration::from_millis(250),
    max_routed_lag: Duration::from_millis(10),
    handover_period: Duration::from_millis(400),
    snapshot_retention: Duration::from_secs(2),
    min_status_request_delay: Duration::from_millis(300),
    max_status_request_delay: Duration::from_millis(600),
    prepare_grace_period: Duration::from_millis(1000),
    max_prepare_age: Duration::from_secs(5),
    outcome_retention: Duration::from_secs(10),
    burst_tolerance: Duration::from_secs(4),
    link_confirmation_period: Duration::from_millis(1500),
}
.check_relations();

/// The slowest PUT of the reference workload's store, and a takeover by a standby on it. On a slower store the hedges,
/// the WAL interval, the clock lead and the status requests follow the measured latency, and the voters extend the lease.
const PUT_MS: u128 = 80;
const TAKEOVER_MS: u128 = 500;

/// How long the loss of a node may delay writes, and that of the coordinator searches.
const WRITE_FAILOVER_MS: u128 = 2000;
const SEARCH_FAILOVER_MS: u128 = 1500;

/// How soon the other nodes must be rid of a slow one.
const REACTION_MS: u128 = 5000;

impl Timings {
    /// Returns after how long an undecided batch is late, on a store whose PUTs have `median_latency`.
    pub fn get_status_request_delay(&self, median_latency: Duration) -> Duration {
        (median_latency * 5).clamp(self.min_status_request_delay, self.max_status_request_delay)
    }

    const fn check_relations(self) -> Self {
        self.check_failure_detection();
        self.check_lease();
        self.check_health_model();
        self.check_commits();
        self
    }

    const fn check_failure_detection(&self) {
        let heartbeat = self.heartbeat_interval.as_millis();
        let timeout = self.member_timeout.as_millis();
        let restart_timeout = self.restart_timeout.as_millis();
        let heartbeat_timeout = self.heartbeat_timeout.as_millis();
        assert!(
            heartbeat < heartbeat_timeout,
            "a member of a large cluster must wait for the next heartbeat"
        );
        assert!(
            2 * heartbeat_timeout < restart_timeout && restart_timeout < timeout,
            "one late report must not give a member's name away"
        );
        assert!(
            self.broadcast_interval.as_millis() < heartbeat
                && 3 * heartbeat_timeout < self.coordinator_silence_limit.as_millis(),
            "two late publications must not look like a broken link"
        );
        assert!(
            self.pause_threshold.as_millis() <= timeout,
            "a paused coordinator must not remove the other nodes"
        );
        assert!(
            timeout + 2 * PUT_MS + TAKEOVER_MS <= WRITE_FAILOVER_MS,
            "the failover of an owner takes too long"
        );
        assert!(
            2 * WRITE_FAILOVER_MS <= self.burst_tolerance.as_millis(),
            "at half load, the backlog of a failover must drain before it is shed"
        );
        let max_lag = self.max_replica_lag.as_millis();
        assert!(
            2 * heartbeat_timeout < max_lag,
            "an idle standby must stay in sync"
        );
        assert!(
            max_lag + timeout < self.snapshot_retention.as_millis(),
            "a snapshot must outlast a stall that removes no node"
        );
    }

    const fn check_lease(&self) {
        let lease = self.lease_duration.as_millis();
        let suspicion_delay = self.suspicion_delay.as_millis();
        assert!(
            self.renewal_interval.as_millis() + self.heartbeat_interval.as_millis() + 2 * PUT_MS
                < lease,
            "PUTs alone must keep the lease"
        );
        assert!(
            self.heartbeat_interval.as_millis() < suspicion_delay
                && suspicion_delay + 2 * PUT_MS < lease,
            "a voter must have read the record when the lease ends"
        );
        assert!(
            lease <= self.voter_timeout.as_millis(),
            "a grant must be remembered while it counts toward the quorum"
        );
        assert!(
            lease + 2 * PUT_MS < self.candidacy_delay.as_millis(),
            "a suitable node must be able to claim first"
        );
        assert!(
            lease + 2 * self.handover_period.as_millis() < self.min_clock_lead.as_millis(),
            "the timestamps' jump at a handover must not reach the clock limit"
        );
        assert!(
            lease < self.min_clock_lead.as_millis(),
            "the clock limit must not stop writes within the lease"
        );
        assert!(
            lease + 4 * PUT_MS + TAKEOVER_MS <= SEARCH_FAILOVER_MS,
            "the failover of a coordinator takes too long"
        );
    }

    const fn check_health_model(&self) {
        let confirmation = self.link_confirmation_period.as_millis();
        let evidence_gap = self.max_evidence_gap.as_millis();
        let window = self.round_trip_window.as_millis();
        assert!(
            8 * self.ping_interval.as_millis() <= window,
            "a median round trip needs 8 pings"
        );
        assert!(
            2 * self.heartbeat_timeout.as_millis() < evidence_gap,
            "one good report must not clear a suspect"
        );
        assert!(
            self.member_timeout.as_millis() + evidence_gap < confirmation,
            "one stall that removes no node must cause no diagnosis"
        );
        assert!(
            window + confirmation + 2 * PUT_MS + TAKEOVER_MS + SEARCH_FAILOVER_MS <= REACTION_MS,
            "a slow coordinator is replaced too late"
        );
        assert!(
            window < self.recovery_period.as_millis(),
            "a recovery must rest on new pings"
        );
    }

    const fn check_commits(&self) {
        let grace = self.prepare_grace_period.as_millis();
        let max_age = self.max_prepare_age.as_millis();
        assert!(
            2 * PUT_MS < self.min_status_request_delay.as_millis(),
            "an ordinary batch must need no status request"
        );
        assert!(
            self.max_status_request_delay.as_millis() < grace,
            "a gateway must ask about its batch before the participants do"
        );
        assert!(
            3 * self.ping_interval.as_millis() + self.path_timeout.as_millis() < grace,
            "a broken path must be bypassed before other shards refuse its batches"
        );
        assert!(
            grace < max_age && max_age < self.outcome_retention.as_millis(),
            "an outcome must be remembered while its prepare can arrive"
        );
    }
}
