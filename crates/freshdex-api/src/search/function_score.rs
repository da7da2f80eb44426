//! Parses `function_score` and `min_score`.

use freshdex_core::date::Rounding;
use freshdex_core::geo::GeoPoint;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::parse_duration;
use freshdex_core::query::Query;
use freshdex_core::query::function_score::{
    Decay, DecayCurve, FieldFunction, FunctionScore, Modifier, ScoreFunction, ScoreMode,
    ValueFactor,
};
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::search::ValueMode;
use freshdex_core::{Error, FieldId, Result};
use freshdex_script::ScriptKind;

use super::geo_query::find_point_column;
use super::operand::OperandParser;
use super::query::{Options, QueryParser};
use super::sort::{VALUE_MODES, find_column};

const DECAY_CURVES: [(&str, DecayCurve); 3] = [
    ("gauss", DecayCurve::Gauss),
    ("exp", DecayCurve::Exponential),
    ("linear", DecayCurve::Linear),
];

const MODIFIERS: [(&str, Modifier); 10] = [
    ("none", Modifier::None),
    ("log", Modifier::Log10 { addend: 0 }),
    ("log1p", Modifier::Log10 { addend: 1 }),
    ("log2p", Modifier::Log10 { addend: 2 }),
    ("ln", Modifier::Ln { addend: 0 }),
    ("ln1p", Modifier::Ln { addend: 1 }),
    ("ln2p", Modifier::Ln { addend: 2 }),
    ("square", Modifier::Square),
    ("sqrt", Modifier::SquareRoot),
    ("reciprocal", Modifier::Reciprocal),
];

/// Restricts `query` to the matches that reach `min_score`. No score is negative.
pub(super) fn apply_min_score(query: Query, min_score: f32) -> Query {
    if min_score > 0.0 {
        Query::MinScore {
            query: Box::new(query),
            min_score,
        }
    } else {
        query
    }
}

/// Takes `score_mode` or `boost_mode`, which differ in their name for [`ScoreMode::First`].
fn take_mode(options: &mut Options<'_, '_>, key: &str, first_name: &str) -> Result<ScoreMode> {
    let modes = [
        ("multiply", ScoreMode::Multiply),
        ("sum", ScoreMode::Sum),
        ("avg", ScoreMode::Average),
        (first_name, ScoreMode::First),
        ("min", ScoreMode::Min),
        ("max", ScoreMode::Max),
    ];
    Ok(options
        .take_choice(key, &modes)?
        .unwrap_or(ScoreMode::Multiply))
}

fn take_nonnegative(options: &mut Options<'_, '_>, key: &str) -> Result<Option<f32>> {
    match options.take_float(key)? {
        Some(number) if number < 0.0 => Err(Error::invalid_request(format!(
            "[{key}] must not be negative, found [{number}]"
        ))),
        number => Ok(number.map(|number| (number as f32).min(f32::MAX))),
    }
}

impl<'a> QueryParser<'a> {
    pub(super) fn parse_function_score(&mut self, mut options: Options<'_, '_>) -> Result<Query> {
        let mut query = self.parse_optional_query(options.take_optional("query"))?;
        let mut functions = Vec::from_iter(self.take_function(&mut options)?);
        let mut filters = vec![Query::MatchAll; functions.len()];
        if let Some(elements) = options.take_optional("functions") {
            if !functions.is_empty() {
                return Err(Error::invalid_request(
                    "[function_score] takes either [functions] or a single function",
                ));
            }
            for element in elements.expect_array("functions")? {
                self.count_clauses(1)?;
                let mut entry = Options::new("functions", element)?;
                // OpenSearch also takes an array of one query, which Searchkick sends.
                let filter =
                    entry
                        .take_optional("filter")
                        .map(|filter| match filter.list_elements() {
                            [query] => query,
                            _ => filter,
                        });
                let inner_hit_count = self.inner_hits.len();
                filters.push(self.parse_optional_query(filter)?);
                self.inner_hits.truncate(inner_hit_count);
                let function = self.take_function(&mut entry)?;
                entry.check_all_taken()?;
                functions.push(function.ok_or_else(|| {
                    element.create_type_error("functions", "objects with a function or a [weight]")
                })?);
            }
        }
        let mut score_mode = take_mode(&mut options, "score_mode", "first")?;
        let boost_mode = take_mode(&mut options, "boost_mode", "replace")?;
        let max_boost = take_nonnegative(&mut options, "max_boost")?.unwrap_or(f32::MAX);
        // As in OpenSearch, so the weight of a single function counts in an average too.
        if filters == [Query::MatchAll] {
            score_mode = ScoreMode::First;
        }
        if !functions.is_empty() {
            query = Query::FunctionScore(FunctionScore {
                query: Box::new(query),
                functions,
                filters,
                score_mode,
                boost_mode,
                max_boost,
            });
        }
        let min_score = options.take_float("min_score")?.unwrap_or(0.0);
        options.finish_query(apply_min_score(query, min_score as f32))
    }

    fn parse_optional_query(&mut self, query: Option<&JsonValue<'_>>) -> Result<Query> {
        query.map_or(Ok(Query::MatchAll), |query| self.parse_query(query))
    }

    fn take_function(&mut self, options: &mut Options<'_, '_>) -> Result<Option<ScoreFunction>> {
        let mut functions = Vec::new();
        if let Some(body) = options.take_optional("field_value_factor") {
            functions.push(self.parse_value_factor(body)?);
        }
        if let Some(body) = options.take_optional("script_score") {
            let mut options = Options::new("script_score", body)?;
            let script =
                self.parse_search_script(options.take_required("script")?, ScriptKind::ScoredRow)?;
            options.check_all_taken()?;
            functions.push((FieldId::MAX, FieldFunction::Script(script)));
        }
        for (name, curve) in DECAY_CURVES {
            if let Some(body) = options.take_optional(name) {
                functions.push(self.parse_decay(name, curve, body)?);
            }
        }
        if functions.len() > 1 {
            return Err(Error::invalid_request(
                "[function_score] takes one function per element of [functions]",
            ));
        }
        let weight = take_nonnegative(options, "weight")?;
        Ok(
            (weight.is_some() || !functions.is_empty()).then(|| ScoreFunction {
                weight: weight.unwrap_or(1.0),
                field_function: functions.pop(),
            }),
        )
    }

    fn find_numeric_column(&self, function_name: &str, name: &str) -> Result<(FieldId, &'a Field)> {
        let (field_id, field) = find_column(self.schema, name, "double")?;
        if !field.kind.is_number() {
            return Err(Error::invalid_request(format!(
                "[{function_name}] needs a number or a date, but [{name}] is a keyword or ip field"
            )));
        }
        Ok((field_id, field))
    }

    fn parse_value_factor(&self, body: &JsonValue<'_>) -> Result<(FieldId, FieldFunction)> {
        let mut options = Options::new("field_value_factor", body)?;
        let name = options.take_required("field")?.expect_text("field")?;
        let (field_id, _) = self.find_numeric_column("field_value_factor", name)?;
        let function = ValueFactor {
            factor: options.take_float("factor")?.unwrap_or(1.0) as f32,
            modifier: options
                .take_choice("modifier", &MODIFIERS)?
                .unwrap_or(Modifier::None),
            missing: options.take_float("missing")?,
        };
        options.check_all_taken()?;
        Ok((field_id, FieldFunction::ValueFactor(function)))
    }

    fn parse_decay(
        &self,
        function_name: &str,
        curve: DecayCurve,
        body: &JsonValue<'_>,
    ) -> Result<(FieldId, FieldFunction)> {
        let mut outer_options = Options::new(function_name, body)?;
        let mode = outer_options
            .take_choice("multi_value_mode", &VALUE_MODES)?
            .unwrap_or(ValueMode::Min);
        let field_member = body
            .expect_object(function_name)?
            .find(|(key, _)| *key != "multi_value_mode");
        let (name, _) = field_member
            .ok_or_else(|| body.create_type_error(function_name, "an object with a field"))?;
        let is_point = self.schema.has_point_field(name);
        let field_id = match is_point {
            true => find_point_column(self.schema, name)?,
            false => self.find_numeric_column(function_name, name)?.0,
        };
        let field = self.schema.get_field(field_id);
        let mut options = Options::new(function_name, outer_options.take_required(name)?)?;
        outer_options.check_all_taken()?;

        let is_date = field.kind == FieldKind::Date;
        let parse_distance = |key, value: &JsonValue<'_>| match is_date {
            true => Ok(parse_duration(key, value.expect_text(key)?)?.as_millis() as f64),
            false if is_point => freshdex_core::geo::parse_distance(key, value, 1.0),
            false => value.expect_float(key),
        };
        let mut origin_point = None;
        let origin = if is_point {
            origin_point = Some(GeoPoint::parse_value(options.take_required("origin")?)?);
            0.0
        } else if is_date {
            let now = JsonValue::String("now".into());
            let origin = options.take_optional("origin").unwrap_or(&now);
            OperandParser::new(field, self.clock).parse_date(origin, Rounding::Down)? as f64
        } else {
            options.take_required("origin")?.expect_float("origin")?
        };
        let scale = parse_distance("scale", options.take_required("scale")?)?;
        let offset = options
            .take_optional("offset")
            .map_or(Ok(0.0), |offset| parse_distance("offset", offset))?;
        let decay = options.take_float("decay")?.unwrap_or(0.5);
        options.check_all_taken()?;
        if scale <= 0.0 || offset < 0.0 || decay <= 0.0 || decay >= 1.0 {
            return Err(Error::invalid_request(format!(
                "[{function_name}] needs [scale] > 0, [offset] >= 0 and 0 < [decay] < 1, found {scale}, {offset} and {decay}"
            )));
        }
        let decay = Decay {
            curve,
            origin,
            offset,
            scale,
            decay,
            mode,
        };
        let function = origin_point.map_or(FieldFunction::Decay(decay), |point| {
            FieldFunction::PointDecay(decay, point)
        });
        Ok((field_id, function))
    }
}
