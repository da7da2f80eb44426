//! The gateway's side of an export: pins every shard at one read timestamp, and routes page requests.

use freshdex_core::Result;
use freshdex_core::export::{Export, ExportCursor, ExportId, ExportPage};
use freshdex_core::service::Index;
use futures::future::join_all;

use super::Gateway;
use crate::catalog::NodeId;
use crate::coordinator::view::View;
use crate::replica::export::{ExportReply, ExportRequest, create_lost_error};
use crate::rpc::{Alternative, create_reply_error};

impl Gateway {
    pub(crate) async fn pin_export(&self, index: &Index) -> Result<Export> {
        let attempt = |view| self.attempt_export(view, index);
        self.retry_while_unavailable(|| self.read_with_view(index, attempt))
            .await
    }

    async fn attempt_export(&self, view: View, index: &Index) -> Result<Export> {
        let plan = self.plan_read(
            &view,
            index,
            0..index.definition.get_shard_count(),
            self.runtime.get_time(),
        )?;
        let export_id = self.runtime.generate_random();
        let calls = plan.assignments.iter().map(|assignment| {
            let shard_ids = assignment.shard_ids.clone();
            let request = ExportRequest::Pin {
                export_id,
                index_id: index.id,
                timestamp: plan.timestamp,
                shard_ids,
            };
            self.call_export_node(assignment.node_id, request)
        });
        let list_shards = |reply| match reply? {
            ExportReply::Shards(shards) => Ok(shards),
            reply => Err(create_reply_error(&reply)),
        };
        // Every call finishes first, so that no release overtakes its pin.
        match join_all(calls)
            .await
            .into_iter()
            .map(list_shards)
            .collect::<Result<Vec<_>>>()
        {
            Ok(shard_lists) => {
                let mut shards = shard_lists.concat();
                shards.sort_by_key(|shard| shard.first_cursor.shard_id);
                Ok(Export {
                    id: export_id,
                    shards,
                })
            }
            Err(error) => {
                self.unpin_export(export_id).await;
                Err(error)
            }
        }
    }

    pub(crate) async fn fetch_export_page(&self, cursor: ExportCursor) -> Result<ExportPage> {
        let node_id = NodeId(cursor.node_id);
        let attempt = || async {
            if !self.endpoint.state.load().members.contains_key(&node_id) {
                return Err(create_lost_error(cursor.export_id));
            }
            self.call_export_node(node_id, ExportRequest::ReadPage(cursor))
                .await
        };
        match self.retry_while_unavailable(attempt).await? {
            ExportReply::Page(page) => Ok(page),
            reply => Err(create_reply_error(&reply)),
        }
    }

    /// A node that misses the request releases the export at its idle timeout.
    pub(crate) async fn unpin_export(&self, export_id: ExportId) {
        let node_ids: Vec<NodeId> = self.endpoint.state.load().members.keys().copied().collect();
        join_all(
            node_ids
                .into_iter()
                .map(|id| self.call_export_node(id, ExportRequest::Release(export_id))),
        )
        .await;
    }

    async fn call_export_node(
        &self,
        node_id: NodeId,
        request: ExportRequest,
    ) -> Result<ExportReply> {
        self.replicas
            .call_node(node_id, request, Alternative::None)
            .await
    }
}
