//! Body limits, the memory budget, timeouts, disconnects and shutdown.

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use freshdex_api::ApiArgs;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{TestServer, send_on_stream};
use crate::write::BULK;

const MIB: usize = 1 << 20;
pub const BULK_HEAD: &str =
    "POST /shop/_bulk HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-ndjson\r\n";

pub fn pad_bulk(size_bytes: usize) -> String {
    format!("{BULK}{}", " ".repeat(size_bytes - BULK.len()))
}

fn compress_text(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

pub async fn send_text(server: &TestServer, text: &str) -> TcpStream {
    let mut socket = server.open_socket().await;
    socket.write_all(text.as_bytes()).await.unwrap();
    socket
}

pub async fn read_until_closed(mut socket: TcpStream) -> String {
    let mut text = String::new();
    socket.read_to_string(&mut text).await.unwrap();
    text
}

#[tokio::test]
async fn body_above_limit_is_refused_in_every_encoding() {
    let server = TestServer::start_with(ApiArgs {
        max_body_mib: 1,
        ..ApiArgs::default()
    })
    .await;
    let gzip = [("content-encoding", "gzip")];
    for (size_bytes, status) in [
        (BULK.len(), 200),
        (MIB, 200),
        (MIB + 1, 413),
        (20 * MIB, 413),
    ] {
        let body = pad_bulk(size_bytes);
        assert_eq!(
            server.send_request("POST /shop/_bulk", &body).await.status,
            status
        );
        assert_eq!(
            server
                .send_with_headers("POST /shop/_bulk", &gzip, compress_text(&body))
                .await
                .status,
            status
        );
        let chunked = format!(
            "{BULK_HEAD}Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n{size_bytes:x}\r\n{body}\r\n0\r\n\r\n"
        );
        assert!(
            read_until_closed(send_text(&server, &chunked).await)
                .await
                .starts_with(&format!("HTTP/1.1 {status}"))
        );
    }
    let expectation =
        format!("{BULK_HEAD}Expect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n");
    assert!(
        read_until_closed(send_text(&server, &expectation).await)
            .await
            .starts_with("HTTP/1.1 413")
    );
    server
        .send_request("POST /shop/_search", " ".repeat(8 * MIB + 1))
        .await
        .assert_error(413, "8388608 bytes");
    server
        .send_with_headers("POST /shop/_bulk", &gzip, &compress_text(BULK)[..100])
        .await
        .assert_error(400, "gzip");
    server
        .send_with_headers("POST /shop/_bulk", &[("content-encoding", "br")], BULK)
        .await
        .assert_error(415, "[br]");
    assert_eq!(server.lock_state().batches.len(), 6);
}

#[tokio::test]
async fn refused_bulk_is_not_decompressed_to_its_end() {
    let server = TestServer::start().await;
    let action = r#"{"delete":{"_index":"shop","_id":"a"}}"#;
    let mut truncated_body = compress_text(&format!("{action}\n{}", " ".repeat(MIB)));
    truncated_body.pop();
    for (index_name, status, cause) in [("shop", 429, "pending writes"), ("other", 400, "gzip")] {
        server.lock_state().overloaded_index_name = Some(index_name);
        server
            .send_with_headers(
                "POST /_bulk",
                &[("content-encoding", "gzip")],
                &truncated_body,
            )
            .await
            .assert_error(status, cause);
    }
}

#[tokio::test]
async fn large_body_beyond_budget_gets_429_while_small_one_is_admitted() {
    let server = TestServer::start_with(ApiArgs {
        max_body_mib: 2,
        max_in_flight_mib: 4,
        ..ApiArgs::default()
    })
    .await;
    let pause = server.service.pause_lock.write().await;
    let send_large_bulk = || server.send_request("POST /shop/_bulk", pad_bulk(2 * MIB));
    let (held_response, ()) = tokio::join!(send_large_bulk(), async {
        server.service.write_started.notified().await;
        let refusal = send_large_bulk().await;
        refusal.assert_error(429, "budget");
        assert!(refusal.headers.contains_key("retry-after"));
        server
            .send_request("POST /shop/_mget", r#"{"ids":[1]}"#)
            .await
            .expect_json(200);
        drop(pause);
    });
    held_response.expect_json(200);
    send_large_bulk().await.expect_json(200);
    assert_eq!(server.lock_state().batches.len(), 2);
}

#[tokio::test]
async fn idle_connection_and_incomplete_headers_are_closed_and_release_connection_permit() {
    let args = ApiArgs {
        idle_timeout: Duration::from_millis(20),
        max_connections: 1,
        ..ApiArgs::default()
    };
    let server = TestServer::start_with(args).await;
    let sockets = [
        send_text(&server, "").await,
        send_text(&server, BULK_HEAD).await,
    ];
    for socket in sockets {
        assert_eq!(read_until_closed(socket).await, "");
    }
}

#[tokio::test]
async fn incomplete_body_is_never_applied() {
    let server = TestServer::start_with(ApiArgs {
        body_timeout: Duration::from_millis(20),
        ..ApiArgs::default()
    })
    .await;
    let request = format!(
        "{BULK_HEAD}Content-Length: {}\r\n\r\n{BULK}",
        BULK.len() + 1
    );
    assert!(
        read_until_closed(send_text(&server, &request).await)
            .await
            .starts_with("HTTP/1.1 408")
    );
    let mut socket = send_text(&server, &request).await;
    socket.shutdown().await.unwrap();
    assert!(read_until_closed(socket).await.starts_with("HTTP/1.1 4"));
    assert!(server.lock_state().batches.is_empty());
}

#[tokio::test]
async fn write_runs_to_completion_after_client_disconnects() {
    let server = TestServer::start().await;
    let pause = server.service.pause_lock.write().await;
    let socket = send_text(
        &server,
        &format!("{BULK_HEAD}Content-Length: {}\r\n\r\n{BULK}", BULK.len()),
    )
    .await;
    server.service.write_started.notified().await;
    drop(socket);
    // The server sees the disconnect before it answers this request.
    server.send_request("GET /", "").await.expect_json(200);
    drop(pause);
    server.service.write_finished.notified().await;
    assert_eq!(server.lock_state().batches.len(), 1);
}

#[tokio::test]
async fn shutdown_closes_idle_connection_with_503_and_finishes_request_in_flight() {
    let mut server = TestServer::start().await;
    let service = server.service.clone();
    let pause = service.pause_lock.write().await;
    let idle_sockets = [
        send_text(&server, "").await,
        send_text(&server, BULK_HEAD).await,
    ];
    let write = tokio::spawn(send_on_stream(
        server.open_socket().await,
        "DELETE /shop/_doc/a",
        &[],
        Bytes::new(),
    ));
    service.write_started.notified().await;
    server.shutdown_sender = None;
    for socket in idle_sockets {
        let response = read_until_closed(socket).await;
        assert!(
            response.starts_with("HTTP/1.1 503") && response.contains("connection: close"),
            "{response}"
        );
    }
    assert!(!server.task.is_finished());
    drop(pause);
    let response = write.await.unwrap();
    assert_eq!(
        (
            response.status,
            response.headers["connection"].to_str().unwrap()
        ),
        (200, "close")
    );
    server.task.await.unwrap().unwrap();
}

#[tokio::test]
async fn readiness_fails_during_shutdown_delay_while_new_connections_are_served() {
    let args = ApiArgs {
        shutdown_delay: Duration::from_hours(1),
        ..ApiArgs::default()
    };
    let mut server = TestServer::start_with(args).await;
    server
        .send_request("GET /_freshdex/ready", "")
        .await
        .expect_json(200);
    server.shutdown_sender = None;
    let wait_until_stopping =
        async { while server.send_request("GET /_freshdex/ready", "").await.status == 200 {} };
    tokio::time::timeout(Duration::from_mins(1), wait_until_stopping)
        .await
        .unwrap();
    server
        .send_request("GET /_freshdex/ready", "")
        .await
        .assert_error(503, "stopping");
    let response = server.send_request("POST /shop/_bulk", BULK).await;
    assert_eq!(
        (
            response.status,
            response.headers["connection"].to_str().unwrap()
        ),
        (200, "keep-alive")
    );
}
