//! Finds out whether a node can read and write where a takeover does, without the pause of writes that a failed takeover causes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::Result;
use freshdex_runtime::Executor;
use freshdex_wal::store::RequestClass;
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use super::CoordinatorHost;
use super::store_task::StoreTask;
use crate::catalog::{NodeId, ShardKey};
use crate::replica::storage::manifest::get_manifest_path;
use crate::replica::store_comparison::get_probe_file_path;
use crate::rpc::{Alternative, Context, Request, RequestKind};

/// Below the duration of a read that blocks a takeover.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Coordinator to any node: replies when the store has answered a GET of the shard's manifest, a LIST of its log and
/// a PUT in its directory.
#[derive(Serialize, Deserialize)]
pub(crate) struct TakeoverProbeRequest(ShardKey);

impl Request for TakeoverProbeRequest {
    const KIND: RequestKind = RequestKind::TakeoverProbe;
    const IS_READ_ONLY: bool = true;
    type Reply = ();
    type Server = CoordinatorHost;

    async fn handle_request(self, host: &Arc<CoordinatorHost>) -> Result<()> {
        let store = (host.control_store.with_class(RequestClass::Recovery)).without_tracking();
        let (manifest_path, wal_directory) = (get_manifest_path(self.0), self.0.to_wal_directory());
        let probe_path = get_probe_file_path(&manifest_path, 0);
        let requests = async move {
            futures::join!(
                store.get_object(&manifest_path, 0),
                store.list_directories(&wal_directory),
                store.put_object(&probe_path, Bytes::new())
            );
        };
        let (task, completion) = requests.remote_handle();
        let _task = host.runtime.spawn(Executor::Control, task);
        completion.await;
        Ok(())
    }
}

/// Returns a task that ends once `node_id` has completed a probe of the shard `key` within [`PROBE_TIMEOUT`].
pub(super) fn spawn_takeover_probes(
    context: &Context,
    host: &Arc<CoordinatorHost>,
    node_id: NodeId,
    key: ShardKey,
) -> StoreTask<()> {
    let endpoint = context.endpoint.clone();
    StoreTask::spawn(host, |host| async move {
        loop {
            let request = TakeoverProbeRequest(key);
            let call = endpoint.call_node(&host, node_id, request, Alternative::None);
            if let Some(Ok(())) = host.runtime.run_with_timeout(PROBE_TIMEOUT, call).await {
                return;
            }
            host.runtime.sleep(RETRY_DELAY).await;
        }
    })
}
