//! The OpenSearch-compatible REST layer: HTTP/1.1 in, [`freshdex_core::service::Service`] calls out.
//!
//! `server` assigns each connection to a `worker` thread. A request passes through `protocol`, `access` (browser checks,
//! API key), `route` and `parameters`, `admission`, `body` (size, memory budget, gzip) and one of the `handlers`. Every
//! refusal of a write precedes the call to the service, so a refused write is never applied.

mod access;
mod admission;
mod args;
mod body;
mod budget;
mod by_query;
mod contexts;
mod credentials;
mod dispatch;
mod error;
mod filter_path;
mod handlers;
mod hints;
mod limits;
mod metrics;
mod parameters;
mod protocol;
mod reformat;
mod response;
mod response_budget;
mod route;
mod scheduler;
mod search;
mod server;
mod status_page;
mod thread_count;
mod worker;
mod write;

pub use args::ApiArgs;
pub use server::serve;

/// The request decoders and response encoders, for benchmarks and fuzz tests.
#[doc(hidden)]
pub mod codec {
    pub use crate::error::ApiError;
    pub use crate::search::parse_search_body;
    pub use crate::write::{Batch, Bulk, ResponseFormat, parse_bulk};
}
