//! Writes the selected entries of stored sources as one segment, and chooses its compression.

use std::io::{self, Write};
use std::sync::Arc;

use bumpalo::Bump;
use itertools::Itertools;

use super::selection::Selection;
use crate::layout::FamilyId;
use crate::sources::Source;
use crate::stored::{PayloadEncoder, StoredSegmentWriter, StoredSource, SymbolTable};
use crate::table::TableFamily;

/// The approximate size of the sample that decides on a symbol table.
const SAMPLE_BYTES: usize = 128 << 10;
/// Longer payloads are sampled in pieces, so that one of them suffices both to train and to test a table.
const SAMPLE_PIECE_BYTES: usize = 1 << 10;

pub fn list_inputs(selections: &[Selection]) -> impl Iterator<Item = (&StoredSource, &Selection)> {
    selections
        .iter()
        .filter_map(|selection| match &selection.source {
            Source::Stored(source) => Some((source, selection)),
            _ => None,
        })
}

/// Prefers the symbol table of the largest compressed input, or else that of the family's newest compressed file.
pub fn choose_encoder(selections: &[Selection], family: &TableFamily) -> Option<PayloadEncoder> {
    let sources = || list_inputs(selections).map(|(source, _)| source);
    let input_table = (sources()
        .sorted_by_key(|source| source.get_size_bytes())
        .rev())
    .find_map(StoredSource::get_symbol_table);
    let step = sources().map(StoredSource::get_size_bytes).sum::<u64>() as usize / SAMPLE_BYTES + 1;
    let arena = Bump::new();
    let payloads = sources().flat_map(|source| {
        let ordinals = (0..source.get_entry_count()).step_by(step);
        ordinals.map(|ordinal| source.decode_payload(source.get_payload(ordinal), &arena))
    });
    choose_encoder_for_payloads(payloads, input_table, family)
}

/// Like [`choose_encoder`], for `records` that are not in a source yet.
pub fn choose_record_encoder<'a>(
    records: impl Iterator<Item = &'a [u8]> + Clone,
    family: &TableFamily,
) -> Option<PayloadEncoder> {
    let step = records.clone().map(<[u8]>::len).sum::<usize>() / SAMPLE_BYTES + 1;
    choose_encoder_for_payloads(records.step_by(step), None, family)
}

fn choose_encoder_for_payloads<'a>(
    payloads: impl Iterator<Item = &'a [u8]>,
    input_table: Option<&Arc<SymbolTable>>,
    family: &TableFamily,
) -> Option<PayloadEncoder> {
    let family_table = family.list_symbol_tables().next_back();
    let sample = payloads.flat_map(|payload| {
        payload
            .chunks(SAMPLE_PIECE_BYTES)
            .take(SAMPLE_BYTES / SAMPLE_PIECE_BYTES)
    });
    PayloadEncoder::choose_encoder(&sample.collect_vec(), input_table.or(family_table))
}

/// Copies the payloads of inputs that have the symbol table of `encoder`, and transcodes the others.
pub fn copy_payloads(
    family_id: FamilyId,
    selections: &[Selection],
    mut encoder: Option<PayloadEncoder>,
    output: impl Write,
) -> io::Result<()> {
    let mut writer = StoredSegmentWriter::new(
        output,
        family_id,
        selections.iter().map(Selection::count_entries).sum(),
    );
    let table = encoder.as_ref().map(|encoder| encoder.get_table().clone());
    let mut arena = Bump::new();
    for (source, selection) in list_inputs(selections) {
        let needs_transcoding = source.get_symbol_table() != table.as_ref();
        let mut entries = source.scan_entries(selection.list_ordinals());
        entries.try_for_each(|(entry, mut payload)| {
            if needs_transcoding {
                arena.reset();
                payload = source.decode_payload(payload, &arena);
                payload = encoder
                    .as_mut()
                    .map_or(payload, |encoder| encoder.encode_payload(payload));
            }
            writer.append_entry(entry, payload)
        })?;
    }
    writer.finish_segment(table.as_deref())
}
