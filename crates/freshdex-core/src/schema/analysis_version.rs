//! Chooses the version of the analysis components for an index.
//!
//! Invariant: all analyzers of an index have one version, so queries agree with the indexed tokens. It rises only while
//! no field has tokens that depend on it, or with a rebuild of the fields that do.

use std::sync::Arc;

use freshdex_analysis::{Pipeline, Section};

use super::options::CompletionOptions;
use super::rebuild::FieldStage;
use super::{Field, Schema};
use crate::Result;

impl Schema {
    /// Returns whether a field indexes other tokens than it would with the latest version.
    pub fn has_outdated_tokens(&self) -> bool {
        (self.fields.iter())
            .any(|field| field.get_stage() != FieldStage::Retired && self.is_outdated_field(field))
    }

    /// Like [`Self::has_outdated_tokens`], for one field.
    pub(crate) fn is_outdated_field(&self, field: &Field) -> bool {
        let analysis = self.get_analysis(field);
        let has_gaps =
            (field.get_options().completion.as_ref()).is_some_and(CompletionOptions::has_gaps);
        let is_outdated = |(section, name)| {
            let pipeline = match section {
                Section::Normalizer => analysis.get_normalizer(name),
                _ => analysis.get_analyzer(name),
            };
            pipeline.is_ok_and(|pipeline| {
                pipeline.is_outdated() || has_gaps && pipeline.may_remove_tokens()
            })
        };
        !analysis.has_latest_version() && field.list_index_definitions().any(is_outdated)
    }

    /// Gives the latest version to the fields that this schema has added to `previous`, unless one of the earlier fields
    /// depends on its own. It needs cluster version 5.
    pub fn raise_analysis_version(&mut self, previous: &Self) {
        if self.has_outdated_tokens() && !previous.has_outdated_tokens() {
            self.settings.analysis = self.settings.analysis.get_latest_version().clone();
        }
    }

    /// Returns the analyzer `name` for the text of a request.
    pub fn get_request_analyzer(&self, name: &str) -> Result<&Arc<Pipeline>> {
        let analysis = &self.settings.analysis;
        let pipeline = analysis.get_analyzer(name)?;
        if pipeline.is_outdated() && !self.has_outdated_tokens() {
            return Ok(analysis.get_latest_version().get_analyzer(name)?);
        }
        Ok(pipeline)
    }
}
