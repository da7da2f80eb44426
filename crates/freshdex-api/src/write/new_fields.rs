//! Collects the fields that the items of a batch add to a dynamic mapping.
//!
//! Later items are validated against a private copy of the schema with the fields of the earlier ones, so that an
//! invalid item adds nothing. Operations that are encoded with that copy are never sent.

use freshdex_core::json::JsonValue;
use freshdex_core::mapping::NewField;
use freshdex_core::{Result, Schema};

use super::batch::SourceError;
use super::{Action, InlineScript};

#[derive(Default)]
pub struct NewFields {
    extended_schema: Option<Box<Schema>>,
    /// One element per item that adds a field.
    pub documents: Vec<Vec<NewField>>,
}

impl NewFields {
    /// Calls `encode` with a schema that maps the fields of `source`.
    #[inline]
    pub(super) fn encode_item(
        &mut self,
        schema: &Schema,
        action: Action,
        source: &str,
        mut encode: impl FnMut(&Schema) -> Result<(), SourceError>,
    ) -> Result<(), SourceError> {
        match encode(self.extended_schema.as_deref().unwrap_or(schema)) {
            Err(SourceError::Item(error)) if error.is_unmapped_field() => {
                self.extend_schema(schema, action, source, &mut encode)
            }
            result => result,
        }
    }

    #[cold]
    fn extend_schema(
        &mut self,
        schema: &Schema,
        action: Action,
        source: &str,
        encode: &mut dyn FnMut(&Schema) -> Result<(), SourceError>,
    ) -> Result<(), SourceError> {
        let schema = self
            .extended_schema
            .get_or_insert_with(|| Box::new(schema.clone()));
        let mut new_fields = Vec::new();
        schema.apply_change(|schema| {
            add_fields(schema, action, source, &mut new_fields)
                .map_err(SourceError::from_invalid_document)?;
            encode(schema)
        })?;
        self.documents.push(new_fields);
        Ok(())
    }
}

fn add_fields(
    schema: &mut Schema,
    action: Action,
    source: &str,
    new_fields: &mut Vec<NewField>,
) -> Result<()> {
    let body = JsonValue::parse_text(source)?;
    if action != Action::Update {
        return schema.add_fields_of(&body, new_fields);
    }
    let flag = body.find_member("doc_as_upsert");
    let is_patch_upserted =
        flag.is_some_and(|flag| flag.expect_boolean("doc_as_upsert") == Ok(true));
    let upsert = body.find_member("upsert").filter(|_| !is_patch_upserted);
    for document in body.find_member("doc").into_iter().chain(upsert) {
        schema.add_fields_of(document, new_fields)?;
    }
    if let Some(Ok(script)) = body.find_member("script").map(InlineScript::parse_value)
        && let Some(json) = script.predict_new_members(schema)
    {
        schema.add_fields_of(&JsonValue::parse_text(&json)?, new_fields)?;
    }
    Ok(())
}
