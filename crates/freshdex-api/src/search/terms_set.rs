//! Parses `terms_set`, in the form that requires all of its terms.

use freshdex_core::Result;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::query::{BoolQuery, Query};

use super::query::{Options, QueryParser, check_field_name, expect_single_member};

impl QueryParser<'_> {
    pub(super) fn parse_terms_set(&mut self, body: &JsonValue<'_>) -> Result<Query> {
        let (name, body) = expect_single_member(body, "terms_set")?;
        check_field_name(name, "terms_set")?;
        let mut options = Options::new("terms_set", body)?;
        let terms = options.take_required("terms")?.expect_array("terms")?;
        let Some(script) = options.take_optional("minimum_should_match_script") else {
            options.check_all_taken()?;
            return Err(
                body.create_type_error("terms_set", "an object with [minimum_should_match_script]")
            );
        };
        check_script(script)?;
        self.count_clauses(terms.len())?;
        let clauses = terms.iter().map(|term| self.create_term_query(name, term));
        let must: Vec<_> = clauses.collect::<Result<_>>()?;
        options.finish_query(match must.is_empty() {
            true => Query::MatchNone,
            false => Query::Bool(BoolQuery {
                must,
                ..BoolQuery::default()
            }),
        })
    }
}

fn check_script(script: &JsonValue<'_>) -> Result<()> {
    const KEY: &str = "minimum_should_match_script";
    let mut source = script;
    if let JsonValue::Object(_) = script {
        let mut options = Options::new(KEY, script)?;
        source = options.take_required("source")?;
        options.take_default("lang", "painless")?;
        options.check_all_taken()?;
    }
    match source.expect_text(KEY)?.trim() {
        "params.num_terms" => Ok(()),
        _ => Err(create_unsupported_error(
            "a script other than params.num_terms",
            "terms_set",
        )),
    }
}
