//! Flushes, merges and quantizer training: what to run next, and running it.

mod inherited;
mod inputs;
mod job;
mod output_limit;
mod packs;
mod payloads;
mod policy;
mod records;
mod selection;
mod tiers;

use std::sync::Arc;

use freshdex_core::Timestamp;
use freshdex_core::cluster_version::ClusterVersion;
use parking_lot::Mutex;

pub use inputs::JobInputs;
pub use job::Job;
pub use output_limit::{OutputLimit, RewriteEstimate};
pub(crate) use tiers::{Generation, Tiers, estimate_flush_bytes, get_memtable_bytes};

use crate::directory::CommitPoint;
use crate::estimate::{FamilyState, Fractions};
use crate::layout::{FamilyId, FamilyKind, Layout, ROWS_FAMILY};
use crate::reservation::Reservations;
use crate::sources::FamilySources;
use crate::table::{Table, TableFile};
use crate::timeline::Timeline;
use crate::{FileStore, IndexLimits, ShardOptions};
use job::{JobContext, JobKind};
use policy::{
    FileSummary, MergeChoice, choose_index_merge, choose_reclamation, choose_record_compaction,
    choose_stored_merge,
};

/// Which merges [`crate::Shard::plan_merge`] may choose.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MergeGoal {
    /// Whatever the merge policy calls for at `now`.
    Background { now: Timestamp },
    /// Only those that move flushed writes up to `through` into the base.
    Base { through: Timestamp },
    /// Only the rewrites that remove all entries that were dead at `through`, as far as that is flushed.
    Purge { through: Timestamp },
    /// Only those among runs, which bound the source count while merges are paused.
    RunsOnly,
    /// Only the purges of files of any tier and age that have at least this fraction of dead bytes, the highest first.
    DiskSpace { min_dead_fraction: f64 },
}

/// The resource that a flush reserves. File names have a dot, and family names differ from it.
const FLUSH_RESOURCE: &str = "flush";

#[derive(Clone)]
pub(crate) struct JobPlanner {
    pub options: ShardOptions,
    layout: Arc<Layout>,
    timeline: Arc<Mutex<Timeline>>,
    store: Arc<dyn FileStore>,
    reservations: Reservations,
}

impl JobPlanner {
    pub fn new(
        options: ShardOptions,
        layout: Arc<Layout>,
        timeline: Arc<Mutex<Timeline>>,
        store: Arc<dyn FileStore>,
    ) -> Self {
        Self {
            options,
            layout,
            timeline,
            store,
            reservations: Reservations::default(),
        }
    }

    /// Returns a planner with the same reservations.
    pub fn with_layout(&self, layout: Arc<Layout>) -> Self {
        Self {
            layout,
            ..self.clone()
        }
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    fn create_job(
        &self,
        name_prefix: &str,
        table: Arc<Table>,
        kind: JobKind,
        resources: Vec<String>,
    ) -> Option<Job> {
        let reservation = self.reservations.reserve_resources(resources)?;

        let table = match kind {
            JobKind::Flush { .. } | JobKind::Pack(_) => table,
            JobKind::Merge { family_id, .. }
            | JobKind::Purge { family_id, .. }
            | JobKind::Promotion { family_id, .. }
            | JobKind::Training { family_id, .. } => {
                Arc::new(table.select_family(&self.layout, family_id))
            }
        };
        Some(Job::new(
            JobContext {
                name_prefix: name_prefix.to_owned(),
                layout: self.layout.clone(),
                timeline: self.timeline.clone(),
                store: self.store.clone(),
                table,
                cluster_version: ClusterVersion::V4,
            },
            kind,
            reservation,
        ))
    }

    pub fn plan_flush(&self, name_prefix: &str, tiers: Tiers) -> Option<Job> {
        let point = tiers.frozen_point?;
        let end = tiers.frozen.back()?.1;
        let generations: Vec<_> = tiers
            .frozen
            .into_iter()
            .map(|(generation, _)| generation)
            .collect();
        let memtables = generations.iter().flat_map(|item| item.memtables.iter());
        let memtable_bytes = memtables.map(get_memtable_bytes).sum();
        let flush = JobKind::Flush {
            generations,
            point,
            end,
        };
        let kind = self.pack_flush(&tiers.table, flush, memtable_bytes);
        self.create_job(
            name_prefix,
            tiers.table,
            kind,
            vec![FLUSH_RESOURCE.to_owned()],
        )
    }

    pub fn plan_merge(
        &self,
        name_prefix: &str,
        table: Arc<Table>,
        mut goal: MergeGoal,
        output_limit: OutputLimit,
    ) -> Option<Job> {
        if let MergeGoal::Purge { through } = &mut goal {
            *through = table.manifest.last_change.min(*through);
            if *through <= table.manifest.get_own_purged_timestamp() {
                return None;
            }
        }
        let families = &self.layout.families;
        if matches!(goal, MergeGoal::Background { .. }) {
            for family_id in
                (0..families.len()).filter(|&family_id| self.needs_training(&table, family_id))
            {
                let resources = vec![families[family_id].name.clone()];
                let kind = JobKind::Training {
                    family_id,
                    row_count: self.estimate_row_count(&table, family_id),
                };
                if let Some(job) = self.create_job(name_prefix, table.clone(), kind, resources) {
                    return Some(job);
                }
            }
        }
        let point = self.timeline.lock().get_newest_point().clone();
        let mut summaries: Vec<_> = (0..families.len())
            .map(|family_id| self.summarize_files(&table, family_id, &point, goal))
            .collect();
        if let Some(job) = self.plan_pack_merge(name_prefix, &table, &summaries, goal, output_limit)
        {
            return Some(job);
        }
        for (family, summaries) in table.families.iter().zip(&mut summaries) {
            let is_separate = |file: &&TableFile| !file.description.is_packed();
            summaries.truncate(family.files.iter().take_while(is_separate).count());
        }
        let (family_id, choice) = self.choose_merge(&summaries, goal, output_limit)?;
        let estimate = choice.estimate_rewrite(&summaries[family_id]);
        let MergeChoice { inputs, action, .. } = choice;

        let files = &table.families[family_id].files[inputs.clone()];
        let resources = files
            .iter()
            .map(|file| file.description.file.name.clone())
            .collect();
        let kind = JobKind::for_action(action, family_id, inputs);
        let job = self.create_job(name_prefix, table, kind, resources)?;
        Some(job.with_estimate(estimate))
    }

    /// `summaries` holds the files of each family.
    fn choose_merge(
        &self,
        summaries: &[Vec<FileSummary>],
        goal: MergeGoal,
        output_limit: OutputLimit,
    ) -> Option<(FamilyId, MergeChoice)> {
        let delay = self.options.base_merge_delay;
        let stored_limits = &self.options.stored_limits;
        let families = summaries.iter().map(Vec::as_slice).enumerate();
        let choices = families.clone().filter_map(|(family_id, files)| {
            let choice = match self.get_index_limits(family_id) {
                Some(limits) => choose_index_merge(files, limits, delay, goal, output_limit),
                None => choose_stored_merge(files, stored_limits, delay, goal, output_limit),
            };
            Some((family_id, output_limit.fit_choice(files, choice?)?))
        });
        let may_start = |(family_id, choice): &(FamilyId, MergeChoice)| {
            // The upload of a large index file takes up to a minute, in which flushes would fill a tight disk if the
            // stored families had to wait for it.
            let is_index = |family_id: FamilyId| self.get_index_limits(family_id).is_some();
            let competitors = families
                .clone()
                .filter(|&(id, _)| is_index(id) == is_index(*family_id));
            let inputs = &summaries[*family_id][choice.inputs.clone()];
            matches!(goal, MergeGoal::DiskSpace { .. })
                || !self.exceeds_rewrite_limit(competitors.flat_map(|(_, files)| files), inputs)
        };
        let choice = choices
            .filter(may_start)
            .min_by_key(|(_, choice)| choice.urgency);
        if choice.is_some() || !matches!(goal, MergeGoal::Background { .. }) {
            return choice;
        }
        let stored_families = families
            .clone()
            .filter(|&(family_id, _)| self.get_index_limits(family_id).is_none());
        let compaction =
            choose_record_compaction(&summaries[ROWS_FAMILY], stored_limits, output_limit);
        compaction
            .map(|choice| (ROWS_FAMILY, choice))
            .or_else(|| {
                choose_reclamation(stored_families, stored_limits, output_limit, || {
                    self.store.get_free_bytes()
                })
            })
            .filter(may_start)
    }

    /// An output coexists with its inputs on the disk and in memory, and delays other transfers. Merges of runs are
    /// exempt, because they bound the source count and the merge lag.
    fn exceeds_rewrite_limit<'a>(
        &self,
        files: impl Iterator<Item = &'a FileSummary>,
        inputs: &[FileSummary],
    ) -> bool {
        let count_base_bytes = |file: &FileSummary| {
            if file.oldest_write.is_none() {
                file.live_bytes
            } else {
                0
            }
        };
        let running_bytes: u64 = files
            .filter(|file| file.is_reserved)
            .map(count_base_bytes)
            .sum();
        let new_bytes: u64 = inputs.iter().map(count_base_bytes).sum();
        let has_run = inputs.iter().any(|file| file.oldest_write.is_some());
        !has_run
            && running_bytes > 0
            && new_bytes > 0
            && running_bytes + new_bytes > self.options.max_concurrent_rewrite_bytes
    }

    fn summarize_files(
        &self,
        table: &Table,
        family_id: FamilyId,
        point: &CommitPoint,
        goal: MergeGoal,
    ) -> Vec<FileSummary> {
        let family = &table.families[family_id];
        let summarize_file = |(file, fractions): (&TableFile, Fractions)| {
            let size_bytes = file.description.file.size_bytes;
            // Rewriting a shared file frees no space, so only `plan_inherited_rewrite` does it for its dead entries.
            let (fractions, purged_through) = match file.description.is_inherited {
                true => (
                    Fractions {
                        live: 1.0,
                        free: 0.0,
                    },
                    // That function skips packs, so a purge must not.
                    match file.description.is_packed() {
                        true => file.description.purged_through,
                        false => Timestamp::MAX,
                    },
                ),
                false => (fractions, file.description.purged_through),
            };
            let live_bytes = (size_bytes as f64 * fractions.live) as u64;
            FileSummary {
                oldest_write: file.description.tier.get_oldest_write(),
                live_bytes,
                dead_bytes: size_bytes - live_bytes,
                free_record_bytes: (size_bytes as f64 * fractions.free) as u64,
                purged_through,
                age: table.manifest.flushed.version - file.opened_version,
                has_old_quantizer: file.description.quantizer != family.quantizer_file,
                is_reserved: self.reservations.is_reserved(&file.description.file.name),
            }
        };
        let now = match goal {
            MergeGoal::Background { now } => now,
            MergeGoal::DiskSpace { .. } => {
                let files = family.files.iter().map(|file| {
                    let live =
                        (file.estimator).estimate_current_fraction(&file.source, family_id, point);
                    (file, Fractions { live, free: 0.0 })
                });
                return files.map(summarize_file).collect();
            }
            _ => Timestamp::ZERO,
        };
        self.estimate_files(table, family_id, point, now)
            .map(summarize_file)
            .collect()
    }

    /// Returns `None` for a stored family.
    fn get_index_limits(&self, family_id: FamilyId) -> Option<&IndexLimits> {
        match self.layout.families[family_id].kind {
            FamilyKind::AttributeIndex { .. } => Some(&self.options.attribute_index_limits),
            FamilyKind::TextIndex { .. } => Some(&self.options.text_index_limits),
            FamilyKind::VectorIndex { .. } => Some(&self.options.vector_index_limits),
            _ => None,
        }
    }

    fn estimate_files<'a>(
        &self,
        table: &'a Table,
        family_id: FamilyId,
        point: &'a CommitPoint,
        now: Timestamp,
    ) -> impl Iterator<Item = (&'a TableFile, Fractions)> {
        /// A version kills at most one entry of a stored family, so most of its many files keep their estimates.
        const ENTRIES_PER_IGNORED_VERSION: u64 = 16;
        let files = table.families[family_id].files.iter();
        let entry_counts = files
            .clone()
            .map(|file| u64::from(file.source.get_entry_count()));
        let state = FamilyState {
            point,
            family_id,
            flushed_version: table.manifest.flushed.version,
            ignored_version_count: match self.layout.families[family_id].is_index() {
                true => 0,
                false => entry_counts.sum::<u64>() / ENTRIES_PER_IGNORED_VERSION,
            },
            now,
        };
        files.map(move |file| {
            (
                file,
                file.estimator.estimate_fractions(&file.source, &state),
            )
        })
    }

    fn estimate_row_count(&self, table: &Table, family_id: FamilyId) -> u64 {
        let point = self.timeline.lock().get_newest_point().clone();
        self.estimate_files(table, family_id, &point, Timestamp::ZERO)
            .map(|(file, fractions)| f64::from(file.source.get_entry_count()) * fractions.live)
            .sum::<f64>()
            .round() as u64
    }

    fn needs_training(&self, table: &Table, family_id: FamilyId) -> bool {
        let family = &table.families[family_id];
        let is_vector_index = matches!(
            self.layout.families[family_id].kind,
            FamilyKind::VectorIndex { .. }
        );
        is_vector_index
            && *family.needs_training.get_or_init(|| {
                let row_count = self.estimate_row_count(table, family_id);
                match family.quantizer_file {
                    None => row_count >= self.options.min_training_row_count,
                    Some(_) => {
                        let sources: FamilySources = family.list_sources().collect();
                        family
                            .get_quantizer()
                            .needs_retraining(&sources.vector, row_count)
                    }
                }
            })
    }
}
