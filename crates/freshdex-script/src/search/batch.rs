//! Runs a script that changes no collection on many rows at once.
//!
//! A value that depends on the row is a [`Column`]. Each other value is computed once, by the interpreter. A condition
//! that differs between the rows splits them into two groups, which continue separately.

use freshdex_core::schema::FieldKind;
use freshdex_core::{FieldId, RowId};

use super::columns::{Column, Operand, apply_instruction};
use super::document::{FieldAccess, KEY_FIELD_ID, convert_integer, find_vector_space};
use super::points::PointMethod;
use crate::code::{Instruction, Method, Type};
use crate::control::Control;
use crate::interpreter::{Run, create_code_error};
use crate::value::{ScriptResult, Value};

/// The work of one row in a column, and of one instruction for one row.
const CELL_WORK_BYTES: usize = 4;
const STEP_WORK_BYTES: usize = 24;

/// Rows that have taken the same branches.
struct Group<'a> {
    /// The rows' indexes in the batch.
    row_indexes: Vec<usize>,
    row_ids: Vec<RowId>,
    columns: Vec<Column<'a>>,
}

/// A group that is yet to continue at `offset`.
struct Continuation<'a> {
    group: Group<'a>,
    stack: Vec<Value<'a>>,
    control: Control<'a>,
    offset: usize,
}

/// Returns the result for each row of the run.
pub(super) fn execute_batch<'a>(run: &mut Run<'_, 'a>) -> ScriptResult<Vec<Value<'a>>> {
    execute_groups(run, Value::Null, Group::write_values)
}

/// Like [`execute_batch`], but fails unless all results are numbers.
pub(super) fn compute_numbers(run: &mut Run<'_, '_>) -> ScriptResult<Vec<f64>> {
    execute_groups(run, 0.0, Group::write_numbers)
}

/// Like [`execute_batch`], but passes each result to `encode`, and fails if that returns `None`. Rows whose result does
/// not depend on their values share one call.
#[inline]
pub(super) fn encode_results<'a>(
    run: &mut Run<'_, 'a>,
    mut encode: impl FnMut(Value<'a>) -> Option<i64>,
) -> ScriptResult<Vec<i64>> {
    execute_groups(run, 0, |group, run, results| {
        let mut indexes = group.row_indexes.iter().enumerate();
        let is_encoded = match run.pop_value()? {
            Value::Column(index) => indexes.try_for_each(|(row, &row_index)| {
                encode(group.columns[index].get_value(row)).map(|cell| results[row_index] = cell)
            }),
            value => encode(value)
                .map(|cell| indexes.for_each(|(_, &row_index)| results[row_index] = cell)),
        };
        is_encoded.ok_or_else(create_code_error)
    })
}

fn execute_groups<'run, 'a, T: Copy>(
    run: &mut Run<'run, 'a>,
    default: T,
    mut write_results: impl FnMut(&Group<'a>, &mut Run<'run, 'a>, &mut [T]) -> ScriptResult<()>,
) -> ScriptResult<Vec<T>> {
    let row_ids = run.get_reader().row_ids;
    let mut results = vec![default; row_ids.len()];
    let mut pending = vec![Continuation {
        group: Group {
            row_indexes: (0..row_ids.len()).collect(),
            row_ids: row_ids.to_vec(),
            columns: Vec::with_capacity(16),
        },
        stack: std::mem::take(&mut run.stack),
        control: std::mem::take(&mut run.control),
        offset: 0,
    }];
    'groups: while let Some(Continuation {
        mut group,
        stack,
        control,
        mut offset,
    }) = pending.pop()
    {
        (run.stack, run.control) = (stack, control);
        while let Some((instruction, end)) = run.control.decode_instruction(offset)? {
            offset = match (instruction, run.stack.last().copied()) {
                (
                    Instruction::JumpIfFalse(length) | Instruction::JumpIfNull(length),
                    Some(Value::Column(index)),
                ) => {
                    let jumps = group.test_jump(run, instruction, index)?;
                    let jump_count = jumps.iter().filter(|&&jumps| jumps).count();
                    let target = end + length as usize;
                    if jump_count > 0 && jump_count < jumps.len() {
                        pending.push(group.select_rows(run, &jumps, true, target)?);
                        pending.push(group.select_rows(run, &jumps, false, end)?);
                        continue 'groups;
                    }
                    if jump_count > 0 { target } else { end }
                }
                _ if group.execute_instruction(run, instruction)? => end,
                _ => run.execute_step(instruction, end)?,
            };
        }
        write_results(&group, run, &mut results)?;
    }
    Ok(results)
}

impl<'a> Group<'a> {
    /// Returns for each row whether the conditional jump `instruction` on the column at `index` is taken.
    fn test_jump(
        &self,
        run: &mut Run<'_, 'a>,
        instruction: Instruction<'a>,
        index: usize,
    ) -> ScriptResult<Vec<bool>> {
        let column = &self.columns[index];
        let values = (0..self.row_ids.len()).map(|row| column.get_value(row));
        if matches!(instruction, Instruction::JumpIfNull(_)) {
            return Ok(values.map(|value| matches!(value, Value::Null)).collect());
        }
        run.stack.pop();
        match column {
            Column::Booleans(conditions) => {
                Ok(conditions.iter().map(|condition| !condition).collect())
            }
            _ => values.map(|value| Ok(!value.expect_boolean()?)).collect(),
        }
    }

    /// Returns the state of the rows whose element of `flags` is `expected_flag`.
    fn select_rows(
        &self,
        run: &Run<'_, 'a>,
        flags: &[bool],
        expected_flag: bool,
        offset: usize,
    ) -> ScriptResult<Continuation<'a>> {
        let (mut rows, mut row_count) = (vec![0; flags.len()], 0);
        for (row, &flag) in flags.iter().enumerate() {
            rows[row_count] = row;
            row_count += usize::from(flag == expected_flag);
        }
        rows.truncate(row_count);
        let (mut stack, mut control, mut columns) =
            (run.stack.clone(), run.control.clone(), Vec::new());
        for value in stack.iter_mut().chain(&mut control.locals) {
            if let Value::Column(index) = value {
                columns.push(self.columns[*index].select_rows(&rows));
                *index = columns.len() - 1;
            }
        }
        let value_count = stack.len() + control.locals.len();
        (run.heap).count_work(
            value_count * STEP_WORK_BYTES + (1 + columns.len()) * row_count * CELL_WORK_BYTES,
        )?;
        let group = Group {
            row_indexes: rows.iter().map(|&row| self.row_indexes[row]).collect(),
            row_ids: rows.iter().map(|&row| self.row_ids[row]).collect(),
            columns,
        };
        Ok(Continuation {
            group,
            stack,
            control,
            offset,
        })
    }

    fn write_values(&self, run: &mut Run<'_, 'a>, results: &mut [Value<'a>]) -> ScriptResult<()> {
        let result = run.stack.pop().unwrap_or(Value::Null);
        for (row, &row_index) in self.row_indexes.iter().enumerate() {
            results[row_index] = match self.get_row_value(result, row) {
                field @ Value::Field(_) => {
                    run.get_reader().row_index = row_index;
                    run.resolve_field(field)?
                }
                value => value,
            };
        }
        Ok(())
    }

    fn write_numbers(&self, run: &mut Run<'_, 'a>, results: &mut [f64]) -> ScriptResult<()> {
        let operand = match run.pop_value()? {
            Value::Column(index) => Operand::Column(&self.columns[index]),
            value => Operand::Uniform(value, self.row_ids.len()),
        };
        let numbers = match operand {
            Operand::Column(Column::Mixed(values)) => {
                (values.iter().map(|value| value.expect_double())).collect::<ScriptResult<_>>()?
            }
            _ => operand
                .to_floats(Type::Double)
                .ok_or_else(create_code_error)?,
        };
        for (&row_index, &number) in self.row_indexes.iter().zip(&*numbers) {
            results[row_index] = number;
        }
        Ok(())
    }

    #[inline(always)]
    fn get_row_value(&self, value: Value<'a>, row: usize) -> Value<'a> {
        match value {
            Value::Column(index) => self.columns[index].get_value(row),
            _ => value,
        }
    }

    /// Executes `instruction` and returns true, unless it has the same effect for all rows.
    fn execute_instruction(
        &mut self,
        run: &mut Run<'_, 'a>,
        instruction: Instruction<'a>,
    ) -> ScriptResult<bool> {
        let Some(operand_count) = instruction.count_operands() else {
            return Ok(false);
        };
        let start = (run.stack.len().checked_sub(operand_count)).ok_or_else(create_code_error)?;
        let has_column =
            (run.stack[start..].iter()).any(|operand| matches!(operand, Value::Column(_)));
        if !has_column && !run.reads_row(instruction, &run.stack[start..]) {
            return Ok(false);
        }
        if let (Instruction::Cast(target) | Instruction::Convert(target), &[Value::Column(index)]) =
            (instruction, &run.stack[start..])
            && (target == Type::Def
                || Operand::Column(&self.columns[index]).get_type() == Some(target))
        {
            return Ok(true);
        }
        let operands = run.stack.split_off(start);
        run.heap.count_work(self.row_ids.len() * CELL_WORK_BYTES)?;
        let column = match has_column {
            true if let Some(column) = self.look_up_keys(run, instruction, &operands) => {
                Some(column)
            }
            true => {
                let convert_operand = |&operand| match operand {
                    Value::Column(index) => Operand::Column(&self.columns[index]),
                    _ => Operand::Uniform(operand, self.row_ids.len()),
                };
                apply_instruction(
                    instruction,
                    &Vec::from_iter(operands.iter().map(convert_operand)),
                )
            }
            false => self.read_column(run, instruction, &operands)?,
        };
        let column = column.map_or_else(
            || self.execute_for_each_row(run, instruction, &operands),
            Ok,
        )?;
        run.stack.push(match self.row_ids.len() {
            1 => column.get_value(0),
            _ => Value::Column(self.columns.len()),
        });
        self.columns.push(column);
        Ok(true)
    }

    fn execute_for_each_row(
        &self,
        run: &mut Run<'_, 'a>,
        instruction: Instruction<'a>,
        operands: &[Value<'a>],
    ) -> ScriptResult<Column<'a>> {
        run.heap.count_work(self.row_ids.len() * STEP_WORK_BYTES)?;
        let mut values = Vec::with_capacity(self.row_ids.len());
        for (row, &row_index) in self.row_indexes.iter().enumerate() {
            run.get_reader().row_index = row_index;
            (run.stack).extend(
                operands
                    .iter()
                    .map(|&operand| self.get_row_value(operand, row)),
            );
            if !run.execute_row_access(instruction)? {
                run.execute_instruction(instruction)?;
            }
            values.push(run.pop_value()?);
        }
        Ok(Column::from_values(values))
    }

    /// Returns the result of a lookup of each row's string in one map.
    fn look_up_keys(
        &self,
        run: &Run<'_, 'a>,
        instruction: Instruction<'a>,
        operands: &[Value<'a>],
    ) -> Option<Column<'a>> {
        let &[Value::Map(map), Value::Column(index), ..] = operands else {
            return None;
        };
        let Column::Mixed(keys) = &self.columns[index] else {
            return None;
        };
        let look_up_key = |(row, &key): (usize, &Value<'a>)| {
            let key = key.expect_string().ok().filter(|&key| key != "_source")?;
            let value = run.heap.maps[map].content.get(key).copied();
            Some(match instruction {
                Instruction::Get | Instruction::Call(Method::Get) => value.unwrap_or(Value::Null),
                Instruction::Call(Method::GetOrDefault) => {
                    value.unwrap_or(self.get_row_value(operands[2], row))
                }
                Instruction::Call(Method::ContainsKey) => Value::Boolean(value.is_some()),
                _ => return None,
            })
        };
        let values = keys
            .iter()
            .enumerate()
            .map(look_up_key)
            .collect::<Option<_>>()?;
        Some(Column::from_values(values))
    }

    /// Returns each row's key, or its value at `index` in a keyword field.
    fn read_texts(
        &self,
        run: &mut Run<'_, 'a>,
        field_id: FieldId,
        index: usize,
    ) -> ScriptResult<Option<Column<'a>>> {
        let source = run.get_reader().source;
        let texts = match field_id {
            KEY_FIELD_ID => (index == 0).then(|| {
                self.row_ids
                    .iter()
                    .map(|&row_id| source.read_key(row_id))
                    .collect()
            }),
            _ => run.check_source(source.read_keywords(field_id, &self.row_ids, index))?,
        };
        let Some::<Vec<&str>>(texts) = texts else {
            return Ok(None);
        };
        run.heap
            .count_work(texts.iter().map(|text| text.len()).sum())?;
        let copy_text = |text| Value::String(run.heap.arena.alloc_str(text));
        Ok(Some(Column::Mixed(
            texts.into_iter().map(copy_text).collect(),
        )))
    }

    /// Returns the result of an instruction that reads the rows, if the source has it as a column.
    fn read_column(
        &self,
        run: &mut Run<'_, 'a>,
        instruction: Instruction<'a>,
        operands: &[Value<'a>],
    ) -> ScriptResult<Option<Column<'a>>> {
        let reader = run.get_reader();
        let mut point_method = None;
        let (field_id, access) = match (instruction, operands) {
            (Instruction::Input, _) if !reader.inputs.is_empty() => {
                let inputs = self.row_indexes.iter().map(|&index| reader.inputs[index]);
                return Ok(Some(Column::Floats(Type::Double, inputs.collect())));
            }
            (_, &[query, field]) if let Some(space) = find_vector_space(instruction) => {
                return Ok(Some(Column::Floats(
                    Type::Float,
                    run.compare_vectors(space, query, field, &self.row_ids)?,
                )));
            }
            (_, &[Value::Field(field_id), ref arguments @ ..])
                if reader.has_column(field_id)
                    && let Some(access) = FieldAccess::from_instruction(instruction, arguments) =>
            {
                (field_id, access)
            }
            (_, &[Value::Field(KEY_FIELD_ID), ref arguments @ ..])
                if let Some(FieldAccess::Element(index)) =
                    FieldAccess::from_instruction(instruction, arguments) =>
            {
                return self.read_texts(run, KEY_FIELD_ID, index);
            }
            (_, &[Value::Field(field_id), ref arguments @ ..])
                if reader.get_field_kind(field_id) == FieldKind::GeoPoint
                    && let Some(method) = PointMethod::from_instruction(instruction, arguments) =>
            {
                point_method = Some(method);
                (field_id, FieldAccess::Element(0))
            }
            _ => return Ok(None),
        };
        let kind = reader.get_field_kind(field_id);
        let index = match (access, kind) {
            (FieldAccess::Element(index), FieldKind::Keyword { .. }) => {
                return self.read_texts(run, field_id, index);
            }
            (FieldAccess::Element(_), FieldKind::Ip) => return Ok(None),
            (FieldAccess::Element(index), _) => index,
            _ => 0,
        };
        let result = reader.source.read_column(field_id, &self.row_ids, index);
        let [counts, numbers] = run.check_source(result)?;
        Ok(Some(match (access, kind) {
            (FieldAccess::Size, _) => Column::Integers(Type::Int, counts),
            (FieldAccess::IsEmpty, _) => {
                Column::Booleans(counts.iter().map(|&count| count == 0).collect())
            }
            _ if counts.iter().any(|&count| count <= index as i64) => {
                return Err(run.create_missing_error(field_id, index));
            }
            (_, FieldKind::Integer | FieldKind::Long) => Column::Integers(Type::Long, numbers),
            _ if let Some(method) = point_method => Column::Floats(
                Type::Double,
                numbers
                    .into_iter()
                    .map(|cell| method.apply_to_cell(cell))
                    .collect(),
            ),
            (_, FieldKind::Date) => Column::Dates(numbers),
            (_, FieldKind::Float | FieldKind::Double) => Column::Floats(
                Type::Double,
                numbers
                    .into_iter()
                    .map(|bits| f64::from_bits(bits as u64))
                    .collect(),
            ),
            _ => Column::from_values(
                numbers
                    .into_iter()
                    .map(|integer| convert_integer(kind, integer))
                    .collect(),
            ),
        }))
    }
}
