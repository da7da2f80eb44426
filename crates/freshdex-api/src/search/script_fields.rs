//! `script_fields`. The gateway runs them on the whole `_source` of each hit, while it writes the response.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::json::JsonValue;
use freshdex_core::schema::VectorSpace;
use freshdex_core::script::SearchScript;
use freshdex_core::search::Document;
use freshdex_core::source_values::extract_source_values;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, FieldId, Result, RowId, Schema};
use freshdex_script::{RowSource, ScriptKind, ScriptRunner, ScriptValue, convert_script_error};

use super::query::{Options, QueryParser};
use crate::limits::check_limit;
use crate::response::JsonBuffer;

/// OpenSearch's `index.max_script_fields`.
const MAX_SCRIPT_FIELD_COUNT: usize = 32;
/// The work between two checks of the deadline.
const CHECK_INTERVAL_BYTES: usize = 64 << 10;

#[derive(Clone, Debug)]
pub(super) struct ScriptField {
    name: String,
    script: Arc<SearchScript>,
    ignores_failure: bool,
}

impl QueryParser<'_> {
    pub(super) fn parse_script_fields(&mut self, body: &JsonValue<'_>) -> Result<Vec<ScriptField>> {
        let mut fields = Vec::new();
        for (name, body) in body.expect_object("script_fields")? {
            check_limit("[script_fields]", fields.len() + 1, MAX_SCRIPT_FIELD_COUNT)?;
            let mut options = Options::new("script_fields", body)?;
            fields.push(ScriptField {
                name: name.to_owned(),
                script: self
                    .parse_search_script(options.take_required("script")?, ScriptKind::Row)?,
                ignores_failure: (options.take_optional("ignore_failure"))
                    .map_or(Ok(false), |flag| flag.expect_boolean("ignore_failure"))?,
            });
            options.check_all_taken()?;
        }
        Ok(fields)
    }
}

impl ScriptField {
    /// Returns whether the script's text or parameters have `field_name`.
    pub fn may_read_field(&self, field_name: &str) -> bool {
        [&self.script.code, self.script.params_json.as_bytes()]
            .iter()
            .any(|bytes| memchr::memmem::find(bytes, field_name.as_bytes()).is_some())
    }
}

/// One hit as the only row of a script.
struct HitSource<'a> {
    schema: &'a Schema,
    document: &'a Document,
    source: &'a JsonValue<'a>,
    /// The fields of [`Document::doc_values`].
    column_fields: &'a [FieldId],
    values: RefCell<BTreeMap<FieldId, Vec<Scalar>>>,
    output: &'a JsonBuffer,
    unchecked_work_bytes: Cell<usize>,
}

/// Returns each field's name and JSON array. `column_fields` are those of [`Document::doc_values`].
pub(super) fn compute_script_fields<'f>(
    fields: &'f [ScriptField],
    output: &JsonBuffer,
    schema: &Schema,
    (document, source): (&Document, &JsonValue<'_>),
    column_fields: &[FieldId],
) -> Result<Vec<(&'f str, Vec<u8>)>> {
    let hit = HitSource {
        schema,
        document,
        source,
        column_fields,
        values: RefCell::default(),
        output,
        unchecked_work_bytes: Cell::new(0),
    };
    let mut results = Vec::with_capacity(fields.len());
    for field in fields {
        output.check_budget()?;
        ScriptRunner::new(field.script.clone()).run_on_rows(&hit, &[0], &[], |_, result| {
            let mut json = Vec::new();
            match result
                .map_err(Clone::clone)
                .and_then(|result| result.write_array(&mut json))
            {
                Ok(()) if json == b"[]" => {}
                Ok(()) => results.push((field.name.as_str(), json)),
                Err(_) if field.ignores_failure => {}
                Err(error) => {
                    let phase = format!(
                        "of field [{:.300}] has failed on document [{}]",
                        field.name, document.key
                    );
                    return Err(convert_script_error(&phase, &error));
                }
            }
            Ok(())
        })?;
    }
    Ok(results)
}

impl HitSource<'_> {
    fn extract_values(&self, field_id: FieldId) -> Vec<Scalar> {
        let mut values = match &self.document.doc_values {
            _ if !self.schema.is_visible_in(field_id, None) => Vec::new(),
            Some(columns) if self.column_fields.contains(&field_id) => (columns
                .list_values()
                .filter_map(|(id, value)| (id == field_id).then_some(value)))
            .collect(),
            _ => {
                let members = (0..).zip(&self.schema.members);
                let member_ids: Vec<_> = members
                    .filter(|(_, member)| {
                        member.inputs.iter().any(|input| input.field_id == field_id)
                    })
                    .map(|(member_id, _)| member_id)
                    .collect();
                let mut values = extract_source_values(
                    self.schema,
                    &member_ids,
                    |id| id == field_id,
                    self.source,
                );
                values.remove(&field_id).unwrap_or_default()
            }
        };
        super::fields::sort_doc_values(&mut values);
        values
    }
}

fn create_vector_error() -> Error {
    Error::invalid_request("[script_fields] can read a knn_vector field only from [params._source]")
}

impl RowSource for HitSource<'_> {
    fn get_schema(&self) -> &Schema {
        self.schema
    }

    fn report_work(&self, work_bytes: usize) -> Result<()> {
        let total_bytes = self.unchecked_work_bytes.take() + work_bytes;
        if total_bytes >= CHECK_INTERVAL_BYTES {
            return self.output.check_budget();
        }
        self.unchecked_work_bytes.set(total_bytes);
        Ok(())
    }

    fn read_key(&self, _: RowId) -> &str {
        &self.document.key
    }

    fn read_source(&self, _: RowId) -> Result<String> {
        Ok(String::from_utf8_lossy(&self.document.source_json).into_owned())
    }

    fn visit_values(
        &self,
        field_id: FieldId,
        _: RowId,
        visit: &mut dyn FnMut(ScriptValue<'_>),
    ) -> Result<()> {
        let mut values = self.values.borrow_mut();
        for value in values
            .entry(field_id)
            .or_insert_with(|| self.extract_values(field_id))
        {
            visit(match value {
                Scalar::Integer(integer) => ScriptValue::Integer(*integer),
                Scalar::Float(float) => ScriptValue::Float(*float),
                Scalar::String(text) => ScriptValue::String(text),
            });
        }
        Ok(())
    }

    fn compare_vectors(
        &self,
        _: FieldId,
        _: VectorSpace,
        _: &[f32],
        _: &[RowId],
    ) -> Result<Vec<f64>> {
        Err(create_vector_error())
    }

    fn has_vector(&self, _: FieldId, _: RowId) -> Result<bool> {
        Err(create_vector_error())
    }
}
