//! Predicts the members that a script sets, so that a gateway can map new fields before the script is logged.
//!
//! Every statement runs once, whatever its conditions, on a row that has a sample value in each mapped field.

use bumpalo::Bump;
use freshdex_core::Schema;
use freshdex_core::json::JsonValue;
use freshdex_core::operation::{SemanticsVersion, SourceValue};
use freshdex_core::schema::{FieldKind, Member};

use crate::value::Value;
use crate::{Interpreter, RowMetadata, Script};

/// A noncharacter. A key that contains it is computed from the row, and so cannot be predicted.
const SAMPLE_TEXT: &str = "\u{fdd0}";
/// A prediction can run on a thread that serves connections, so its work is proportional to the size of the request.
const WORK_PER_INPUT_BYTE: usize = 64;
const MIN_WORK_BYTES: usize = 64 << 10;

impl Script {
    fn names_only_leaves(&self, schema: &Schema) -> bool {
        let is_leaf = |member: &Member| member.inputs.iter().any(|input| input.path.is_empty());
        !self.has_computed_members
            && self
                .member_names
                .iter()
                .all(|name| find_member(schema, name).is_some_and(is_leaf))
    }

    /// Returns the only members that the script reads, if each of its valid effects is a patch.
    pub fn list_patched_members(&self, schema: &Schema) -> Option<Vec<String>> {
        (self.names_only_leaves(schema) && !self.calls_remove)
            .then(|| self.member_names.iter().cloned().collect())
    }

    /// Returns a JSON object with a value of the expected type for each member that the script may set. It is `None` if
    /// the script names only mapped fields that are not objects.
    pub fn predict_members(&self, schema: &Schema, params_json: &str) -> Option<String> {
        if self.names_only_leaves(schema) {
            return None;
        }
        let arena = Bump::new();
        let mut read_sample = |name| {
            let sample = create_sample(schema, find_member(schema, name)?);
            Some(SourceValue::Json(arena.alloc_str(&sample.to_string())))
        };
        let row = RowMetadata {
            key: SAMPLE_TEXT,
            document_version: Some(1),
        };
        let mut interpreter = Interpreter::new(
            self.create_call(params_json, 1),
            schema,
            SemanticsVersion::CURRENT,
            &arena,
        );
        let mut run = interpreter.start_run(row, &mut read_sample).ok()?;
        run.is_prediction = true;
        let code_bytes: usize = self.statements.iter().map(Vec::len).sum();
        run.heap
            .limit_work(MIN_WORK_BYTES + WORK_PER_INPUT_BYTE * (code_bytes + params_json.len()));
        for code in &self.statements {
            // A statement can fail because its condition is false for the sample.
            run.execute_code(code).ok();
        }
        run.assign_source(Value::Source).ok()?;
        let effect = run.create_effect().ok()?;
        let mut members = JsonValue::parse_text(str::from_utf8(&effect.members_json).ok()?).ok()?;
        retain_unmapped_keys(schema, &mut members, "");
        Some(members.to_string())
    }
}

fn find_member<'a>(schema: &'a Schema, name: &str) -> Option<&'a Member> {
    Some(&schema.members[usize::from(schema.find_member(name)?)])
}

fn create_sample<'a>(schema: &Schema, member: &'a Member) -> JsonValue<'a> {
    let mut sample = JsonValue::Object(Vec::new());
    // A leaf precedes its multi-fields and its `copy_to` targets.
    for input in member.inputs.iter().rev() {
        let leaf = match schema.get_field(input.field_id).kind {
            FieldKind::Keyword { .. } | FieldKind::Text { .. } => {
                JsonValue::String(SAMPLE_TEXT.into())
            }
            FieldKind::Integer | FieldKind::Long => JsonValue::Number("1"),
            FieldKind::Float | FieldKind::Double | FieldKind::ScaledFloat { .. } => {
                JsonValue::Number("1.0")
            }
            FieldKind::Boolean => JsonValue::Boolean(true),
            FieldKind::Date => JsonValue::String("1970-01-01".into()),
            FieldKind::Vector { .. } => JsonValue::Array(vec![JsonValue::Number("1.0")]),
        };
        let nest_value = |value, key: &'a String| JsonValue::Object(vec![(key.into(), value)]);
        sample.merge_patch(input.path.iter().rfold(leaf, nest_value));
    }
    sample
}

/// Removes the mapped fields, whose samples need not be valid values, and the keys that are computed from samples.
fn retain_unmapped_keys(schema: &Schema, value: &mut JsonValue<'_>, prefix: &str) {
    match value {
        JsonValue::Object(members) => members.retain_mut(|(key, value)| {
            let path = format!("{prefix}{key}");
            let is_kept = !key.contains(SAMPLE_TEXT) && schema.find_field(&path).is_none();
            if is_kept {
                retain_unmapped_keys(schema, value, &(path + "."));
            }
            is_kept
        }),
        JsonValue::Array(elements) => {
            for element in elements {
                retain_unmapped_keys(schema, element, prefix);
            }
        }
        _ => {}
    }
}
