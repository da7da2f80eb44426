//! State that outlives a request: budgets, and the contexts of scrolls, points in time and tasks.
//!
//! A context lives in the process that created it, and its id names that process. Any other node forwards a [`Call`].

mod background;
mod call;
mod page_deliveries;
mod point_in_time;
mod registry;
mod response_builder;
mod scroll;
mod search_runner;
mod task;
mod task_progress;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use freshdex_core::service::Service;
use freshdex_flow::CreditPool;
use tokio_util::sync::CancellationToken;

use crate::args::ApiArgs;
use crate::body::BodyReader;
use crate::budget::create_budget;
use crate::credentials::Credentials;
use crate::metrics::{Metrics, Report, RequestLog};

pub use crate::context_id::ContextId;
pub use background::BackgroundThread;
pub use call::{Call, call_all_processes, call_process};
pub use page_deliveries::{DeliveryGuard, fetch_request_id};
pub use point_in_time::PointInTime;
pub use registry::Registry;
pub use response_builder::{ResponsePlan, build_response};
pub use scroll::{FirstIdRequest, PageRequest, ScrollContext, ScrollId};
pub use search_runner::{
    SearchOverrides, check_year_numbers, execute_search, parse_body, parse_search_request,
    resolve_search, run_search, write_search_response,
};
pub use task::{Task, TaskRegistry, create_missing_task_error};
pub use task_progress::Progress;

#[derive(Default)]
pub struct Contexts {
    pub scrolls: Registry<scroll::SharedScroll>,
    pub points_in_time: Registry<PointInTime>,
    pub tasks: TaskRegistry,
}

/// The state that all requests share.
pub struct Api {
    pub service: Arc<dyn Service>,
    pub metrics: Metrics,
    pub request_log: RequestLog,
    pub body_reader: BodyReader,
    /// Separate from the budget of bodies, so that slow readers cannot block writes.
    pub response_budget: Arc<CreditPool>,
    /// The unsent responses to requests that have changed something.
    pub write_response_budget: Arc<CreditPool>,
    /// The JSON trees of bodies other than documents, and the queries parsed from them.
    pub parsed_body_budget: Arc<CreditPool>,
    /// Fails the readiness endpoint. Other requests are still served.
    pub is_stopping: AtomicBool,
    /// Ends the requests that have no time limit, so that they are answered before the process exits.
    pub shutdown: CancellationToken,
    pub credentials: Credentials,
    pub contexts: Contexts,
    pub background: BackgroundThread,
    pub query_timeout: Duration,
    pub max_bulk_bytes: u64,
}

impl Api {
    pub fn new(
        service: Arc<dyn Service>,
        args: &ApiArgs,
        listen_address: SocketAddr,
    ) -> anyhow::Result<Arc<Self>> {
        let (background, start_background_thread) = BackgroundThread::prepare_thread();
        let response_mib = args.get_scaled_budget_mib().min(args.max_in_flight_mib);
        let api = Arc::new(Self {
            service,
            metrics: Metrics::new()?,
            request_log: RequestLog::new(args.slow_query_threshold),
            body_reader: BodyReader::new(args),
            response_budget: create_budget("responses", response_mib),
            write_response_budget: create_budget("responses to writes", response_mib),
            parsed_body_budget: create_budget(
                "parsed request bodies",
                args.get_scaled_budget_mib(),
            ),
            is_stopping: AtomicBool::new(false),
            shutdown: CancellationToken::new(),
            credentials: Credentials::load_files(args, listen_address)?,
            contexts: Contexts::default(),
            background,
            query_timeout: args.response_timeout,
            max_bulk_bytes: u64::from(args.max_body_mib) << 20,
        });
        start_background_thread(&api)?;
        let weak_api = Arc::downgrade(&api);
        api.service.set_report_source(Box::new(move || {
            let api = weak_api.upgrade()?;
            Some(api.collect_report().to_json().to_string())
        }));
        Ok(api)
    }

    pub fn collect_report(&self) -> Report<'_> {
        let mut node = self.service.get_node_statistics();
        node.gauges.insert(
            "http_in_flight_bytes",
            self.body_reader.get_in_flight_bytes() as f64,
        );
        node.gauges.insert(
            "http_response_bytes",
            self.response_budget.get_used_bytes() as f64,
        );
        Report::collect_from(&self.metrics, node)
    }
}
