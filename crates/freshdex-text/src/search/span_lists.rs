//! Loads the [`SpanPostings`] of a posting list, and counts its live children.

use std::sync::Arc;

use freshdex_core::schema::nested::TextSpan;
use freshdex_core::{Result, RowId};

use super::view::SourceView;
use super::{TextSearcher, list_positions};
use crate::TextSource;
use crate::postings::positions::read_positions;
use crate::postings::{BATCH_CAPACITY, Cursor, PositionReader, Postings};
use crate::segment::{SpanClass, SpanPostings};

/// The cost of finding the spans of one posting, in postings.
pub(super) const SPAN_WORK: usize = 8;

/// Calls its second argument with the encoded [`TextSpan`]s of each row, in their order.
pub type SpanReader<'a> = dyn Fn(&[RowId], &mut dyn FnMut(&[i64])) + 'a;

/// Returns the span that has `position`. `cells` is not empty.
#[inline]
pub(super) fn find_span(cells: &[i64], position: u32) -> TextSpan {
    let later_index =
        cells.partition_point(|&cell| TextSpan::decode_cell(cell).first_position <= position);
    TextSpan::decode_cell(cells[later_index.saturating_sub(1)])
}

/// Calls `visit` with the index of the first posting and the visible ordinals of each batch of `postings`.
pub(super) fn visit_ordinal_batches(
    view: &SourceView<'_>,
    postings: &Postings<'_>,
    mut visit: impl FnMut(usize, &[u32]) -> Result<()>,
) -> Result<()> {
    let mut cursor = Cursor::new(postings);
    let mut buffer = [0; BATCH_CAPACITY];
    while !cursor.is_exhausted() {
        let first_index = cursor.get_index();
        let length = cursor.read_ordinals(&mut buffer);
        let visible_count =
            buffer[..length].partition_point(|&ordinal| ordinal < view.visible_count);
        visit(first_index, &buffer[..visible_count])?;
    }
    Ok(())
}

impl TextSearcher<'_> {
    pub(super) fn load_span_postings(
        &self,
        view: &SourceView<'_>,
        postings: &Postings<'_>,
        read_spans: &SpanReader<'_>,
    ) -> Result<Arc<SpanPostings>> {
        /// Deriving a shorter list takes a few microseconds.
        const MIN_STORED_POSTING_COUNT: usize = 32;
        let segment = match view.source {
            TextSource::Segment(segment)
                if postings.get_posting_count() >= MIN_STORED_POSTING_COUNT =>
            {
                segment
            }
            _ => {
                return self
                    .derive_span_postings(view, postings, read_spans)
                    .map(Arc::new);
            }
        };
        let address = postings.get_bytes().as_ptr().addr();
        if let Some(list) = segment.span_postings.find_list(address, view.version) {
            return Ok(list);
        }
        let list = Arc::new(self.derive_span_postings(view, postings, read_spans)?);
        segment.span_postings.store_list(address, &list);
        Ok(list)
    }

    fn derive_span_postings(
        &self,
        view: &SourceView<'_>,
        postings: &Postings<'_>,
        read_spans: &SpanReader<'_>,
    ) -> Result<SpanPostings> {
        let mut list = SpanPostings {
            version: view.version,
            has_dead_entries: false,
            starts: Vec::with_capacity(postings.get_posting_count() + 1),
            class_indexes: Vec::with_capacity(postings.get_posting_count()),
            classes: Vec::new(),
        };
        let mut indexes_by_class = foldhash::HashMap::default();
        let mut reader = PositionReader::new(postings, &self.budget);
        let mut spans = Vec::new();
        visit_ordinal_batches(view, postings, |first_index, ordinals| {
            view.prefetch_rows(ordinals);
            let live_offsets = list_positions(
                ordinals
                    .iter()
                    .map(|&ordinal| view.is_entry_live(ordinal, &*self.is_live)),
            );
            list.has_dead_entries |= live_offsets.len() < ordinals.len();
            let row_ids = Vec::from_iter(
                live_offsets
                    .iter()
                    .map(|&offset| view.get_row_id(ordinals[offset as usize])),
            );
            let mut posting_indexes = live_offsets
                .iter()
                .map(|&offset| first_index + offset as usize);
            read_spans(&row_ids, &mut |cells| {
                let index = posting_indexes.next().expect("each row is visited once");
                list.starts
                    .resize(index + 1, list.class_indexes.len() as u32);
                if cells.is_empty() || self.budget.check_never_cancelled().is_err() {
                    return;
                }
                spans.clear();
                read_positions(&mut reader.seek_posting(index), |position| {
                    spans.push(find_span(cells, position))
                });
                // The budget retains the error.
                _ = self.budget.charge_work(spans.len() * SPAN_WORK);
                for run in spans.chunk_by(PartialEq::eq) {
                    let class = SpanClass {
                        child_index: run[0].child_index,
                        frequency: run.len() as u32,
                        norm: run[0].norm,
                    };
                    list.class_indexes
                        .push(*indexes_by_class.entry(class).or_insert_with(|| {
                            list.classes.push(class);
                            list.classes.len() as u32 - 1
                        }));
                }
            });
            self.budget.charge_work(ordinals.len())
        })?;
        (list.starts).resize(
            postings.get_posting_count() + 1,
            list.class_indexes.len() as u32,
        );
        list.class_indexes.shrink_to_fit();
        Ok(list)
    }

    /// Returns the number of children in the live entries of `list`, which belongs to `postings`.
    pub(super) fn count_live_spans(
        &self,
        view: &SourceView<'_>,
        postings: &Postings<'_>,
        list: &SpanPostings,
    ) -> Result<u64> {
        let mut span_count = 0;
        visit_ordinal_batches(view, postings, |first_index, ordinals| {
            for (&ordinal, starts) in ordinals.iter().zip(list.starts[first_index..].windows(2)) {
                span_count += u64::from(view.is_entry_live(ordinal, &*self.is_live))
                    * u64::from(starts[1] - starts[0]);
            }
            self.budget.charge_work(ordinals.len())
        })?;
        Ok(span_count)
    }
}
