//! Writes the files of a flush, a merge or a training.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use freshdex_core::{Result, RowId, Timestamp};
use freshdex_vector::Quantizer;
use itertools::Itertools;

use super::Reservation;
use super::inherited::copy_own_records;
use super::payloads::{choose_encoder, choose_record_encoder, copy_payloads};
use super::selection::{Selection, select_flushed_entries, select_live_entries};
use crate::directory::{CommitPoint, Directory, DirectoryView, write_row_record};
use crate::file_store::{FileWriter, write_file};
use crate::layout::{FamilyId, FamilyKind, ROWS_FAMILY};
use crate::manifest::{FlushPoint, SourceFile, TableChange, Tier};
use crate::memory::prefetch_bytes;
use crate::ordered::{OrderedSource, write_ordered_segment};
use crate::shard::Generation;
use crate::sources::{FamilySources, Source};
use crate::stored::{StoredSegmentWriter, StoredSource};
use crate::table::{Table, TableFamily};
use crate::{FileStore, JobInputs, TableEdit};

/// The number of row records whose cache misses overlap.
const RECORD_WINDOW_ROW_COUNT: usize = 32;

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
    /// Moves the first runs into the base without rewriting them.
    Promotion {
        family_id: FamilyId,
        inputs: Range<usize>,
    },
    /// `row_count` is the estimate that called for training, so that the same estimate does not call for it again.
    Training { family_id: FamilyId, row_count: u64 },
}

pub(super) struct JobContext {
    pub name_prefix: String,
    pub directory: Arc<Directory>,
    pub store: Arc<dyn FileStore>,
    /// The files when the job was planned. Only a flush has those of all families.
    pub table: Arc<Table>,
}

/// CPU-bound work for a background thread. It reserves its inputs until it, or its edit, is dropped.
pub struct Job {
    context: JobContext,
    kind: JobKind,
    reservation: Reservation,
}

impl Job {
    pub(super) fn new(context: JobContext, kind: JobKind, reservation: Reservation) -> Self {
        Self {
            context,
            kind,
            reservation,
        }
    }

    pub fn get_inputs(&self) -> JobInputs {
        let (family_id, inputs) = match &self.kind {
            JobKind::Flush { .. } => return JobInputs::default(),
            JobKind::Merge {
                family_id, inputs, ..
            }
            | JobKind::Promotion { family_id, inputs } => (*family_id, inputs.clone()),
            JobKind::Training { family_id, .. } => (*family_id, 0..0),
        };
        let families = &self.context.table.families;
        let mut files = families[family_id].files[inputs].to_vec();
        let quantizer_file = &families[family_id].quantizer_file;
        let reads_vectors = matches!(self.kind, JobKind::Training { .. })
            || (files.iter()).any(|file| file.description.quantizer != *quantizer_file);
        if let FamilyKind::VectorIndex { vectors, .. } =
            self.context.directory.layout.families[family_id].kind
            && reads_vectors
        {
            files.extend_from_slice(&families[vectors].files);
        }
        JobInputs {
            files,
            store: (family_id == ROWS_FAMILY).then(|| self.context.store.clone()),
        }
    }

    /// Writes the job's files to the file store. After an error, files with the job's name prefix may remain.
    pub fn run(self) -> Result<TableEdit> {
        let context = &self.context;
        let change = match self.kind {
            JobKind::Flush {
                generations,
                point,
                end,
            } => context.flush_memtables(&generations, &point, end)?,
            JobKind::Merge {
                family_id,
                inputs,
                enters_base,
            } => context.merge_files(family_id, inputs, enters_base)?,
            JobKind::Promotion { family_id, inputs } => TableChange::Promotion {
                family: context.get_family_name(family_id),
                inputs: context.list_file_names(family_id, inputs),
            },
            JobKind::Training {
                family_id,
                row_count,
            } => context.train_quantizer(family_id, row_count)?,
        };
        let new_files = match &change {
            TableChange::Flush { runs, .. } => {
                runs.iter().map(|(_, run)| run.file.clone()).collect()
            }
            TableChange::Merge { output, .. } => {
                output.iter().map(|output| output.file.clone()).collect()
            }
            TableChange::Promotion { .. } => Vec::new(),
            TableChange::Training { quantizer, .. } => vec![quantizer.clone()],
        };
        let required_flushed_timestamp = context.table.manifest.flushed.timestamp;
        Ok(TableEdit {
            change,
            new_files,
            required_flushed_timestamp,
            _reservation: self.reservation,
        })
    }
}

impl JobContext {
    fn get_family_name(&self, family_id: FamilyId) -> String {
        self.directory.layout.families[family_id].name.clone()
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
            let selections =
                select_live_entries(list_memtables(family_id), view.get_liveness(family_id));
            let run =
                self.write_source_file(family_id, tier, &selections, |output| match family_id {
                    ROWS_FAMILY => write_row_records(
                        view,
                        &selections,
                        &self.table.families[ROWS_FAMILY],
                        output,
                    ),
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

    fn select_entries(&self, family_id: FamilyId, inputs: Range<usize>) -> Vec<Selection> {
        let sources =
            self.table.families[family_id].files[inputs]
                .iter()
                .map(|file| match family_id {
                    ROWS_FAMILY => {
                        Source::Stored(StoredSource::Segment(file.open_row_records(&*self.store)))
                    }
                    _ => file.source.clone(),
                });
        select_flushed_entries(
            sources,
            &self.directory,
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
        let selections = self.select_entries(family_id, inputs.clone());
        Ok(TableChange::Merge {
            family: self.get_family_name(family_id),
            inputs: self.list_file_names(family_id, inputs),
            output: self.write_source_file(family_id, tier, &selections, |output| {
                self.copy_entries(family_id, &selections, |id| self.list_files(id), output)
            })?,
            is_base_merge: tier == Tier::Base,
        })
    }

    /// Writes only the quantizer. Once it is installed, the merge policy re-encodes the files one by one.
    fn train_quantizer(&self, family_id: FamilyId, row_count: u64) -> Result<TableChange> {
        let FamilyKind::VectorIndex {
            dimension,
            space,
            vectors,
        } = self.directory.layout.families[family_id].kind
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
        family_id: FamilyId,
        tier: Tier,
        selections: &[Selection],
        write_content: impl FnOnce(&mut FileWriter) -> io::Result<()>,
    ) -> Result<Option<SourceFile>> {
        if selections
            .iter()
            .all(|selection| selection.count_entries() == 0)
        {
            return Ok(None);
        }
        let name = format!("{}.{}", self.name_prefix, self.get_family_name(family_id));
        let quantizer = self.table.families[family_id].quantizer_file.clone();
        Ok(Some(SourceFile {
            file: write_file(&*self.store, name, write_content)?,
            tier,
            quantizer,
            is_inherited: false,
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
        match self.directory.layout.families[family_id].kind {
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
            FamilyKind::TextIndex { .. } => freshdex_text::write_segment(
                &inputs.text.into_iter().zip(bitmaps).collect_vec(),
                output,
            ),
            FamilyKind::VectorIndex { vectors, .. } => {
                let (inputs, vectors) = (
                    inputs.vector.into_iter().zip(bitmaps).collect_vec(),
                    list_sources(vectors),
                );
                let quantizer = self.table.families[family_id].get_quantizer();
                freshdex_vector::write_segment(&inputs, quantizer, &vectors.stored, output)
            }
        }
    }
}

/// Writes the record of each selected row from the directory.
fn write_row_records(
    view: DirectoryView<'_>,
    selections: &[Selection],
    family: &TableFamily,
    output: &mut FileWriter,
) -> io::Result<()> {
    let entries = selections.iter().flat_map(|item| {
        item.list_ordinals()
            .map(|ordinal| item.source.get_entry(ordinal))
    });
    let entries = entries.collect_vec();
    // In row order, neighbors share cache lines and pages of the columns. The file needs version order.
    let mut row_order = (0u32..)
        .zip(&entries)
        .map(|(index, entry)| u64::from(entry.row_id) << 32 | u64::from(index))
        .collect_vec();
    row_order.sort_unstable();
    let (mut records, mut ranges) = (Vec::new(), vec![0..0; entries.len()]);
    for window in row_order.chunks(RECORD_WINDOW_ROW_COUNT) {
        view.prefetch_rows(window.iter().map(|&item| (item >> 32) as RowId));
        for &item in window {
            let start_offset = records.len();
            write_row_record(view, (item >> 32) as RowId, &mut records);
            ranges[item as u32 as usize] = start_offset..records.len();
        }
    }
    let mut encoder =
        choose_record_encoder(ranges.iter().map(|range| &records[range.clone()]), family);
    let mut writer = StoredSegmentWriter::new(output, ROWS_FAMILY, entries.len());
    for (entries, ranges) in entries
        .chunks(RECORD_WINDOW_ROW_COUNT)
        .zip(ranges.chunks(RECORD_WINDOW_ROW_COUNT))
    {
        ranges
            .iter()
            .for_each(|range| prefetch_bytes(&records[range.clone()]));
        for (&entry, range) in entries.iter().zip(ranges) {
            let record = &records[range.clone()];
            let payload = encoder
                .as_mut()
                .map_or(record, |encoder| encoder.encode_payload(record));
            writer.append_entry(entry, payload)?;
        }
    }
    writer.finish_segment(encoder.as_ref().map(|encoder| &**encoder.get_table()))
}
