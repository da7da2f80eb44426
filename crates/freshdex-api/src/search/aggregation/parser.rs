//! The parameters that several aggregation types have.

use freshdex_core::aggregation::{
    Aggregation, AggregationKind, Computation, Computed, ValueSource,
};
use freshdex_core::date::DateFormat;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::schema::placeholder::find_placeholder_id;
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::value::Scalar;
use freshdex_core::{FieldId, Result};
use freshdex_script::ScriptKind;

use super::path::{BucketPath, SortCriterion};
use super::response::AggregationFormats;
use super::value_format::ValueFormat;
use super::{Definition, TreeParser};
use crate::limits::{MAX_NAME_BYTES, MAX_SORT_KEY_COUNT, check_limit};
use crate::search::geo_query::find_point_column;
use crate::search::operand::OperandParser;
use crate::search::query::{Options, expect_single_member};
use crate::search::sort::{find_column, parse_is_descending};

/// The placeholder of each `value_type`.
const VALUE_TYPES: [(&str, &str); 11] = [
    ("string", "keyword"),
    ("long", "long"),
    ("integer", "long"),
    ("short", "long"),
    ("byte", "long"),
    ("double", "double"),
    ("float", "double"),
    ("number", "double"),
    ("numeric", "double"),
    ("date", "date"),
    ("boolean", "boolean"),
];

/// Parses one aggregation.
pub(super) struct AggregationParser<'p, 't, 'a> {
    pub tree: &'p mut TreeParser<'t, 'a>,
    pub definition: Definition<'p>,
    /// In brackets.
    type_name: &'static str,
    /// The members of the definition's parameters.
    pub options: Options<'p, 'p>,
    pub source: Option<ValueSource>,
    /// Replaces the field of `source`, which is then a placeholder.
    pub computation: Option<Computation>,
    is_keyed: bool,
    children: Option<(Vec<Aggregation>, AggregationFormats)>,
}

/// The field of an aggregation.
pub(super) struct Source<'a> {
    pub field: &'a Field,
    pub format: ValueFormat,
}

impl<'p, 't, 'a> AggregationParser<'p, 't, 'a> {
    pub fn new(
        tree: &'p mut TreeParser<'t, 'a>,
        definition: Definition<'p>,
        type_name: &'static str,
    ) -> Result<Self> {
        Ok(Self {
            tree,
            definition,
            type_name,
            options: Options::new(definition.type_name, definition.parameters)?,
            source: None,
            computation: None,
            is_keyed: false,
            children: None,
        })
    }

    /// Refuses the parameters that were not taken, and parses the children unless that has happened.
    pub fn finish_aggregation(
        mut self,
        kind: AggregationKind,
    ) -> Result<(Aggregation, AggregationFormats)> {
        if !self.is_keyed {
            self.options.take_default("keyed", "false")?;
        }
        self.options.check_all_taken()?;
        self.parse_children()?;
        let (children, formats) = self.children.unwrap_or_default();
        let aggregation = Aggregation {
            name: self.definition.name.to_owned(),
            source: self.source,
            kind: match self.computation {
                Some(computation) => {
                    AggregationKind::Computed(Box::new(Computed { computation, kind }))
                }
                None => kind,
            },
            children,
        };
        Ok((aggregation, formats))
    }

    /// Only the first call parses.
    pub fn parse_children(&mut self) -> Result<&mut AggregationFormats> {
        if let Some(level) = self.definition.children.take() {
            self.tree.ancestor_types.push(self.type_name);
            self.children = Some(self.tree.parse_level(level)?);
            self.tree.ancestor_types.pop();
        }
        Ok(&mut self.children.get_or_insert_default().1)
    }

    pub fn require_version_4(&mut self, feature: &'static str) {
        self.tree.queries.version_4_feature = Some(feature);
    }

    /// Makes `computation` the source, with values of `type_name`. Returns their placeholder.
    pub fn set_computation(
        &mut self,
        computation: Computation,
        type_name: &str,
    ) -> (FieldId, &'a Field) {
        let field_id =
            find_placeholder_id(type_name).expect("each computed type has a placeholder");
        (self.source, self.computation) = (Some(field_id.into()), Some(computation));
        (field_id, self.tree.queries.schema.get_field(field_id))
    }

    /// Takes `field`, or `script` with its `value_type`. An unmapped field and a script have `default_type`.
    pub fn take_field(&mut self, default_type: &str) -> Result<(FieldId, &'a Field)> {
        let schema = self.tree.queries.schema;
        let Some(script) = self.options.take_optional("script") else {
            let name = self.options.take_required("field")?.expect_text("field")?;
            return find_column(schema, name, default_type);
        };
        let input = self
            .options
            .take_text("field")?
            .map(|name| find_column(schema, name, "double"))
            .transpose()?;
        let (script_kind, default_type) = match input {
            None => (ScriptKind::ScoredRow, default_type),
            Some((_, field)) if !field.kind.is_number() => {
                return Err(self.definition.create_error(
                    "takes [script] with a [field] only if that is numeric; read doc[...] instead",
                ));
            }
            Some((_, field)) if field.kind == FieldKind::Date => (ScriptKind::Aggregation, "date"),
            Some(_) => (ScriptKind::Aggregation, "double"),
        };
        let type_name = self
            .options
            .take_choice("value_type", &VALUE_TYPES)?
            .unwrap_or(default_type);
        let computation = Computation::Script {
            script: self.tree.queries.parse_search_script(script, script_kind)?,
            input_field_id: input.map(|(field_id, _)| field_id),
        };
        Ok(self.set_computation(computation, type_name))
    }

    /// Like [`Self::take_source`], for an aggregation that only counts values, and so can read points too.
    pub fn take_counted_source(&mut self) -> Result<()> {
        let schema = self.tree.queries.schema;
        match self.options.take_text("field")? {
            Some(name) if let Ok(field_id) = find_point_column(schema, name) => {
                self.source = Some(field_id.into())
            }
            _ => drop(self.take_source("keyword")?),
        }
        Ok(())
    }

    pub fn get_source_field_id(&self) -> FieldId {
        self.source.as_ref().expect("the source was taken").field_id
    }

    /// Returns the parser of the values of `source` in the request.
    pub fn create_operand_parser<'s>(&self, source: &'s Source<'a>) -> OperandParser<'s>
    where
        'a: 's,
    {
        let mut operands = OperandParser::new(source.field, self.tree.queries.clock);
        source.format.configure_parser(&mut operands.dates);
        operands
    }

    /// Takes `field`, `missing`, and the `format` of a date.
    pub fn take_source(&mut self, unmapped_type: &str) -> Result<Source<'a>> {
        self.take_source_in_time_zone(unmapped_type, None)
    }

    /// Like [`Self::take_source`], with the name of the time zone of dates.
    pub fn take_source_in_time_zone(
        &mut self,
        unmapped_type: &str,
        time_zone: Option<&str>,
    ) -> Result<Source<'a>> {
        if unmapped_type == "keyword"
            && let Some(source) = self.take_index_name_source()?
        {
            return Ok(source);
        }
        let (mut field_id, mut field) = self.take_field(unmapped_type)?;
        if let Some(missing) = self.options.take_optional("missing")
            && self.definition.type_name != "missing"
            && self.would_round_number(field, missing)
        {
            (field_id, field) = self.set_computation(Computation::Double { field_id }, "double");
        }
        let mut date_format = None;
        if field.kind == FieldKind::Date
            && let Some(text) = self.options.take_text("format")?
        {
            self.require_version_4("[format]");
            date_format = Some(DateFormat::compile_text(text)?);
        }
        let format = ValueFormat::new(field, date_format, time_zone)?;
        let source = Source { field, format };
        let operands = self.create_operand_parser(&source);
        let parse_missing = |value: &JsonValue<'_>| {
            check_limit(
                "bytes in [missing]",
                value.expect_text("missing")?.len(),
                MAX_NAME_BYTES,
            )?;
            let missing = operands.parse_indexed_value(value)?;
            missing.ok_or_else(|| value.create_type_error("missing", "a value of the field's type"))
        };
        let missing = self
            .options
            .take_optional("missing")
            .map(parse_missing)
            .transpose()?;
        self.source = Some(ValueSource { field_id, missing });
        Ok(source)
    }

    /// Returns whether `field` has a coarser precision than a `float`, and lacks the number `value`.
    fn would_round_number(&self, field: &Field, value: &JsonValue<'_>) -> bool {
        let operands = OperandParser::new(field, self.tree.queries.clock);
        let indexed_number = match (operands.parse_indexed_value(value), field.kind) {
            (Ok(Some(Scalar::Integer(scaled))), FieldKind::ScaledFloat { scaling_factor }) => {
                scaled as f64 / scaling_factor
            }
            (Ok(Some(Scalar::Float(float))), _) if field.get_options().is_half_float => float,
            _ => return false,
        };
        value
            .expect_float("missing")
            .is_ok_and(|number| number != indexed_number)
    }

    /// Takes `field: _index`: a field without values, whose `missing` is the name of the index.
    fn take_index_name_source(&mut self) -> Result<Option<Source<'a>>> {
        let queries = &self.tree.queries;
        let definition = queries.scope.and_then(|scope| scope.definition.as_ref());
        let (Some("_index"), Some(definition), Some(field_id)) = (
            self.options.take_text("field")?,
            definition,
            find_placeholder_id("keyword"),
        ) else {
            return Ok(None);
        };
        let field = queries.schema.get_field(field_id);
        let missing = Some(Scalar::String(definition.name.clone()));
        self.source = Some(ValueSource { field_id, missing });
        let format = ValueFormat::new(field, None, None)?;
        Ok(Some(Source { field, format }))
    }

    pub fn take_numeric_source(&mut self) -> Result<Source<'a>> {
        let source = self.take_source("double")?;
        self.check_numeric_field(source.field).map(|()| source)
    }

    pub fn check_numeric_field(&self, field: &Field) -> Result<()> {
        if !field.kind.is_number() {
            let description = format!("keyword field {}", field.name);
            return Err(create_unsupported_error(
                &description,
                self.definition.type_name,
            ));
        }
        Ok(())
    }

    pub fn take_minimum_row_count(&mut self, default: u64) -> Result<u64> {
        let value = self.options.take_optional("min_doc_count");
        value.map_or(Ok(default), |value| {
            value.expect_integer("min_doc_count", 0..=i64::MAX as u64)
        })
    }

    pub fn take_keyed(&mut self, default: bool) -> Result<bool> {
        self.is_keyed = self.options.take_flag("keyed")?.unwrap_or(default);
        if self.is_keyed && !default {
            self.require_version_4("[keyed]");
        }
        Ok(self.is_keyed)
    }

    /// Takes `order`, up to its first criterion by key.
    pub fn take_order(&mut self) -> Result<Vec<SortCriterion>> {
        let elements = self
            .options
            .take_optional("order")
            .map_or(&[][..], JsonValue::list_elements);
        check_limit("criteria of [order]", elements.len(), MAX_SORT_KEY_COUNT)?;
        let mut criteria = Vec::new();
        for element in elements {
            let (text, direction) = expect_single_member(element, "order")?;
            let path = BucketPath::parse_order(self.parse_children()?, text)?;
            let is_key = matches!(path, BucketPath::Key);
            criteria.push(SortCriterion {
                path,
                is_descending: parse_is_descending(direction)?,
            });
            if is_key {
                break;
            }
        }
        Ok(criteria)
    }
}
