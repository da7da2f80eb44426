//! `stored_fields` and `docvalue_fields`. Their values are derived from `_source`, as the indexes derive them.
//!
//! Once a mapping has changed, only the columns tell which values an older row has entered, so doc values are read from those.

use std::collections::BTreeMap;

use freshdex_core::date::DateFormat;
use freshdex_core::json::{JsonReader, JsonValue, decode_text};
use freshdex_core::operation::SourceValue;
use freshdex_core::schema::{Field, FieldKind, MemberId};
use freshdex_core::search::{DocValues, Document, SourceFilter};
use freshdex_core::source_filter::{MemberSelection, matches_wildcard};
use freshdex_core::source_values::extract_source_values;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, FieldId, IndexDefinition, Result, Schema};

use super::highlight::Highlighter;
use super::query::{Options, expect_pattern};
use super::script_fields::{ScriptField, compute_script_fields};
use super::sort::write_scalar;
use crate::limits::{MAX_DOC_VALUE_FIELD_COUNT, MAX_PATTERN_COUNT, check_limit};
use crate::response::JsonBuffer;

/// The fields that a request names.
#[derive(Clone, Debug, Default)]
pub struct FieldOptions {
    stored_patterns: Option<Vec<String>>,
    doc_value_patterns: Vec<(String, Form)>,
    /// Whether the request has a `_source` option. Otherwise `stored_fields` disables the source.
    pub mentions_source: bool,
    pub(super) highlighter: Option<Highlighter>,
    pub(super) script_fields: Vec<ScriptField>,
}

#[derive(Clone, Debug)]
enum Form {
    /// In the order of the document.
    Stored,
    /// Sorted, with the `format` of a date.
    DocValues(Option<DateFormat>),
}

/// A metadata field that has doc values.
#[derive(Clone, Debug)]
enum MetadataField {
    Key,
    IndexName(String),
    SequenceNumber,
}

/// The fields of a response.
#[derive(Clone, Debug)]
pub struct FieldSelection {
    /// A field that is only highlighted has no form.
    fields: BTreeMap<FieldId, Vec<Form>>,
    /// By name, with the number of patterns that match it. Each of them repeats the value.
    metadata_fields: Vec<(&'static str, MetadataField, usize)>,
    highlighter: Option<Highlighter>,
    script_fields: Vec<ScriptField>,
    /// [`SourceFilter::doc_value_fields`]
    column_fields: Vec<FieldId>,
    /// The members that the fields take values from.
    member_ids: Vec<MemberId>,
    /// The part of the fetched source that the response shows.
    source_filter: SourceFilter,
}

impl FieldOptions {
    /// Sets `stored_fields` or `docvalue_fields`. A value from a URL is comma-separated.
    pub fn set_option(
        &mut self,
        key: &str,
        value: &JsonValue<'_>,
        is_from_url: bool,
    ) -> Result<()> {
        let mut patterns = Vec::new();
        for mut element in value.list_elements() {
            let mut format = None;
            if key == "docvalue_fields" && matches!(element, JsonValue::Object(_)) {
                let mut options = Options::new("docvalue_fields", element)?;
                element = options.take_required("field")?;
                if let Some(text) = options.take_optional("format") {
                    format = Some(DateFormat::compile_text(text.expect_text("format")?)?);
                }
                options.check_all_taken()?;
            }
            for pattern in
                expect_pattern(element, key)?.split(|character| is_from_url && character == ',')
            {
                patterns.push((pattern.to_owned(), Form::DocValues(format.clone())));
            }
            check_limit("field patterns", patterns.len(), MAX_PATTERN_COUNT)?;
        }
        match key {
            "docvalue_fields" => self.doc_value_patterns.extend(patterns),
            _ => {
                self.stored_patterns =
                    Some(patterns.into_iter().map(|(pattern, _)| pattern).collect())
            }
        }
        Ok(())
    }

    fn has_stored_pattern(&self, expected: &str) -> bool {
        self.stored_patterns
            .iter()
            .flatten()
            .any(|pattern| pattern == expected)
    }

    pub fn names_fields(&self) -> bool {
        self.stored_patterns.is_some()
            || !self.doc_value_patterns.is_empty()
            || self.highlighter.is_some()
            || !self.script_fields.is_empty()
    }

    /// Adds the doc values of the field `name`, if the request names other fields.
    pub fn include_field(&mut self, name: &str) {
        let is_included = self
            .doc_value_patterns
            .iter()
            .any(|(pattern, _)| matches_wildcard(pattern, name));
        if self.names_fields() && !is_included {
            self.doc_value_patterns
                .push((name.to_owned(), Form::DocValues(None)));
        }
    }

    pub fn disables_source(&self) -> bool {
        (self.stored_patterns.is_some() || !self.script_fields.is_empty())
            && !self.mentions_source
            && !self.has_stored_pattern("_source")
    }

    pub fn omits_key(&self) -> bool {
        self.has_stored_pattern("_none_")
    }

    /// Iterates over the `docvalue_fields` that would silently skip a stored-only field.
    pub(super) fn list_field_patterns(&self, schema: &Schema) -> impl Iterator<Item = String> {
        (self.doc_value_patterns.iter())
            .map(|(pattern, _)| pattern)
            .filter(|&pattern| schema.find_field(pattern).is_none())
            .cloned()
    }

    /// Returns the selected fields, if there are any, and makes `filter` fetch their members too.
    pub fn select_fields(
        &self,
        definition: &IndexDefinition,
        filter: &mut SourceFilter,
    ) -> Result<Option<Box<FieldSelection>>> {
        if !self.names_fields() {
            return Ok(None);
        }
        filter.is_disabled |= self.disables_source();
        if self.omits_key() && !filter.is_disabled {
            return Err(Error::invalid_request(
                "[stored_fields] cannot be [_none_] if [_source] is requested",
            ));
        }
        let mut fields = self.match_fields(definition)?;
        for field_id in self.highlighter.iter().flat_map(Highlighter::list_fields) {
            fields.entry(field_id).or_default();
        }
        let metadata_fields = self.match_metadata_fields(definition)?;
        if fields.is_empty() && metadata_fields.is_empty() && self.script_fields.is_empty() {
            return Ok(None);
        }
        let source_filter = filter.clone();
        if !self.script_fields.is_empty() {
            (filter.is_disabled, filter.includes, filter.excludes) = Default::default();
        }
        let includes_all = !filter.is_disabled && filter.includes.is_empty();
        filter.is_disabled &= fields.is_empty();
        if definition.schema.get_version() > 0 {
            filter.doc_value_fields = (fields.iter())
                .filter(|(_, forms)| forms.iter().any(|form| matches!(form, Form::DocValues(_))))
                .map(|(&field_id, _)| field_id)
                .collect();
            for (field_id, field) in (0..).zip(&definition.schema.fields) {
                if field.has_doc_values
                    && (self.script_fields.iter()).any(|script| script.may_read_field(&field.name))
                    && !filter.doc_value_fields.contains(&field_id)
                {
                    filter.doc_value_fields.push(field_id);
                }
            }
        }
        let mut member_ids = Vec::new();
        for (member_id, member) in (0..).zip(&definition.schema.members) {
            if member
                .inputs
                .iter()
                .any(|input| fields.contains_key(&input.field_id))
            {
                member_ids.push(member_id);
                filter
                    .includes
                    .extend((!includes_all).then(|| member.name.clone()));
                if filter.select_member(&member.name) != MemberSelection::Whole {
                    filter.excludes.clear();
                }
            }
        }
        Ok(Some(Box::new(FieldSelection {
            fields,
            metadata_fields,
            highlighter: self.highlighter.clone(),
            script_fields: self.script_fields.clone(),
            column_fields: filter.doc_value_fields.clone(),
            member_ids,
            source_filter,
        })))
    }

    /// A pattern that starts with a wildcard matches only mapped fields.
    fn match_metadata_fields(
        &self,
        definition: &IndexDefinition,
    ) -> Result<Vec<(&'static str, MetadataField, usize)>> {
        let mut fields = Vec::new();
        for name in [
            "_id", "_index", "_seq_no", "_ignored", "_routing", "_source", "_version",
        ] {
            let mut patterns = (self.doc_value_patterns.iter())
                .filter(|(pattern, _)| pattern.starts_with('_') && matches_wildcard(pattern, name));
            let pattern_count = patterns.clone().count();
            if pattern_count == 0 || definition.schema.find_field(name).is_some() {
                continue;
            }
            let create_error = |problem| {
                Error::invalid_request(format!("field [{name}] of [docvalue_fields] {problem}"))
            };
            let field = match name {
                "_id" => MetadataField::Key,
                "_index" => MetadataField::IndexName(definition.name.clone()),
                "_seq_no" => MetadataField::SequenceNumber,
                _ => return Err(create_error("has no doc_values")),
            };
            if patterns.any(|(_, form)| matches!(form, Form::DocValues(Some(_)))) {
                return Err(create_error("does not support [format]"));
            }
            fields.push((name, field, pattern_count));
        }
        let value_count = fields.iter().map(|field| field.2).sum();
        check_limit(
            "fields in [docvalue_fields]",
            value_count,
            MAX_DOC_VALUE_FIELD_COUNT,
        )?;
        Ok(fields)
    }

    fn match_fields(&self, definition: &IndexDefinition) -> Result<BTreeMap<FieldId, Vec<Form>>> {
        let mut stored_patterns = self.stored_patterns.iter().flatten().peekable();
        let mappings = stored_patterns
            .peek()
            .map(|_| JsonValue::parse_text(&definition.mappings_json))
            .transpose()?;
        let mut fields = BTreeMap::<_, Vec<_>>::new();
        let mut doc_value_count = 0;
        for (field_id, field) in (0..)
            .zip(&definition.schema.fields)
            .filter(|(_, field)| !field.is_hidden())
        {
            if stored_patterns
                .clone()
                .any(|pattern| matches_wildcard(pattern, &field.name))
                && mappings
                    .as_ref()
                    .is_some_and(|mappings| is_stored(mappings, &field.name))
            {
                fields.entry(field_id).or_default().push(Form::Stored);
            }
            for (_, form) in self
                .doc_value_patterns
                .iter()
                .filter(|(pattern, _)| matches_wildcard(pattern, &field.name))
            {
                validate_doc_values(field, form)?;
                doc_value_count += 1;
                check_limit(
                    "fields in [docvalue_fields]",
                    doc_value_count,
                    MAX_DOC_VALUE_FIELD_COUNT,
                )?;
                fields.entry(field_id).or_default().push(form.clone());
            }
        }
        // The values of a nested leaf belong to the children, not to the row.
        fields.retain(|&field_id, _| definition.schema.is_visible_in(field_id, None));
        Ok(fields)
    }
}

pub(super) fn is_stored(mappings: &JsonValue<'_>, name: &str) -> bool {
    let flag = find_mapping(mappings, name).and_then(|mapping| mapping.find_member("store"));
    flag.is_some_and(|flag| flag.expect_boolean("store") == Ok(true))
}

/// Finds the mapping of the field `name`. A key of `properties` can have dots.
pub(super) fn find_mapping<'m, 'a>(
    parent: &'m JsonValue<'a>,
    name: &str,
) -> Option<&'m JsonValue<'a>> {
    let children = (parent.find_member("properties")).or(parent.find_member("fields"))?;
    children.find_member(name).or_else(|| {
        (name.match_indices('.')).find_map(|(length, _)| {
            find_mapping(children.find_member(&name[..length])?, &name[length + 1..])
        })
    })
}

fn validate_doc_values(field: &Field, form: &Form) -> Result<()> {
    let problem = match form {
        _ if !field.has_doc_values => "has no doc_values; for text, use a keyword multi-field",
        Form::DocValues(Some(_)) if field.kind != FieldKind::Date => {
            "is not a date, and does not support [format]"
        }
        _ => return Ok(()),
    };
    Err(Error::invalid_request(format!(
        "field [{}] of [docvalue_fields] {problem}",
        field.name
    )))
}

impl FieldSelection {
    /// Appends the `_source` and the `fields` of `document` to an open object.
    pub fn write_members(
        &self,
        output: &mut JsonBuffer,
        schema: &Schema,
        document: &Document,
    ) -> Result<()> {
        if self.fields.is_empty() && self.script_fields.is_empty() {
            output.push_source(&document.source_json);
            self.write_field_values(output, schema, BTreeMap::new(), Some(document), &[]);
            return Ok(());
        }
        let source = output.parse_source(&document.source_json)?;
        output.push_source(&filter_source(&document.source_json, &self.source_filter)?);
        let values = self.extract_values(schema, &source);
        if let Some(highlighter) = &self.highlighter {
            highlighter.write_highlight(output, schema, &values)?;
        }
        let script_values = compute_script_fields(
            &self.script_fields,
            output,
            schema,
            (document, &source),
            &self.column_fields,
        )?;
        self.write_field_values(output, schema, values, Some(document), &script_values);
        Ok(())
    }

    pub fn write_fields(&self, output: &mut JsonBuffer, schema: &Schema, source: &JsonValue<'_>) {
        self.write_field_values(
            output,
            schema,
            self.extract_values(schema, source),
            None,
            &[],
        );
    }

    fn write_field_values(
        &self,
        output: &mut JsonBuffer,
        schema: &Schema,
        mut values: BTreeMap<FieldId, Vec<Scalar>>,
        document: Option<&Document>,
        script_values: &[(&str, Vec<u8>)],
    ) {
        let doc_values = document.and_then(|document| document.doc_values.as_ref());
        let is_derived = |form: &Form| doc_values.is_none() || matches!(form, Form::Stored);
        values.retain(|field_id, _| self.fields[field_id].iter().any(is_derived));
        let mut column_values = BTreeMap::<_, Vec<_>>::new();
        for (field_id, scalar) in doc_values.into_iter().flat_map(DocValues::list_values) {
            // A column may have been read only for a script.
            if self
                .fields
                .get(&field_id)
                .is_none_or(|forms| forms.iter().all(is_derived))
            {
                continue;
            }
            values.entry(field_id).or_default();
            column_values.entry(field_id).or_default().push(scalar);
        }
        if values.is_empty() && self.metadata_fields.is_empty() && script_values.is_empty() {
            return;
        }
        output.push_raw(r#","fields":{"#);
        if let Some(document) = document {
            self.write_metadata_fields(output, document);
        }
        for (name, json) in script_values {
            output
                .push_separator()
                .push_string(name)
                .push_raw(":")
                .push_raw(json);
        }
        for (field_id, mut scalars) in values {
            let field = schema.get_field(field_id);
            output
                .push_separator()
                .push_string(&field.name)
                .push_raw(":[");
            for form in &self.fields[&field_id] {
                let scalars = match is_derived(form) {
                    true => &mut scalars,
                    false => column_values.entry(field_id).or_default(),
                };
                write_values(output, field, form, scalars);
            }
            output.push_raw("]");
        }
        output.push_raw("}");
    }

    fn write_metadata_fields(&self, output: &mut JsonBuffer, document: &Document) {
        for (name, field, pattern_count) in &self.metadata_fields {
            output.push_separator().push_string(name).push_raw(":[");
            for _ in 0..*pattern_count {
                output.push_separator();
                match field {
                    MetadataField::Key => output.push_string(&document.key),
                    MetadataField::IndexName(name) => output.push_string(name),
                    MetadataField::SequenceNumber => output.push_integer(document.sequence_number),
                };
            }
            output.push_raw("]");
        }
    }

    fn extract_values(
        &self,
        schema: &Schema,
        source: &JsonValue<'_>,
    ) -> BTreeMap<FieldId, Vec<Scalar>> {
        extract_source_values(
            schema,
            &self.member_ids,
            |field_id| self.fields.contains_key(&field_id),
            source,
        )
    }
}

pub(super) fn sort_doc_values(scalars: &mut Vec<Scalar>) {
    scalars.sort_by(|left, right| left.partial_cmp(right).expect("indexed values are finite"));
    scalars.dedup_by(|left, right| left == right && matches!(left, Scalar::String(_)));
}

fn write_values(output: &mut JsonBuffer, field: &Field, form: &Form, scalars: &mut Vec<Scalar>) {
    let mut date_format = field.get_date_format();
    if let Form::DocValues(format) = form {
        date_format = format.as_ref().unwrap_or(date_format);
        sort_doc_values(scalars);
    }
    for scalar in &*scalars {
        if output.is_budget_exceeded() {
            return;
        }
        output.push_separator();
        match (scalar, field.kind, form) {
            (&Scalar::Integer(millis), FieldKind::Date, _) => {
                output.push_string(&date_format.format_millis(millis))
            }
            (&Scalar::Integer(flag), FieldKind::Boolean, _) => {
                output.push_raw((flag != 0).to_string())
            }
            (&Scalar::Float(float), FieldKind::Float, Form::Stored) => {
                output.push_f32(float as f32)
            }
            _ => write_scalar(output, field.kind, scalar),
        };
    }
}

/// Returns the JSON text of the part of `source_json` that `filter` keeps. It is empty if that is disabled.
pub fn filter_source(source_json: &[u8], filter: &SourceFilter) -> Result<Vec<u8>> {
    if filter.is_disabled {
        return Ok(Vec::new());
    }
    let mut filtered = vec![b'{'];
    JsonReader::new(decode_text(source_json)?).read_object(|reader, name| {
        let value = SourceValue::Json(reader.read_value_text()?);
        filter.write_member(&mut filtered, &name, filter.select_member(&name), value)
    })?;
    filtered.push(b'}');
    Ok(filtered)
}
