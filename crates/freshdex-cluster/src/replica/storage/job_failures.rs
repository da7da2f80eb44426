//! The kinds of an owner's background jobs that keep failing or are stalled: when to try each again, and what to tell the operator.

use std::collections::BTreeMap;
use std::time::Duration;

use freshdex_core::Error;
use freshdex_runtime::Time;
use freshdex_wal::Store;

pub(super) const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub(crate) enum JobType {
    Flush,
    Merge,
    Purge,
    #[strum(serialize = "merge that frees disk space")]
    SpaceReclamation,
    #[strum(serialize = "rewrite of the files from a split or restore")]
    InheritedRewrite,
    /// The last step of every other job. One commit runs at a time.
    #[strum(serialize = "commit of the manifest")]
    ManifestCommit,
    /// A new owner installs the manifest that it has claimed before it starts any other job.
    #[strum(serialize = "download of the table files")]
    ManifestAdoption,
}

impl JobType {
    /// Returns whether nothing is flushed while a job of this type fails.
    pub(crate) fn blocks_flushes(self) -> bool {
        matches!(
            self,
            Self::Flush | Self::ManifestCommit | Self::ManifestAdoption
        )
    }
}

struct JobFailure {
    first_time: Time,
    last_time: Time,
    /// `None` while a retry runs.
    retry_time: Option<Time>,
    message: String,
}

#[derive(Default)]
pub(crate) struct JobFailures {
    failures: BTreeMap<JobType, JobFailure>,
    /// Each tracks the requests of its jobs.
    stores: BTreeMap<JobType, Store>,
}

impl JobFailures {
    /// Returns the clone of `store` through which the jobs of `job_type` must send all requests.
    pub(super) fn get_job_store(&mut self, job_type: JobType, store: &Store) -> Store {
        let entry = self.stores.entry(job_type);
        entry.or_insert_with(|| store.with_stall_tracking()).clone()
    }

    pub(super) fn may_start(&self, job_type: JobType, now: Time) -> bool {
        (self.failures.get(&job_type))
            .is_none_or(|failure| failure.retry_time.is_some_and(|time| now >= time))
    }

    pub(super) fn record_start(&mut self, job_type: JobType) {
        if let Some(failure) = self.failures.get_mut(&job_type) {
            failure.retry_time = None;
        }
    }

    pub(super) fn record_failure(&mut self, job_type: JobType, now: Time, error: Error) {
        let first_time = (self.failures.get(&job_type)).map_or(now, |failure| failure.first_time);
        // Writes wait for a flush.
        let delay = match job_type {
            JobType::Flush => MIN_RETRY_DELAY,
            _ => ((now - first_time) / 4).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
        };
        let failure = JobFailure {
            first_time,
            last_time: now,
            retry_time: Some(now + delay),
            message: error.message,
        };
        self.failures.insert(job_type, failure);
    }

    /// Call it when a job has succeeded, or none is needed any more.
    pub(crate) fn remove_failure(&mut self, job_type: JobType) {
        self.failures.remove(&job_type);
    }

    /// Call it when all running jobs are cancelled.
    pub(super) fn record_cancellation(&mut self, now: Time) {
        for failure in self.failures.values_mut() {
            failure.retry_time.get_or_insert(now);
        }
    }

    /// Returns the jobs whose every attempt has failed for at least `min_duration`, each with a description.
    pub(crate) fn list_failures(
        &self,
        min_duration: Duration,
    ) -> impl Iterator<Item = (JobType, String)> {
        (self.failures.iter())
            .filter(move |(_, failure)| failure.last_time >= failure.first_time + min_duration)
            .map(|(job_type, failure)| {
                (
                    *job_type,
                    format!("a {job_type} keeps failing: {}", failure.message),
                )
            })
    }

    /// Like [`Self::list_failures`], and adds the jobs with a store request that has been stalled for `stall_timeout`.
    pub(crate) fn list_blocked_jobs(
        &self,
        min_duration: Duration,
        stall_timeout: Duration,
    ) -> BTreeMap<JobType, String> {
        let stalls = self.stores.iter().filter_map(|(job_type, store)| {
            let cause = store.describe_stalled_request(stall_timeout)?;
            Some((*job_type, format!("a {job_type} is stalled: {cause}")))
        });
        // A failure replaces the stall of the same job.
        let mut descriptions = BTreeMap::from_iter(stalls);
        descriptions.extend(self.list_failures(min_duration));
        descriptions
    }
}
