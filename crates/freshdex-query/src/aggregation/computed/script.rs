//! The results of a script, converted to the type of the aggregation's placeholder attribute.

use std::cell::Cell;
use std::sync::Arc;

use freshdex_core::script::SearchScript;
use freshdex_core::{Error, FieldId, Result, RowId};
use freshdex_script::ScriptValue;
use freshdex_shard::encode_float;

use super::{ComputedColumn, KeywordTable, ValueBatch};
use crate::aggregation::collect::ShardInput;
use crate::filter::attribute::Attribute;
use crate::script::RowScript;

/// The longest keyword of a field.
const MAX_KEYWORD_BYTES: usize = 32_766;

pub(super) struct ScriptColumn<'a> {
    input: ShardInput<'a>,
    script: RowScript<'a>,
    uses_score: bool,
    /// The script runs once for each of its values, which it gets as `_value`.
    input_attribute: Option<Attribute<'a>>,
    has_floats: bool,
    /// Whether the results so far were all single values.
    expects_single_values: Cell<bool>,
    /// The number of script runs up to the first result that the last full batch had no room for.
    full_batch_run_count: Cell<usize>,
    keywords: Option<KeywordTable>,
    /// The part of the memory of `keywords` that is charged.
    charged_bytes: Cell<usize>,
}

impl<'a> ScriptColumn<'a> {
    pub fn open(
        input: ShardInput<'a>,
        script: &Arc<SearchScript>,
        placeholder_id: FieldId,
        input_field_id: Option<FieldId>,
    ) -> Result<Self> {
        let open_attribute = |field_id| Attribute::open(input.context.snapshot, field_id);
        let placeholder = open_attribute(placeholder_id)?;
        Ok(Self {
            input,
            script: RowScript::new(input.context, script),
            uses_score: script.uses_score,
            input_attribute: input_field_id.map(open_attribute).transpose()?,
            has_floats: placeholder.is_float(),
            expects_single_values: Cell::new(true),
            full_batch_run_count: Cell::new(usize::MAX),
            keywords: placeholder.dictionary.map(|_| KeywordTable::default()),
            charged_bytes: Cell::new(0),
        })
    }

    #[inline]
    fn encode_value(&self, value: ScriptValue<'_>) -> Result<i64> {
        if let Some(keywords) = &self.keywords {
            let keyword = match value {
                ScriptValue::String(text) => text.into(),
                _ => value.to_text(),
            };
            if keyword.len() > MAX_KEYWORD_BYTES {
                let problem = format!(
                    "has a script whose result exceeds the limit of {MAX_KEYWORD_BYTES} bytes"
                );
                return Err(self.input.create_error(&problem));
            }
            let (id, size_bytes) = (
                keywords.get_or_insert_id(&keyword),
                keywords.get_size_bytes(),
            );
            if size_bytes > self.charged_bytes.get() {
                (self.input.context.budget).charge_memory(size_bytes - self.charged_bytes.get())?;
                self.charged_bytes.set(size_bytes);
            }
            return Ok(id);
        }
        match (value, value.to_number()?) {
            (_, number) if !number.is_finite() => Err(self
                .input
                .create_error(&format!("has a script that returned {number}"))),
            (_, number) if self.has_floats => Ok(encode_float(number)),
            (ScriptValue::Integer(integer) | ScriptValue::Date(integer), _) => Ok(integer),
            (_, number) => Ok(number as i64),
        }
    }
}

impl ComputedColumn for ScriptColumn<'_> {
    fn read_values(&self, row_ids: &[RowId], batch: &mut ValueBatch) -> Result<()> {
        let mut field_values = ValueBatch::default();
        let (row_ids, inputs) = match &self.input_attribute {
            Some(attribute) => {
                attribute.read_values(row_ids, &mut field_values)?;
                let numbers = field_values
                    .values
                    .iter()
                    .map(|&value| attribute.convert_to_number(value));
                (&field_values.row_ids[..], numbers.collect())
            }
            None if self.uses_score => {
                let mut scores = vec![0.0; row_ids.len()];
                self.input.get_scorer().compute_scores(row_ids, &mut scores);
                (row_ids, self.script.convert_scores(scores.into_iter()))
            }
            None => (row_ids, Vec::new()),
        };
        if self.expects_single_values.get() {
            let cells = match self.has_floats {
                true => (self.script.find_numbers(row_ids, &inputs))
                    .filter(|numbers| numbers.iter().all(|number| number.is_finite()))
                    .map(|numbers| numbers.into_iter().map(encode_float).collect()),
                false => self
                    .script
                    .find_cells(row_ids, &inputs, |value| self.encode_value(value).ok()),
            };
            if let Some(cells) = cells {
                batch.row_ids.extend_from_slice(row_ids);
                batch.values = cells;
                batch.end_row_id = field_values.end_row_id;
                return Ok(());
            }
            self.expects_single_values.set(false);
        }
        // The script runs on a whole range at once, and its results after a full batch are discarded.
        let mut start = 0;
        while start < row_ids.len() {
            let run_count = self.full_batch_run_count.get().max(start);
            let range = start..start + run_count.min(row_ids.len() - start);
            let inputs = inputs.get(range.clone()).unwrap_or_default();
            let result =
                (self.script).visit_values(&row_ids[range.clone()], inputs, |index, value| {
                    if batch.push_value(row_ids[start + index], self.encode_value(value)?) {
                        return Ok(());
                    }
                    self.full_batch_run_count.set(start + index + 1);
                    Err(Error::internal("the batch is full"))
                });
            // That error only stops the script.
            if batch.end_row_id.is_some() {
                return Ok(());
            }
            result?;
            start = range.end;
        }
        batch.end_row_id = field_values.end_row_id;
        Ok(())
    }

    fn get_keywords(&self) -> Option<&KeywordTable> {
        self.keywords.as_ref()
    }
}

impl Drop for ScriptColumn<'_> {
    fn drop(&mut self) {
        self.input
            .context
            .budget
            .release_memory(self.charged_bytes.get());
    }
}
