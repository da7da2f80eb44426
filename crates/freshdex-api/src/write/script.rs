//! The `script` member of a request, and the cache of compiled scripts.

use std::sync::{Arc, LazyLock};

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::json::{JsonReader, JsonValue};
use freshdex_core::operation::SemanticsVersion;
use freshdex_core::{Error, Schema};
use freshdex_script::{Script, ScriptCall};
use quick_cache::sync::Cache;

use super::validate_document;
use crate::error::ApiError;
use crate::search::split_script;

const MAX_CACHED_SCRIPT_COUNT: usize = 256;

/// By source text.
static COMPILED_SCRIPTS: LazyLock<Cache<String, Arc<Script>>> =
    LazyLock::new(|| Cache::new(MAX_CACHED_SCRIPT_COUNT));

pub struct InlineScript {
    pub script: Arc<Script>,
    pub params_json: String,
}

impl InlineScript {
    pub fn parse_value(value: &JsonValue<'_>) -> Result<Self, ApiError> {
        let (text, params_json) = split_script(value)?;
        let script = COMPILED_SCRIPTS
            .get_or_insert_with(text, || Script::compile_text(text).map(Arc::new))
            .map_err(|error| ApiError::from_script_error("compile", &error))?;
        Ok(Self {
            script,
            params_json,
        })
    }

    /// Like [`Self::parse_value`], for the `script` of the request body `body_json`. Its `params` keep each half of a
    /// surrogate pair, which `value` has lost.
    pub fn parse_member(value: &JsonValue<'_>, body_json: &str) -> Result<Self, ApiError> {
        let mut script = Self::parse_value(value)?;
        if !body_json.contains(r"\u") {
            return Ok(script);
        }
        JsonReader::new(body_json).read_object(|reader, name| {
            if name != "script" {
                return reader.read_value_text().map(drop);
            }
            match reader.peek_byte() {
                Some(b'{') => {
                    reader.read_object(|reader, key| script.keep_surrogates(reader, &key))
                }
                _ => script.keep_surrogates(reader, "source"),
            }
        })?;
        Ok(script)
    }

    /// Reads the member `key` of the script.
    fn keep_surrogates(&mut self, reader: &mut JsonReader<'_>, key: &str) -> Result<(), Error> {
        let start = reader.clone();
        let json = reader.read_value_text()?;
        if reader.has_unpaired_surrogate_since(&start) {
            if key != "params" {
                return Err(Error::invalid_request(format!(
                    "[{key}] of the script has half of a surrogate pair; pass that string in [params]"
                )));
            }
            self.params_json = json.to_owned();
        }
        Ok(())
    }

    /// Refuses a logged script that `semantics` lacks, or to which it can give another result than Painless.
    pub(super) fn check_semantics(&self, semantics: SemanticsVersion) -> Result<(), Error> {
        let version = match semantics {
            SemanticsVersion::V1 | SemanticsVersion::V2 | SemanticsVersion::V3 => {
                ClusterVersion::V3
            }
            SemanticsVersion::V4 => ClusterVersion::V4,
            SemanticsVersion::V5 => return Ok(()),
        };
        if self.script.needs_version_4() {
            let feature = "a script with a loop, a function, a lambda, [instanceof] or one of the newer methods";
            version.check_feature(ClusterVersion::V4, feature)?;
        }
        (self.script.upgrade_hazards)
            .find_unmet_requirement(version, &self.params_json)
            .map_or(Ok(()), |(required_version, feature)| {
                version.check_feature(required_version, feature)
            })
    }

    /// Returns whether the script may add a field to a dynamic mapping.
    pub fn may_add_field(&self, schema: &Schema, semantics: SemanticsVersion) -> bool {
        schema.may_add_fields()
            && (self.script.is_unpredictable(schema) || self.predicts_new_field(schema, semantics))
    }

    /// Returns whether a run of all statements on sample values adds a field, or cannot tell.
    pub(super) fn predicts_new_field(&self, schema: &Schema, semantics: SemanticsVersion) -> bool {
        match self.script.predict_members(schema, &self.params_json) {
            // Another problem of the predicted members can precede a new field.
            Ok(json) => {
                json.is_some_and(|json| validate_document(schema, semantics, &json).is_err())
            }
            Err(_) => true,
        }
    }

    /// Returns a call whose `ctx._now` is `now_millis`, or else the current time.
    pub fn create_call(
        &self,
        semantics: SemanticsVersion,
        now_millis: Option<i64>,
    ) -> ScriptCall<'_> {
        let now_millis = now_millis.unwrap_or_else(|| jiff::Timestamp::now().as_millisecond());
        ScriptCall {
            code: self.script.get_code(semantics),
            ..self.script.create_call(&self.params_json, now_millis)
        }
    }
}
