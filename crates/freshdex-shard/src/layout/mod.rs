//! Assigns the fields and members of a schema to directory columns and file families.
//!
//! The assignment is a pure function of the schema's stored history, and is part of the stored format. Each version
//! of the schema only appends to it. It decides what a patch pays for: only the families of the members that it names.

mod presence;
mod rebuild;
mod sources;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;

use freshdex_core::operation::{MemberName, SourceValue};
use freshdex_core::schema::nested::{ChildRole, get_links_id, get_values_id};
use freshdex_core::schema::options::TextIndexing;
use freshdex_core::schema::rebuild::FieldStage;
use freshdex_core::schema::{Field, FieldInput, FieldKind, MemberId, VectorSpace};
use freshdex_core::{FieldId, Schema};
use freshdex_row::MAX_COMPONENT_JSON_BYTES;
use itertools::Itertools;

pub use self::presence::{
    ColumnContent, ListedColumn, PresenceLayout, UNLISTED_ATTRIBUTE_COUNT, UNLISTED_STAMP_COUNT,
};
use self::sources::SourceLayout;

pub type ColumnId = usize;
pub type FamilyId = usize;
pub type AttributeId = usize;

/// The stamp of the row's last change, which is present if the row exists.
pub const STATE_COLUMN: ColumnId = 0;
/// The address of the key of an existing row or of a remembered delete.
pub const KEY_COLUMN: ColumnId = 1;
pub const DOCUMENT_VERSION_COLUMN: ColumnId = 2;
/// The steady time at which the last delete of the key expires. An existing row has it only while it is later than
/// that of a new plain delete.
pub const DELETE_EXPIRY_COLUMN: ColumnId = 3;
/// The `_seq_no` of a row whose last change was maintenance and not a write. Otherwise it is zero.
pub const SEQUENCE_NUMBER_COLUMN: ColumnId = 4;
/// The address of the row's set of listed columns. It is the last column that every layout has.
pub const PRESENCE_COLUMN: ColumnId = 5;
/// The columns that every read and every write of a row uses.
pub const IDENTITY_COLUMNS: [ColumnId; 4] = [
    KEY_COLUMN,
    STATE_COLUMN,
    DOCUMENT_VERSION_COLUMN,
    SEQUENCE_NUMBER_COLUMN,
];

/// The row records, from which the directory is rebuilt.
pub const ROWS_FAMILY: FamilyId = 0;
/// The members that feed a text field.
pub const TEXT_FAMILY: FamilyId = 1;
pub const UNMAPPED_FAMILY: FamilyId = 2;

/// Other members are spread over this many groups per class. A member that is alone in its group is patched without
/// a read, and the limit bounds the number of files per flush.
const MAX_GROUPS_PER_CLASS: usize = 8;

/// A row is *large* from the write that gives it a longer group or a longer mirrored keyword, until it is replaced.
/// Exactly the large rows have a delta.
pub const MAX_SMALL_GROUP_BYTES: usize = 2 << 10;
const MAX_SMALL_KEYWORD_BYTES: usize = 512;

/// The longest JSON text of one byte of an encoded member is that of a control character.
pub const MAX_JSON_BYTES_PER_BYTE: usize = r"\u0000".len();

#[inline]
pub fn is_small_mirror(value: SourceValue<'_>) -> bool {
    !matches!(value, SourceValue::String(keyword) if keyword.len() > MAX_SMALL_KEYWORD_BYTES)
}

/// Further attributes are only scanned. Each index adds a file to every flush and has merges of its own.
const MAX_SINGLE_FIELD_INDEX_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ColumnKind {
    /// 32-bit cells.
    Narrow,
    Wide,
    /// Addresses of `ThinBytes` that the column owns, or zero.
    Address,
}

#[derive(Debug)]
pub enum FamilyKind {
    Rows,
    /// Encoded source members.
    Members {
        member_count: usize,
    },
    /// The `f32` components of one vector field.
    Vectors,
    AttributeIndex {
        fields: Vec<FieldId>,
        attributes: Vec<AttributeId>,
    },
    TextIndex {
        indexing: TextIndexing,
    },
    VectorIndex {
        dimension: u32,
        space: VectorSpace,
        vectors: FamilyId,
    },
}

/// One list of sources with its own merges.
#[derive(Debug)]
pub struct Family {
    /// Identifies the family in the manifest and in file names.
    pub name: String,
    pub kind: FamilyKind,
    /// Holds the stamp of each row's live entry.
    pub stamp_column: ColumnId,
    /// Of an attribute index, the latest stage of its fields.
    pub stage: FieldStage,
}

impl Family {
    pub fn is_index(&self) -> bool {
        !matches!(
            self.kind,
            FamilyKind::Rows | FamilyKind::Members { .. } | FamilyKind::Vectors
        )
    }
}

#[derive(Debug)]
pub struct Attribute {
    pub is_keyword: bool,
    /// With [`ChildRole::Values`], a list is neither sorted nor free of repetitions.
    pub child_role: Option<ChildRole>,
    /// The attribute whose keyword ids it uses: itself, or the leaf whose values it has in source order.
    pub dictionary_id: AttributeId,
    pub cell_column: ColumnId,
    /// Holds the values of a row whose cell is `MULTIPLE_CELL`.
    pub list_column: ColumnId,
    /// The attribute indexes whose keys contain this attribute.
    pub indexes: Vec<FamilyId>,
}

/// Where the values of a field go.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FieldTarget {
    None,
    Attribute(AttributeId),
    Text { index: FamilyId },
    Vector { vectors: FamilyId, index: FamilyId },
}

#[derive(Debug)]
pub struct FieldLayout {
    pub target: FieldTarget,
    /// The members that the field takes values from.
    pub members: Vec<MemberId>,
    /// Whether this is a text field whose members are all in [`TEXT_FAMILY`], so that comparing that group shows whether it changes.
    pub is_in_text_group: bool,
    /// Whether this is a leaf with [hidden fields](freshdex_core::schema::nested) for its children.
    pub has_child_values: bool,
}

/// A member whose patch can bypass the coercion of values and the rewriting of groups.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DirectTarget {
    /// The member is the only source of one `integer`, `long` or `date` attribute, and feeds no other field.
    Integer(AttributeId),
    /// The member feeds no field and is alone in its group.
    Group,
}

#[derive(Debug)]
pub struct MemberLayout {
    /// The group that stores the member's source value, unless `mirror_field` reproduces it.
    pub group: FamilyId,
    /// The fields with a target that take values from this member.
    pub fields: Vec<FieldId>,
    /// A field that takes values from this member only. A source value that equals the field's single value, such as
    /// an integer price, is not stored a second time.
    pub mirror_field: Option<FieldId>,
    /// Set if the running rebuild retires `mirror_field`.
    next_mirror_field: Option<Option<FieldId>>,
    /// The columns that a patch of this member reads or writes, for prefetching.
    pub patch_columns: Vec<ColumnId>,
    /// The stored family whose old payload a write of this member is compared with.
    pub compared_family: Option<FamilyId>,
    pub direct_target: Option<DirectTarget>,
}

#[derive(Debug, Default)]
pub struct Layout {
    pub columns: Vec<ColumnKind>,
    pub families: Vec<Family>,
    pub attributes: Vec<Attribute>,
    pub fields: Vec<FieldLayout>,
    pub members: Vec<MemberLayout>,
    /// The distinct stamp columns, without [`STATE_COLUMN`] and that of `delta_family`.
    pub stamp_columns: Vec<ColumnId>,
    /// How many of `stamp_columns` the first version of the schema has.
    pub initial_stamp_count: usize,
    /// How many of `attributes` the first version of the schema has.
    pub initial_attribute_count: usize,
    /// The members whose indexing has changed after they were mapped.
    pub changed_members: Vec<MemberId>,
    /// The fields that those members have gained.
    pub changed_fields: Vec<FieldId>,
    /// The deltas of large rows. It is stored like a group, but no member is assigned to it.
    pub delta_family: FamilyId,
    /// The nested objects that are whole members, each with the attribute of its [`ChildRole::Patches`].
    pub patched_members: Vec<(MemberId, AttributeId)>,
    /// The member and the [`ChildRole::Count`] of each nested object.
    pub child_counts: Vec<(MemberId, AttributeId)>,
    /// The lowest limit of those counts.
    pub child_limit: u32,
    /// An upper bound of the JSON text of a row without a delta.
    pub max_small_source_bytes: usize,
    pub rebuild: rebuild::RebuildLayout,
    pub presence: PresenceLayout,
    pub sources: SourceLayout,
}

/// What the versions of a schema so far have used of the limited families.
#[derive(Default)]
struct Counters {
    single_field_indexes: usize,
    stored_members: usize,
    fallback_members: usize,
}

impl Layout {
    pub fn new(schema: &Schema) -> Self {
        use ColumnKind::{Address, Wide};
        let mut layout = Self {
            columns: vec![Wide, Address, Wide, Wide, Wide, Address],
            ..Self::default()
        };
        layout.families.push(Family {
            name: "rows".into(),
            kind: FamilyKind::Rows,
            stamp_column: STATE_COLUMN,
            stage: FieldStage::Live,
        });
        layout.add_family("text".into(), FamilyKind::Members { member_count: 0 });
        layout.add_family(
            "unmapped".into(),
            FamilyKind::Members {
                member_count: usize::MAX,
            },
        );
        let mut counters = Counters::default();
        let mut first_version = 0;
        for schema in schema.list_replaced_schemas().iter().chain([schema]) {
            layout.add_versions(schema, first_version, &mut counters);
            first_version = schema.changes.len() + 1;
        }
        layout.assign_analyzers(schema);
        layout.connect_members(schema);
        layout.assign_stages(schema);
        layout.max_small_source_bytes = layout.bound_small_source(schema);
        layout.presence = PresenceLayout::new(&layout);
        layout.sources = SourceLayout::new(&layout);
        layout
    }

    /// Adds the versions of `schema` from `first_version` on, of which only the first may have replaced anything.
    fn add_versions(&mut self, schema: &Schema, first_version: usize, counters: &mut Counters) {
        let mut field_members = list_field_members(schema).into_iter();
        if first_version > 0 {
            for (field, members) in self.fields.iter_mut().zip(&mut field_members) {
                field.members = members;
            }
            self.replace_mirror_fields(schema);
            counters.single_field_indexes = self.count_single_field_indexes(schema);
        }
        let changes = &schema.changes[first_version..];
        let changed_inputs = changes.iter().rev().flat_map(|change| &change.input_counts);
        let first_input_counts: BTreeMap<_, _> = changed_inputs.collect();
        let current_size = schema.create_empty_change();
        for (version, size) in (first_version..).zip(changes.iter().chain([&current_size])) {
            let field_ids = self.fields.len() as FieldId..size.field_count as FieldId;
            for (field_id, members) in field_ids.clone().zip(&mut field_members) {
                self.add_field(schema, field_id, members);
            }
            self.add_attribute_indexes(schema, field_ids, counters);
            for member_index in self.members.len()..size.member_count {
                let inputs = &schema.members[member_index].inputs;
                let first_count = first_input_counts.get(&(member_index as MemberId));
                self.add_member(
                    schema,
                    first_count.map_or(inputs, |&&count| &inputs[..count]),
                    counters,
                );
            }
            if version == 0 {
                self.delta_family =
                    self.add_family("deltas".into(), FamilyKind::Members { member_count: 0 });
                self.stamp_columns.pop();
                self.initial_stamp_count = self.stamp_columns.len();
                self.initial_attribute_count = self.attributes.len();
            }
        }
        for (&member_id, &first_count) in first_input_counts {
            let added_inputs = &schema.members[usize::from(member_id)].inputs[first_count..];
            self.changed_members.push(member_id);
            self.changed_fields
                .extend(added_inputs.iter().map(|input| input.field_id));
        }
        self.choose_next_mirror_fields(schema);
    }

    pub fn get_field(&self, field_id: FieldId) -> &FieldLayout {
        &self.fields[usize::from(field_id)]
    }

    /// # Panics
    /// If the field is not an attribute.
    pub fn get_attribute_id(&self, field_id: FieldId) -> AttributeId {
        match self.get_field(field_id).target {
            FieldTarget::Attribute(attribute_id) => attribute_id,
            target => panic!("field {field_id} has target {target:?}, expected an attribute"),
        }
    }

    pub fn get_member(&self, member_id: MemberId) -> &MemberLayout {
        &self.members[usize::from(member_id)]
    }

    /// Returns the member whose mirror field is `field_id`.
    pub fn find_mirrored_member(&self, field_id: FieldId) -> Option<MemberId> {
        let &member_id = self.get_field(field_id).members.first()?;
        (self.get_member(member_id).mirror_field == Some(field_id)).then_some(member_id)
    }

    /// Returns the group that stores the member `name`.
    pub fn get_group(&self, name: MemberName<'_>) -> FamilyId {
        match name {
            MemberName::Mapped(member_id) => self.get_member(member_id).group,
            MemberName::Unmapped(_) => UNMAPPED_FAMILY,
        }
    }

    /// Iterates over the families that store source members.
    pub fn list_groups(&self) -> impl Iterator<Item = FamilyId> {
        self.families
            .iter()
            .positions(|family| matches!(family.kind, FamilyKind::Members { member_count: 1.. }))
    }

    /// Orders members by group and, within a group, as in its payload.
    #[inline]
    pub fn compare_members(&self, left: MemberName<'_>, right: MemberName<'_>) -> Ordering {
        (self.get_group(left), left).cmp(&(self.get_group(right), right))
    }

    pub fn has_one_member(&self, group: FamilyId) -> bool {
        matches!(
            self.families[group].kind,
            FamilyKind::Members { member_count: 1 }
        )
    }

    pub fn has_target(&self, field_id: FieldId) -> bool {
        self.get_field(field_id).target != FieldTarget::None
    }

    pub fn is_in_text_group(&self, field_id: FieldId) -> bool {
        self.get_field(field_id).is_in_text_group
    }

    fn is_text_field(&self, field_id: FieldId) -> bool {
        matches!(self.get_field(field_id).target, FieldTarget::Text { .. })
    }

    pub fn get_delta_column(&self) -> ColumnId {
        self.families[self.delta_family].stamp_column
    }

    /// Iterates over the members whose mirror field is a keyword.
    pub fn list_keyword_mirrors(&self) -> impl Iterator<Item = MemberId> {
        let is_keyword = |field_id| matches!(self.get_field(field_id).target, FieldTarget::Attribute(id) if self.attributes[id].is_keyword);
        let indexes = self
            .members
            .iter()
            .positions(move |member| member.mirror_field.is_some_and(is_keyword));
        indexes.map(|index| index as MemberId)
    }

    fn bound_small_source(&self, schema: &Schema) -> usize {
        const MEMBER_JSON_BYTES: usize = r#""":-9223372036854775808,"#.len();
        let name_bytes: usize = schema.members.iter().map(|member| member.name.len()).sum();
        let group_bytes = self.list_groups().count() * MAX_SMALL_GROUP_BYTES;
        let keyword_bytes = self.list_keyword_mirrors().count() * MAX_SMALL_KEYWORD_BYTES;
        let count_components = |field: &Field| match field.kind {
            FieldKind::Vector { dimension, .. } => dimension as usize,
            _ => 0,
        };
        let component_count: usize = schema.fields.iter().map(count_components).sum();
        (name_bytes + group_bytes + keyword_bytes) * MAX_JSON_BYTES_PER_BYTE
            + schema.members.len() * MEMBER_JSON_BYTES
            + component_count * MAX_COMPONENT_JSON_BYTES
    }

    fn add_column(&mut self, kind: ColumnKind) -> ColumnId {
        self.columns.push(kind);
        self.columns.len() - 1
    }

    fn add_family(&mut self, name: String, kind: FamilyKind) -> FamilyId {
        let stamp_column = match kind {
            FamilyKind::VectorIndex { vectors, .. } => self.families[vectors].stamp_column,
            _ => {
                self.stamp_columns.push(self.columns.len());
                self.add_column(ColumnKind::Wide)
            }
        };
        self.families.push(Family {
            name,
            kind,
            stamp_column,
            stage: FieldStage::Live,
        });
        self.families.len() - 1
    }

    /// Nothing is indexed in a retired field, so its analyzer is not compiled.
    fn assign_analyzers(&mut self, schema: &Schema) {
        for (field, field_layout) in schema.fields.iter().zip(&self.fields) {
            if let FieldTarget::Text { index } = field_layout.target
                && field.get_stage() != FieldStage::Retired
            {
                let indexing = schema.get_text_indexing(field);
                self.families[index].kind = FamilyKind::TextIndex { indexing };
            }
        }
    }

    fn add_field(&mut self, schema: &Schema, field_id: FieldId, members: Vec<MemberId>) {
        let field = schema.get_field(field_id);
        let target = match field.kind {
            FieldKind::Text { analyzer } if field.is_indexed => FieldTarget::Text {
                index: self.add_family(
                    format!("text-index-{field_id}"),
                    FamilyKind::TextIndex {
                        indexing: analyzer.into(),
                    },
                ),
            },
            FieldKind::Vector { dimension, space } => {
                let vectors = self.add_family(format!("vectors-{field_id}"), FamilyKind::Vectors);
                let kind = FamilyKind::VectorIndex {
                    dimension,
                    space,
                    vectors,
                };
                FieldTarget::Vector {
                    vectors,
                    index: self.add_family(format!("vector-index-{field_id}"), kind),
                }
            }
            kind if field.is_attribute() => {
                let is_keyword = kind.has_keywords();
                let is_narrow =
                    is_keyword || matches!(kind, FieldKind::Integer | FieldKind::Boolean);
                let cell_column = self.add_column(if is_narrow {
                    ColumnKind::Narrow
                } else {
                    ColumnKind::Wide
                });
                let list_column = self.add_column(ColumnKind::Address);
                self.attributes.push(Attribute {
                    is_keyword,
                    child_role: field.get_child_role(),
                    dictionary_id: match field.get_child_role() {
                        Some(ChildRole::Values) => {
                            self.attributes.len() - usize::from(get_values_id(0))
                        }
                        _ => self.attributes.len(),
                    },
                    cell_column,
                    list_column,
                    indexes: Vec::new(),
                });
                FieldTarget::Attribute(self.attributes.len() - 1)
            }
            _ => FieldTarget::None,
        };
        self.fields.push(FieldLayout {
            target,
            members,
            is_in_text_group: false,
            has_child_values: schema.has_child_values(field_id),
        });
    }

    /// Adds the index on `index.sort.field` and one index per other keyword. Numbers change far more often, so they get
    /// indexes of their own only if the mapping names no sort fields; see `journal/attribute-indexes.md`.
    fn add_attribute_indexes(
        &mut self,
        schema: &Schema,
        field_ids: Range<FieldId>,
        counters: &mut Counters,
    ) {
        let resolve_attribute = |field_id: FieldId| match self.get_field(field_id).target {
            FieldTarget::Attribute(attribute_id) => Some((field_id, attribute_id)),
            _ => None,
        };
        let sort_key: Vec<_> = schema
            .list_next_sort_fields()
            .map_while(resolve_attribute)
            .take(2)
            .collect();
        let needs_index = |field: &Field| match field.kind {
            FieldKind::Keyword { .. } | FieldKind::Ip | FieldKind::GeoPoint => field.is_indexed,
            FieldKind::Boolean => false,
            _ => field.is_indexed && sort_key.is_empty(),
        };
        let adds_sort_key = sort_key.iter().any(|key| field_ids.contains(&key.0));
        let single_keys = field_ids
            .filter_map(resolve_attribute)
            .filter(|key| needs_index(schema.get_field(key.0)))
            // A patch of one child would write an index entry for the numbers of all.
            .filter(|key| self.attributes[key.1].is_keyword || !schema.has_child_values(key.0))
            .filter(|key| sort_key.first() != Some(key))
            .take(MAX_SINGLE_FIELD_INDEX_COUNT - counters.single_field_indexes)
            .inspect(|_| counters.single_field_indexes += 1)
            .map(|key| vec![key]);
        let keys: Vec<_> = single_keys
            .chain(adds_sort_key.then(|| sort_key.clone()))
            .collect();
        for key in keys {
            let (fields, attributes): (Vec<_>, Vec<_>) = key.into_iter().unzip();
            attributes.iter().for_each(|&attribute_id| {
                self.attributes[attribute_id]
                    .indexes
                    .push(self.families.len())
            });
            let name = format!("attribute-index-{}", fields.iter().join("-"));
            self.add_family(name, FamilyKind::AttributeIndex { fields, attributes });
        }
    }

    /// Chooses where a member is stored from its first `inputs`. Later ones do not move it.
    fn add_member(&mut self, schema: &Schema, inputs: &[FieldInput], counters: &mut Counters) {
        let has_text = inputs
            .iter()
            .any(|input| self.is_text_field(input.field_id));
        let mirror_field = (inputs.iter())
            .filter(|input| !has_text && input.path.is_empty() && self.has_target(input.field_id))
            .map(|input| input.field_id)
            .filter(|&field_id| schema.get_field(field_id).keeps_source_values())
            .find(|&field_id| self.get_field(field_id).members.len() == 1);
        let group = match mirror_field {
            _ if has_text => TEXT_FAMILY,
            Some(_) => self.choose_group("fallback", &mut counters.fallback_members),
            None => self.choose_group("stored", &mut counters.stored_members),
        };
        if let FamilyKind::Members { member_count } = &mut self.families[group].kind {
            *member_count += 1;
        }
        let compared_family = match mirror_field.map(|field_id| self.get_field(field_id).target) {
            Some(FieldTarget::Vector { vectors, .. }) => Some(vectors),
            _ => has_text.then_some(TEXT_FAMILY),
        };
        self.members.push(MemberLayout {
            group,
            fields: Vec::new(),
            mirror_field,
            next_mirror_field: None,
            patch_columns: Vec::new(),
            compared_family,
            direct_target: None,
        });
    }

    fn choose_group(&mut self, class: &str, member_count: &mut usize) -> FamilyId {
        let name = format!("{class}-{}", *member_count % MAX_GROUPS_PER_CLASS);
        *member_count += 1;
        let existing_group = self.families.iter().position(|family| family.name == name);
        existing_group
            .unwrap_or_else(|| self.add_family(name, FamilyKind::Members { member_count: 0 }))
    }

    /// Sets what depends on the schema's current version, and not on where anything is stored.
    fn connect_members(&mut self, schema: &Schema) {
        self.child_limit = u32::MAX;
        for (member_id, input, limit) in schema.list_child_counts() {
            self.child_counts
                .push((member_id, self.get_attribute_id(input.field_id)));
            self.child_limit = self.child_limit.min(limit);
        }
        for (member_index, member) in schema.members.iter().enumerate() {
            let all_fields = member.inputs.iter().map(|input| input.field_id).unique();
            let fields: Vec<_> = all_fields.filter(|&id| self.has_target(id)).collect();
            let group = self.members[member_index].group;
            self.members[member_index].patch_columns = self.list_patch_columns(group, &fields);
            self.members[member_index].fields = fields;
            if let Some(object_id) = schema.find_nested_object(&member.name) {
                let attribute_id = self.get_attribute_id(get_links_id(object_id));
                self.patched_members
                    .push((member_index as MemberId, attribute_id));
            }
            self.members[member_index].direct_target =
                self.find_direct_target(schema, member_index);
        }
        for field in &mut self.fields {
            let mut groups = field
                .members
                .iter()
                .map(|&id| self.members[usize::from(id)].group);
            field.is_in_text_group = matches!(field.target, FieldTarget::Text { .. })
                && groups.all(|group| group == TEXT_FAMILY);
        }
    }

    fn find_direct_target(&self, schema: &Schema, member_index: usize) -> Option<DirectTarget> {
        let member = &self.members[member_index];
        if member.fields.is_empty() {
            return self
                .has_one_member(member.group)
                .then_some(DirectTarget::Group);
        }
        let field_id = member
            .mirror_field
            .filter(|_| member.next_mirror_field.is_none())
            .filter(|_| schema.members[member_index].inputs.len() == 1)?;
        match (
            schema.get_field(field_id).kind,
            self.get_field(field_id).target,
        ) {
            (
                FieldKind::Integer | FieldKind::Long | FieldKind::Date,
                FieldTarget::Attribute(attribute_id),
            ) => Some(DirectTarget::Integer(attribute_id)),
            _ => None,
        }
    }

    fn list_patch_columns(&self, group: FamilyId, fields: &[FieldId]) -> Vec<ColumnId> {
        let mut columns = vec![self.families[group].stamp_column];
        for &field_id in fields {
            match self.get_field(field_id).target {
                FieldTarget::None => {}
                FieldTarget::Text { index } | FieldTarget::Vector { index, .. } => {
                    columns.push(self.families[index].stamp_column);
                }
                FieldTarget::Attribute(attribute_id) => {
                    columns.push(self.attributes[attribute_id].cell_column);
                    for index in self.attributes[attribute_id]
                        .indexes
                        .iter()
                        .map(|&index| &self.families[index])
                    {
                        columns.push(index.stamp_column);
                        if let FamilyKind::AttributeIndex { attributes, .. } = &index.kind {
                            columns.extend(
                                attributes.iter().map(|&id| self.attributes[id].cell_column),
                            );
                        }
                    }
                }
            }
        }
        columns.into_iter().unique().collect()
    }
}

/// Returns, for each field, the members that it takes values from.
fn list_field_members(schema: &Schema) -> Vec<Vec<MemberId>> {
    let mut field_members = vec![Vec::new(); schema.fields.len()];
    for (member_id, member) in (0..).zip(&schema.members) {
        for field_id in member.inputs.iter().map(|input| input.field_id).unique() {
            field_members[usize::from(field_id)].push(member_id);
        }
    }
    field_members
}
