//! Parses the read-only scripts of a search: the `script` and `script_score` queries, and the `_script` sort.

use std::sync::Arc;

use freshdex_core::Error;
use freshdex_core::Result;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::query::Query;
use freshdex_core::script::SearchScript;
use freshdex_core::search::SortTarget;
use freshdex_script::{Script, ScriptKind, convert_script_error};

use super::function_score::apply_min_score;
use super::query::{Options, QueryParser, apply_boost};

pub(super) const VERSION_4_FEATURE: &str = "a [script] in a search";

/// Returns the text and the `params` of a `script`, which is that text or an object.
pub fn split_script<'v>(value: &'v JsonValue<'_>) -> Result<(&'v str, String)> {
    let mut source = Some(value);
    let mut params_json = None;
    if !matches!(value, JsonValue::String(_)) {
        source = None;
        for (key, member) in value.expect_object("script")? {
            match (key, member) {
                ("source" | "inline", _) => source = Some(member),
                ("params", JsonValue::Object(_)) => params_json = Some(member.to_string()),
                ("params", _) => return Err(member.create_type_error(key, "an object")),
                ("lang", _) if member.expect_text(key)? == "painless" => {}
                ("lang", _) => return Err(member.create_type_error(key, "[painless]")),
                _ => return Err(create_unsupported_error(key, "script")),
            }
        }
    }
    let source = source.ok_or_else(|| Error::invalid_request("[script] needs [source]"))?;
    Ok((
        source.expect_text("source")?,
        params_json.unwrap_or_else(|| "{}".to_owned()),
    ))
}

/// The caller must refuse the script below cluster version 4.
pub(super) fn compile_script(value: &JsonValue<'_>, kind: ScriptKind) -> Result<Arc<SearchScript>> {
    let (text, params_json) = split_script(value)?;
    let script = Script::compile_for_search(text, kind, params_json);
    script
        .map(Arc::new)
        .map_err(|error| convert_script_error("does not compile", &error))
}

/// Takes the options of a `_script` sort other than its `order` and `mode`.
pub(super) fn take_script_sort(options: &mut Options<'_, '_>) -> Result<SortTarget> {
    let script = compile_script(options.take_required("script")?, ScriptKind::ScoredRow)?;
    let is_string = (options.take_choice("type", &[("number", false), ("string", true)])?)
        .ok_or_else(|| {
            Error::invalid_request("[_script] of [sort] needs the [type] [number] or [string]")
        })?;
    Ok(SortTarget::Script { script, is_string })
}

impl QueryParser<'_> {
    pub(super) fn parse_search_script(
        &mut self,
        value: &JsonValue<'_>,
        kind: ScriptKind,
    ) -> Result<Arc<SearchScript>> {
        self.version_4_feature = Some(VERSION_4_FEATURE);
        compile_script(value, kind)
    }

    pub(super) fn parse_script_query(&mut self, mut options: Options<'_, '_>) -> Result<Query> {
        let script = self.parse_search_script(options.take_required("script")?, ScriptKind::Row)?;
        options.finish_query(Query::Script(script))
    }

    pub(super) fn parse_script_score(&mut self, mut options: Options<'_, '_>) -> Result<Query> {
        let query = Box::new(self.parse_query(options.take_required("query")?)?);
        let script = options.take_required("script")?;
        let read_text = |key| script.find_member(key).and_then(JsonValue::get_scalar_text);
        if read_text("lang") == Some("knn") || read_text("source") == Some("knn_score") {
            return options.finish_query(self.parse_knn_score(*query, script)?);
        }
        let script = self.parse_search_script(script, ScriptKind::ScoredRow)?;
        let query = apply_boost(Query::ScriptScore { query, script }, options.take_boost()?);
        let min_score = options.take_float("min_score")?.unwrap_or(0.0);
        options.check_all_taken()?;
        Ok(apply_min_score(query, min_score as f32))
    }
}
