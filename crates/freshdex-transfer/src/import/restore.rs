//! Chooses the definition with which an export is restored.

use std::sync::Arc;

use anyhow::Result;
use freshdex_core::Schema;
use freshdex_core::json::{JsonReader, JsonValue, decode_text};
use freshdex_core::operation::{SemanticsVersion, SourceValue};
use freshdex_core::value::extract_fitting_values;
use futures::TryStreamExt;

use super::input::{Chunk, InputFile};
use super::row::decode_chunk;
use super::run_jobs;
use crate::export_format::{ExportMetadata, KEY_COLUMN};

/// Returns the body of `PUT /{index}`. Its date formats are extended only if a row needs that.
pub async fn choose_restored_index(
    file: &Arc<InputFile>,
    export: &ExportMetadata,
) -> Result<String> {
    let schema = export.index.parse_schema()?;
    if export.has_lenient_dates
        && schema
            .fields
            .iter()
            .any(|field| field.date_format.is_some())
    {
        let extended_index = export.index.extend_date_formats()?;
        let schemas = Arc::new([schema, extended_index.parse_schema()?]);
        let jobs = file.read_chunks().map(move |chunk| {
            let schemas = schemas.clone();
            move || needs_extended_schema(&chunk?, &schemas)
        });
        if run_jobs(jobs).try_any(std::future::ready).await? {
            eprintln!(
                "warning: some dates are not in the [format] of their field, so the formats also get the default forms"
            );
            return Ok(serde_json::to_string(&extended_index)?);
        }
    }
    Ok(serde_json::to_string(&export.index)?)
}

fn needs_extended_schema(chunk: &Chunk, schemas: &[Schema; 2]) -> Result<bool> {
    let mut is_needed = false;
    decode_chunk(chunk, Some(KEY_COLUMN), None, |_, row| {
        // An invalid row is reported when it is imported.
        let Ok(row) = row else { return };
        let mut document = Vec::new();
        row.write_document(&mut document);
        is_needed |= has_extended_date(&document, schemas).unwrap_or(false);
    })?;
    Ok(is_needed)
}

/// Returns whether only `extended_schema` indexes some value of `document`, whose other values need not fit either schema.
fn has_extended_date(document: &[u8], [schema, extended_schema]: &[Schema; 2]) -> Result<bool> {
    let mut is_found = false;
    JsonReader::new(decode_text(document)?).read_object(|reader, name| -> Result<()> {
        let start = reader.clone();
        JsonValue::read_value(reader)?;
        let Some(member_id) = schema.find_member(&name) else {
            return Ok(());
        };
        let mut inputs = schema.members[usize::from(member_id)].inputs.iter();
        if inputs.any(|input| schema.get_field(input.field_id).date_format.is_some()) {
            let value = SourceValue::Json(reader.get_text_since(&start));
            let value_count =
                extract_fitting_values(schema, member_id, value, SemanticsVersion::CURRENT)?.len();
            let extended_count = extract_fitting_values(
                extended_schema,
                member_id,
                value,
                SemanticsVersion::CURRENT,
            )?
            .len();
            is_found |= extended_count > value_count;
        }
        Ok(())
    })?;
    Ok(is_found)
}
