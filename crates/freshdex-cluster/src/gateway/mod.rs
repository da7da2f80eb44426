//! A client request's path to the shards: write batches, and reads across shards at one timestamp.
//!
//! A query chooses a view among the coordinator's publications, and reads every shard at the view's timestamp on a
//! replica that has applied that far. It therefore never waits for a write, and sees each batch whole or not at all.

mod admission;
mod catalog_confirmation;
pub(crate) mod commit_confirmation;
mod definition;
pub(crate) mod delete_lease;
mod expansion;
pub(crate) mod expiry_margin;
mod export;
mod forecast;
pub(crate) mod forwarding;
mod history;
mod inbox;
pub(crate) mod monitoring;
mod name_cache;
mod neighbor_cache;
mod new_fields;
mod phases;
mod pinned_index;
mod rebuild;
mod restore_outcome;
mod scatter;
mod schema_versions;
mod scoring;
mod scroll;
mod search;
mod service;
mod settings;
mod snapshot_jobs;
mod snapshots;
mod staging;
mod stale_reads;
mod top_hits;
mod upload_link;
mod view;
pub(crate) mod write;
mod write_request;

use std::sync::{Arc, OnceLock};

use freshdex_core::service::{CallHandler, ReportSource};
use freshdex_flow::{CreditLimits, CreditPool};
use freshdex_runtime::Runtime;

use self::commit_confirmation::CommitConfirmation;
use self::inbox::WriteInbox;
use crate::config::NodeConfig;
use crate::coordinator::CoordinatorHost;
use crate::flow::read_window::ReadWindow;
use crate::flow::write_admission::create_write_credits;
use crate::metrics::Metrics;
use crate::replica::ReplicaHost;
use crate::rpc::{Context, Endpoint, EventSink};

/// Implements the operations that the REST layer calls.
pub(crate) struct Gateway {
    endpoint: Arc<Endpoint>,
    config: Arc<NodeConfig>,
    runtime: Runtime,
    metrics: Arc<Metrics>,
    replicas: Arc<ReplicaHost>,
    coordinator: Arc<CoordinatorHost>,

    write_inbox: Arc<WriteInbox>,
    write_credits: Arc<CreditPool>,
    pub commit_confirmation: Arc<CommitConfirmation>,
    staging: staging::StagingState,
    read_window: ReadWindow,
    /// What the scrolls of this node keep between their pages.
    scroll_memory: Arc<CreditPool>,
    adopted_versions: schema_versions::AdoptedVersions,
    name_cache: name_cache::NameCache,
    pub call_handler: Arc<OnceLock<CallHandler>>,
    field_queues: new_fields::FieldQueues,
    history_sizes: history::HistorySizes,
    pub report_source: Arc<OnceLock<ReportSource>>,
}

impl Gateway {
    /// `write_signal` makes the control loop poll its [`write::WriteDispatcher`].
    pub(crate) fn new(
        context: &Context,
        replicas: Arc<ReplicaHost>,
        coordinator: Arc<CoordinatorHost>,

        write_signal: EventSink<()>,
    ) -> Self {
        Self {
            endpoint: context.endpoint.clone(),
            config: context.config.clone(),
            runtime: context.runtime.clone(),
            metrics: context.metrics.clone(),
            commit_confirmation: CommitConfirmation::new(
                context,
                coordinator.clone(),
                &replicas.control_store,
            ),
            replicas,
            coordinator,

            write_inbox: Arc::new(WriteInbox::new(write_signal)),
            write_credits: create_write_credits(
                (context.config.max_pending_write_bytes as f64
                    * context.config.write_capacity_factor) as usize,
            ),
            scroll_memory: CreditPool::new(
                "open scrolls and changes by query",
                CreditLimits::from_total(context.config.max_search_state_bytes / 2),
            ),
            staging: Default::default(),
            read_window: ReadWindow::new(),
            adopted_versions: Default::default(),
            name_cache: Default::default(),
            call_handler: Arc::default(),
            field_queues: Default::default(),
            history_sizes: Default::default(),
            report_source: Arc::default(),
        }
    }
}
