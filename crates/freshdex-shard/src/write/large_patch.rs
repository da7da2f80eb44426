//! Evaluates patches of a large row at the cost of their own size.
//!
//! A change to a large group goes into the row's delta. The group is rewritten only once the delta has cost half of
//! its size. The stored value of a member is parsed at most once for all patches that are evaluated together, and not
//! at all where the delta covers them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bumpalo::Bump;
use freshdex_core::Result;
use freshdex_core::document::MAX_DOCUMENT_BYTES;
use freshdex_core::operation::{MemberName, Operation, SemanticsVersion, SourceValue};
use freshdex_core::schema::MemberId;
use freshdex_core::value::may_read_as_year;
use freshdex_core::value_budget::ValueBudget;
use freshdex_row::{
    Node, NodeMembers, detects_noop, is_array, is_same_value, measure_key, measure_member_name,
    measure_source, measure_value,
};
use itertools::Itertools;
use smallvec::SmallVec;

use super::change::{Outcome, RowChange, classify_size};
use super::group_cache::{CacheLookup, GroupCache};
use super::read_cost::{ChargedGroups, ReadRate};
use super::stored_row::StoredRow;
use crate::layout::{FamilyId, FieldTarget, MAX_JSON_BYTES_PER_BYTE, MAX_SMALL_GROUP_BYTES};
use crate::read::SourceMember;
use crate::stored::{Delta, SourceSize};

/// The current value at one path: a node and, if that is partial, the stored object below it.
#[derive(Clone, Copy)]
struct Layers<'n, 'a> {
    top: Option<&'n Node<'a>>,
    base: Option<&'n Node<'a>>,
}

impl<'n, 'a> Layers<'n, 'a> {
    fn new(change: Option<&'n Node<'a>>, base: Option<&'n Node<'a>>) -> Self {
        Self {
            top: change.or(base),
            base: base.filter(|_| matches!(change, Some(Node::Partial(_)))),
        }
    }

    fn get_child(&self, key: &str) -> Self {
        let find_child = |node: Option<&'n Node<'a>>| node?.get_members()?.get(key);
        Self::new(find_child(self.top), find_child(self.base))
    }

    fn measure_value(&self, arena: &'a Bump) -> usize {
        match (self.top, self.base) {
            (None, _) => 0,
            (Some(top), None) => measure_value(top.to_value(arena)),
            (Some(top), Some(base)) => {
                let mut merged = base.clone();
                merged.merge_change(top.clone());
                measure_value(merged.to_value(arena))
            }
        }
    }
}

/// How one patch differs from the row.
#[derive(Default)]
struct Difference {
    added_bytes: usize,
    removed_bytes: usize,
    /// See [`StoredMember::reformatted_bytes`].
    reformatted_bytes: isize,
    /// False if the patch at most respells values.
    changes_value: bool,
    /// Whether the patch replaces an array by an object.
    replaces_array: bool,
    /// The length of the old values that were parsed for a comparison.
    parsed_bytes: usize,
}

impl Difference {
    /// Returns the part of `patch` that differs from `current`, as the layer above it.
    fn compare_node<'a>(
        &mut self,
        patch: Node<'a>,
        current: Layers<'_, '_>,
        semantics: SemanticsVersion,
        arena: &'a Bump,
    ) -> Result<Option<Node<'a>>> {
        let patch = match (patch, current.top) {
            (Node::Object(patches), Some(Node::Object(members) | Node::Partial(members))) => {
                let mut changes = NodeMembers::default();
                for (key, patch) in patches {
                    let child = current.get_child(&key);
                    if child.top.is_none() {
                        self.added_bytes += measure_key(key.to_value());
                    }
                    changes.extend(
                        self.compare_node(patch, child, semantics, arena)?
                            .map(|change| (key, change)),
                    );
                }
                // The first member of an object needs no comma.
                self.removed_bytes += usize::from(members.is_empty() && !changes.is_empty());
                return Ok((!changes.is_empty()).then_some(Node::Partial(changes)));
            }
            (Node::Leaf(new_value), Some(&Node::Leaf(old_value))) => {
                if new_value == old_value {
                    return Ok(None);
                }
                if let (SourceValue::Json(old_json), SourceValue::Json(_)) = (old_value, new_value)
                {
                    self.parsed_bytes += old_json.len();
                }
                self.changes_value =
                    self.changes_value || !is_same_value(old_value, new_value, semantics)?;
                Node::Leaf(new_value)
            }
            (patch, top) => {
                self.replaces_array |= matches!(top, Some(&Node::Leaf(value)) if is_array(value));
                self.changes_value = true;
                patch
            }
        };
        self.added_bytes += measure_value(patch.to_value(arena));
        self.removed_bytes += current.measure_value(arena);
        Ok(Some(patch))
    }
}

/// A member as its group or its mirror field holds it.
pub struct StoredMember<'a> {
    node: Node<'a>,
    /// The change in length when a merge writes the stored text of an object compactly.
    reformatted_bytes: isize,
    /// The length of the stored value, if that is JSON text.
    json_bytes: usize,
}

impl<'a> StoredMember<'a> {
    /// Parses a `value` of `row`, which is charged for that.
    pub fn parse_value(
        row: &mut StoredRow<'_, '_>,
        value: SourceValue<'a>,
        arena: &'a Bump,
    ) -> Result<Self> {
        row.record_parse(value);
        let node = Node::parse_value(value, row.context.semantics, arena)?;
        let reformatted_bytes = match node {
            Node::Leaf(_) => 0,
            _ => measure_value(node.to_value(arena)) as isize - measure_value(value) as isize,
        };
        Ok(Self {
            node,
            reformatted_bytes,
            json_bytes: match value {
                SourceValue::Json(json) => json.len(),
                _ => 0,
            },
        })
    }

    /// Returns a copy in `arena` that has only what a comparison with `patches` reads.
    pub fn create_excerpt<'copy>(
        mut self,
        patches: &[Node<'_>],
        semantics: SemanticsVersion,
        arena: &'copy Bump,
    ) -> Result<StoredMember<'copy>> {
        self.node.retain_patched_paths(&Vec::from_iter(patches));
        let value = match self.node.to_value(&Bump::new()) {
            SourceValue::Integer(integer) => SourceValue::Integer(integer),
            SourceValue::String(text) => SourceValue::String(arena.alloc_str(text)),
            SourceValue::Json(json) => SourceValue::Json(arena.alloc_str(json)),
            SourceValue::Vector(bytes) => SourceValue::Vector(arena.alloc_slice_copy(bytes)),
        };
        Ok(StoredMember {
            node: Node::parse_value(value, semantics, arena)?,
            reformatted_bytes: self.reformatted_bytes,
            json_bytes: self.json_bytes,
        })
    }
}

/// A large row with the patches that have been evaluated so far.
pub struct LargeRow<'a, 'row, 'view> {
    row: &'row mut StoredRow<'a, 'view>,
    change: &'row mut RowChange<'a>,
    old_payload: &'a [u8],
    delta: Delta<'a>,
    /// The bytes that the evaluated patches have added to the source.
    added_bytes: usize,
    stored_members: BTreeMap<MemberName<'a>, Option<StoredMember<'a>>>,
}

impl<'a, 'row, 'view> LargeRow<'a, 'row, 'view> {
    pub fn open(
        row: &'row mut StoredRow<'a, 'view>,
        change: &'row mut RowChange<'a>,
    ) -> Result<Self> {
        let old_payload = row.read_payload(row.context.layout.delta_family)?;
        let delta = Delta::decode_payload(old_payload, row.arena)?;
        row.parsed_bytes += old_payload.len();
        row.charge_bytes(old_payload.len(), ReadRate::Merge);
        Ok(Self {
            row,
            change,
            old_payload,
            delta,
            added_bytes: 0,
            stored_members: BTreeMap::new(),
        })
    }

    pub fn get_stored_row(&self) -> &StoredRow<'a, 'view> {
        self.row
    }

    /// Evaluates the next patch, which changes this value only if the outcome is [`Outcome::Changed`].
    pub fn evaluate_patch(
        &mut self,
        cache: &mut GroupCache,
        charges: &mut ChargedGroups,
        members: &[SourceMember<'a>],
        operation: &Operation<'_>,
    ) -> Result<Outcome> {
        let mut difference = Difference::default();
        let mut changes = Vec::new();
        for &(name, value) in members {
            let patch = self.row.get_evaluator().parse_value(value)?;
            let delta_node = self.delta.members.get(&name);
            let is_covered = delta_node.is_some_and(|node| node.covers_patch(&patch));
            let stored = match self.stored_members.entry(name) {
                _ if is_covered => None,
                Entry::Occupied(entry) => entry.into_mut().as_ref(),
                Entry::Vacant(entry) => match cache.find_member(self.row, name)? {
                    CacheLookup::Found(stored) => Some(stored),
                    lookup => {
                        let value = match lookup {
                            CacheLookup::Absent => self.row.read_ungrouped_member(name)?,
                            _ => self.row.read_member(name)?,
                        };
                        let arena = self.row.arena;
                        let stored =
                            value.map(|value| StoredMember::parse_value(self.row, value, arena));
                        entry.insert(stored.transpose()?).as_ref()
                    }
                },
            };
            if !is_covered {
                charges.charge_member(
                    self.row,
                    name,
                    stored.map_or(0, |stored| stored.json_bytes),
                )?;
            }
            let current = Layers::new(delta_node, stored.map(|stored| &stored.node));
            let Some(change) =
                difference.compare_node(patch, current, operation.semantics, self.row.arena)?
            else {
                continue;
            };
            match (delta_node, stored) {
                (Some(_), _) => {}
                (None, Some(stored)) => difference.reformatted_bytes += stored.reformatted_bytes,
                (None, None) => {
                    difference.added_bytes +=
                        measure_member_name(&self.row.context.definition.schema, name)
                }
            }
            changes.push((name, change));
        }
        self.row.parsed_bytes += difference.parsed_bytes;
        self.row
            .charge_bytes(difference.parsed_bytes, ReadRate::Merge);
        if difference.replaces_array && operation.implied_objects.is_some() {
            return Ok(Outcome::MeetsArray);
        }
        if detects_noop(operation) && !difference.changes_value {
            return Ok(Outcome::Noop);
        }
        if !self.update_size(&difference)? {
            return Ok(Outcome::TooLarge);
        }
        self.added_bytes += difference.added_bytes;
        self.delta.header.wasted_bytes += difference
            .removed_bytes
            .saturating_sub(difference.added_bytes);
        changes
            .into_iter()
            .for_each(|(name, change)| self.merge_change(name, change));
        self.change.sort_fields();
        Ok(Outcome::Changed)
    }

    /// Adds `difference` to the size of the source, or returns false if the result would exceed the limit.
    fn update_size(&mut self, difference: &Difference) -> Result<bool> {
        let layout = self.row.context.layout;
        let add_difference = |size_bytes: usize| {
            (size_bytes + difference.added_bytes)
                .saturating_add_signed(difference.reformatted_bytes)
        };
        let old_bytes = match self.delta.header.source_size {
            SourceSize::Exact(old_bytes) => old_bytes,
            SourceSize::Bounded(bound)
                if layout.max_small_source_bytes + add_difference(bound) <= MAX_DOCUMENT_BYTES =>
            {
                self.delta.header.source_size =
                    SourceSize::Bounded(add_difference(bound).max(bound + difference.added_bytes));
                return Ok(true);
            }
            _ => self.measure_row()?,
        };
        let new_bytes = add_difference(old_bytes) - difference.removed_bytes;
        // A row that earlier semantics let grow past the limit accepts the patches that do not enlarge it.
        let is_accepted = new_bytes <= MAX_DOCUMENT_BYTES.max(old_bytes)
            || self.change.semantics < SemanticsVersion::V2;
        self.delta.header.source_size =
            classify_size(layout, if is_accepted { new_bytes } else { old_bytes });
        Ok(is_accepted)
    }

    fn measure_row(&mut self) -> Result<usize> {
        let members = self.row.read_merged_members(&self.delta)?;
        let source_bytes = measure_source(&self.row.context.definition.schema, &members);
        self.row.charge_bytes(source_bytes, ReadRate::Merge);
        Ok(source_bytes)
    }

    fn merge_change(&mut self, name: MemberName<'a>, change: Node<'a>) {
        if let MemberName::Mapped(member_id) = name {
            let context = self.row.context;
            let inputs = &context.definition.schema.members[usize::from(member_id)].inputs;
            let changed_inputs = inputs.iter().filter(|input| {
                context.layout.has_target(input.field_id)
                    && match context.semantics >= SemanticsVersion::V4 {
                        true => change.changes_path(&input.path),
                        false => change.covers_path(&input.path),
                    }
            });
            self.change
                .fields
                .extend(changed_inputs.map(|input| input.field_id));
        }
        match self.delta.members.entry(name) {
            Entry::Occupied(entry) => entry.into_mut().merge_change(change),
            Entry::Vacant(entry) => drop(entry.insert_entry(change)),
        }
    }

    /// Completes the change with the rewrite of every group that has a member in the delta.
    pub fn fold_delta(mut self) -> Result<()> {
        self.delta.header.wasted_bytes = usize::MAX;
        self.finish_change()
    }

    /// Completes the change with the combined effect of the evaluated patches.
    pub fn finish_change(mut self) -> Result<()> {
        let layout = self.row.context.layout;
        let mut input_groups = SmallVec::new();
        for member_id in self.change.list_input_members(layout) {
            if let Some(value) = self.read_field_inputs(member_id, &mut input_groups)? {
                self.change.add_values(self.row, member_id, value)?;
            }
        }
        input_groups.sort_unstable();
        for group in input_groups.into_iter().dedup() {
            self.row.charge_group(group, ReadRate::Merge)?;
        }
        if self.change.value_budget.is_exceeded() {
            return Ok(());
        }
        self.change.finish_values(self.row)?;

        let get_group = |name: &MemberName| layout.get_group(*name);
        let names: SmallVec<[_; 8]> = self
            .delta
            .members
            .keys()
            .copied()
            .sorted_by_key(get_group)
            .collect();
        let mut kept_bytes = 0;
        for names in names.chunk_by(|left, right| get_group(left) == get_group(right)) {
            let group = get_group(&names[0]);
            let group_bytes = self.row.measure_payload(group)?;
            if group_bytes > MAX_SMALL_GROUP_BYTES {
                let delta_bytes: usize = names.iter().map(|&name| self.measure_change(name)).sum();
                let required_bytes = (group_bytes / 2).saturating_sub(delta_bytes);
                if self.delta.header.wasted_bytes < required_bytes {
                    kept_bytes += delta_bytes;
                    continue;
                }
                self.delta.header.wasted_bytes -= required_bytes;
            }
            self.change.is_large = false;
            self.rewrite_group(group, names)?;
            if let SourceSize::Bounded(bound) = &mut self.delta.header.source_size
                && self.change.is_large
                && group_bytes <= MAX_SMALL_GROUP_BYTES
            {
                // The bound has not followed the members of this group so far.
                *bound += group_bytes * MAX_JSON_BYTES_PER_BYTE;
            }
        }

        let header = &mut self.delta.header;
        header.wasted_bytes = match kept_bytes {
            0 => 0,
            _ => {
                header.wasted_bytes + kept_bytes.saturating_sub(self.added_bytes + FREE_DELTA_BYTES)
            }
        };
        self.change.add_entry(layout.delta_family, |output| {
            self.delta.write_payload(output, self.row.arena)
        });
        self.change.remove_unchanged_entry(self.old_payload);
        Ok(())
    }

    fn measure_change(&self, name: MemberName<'a>) -> usize {
        let name_bytes = measure_member_name(&self.row.context.definition.schema, name);
        name_bytes + measure_value(self.delta.members[&name].to_value(self.row.arena))
    }

    /// Returns a value of a member that has all its inputs of the changed fields. Appends its group to `input_groups`
    /// unless the delta has those.
    fn read_field_inputs(
        &mut self,
        member_id: MemberId,
        input_groups: &mut SmallVec<[FamilyId; 4]>,
    ) -> Result<Option<SourceValue<'a>>> {
        let name = MemberName::Mapped(member_id);
        let arena = self.row.arena;
        let group = self.row.context.layout.get_group(name);
        let Some(node) = self.delta.members.get(&name) else {
            input_groups.push(group);
            return self.row.read_member(name);
        };
        let inputs = &self.row.context.definition.schema.members[usize::from(member_id)].inputs;
        let mut changed_inputs = inputs
            .iter()
            .filter(|input| self.change.fields.binary_search(&input.field_id).is_ok());
        match changed_inputs.all(|input| node.covers_path(&input.path)) {
            true => Ok(Some(node.to_value(arena))),
            false => {
                input_groups.push(group);
                self.row.resolve_node(name, node).map(Some)
            }
        }
    }

    /// Returns whether the mirror field of a member has `value`, or gets it with this change.
    /// It lacks a keyword that was above the `ignore_above` of an earlier schema.
    fn is_in_mirror(&self, member_id: MemberId, value: SourceValue<'a>) -> Result<bool> {
        let mirror_field = self.row.context.layout.get_member(member_id).mirror_field;
        Ok(
            mirror_field.is_some_and(|field_id| self.change.fields.contains(&field_id))
                || (self
                    .row
                    .read_ungrouped_member(MemberName::Mapped(member_id))?
                    == Some(value)
                    && !self.is_year_in_next_mirror(member_id, value)),
        )
    }

    /// Returns whether a pending mirror field has read `value` as a year, which this change's semantics version may not know.
    fn is_year_in_next_mirror(&self, member_id: MemberId, value: SourceValue<'a>) -> bool {
        let (layout, schema) = (self.row.context.layout, &self.row.context.definition.schema);
        let next_field = layout
            .get_member(member_id)
            .get_required_mirrors()
            .map(|[_, next_id]| next_id);
        (next_field.zip(self.row.row_id)).is_some_and(|(field_id, row_id)| {
            let FieldTarget::Attribute(attribute_id) = layout.get_field(field_id).target else {
                return false;
            };
            let column = self.row.view.get_attribute(attribute_id);
            may_read_as_year(schema.get_field(field_id), value, SemanticsVersion::V5)
                && (column.get_values(row_id).iter())
                    .any(|&cell| SourceValue::Integer(cell) != value)
        })
    }

    /// Moves the members `names` from the delta into their group, and changes no field.
    fn rewrite_group(&mut self, group: FamilyId, names: &[MemberName<'a>]) -> Result<()> {
        let field_count = self.change.fields.len();
        let value_count = self.change.values.len();
        let value_budget = std::mem::replace(&mut self.change.value_budget, ValueBudget::UNLIMITED);
        let mut updates = SmallVec::<[_; 4]>::new();
        for &name in names {
            let Some(node) = self.delta.members.remove(&name) else {
                continue;
            };
            let value = self.row.resolve_node(name, &node)?;
            let is_mirrored = match name {
                MemberName::Mapped(member_id)
                    if self
                        .row
                        .context
                        .layout
                        .get_member(member_id)
                        .mirror_field
                        .is_some() =>
                {
                    self.change.add_values(self.row, member_id, value)?
                        && (self.change.semantics < SemanticsVersion::V3
                            || self.is_in_mirror(member_id, value)?)
                }
                _ => false,
            };
            updates.push((name, (!is_mirrored).then_some(value)));
        }
        self.change.add_group(self.row, group, &updates, false)?;
        self.change.fields.truncate(field_count);
        self.change.values.truncate(value_count);
        self.change.value_budget = value_budget;
        Ok(())
    }
}

/// Copying a delta of this size costs less than the rest of a patch, so it never leads to rewriting a group.
const FREE_DELTA_BYTES: usize = 128;
