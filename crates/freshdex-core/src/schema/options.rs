//! The settings and mapping parameters that need cluster version 4, and the analyzers that they name.
//!
//! Invariant: what a field's indexed values depend on never changes. That includes the definitions of its analyzer and
//! its normalizer, so a replica may use those of any later version of the settings, up to the next rebuild. Search analyzers do change, without
//! a new schema version, so only a gateway may use them.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use freshdex_analysis::{
    AnalysisError, AnalysisSettings, Analyzer, ParameterValue, Pipeline, Section, Shingles,
    TextAnalyzer,
};
use serde::{Deserialize, Serialize};

use super::encoding::is_default;
use super::rebuild::FieldStage;
use super::{Field, FieldKind, Schema};
use crate::{Error, FieldId, Result};

/// The default number of positions between two values of a text field, so that no phrase spans them.
pub const DEFAULT_POSITION_GAP: u32 = 100;

/// Follows the name of a text field in that of its hidden keyword. No mapped name has an empty segment.
pub const FIELDDATA_SUFFIX: &str = "..fielddata";

/// Names the subfield of a `search_as_you_type` field that indexes the prefixes of its shingles.
pub const PREFIX_FIELD_SUFFIX: &str = "._index_prefix";

impl From<AnalysisError> for Error {
    fn from(error: AnalysisError) -> Self {
        Self::invalid_request(error.0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SchemaSettings {
    pub analysis: AnalysisSettings,
    /// The other settings by their keys without `index.`. Each value is valid.
    pub values: BTreeMap<String, ParameterValue>,
}

pub(crate) const WRITE_BLOCK_KEY: &str = "blocks.write";

impl SchemaSettings {
    pub fn blocks_writes(&self) -> bool {
        self.find_value(WRITE_BLOCK_KEY) == Some(true)
    }

    pub fn find_value<T: std::str::FromStr>(&self, key: &str) -> Option<T> {
        match self.values.get(key)? {
            ParameterValue::Text(text) => text.parse().ok(),
            ParameterValue::List(_) => None,
        }
    }
}

/// The parameters of BM25.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Similarity {
    pub k1: f32,
    pub b: f32,
}

impl Default for Similarity {
    fn default() -> Self {
        Self { k1: 1.2, b: 0.75 }
    }
}

/// It is encoded only as JSON, so it can gain members.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FieldOptions {
    /// Replaces the analyzer of [`FieldKind::Text`].
    #[serde(skip_serializing_if = "is_default")]
    pub analyzer: Option<String>,
    /// `None` is the analyzer of the field's values.
    #[serde(skip_serializing_if = "is_default")]
    pub search_analyzer: Option<String>,
    /// For phrases. `None` is the search analyzer.
    #[serde(skip_serializing_if = "is_default")]
    pub search_quote_analyzer: Option<String>,
    /// What follows each of those analyzers in a subfield of `search_as_you_type`.
    #[serde(skip_serializing_if = "is_default")]
    pub shingles: Option<Shingles>,
    #[serde(skip_serializing_if = "is_default")]
    pub normalizer: Option<String>,
    /// The field is the hidden keyword that holds the tokens of a text field with `fielddata`, from this analyzer.
    #[serde(skip_serializing_if = "is_default")]
    pub fielddata_analyzer: Option<String>,
    #[serde(skip_serializing_if = "is_default")]
    pub position_gap: Option<u32>,
    /// `norms: false`: each value scores as if it had one token.
    #[serde(skip_serializing_if = "is_default")]
    pub omits_norms: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub similarity: Similarity,
    /// A scalar that does not fit the field's type is stored and not indexed.
    #[serde(skip_serializing_if = "is_default")]
    pub ignores_malformed: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub stage: FieldStage,
    /// The field is a `float` whose values are rounded to 16 bits.
    #[serde(skip_serializing_if = "is_default")]
    pub is_half_float: bool,
    /// The field is a keyword that holds the entries of a `completion`.
    #[serde(skip_serializing_if = "is_default")]
    pub completion: Option<CompletionOptions>,
    #[serde(skip_serializing_if = "is_default")]
    pub child_role: Option<super::nested::ChildRole>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CompletionOptions {
    pub analyzer: String,
    pub search_analyzer: String,
    pub preserves_separators: bool,
    /// `preserve_position_increments`
    pub preserves_gaps: bool,
    /// In characters. The rest of an input is dropped.
    pub max_input_length: u32,
    /// By name, the field whose values count as those of the context too.
    pub context_paths: BTreeMap<String, Option<String>>,
}

impl CompletionOptions {
    /// Returns whether a key marks the positions of removed tokens.
    pub fn has_gaps(&self) -> bool {
        self.preserves_gaps && self.preserves_separators
    }

    /// Returns the `path` of a context.
    pub fn find_context(&self, name: &str) -> Result<Option<&str>> {
        let path = self.context_paths.get(name).map(Option::as_deref);
        path.ok_or_else(|| {
            Error::invalid_request(format!(
                "context [{name:.100}] is not in the field's mapping"
            ))
        })
    }
}

/// How the values of a text field become postings.
#[derive(Clone, Debug, PartialEq)]
pub struct TextIndexing {
    pub analyzer: TextAnalyzer,
    pub position_gap: u32,
    pub omits_norms: bool,
}

impl From<Analyzer> for TextIndexing {
    fn from(analyzer: Analyzer) -> Self {
        Self {
            analyzer: analyzer.into(),
            position_gap: DEFAULT_POSITION_GAP,
            omits_norms: false,
        }
    }
}

impl Field {
    pub fn get_options(&self) -> &FieldOptions {
        static DEFAULT: LazyLock<FieldOptions> = LazyLock::new(FieldOptions::default);
        self.options.as_deref().unwrap_or_else(|| &DEFAULT)
    }

    pub fn set_options(&mut self, options: FieldOptions) {
        self.options = (!is_default(&options)).then(|| Arc::new(options));
    }

    /// Lists the definitions in the settings that the field's indexed values depend on.
    pub fn list_index_definitions(&self) -> impl Iterator<Item = (Section, &str)> {
        let options = self.get_options();
        let analyzer = (options.analyzer.as_deref())
            .or(options.fielddata_analyzer.as_deref())
            .or(options
                .completion
                .as_ref()
                .map(|options| &*options.analyzer));
        let normalizer = options
            .normalizer
            .as_deref()
            .map(|name| (Section::Normalizer, name));
        analyzer
            .map(|name| (Section::Analyzer, name))
            .into_iter()
            .chain(normalizer)
    }

    /// Returns whether no query can name the field, not even by a pattern.
    pub fn is_hidden(&self) -> bool {
        self.options.as_ref().is_some_and(|options| {
            options.fielddata_analyzer.is_some()
                || options.completion.is_some()
                || options.child_role.is_some()
                || options.stage != FieldStage::Live
        })
    }

    /// Returns whether each source value that has the JSON type of the field's values is indexed as it is.
    pub fn keeps_source_values(&self) -> bool {
        let options = self.get_options();
        let may_skip_integers = options.ignores_malformed && self.kind == FieldKind::Integer;
        !(self.converts_integers()
            || options.normalizer.is_some()
            || self.is_hidden()
            || matches!(self.kind, FieldKind::GeoPoint | FieldKind::Ip)
            || may_skip_integers)
    }
}

impl Schema {
    /// Returns the analyzer that the settings define under `name`, or else the predefined one.
    pub fn find_analyzer(&self, name: &str) -> Result<TextAnalyzer> {
        Ok(TextAnalyzer::Pipeline(
            self.get_request_analyzer(name)?.clone(),
        ))
    }

    /// Returns the pipeline that analyzes the values of a text field, unless that has a built-in analyzer.
    pub fn find_index_pipeline(&self, field: &Field) -> Result<Option<&Arc<Pipeline>>> {
        let options = field.get_options();
        let Some(name) = &options.analyzer else {
            return Ok(None);
        };
        Ok(Some(
            self.get_analysis(field)
                .get_shingle_analyzer(name, options.shingles)?,
        ))
    }

    /// Returns the pipeline of an indexed field, if it [multiplies its text](Pipeline::is_expanding).
    pub fn find_expanding_pipeline(&self, field_id: super::FieldId) -> Option<&Pipeline> {
        let field = self.get_field(field_id);
        let pipeline = self.find_index_pipeline(field).ok()??;
        (field.is_indexed && pipeline.is_expanding()).then_some(pipeline)
    }

    /// Returns the analyzer of a field's values. That of a keyword is its normalizer.
    pub fn get_index_analyzer(&self, field: &Field) -> Result<TextAnalyzer> {
        let analysis = self.get_analysis(field);
        let pipeline = match (
            self.find_index_pipeline(field)?,
            field.kind,
            &field.get_options().normalizer,
        ) {
            (Some(pipeline), ..) => pipeline.clone(),
            (_, FieldKind::Text { analyzer }, _) => return Ok(analyzer.into()),
            (.., Some(name)) => analysis.get_normalizer(name)?.clone(),
            _ => AnalysisSettings::default().get_analyzer("keyword")?.clone(),
        };
        Ok(TextAnalyzer::Pipeline(pipeline))
    }

    /// Returns the analyzer for the text of a query on `field`.
    pub fn get_search_analyzer(&self, field: &Field, is_phrase: bool) -> Result<TextAnalyzer> {
        let options = field.get_options();
        let quote_name = options.search_quote_analyzer.as_ref().filter(|_| is_phrase);
        let Some(name) = quote_name
            .or(options.search_analyzer.as_ref())
            .or(options.analyzer.as_ref())
        else {
            return self.get_index_analyzer(field);
        };
        if options.shingles.is_none() {
            return self.find_analyzer(name);
        }
        let shingles = options.shingles.map(|shingles| Shingles {
            has_prefixes: false,
            ..shingles
        });
        Ok(TextAnalyzer::Pipeline(
            self.settings
                .analysis
                .get_shingle_analyzer(name, shingles)?
                .clone(),
        ))
    }

    /// Returns the field in which `prefix` is one token, if `field_id` is a `search_as_you_type` field or its shingles.
    pub fn find_prefix_field(&self, field_id: FieldId, prefix: &str) -> Option<FieldId> {
        let field = self.find_field_by_id(field_id)?;
        let root_name = match field.get_options().shingles {
            Some(_) => field.name.rsplit_once('.')?.0,
            None => &field.name,
        };
        let prefix_field_id = self.find_field(&format!("{root_name}{PREFIX_FIELD_SUFFIX}"))?;
        let has_prefix = (self.get_field(prefix_field_id).get_options().shingles).is_some()
            && (1..=Shingles::MAX_PREFIX_LENGTH).contains(&prefix.chars().count());
        has_prefix.then_some(prefix_field_id)
    }

    pub fn get_text_indexing(&self, field: &Field) -> TextIndexing {
        let options = field.get_options();
        TextIndexing {
            analyzer: self
                .get_index_analyzer(field)
                .expect("the analyzer was compiled when the field was mapped"),
            position_gap: options.position_gap.unwrap_or(DEFAULT_POSITION_GAP),
            omits_norms: options.omits_norms,
        }
    }
}
