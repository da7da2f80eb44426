//! Parses the vector queries: approximate `knn`, and exact `script_score` with the `knn_score` script.

use freshdex_core::Result;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::{DEFAULT_RESULT_WINDOW, parse_vector_space};
use freshdex_core::query::Query;
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::value::validate_vector;

use super::query::{Options, QueryParser, expect_single_member, find_field};
use crate::metrics::RequestClass;

fn parse_vector(field: &Field, parameter: &str, value: &JsonValue<'_>) -> Result<Vec<f32>> {
    let components = value.expect_array(parameter)?;
    let mut vector = Vec::with_capacity(components.len());
    for component in components {
        let float = component
            .get_scalar_text()
            .and_then(|text| text.parse().ok());
        vector.push(
            float.ok_or_else(|| component.create_type_error(parameter, "an array of numbers"))?,
        );
    }
    validate_vector(field, vector.iter().copied())?;
    Ok(vector)
}

impl QueryParser<'_> {
    pub(super) fn parse_knn(&mut self, body: &JsonValue<'_>) -> Result<Query> {
        self.raise_class(RequestClass::Vector);
        let (name, body) = expect_single_member(body, "knn")?;
        find_field(self.schema, name)?;
        let (field_id, field) = self.find_searchable_field(name)?;
        let mut options = Options::new("knn", body)?;
        options.take_hints(&["method_parameters", "rescore"]);
        let vector = parse_vector(field, "vector", options.take_required("vector")?)?;
        let neighbor_count = options
            .take_required("k")?
            .expect_integer("k", 1..=DEFAULT_RESULT_WINDOW)?;
        let filter = options
            .take_optional("filter")
            .map(|filter| self.parse_query(filter).map(Box::new))
            .transpose()?;
        options.finish_query(Query::Knn {
            field_id,
            vector,
            neighbor_count,
            filter,
        })
    }

    pub(super) fn parse_knn_score(
        &mut self,
        filter: Query,
        script: &JsonValue<'_>,
    ) -> Result<Query> {
        self.raise_class(RequestClass::ExactVector);
        let mut script = Options::new("script", script)?;
        script.take_default("source", "knn_score")?;
        script.take_default("lang", "knn")?;
        script.take_required("source")?;
        let mut parameters = Options::new("params", script.take_required("params")?)?;
        script.check_all_taken()?;
        let (field_id, field) = find_field(
            self.schema,
            parameters.take_required("field")?.expect_text("field")?,
        )?;
        let space = parse_vector_space(parameters.take_required("space_type")?)?;
        // The script's space, not the mapping's, decides whether a zero vector is valid.
        let mut field = field.clone();
        if let FieldKind::Vector {
            space: field_space, ..
        } = &mut field.kind
        {
            *field_space = space;
        }
        let vector = parse_vector(
            &field,
            "query_value",
            parameters.take_required("query_value")?,
        )?;
        parameters.check_all_taken()?;
        Ok(Query::from_vector_script(field_id, vector, space, filter))
    }
}
