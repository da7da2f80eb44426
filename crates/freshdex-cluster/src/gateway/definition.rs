//! Changes the definition of an existing index.

use std::sync::Arc;

use freshdex_analysis::AnalysisSettings;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::mapping::NewField;
use freshdex_core::service::{Index, IndexId, Service};
use freshdex_core::{Error, ErrorKind, IndexDefinition, Result};

use super::Gateway;
use crate::coordinator::administration::{Administration, AdministrationReply};
use crate::flow::heap_pressure::EXHAUSTED_MEMORY_PRESSURE;
use crate::rpc::create_reply_error;

/// In each round, one of the concurrent changes of an index succeeds.
const MAX_ATTEMPT_COUNT: usize = 100;

fn list_analyses(definition: &IndexDefinition) -> impl Iterator<Item = &AnalysisSettings> {
    let pending = definition.schema.pending_mapping.iter();
    (pending.map(|pending| &pending.analysis)).chain([&definition.schema.settings.analysis])
}

impl Gateway {
    /// Refuses a definition that the cluster version cannot represent. This node may know only an earlier version.
    pub(super) async fn check_definition(&self, definition: &IndexDefinition) -> Result<()> {
        if self
            .get_cluster_version()
            .check_definition(definition)
            .is_ok()
        {
            return Ok(());
        }
        self.load_current_state()
            .await?
            .get_cluster_version()
            .check_definition(definition)
    }

    /// Refuses analyzers that `previous` lacks while this node's memory is exhausted. Every node would keep them compiled.
    pub(super) fn check_analyzer_memory(
        &self,
        previous: Option<&IndexDefinition>,
        definition: &IndexDefinition,
    ) -> Result<()> {
        let is_new = |analysis: &AnalysisSettings| {
            !analysis.is_empty()
                && !(previous.into_iter().flat_map(list_analyses)).any(|other| other == analysis)
        };
        if self.replicas.get_heap_pressure() == EXHAUSTED_MEMORY_PRESSURE
            && list_analyses(definition).any(is_new)
        {
            return Err(Error::overloaded(format!(
                "the node has nearly exhausted its memory, so index [{}] can get no new [settings.analysis]; if this \
                 persists, delete data, or add memory",
                definition.name
            )));
        }
        Ok(())
    }

    /// Refuses new fields that the cluster version cannot represent. Only a dynamic template can map one.
    pub(super) fn check_new_fields(
        &self,
        index_id: IndexId,
        documents: &[Vec<NewField>],
    ) -> Result<()> {
        let state = self.endpoint.state.load_full();
        let version = state.get_cluster_version();
        match state
            .indexes
            .get(&index_id)
            .filter(|_| version < ClusterVersion::CURRENT)
        {
            Some(current) => {
                version.check_definition(&current.index.definition.add_new_fields(documents)?)
            }
            None => Ok(()),
        }
    }

    /// Replaces the index's definition by the result of `change`, which runs again after a concurrent change.
    ///
    /// `change` must be idempotent. An unchanged definition is sent too, because only the coordinator knows when every
    /// node uses it.
    pub(super) async fn change_definition(
        &self,
        index_name: &str,
        change: impl Fn(&IndexDefinition) -> Result<IndexDefinition>,
    ) -> Result<Index> {
        let token = self.runtime.generate_random();
        for attempt_number in 0..MAX_ATTEMPT_COUNT {
            let expected = match self.find_index(index_name).await {
                // The conflict may have been with an unanswered copy of this request.
                Err(error) if attempt_number > 0 && error.kind == ErrorKind::Unavailable => {
                    return Err(error.into_partial_failure("the change was sent"));
                }
                result => result?,
            };
            let definition = Arc::new(change(&expected.definition)?);
            self.check_definition(&definition).await?;
            self.check_analyzer_memory(Some(&expected.definition), &definition)?;
            let request = Administration::ReplaceDefinitionOnce {
                expected,
                definition,
                token,
            };
            match self.change_cluster(request).await? {
                AdministrationReply::Index(index) => return Ok(index),
                AdministrationReply::Conflict => {}
                reply => return Err(create_reply_error(&reply)),
            }
        }
        Err(Error::overloaded(format!(
            "{MAX_ATTEMPT_COUNT} other requests have changed index [{index_name}] meanwhile"
        )))
    }
}
