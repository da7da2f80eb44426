//! An HTTP server for the tests. It reorders concurrent writes, and answers some with 429 or 504.

mod table;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio::net::TcpListener;

pub use table::Defect;
use table::Table;

/// The state of one server.
pub struct MockServer {
    pub url: String,
    /// The paths of the requests to `/_freshdex/merges`.
    pub merge_requests: Mutex<Vec<String>>,
    table: Mutex<Table>,
    rng: Mutex<SmallRng>,
    statistics_request_count: Mutex<u64>,
}

impl MockServer {
    /// Starts a server on a free loopback port. It ends with the runtime.
    pub async fn start(defect: Option<Defect>) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = Arc::new(Self {
            url: format!("http://{}", listener.local_addr().unwrap()),
            merge_requests: Mutex::default(),
            table: Mutex::new(Table::new(defect)),
            rng: Mutex::new(SmallRng::seed_from_u64(1)),
            statistics_request_count: Mutex::default(),
        });
        let accepting_server = server.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let server = accepting_server.clone();
                let service = service_fn(move |request| server.clone().handle_request(request));
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
            }
        });
        server
    }

    async fn handle_request(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Full<Bytes>>, Infallible> {
        let (head, body) = request.into_parts();
        let body = String::from_utf8(body.collect().await.unwrap().to_bytes().into()).unwrap();
        let parse_body = || serde_json::from_str::<Value>(&body).unwrap_or_default();
        let apply_write = |action, id| {
            (
                self.table.lock().apply_write(action, id, parse_body()),
                json!({}),
            )
        };
        let segments: Vec<_> = head.uri.path().split('/').skip(1).collect();
        let (status, response) = match (head.method.as_str(), segments.as_slice()) {
            (_, [_, "_bulk"]) => self.handle_bulk(&body).await,
            (_, [_, "_search"]) if self.table.lock().defect == Some(Defect::RejectedSearch) => {
                (400, json!({"error": "parsing_exception"}))
            }
            (_, [_, "_search"]) => (200, self.table.lock().run_search(&parse_body())),
            ("GET", [_, "_doc", id]) => self
                .table
                .lock()
                .get_document(id)
                .map_or((404, json!({"found": false})), |document| (200, document)),
            ("PUT", [_, "_doc", id]) => apply_write("index", id),
            ("DELETE", [_, "_doc", id]) => apply_write("delete", id),
            (_, [_, "_update", id]) => apply_write("update", id),
            (_, ["_freshdex", "stats"]) => (200, self.build_statistics()),
            (_, ["_freshdex", "shards"]) => {
                let shard = json!({"index": "listings", "memtable_entries": 3, "run_entries": 4, "merge_lag_seconds": 5});
                (200, json!({"shards": [shard]}))
            }
            (_, ["_freshdex", "merges", action]) => {
                self.merge_requests.lock().push((*action).to_owned());
                (200, json!({}))
            }
            _ => (200, json!({})),
        };
        Ok(Response::builder()
            .status(status)
            .body(response.to_string().into())
            .unwrap())
    }

    async fn handle_bulk(&self, body: &str) -> (u16, Value) {
        let [delay_before, delay_after, failure_draw] =
            [(); 3].map(|()| self.rng.lock().random_range(0..20));
        tokio::time::sleep(Duration::from_millis(delay_before)).await;
        let applies_refusals = self.table.lock().defect == Some(Defect::AppliedRefusal);
        // A load that is repeated after a 504 is applied twice, which is harmless.
        let (status, is_applied) = match failure_draw {
            0..3 => (429, applies_refusals),
            3 => (504, delay_after % 2 == 0),
            _ => (200, true),
        };
        let response = if is_applied {
            self.table.lock().apply_bulk(body)
        } else {
            Value::Null
        };
        tokio::time::sleep(Duration::from_millis(delay_after)).await;
        (status, response)
    }

    /// Each call adds 2 CPU seconds and 10 PUTs.
    fn build_statistics(&self) -> Value {
        let mut count = self.statistics_request_count.lock();
        *count += 1;
        json!({
            "node_id": "mock", "process_cpu_seconds": 2 * *count, "resident_bytes": 7, "anonymous_bytes": 6,
            "counters": {"store_put_requests": 10 * *count},
        })
    }
}
