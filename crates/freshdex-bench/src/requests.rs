//! Executes scheduled requests, and passes their results to the recorder and the checker.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::check::{Answer, Checker, Interval};
use crate::recorder::{Recorder, RequestRecord};
use crate::report::summary::{EXACT_SCAN_CLASS, PROBE_CLASS, WRITE_CLASS};
use crate::target::{DeferredHits, Failure, FailureKind, Outcome, Target, WriteResponse};
use crate::timeline::Timeline;
use crate::workload::Workload;
use crate::workload::catalog::Embedding;
use crate::workload::searches::{Filter, Matcher, Query, Search, TOP_K};
use crate::workload::writes::{RecreationQueue, Write, WriteKind};

/// When a request is due, and the node that it goes to.
#[derive(Clone, Copy)]
pub struct Dispatch {
    pub scheduled_at: u64,
    pub node: usize,
}

/// The state that all request tasks share.
pub struct Executor {
    pub workload: Arc<Workload>,
    pub target: Arc<dyn Target>,
    pub timeline: Timeline,
    pub recorder: Arc<Recorder>,
    pub checker: Checker,
    pub recreation_queue: RecreationQueue,
    /// The latest acknowledged write of an embedding that no recall sample has used.
    pub fresh_vector_write: Mutex<Option<Write>>,
    pub write_permits: Semaphore,
    pub query_permits: Semaphore,
    pub request_timeout: Duration,
}

impl Executor {
    /// Sends `writes`, and then reads the one at `probe_index` back through another node.
    pub async fn execute_writes(
        &self,
        dispatch: Dispatch,
        writes: Arc<[Write]>,
        probe_index: Option<usize>,
    ) {
        let started_at = self.timeline.get_elapsed_micros();
        let WriteResponse { outcomes, failure } =
            match self.acquire_permit(&self.write_permits).await {
                Ok(_permit) => self.target.send_writes(dispatch.node, &writes).await,
                Err(failure) => WriteResponse::from_failure(failure, writes.len()),
            };
        let completed_at = self.timeline.get_elapsed_micros();
        self.recorder.record_request(RequestRecord {
            class: WRITE_CLASS,
            cpu_class: None,
            scheduled_at: dispatch.scheduled_at,
            started_at,
            completed_at,
            outcomes: &outcomes,
            failure: failure.as_ref(),
        });

        let probe_index = probe_index.filter(|&index| outcomes[index] == Outcome::Applied);
        for (index, (write, outcome)) in writes.iter().zip(&outcomes).enumerate() {
            match (outcome, write.kind) {
                (Outcome::Missing, _) => self.recreation_queue.push_rank(write.rank),
                // A probed key stays deleted until its probes have run.
                (Outcome::Applied, WriteKind::Delete) if probe_index != Some(index) => {
                    self.recreation_queue.push_deleted(write);
                }
                (Outcome::Applied, WriteKind::Upsert | WriteKind::Vector) => {
                    *self.fresh_vector_write.lock() = Some(*write)
                }
                _ => {}
            }
        }
        let probed_write = probe_index.map(|index| writes[index]);
        self.checker.record_completed(
            writes,
            outcomes,
            Interval {
                sent_at: started_at,
                completed_at,
            },
        );
        if let Some(write) = probed_write {
            // Boxed, so that the tasks without a probe stay small.
            Box::pin(self.probe_write(dispatch.node + 1, write)).await;
        }
    }

    /// Sends `query`, and has its answer checked if `is_sampled`.
    pub async fn execute_query(
        &self,
        dispatch: Dispatch,
        class: &'static str,
        query: Query,
        is_sampled: bool,
    ) {
        if let Some((interval, hits)) = self
            .send_query(dispatch, class, &query)
            .await
            .filter(|_| is_sampled)
        {
            self.checker.submit_answer(Answer {
                query,
                probed_key: None,
                interval,
                hits,
            });
        }
    }

    /// Sends a `knn` search and an exact search for `vector` at the same time, and records their overlap as `name`.
    pub async fn measure_recall(
        &self,
        dispatch: Dispatch,
        name: &'static str,
        vector: Embedding,
        filters: Vec<Filter>,
    ) {
        let fetch_keys = async |class, matcher| {
            let query = Query::Search(Search::new(matcher, filters.clone(), TOP_K));
            let (interval, hits) = self.send_query(dispatch, class, &query).await?;
            let hits = hits();
            let keys = hits
                .as_ref()
                .ok()
                .map(|hits| hits.iter().map(|hit| hit.key).collect::<Vec<_>>());
            self.checker.submit_answer(Answer {
                query,
                probed_key: None,
                interval,
                hits: Box::new(|| hits),
            });
            keys
        };
        let approximate = fetch_keys(PROBE_CLASS, Matcher::Knn(vector.clone()));
        let exact = fetch_keys(EXACT_SCAN_CLASS, Matcher::ExactVector(vector));
        if let (Some(approximate), Some(exact)) = tokio::join!(approximate, exact) {
            let found_count = exact.iter().filter(|key| approximate.contains(key)).count();
            self.recorder.record_recall(
                name,
                dispatch.scheduled_at,
                found_count as u64,
                exact.len() as u64,
            );
        }
    }

    async fn probe_write(&self, node: usize, write: Write) {
        let probes = self
            .checker
            .plan_probes(write)
            .await
            .into_iter()
            .map(async |query| {
                let dispatch = Dispatch {
                    scheduled_at: self.timeline.get_elapsed_micros(),
                    node,
                };
                if let Some((interval, hits)) = self.send_query(dispatch, PROBE_CLASS, &query).await
                {
                    self.checker.submit_answer(Answer {
                        query,
                        probed_key: Some(write.key),
                        interval,
                        hits,
                    });
                }
            });
        join_all(probes).await;
        if write.kind == WriteKind::Delete {
            self.recreation_queue.push_deleted(&write);
        }
    }

    async fn send_query(
        &self,
        dispatch: Dispatch,
        class: &'static str,
        query: &Query,
    ) -> Option<(Interval, DeferredHits)> {
        let started_at = self.timeline.get_elapsed_micros();
        let result = match self.acquire_permit(&self.query_permits).await {
            Ok(_permit) => self.target.send_query(dispatch.node, query).await,
            Err(failure) => Err(failure),
        };
        let completed_at = self.timeline.get_elapsed_micros();
        let failure = result.as_ref().err();
        self.recorder.record_request(RequestRecord {
            class,
            cpu_class: Some(query.get_cpu_class()),
            scheduled_at: dispatch.scheduled_at,
            started_at,
            completed_at,
            outcomes: &[failure.map_or(Outcome::Applied, |failure| Outcome::Failed(failure.kind))],
            failure,
        });
        Some((
            Interval {
                sent_at: started_at,
                completed_at,
            },
            result.ok()?,
        ))
    }

    /// Waits for a connection. The wait counts as latency, and its timeout bounds the queue.
    async fn acquire_permit<'a>(
        &self,
        permits: &'a Semaphore,
    ) -> Result<SemaphorePermit<'a>, Failure> {
        let permit = tokio::time::timeout(self.request_timeout, permits.acquire())
            .await
            .ok()
            .and_then(Result::ok);
        permit.ok_or_else(|| {
            Failure::new(
                FailureKind::Refused,
                "not sent: all --connections busy for --request-timeout",
            )
        })
    }
}
