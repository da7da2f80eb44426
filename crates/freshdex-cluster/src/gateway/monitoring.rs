//! What a node reports about itself, and about the cluster without a coordinator's help.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshdex_core::service::{ClusterStatus, Health, ReportSource, ShardStatus, TierStatistics};
use freshdex_core::{Error, Result, Timestamp};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::Gateway;
use crate::catalog::{ClusterState, NodeDescriptor};
use crate::coordinator::administration::{Administration, AdministrationReply};
use crate::rpc::{Alternative, Request, RequestKind};

/// Below the status page's poll interval, so that a frozen node does not delay the figures of the others.
const REPORT_TIMEOUT: Duration = Duration::from_millis(800);

/// A request for the status is repeated for this long, which covers a planned change of coordinator.
const STATUS_RETRY_PERIOD: Duration = Duration::from_millis(1400);
const STATUS_RETRY_DELAY: Duration = Duration::from_millis(25);

/// To any node: the text of its [`ReportSource`].
#[derive(Serialize, Deserialize)]
pub(crate) struct StatisticsRequest;

impl Request for StatisticsRequest {
    const KIND: RequestKind = RequestKind::Statistics;
    type Reply = Option<String>;
    type Server = OnceLock<ReportSource>;

    async fn handle_request(self, source: &Arc<Self::Server>) -> Result<Option<String>> {
        Ok(source.get().and_then(|source| source()))
    }
}

impl Gateway {
    pub(super) async fn fetch_node_reports(&self) -> BTreeMap<String, Option<String>> {
        let state = self.endpoint.state.load_full();
        let own_member = &*self.endpoint.member;
        let peers = state
            .members
            .values()
            .filter(|member| member.name != own_member.name);
        let reports = peers
            .chain([own_member])
            .map(|member| async { (member.name.clone(), self.fetch_node_report(member).await) });
        join_all(reports).await.into_iter().collect()
    }

    async fn fetch_node_report(&self, member: &NodeDescriptor) -> Option<String> {
        let call = self.endpoint.call_node(
            &self.report_source,
            member.id,
            StatisticsRequest,
            Alternative::None,
        );
        self.runtime
            .run_with_timeout(REPORT_TIMEOUT, call)
            .await?
            .ok()?
    }

    /// Without a coordinator, or while this node is not a member, the cluster is red from here.
    pub(super) async fn fetch_cluster_status(&self) -> Result<ClusterStatus> {
        let start_time = self.runtime.get_time();
        loop {
            let state = self.endpoint.state.load_full();
            if !state.members.contains_key(&self.endpoint.member.id)
                || self.runtime.get_elapsed(start_time) >= STATUS_RETRY_PERIOD
            {
                return Ok(self.create_outage_status(&state));
            }
            if let Ok(AdministrationReply::Status(json)) =
                self.call_coordinator(Administration::GetStatus).await
            {
                return serde_json::from_str(&json)
                    .map_err(|error| Error::internal(format!("malformed status: {error}")));
            }
            self.runtime.sleep(STATUS_RETRY_DELAY).await;
        }
    }

    /// Returns the status while this node has no coordinator: the shards of `state` exist, and none can be used.
    fn create_outage_status(&self, state: &ClusterState) -> ClusterStatus {
        let shards = state
            .list_visible_indexes()
            .flat_map(|index| index.list_placements())
            .map(|(key, placement)| ShardStatus {
                index: state.indexes[&key.index_id].index.definition.name.clone(),
                shard: key.shard_id,
                health: Health::Red,
                reason: None,
                epoch: placement.epoch,
                owner: None,
                standbys: Vec::new(),
                recovering_standbys: Vec::new(),
                recoveries: Vec::new(),
                has_failed_owner: false,
                has_unknown_sizes: true,
                unassigned_standby_count: 0,
                read_timestamp: Timestamp::ZERO,
                tiers: TierStatistics::default(),
            });
        ClusterStatus {
            health: Health::Red,
            reason: Some(self.coordinator.explain_outage().to_string()),
            coordinator: String::new(),
            term: state.term,
            cluster_version: state.cluster_version,
            nodes: Vec::new(),
            node_states: BTreeMap::new(),
            merges_paused: state.merges_paused,
            shards: shards.collect(),
        }
    }
}
