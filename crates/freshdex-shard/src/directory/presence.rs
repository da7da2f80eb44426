//! Lets a row cost what it has, and not what the schema has.
//!
//! All attributes and stamps but the first few are *listed*: a row's cell of [`PRESENCE_COLUMN`] holds the set of
//! those in which it has a value. Each word of a set is a group number above a bitmap of [`GROUP_COLUMN_COUNT`] columns.

use freshdex_core::{FieldId, RowId};
use smallvec::SmallVec;

use super::{DirectoryView, Stamp};
use crate::layout::{AttributeId, ColumnId, FieldTarget, Layout, PRESENCE_COLUMN};
use crate::memory::{ThinBytes, list_bits};

/// Row records depend on both counts.
pub const UNLISTED_ATTRIBUTE_COUNT: usize = 16;
pub const UNLISTED_STAMP_COUNT: usize = 24;

const GROUP_COLUMN_COUNT: usize = 48;

#[derive(Clone, Copy, Debug)]
pub enum ColumnContent {
    /// Holds the index in [`Layout::stamp_columns`].
    Stamp(usize),
    Attribute(AttributeId),
}

#[derive(Clone, Copy, Debug)]
pub struct ListedColumn {
    pub content: ColumnContent,
    /// `None` for a group or an attribute index.
    pub field_id: Option<FieldId>,
}

/// Which columns of a [`Layout`] are listed.
#[derive(Debug, Default)]
pub struct PresenceLayout {
    /// By column id. It is empty if no column is listed.
    listed_columns: Vec<Option<ListedColumn>>,
    /// Without those of value lists.
    pub unlisted_columns: Vec<ColumnId>,
    unlisted_fields: Vec<FieldId>,
}

impl PresenceLayout {
    pub fn new(layout: &Layout) -> Self {
        let mut presence = Self::default();
        presence.unlisted_columns.extend(0..=PRESENCE_COLUMN);
        presence.unlisted_columns.push(layout.get_delta_column());
        for (index, &column_id) in layout.stamp_columns.iter().enumerate() {
            presence.add_column(
                column_id,
                ColumnContent::Stamp(index),
                index >= UNLISTED_STAMP_COUNT,
            );
        }
        for (id, attribute) in layout.attributes.iter().enumerate() {
            presence.add_column(
                attribute.cell_column,
                ColumnContent::Attribute(id),
                id >= UNLISTED_ATTRIBUTE_COUNT,
            );
        }
        for (field_id, field) in (0..).zip(&layout.fields) {
            let column_id = match field.target {
                FieldTarget::None => continue,
                FieldTarget::Attribute(attribute_id) => layout.attributes[attribute_id].cell_column,
                FieldTarget::Text { index } | FieldTarget::Vector { index, .. } => {
                    layout.families[index].stamp_column
                }
            };
            match presence.listed_columns.get_mut(column_id) {
                Some(Some(column)) => column.field_id = Some(field_id),
                _ => presence.unlisted_fields.push(field_id),
            }
        }
        presence
    }

    fn add_column(&mut self, column_id: ColumnId, content: ColumnContent, is_listed: bool) {
        if !is_listed {
            return self.unlisted_columns.push(column_id);
        }
        let length = self.listed_columns.len().max(column_id + 1);
        self.listed_columns.resize(length, None);
        self.listed_columns[column_id] = Some(ListedColumn {
            content,
            field_id: None,
        });
    }

    #[inline]
    pub fn has_listed_columns(&self) -> bool {
        !self.listed_columns.is_empty()
    }

    /// Returns whether a cell with `bits` has a value, or `None` if its column is not listed.
    #[inline]
    fn has_value(&self, column_id: ColumnId, bits: u64) -> Option<bool> {
        Some(
            match self.listed_columns.get(column_id)?.as_ref()?.content {
                ColumnContent::Stamp(_) => Stamp(bits).is_present(),
                ColumnContent::Attribute(_) => bits != 0,
            },
        )
    }
}

/// The set of one row while it is changed. Its words ascend, and none is empty.
#[derive(Clone, Default)]
pub struct PresenceSet(SmallVec<[u64; 8]>);

impl PresenceSet {
    pub fn from_row(view: DirectoryView<'_>, row_id: RowId) -> Self {
        Self(SmallVec::from_slice(view.get_presence_words(row_id)))
    }

    /// Records the new `bits` of a cell. If that changes the set, returns whether the cell has a value now.
    #[inline]
    pub fn update_cell(&mut self, layout: &Layout, column_id: ColumnId, bits: u64) -> Option<bool> {
        let has_value = layout.presence.has_value(column_id, bits)?;
        let group = (column_id / GROUP_COLUMN_COUNT) as u64;
        let bit = 1 << (column_id % GROUP_COLUMN_COUNT);
        let single_word = group << GROUP_COLUMN_COUNT | bit;
        match self
            .0
            .binary_search_by_key(&group, |word| word >> GROUP_COLUMN_COUNT)
        {
            Err(index) if has_value => self.0.insert(index, single_word),
            Ok(index) if !has_value && self.0[index] == single_word => {
                drop(self.0.drain(index..=index))
            }
            Ok(index) if has_value != (self.0[index] & bit != 0) => self.0[index] ^= bit,
            _ => return None,
        }
        Some(has_value)
    }

    /// Returns `None` for the empty set.
    pub fn to_bytes(&self) -> Option<&[u8]> {
        (!self.0.is_empty()).then(|| bytemuck::cast_slice(&self.0))
    }
}

impl<'a> DirectoryView<'a> {
    #[inline]
    fn get_presence_words(&self, row_id: RowId) -> &'a [u64] {
        if !self.get_layout().presence.has_listed_columns() {
            return &[];
        }
        match self.read_bits(PRESENCE_COLUMN, row_id) {
            0 => &[],
            // SAFETY: the set is current in this view, so only a later batch can retire it.
            address => unsafe { ThinBytes::read_words(address) },
        }
    }

    /// Iterates, in ascending order, over the listed columns in which a row has a value.
    #[inline]
    pub fn list_present_columns(
        &self,
        row_id: RowId,
    ) -> impl Iterator<Item = (ColumnId, ListedColumn)> + use<'a> {
        let list_column_ids = |&word: &u64| {
            let first_column_id = (word >> GROUP_COLUMN_COUNT) as usize * GROUP_COLUMN_COUNT;
            list_bits(word % (1 << GROUP_COLUMN_COUNT))
                .map(move |bit| first_column_id + bit as usize)
        };
        let columns = &self.get_layout().presence.listed_columns;
        let column_ids = self
            .get_presence_words(row_id)
            .iter()
            .flat_map(list_column_ids);
        column_ids.filter_map(|column_id| Some((column_id, columns[column_id]?)))
    }

    /// Iterates over all fields in which a row has a value, and few others.
    pub fn list_possible_fields(&self, row_id: RowId) -> impl Iterator<Item = FieldId> + use<'a> {
        let listed_fields = self
            .list_present_columns(row_id)
            .filter_map(|(_, column)| column.field_id);
        self.get_layout()
            .presence
            .unlisted_fields
            .iter()
            .copied()
            .chain(listed_fields)
    }
}
