//! The URL parameters of a request. They are exposed as JSON strings, so that body and URL share their parsers.

use std::borrow::Cow;

use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::{Error, Result};

/// Parameters that every endpoint accepts.
const COMMON_PARAMETERS: [&str; 4] = ["pretty", "filter_path", "human", "error_trace"];

#[derive(Clone, Debug, Default)]
pub struct Parameters(Vec<(&'static str, JsonValue<'static>)>);

impl Parameters {
    /// Decodes `query`, and refuses a name that is in none of the lists of `accepted_names`.
    pub fn parse_query(
        query: &str,
        accepted_names: &[&[&'static str]],
        path: &str,
    ) -> Result<Self> {
        let mut parameters = Self::default();
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            let mut candidates = accepted_names
                .iter()
                .copied()
                .flatten()
                .chain(&COMMON_PARAMETERS);
            let name = *candidates
                .find(|candidate| **candidate == name)
                .ok_or_else(|| create_unsupported_error(&name, path))?;
            if parameters.find_value(name).is_some() {
                return Err(Error::invalid_request(format!(
                    "parameter [{name}] occurs twice"
                )));
            }
            parameters
                .0
                .push((name, JsonValue::String(Cow::Owned(value.into_owned()))));
        }
        Ok(parameters)
    }

    pub fn list_values(&self) -> impl Iterator<Item = (&'static str, &JsonValue<'static>)> {
        self.0.iter().map(|(name, value)| (*name, value))
    }

    pub fn find_value(&self, name: &str) -> Option<&JsonValue<'static>> {
        self.list_values()
            .find(|(candidate, _)| *candidate == name)
            .map(|(_, value)| value)
    }

    pub fn find_text(&self, name: &str) -> Option<&str> {
        self.find_value(name)?.get_scalar_text()
    }

    /// Returns a boolean that is false if absent, and true if present without a value.
    pub fn get_flag(&self, name: &str) -> Result<bool> {
        match self.find_value(name) {
            Some(value) if value.get_scalar_text() != Some("") => value.expect_boolean(name),
            value => Ok(value.is_some()),
        }
    }
}
