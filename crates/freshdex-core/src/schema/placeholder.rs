//! The fields that a search uses in place of one that a dynamic mapping does not have yet. No row has a value in them.

use std::sync::LazyLock;

use crate::schema::{Dynamic, Field, FieldKind, METADATA_FIELDS};
use crate::{FieldId, Schema};

const TYPES: [(&str, FieldKind); 9] = [
    ("keyword", FieldKind::Keyword { ignore_above: None }),
    ("long", FieldKind::Long),
    ("integer", FieldKind::Integer),
    ("double", FieldKind::Double),
    ("float", FieldKind::Float),
    ("date", FieldKind::Date),
    ("boolean", FieldKind::Boolean),
    // These need cluster version 4.
    ("ip", FieldKind::Ip),
    ("geo_point", FieldKind::GeoPoint),
];

/// The metadata fields of OpenSearch beyond [`METADATA_FIELDS`]. Rows have values in them there, and none here.
pub const UNSUPPORTED_METADATA_FIELDS: [&str; 3] = ["_field_names", "_ignored", "_nested_path"];

/// The id of a placeholder is this plus its position in [`get_placeholder_schema`].
pub const FIRST_PLACEHOLDER_ID: FieldId = 0xFF00;

/// Returns a schema with one field per placeholder.
pub fn get_placeholder_schema() -> &'static Schema {
    static SCHEMA: LazyLock<Schema> = LazyLock::new(|| {
        let create_field = |(type_name, kind)| Field {
            name: format!("unmapped {type_name}"),
            kind,
            is_indexed: false,
            has_doc_values: true,
            date_format: None,
            null_value: None,
            options: None,
        };
        Schema {
            fields: TYPES.map(create_field).into(),
            ..Schema::default()
        }
    });
    &SCHEMA
}

pub fn find_placeholder_id(type_name: &str) -> Option<FieldId> {
    let type_name = match type_name {
        "short" | "byte" => "integer",
        "half_float" => "float",
        _ => type_name,
    };
    let position = TYPES.iter().position(|(name, _)| *name == type_name)?;
    Some(FIRST_PLACEHOLDER_ID + position as FieldId)
}

#[cold]
pub(crate) fn find_placeholder(field_id: FieldId) -> Option<&'static Field> {
    let position = field_id.checked_sub(FIRST_PLACEHOLDER_ID)?;
    get_placeholder_schema().fields.get(usize::from(position))
}

impl Schema {
    /// Returns a copy in which every unmapped field outside a disabled object has a placeholder.
    pub fn allow_unmapped_fields(&self) -> Self {
        let mut schema = self.clone();
        for object in schema.objects.values_mut() {
            object.dynamic = Some(Dynamic::True);
        }
        schema
    }

    /// Returns the placeholder of `type_name` for the unmapped field `path`, if a value there would be mapped.
    ///
    /// Elsewhere rows may have values that are not indexed, so an empty result would hide a mistake.
    pub fn choose_placeholder(&self, path: &str, type_name: &str) -> Option<FieldId> {
        let mut dynamic = self.get_root_dynamic();
        for length in path
            .match_indices('.')
            .map(|(length, _)| length)
            .chain([path.len()])
        {
            match self.objects.get(&path[..length]) {
                Some(object) if !object.is_enabled => return None,
                Some(object) => dynamic = object.dynamic.unwrap_or(dynamic),
                None => break,
            }
        }
        let is_dynamic = matches!(dynamic, Dynamic::True | Dynamic::StrictAllowTemplates);
        let is_metadata =
            METADATA_FIELDS.contains(&path) || UNSUPPORTED_METADATA_FIELDS.contains(&path);
        find_placeholder_id(type_name).filter(|_| is_dynamic && !is_metadata)
    }
}
