//! Plans and runs the merges of packs.
//!
//! The packs of a table merge like the files of one index, each time in all families at once, so a small table needs one
//! job where it would need one per family. The policy of a family sees only the files before its first packed one. A
//! pack that precedes a separate file is therefore unpacked at once, and so is a merge's output that exceeds the limit.

use std::ops::Range;
use std::sync::Arc;

use freshdex_core::{Result, Timestamp};

use super::job::{JobContext, JobKind};
use super::policy::{
    Action, FileSummary, MergeChoice, choose_index_merge, choose_record_compaction,
};
use super::{Job, JobPlanner, MergeGoal, OutputLimit, RewriteEstimate};
use crate::FileReference;
use crate::manifest::{TableChange, Tier};
use crate::pack::{PackBuffer, write_buffered_files};
use crate::table::{Table, TableFile};

/// Divides the limit of a table that has separate files. Its packs add to the sources of a query, and will be unpacked anyway.
const LARGE_TABLE_DIVISOR: u64 = 8;
/// That limit applies per this many families, because each separate file costs a request to the store however small it is.
const FAMILIES_PER_LIMIT: usize = 32;
const MAX_WIDTH_FACTOR: usize = 16;

/// A flush of more memtable bytes is written directly and not packed, unless it is within twice the table's limit.
const MAX_BUFFERED_MEMTABLE_BYTES: u64 = 32 << 20;

impl JobPlanner {
    fn get_max_pack_bytes(&self, table: &Table) -> u64 {
        let max_bytes = self.options.pack_limits.max_file_bytes;
        let width_factor = (table.families.len() / FAMILIES_PER_LIMIT).clamp(1, MAX_WIDTH_FACTOR);
        let large_table_bytes =
            (max_bytes / LARGE_TABLE_DIVISOR).saturating_mul(width_factor as u64);
        match table.manifest.list_sources().all(|file| file.is_packed()) {
            true => max_bytes.max(large_table_bytes),
            false => large_table_bytes,
        }
    }

    /// Returns a job that runs `flush` and packs its files, if they are small enough to be merged as a pack.
    pub(super) fn pack_flush(&self, table: &Table, flush: JobKind, memtable_bytes: u64) -> JobKind {
        let max_pack_bytes = self.get_max_pack_bytes(table);
        if memtable_bytes > MAX_BUFFERED_MEMTABLE_BYTES.max(max_pack_bytes.saturating_mul(2)) {
            return flush;
        }
        JobKind::Pack(PackJob {
            parts: vec![flush],
            first_input: None,
            max_pack_bytes: max_pack_bytes / 2,
            is_base_merge: false,
        })
    }

    /// `summaries` holds all files of each family.
    pub(super) fn plan_pack_merge(
        &self,
        name_prefix: &str,
        table: &Arc<Table>,
        summaries: &[Vec<FileSummary>],
        goal: MergeGoal,
        output_limit: OutputLimit,
    ) -> Option<Job> {
        let packs = Some(&table.manifest.packs).filter(|packs| !packs.is_empty())?;
        let pack_summaries: Vec<_> = (packs.iter())
            .map(|pack| summarize_pack(table, summaries, pack, output_limit))
            .collect();
        if let Some(last_index) = (packs.iter()).rposition(|pack| precedes_file(table, pack)) {
            let index = (0..=last_index).find(|&index| !pack_summaries[index].is_reserved)?;
            let estimate = RewriteEstimate::from_inputs(&pack_summaries[index..=index]);
            if !output_limit.has_space_for(estimate.output_bytes) {
                return None;
            }
            // Only a purge keeps as little as the summaries of this goal estimate.
            let action = match goal {
                MergeGoal::DiskSpace { .. } => Action::Purge,
                _ => Action::Merge,
            };
            let (job, resources) = PackJob::new(table, &packs[index..=index], action);
            let job = self.create_job(name_prefix, table.clone(), JobKind::Pack(job), resources)?;
            return Some(job.with_estimate(estimate));
        }

        let choice = self.choose_pack_merge(table, &pack_summaries, goal, output_limit)?;
        let estimate = choice.estimate_rewrite(&pack_summaries);
        let MergeChoice { inputs, action, .. } = choice;
        let (mut job, resources) = PackJob::new(table, &packs[inputs], action);
        job.max_pack_bytes = self.get_max_pack_bytes(table);
        let job = self.create_job(name_prefix, table.clone(), JobKind::Pack(job), resources)?;
        Some(job.with_estimate(estimate))
    }

    /// Returns the rewrite of `pack` by itself, in its tier.
    pub(super) fn plan_pack_rewrite(
        &self,
        name_prefix: &str,
        table: &Arc<Table>,
        pack: &FileReference,
    ) -> Option<Job> {
        let (mut job, resources) = PackJob::new(table, std::slice::from_ref(pack), Action::Merge);
        if !precedes_file(table, pack) {
            job.max_pack_bytes = self.get_max_pack_bytes(table);
        }
        self.create_job(name_prefix, table.clone(), JobKind::Pack(job), resources)
    }

    fn choose_pack_merge(
        &self,
        table: &Table,
        packs: &[FileSummary],
        mut goal: MergeGoal,
        output_limit: OutputLimit,
    ) -> Option<MergeChoice> {
        let list_separate_files = || {
            table
                .manifest
                .list_sources()
                .filter(|file| !file.is_packed())
        };
        // A separate run is older than the packs, and has to enter the base before them.
        if list_separate_files().any(|file| file.tier != Tier::Base)
            && !matches!(goal, MergeGoal::Purge { .. } | MergeGoal::DiskSpace { .. })
        {
            goal = MergeGoal::RunsOnly;
        }
        // An output above the limit is unpacked, so the limit must not prevent its merge.
        let mut limits = self.options.pack_limits.clone();
        limits.max_file_bytes = limits.max_file_bytes.saturating_mul(4);
        let can_drop_records =
            matches!(goal, MergeGoal::Background { .. }) && list_separate_files().next().is_none();
        let mut choice = choose_index_merge(
            packs,
            &limits,
            self.options.base_merge_delay,
            goal,
            output_limit,
        )
        .or_else(|| {
            choose_record_compaction(packs, &self.options.stored_limits, output_limit)
                .filter(|_| can_drop_records)
        })?;
        if choice.action == Action::Purge {
            choice.inputs.end = choice.inputs.start + 1;
        } else if packs[choice.inputs.start].oldest_write.is_none() {
            choice.action = Action::MergeIntoBase;
        }
        output_limit.fit_choice(packs, choice)
    }
}

/// Returns whether a family has a separate file after its file in `pack`.
fn precedes_file(table: &Table, pack: &FileReference) -> bool {
    table.families.iter().any(|family| {
        let files = family.files.iter().map(|file| &file.description);
        let mut later_files = files.skip_while(|file| !file.is_in_pack(pack));
        later_files.any(|file| !file.is_packed())
    })
}

fn summarize_pack(
    table: &Table,
    summaries: &[Vec<FileSummary>],
    pack: &FileReference,
    output_limit: OutputLimit,
) -> FileSummary {
    let mut sum = FileSummary {
        purged_through: Timestamp::MAX,
        ..FileSummary::default()
    };
    let files = table.list_files().zip(summaries.iter().flatten());
    for (file, summary) in files.filter(|(file, _)| file.description.is_in_pack(pack)) {
        let oldest_writes = sum.oldest_write.into_iter().chain(summary.oldest_write);
        sum.oldest_write = oldest_writes.min();
        sum.live_bytes += summary.live_bytes;
        sum.dead_bytes += summary.dead_bytes;
        sum.free_record_bytes += summary.free_record_bytes;
        sum.purged_through = sum.purged_through.min(summary.purged_through);
        // Both call for a rewrite of the pack by itself.
        sum.has_old_quantizer |= summary.has_old_quantizer || file.description.is_inherited;
        sum.is_reserved |= summary.is_reserved
            || (output_limit.orders_inherited_packs && file.description.is_inherited);
    }
    sum
}

/// Jobs whose outputs are written together, and committed in one edit.
pub(super) struct PackJob {
    pub parts: Vec<JobKind>,
    /// The pack whose position the output takes. A flush has none.
    first_input: Option<FileReference>,
    max_pack_bytes: u64,
    is_base_merge: bool,
}

impl PackJob {
    /// Returns a job that applies `action` to `packs` in every family and packs nothing, and the names of its inputs.
    fn new(table: &Table, packs: &[FileReference], action: Action) -> (Self, Vec<String>) {
        let is_input =
            |file: &TableFile| (packs.iter()).any(|pack| file.description.is_in_pack(pack));
        let find_inputs = |files: &[TableFile]| -> Option<Range<usize>> {
            Some(files.iter().position(is_input)?..files.iter().rposition(is_input)? + 1)
        };
        let mut parts = Vec::new();
        let mut names = Vec::new();
        for (family_id, family) in table.families.iter().enumerate() {
            if let Some(inputs) = find_inputs(&family.files) {
                let files = family.files[inputs.clone()].iter();
                names.extend(files.map(|file| file.description.file.name.clone()));
                parts.push(JobKind::for_action(action, family_id, inputs));
            }
        }
        let job = Self {
            parts,
            first_input: packs.first().cloned(),
            max_pack_bytes: 0,
            is_base_merge: matches!(action, Action::MergeIntoBase | Action::Promote),
        };
        (job, names)
    }

    pub fn run_parts(
        self,
        context: &JobContext,
        required_timestamp: &mut Timestamp,
    ) -> Result<TableChange> {
        let buffer = Arc::new(PackBuffer::new(context.store.clone(), self.max_pack_bytes));
        let buffered_context = JobContext {
            store: buffer.clone(),
            ..context.clone()
        };
        let parts = self.parts.into_iter();
        let mut changes = parts
            .map(|part| buffered_context.run_job(part, required_timestamp))
            .collect::<Result<Vec<_>>>()?;
        let outputs = changes.iter_mut().flat_map(TableChange::list_outputs);
        let pack = write_buffered_files(&buffer, &context.name_prefix, outputs.collect())?;
        Ok(TableChange::Pack {
            changes,
            pack,
            first_input: self.first_input,
            is_base_merge: self.is_base_merge,
        })
    }
}
