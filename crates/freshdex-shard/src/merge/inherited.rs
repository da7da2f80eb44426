//! Rewrites the files that a shard has inherited in a split, without the entries of other shards' keys.
//!
//! A shared file is freed only when every shard has rewritten it, so all take the files in the same order.

use std::io::{self, Write};
use std::sync::Arc;

use bumpalo::Bump;

use super::job::JobKind;
use super::payloads::{choose_encoder, list_inputs};
use super::selection::Selection;
use super::{Job, JobPlanner, RewriteEstimate};
use crate::FileReference;
use crate::directory::filter_record;
use crate::layout::ROWS_FAMILY;
use crate::stored::StoredSegmentWriter;
use crate::table::Table;

impl JobPlanner {
    /// Returns the next inherited file and its rewrite. Indexes come first, because queries pass their dead entries,
    /// and then the lowest numbers in the name, because the oldest files have the most.
    pub fn plan_inherited_rewrite(
        &self,
        name_prefix: &str,
        table: Arc<Table>,
        includes_packs: bool,
    ) -> Option<(FileReference, Job)> {
        let files = table
            .families
            .iter()
            .enumerate()
            .flat_map(|(family_id, family)| {
                let descriptions = family.files.iter().map(|file| &file.description);
                descriptions
                    .enumerate()
                    .map(move |(index, source)| (family_id, index, source))
            });
        let (family_id, index, source) = files
            .filter(|(.., source)| {
                source.is_inherited
                    && (includes_packs || !source.is_packed())
                    && !self.reservations.is_reserved(&source.file.name)
            })
            .min_by_key(|&(family_id, _, source)| {
                let is_stored = self.get_index_limits(family_id).is_none();
                let numbers = source.file.name.split('-').map(|part| (part.len(), part));
                (is_stored, numbers.collect::<Vec<_>>())
            })?;
        let file = source.file.clone();
        let pack = (table.manifest.packs.iter()).find(|pack| source.is_in_pack(pack));
        let point = self.timeline.lock().get_newest_point().clone();
        let mut estimate = RewriteEstimate::default();
        for (family_id, family) in table.families.iter().enumerate() {
            for input in &family.files {
                let description = &input.description;
                if pack.map_or(description.file == file, |pack| {
                    description.is_in_pack(pack)
                }) {
                    let live_fraction = (input.estimator).estimate_current_fraction(
                        &input.source,
                        family_id,
                        &point,
                    );
                    estimate.output_bytes +=
                        (description.file.size_bytes as f64 * live_fraction) as u64;
                }
            }
        }
        if let Some(pack) = pack {
            let job = self.plan_pack_rewrite(name_prefix, &table, pack)?;
            return Some((pack.clone(), job.with_estimate(estimate)));
        }
        let kind = JobKind::Merge {
            family_id,
            inputs: index..index + 1,
            enters_base: false,
        };
        let job = self.create_job(name_prefix, table, kind, vec![file.name.clone()])?;
        Some((file, job.with_estimate(estimate)))
    }
}

/// Copies row records, and replaces those of other shards' keys by the records of free row ids.
pub fn copy_own_records(
    table: &Table,
    selections: &[Selection],
    output: impl Write,
) -> io::Result<()> {
    let mut encoder = choose_encoder(selections, &table.families[ROWS_FAMILY]);
    let entry_count = selections.iter().map(Selection::count_entries).sum();
    let mut writer = StoredSegmentWriter::new(output, ROWS_FAMILY, entry_count);
    let mut arena = Bump::new();
    for (source, selection) in list_inputs(selections) {
        for ordinal in selection.list_ordinals() {
            arena.reset();
            let record = source.decode_payload(source.get_payload(ordinal), &arena);
            let record = filter_record(record, table.manifest.hash_range);
            let payload = encoder
                .as_mut()
                .map_or(record, |encoder| encoder.encode_payload(record));
            writer.append_entry(source.get_entry(ordinal), payload)?;
        }
    }
    writer.finish_segment(encoder.as_ref().map(|encoder| &**encoder.get_table()))
}
