//! Drives one shard as the cluster does, but one step at a time: an owner, a standby, a log, a manifest and the
//! background jobs between them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::operation::OperationResult;
use freshdex_core::operation::SemanticsVersion;
use freshdex_core::{IndexDefinition, Timestamp};
use freshdex_shard::{
    FileStore, Job, MaintenanceStep, MemoryFileStore, MergeGoal, Shard, ShardOptions, ShardWriter,
    TableEdit, TableManifest,
};
use rand::Rng;

use crate::check::{ShardView, check_shards};
use crate::generate::{DEFINITION, Generator};
use crate::table::{Table, Write};

/// A file store whose writes can be made to fail.
#[derive(Default)]
struct FaultyStore {
    files: MemoryFileStore,
    /// If positive, the number of `create_file` calls up to and including the one that fails.
    calls_until_failure: AtomicUsize,
}

impl FileStore for FaultyStore {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn io::Write + Send>> {
        match self
            .calls_until_failure
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| {
                count.checked_sub(1)
            }) {
            Ok(1) => Err(io::Error::other("injected write failure")),
            _ => self.files.create_file(name),
        }
    }

    fn open_file(&self, name: &str) -> io::Result<Bytes> {
        self.files.open_file(name)
    }
}

enum Payload {
    /// The encoded operations and the owner's results.
    Batch(Vec<u8>, Vec<OperationResult>),
    Freeze,
    Maintenance(MaintenanceStep),
}

struct LogRecord {
    timestamp: Timestamp,
    payload: Payload,
    /// The state after this record.
    table: Table,
}

pub struct Replica {
    pub shard: Arc<Shard>,
    writer: ShardWriter,
    /// The log position of the last applied record.
    applied_position: usize,
    /// The log position of the oldest snapshot that the replica must still serve.
    oldest_position: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Owner,
    Standby,
}

/// A flush or merge on its way to the handover.
pub enum PendingJob {
    Planned(Job),
    Finished(TableEdit),
    /// In the manifest, but not yet installed on the owner. The edit still reserves its inputs.
    Committed(#[expect(dead_code, reason = "only its lifetime matters")] TableEdit),
}

pub struct Harness {
    definition: Arc<IndexDefinition>,
    store: Arc<FaultyStore>,
    pub manifest: TableManifest,
    /// Position 0 is the empty table at timestamp zero.
    log: Vec<LogRecord>,
    replicas: Vec<Replica>,
    pub generator: Generator,
    /// The time between two log records.
    pub tick: Duration,
    job_count: u32,
    /// Files of finished jobs that may still enter the manifest.
    uncommitted_files: BTreeSet<String>,
    /// Jobs that the manifest has accepted and refused.
    pub committed_job_count: u32,
    pub refused_job_count: u32,
}

impl Harness {
    pub fn new(seed: u64, key_count: u32) -> Self {
        Self::with_definition(DEFINITION.clone(), seed, key_count)
    }

    pub fn with_definition(definition: Arc<IndexDefinition>, seed: u64, key_count: u32) -> Self {
        let mut harness = Self {
            definition,
            store: Arc::default(),
            manifest: TableManifest::default(),
            log: vec![LogRecord {
                timestamp: Timestamp::ZERO,
                payload: Payload::Freeze,
                table: Table::default(),
            }],
            replicas: Vec::new(),
            generator: Generator::new(seed, key_count),
            tick: Duration::from_secs(1),
            job_count: 0,
            uncommitted_files: BTreeSet::new(),
            committed_job_count: 0,
            refused_job_count: 0,
        };
        harness.replicas = vec![harness.open_replica(), harness.open_replica()];
        harness
    }

    pub fn get_replica(&self, role: Role) -> &Replica {
        &self.replicas[role as usize]
    }

    pub fn get_files(&self) -> &MemoryFileStore {
        &self.store.files
    }

    pub fn get_timestamp(&self) -> Timestamp {
        self.log[self.log.len() - 1].timestamp
    }

    fn get_next_timestamp(&self) -> Timestamp {
        Timestamp::new(
            self.get_timestamp().to_micros() + self.tick.as_micros() as u64,
            0,
        )
    }

    fn get_flushed_position(&self) -> usize {
        let flushed_timestamp = self.manifest.get_flushed_timestamp();
        self.log
            .binary_search_by_key(&flushed_timestamp, |record| record.timestamp)
            .expect("flushed at a logged freeze")
    }

    fn open_replica(&self) -> Replica {
        let manifest = postcard::from_bytes(&postcard::to_stdvec(&self.manifest).unwrap()).unwrap();
        let (shard, writer) = Shard::open(
            self.definition.clone(),
            ShardOptions::for_tests(),
            self.store.clone(),
            &manifest,
        )
        .unwrap();
        let position = self.get_flushed_position();
        Replica {
            shard,
            writer,
            applied_position: position,
            oldest_position: position,
        }
    }

    /// Applies one batch with a generated write for each key.
    pub fn write_keys(
        &mut self,
        key_indexes: impl Iterator<Item = u32>,
        generate_write: fn(&mut Generator, u32) -> Write,
    ) {
        let writes: Vec<_> = key_indexes
            .map(|key_index| generate_write(&mut self.generator, key_index))
            .collect();
        self.apply_writes(&writes);
    }

    pub fn apply_writes(&mut self, writes: &[Write]) {
        let timestamp = self.get_next_timestamp();
        let mut operations = Vec::new();
        writes
            .iter()
            .for_each(|write| write.append_encoding(&mut operations));
        let owner = &mut self.replicas[Role::Owner as usize];
        let results = owner.writer.apply_batch(timestamp, &operations).unwrap();
        assert_eq!(results.len(), writes.len());
        let mut table = self.log[owner.applied_position].table.clone();
        writes
            .iter()
            .zip(&results)
            .for_each(|(write, result)| table.apply_write(write, result));
        owner.applied_position += 1;
        self.log.push(LogRecord {
            timestamp,
            payload: Payload::Batch(operations, results),
            table,
        });
    }

    pub fn freeze_memtables(&mut self) {
        self.append_record(Payload::Freeze);
    }

    /// Logs the steps that are due, and rebuilds the owner's directory if that is due.
    pub fn run_maintenance(&mut self) {
        while let Some(step) = self.get_replica(Role::Owner).writer.plan_maintenance(
            self.get_next_timestamp(),
            Timestamp::MAX,
            SemanticsVersion::CURRENT,
        ) {
            self.append_record(Payload::Maintenance(step));
        }
        let writer = &mut self.replicas[Role::Owner as usize].writer;
        if let Some(rebuild) = writer.plan_rebuild() {
            rebuild.run();
        }
        writer.run_cleanup().unwrap();
    }

    fn append_record(&mut self, payload: Payload) {
        let table = self.log[self.log.len() - 1].table.clone();
        self.log.push(LogRecord {
            timestamp: self.get_next_timestamp(),
            payload,
            table,
        });
        self.replay_log(Role::Owner, usize::MAX);
    }

    /// Applies up to `record_limit` further log records, which must give the results that the owner got.
    pub fn replay_log(&mut self, role: Role, record_limit: usize) {
        let replica = &mut self.replicas[role as usize];
        for record in self.log[replica.applied_position + 1..]
            .iter()
            .take(record_limit)
        {
            match &record.payload {
                Payload::Batch(operations, results) => {
                    assert_eq!(
                        &replica
                            .writer
                            .apply_batch(record.timestamp, operations)
                            .unwrap(),
                        results
                    )
                }
                Payload::Maintenance(step) => replica
                    .writer
                    .apply_maintenance(record.timestamp, *step)
                    .unwrap(),
                Payload::Freeze => replica.writer.freeze_memtables(record.timestamp),
            }
            replica.applied_position += 1;
        }
    }

    /// Installs the current manifest, after replaying the log up to its flushed timestamp.
    pub fn install_manifest(&mut self, role: Role) {
        self.replay_log(
            role,
            self.get_flushed_position()
                .saturating_sub(self.get_replica(role).applied_position),
        );
        self.get_replica(role)
            .shard
            .install_manifest(&self.manifest)
            .unwrap();
    }

    /// Replaces a replica with one that is opened from the manifest and replays the log.
    pub fn restart_replica(&mut self, role: Role) {
        self.replicas[role as usize] = self.open_replica();
        self.replay_log(role, usize::MAX);
    }

    /// Promotes the standby. The former owner becomes the standby, and its jobs continue as late mergers.
    pub fn swap_roles(&mut self) {
        self.replay_log(Role::Standby, usize::MAX);
        self.install_manifest(Role::Standby);
        self.replicas.reverse();
    }

    /// Releases the snapshots before the last `retained_count + 1` records.
    pub fn release_snapshots(&mut self, role: Role, retained_count: usize) {
        let replica = &mut self.replicas[role as usize];
        replica.oldest_position = replica
            .oldest_position
            .max(replica.applied_position.saturating_sub(retained_count));
        replica
            .shard
            .release_snapshots_before(self.log[replica.oldest_position].timestamp);
    }

    /// Plans a merge toward `goal`, or a flush if that is `None`.
    pub fn plan_job(&mut self, role: Role, goal: Option<MergeGoal>) -> Option<PendingJob> {
        self.job_count += 1;
        let shard = &self.get_replica(role).shard;
        let name_prefix = format!("job{}-", self.job_count);
        goal.map_or_else(
            || shard.plan_flush(&name_prefix),
            |goal| shard.plan_merge(&name_prefix, goal),
        )
        .map(PendingJob::Planned)
    }

    /// Runs `job` with its file number `failing_call` (from 1) failing. Returns it if it writes fewer files.
    pub fn advance_job_with_failure(
        &mut self,
        job: PendingJob,
        failing_call: usize,
    ) -> Option<PendingJob> {
        self.store
            .calls_until_failure
            .store(failing_call, Ordering::Relaxed);
        let job = self.advance_job(job);
        self.store.calls_until_failure.store(0, Ordering::Relaxed);
        job
    }

    /// Takes one handover step: run, commit to the manifest, or install on the owner. Returns `None` once the job is
    /// installed, has failed or is refused.
    pub fn advance_job(&mut self, job: PendingJob) -> Option<PendingJob> {
        match job {
            PendingJob::Planned(job) => {
                let calls_until_failure = self.store.calls_until_failure.load(Ordering::Relaxed);
                let result = job.run();
                let has_failed = calls_until_failure > 0
                    && self.store.calls_until_failure.load(Ordering::Relaxed) == 0;
                assert_eq!(result.is_err(), has_failed, "{:?}", result.as_ref().err());
                let edit = result.ok()?;
                self.uncommitted_files
                    .extend(edit.list_new_files().iter().map(|file| file.name.clone()));
                Some(PendingJob::Finished(edit))
            }
            PendingJob::Finished(edit)
                if edit.get_required_flushed_timestamp()
                    > self.manifest.get_flushed_timestamp() =>
            {
                Some(PendingJob::Finished(edit))
            }
            PendingJob::Finished(edit) => {
                self.uncommitted_files
                    .retain(|name| edit.list_new_files().iter().all(|file| file.name != *name));
                let Ok(manifest) = self.manifest.apply_edit(&edit) else {
                    self.refused_job_count += 1;
                    return None;
                };
                self.manifest = manifest;
                self.committed_job_count += 1;
                Some(PendingJob::Committed(edit))
            }
            PendingJob::Committed(_) => {
                self.install_manifest(Role::Owner);
                None
            }
        }
    }

    /// Takes the remaining steps of `job`, calling `after_step` after each.
    pub fn complete_job(&mut self, job: PendingJob, mut after_step: impl FnMut(&mut Self)) {
        let mut pending_job = Some(job);
        while let Some(job) = pending_job {
            if matches!(&job, PendingJob::Finished(edit) if edit.get_required_flushed_timestamp() > self.manifest.get_flushed_timestamp())
            {
                self.flush_memtables();
            }
            pending_job = self.advance_job(job);
            after_step(self);
        }
    }

    pub fn flush_memtables(&mut self) {
        self.freeze_memtables();
        let job = self
            .plan_job(Role::Owner, None)
            .expect("a memtable is frozen and no flush is pending");
        self.complete_job(job, |_| {});
    }

    /// Plans the next merge that moves flushed writes into the base.
    pub fn plan_base_merge(&mut self, role: Role) -> Option<PendingJob> {
        self.plan_job(
            role,
            Some(MergeGoal::Base {
                through: self.manifest.get_flushed_timestamp(),
            }),
        )
    }

    /// Moves all writes into the base.
    pub fn merge_into_base(&mut self) {
        self.flush_memtables();
        let through = self.get_timestamp();
        while let Some(job) = self.plan_job(Role::Owner, Some(MergeGoal::Base { through })) {
            self.complete_job(job, |_| {});
        }
        assert!(self.manifest.get_merged_timestamp() >= through);
    }

    /// Deletes every file that neither the manifest nor an uncommitted job names, and returns their number.
    pub fn delete_unreferenced_files(&mut self) -> usize {
        let mut names = self.store.files.list_files();
        names.retain(|name| {
            !self.uncommitted_files.contains(name)
                && self.manifest.list_files().all(|file| file.name != *name)
        });
        for name in &names {
            self.store.files.remove_file(name);
        }
        names.len()
    }

    fn get_view_at(&self, role: Role, position: usize) -> ShardView {
        let LogRecord {
            timestamp, table, ..
        } = &self.log[position];
        ShardView {
            snapshot: self
                .get_replica(role)
                .shard
                .get_snapshot(*timestamp)
                .unwrap(),
            table: table.clone(),
        }
    }

    pub fn get_view(&self, role: Role) -> ShardView {
        self.get_view_at(role, self.get_replica(role).applied_position)
    }

    /// Checks a replica at its newest timestamp and at a random older one.
    pub fn check_replica(&mut self, role: Role) {
        let Replica {
            oldest_position,
            applied_position,
            ..
        } = *self.get_replica(role);
        let older_position = self
            .generator
            .rng
            .random_range(oldest_position..=applied_position);
        for position in BTreeSet::from([older_position, applied_position]) {
            let view = self.get_view_at(role, position);
            self.check_row_ids(&view, position);
            check_shards(&[view], &mut self.generator);
        }
    }

    /// Checks that every replica that serves `position` has the row ids of `view`, which hits refer to.
    fn check_row_ids(&self, view: &ShardView, position: usize) {
        for replica in self.replicas.iter().filter(|replica| {
            (replica.oldest_position..=replica.applied_position).contains(&position)
        }) {
            let snapshot = replica
                .shard
                .get_snapshot(self.log[position].timestamp)
                .unwrap();
            view.table.rows.keys().for_each(|key| {
                assert_eq!(snapshot.find_row(key), view.snapshot.find_row(key), "{key}")
            });
        }
    }
}
