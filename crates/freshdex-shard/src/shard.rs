//! The shared half of a shard: snapshots, job planning and the handover of files.
//!
//! Lock order: `installation`, `text_removals`, `tiers`, `timeline`. The last two are held only to copy or swap
//! references.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::service::TierStatistics;
use freshdex_core::{Error, Result, Timestamp};
use parking_lot::Mutex;

use crate::amplification::Amplification;
use crate::context::ShardContext;
use crate::layout::ROWS_FAMILY;
use crate::manifest::{FlushPoint, Tier};
use crate::memtables::Memtables;
use crate::merge::{
    Generation, JobPlanner, OutputLimit, Tiers, estimate_flush_bytes, get_memtable_bytes,
};
use crate::sources::Source;
use crate::table::Table;
use crate::text_removals::TextRemovals;
use crate::timeline::Timeline;
use crate::{
    CorruptionState, FileReference, FileStore, Job, MergeGoal, ShardOptions, Snapshot,
    TableManifest,
};

/// The sizes that drive freezes, backpressure and status reports.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ShardStatistics {
    pub tiers: TierStatistics,
    pub active_memtable_bytes: u64,
    /// The disk space that the flush of all memtables takes.
    pub flush_bytes: u64,
    /// Patches have written so much beyond their own size that the shard will refuse operations until its next freeze.
    pub needs_freeze: bool,
    /// The timestamp of the first batch since the last freeze.
    pub active_memtable_since: Option<Timestamp>,
    /// The highest number of sources that a query of one index reads.
    pub source_count: u32,
}

/// One replica of a shard.
pub struct Shard {
    store: Arc<dyn FileStore>,
    installation: Mutex<()>,
    pub(crate) text_removals: TextRemovals,
    tiers: Mutex<Tiers>,
    pub(crate) timeline: Arc<Mutex<Timeline>>,
    pub(crate) amplification: Amplification,
    /// A copy of the writer's, for forecasts.
    pub(crate) schema_point: Mutex<crate::manifest::SchemaPoint>,
    /// It is only kept current while a rebuild runs.
    pub rebuild_progress: Mutex<freshdex_core::schema::rebuild::RebuildProgress>,
    /// Once it has an error, the shard must be opened again from verified files.
    pub corruption: CorruptionState,
}

impl Shard {
    pub(crate) fn new(
        store: Arc<dyn FileStore>,
        timeline: Arc<Mutex<Timeline>>,
        tiers: Tiers,
    ) -> Self {
        Self {
            store,
            installation: Mutex::new(()),
            text_removals: TextRemovals::default(),
            timeline,
            corruption: tiers.table.corruption.clone(),
            schema_point: Mutex::new(tiers.table.manifest.flushed.schema),
            tiers: Mutex::new(tiers),
            amplification: Amplification::default(),
            rebuild_progress: Mutex::default(),
        }
    }

    /// Returns the state after the last applied batch up to `timestamp`, or `Unavailable` if that is released.
    pub fn get_snapshot(&self, timestamp: Timestamp) -> Result<Snapshot> {
        self.timeline.lock().get_snapshot(timestamp)
    }

    /// Lets the shard forget its states before `timestamp`. Existing snapshots stay valid.
    ///
    /// Returns the sources and directories that were replaced, if any. Dropping them usually frees memtables and unmaps files.
    pub fn release_snapshots_before(&self, timestamp: Timestamp) -> Option<impl Send + use<>> {
        self.timeline.lock().release_before(timestamp)
    }

    /// Plans the flush of all frozen memtables. Returns `None` if there are none, or while another flush is alive.
    pub fn plan_flush(&self, name_prefix: &str) -> Option<Job> {
        let tiers = self.tiers.lock().clone();
        tiers.planner.clone().plan_flush(name_prefix, tiers)
    }

    /// Plans the most urgent merge whose inputs no live [`Job`] or [`crate::TableEdit`] reserves.
    pub fn plan_merge(&self, name_prefix: &str, goal: MergeGoal) -> Option<Job> {
        let (planner, table) = self.get_planner_and_table();
        planner.plan_merge(name_prefix, table, goal, OutputLimit::UNLIMITED)
    }

    /// Like [`Self::plan_merge`], among the merges whose output is within `limit`.
    pub fn plan_limited_merge(
        &self,
        name_prefix: &str,
        goal: MergeGoal,
        limit: OutputLimit,
    ) -> Option<Job> {
        let (planner, table) = self.get_planner_and_table();
        planner.plan_merge(name_prefix, table, goal, limit)
    }

    /// Plans the rewrite of the next file that the shard shares since a split, and returns that file too.
    pub fn plan_inherited_rewrite(&self, name_prefix: &str) -> Option<(FileReference, Job)> {
        self.plan_limited_inherited_rewrite(name_prefix, OutputLimit::UNLIMITED)
    }

    /// Like [`Self::plan_inherited_rewrite`], and includes the packs that merges within `limit` leave out.
    pub fn plan_limited_inherited_rewrite(
        &self,
        name_prefix: &str,
        limit: OutputLimit,
    ) -> Option<(FileReference, Job)> {
        let (planner, table) = self.get_planner_and_table();
        planner.plan_inherited_rewrite(name_prefix, table, limit.orders_inherited_packs)
    }

    /// Returns how long a dead entry may stay in a file. The caller plans [`MergeGoal::Purge`] accordingly.
    pub fn get_purge_interval(&self) -> Duration {
        let (planner, table) = self.get_planner_and_table();
        let table_bytes = table
            .manifest
            .list_files()
            .map(|file| file.size_bytes)
            .sum();
        planner.options.get_purge_interval(table_bytes)
    }

    /// Atomically replaces the files and the flushed memtables by the files of `manifest`.
    ///
    /// The files are in the store, and the writer has frozen its memtables at the manifest's flushed timestamp.
    pub fn install_manifest(&self, manifest: &TableManifest) -> Result<()> {
        let _installation = self.installation.lock();
        let (planner, previous_table) = self.get_planner_and_table();
        let mut table =
            previous_table.open_successor(planner.get_layout(), manifest, &*self.store)?;
        let _text_removals =
            self.text_removals
                .mark_new_files(&self.timeline, &table, &previous_table);
        let mut tiers = self.tiers.lock();
        let flushed_count = match tiers
            .frozen
            .iter()
            .position(|(_, point)| *point == manifest.flushed)
        {
            Some(index) => index + 1,
            None if manifest.flushed == previous_table.manifest.flushed => 0,
            None => {
                return Err(Error::internal(format!(
                    "manifest is flushed to {:?}, which is neither the installed {:?} nor a later freeze",
                    manifest.flushed, previous_table.manifest.flushed
                )));
            }
        };
        // The timeline still refers to these memtables, so nothing large is freed under the lock.
        tiers.frozen.drain(..flushed_count);
        if tiers.frozen.is_empty() {
            tiers.frozen_point = None;
        }
        // The schema may have grown since the table was opened.
        table.add_families(tiers.planner.get_layout(), &*self.store)?;
        tiers.table = Arc::new(table);
        self.publish_sources(&tiers);
        Ok(())
    }

    pub fn get_statistics(&self, now: Timestamp) -> ShardStatistics {
        let Tiers {
            table,
            frozen,
            planner,
            active,
            ..
        } = self.tiers.lock().clone();
        let row_count = self.timeline.lock().get_newest_point().row_count.into();
        let mut tiers = TierStatistics {
            row_count,
            ..TierStatistics::default()
        };
        let generations = || {
            frozen
                .iter()
                .map(|(generation, _)| generation)
                .chain([&active])
        };
        let mut source_count = 0;
        let mut flush_bytes = 0;
        for (family_id, family) in planner.get_layout().families.iter().enumerate() {
            let files = &table.families[family_id].files;
            for file in files {
                let (entries, bytes) = match file.description.tier {
                    Tier::Run { .. } => (&mut tiers.run_entries, &mut tiers.run_bytes),
                    Tier::Base => (&mut tiers.base_entries, &mut tiers.base_bytes),
                };
                *entries += u64::from(file.source.get_entry_count());
                *bytes += file.description.file.size_bytes;
            }
            let mut memtable_count = 0;
            for memtable in
                generations().filter_map(|generation| generation.memtables.get(family_id))
            {
                memtable_count += usize::from(memtable.get_entry_count() > 0);
                tiers.memtable_entries += u64::from(memtable.get_entry_count());
                tiers.memtable_bytes += get_memtable_bytes(memtable);
                flush_bytes += estimate_flush_bytes(memtable);
            }
            if family.is_index() {
                source_count = source_count.max((files.len() + memtable_count) as u32);
            }
        }
        let oldest_write = table
            .manifest
            .get_oldest_run_write()
            .or(generations().find_map(|item| item.oldest_write));
        tiers.merge_lag_seconds =
            oldest_write.map_or(0.0, |timestamp| now.duration_since(timestamp).as_secs_f64());
        ShardStatistics {
            tiers,
            active_memtable_bytes: active.memtables.iter().map(get_memtable_bytes).sum(),
            flush_bytes,
            needs_freeze: self.amplification.needs_freeze(),
            active_memtable_since: active.oldest_write,
            source_count,
        }
    }

    pub(crate) fn get_options(&self) -> ShardOptions {
        self.tiers.lock().planner.options.clone()
    }

    pub(crate) fn get_table(&self) -> Arc<Table> {
        self.tiers.lock().table.clone()
    }

    fn get_planner_and_table(&self) -> (Arc<JobPlanner>, Arc<Table>) {
        let tiers = self.tiers.lock();
        (tiers.planner.clone(), tiers.table.clone())
    }

    /// Adds the families of a later schema to the table and to `memtables`, the active ones. Nothing is frozen.
    pub(crate) fn add_families(
        &self,
        context: &Arc<ShardContext>,
        memtables: &mut Memtables,
    ) -> Result<()> {
        let layout = &context.directory.layout;
        let mut tiers = self.tiers.lock();
        Arc::make_mut(&mut tiers.table).add_families(layout, &*self.store)?;
        memtables.add_families(layout, &tiers.table);
        tiers.active.memtables = memtables.list_readers();
        tiers.planner = Arc::new(tiers.planner.with_layout(layout.clone()));
        self.publish_sources(&tiers);
        self.timeline.lock().raise_context(context.clone());
        Ok(())
    }

    /// Returns the bytes that queries read for the file `name`. Files of row records and replaced files have none.
    pub fn find_queried_file(&self, name: &str) -> Option<crate::FileContent> {
        let table = self.get_table();
        if let Some(pack) = table.packs.get(name) {
            return Some(pack.content.clone());
        }
        let families = (table.families.iter().enumerate()).filter(|(id, _)| *id != ROWS_FAMILY);
        let mut files = families.flat_map(|(_, family)| &family.files);
        let file = files.find(|file| file.description.file.name == name)?;
        Some(file.content.clone())
    }

    pub(crate) fn record_first_write(&self, timestamp: Timestamp) {
        self.tiers.lock().active.oldest_write = Some(timestamp);
    }

    /// Freezes the active memtables at `end`, the writer's current position, and activates `memtables`.
    pub(crate) fn rotate_memtables(&self, end: FlushPoint, memtables: Arc<[Source]>) {
        let mut tiers = self.tiers.lock();
        let generation = std::mem::replace(
            &mut tiers.active,
            Generation {
                memtables,
                oldest_write: None,
            },
        );
        tiers.frozen.push_back((generation, end));
        tiers.frozen_point = Some(self.timeline.lock().get_newest_point().clone());
        self.publish_sources(&tiers);
    }

    fn publish_sources(&self, tiers: &Tiers) {
        let sources = tiers.list_sources();
        self.timeline
            .lock()
            .push_sources(tiers.table.manifest.flushed.timestamp, sources);
    }
}
