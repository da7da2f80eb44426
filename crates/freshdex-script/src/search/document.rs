//! What a read-only script reads of its row: `doc`, `params._source`, and `_score` or `_value`.

use freshdex_core::ip::format_keyword;
use freshdex_core::operation::{ScriptError, ScriptErrorKind, SourceValue};
use freshdex_core::schema::options::FIELDDATA_SUFFIX;
use freshdex_core::schema::{FieldKind, VectorSpace};
use freshdex_core::{Error, FieldId, Result, RowId, Schema};

use super::ScriptValue;
use super::points::PointMethod;
use crate::builtin::Builtin;
use crate::code::{Instruction, Method};
use crate::heap::{ELEMENT_WORK_BYTES, Origin};
use crate::interpreter::{Run, create_code_error};
use crate::value::{ScriptResult, Value, create_argument_error, create_error};

/// Stands for `_id`.
pub(super) const KEY_FIELD_ID: FieldId = FieldId::MAX;

/// The rows of a search.
pub trait RowSource {
    fn get_schema(&self) -> &Schema;

    /// Records that the script has processed `work_bytes` more, and fails once the search is to end.
    fn report_work(&self, work_bytes: usize) -> Result<()>;

    fn read_key(&self, row_id: RowId) -> &str;

    /// Returns `_source` as a JSON object.
    fn read_source(&self, row_id: RowId) -> Result<String>;

    /// Visits the values of an attribute in ascending order, and no keyword twice. They have the types of a
    /// [`Scalar`](freshdex_core::value::Scalar).
    fn visit_values(
        &self,
        field_id: FieldId,
        row_id: RowId,
        visit: &mut dyn FnMut(ScriptValue<'_>),
    ) -> Result<()>;

    /// Returns each row's number of values in an attribute, and the number at `index` of those that have one. A float is
    /// given as its bits.
    fn read_column(
        &self,
        field_id: FieldId,
        row_ids: &[RowId],
        index: usize,
    ) -> Result<[Vec<i64>; 2]> {
        let [mut counts, mut numbers] = [(); 2].map(|()| vec![0; row_ids.len()]);
        for ((&row_id, count), number) in row_ids.iter().zip(&mut counts).zip(&mut numbers) {
            self.visit_values(field_id, row_id, &mut |value| {
                match value {
                    ScriptValue::Integer(integer) if *count == index as i64 => *number = integer,
                    ScriptValue::Float(float) if *count == index as i64 => {
                        *number = float.to_bits() as i64
                    }
                    _ => {}
                }
                *count += 1;
            })?;
        }
        Ok([counts, numbers])
    }

    /// Returns each row's value at `index` in a keyword attribute, or `None` if [`Self::visit_values`] is to be used.
    fn read_keywords(
        &self,
        _field_id: FieldId,
        _row_ids: &[RowId],
        _index: usize,
    ) -> Result<Option<Vec<&str>>> {
        Ok(None)
    }

    /// Returns each row's cosine, inner product or squared distance to `query`, or NaN if it has no vector.
    fn compare_vectors(
        &self,
        field_id: FieldId,
        space: VectorSpace,
        query: &[f32],
        row_ids: &[RowId],
    ) -> Result<Vec<f64>>;

    fn has_vector(&self, field_id: FieldId, row_id: RowId) -> Result<bool>;
}

pub(crate) struct RowReader<'run, 'a> {
    pub source: &'run dyn RowSource,
    pub row_ids: &'run [RowId],
    pub inputs: &'run [f64],
    /// The current row's index in `row_ids`.
    pub row_index: usize,
    /// `params._source` of the rows that have used it.
    sources: Vec<Option<Value<'a>>>,
    reported_work_bytes: usize,
    source_error: Option<Error>,
}

impl<'run> RowReader<'run, '_> {
    pub fn new(source: &'run dyn RowSource, row_ids: &'run [RowId], inputs: &'run [f64]) -> Self {
        Self {
            source,
            row_ids,
            inputs,
            row_index: 0,
            sources: Vec::new(),
            reported_work_bytes: 0,
            source_error: None,
        }
    }

    /// Returns the type of an attribute or a vector field.
    pub fn get_field_kind(&self, field_id: FieldId) -> FieldKind {
        match field_id {
            KEY_FIELD_ID => FieldKind::Keyword { ignore_above: None },
            _ => self.source.get_schema().get_field(field_id).kind,
        }
    }

    /// Returns whether [`RowSource::read_column`] can read the field.
    pub fn has_column(&self, field_id: FieldId) -> bool {
        field_id != KEY_FIELD_ID && self.source.get_schema().get_field(field_id).has_doc_values
    }

    fn find_visible_field(&self, name: &str) -> Option<FieldId> {
        let schema = self.source.get_schema();
        match name {
            "_id" => Some(KEY_FIELD_ID),
            _ => (schema.find_field(name))
                .filter(|&field_id| !schema.get_field(field_id).is_hidden()),
        }
    }

    fn open_field(&self, name: &str) -> ScriptResult<FieldId> {
        let field_id = (self.find_visible_field(name)).ok_or_else(|| {
            create_argument_error(format!(
                "field [{name:.300}] is not in the mapping; test [doc.containsKey] first"
            ))
        })?;
        match self.get_field_kind(field_id) {
            _ if field_id == KEY_FIELD_ID => Ok(field_id),
            FieldKind::Vector { .. } => Ok(field_id),
            _ if self.has_column(field_id) => Ok(field_id),
            _ => self.source.get_schema().find_field(&format!("{name}{FIELDDATA_SUFFIX}")).ok_or_else(|| {
                create_argument_error(format!(
                    "field [{name:.300}] has no doc_values that a script can read; for text, use a keyword multi-field"
                ))
            }),
        }
    }
}

/// A use of `doc[name]` that needs no list of its values.
#[derive(Clone, Copy)]
pub(super) enum FieldAccess {
    Element(usize),
    Size,
    IsEmpty,
}

impl FieldAccess {
    pub fn from_instruction(instruction: Instruction<'_>, arguments: &[Value<'_>]) -> Option<Self> {
        use Instruction::{Call, Get, Invoke};
        Some(match (instruction, arguments) {
            (Get, [Value::String("value")]) | (Invoke(Builtin::GetValue, _), []) => {
                Self::Element(0)
            }
            (Get | Call(Method::Get), &[Value::Int(index @ 0..)]) => Self::Element(index as usize),
            (Get, [Value::String("length")]) | (Call(Method::Size), _) => Self::Size,
            (Call(Method::IsEmpty), _) => Self::IsEmpty,
            _ => return None,
        })
    }
}

pub(super) fn find_vector_space(instruction: Instruction<'_>) -> Option<VectorSpace> {
    Some(match instruction {
        Instruction::Invoke(Builtin::CosineSimilarity, _) => VectorSpace::Cosine,
        Instruction::Invoke(Builtin::DotProduct, _) => VectorSpace::InnerProduct,
        Instruction::Invoke(Builtin::L2Squared, _) => VectorSpace::L2,
        _ => return None,
    })
}

/// Returns the value that a script sees for `integer` in a field of type `kind`.
#[inline]
pub(super) fn convert_integer(kind: FieldKind, integer: i64) -> Value<'static> {
    match kind {
        FieldKind::Boolean => Value::Boolean(integer != 0),
        FieldKind::Date => Value::Date(integer),
        FieldKind::GeoPoint => Value::Point(integer),
        FieldKind::ScaledFloat { scaling_factor } => {
            Value::Double(integer as f64 * (1.0 / scaling_factor))
        }
        _ => Value::Long(integer),
    }
}

impl<'run, 'a> Run<'run, 'a> {
    pub(super) fn get_reader(&mut self) -> &mut RowReader<'run, 'a> {
        self.row_reader.as_mut().expect("only a search reads rows")
    }

    /// Ends the run if the source has failed. The search then fails with the source's error.
    pub(super) fn check_source<T>(&mut self, result: Result<T>) -> ScriptResult<T> {
        result.map_err(|error| {
            self.get_reader().source_error = Some(error);
            create_code_error()
        })
    }

    pub(super) fn take_source_error(&mut self) -> Option<Error> {
        self.get_reader().source_error.take()
    }

    /// Lets a search check its deadline.
    pub fn report_work(&mut self) -> ScriptResult<()> {
        let Some(reader) = &mut self.row_reader else {
            return Ok(());
        };
        let work_bytes = self.heap.work_bytes.get();
        let result = (reader.source).report_work(
            work_bytes - std::mem::replace(&mut reader.reported_work_bytes, work_bytes),
        );
        self.check_source(result)
    }

    /// Returns the value of the script, which has ended.
    pub(super) fn take_result(&mut self) -> ScriptResult<Value<'a>> {
        let value = self.stack.pop().unwrap_or(Value::Null);
        match value {
            // The caller reads the content, which can be outdated in a view.
            Value::List(list)
                if let Origin::View(_) | Origin::SubList { .. } = self.heap.lists[list].origin =>
            {
                self.invoke_builtin(Builtin::CopyList, &[value])
            }
            _ => self.resolve_field(value),
        }
    }

    /// Returns whether the result of `instruction` on `operands` depends on the current row.
    pub(super) fn reads_row(&self, instruction: Instruction<'a>, operands: &[Value<'a>]) -> bool {
        use Instruction::{Call, Cast, Convert, Get, Input, InstanceOf};
        match (instruction, operands) {
            (Input, _) => true,
            (Cast(_) | Convert(_) | InstanceOf(_), _) => false,
            (Get | Call(Method::Get), &[map, Value::String("_source")]) if map == self.params => {
                true
            }
            _ => {
                find_vector_space(instruction).is_some()
                    || operands
                        .iter()
                        .any(|operand| matches!(operand, Value::Field(_)))
            }
        }
    }

    /// Executes `instruction` and returns true, or else prepares its operands for [`Self::execute_instruction`].
    pub fn execute_row_access(&mut self, instruction: Instruction<'a>) -> ScriptResult<bool> {
        use Instruction::{Call, Get, Input};
        let Some(operand_count) = instruction.count_operands() else {
            self.stack
                .extend((instruction == Instruction::Document).then_some(Value::Document));
            return Ok(instruction == Instruction::Document);
        };
        let start = (self.stack.len().checked_sub(operand_count)).ok_or_else(create_code_error)?;
        let result = match (instruction, &self.stack[start..]) {
            (Get | Call(Method::Get), &[Value::Document, name]) => {
                let name = self.heap.read_string(name)?;
                Value::Field(self.get_reader().open_field(name)?)
            }
            (Call(Method::ContainsKey), &[Value::Document, name]) => {
                let name = self.heap.read_string(name)?;
                Value::Boolean(self.get_reader().find_visible_field(name).is_some())
            }
            (
                _,
                &[
                    receiver @ (Value::Point(_) | Value::Field(_)),
                    ref arguments @ ..,
                ],
            ) if let Some(method) = PointMethod::from_instruction(instruction, arguments) => {
                let point = match receiver {
                    Value::Field(field_id) => {
                        self.access_field(field_id, FieldAccess::Element(0))?
                    }
                    _ => receiver,
                };
                let Value::Point(cell) = point else {
                    return Err(point.create_type_error(
                        ScriptErrorKind::ClassCastException,
                        "get a geo_point from",
                    ));
                };
                Value::Double(method.apply_to_cell(cell))
            }
            (_, operands) if !self.reads_row(instruction, operands) => return Ok(false),
            (Input, _) => {
                let reader = self.get_reader();
                Value::Double(
                    *(reader.inputs.get(reader.row_index))
                        .ok_or_else(|| create_argument_error("[_value] needs a [field]"))?,
                )
            }
            (_, &[query, field]) if let Some(space) = find_vector_space(instruction) => {
                let reader = self.get_reader();
                let row_id = reader.row_ids[reader.row_index];
                Value::Float(self.compare_vectors(space, query, field, &[row_id])?[0] as f32)
            }
            (_, &[Value::Field(field_id), ref arguments @ ..])
                if let Some(access) = FieldAccess::from_instruction(instruction, arguments) =>
            {
                self.access_field(field_id, access)?
            }
            (_, &[map, Value::String("_source")]) if map == self.params => self.read_source()?,
            _ => {
                for index in start..self.stack.len() {
                    self.stack[index] = self.resolve_field(self.stack[index])?;
                }
                return Ok(false);
            }
        };
        self.stack.truncate(start);
        self.stack.push(result);
        Ok(true)
    }

    fn read_source(&mut self) -> ScriptResult<Value<'a>> {
        let reader = self.get_reader();
        let row_index = reader.row_index;
        reader.sources.resize(reader.row_ids.len(), None);
        if let Some(source) = reader.sources[row_index] {
            return Ok(source);
        }
        let result = reader.source.read_source(reader.row_ids[row_index]);
        let json = self.check_source(result)?;
        let source = (self.heap).import_value(
            SourceValue::Json(self.heap.arena.alloc_str(&json)),
            Origin::Script,
        )?;
        self.get_reader().sources[row_index] = Some(source);
        self.report_work()?;
        Ok(source)
    }

    /// Calls `visit` with each value of the current row whose index `is_selected`, and returns the number of all.
    fn visit_values(
        &mut self,
        field_id: FieldId,
        is_selected: impl Fn(usize) -> bool,
        mut visit: impl FnMut(Value<'a>),
    ) -> ScriptResult<usize> {
        let arena = self.heap.arena;
        let reader = self.get_reader();
        let (source, kind, row_id) = (
            reader.source,
            reader.get_field_kind(field_id),
            reader.row_ids[reader.row_index],
        );
        let (mut count, mut work_bytes) = (0, 0);
        let mut convert_value = |value: ScriptValue<'_>| {
            if is_selected(count) {
                visit(match value {
                    ScriptValue::Integer(integer) => convert_integer(kind, integer),
                    ScriptValue::Float(float) => Value::Double(float),
                    ScriptValue::Boolean(boolean) => Value::Boolean(boolean),
                    ScriptValue::Date(millis) => Value::Date(millis),
                    ScriptValue::String(text) if kind == FieldKind::Ip => {
                        Value::String(arena.alloc_str(&format_keyword(text)))
                    }
                    ScriptValue::String(text) => {
                        work_bytes += text.len();
                        Value::String(arena.alloc_str(text))
                    }
                });
            }
            count += 1;
        };
        match kind {
            _ if field_id == KEY_FIELD_ID => {
                convert_value(ScriptValue::String(source.read_key(row_id)))
            }
            FieldKind::Vector { .. } if is_selected(0) => {
                return Err(create_argument_error(
                    "a script can read a vector only with [cosineSimilarity], [dotProduct] or [l2Squared]",
                ));
            }
            FieldKind::Vector { .. } => {
                return self
                    .check_source(source.has_vector(field_id, row_id))
                    .map(usize::from);
            }
            _ => self.check_source(source.visit_values(field_id, row_id, &mut convert_value))?,
        }
        self.heap
            .count_work(ELEMENT_WORK_BYTES + count + work_bytes)?;
        Ok(count)
    }

    fn access_field(&mut self, field_id: FieldId, access: FieldAccess) -> ScriptResult<Value<'a>> {
        let mut element = None;
        let is_selected = |index| matches!(access, FieldAccess::Element(selected_index) if selected_index == index);
        let count = self.visit_values(field_id, is_selected, |value| element = Some(value))?;
        match access {
            FieldAccess::Size => Ok(Value::Int(count as i32)),
            FieldAccess::IsEmpty => Ok(Value::Boolean(count == 0)),
            FieldAccess::Element(index) => {
                element.ok_or_else(|| self.create_missing_error(field_id, index))
            }
        }
    }

    #[cold]
    pub(super) fn create_missing_error(&mut self, field_id: FieldId, index: usize) -> ScriptError {
        let field = self
            .get_reader()
            .source
            .get_schema()
            .find_field_by_id(field_id);
        let name = field.map_or("_id", |field| &field.name);
        create_error(
            ScriptErrorKind::IllegalStateException,
            format!(
                "field [{name}] has no value at index {index}; test [doc['{name}'].size()] first"
            ),
        )
    }

    /// Replaces `doc[name]` by the list of its values.
    pub(super) fn resolve_field(&mut self, value: Value<'a>) -> ScriptResult<Value<'a>> {
        let Value::Field(field_id) = value else {
            return Ok(value);
        };
        let mut elements = Vec::new();
        self.visit_values(field_id, |_| true, |value| elements.push(value))?;
        self.create_counted_list(elements, Origin::ReadOnly)
    }

    /// `field` is `doc[name]` or the name.
    pub(super) fn compare_vectors(
        &mut self,
        space: VectorSpace,
        query: Value<'a>,
        field: Value<'a>,
        row_ids: &[RowId],
    ) -> ScriptResult<Vec<f64>> {
        let field_id = match field {
            Value::Field(field_id) => field_id,
            _ => self.get_reader().open_field(field.expect_string()?)?,
        };
        let components = self.heap.get_elements(query.expect_list()?)?;
        let query = (components
            .iter()
            .map(|component| Ok(component.expect_double()? as f32)))
        .collect::<ScriptResult<Vec<_>>>()?;
        self.heap
            .count_work(query.len() * (ELEMENT_WORK_BYTES + row_ids.len()))?;
        let reader = self.get_reader();
        match reader.get_field_kind(field_id) {
            FieldKind::Vector { dimension, .. } if dimension as usize == query.len() => {}
            _ => {
                return Err(create_argument_error(format!(
                    "the field is not a knn_vector with the {} dimensions of the query vector",
                    query.len()
                )));
            }
        }
        let result = reader
            .source
            .compare_vectors(field_id, space, &query, row_ids);
        let results = self.check_source(result)?;
        match results.iter().any(|result| result.is_nan()) {
            true => Err(self.create_missing_error(field_id, 0)),
            false => Ok(results),
        }
    }
}
