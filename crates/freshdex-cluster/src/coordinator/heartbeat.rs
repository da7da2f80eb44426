//! A member's side of the exchange with the coordinator: reports out, publications in.

use std::sync::Arc;
use std::time::Duration;

use freshdex_runtime::{Executor, TaskHandle, Time};

use super::message::Timing;
use super::subscriber::Subscriber;
use super::view::Routing;
use super::{CoordinationMessage, CoordinatorHost, NodeCondition, Publication, Report};
use crate::catalog::{LEASE_PATH, NodeId, SUPPORTED_CLUSTER_VERSIONS};
use crate::flow::HEARTBEAT_INTERVAL;
use crate::flow::pacer::Pacer;
use crate::replica::ReplicaSet;
use crate::rpc::Context;

const COORDINATOR_SILENCE_LIMIT: Duration = Duration::from_millis(400);

/// A node that waits this long for the store without any answer probes it, and after as long again gives up its shards.
const STORE_SILENCE_LIMIT: Duration = Duration::from_millis(500);

pub(crate) struct Heartbeat {
    host: Arc<CoordinatorHost>,
    pub(crate) subscriber: Subscriber,
    pub(crate) is_draining: bool,
    report_count: u64,
    report_pacer: Pacer,
    last_statistics_time: Time,
    last_publication_time: Time,
    /// Runs, since the given time, until the store answers again.
    store_probe: Option<(Time, TaskHandle)>,
    is_store_unreachable: bool,
    free_cache_bytes: u64,
    slow_peer: Option<NodeId>,
}

impl Heartbeat {
    pub(crate) fn new(host: Arc<CoordinatorHost>) -> Self {
        Self {
            subscriber: Subscriber::new(host.clone()),
            host,
            is_draining: false,
            report_count: 0,
            report_pacer: Pacer::default(),
            last_statistics_time: Time::ZERO,
            last_publication_time: Time::ZERO,
            store_probe: None,
            is_store_unreachable: false,
            free_cache_bytes: 0,
            slow_peer: None,
        }
    }

    pub(crate) fn receive_publication(
        &mut self,
        context: &mut Context,
        publication: Arc<Publication>,
        routing: Option<Arc<Routing>>,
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
        let report_time = context
            .report_time
            .max(self.report_pacer.get_earliest_time());

        if context.state.revision == 0 || !context.poll_deadline(report_time) {
            return;
        }
        let has_statistics = context.get_elapsed(self.last_statistics_time) >= HEARTBEAT_INTERVAL;
        if has_statistics {
            self.last_statistics_time = context.now;
            self.free_cache_bytes = replicas.host.cache.get_free_bytes();
            self.slow_peer = context.paths.find_slow_peer(context.now);
            self.check_store(context, replicas.get_store_wait_start());
        }
        self.report_count += 1;
        self.report_pacer
            .record_message(context.now, context.get_progress_interval());
        context.report_time = context.now + HEARTBEAT_INTERVAL;
        let report = Report {
            member: context.endpoint.member.clone(),
            sequence: self.report_count,
            supported_versions: SUPPORTED_CLUSTER_VERSIONS,
            routing_revision: self.subscriber.get_routing_revision(),
            state_revision: context.state.revision,
            clock_micros: context.read_clock(),
            condition: NodeCondition {
                hears_coordinator: context.get_elapsed(self.last_publication_time)
                    <= COORDINATOR_SILENCE_LIMIT,
                is_store_unreachable: self.is_store_unreachable,
                is_draining: self.is_draining,
                free_cache_bytes: self.free_cache_bytes,
                slow_peer: self.slow_peer,
            },
            has_only_progress: !has_statistics,
            replicas: replicas.collect_reports(has_statistics, context.congestion.write_pressure),
        };
        context.send_directly(
            context.state.coordinator,
            CoordinationMessage::Report(report),
        );
    }

    /// Probes the object that the coordinator keeps writing. If that answers, the store is slow for every node, or one
    /// of its endpoints is down, and another owner would not help.
    fn check_store(&mut self, context: &Context, wait_start: Option<Time>) {
        let store = &self.host.control_store;
        if context.get_elapsed(store.get_last_answer_time()) < STORE_SILENCE_LIMIT {
            self.store_probe = None;
        } else if self.store_probe.is_none()
            && wait_start
                .is_some_and(|start_time| context.get_elapsed(start_time) >= STORE_SILENCE_LIMIT)
        {
            let store = store.clone();
            let probe = async move { drop(store.get_object(LEASE_PATH, 0).await) };
            self.store_probe = Some((context.now, context.runtime.spawn(Executor::Control, probe)));
        }
        let is_unreachable = self
            .store_probe
            .as_ref()
            .is_some_and(|(start_time, _)| context.get_elapsed(*start_time) >= STORE_SILENCE_LIMIT);
        if !std::mem::replace(&mut self.is_store_unreachable, is_unreachable) && is_unreachable {
            tracing::warn!(
                "the object store has not answered for {:?}",
                STORE_SILENCE_LIMIT * 2
            );
        }
    }
}
