//! The CPU time of the REST layer on requests shaped like the reference workload, against a service that does nothing.
//!
//! `cargo bench -p freshdex-api [-- FILTER]` runs the cases whose name contains `FILTER`.

mod null_service;
mod workload;

use std::hint::black_box;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshdex_api::codec::{ResponseFormat, parse_bulk, parse_search_body};
use freshdex_api::{ApiArgs, serve};
use freshdex_core::service::Index;
use freshdex_runtime::get_thread_cpu_time;
use http_body_util::{BodyExt, Full};
use hyper_util::rt::TokioIo;
use rustix::time::{ClockId, clock_gettime};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};

use self::null_service::{NullService, create_results};
use self::workload::{BULK_ITEM_COUNT, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROUND_COUNT: usize = 5;
const ROUND_CPU_TIME: Duration = Duration::from_millis(300);

/// Prints the lowest, median and highest of the nanoseconds that `run_round` returns.
fn report_case(name: &str, mut run_round: impl FnMut() -> f64) {
    if std::env::args()
        .skip(1)
        .all(|filter| filter.starts_with('-') || name.contains(&filter))
    {
        let mut nanos: Vec<f64> = (0..ROUND_COUNT).map(|_| run_round()).collect();
        nanos.sort_by(f64::total_cmp);
        println!(
            "{name:<48} {:>8.0} ns  ({:.0} to {:.0})",
            nanos[ROUND_COUNT / 2],
            nanos[0],
            nanos[ROUND_COUNT - 1]
        );
    }
}

/// Measures `process` per unit, where each of `inputs` has `unit_count` units.
fn measure_function<I, O>(name: &str, inputs: &[I], unit_count: usize, process: impl Fn(&I) -> O) {
    report_case(name, || {
        let start_time = get_thread_cpu_time();
        let mut pass_count = 0;
        while get_thread_cpu_time() - start_time < ROUND_CPU_TIME {
            inputs
                .iter()
                .for_each(|input| drop(black_box(process(black_box(input)))));
            pass_count += 1;
        }
        (get_thread_cpu_time() - start_time).as_nanos() as f64
            / (pass_count * inputs.len() * unit_count) as f64
    });
}

fn create_runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

/// Measures a one-thread server, user and kernel time, per request, while another thread runs the clients.
fn measure_server(
    name: &str,
    index: &Index,
    request_line: &str,
    bodies: &[Bytes],
    connection_count: usize,
    request_count: usize,
) {
    let (method, path) = request_line.split_once(' ').unwrap();
    let run_connection = async |address, first_index| {
        let socket = TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(socket))
            .await
            .unwrap();
        tokio::spawn(connection);
        for body in bodies
            .iter()
            .cycle()
            .skip(first_index)
            .take(request_count / connection_count)
        {
            let builder = http::Request::builder()
                .method(method)
                .uri(path)
                .header("host", "localhost");
            let request = builder
                .header("content-type", "application/json")
                .body(Full::new(body.clone()))
                .unwrap();
            sender.ready().await.unwrap();
            let response = sender.send_request(request).await.unwrap();
            assert_eq!(response.status(), 200);
            response.into_body().collect().await.unwrap();
        }
    };
    report_case(name, || {
        let runtime = create_runtime();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        let (shutdown_sender, shutdown_receiver) = tokio::sync::oneshot::channel::<()>();
        let get_process_cpu_time =
            || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
        let start_time = get_process_cpu_time();
        let client_cpu_time = std::thread::scope(|scope| {
            let client = scope.spawn(|| {
                let connections =
                    (0..connection_count).map(|first_index| run_connection(address, first_index));
                create_runtime().block_on(futures::future::join_all(connections));
                drop(shutdown_sender);
                get_thread_cpu_time()
            });
            let service = Arc::new(NullService::new(index.clone()));
            let shutdown = async { _ = shutdown_receiver.await };
            runtime
                .block_on(serve(
                    listener,
                    service,
                    &ApiArgs::default(),
                    NonZeroUsize::MIN,
                    futures::stream::empty(),
                    shutdown,
                    async {},
                ))
                .unwrap();
            client.join().unwrap()
        });
        (get_process_cpu_time() - start_time - client_cpu_time).as_nanos() as f64
            / request_count as f64
    });
}

fn main() {
    let mut workload = Workload::new();
    let index = workload.index.clone();
    let definition = &index.definition;
    let parse_body = |body: &Bytes| {
        let mut bulk = parse_bulk(definition, body).unwrap();
        let shards = bulk.batches[0].take_operations();
        assert_eq!(
            shards
                .iter()
                .map(|shard| shard.operation_count as usize)
                .sum::<usize>(),
            BULK_ITEM_COUNT
        );
        (bulk, shards)
    };
    let mixed_bulks = workload.create_bulks(0..100);
    let long_bulks = Workload {
        has_long_components: true,
        ..Workload::new()
    }
    .create_bulks(92..97);
    for (name, bulks) in [
        ("price patch", &workload.create_bulks(0..70)),
        ("description patch", &workload.create_bulks(70..92)),
        ("full upsert", &workload.create_bulks(92..97)),
        ("full upsert, 17 digits", &long_bulks),
        ("reference mix", &mixed_bulks),
    ] {
        measure_function(
            &format!("parse item: {name}"),
            bulks,
            BULK_ITEM_COUNT,
            parse_body,
        );
        measure_function(
            &format!("serde_json::Value item: {name}"),
            bulks,
            BULK_ITEM_COUNT,
            |body| {
                serde_json::Deserializer::from_slice(body)
                    .into_iter::<serde_json::Value>()
                    .map(Result::unwrap)
                    .count()
            },
        );
    }
    let batches: Vec<_> = mixed_bulks
        .iter()
        .map(parse_body)
        .map(|(bulk, shards)| (bulk, [Ok(create_results(&shards))]))
        .collect();
    measure_function(
        "write response item",
        &batches,
        BULK_ITEM_COUNT,
        |(bulk, results)| bulk.write_response(results, ResponseFormat::default(), Duration::ZERO),
    );
    let searches = workload.create_searches();
    for (name, bodies) in &searches {
        measure_function(&format!("parse search: {name}"), bodies, 1, |body| {
            parse_search_body(&definition.schema, body).unwrap()
        });
    }
    let patches = workload.create_patches();
    measure_server(
        "HTTP: bulk of 100",
        &index,
        "POST /listings/_bulk",
        &mixed_bulks,
        32,
        3200,
    );
    let request_line = "POST /listings/_bulk?filter_path=errors,items.*.error";
    measure_server(
        "HTTP: bulk of 100 with filter_path",
        &index,
        request_line,
        &mixed_bulks,
        32,
        3200,
    );
    measure_server(
        "HTTP: patch, 400 connections",
        &index,
        "POST /listings/_update/listing-1234567",
        &patches,
        400,
        60_000,
    );
    measure_server(
        "HTTP: get",
        &index,
        "GET /listings/_doc/listing-1234567?_source_excludes=embedding",
        &[Bytes::new()],
        32,
        32_000,
    );
    measure_server(
        "HTTP: filter search, 20 hits",
        &index,
        "POST /listings/_search",
        &searches[0].1,
        32,
        16_000,
    );
}
