//! A pipeline with all names resolved. Equal definitions produce equal tokens.

use std::sync::Arc;

use crate::error::Result;
use crate::parameters::{ParameterValue, Parameters};

/// A character filter, a tokenizer or a token filter.
#[derive(Clone, Debug, PartialEq)]
pub struct Component {
    pub(crate) name: String,
    /// Without `type`, the component is the predefined one with that name.
    pub(crate) parameters: Arc<Parameters>,
}

impl Component {
    /// Returns the component of an inline definition in `_analyze`.
    pub fn from_parameters(parameters: Parameters) -> Result<Self> {
        Ok(Self {
            name: parameters.get_text("type")?.to_owned(),
            parameters: Arc::new(parameters),
        })
    }

    pub(crate) fn from_name(name: &str) -> Self {
        Self {
            name: name.to_owned(),
            parameters: Arc::default(),
        }
    }

    pub(crate) fn with_parameter(mut self, key: &str, text: &str) -> Self {
        let value = ParameterValue::Text(text.to_owned());
        (Arc::make_mut(&mut self.parameters).0).insert(key.to_owned(), value);
        self
    }

    /// Sets `key` to the value that `source` has for `source_key`, if it has one.
    pub(crate) fn copy_parameter(
        mut self,
        key: &str,
        source: &Parameters,
        source_key: &str,
    ) -> Self {
        if let Some(value) = source.0.get(source_key) {
            (Arc::make_mut(&mut self.parameters).0).insert(key.to_owned(), value.clone());
        }
        self
    }

    pub(crate) fn get_type(&self) -> Result<&str> {
        Ok(self.parameters.find_text("type")?.unwrap_or(&self.name))
    }

    pub(crate) fn is_predefined(&self) -> bool {
        !self.parameters.0.contains_key("type")
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct PipelineDefinition {
    pub char_filters: Vec<Component>,
    pub tokenizer: Component,
    pub filters: Vec<Component>,
    /// The analyzer's `position_increment_gap`.
    pub position_gap: Option<u32>,
    /// Whether the text of a wildcard or a fuzzy word stays as it is, as in OpenSearch's `snowball` analyzer.
    pub skips_normalization: bool,
}

impl PipelineDefinition {
    pub(crate) fn new(tokenizer: Component, filters: Vec<Component>) -> Self {
        Self {
            char_filters: Vec::new(),
            tokenizer,
            filters,
            position_gap: None,
            skips_normalization: false,
        }
    }

    pub(crate) fn list_components(&self) -> impl Iterator<Item = &Component> {
        (self.char_filters.iter())
            .chain([&self.tokenizer])
            .chain(&self.filters)
    }
}
