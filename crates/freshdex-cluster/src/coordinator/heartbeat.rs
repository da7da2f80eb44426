//! A member's side of the exchange with the coordinator: reports out, publications in.
//!
//! A member of a large cluster gets one periodic message, with the lease's heartbeat and the publication, and answers
//! with its grant and its report. While it serves no read, that is the only report of its standbys' progress.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshdex_runtime::Time;

use super::health::sensor::HealthSensor;
use super::index_publications::IndexEntries;
use super::message::{Grant, Timing};
use super::subscriber::{RoutingUpdate, Subscriber};
use super::{CoordinationMessage, CoordinatorHost, NodeCondition, Publication, Report};
use crate::catalog::NodeId;
use crate::flow::HEARTBEAT_INTERVAL;
use crate::flow::pacer::Pacer;
use crate::replica::ReplicaSet;
use crate::rpc::Context;
use crate::timings::TIMINGS;

const COORDINATOR_SILENCE_LIMIT: Duration = TIMINGS.coordinator_silence_limit;

/// After a read, the routes need the progress of this node's standbys for this long.
const READ_RETENTION: Duration = Duration::from_secs(5);

pub(crate) struct Heartbeat {
    host: Arc<CoordinatorHost>,
    pub(crate) subscriber: Subscriber,
    pub(crate) is_draining: bool,
    /// After a pause: the state revision before it, and the time until which the node refuses writes.
    pub(crate) refusal_period: (u64, Time),
    report_count: u64,
    report_pacer: Pacer,
    last_statistics_time: Time,
    last_publication_time: Time,
    sensor: HealthSensor,
    /// The sender of the last heartbeat of a large cluster since the last poll, and the grant for it.
    pending_reply: Option<(NodeId, Option<Grant>)>,
    read_expiry_time: Time,
}

impl Heartbeat {
    pub(crate) fn new(host: Arc<CoordinatorHost>) -> Self {
        Self {
            subscriber: Subscriber::new(host.clone()),
            host,
            is_draining: false,
            refusal_period: (0, Time::ZERO),
            report_count: 0,
            report_pacer: Pacer::default(),
            last_statistics_time: Time::ZERO,
            last_publication_time: Time::ZERO,
            sensor: HealthSensor::default(),
            pending_reply: None,
            read_expiry_time: Time::ZERO,
        }
    }

    pub(crate) fn receive_member_heartbeat(
        &mut self,
        now: Time,
        from: NodeId,
        grant: Option<Grant>,
        requests_pings: bool,
    ) {
        self.pending_reply = Some((from, grant));
        if requests_pings {
            self.sensor.request_pings(now);
        }
    }

    pub(crate) fn receive_publication(
        &mut self,
        context: &mut Context,
        publication: &Publication<IndexEntries>,
        routing: RoutingUpdate,
        timing: Timing,
    ) {
        if context.get_elapsed(self.last_publication_time) > COORDINATOR_SILENCE_LIMIT {
            context.schedule_report(Duration::ZERO);
        }
        self.last_publication_time = context.now;
        self.subscriber
            .receive_publication(context, publication, routing, timing);
    }

    pub(crate) fn poll_heartbeat(&mut self, context: &mut Context, replicas: &mut ReplicaSet) {
        self.subscriber.poll_request(context);
        self.sensor.poll_loss_probes(context);
        self.poll_report(context, replicas);
        if let Some((node_id, Some(grant))) = self.pending_reply.take() {
            context.send_directly(node_id, CoordinationMessage::Grant(grant));
        }
    }

    fn poll_report(&mut self, context: &mut Context, replicas: &mut ReplicaSet) {
        let is_reply = (self.pending_reply.as_ref())
            .is_some_and(|(node_id, _)| *node_id == context.state.coordinator);
        let mut report_time = match is_reply {
            true => context.now,
            false => (context.report_time).max(self.report_pacer.get_earliest_time()),
        };
        // A node that has joined again after a pause must not make the cluster green while it refuses writes.
        let (paused_revision, refusal_end_time) = self.refusal_period;
        if report_time < refusal_end_time
            && context.state.revision > paused_revision
            && context.state.members.contains_key(&context.node_id)
        {
            report_time = refusal_end_time;
        }
        if context.state.revision == 0 || !context.poll_deadline(report_time) {
            return;
        }
        let interval = match context.is_large_cluster() {
            true => TIMINGS.heartbeat_timeout,
            false => HEARTBEAT_INTERVAL,
        };
        let has_statistics = is_reply || context.get_elapsed(self.last_statistics_time) >= interval;
        if has_statistics {
            if replicas.host.has_served_read.swap(false, Relaxed) {
                self.read_expiry_time = context.now + READ_RETENTION;
            }
            context.defers_standby_reports = is_reply
                && context.now >= self.read_expiry_time
                && context.config.standby_wait.is_zero();
        }
        let observation = has_statistics.then(|| {
            self.last_statistics_time = context.now;
            let health = self.subscriber.get_health();
            Box::new(
                self.sensor
                    .collect_observation(context, &self.host, replicas, health),
            )
        });
        self.report_count += 1;
        self.report_pacer
            .record_message(context.now, context.get_progress_interval());
        context.report_time = context.now + interval;
        let mut results = Vec::new();
        let report = Report {
            member: context.endpoint.member.clone(),
            sequence: self.report_count,
            supported_versions: context.config.get_supported_versions(),
            publication_id: self.subscriber.get_publication_id(),
            routing_revision: self.subscriber.get_routing_revision(),
            state_revision: context.state.revision,
            clock_micros: context.read_clock(),
            condition: NodeCondition {
                hears_coordinator: context.get_elapsed(self.last_publication_time)
                    <= COORDINATOR_SILENCE_LIMIT,
                is_draining: self.is_draining,
                free_cache_bytes: self.sensor.free_cache_bytes,
            },
            cached_shards: replicas.list_initially_cached_shards(context),
            observation,
            has_only_progress: !has_statistics,
            replicas: replicas.collect_reports(has_statistics, &mut results),
            results,
        };
        let message = match &report.observation {
            Some(observation) if observation.has_slower_puts => {
                CoordinationMessage::SlowWriterReport(report)
            }
            _ => CoordinationMessage::Report(report),
        };
        let message = match self.pending_reply.take_if(|_| is_reply) {
            Some((_, grant)) => CoordinationMessage::HeartbeatReply {
                grant,
                defers_standby_reports: context.defers_standby_reports,
                report: Box::new(message),
            },
            None => message,
        };
        context.send_directly(context.state.coordinator, message);
    }
}
