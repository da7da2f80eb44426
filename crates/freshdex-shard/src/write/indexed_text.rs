//! Finds the values that a text entry was built from, for a row that moves after its field has gained inputs.
//!
//! A text index does not hold its values, so a move indexes the source again. The entry has exactly the inputs of one
//! version of the schema, and inputs are only added. Its token count therefore identifies its values: the versions with
//! that count differ only by values without a token, which show in the distance between its first and last token.

use std::collections::BTreeMap;

use freshdex_core::integrity::run_verified_read;
use freshdex_core::operation::{MemberName, SemanticsVersion, SourceValue};
use freshdex_core::schema::MemberId;
use freshdex_core::schema::history::SchemaVersion;
use freshdex_core::value::{
    FieldValue, extract_field_values, extract_fitting_values, extract_input_values,
};
use freshdex_core::{FieldId, Result, Schema, Version};
use freshdex_row::find_mapped_member;
use freshdex_text::{EntryTotals, FieldSnapshot, TextMemtableWriter, TextSearcher, TextSource};

use super::change::RowChange;
use super::field_values::FieldValues;
use super::stored_row::StoredRow;
use crate::layout::{FamilyId, FieldTarget, UNMAPPED_FAMILY};
use crate::memtables::Memtables;
use crate::read::report_missing_entry;
use crate::stored::Delta;

/// The versions of the schema that one step has needed so far.
pub type EarlierSchemas = BTreeMap<SchemaVersion, Schema>;

impl<'a> RowChange<'a> {
    /// Removes from a copy of `row` the text values that the row's entries do not have.
    pub fn retain_indexed_text(
        &mut self,
        row: &mut StoredRow<'a, '_>,
        memtables: &mut Memtables,
        schemas: &mut EarlierSchemas,
    ) -> Result<()> {
        for &field_id in &self.fields {
            let FieldTarget::Text { index } = row.context.layout.get_field(field_id).target else {
                continue;
            };
            let writer = memtables.get_text(index);
            let start = self.values.partition_point(|value| value.0 < field_id);
            let end = self.values.partition_point(|value| value.0 <= field_id);
            let mut values = Vec::new();
            for (_, field_values) in &self.values[start..end] {
                field_values.append_to(field_id, &mut values);
            }
            let entry = IndexedEntry::find_in_row(row, index)?;
            let counts = list_token_counts(writer, &values);
            if counts.iter().sum::<u64>() == entry.token_count
                && (!counts.contains(&0) || entry.has_positions_of(writer, &values)?)
            {
                continue;
            }
            let members = list_input_members(row, None, field_id)?;
            let mut token_count = 0;
            let mut versions = list_values_by_schema_version(row, &members, field_id)?;
            versions.retain(|_, added_values| {
                token_count += list_token_counts(writer, added_values).iter().sum::<u64>();
                token_count == entry.token_count
            });
            // A repeated token can also occur at the shorter distance of an earlier version, but never at a longer one.
            for version in versions.into_keys().rev() {
                values = extract_earlier_values(row, &members, field_id, version, schemas)?;
                if !counts.contains(&0) || entry.has_positions_of(writer, &values)? {
                    break;
                }
            }
            self.values.drain(start..end);
            let values = values
                .into_iter()
                .map(|value| (field_id, FieldValues::One(value)));
            self.values.insert_many(start, values);
        }
        Ok(())
    }

    /// Like [`Self::retain_indexed_text`], for the repair of a row from before the last change that has added inputs.
    ///
    /// If no earlier version has the token count of an entry, that is stale, and gets the values of the latest one.
    pub fn retain_earlier_text(
        &mut self,
        row: &mut StoredRow<'a, '_>,
        delta: &Delta<'a>,
        memtables: &mut Memtables,
        schemas: &mut EarlierSchemas,
    ) -> Result<()> {
        let schema = &row.context.definition.schema;
        let Some(last_version) =
            (schema.changes.iter()).rposition(|change| !change.input_counts.is_empty())
        else {
            return Ok(());
        };
        let mut values = Vec::new();
        for &field_id in &self.fields {
            let FieldTarget::Text { index } = row.context.layout.get_field(field_id).target else {
                continue;
            };
            let members = list_input_members(row, Some(delta), field_id)?;
            // The row was written when each of its members was mapped.
            let list_first_version =
                |member: &(MemberId, _)| schema.find_input_version(member.0, 0);
            let first_version = members.iter().map(list_first_version).max().unwrap_or(0);
            let mut version = first_version.max(last_version as SchemaVersion);
            let entry_token_count = match row.has_entry(index) {
                true => IndexedEntry::find_in_row(row, index)?.token_count,
                false => 0,
            };
            let mut token_count = 0;
            for (later_version, added_values) in
                list_values_by_schema_version(row, &members, field_id)?
            {
                let added_count: u64 = list_token_counts(memtables.get_text(index), &added_values)
                    .iter()
                    .sum();
                if later_version > first_version
                    && token_count == entry_token_count
                    && added_count > 0
                {
                    version = version.min(later_version - 1);
                    break;
                }
                token_count += added_count;
            }
            let field_values =
                extract_earlier_values(row, &members, field_id, version, schemas)?.into_iter();
            values.extend(field_values.map(|value| (field_id, FieldValues::One(value))));
        }
        self.values.clear();
        self.values.extend(values);
        Ok(())
    }
}

/// Returns the values that a field takes from `members` in an earlier version of the schema.
fn extract_earlier_values<'a>(
    row: &StoredRow<'a, '_>,
    members: &[(MemberId, SourceValue<'a>)],
    field_id: FieldId,
    version: SchemaVersion,
    schemas: &mut EarlierSchemas,
) -> Result<Vec<FieldValue<'a>>> {
    let schema = schemas.entry(version).or_insert_with(|| {
        let mut schema = row.context.definition.schema.clone();
        schema.revert_to_version(version);
        schema
    });
    let values = extract_values(schema, members, row.context.semantics)?.into_iter();
    Ok(values
        .filter_map(|(id, value)| (id == field_id).then_some(value))
        .collect())
}

/// A row's live entry in a text index.
struct IndexedEntry<'a> {
    source: &'a TextSource,
    version: Version,
    token_count: u64,
}

impl<'a> IndexedEntry<'a> {
    fn find_in_row(row: &StoredRow<'a, '_>, index: FamilyId) -> Result<Self> {
        let entry = row.find_entry(index).expect("only entries are copied");
        let find_in_source = |source: &'a TextSource| {
            Some(Self {
                source,
                version: entry.version,
                token_count: source.find_token_count(entry.version)?,
            })
        };
        let mut sources = row.context.sources.get_family(index).text.iter().rev();
        run_verified_read(|| sources.find_map(find_in_source))?
            .ok_or_else(|| report_missing_entry(row.view, index, entry))
    }

    /// Returns whether the entry has the first and the last token of `values` at their distance.
    fn has_positions_of(
        &self,
        writer: &mut TextMemtableWriter,
        values: &[FieldValue<'_>],
    ) -> Result<bool> {
        let tokens = writer.list_outer_tokens(&Vec::from_iter(list_texts(values)));
        if tokens.len() < 2 {
            return Ok(true);
        }
        let field = FieldSnapshot {
            sources: std::slice::from_ref(self.source),
            version: Version::MAX,
            live_totals: EntryTotals::default(),
        };
        run_verified_read(|| {
            let searcher = TextSearcher::new(field, |_| true, || false).without_scores();
            Ok(searcher
                .prepare_phrase(&tokens)?
                .score_entry(self.version)
                .is_some())
        })?
    }
}

fn list_texts<'v>(values: &'v [FieldValue<'_>]) -> impl Iterator<Item = &'v str> {
    values.iter().filter_map(|value| match value {
        FieldValue::String(text) => Some(&**text),
        _ => None,
    })
}

fn list_token_counts(writer: &mut TextMemtableWriter, values: &[FieldValue<'_>]) -> Vec<u64> {
    list_texts(values)
        .map(|text| writer.count_tokens(text))
        .collect()
}

/// Returns the values that each version of the schema adds to a field of `row`, in the order of the versions.
fn list_values_by_schema_version(
    row: &StoredRow<'_, '_>,
    members: &[(MemberId, SourceValue<'_>)],
    field_id: FieldId,
) -> Result<BTreeMap<SchemaVersion, Vec<FieldValue<'static>>>> {
    let schema = &row.context.definition.schema;
    let mut values = BTreeMap::<_, Vec<_>>::new();
    for &(member_id, value) in members {
        let push_value = |input_index, value| {
            let version = schema.find_input_version(member_id, input_index);
            values.entry(version).or_default().push(value);
        };
        let semantics = row.context.semantics;
        extract_input_values(schema, (member_id, field_id), value, semantics, push_value)?;
    }
    Ok(values)
}

/// Returns the values of all fields in the order in which a write with `schema` has indexed them.
fn extract_values<'a>(
    schema: &Schema,
    members: &[(MemberId, SourceValue<'a>)],
    semantics: SemanticsVersion,
) -> Result<Vec<(FieldId, FieldValue<'a>)>> {
    let mut values = Vec::new();
    for &(member_id, value) in members
        .iter()
        .filter(|member| usize::from(member.0) < schema.members.len())
    {
        let first_index = values.len();
        let push_value = |field_id, value| values.push((field_id, value));
        if extract_field_values(schema, member_id, value, semantics, push_value).is_err() {
            values.truncate(first_index);
            values.extend(extract_fitting_values(schema, member_id, value, semantics)?);
        }
    }
    Ok(values)
}

/// Returns the members of `row` from which a field takes values. A dotted key counts as an object with one member.
fn list_input_members<'a>(
    row: &mut StoredRow<'a, '_>,
    delta: Option<&Delta<'a>>,
    field_id: FieldId,
) -> Result<Vec<(MemberId, SourceValue<'a>)>> {
    let mut members = Vec::new();
    for &member_id in &row.context.layout.get_field(field_id).members {
        let name = MemberName::Mapped(member_id);
        let value = match delta {
            Some(delta) => row.read_merged_member(delta, name)?,
            None => row.read_member(name)?,
        };
        members.extend(value.map(|value| (member_id, value)));
    }
    let takes_dotted_keys = row.context.semantics < SemanticsVersion::V5
        || !row.context.definition.schema.describes_children(field_id);
    if takes_dotted_keys && row.keeps_dotted_keys()? {
        for &(name, value) in row.read_group(UNMAPPED_FAMILY)?.members {
            if let Some((member_id, Some(child))) =
                find_mapped_member(&row.context.definition.schema, name)
            {
                let object = row.get_evaluator().create_object(child, value)?;
                members.extend(object.map(|object| (member_id, object)));
            }
        }
    }
    members.sort_by_key(|member| member.0);
    Ok(members)
}
