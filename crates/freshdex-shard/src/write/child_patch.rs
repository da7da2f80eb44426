//! Applies a script with a [`KeyedLoop`] over a nested member without reading or writing that member's source.
//!
//! The script runs on a *projection* that is built from the columns: the children with the key, and of those the values
//! that it reads. A changed value goes only into its column, and a [`ChildPatch`] makes readers put it into the source.
//! Whenever a step does not apply, the script runs on the whole array instead, with the same result.
//!
//! Invariant: only [`StoredRow::read_merged_member`] and its kin see the patches, so any other write of a member that
//! has some rewrites the row.

use bumpalo::Bump;
use freshdex_core::document::MAX_DOCUMENT_BYTES;
use freshdex_core::json::{JsonReader, JsonValue, decode_text, write_string};
use freshdex_core::operation::{
    MemberName, Operation, OperationKind, OperationResult, OperationStatus, SourceValue,
};
use freshdex_core::schema::nested::{ChildPatch, TaggedIndex, get_links_id, get_values_id};
use freshdex_core::schema::{FieldKind, MemberId};
use freshdex_core::search::SourceFilter;
use freshdex_core::value::nested::{has_fractions, write_plain_value};
use freshdex_core::value::{FieldValue, coerce_versioned_scalar};
use freshdex_core::{FieldId, Result, RowId};
use freshdex_row::{KeyState, Resolution, RowReader};
use freshdex_script::{KeyedLoop, ScriptCall};
use smallvec::SmallVec;

use super::change::RowChange;
use super::extension::CurrentRow;
use super::field_values::FieldValues;
use super::patch::is_small_patch;
use super::stored_row::StoredRow;
use super::window::{BatchItem, decode_members};
use super::{Batch, BatchContext, ShardWriter};
use crate::directory::{Cell, MISSING_CELL, encode_float};
use crate::read::{ChildValues, SourceMember, list_child_patches};
use crate::stored::{Delta, SourceSize};

/// These two bound how far patches can enlarge a source beyond its recorded size.
const MAX_VALUE_BYTES: usize = 64;
const MAX_PATCH_COUNT: usize = 1 << 14;

/// A new value of one child.
pub struct ChildEdit {
    patch: ChildPatch,
    /// Its index among the row's values of the field.
    value_index: usize,
    value: FieldValue<'static>,
}

/// The changes of the children of one nested object.
pub struct ChildEdits {
    object_id: FieldId,
    edits: SmallVec<[ChildEdit; 2]>,
}

/// A nested member of one row, as far as a [`KeyedLoop`] sees it.
struct Projection<'a> {
    member_id: MemberId,
    object_id: FieldId,
    row_id: RowId,
    child_count: u32,
    child_indexes: SmallVec<[u32; 2]>,
    json: &'a str,
}

/// Returns the attribute that takes the key `name` of a child as it is, unless another field takes that value too.
fn find_child_field(row: &StoredRow<'_, '_>, member_id: MemberId, name: &str) -> Option<FieldId> {
    let schema = &row.context.definition.schema;
    let mut inputs = schema.members[usize::from(member_id)]
        .inputs
        .iter()
        .filter(|input| input.path == [name]);
    let field_id = inputs.next()?.field_id;
    let field = schema.get_field(field_id);
    let is_direct =
        field.is_attribute() && schema.has_child_values(field_id) && field.keeps_source_values();
    // The other inputs are those of its hidden fields.
    (is_direct && inputs.count() == 2).then_some(field_id)
}

impl<'a> Projection<'a> {
    fn read_row(
        row: &StoredRow<'a, '_>,
        keyed_loop: &KeyedLoop<'_>,
        params_json: &str,
    ) -> Option<Self> {
        let (schema, layout, row_id) = (
            &row.context.definition.schema,
            row.context.layout,
            row.row_id?,
        );
        let member_id = schema.find_member(keyed_loop.member_name)?;
        let inputs = &schema.members[usize::from(member_id)].inputs;
        layout
            .patched_members
            .iter()
            .find(|member| member.0 == member_id)?;
        // A pending field precedes the count if the object has become nested during a rebuild, which then fails.
        let object_id = schema
            .find_nested_object(keyed_loop.member_name)
            .filter(|&id| inputs[0].field_id == id)?;
        let count = row
            .view
            .get_attribute(layout.get_attribute_id(object_id))
            .get_cell(row_id);
        let count = Some(TaggedIndex::decode_cell(count))
            .filter(|tagged| count != MISSING_CELL && tagged.is_plain)?;

        let key_id = find_child_field(row, member_id, keyed_loop.key_name)?;
        let keys = ChildValues::read_row(row.view, key_id, row_id);
        if !keys.owners.is_empty() || keys.cells.len() != count.index as usize {
            return None;
        }
        let key = match keyed_loop.is_literal {
            true => JsonValue::String(keyed_loop.key_text.into()),
            false => JsonValue::parse_text(params_json)
                .ok()?
                .remove_member(keyed_loop.key_text)?,
        };
        let key_cell = match (schema.get_field(key_id).kind, &key) {
            (FieldKind::Keyword { .. }, JsonValue::String(key)) => {
                keys.column.get_dictionary()?.find_id(key).map(Cell::from)
            }
            (FieldKind::Integer | FieldKind::Long, JsonValue::Number(key)) => {
                Some(key.parse().ok()?)
            }
            _ => return None,
        };
        let children = (0..)
            .zip(keys.cells.iter())
            .filter(|&(_, &cell)| Some(cell) == key_cell);
        let child_indexes: SmallVec<[u32; 2]> = children.map(|(index, _)| index).collect();

        let mut json = Vec::with_capacity(128);
        json.push(b'[');
        for &child_index in &child_indexes {
            json.extend_from_slice(if json.len() > 1 { b",{" } else { b"{" });
            for (position, &name) in keyed_loop.read_names.iter().enumerate() {
                let field_id = find_child_field(row, member_id, name)?;
                let kind =
                    Some(schema.get_field(field_id).kind).filter(|&kind| !has_fractions(kind))?;
                let values = ChildValues::read_row(row.view, field_id, row_id);
                let cell = values.cells[values.find_plain_value(child_index)?];
                json.extend((position > 0).then_some(b','));
                write_string(&mut json, name);
                json.push(b':');
                write_plain_value(&mut json, kind, &values.decode_cell(kind, cell), 0);
            }
            json.push(b'}');
        }
        json.push(b']');
        let json = row.arena.alloc_str(decode_text(&json).ok()?);
        Some(Self {
            member_id,
            object_id,
            row_id,
            child_count: count.index,
            child_indexes,
            json,
        })
    }

    /// Returns the edits that turn this projection into `new_value`, if columns can reproduce all its values.
    fn list_edits(
        &self,
        row: &StoredRow<'_, '_>,
        new_value: Option<SourceValue<'_>>,
    ) -> Option<ChildEdits> {
        let SourceValue::Json(new_json) = new_value.unwrap_or(SourceValue::Json("[]")) else {
            return None;
        };
        let mut edits = SmallVec::new();
        let mut child_indexes = self.child_indexes.iter();
        let mut is_complete = true;
        let result = JsonReader::new(new_json).read_array(|reader| {
            let child_index = child_indexes.next();
            reader.read_object(|reader, name| {
                let text = reader.read_value_text()?;
                match child_index.and_then(|&index| self.create_edit(row, index, &name, text)) {
                    Some(edit) => edits.extend(edit),
                    None => is_complete = false,
                }
                Result::<()>::Ok(())
            })
        });
        let patch_count =
            list_child_patches(row.view, self.row_id, MemberName::Mapped(self.member_id)).len();
        (result.is_ok() && is_complete && patch_count + edits.len() <= MAX_PATCH_COUNT).then_some(
            ChildEdits {
                object_id: self.object_id,
                edits,
            },
        )
    }

    /// Returns `Some(None)` if the child has that JSON `text` already.
    fn create_edit(
        &self,
        row: &StoredRow<'_, '_>,
        child_index: u32,
        name: &str,
        text: &str,
    ) -> Option<Option<ChildEdit>> {
        let field_id = find_child_field(row, self.member_id, name)?;
        let field = row.context.definition.schema.get_field(field_id);
        let values = ChildValues::read_row(row.view, field_id, self.row_id);
        let value_index = values.find_plain_value(child_index)?;
        let value = coerce_versioned_scalar(
            field,
            &JsonValue::parse_text(text).ok()?,
            row.context.semantics,
        )
        .ok()??
        .into_owned();
        let fraction = text.split_once('.').filter(|_| has_fractions(field.kind));
        let fraction_length =
            fraction.map_or(0, |(_, digits)| digits.len().min(MAX_VALUE_BYTES) as u8);
        let mut plain_text = Vec::with_capacity(text.len());
        write_plain_value(&mut plain_text, field.kind, &value, fraction_length);
        if plain_text != text.as_bytes() || text.contains(char::REPLACEMENT_CHARACTER) {
            return None;
        } else if !has_fractions(field.kind)
            && value == values.decode_cell(field.kind, values.cells[value_index])
        {
            return Some(None);
        }
        let patch = ChildPatch {
            field_id,
            child_index,
            fraction_length,
        };
        (text.len() <= MAX_VALUE_BYTES).then_some(Some(ChildEdit {
            patch,
            value_index,
            value,
        }))
    }
}

/// A row in which one member is replaced by its projection.
struct ProjectedRow<'r, 'a, 'view> {
    row: &'r mut CurrentRow<'a, 'view>,
    member_name: &'a str,
    json: &'a str,
    /// Whether the run has asked for the whole source, which makes its result invalid.
    needs_source: bool,
}

impl<'a> RowReader<'a> for ProjectedRow<'_, 'a, '_> {
    fn read_member(&mut self, name: &'a str) -> Result<Option<SourceValue<'a>>> {
        match name == self.member_name {
            true => Ok(Some(SourceValue::Json(self.json))),
            false => self.row.read_member(name),
        }
    }

    fn read_source(&mut self, _filter: &SourceFilter) -> Result<String> {
        self.needs_source = true;
        Ok("{}".to_owned())
    }

    fn may_have_path_key(&mut self) -> Result<bool> {
        self.row.may_have_path_key()
    }
}

/// A script that will change only columns of the nested member `member_name`, and the other members of its `resolution`.
pub(super) struct KeyedLoopForecast {
    pub member_name: MemberName<'static>,
    pub child_count: u32,
    pub resolution: Resolution,
}

impl<'a> CurrentRow<'a, '_> {
    fn has_room_for_child_patches(&self) -> bool {
        !self
            .stored
            .has_entry(self.stored.context.layout.delta_family)
            || matches!(self.delta.header.source_size, SourceSize::Bounded(bound) if bound <= MAX_DOCUMENT_BYTES / 2)
    }

    /// Returns `None` if the script needs more than `projection`.
    fn resolve_on_projection(
        &mut self,
        projection: &Projection<'a>,
        operation: &Operation<'a>,
        script: &'a [u8],
        read_bytes: &mut usize,
    ) -> Result<Option<Resolution>> {
        let (evaluator, state) = (self.stored.get_evaluator(), self.state);
        let mut projected = ProjectedRow {
            row: self,
            member_name: evaluator.get_member_key(MemberName::Mapped(projection.member_id)),
            json: projection.json,
            needs_source: false,
        };
        let resolution =
            evaluator.resolve_operation(&mut projected, state, operation, script, read_bytes)?;
        Ok((!projected.needs_source).then_some(resolution))
    }

    /// Returns `None` if [`ShardWriter::apply_keyed_loop`] would.
    pub(super) fn forecast_keyed_loop(
        &mut self,
        operation: &Operation<'a>,
        script: &'a [u8],
        read_bytes: &mut usize,
    ) -> Result<Option<KeyedLoopForecast>> {
        if script.is_empty()
            || self.stored.context.layout.patched_members.is_empty()
            || !self.has_room_for_child_patches()
        {
            return Ok(None);
        }
        let call = ScriptCall::decode_call(script)?;
        let Some(projection) = (call.find_keyed_loop()).and_then(|keyed_loop| {
            Projection::read_row(&self.stored, &keyed_loop, call.params_json)
        }) else {
            return Ok(None);
        };
        let member_name = MemberName::Mapped(projection.member_id);
        let resolution = self.resolve_on_projection(&projection, operation, script, read_bytes)?;
        let is_sufficient = match &resolution {
            Some(Resolution::Unchanged(result)) => result.status == OperationStatus::Noop,
            Some(Resolution::Replaced(OperationKind::Update, encoded)) => {
                let members = operation
                    .replace_members(OperationKind::Update, encoded)?
                    .members;
                let member = members.flatten().find(|member| member.0 == member_name);
                (projection.list_edits(&self.stored, member.map(|member| member.1))).is_some()
            }
            _ => false,
        };
        Ok(resolution
            .filter(|_| is_sufficient)
            .map(|resolution| KeyedLoopForecast {
                member_name,
                child_count: projection.child_count,
                resolution,
            }))
    }
}

impl ShardWriter {
    /// Returns `None`, and changes nothing, unless the projection suffices for the operation.
    pub(super) fn apply_keyed_loop(
        &mut self,
        batch: &mut Batch<'_>,
        item: &BatchItem<'_, '_>,
        script: &[u8],
        read_bytes: &mut usize,
    ) -> Result<Option<OperationResult>> {
        if script.is_empty() || batch.is_outdated || batch.context.layout.patched_members.is_empty()
        {
            return Ok(None);
        }
        let call = ScriptCall::decode_call(script)?;
        let Some(keyed_loop) = call.find_keyed_loop() else {
            return Ok(None);
        };
        batch.arena.reset();
        let mut row = self.open_current_row(batch.context, item, &batch.arena)?;
        let KeyState::Exists {
            sequence_number, ..
        } = row.state
        else {
            return Ok(None);
        };
        if !row.has_room_for_child_patches()
            || self
                .schema
                .is_row_outdated(&mut row.stored, sequence_number)?
        {
            return Ok(None);
        }
        let Some(projection) = Projection::read_row(&row.stored, &keyed_loop, call.params_json)
        else {
            return Ok(None);
        };
        let (resolution, work) = freshdex_analysis::measure_work(|| {
            row.resolve_on_projection(&projection, item.operation, script, read_bytes)
        });
        *read_bytes += row.count_read_bytes();
        let encoded_members = match resolution? {
            Some(Resolution::Unchanged(result)) if result.status == OperationStatus::Noop => {
                return Ok(Some(result));
            }
            Some(Resolution::Replaced(OperationKind::Update, members)) => members,
            _ => return Ok(None),
        };
        let operation = &item
            .operation
            .replace_members(OperationKind::Update, &encoded_members)?;
        let mut members = Vec::new();
        decode_members(
            operation.members.clone(),
            batch.context.layout,
            &mut members,
        )?;
        let position = members
            .iter()
            .position(|member| member.0 == MemberName::Mapped(projection.member_id));
        let edits = projection.list_edits(
            &row.stored,
            position.map(|position| members.remove(position).1),
        );
        let item = &BatchItem {
            operation,
            members: &members,
            ..*item
        };
        let is_measured = sequence_number > self.unmeasured_version;
        if edits.is_none()
            || operation.implied_objects.is_some()
            || !is_small_patch(&row.stored, item, is_measured)?
        {
            return Ok(None);
        }
        drop(row);
        self.rows.analysis_work += work;
        batch.child_edits = edits;
        let result = self.apply_operation(batch, item);
        batch.child_edits = None;
        result.map(Some)
    }

    /// Writes the patched values of a row's children into its source, which drops those that they have replaced. The
    /// row's delta has no member. Returns the written bytes.
    pub(super) fn fold_child_patches(
        &mut self,
        context: BatchContext<'_>,
        row_id: RowId,
    ) -> Result<usize> {
        let mut written_bytes = 0;
        for &(member_id, _) in &context.layout.patched_members {
            let (view, name) = (
                self.rows.directory.get_view(),
                MemberName::Mapped(member_id),
            );
            if list_child_patches(view, row_id, name).is_empty() {
                continue;
            }
            let (arena, mut payloads) = (Bump::new(), Vec::new());
            let mut row = StoredRow::new(context, view, Some(row_id), &arena);
            let value = row.read_merged_member(&Delta::decode_payload(&[], &arena)?, name)?;
            let mut change = RowChange::new(context.semantics, &mut payloads);
            change.add_group(
                &mut row,
                context.layout.get_group(name),
                &[(name, value)],
                false,
            )?;
            if change.is_large {
                change.record_large_members(&row, value.map(|value| (name, value)).as_slice())?;
            }
            let schema = &context.definition.schema;
            let object_id = (schema
                .find_nested_object(&schema.members[usize::from(member_id)].name))
            .expect("a member with child patches is nested");
            change.fields = [get_links_id(object_id)][..].into();
            written_bytes += self.commit_maintenance(context.layout, row_id, &change);
        }
        Ok(written_bytes)
    }
}

impl StoredRow<'_, '_> {
    /// Returns whether one of `members` has patched children.
    #[inline]
    pub fn has_child_patches_in(&self, members: &[SourceMember<'_>]) -> bool {
        !self.context.layout.patched_members.is_empty()
            && self.row_id.is_some_and(|row_id| {
                members
                    .iter()
                    .any(|member| !list_child_patches(self.view, row_id, member.0).is_empty())
            })
    }

    pub fn has_child_patches(&self) -> bool {
        let mut columns = self
            .context
            .layout
            .patched_members
            .iter()
            .map(|member| self.view.get_attribute(member.1));
        self.row_id
            .is_some_and(|row_id| columns.any(|column| column.get_cell(row_id) != MISSING_CELL))
    }
}

/// Copying this many bytes of a list counts like writing one.
pub const COPIED_BYTES_PER_WRITTEN_BYTE: usize = 4;

impl<'a> RowChange<'a> {
    /// Adds `edits` to a patch that does not name their member.
    #[inline(never)]
    pub fn add_child_edits(
        &mut self,
        row: &StoredRow<'a, '_>,
        row_id: RowId,
        ChildEdits { object_id, edits }: &mut ChildEdits,
    ) {
        if edits.is_empty() {
            return;
        }
        let read_cells = |field_id| {
            row.view
                .get_attribute(row.context.layout.get_attribute_id(field_id))
                .get_values(row_id)
                .to_vec()
        };
        let mut patches = read_cells(get_links_id(*object_id));
        edits.sort_by_key(|edit| edit.patch.field_id);
        for edits in edits.chunk_by(|left, right| left.patch.field_id == right.patch.field_id) {
            let field_id = edits[0].patch.field_id;
            let values = ChildValues::read_row(row.view, field_id, row_id);
            self.fields.extend([field_id, get_values_id(field_id)]);
            for edit in edits {
                let cell = edit.patch.encode_cell();
                match patches.binary_search_by_key(&(cell >> u8::BITS), |other| other >> u8::BITS) {
                    Ok(index) => patches[index] = cell,
                    Err(index) => patches.insert(index, cell),
                }
            }
            if let Some(dictionary) = values.column.get_dictionary() {
                for (index, &cell) in values.cells.iter().enumerate() {
                    let keyword: &str = match edits.iter().find(|edit| edit.value_index == index) {
                        Some(ChildEdit {
                            value: FieldValue::String(keyword),
                            ..
                        }) => row.arena.alloc_str(keyword),
                        _ => row
                            .arena
                            .alloc_str(dictionary.get_value(cell as u32).unwrap_or_default()),
                    };
                    let create_value =
                        |id| (id, FieldValues::One(FieldValue::String(keyword.into())));
                    self.values
                        .extend([field_id, get_values_id(field_id)].map(create_value));
                }
                continue;
            }
            let (mut cells, mut sorted_cells) = (values.cells.to_vec(), read_cells(field_id));
            for edit in edits {
                let cell = match edit.value {
                    FieldValue::Float(float) => encode_float(float),
                    FieldValue::Integer(integer) => integer,
                    _ => unreachable!("an attribute without a dictionary has numbers"),
                };
                if let Ok(index) = sorted_cells
                    .binary_search(&std::mem::replace(&mut cells[edit.value_index], cell))
                {
                    sorted_cells.remove(index);
                }
                sorted_cells.insert(sorted_cells.partition_point(|&other| other < cell), cell);
            }
            self.values
                .push((field_id, FieldValues::Cells(sorted_cells)));
            self.values
                .push((get_values_id(field_id), FieldValues::Cells(cells)));
        }
        self.fields.push(get_links_id(*object_id));
        self.values
            .push((get_links_id(*object_id), FieldValues::Cells(patches)));
        self.sort_fields();
        self.values.sort_by_key(|(field_id, _)| *field_id);
    }
}
