//! Changes the definition of an existing index.

use std::sync::Arc;

use freshdex_core::service::{Index, Service};
use freshdex_core::{Error, IndexDefinition, Result};

use super::Gateway;
use crate::coordinator::administration::{Administration, AdministrationReply};
use crate::rpc::create_reply_error;

/// In each round, one of the concurrent changes of an index succeeds.
const MAX_ATTEMPT_COUNT: usize = 100;

impl Gateway {
    /// Replaces the index's definition by the result of `change`, which runs again after a concurrent change.
    ///
    /// `change` must be idempotent.
    pub(super) async fn change_definition(
        &self,
        index_name: &str,
        change: impl Fn(&IndexDefinition) -> Result<IndexDefinition>,
    ) -> Result<Index> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let expected = self.find_index(index_name).await?;
            let definition = Arc::new(change(&expected.definition)?);
            if definition == expected.definition {
                return Ok(expected);
            }
            let request = Administration::ReplaceDefinition {
                expected,
                definition,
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
