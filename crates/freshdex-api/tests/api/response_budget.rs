//! The size limit of a response, and the memory budget of all responses.

use freshdex_api::ApiArgs;
use freshdex_core::search::{Document, Hit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::TestServer;

/// Large responses share 96 MiB of it, and one read may fetch 48 MiB.
const BUDGET_MIB: u32 = 128;

async fn start_server(source_mib: usize) -> TestServer {
    let args = ApiArgs {
        max_body_mib: 1,
        max_in_flight_mib: BUDGET_MIB,
        ..ApiArgs::default()
    };
    let server = TestServer::start_with(args).await;
    let source_json = format!("\"{}\"", "x".repeat(source_mib << 20)).into();
    let document = Document {
        key: "a".into(),
        document_version: 1,
        sequence_number: 1,
        source_json,
        doc_values: None,
    };
    server.lock_state().search_response.hits = vec![Hit {
        document,
        score: None,
        sort_values: Vec::new(),
    }];
    server
}

#[tokio::test]
async fn search_above_source_limit_is_refused() {
    let server = start_server(49).await;
    server
        .send_request("GET /shop/_search", "")
        .await
        .assert_error(400, "exceed the limit of 50331648 bytes");
}

async fn open_unread_response(server: &TestServer) -> TcpStream {
    let mut socket = server.open_socket().await;
    socket
        .write_all(b"GET /shop/_search HTTP/1.1\r\nHost: localhost\r\n\r\n")
        .await
        .unwrap();
    let mut status_line = [0; 12];
    socket.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200");
    socket
}

#[tokio::test]
async fn unread_response_holds_budget_until_its_connection_closes() {
    let server = start_server(40).await;
    let socket = open_unread_response(&server).await;

    server
        .send_request("GET /shop/_search", "")
        .await
        .assert_error(429, "for responses");
    server
        .send_request("GET /shop/_doc/a", "")
        .await
        .expect_json(200);
    server
        .send_request("PUT /shop/_doc/a", "{}")
        .await
        .expect_json(200);

    drop(socket);
    while server
        .send_request("GET /_freshdex/stats", "")
        .await
        .expect_json(200)["gauges"]["http_response_bytes"]
        != 0.0
    {}
    assert_eq!(
        server.send_request("GET /shop/_search", "").await.status,
        200
    );
}

#[tokio::test]
async fn search_with_a_large_size_and_few_hits_needs_no_budget() {
    let server = start_server(40).await;
    let _socket = open_unread_response(&server).await;
    server.lock_state().search_response.hits[0]
        .document
        .source_json = format!("\"{}\"", "x".repeat(15 << 20)).into();
    let _sockets = [
        open_unread_response(&server).await,
        open_unread_response(&server).await,
    ];
    server.lock_state().search_response.hits.clear();
    let response = server.send_request("GET /shop/_search?size=10000", "");
    response.await.expect_json(200);
}
