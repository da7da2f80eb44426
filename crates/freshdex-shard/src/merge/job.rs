//! Writes the files of a flush, a merge or a training.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::{Result, Timestamp};
use freshdex_vector::Quantizer;
use itertools::Itertools;
use parking_lot::Mutex;

use super::Generation;
use super::inherited::copy_own_records;
use super::packs::PackJob;
use super::payloads::{choose_encoder, copy_payloads};
use super::policy::Action;
use super::records::write_row_records;
use super::selection::{
    Selection, remove_free_records, select_current_entries, select_flushed_entries,
    select_live_entries,
};
use crate::directory::CommitPoint;
use crate::file_store::{FileWriter, write_file};
use crate::layout::{FamilyId, FamilyKind, Layout, ROWS_FAMILY};
use crate::manifest::{FlushPoint, SourceFile, TableChange, Tier};
use crate::ordered::{OrderedSource, write_ordered_segment};
use crate::reservation::Reservation;
use crate::sources::{FamilySources, Source};
use crate::stored::StoredSource;
use crate::table::Table;
use crate::timeline::Timeline;
use crate::{FileStore, JobInputs, RewriteEstimate, TableEdit};

pub(super) enum JobKind {
    /// `point` is the directory at `end`.
    Flush {
        generations: Vec<Generation>,
        point: CommitPoint,
        end: FlushPoint,
    },
    /// If `enters_base` is false, the output stays in the tier of the inputs.
    Merge {
        family_id: FamilyId,
        inputs: Range<usize>,
        enters_base: bool,
    },
    /// Rewrites each input that has a dead entry.
    Purge {
        family_id: FamilyId,
        inputs: Range<usize>,
    },
    /// Moves the first runs into the base without rewriting them.
    Promotion {
        family_id: FamilyId,
        inputs: Range<usize>,
    },
    /// `row_count` is the estimate that called for training, so that the same estimate does not call for it again.
    Training {
        family_id: FamilyId,
        row_count: u64,
    },
    Pack(PackJob),
}

impl JobKind {
    pub fn for_action(action: Action, family_id: FamilyId, inputs: Range<usize>) -> Self {
        match action {
            Action::Purge => Self::Purge { family_id, inputs },
            Action::Promote => Self::Promotion { family_id, inputs },
            _ => Self::Merge {
                family_id,
                inputs,
                enters_base: action == Action::MergeIntoBase,
            },
        }
    }
}

#[derive(Clone)]
pub(super) struct JobContext {
    pub name_prefix: String,
    pub layout: Arc<Layout>,
    pub timeline: Arc<Mutex<Timeline>>,
    pub store: Arc<dyn FileStore>,
    /// The files when the job was planned. Only a flush has those of all families.
    pub table: Arc<Table>,
    pub cluster_version: ClusterVersion,
}

/// The description of a file that is about to be written.
struct Output<'a> {
    family_id: FamilyId,
    name_prefix: &'a str,
    tier: Tier,
    purged_through: Timestamp,
}

/// CPU-bound work for a background thread. It reserves its inputs until it, or its edit, is dropped.
pub struct Job {
    context: JobContext,
    kind: JobKind,
    reservation: Reservation,
    estimate: RewriteEstimate,
}

impl Job {
    pub(super) fn new(context: JobContext, kind: JobKind, reservation: Reservation) -> Self {
        Self {
            context,
            kind,
            reservation,
            estimate: RewriteEstimate::default(),
        }
    }

    pub(super) fn with_estimate(mut self, estimate: RewriteEstimate) -> Self {
        self.estimate = estimate;
        self
    }

    /// A flush and a training rewrite no file, so theirs is 0.
    pub fn get_estimate(&self) -> RewriteEstimate {
        self.estimate
    }

    /// Makes the job create its files in `store`, which must also open those of the shard.
    pub fn with_store(mut self, store: Arc<dyn FileStore>) -> Self {
        self.context.store = store;
        self
    }

    /// Limits the formats of the outputs to those of `cluster_version`. The default is the newest version.
    pub fn with_cluster_version(mut self, cluster_version: ClusterVersion) -> Self {
        self.context.cluster_version = cluster_version;
        self
    }

    pub fn get_inputs(&self) -> JobInputs {
        JobInputs::new(&self.context, &self.kind)
    }

    /// Writes the job's files to the file store. After an error, files with the job's name prefix may remain.
    pub fn run(self) -> Result<TableEdit> {
        let context = &self.context;
        let mut required_flushed_timestamp = context.table.manifest.flushed.timestamp;
        let mut change = context.run_job(self.kind, &mut required_flushed_timestamp)?;
        if !change.is_flush() {
            // A rebuilt directory does not show which of its removals are unflushed.
            let rebuild_timestamp = context.timeline.lock().get_rebuild_timestamp();
            required_flushed_timestamp = required_flushed_timestamp.max(rebuild_timestamp);
        }
        let new_files = match &change {
            TableChange::Training {
                quantizer: file, ..
            }
            | TableChange::Pack {
                pack: Some(file), ..
            } => vec![file.clone()],
            _ => (change.list_outputs().iter())
                .map(|output| output.file.clone())
                .collect(),
        };

        Ok(TableEdit {
            change,
            new_files,
            required_flushed_timestamp,
            _reservation: self.reservation,
        })
    }
}

impl JobContext {
    /// Raises `required_timestamp` to a time at which all dropped entries were dead.
    pub fn run_job(
        &self,
        kind: JobKind,
        required_timestamp: &mut Timestamp,
    ) -> Result<TableChange> {
        Ok(match kind {
            JobKind::Flush {
                generations,
                point,
                end,
            } => self.flush_memtables(&generations, &point, end)?,
            JobKind::Merge {
                family_id,
                inputs,
                enters_base,
            } => self.merge_files(family_id, inputs, enters_base)?,
            JobKind::Purge { family_id, inputs } => {
                let (change, selection_time) = self.purge_files(family_id, inputs)?;
                *required_timestamp = selection_time.max(*required_timestamp);
                change
            }
            JobKind::Promotion { family_id, inputs } => TableChange::Promotion {
                family: self.get_family_name(family_id),
                inputs: self.list_file_names(family_id, inputs),
            },
            JobKind::Training {
                family_id,
                row_count,
            } => self.train_quantizer(family_id, row_count)?,
            JobKind::Pack(job) => job.run_parts(self, required_timestamp)?,
        })
    }

    fn get_family_name(&self, family_id: FamilyId) -> String {
        self.layout.families[family_id].name.clone()
    }

    fn flush_memtables(
        &self,
        generations: &[Generation],
        point: &CommitPoint,
        end: FlushPoint,
    ) -> Result<TableChange> {
        let view = point.get_view();
        let oldest_write = generations
            .iter()
            .find_map(|generation| generation.oldest_write);
        let tier = Tier::Run {
            oldest_write: oldest_write.unwrap_or(Timestamp::ZERO),
        };
        let list_memtables = |family_id: FamilyId| {
            generations
                .iter()
                .filter_map(move |item| item.memtables.get(family_id))
        };
        let mut runs = Vec::new();
        for family_id in 0..view.get_layout().families.len() {
            let selections = select_live_entries(list_memtables(family_id), point, family_id);
            let output = Output {
                family_id,
                name_prefix: &self.name_prefix,
                tier,
                purged_through: end.timestamp,
            };
            let run = self.write_source_file(output, &selections, |output| match family_id {
                ROWS_FAMILY => {
                    write_row_records(view, &selections, &self.table.families[ROWS_FAMILY], output)
                }
                _ => self.copy_entries(
                    family_id,
                    &selections,
                    |id| list_memtables(id).cloned().collect(),
                    output,
                ),
            })?;
            runs.extend(run.map(|run| (self.get_family_name(family_id), run)));
        }
        Ok(TableChange::Flush {
            start: self.table.manifest.flushed,
            end,
            runs,
        })
    }

    fn open_input(&self, family_id: FamilyId, file_index: usize) -> Source {
        let file = &self.table.families[family_id].files[file_index];
        match family_id {
            ROWS_FAMILY => {
                Source::Stored(StoredSource::Segment(file.open_row_records(&*self.store)))
            }
            _ => file.source.clone(),
        }
    }

    fn select_entries(&self, family_id: FamilyId, inputs: Range<usize>) -> Vec<Selection> {
        let sources = inputs.map(|index| self.open_input(family_id, index));
        select_flushed_entries(
            sources,
            &self.timeline,
            family_id,
            self.table.manifest.flushed.version,
        )
    }

    fn list_file_names(&self, family_id: FamilyId, inputs: Range<usize>) -> Vec<String> {
        self.table.families[family_id].files[inputs]
            .iter()
            .map(|file| file.description.file.name.clone())
            .collect()
    }

    fn list_files(&self, family_id: FamilyId) -> FamilySources {
        self.table.families[family_id].list_sources().collect()
    }

    fn merge_files(
        &self,
        family_id: FamilyId,
        inputs: Range<usize>,
        enters_base: bool,
    ) -> Result<TableChange> {
        let files = &self.table.families[family_id].files[inputs.clone()];
        let tier = if enters_base {
            Tier::Base
        } else {
            files[0].description.tier
        };
        let mut selections = self.select_entries(family_id, inputs.clone());
        let mut dropped_record_version = 0;
        if family_id == ROWS_FAMILY && inputs.start == 0 && tier == Tier::Base {
            dropped_record_version = remove_free_records(&mut selections);
        }
        let purge_times = files.iter().map(|file| file.description.purged_through);
        let output = Output {
            family_id,
            name_prefix: &self.name_prefix,
            tier,
            purged_through: purge_times.min().unwrap_or_default(),
        };
        Ok(TableChange::Merge {
            family: self.get_family_name(family_id),
            inputs: self.list_file_names(family_id, inputs),
            outputs: Vec::from_iter(self.rewrite_files(output, &selections)?),
            dropped_record_version,
            is_base_merge: tier == Tier::Base,
        })
    }

    /// Returns a timestamp whose state is the newest one.
    fn get_applied_timestamp(&self) -> Timestamp {
        let batch_timestamp = self.timeline.lock().get_newest_point().timestamp;
        batch_timestamp.max(self.table.manifest.flushed.timestamp)
    }

    /// Also returns a time at which all dropped entries were dead.
    fn purge_files(
        &self,
        family_id: FamilyId,
        inputs: Range<usize>,
    ) -> Result<(TableChange, Timestamp)> {
        let purged_through = self.get_applied_timestamp();
        let mut selection_time = self.table.manifest.flushed.timestamp;
        let mut outputs = Vec::new();
        let mut dropped_record_version = 0;
        for index in inputs.clone() {
            let source = self.open_input(family_id, index);
            let mut selection = select_current_entries(&source, &self.timeline, family_id);
            if family_id == ROWS_FAMILY && index == 0 {
                dropped_record_version = remove_free_records(std::slice::from_mut(&mut selection));
            }
            let description = &self.table.families[family_id].files[index].description;
            // A pack is deleted only once all its files are replaced.
            if selection.count_entries() < source.get_entry_count() as usize {
                selection_time = self.get_applied_timestamp();
            } else if !description.is_packed() {
                outputs.push(SourceFile {
                    purged_through,
                    ..description.clone()
                });
                continue;
            }
            let name_prefix = &match inputs.len() {
                1 => self.name_prefix.clone(),
                _ => format!("{}_{index}", self.name_prefix),
            };
            let output = Output {
                family_id,
                name_prefix,
                tier: description.tier,
                purged_through,
            };
            outputs.extend(self.rewrite_files(output, &[selection])?);
        }
        let change = TableChange::Merge {
            family: self.get_family_name(family_id),
            inputs: self.list_file_names(family_id, inputs),
            outputs,
            dropped_record_version,
            is_base_merge: false,
        };
        Ok((change, selection_time))
    }

    fn rewrite_files(
        &self,
        output: Output<'_>,
        selections: &[Selection],
    ) -> Result<Option<SourceFile>> {
        let family_id = output.family_id;
        self.write_source_file(output, selections, |writer| {
            self.copy_entries(family_id, selections, |id| self.list_files(id), writer)
        })
    }

    /// Writes only the quantizer. Once it is installed, the merge policy re-encodes the files one by one.
    fn train_quantizer(&self, family_id: FamilyId, row_count: u64) -> Result<TableChange> {
        let FamilyKind::VectorIndex {
            dimension,
            space,
            vectors,
        } = self.layout.families[family_id].kind
        else {
            unreachable!("only a vector index needs training");
        };
        // The stored vectors are in write order, whereas every n-th index entry would follow the old cells.
        let selections = self.select_entries(vectors, 0..self.table.families[vectors].files.len());
        let entry_count: usize = selections.iter().map(Selection::count_entries).sum();
        let sample_size = Quantizer::get_sample_size(dimension, entry_count as u64);
        let entries = selections.iter().flat_map(|item| {
            item.list_ordinals()
                .map(|ordinal| item.source.get_entry(ordinal))
        });
        let is_sampled = |index: usize| index * sample_size % entry_count < sample_size;
        let sample = entries
            .enumerate()
            .filter(|(index, _)| is_sampled(*index))
            .map(|(_, entry)| entry)
            .collect_vec();
        let seed = self.table.manifest.flushed.version;
        let quantizer = Quantizer::train(
            space,
            dimension,
            &sample,
            &self.list_files(vectors).stored,
            row_count,
            seed,
        );
        let family = self.get_family_name(family_id);
        let name = format!("{}.{family}-quantizer", self.name_prefix);
        let quantizer = write_file(&*self.store, name, |output| {
            io::Write::write_all(output, &quantizer.to_bytes())
        })?;
        Ok(TableChange::Training { family, quantizer })
    }

    /// Writes no file if `selections` keep nothing.
    fn write_source_file(
        &self,
        Output {
            family_id,
            name_prefix,
            tier,
            purged_through,
        }: Output<'_>,
        selections: &[Selection],
        write_content: impl FnOnce(&mut FileWriter) -> io::Result<()>,
    ) -> Result<Option<SourceFile>> {
        if selections
            .iter()
            .all(|selection| selection.count_entries() == 0)
        {
            return Ok(None);
        }
        let name = format!("{name_prefix}.{}", self.get_family_name(family_id));
        let quantizer = self.table.families[family_id].quantizer_file.clone();
        Ok(Some(SourceFile {
            file: write_file(&*self.store, name, write_content)?,
            tier,
            purged_through,
            quantizer,
            is_inherited: false,
            pack_offset: None,
        }))
    }

    /// Writes the selected entries as one segment. `list_sources` supplies the full vectors for re-encoding.
    fn copy_entries(
        &self,
        family_id: FamilyId,
        selections: &[Selection],
        list_sources: impl FnOnce(FamilyId) -> FamilySources,
        output: &mut FileWriter,
    ) -> io::Result<()> {
        let inputs: FamilySources = selections
            .iter()
            .map(|selection| selection.source.clone())
            .collect();
        let bitmaps = selections.iter().map(|selection| &selection.bitmap[..]);
        match self.layout.families[family_id].kind {
            FamilyKind::Vectors => copy_payloads(family_id, selections, None, output),
            FamilyKind::Rows if self.table.manifest.has_inherited_files() => {
                copy_own_records(&self.table, selections, output)
            }
            FamilyKind::Rows | FamilyKind::Members { .. } => copy_payloads(
                family_id,
                selections,
                choose_encoder(selections, &self.table.families[family_id]),
                output,
            ),
            FamilyKind::AttributeIndex { .. } => {
                let arrays = selections
                    .iter()
                    .filter_map(|selection| match &selection.source {
                        Source::Ordered(OrderedSource::Segment(segment)) => {
                            Some((selection, segment))
                        }
                        _ => None,
                    });
                let kept_entries = arrays.map(|(item, segment)| {
                    item.list_ordinals()
                        .map(|ordinal| segment.get_entry(ordinal as usize))
                });
                write_ordered_segment(kept_entries, output)
            }
            FamilyKind::TextIndex { .. } => freshdex_text::write_segment_for_version(
                &inputs.text.into_iter().zip(bitmaps).collect_vec(),
                self.cluster_version,
                output,
            ),
            FamilyKind::VectorIndex { vectors, .. } => {
                let inputs = inputs.vector.into_iter().zip(bitmaps).collect_vec();
                let vectors = list_sources(vectors);
                let quantizer = self.table.families[family_id].get_quantizer();
                freshdex_vector::write_segment(&inputs, quantizer, &vectors.stored, output)
            }
        }
    }
}
