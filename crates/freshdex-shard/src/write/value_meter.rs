//! Estimates what the values of fields add to the memtables, without adding them.

use std::collections::BTreeSet;
use std::ops::Add;

use freshdex_analysis::{TextAnalyzer, Tokenizer, measure_work};
use freshdex_core::operation::{SemanticsVersion, SourceValue};
use freshdex_core::schema::{FieldKind, MemberId};
use freshdex_core::value::{FieldValue, extract_charged_fitting_values, extract_charged_values};
use freshdex_core::value_budget::{MAX_FIELD_VALUE_BYTES, ValueBudget};
use freshdex_core::{FieldId, Schema};
use freshdex_text::TextMemtableWriter;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::forecast::WriteCost;

/// One term in this many is remembered, and stands for the others.
const TERM_SAMPLE_INTERVAL: u64 = 32;
/// A cell, and the entry that its attribute index gets if the value changes.
pub(super) const ATTRIBUTE_VALUE_BYTES: u64 = 24;

/// Counts each term once, as one memtable does.
#[derive(Default)]
pub(super) struct ValueMeter {
    sampled_terms: BTreeSet<u64>,
    /// The tokenizer of the last field with a built-in analyzer.
    tokenizer: Option<(FieldId, Box<Tokenizer>)>,
    /// The limits of apply count an indexed text once per field, although no memtable keeps it there.
    omits_texts: bool,
}

impl ValueMeter {
    /// Returns a meter for operations that no limit of apply refuses.
    pub fn for_documents() -> Self {
        Self {
            omits_texts: true,
            ..Self::default()
        }
    }

    /// Returns the cost of indexing the `value` of a member in those of its fields that pass `is_selected`.
    pub fn measure_member(
        &mut self,
        schema: &Schema,
        (member_id, value): (MemberId, SourceValue<'_>),
        is_selected: impl Fn(FieldId) -> bool,
    ) -> WriteCost {
        let (values, check_work) = measure_work(|| extract_values(schema, member_id, value));
        let Some(values) = values else {
            return WriteCost::from_work(MAX_FIELD_VALUE_BYTES as u64);
        };
        let (cost, work) = measure_work(|| {
            (values.iter().filter(|(field_id, _)| is_selected(*field_id)))
                .map(|(field_id, value)| self.measure_value(schema, *field_id, value))
                .fold(WriteCost::default(), WriteCost::add)
        });
        cost + WriteCost::from_analysis(work.max(check_work))
    }

    fn measure_value(
        &mut self,
        schema: &Schema,
        field_id: FieldId,
        value: &FieldValue<'_>,
    ) -> WriteCost {
        let field = schema.get_field(field_id);
        WriteCost::from_output(match value {
            FieldValue::String(text) if matches!(field.kind, FieldKind::Text { .. }) => {
                if field.is_indexed {
                    let mut cost = self.measure_postings(schema, field_id, text);
                    cost.output_bytes += if self.omits_texts {
                        0
                    } else {
                        text.len() as u64
                    };
                    return cost;
                }
                0
            }
            FieldValue::Vector(vector) => vector.len() as u64,
            _ if field.get_child_role().is_some() => size_of::<i64>() as u64,
            _ if !field.is_attribute() => 0,
            FieldValue::String(keyword) => keyword.len() as u64 + ATTRIBUTE_VALUE_BYTES,
            FieldValue::Integer(_) | FieldValue::Float(_) => ATTRIBUTE_VALUE_BYTES,
        })
    }

    fn measure_postings(&mut self, schema: &Schema, field_id: FieldId, text: &str) -> WriteCost {
        let mut cost = WriteCost::default();
        let mut count_token = |term: &str| {
            let hash = xxh3_64_with_seed(term.as_bytes(), field_id.into());
            cost.output_bytes += TextMemtableWriter::OUTPUT_BYTES_PER_TOKEN;
            cost.file_bytes += TextMemtableWriter::FILE_BYTES_PER_TOKEN;
            if hash.is_multiple_of(TERM_SAMPLE_INTERVAL) && self.sampled_terms.insert(hash) {
                cost.output_bytes +=
                    TERM_SAMPLE_INTERVAL * TextMemtableWriter::count_term_bytes(term);
                cost.file_bytes +=
                    TERM_SAMPLE_INTERVAL * TextMemtableWriter::count_term_file_bytes(term);
            }
        };
        match schema
            .get_text_indexing(schema.get_field(field_id))
            .analyzer
        {
            TextAnalyzer::Builtin(analyzer) => {
                self.tokenizer.take_if(|(id, _)| *id != field_id);
                let (_, tokenizer) = (self.tokenizer)
                    .get_or_insert_with(|| (field_id, Box::new(Tokenizer::new(analyzer))));
                tokenizer.tokenize(text, |_, word| count_token(word.text));
            }
            // A text above its work limit is not indexed.
            TextAnalyzer::Pipeline(pipeline) => drop(pipeline.analyze_text(text, |stream| {
                stream.visit_terms(|_, word| count_token(word.text))
            })),
        }
        cost
    }
}

/// Returns how many values the field `field_id` takes from the `value` of a member.
pub(super) fn count_field_values(
    schema: &Schema,
    (member_id, value): (MemberId, SourceValue<'_>),
    field_id: FieldId,
) -> usize {
    let values = extract_values(schema, member_id, value).unwrap_or_default();
    values.iter().filter(|value| value.0 == field_id).count()
}

/// Returns `None` if the values exceed the limit of a document, which fails their operation. A stored or restored value
/// may not fit all fields of its member.
fn extract_values<'a>(
    schema: &Schema,
    member_id: MemberId,
    value: SourceValue<'a>,
) -> Option<Vec<(FieldId, FieldValue<'a>)>> {
    let semantics = SemanticsVersion::CURRENT;
    let (mut values, mut budget) = (Vec::new(), ValueBudget::new(semantics));
    let push_value = |field_id, value| values.push((field_id, value));
    let result =
        extract_charged_values(schema, member_id, value, semantics, &mut budget, push_value);
    if result.is_err() && !budget.is_exceeded() {
        budget = ValueBudget::new(semantics);
        values = extract_charged_fitting_values(schema, member_id, value, semantics, &mut budget)
            .unwrap_or_default();
    }
    (!budget.is_exceeded()).then_some(values)
}
