//! Requests whose connection ends before their response.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshdex_api::ApiArgs;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::connection::{BULK_HEAD, read_until_closed, send_text};
use crate::harness::TestServer;

const HANG_TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::test]
async fn abandoned_wait_releases_its_connection_permit() {
    let args = ApiArgs {
        max_connections: 1,
        ..ApiArgs::default()
    };
    let server = TestServer::start_with(args).await;
    for request_line in [
        "GET /_cluster/health?wait_for_nodes=9&timeout=1d",
        "DELETE /shop/_doc/a?wait_for_active_shards=9&timeout=1d",
    ] {
        let request = format!("{request_line} HTTP/1.1\r\nHost: localhost\r\n\r\n");
        drop(send_text(&server, &request).await);
        let response = timeout(HANG_TIMEOUT, server.send_request("GET /", "")).await;
        response.expect(request_line).expect_json(200);
    }
    assert!(server.lock_state().batches.is_empty());
}

#[tokio::test]
async fn service_learns_that_the_client_of_a_pending_write_has_disconnected() {
    let server = TestServer::start().await;
    let _pause = server.service.pause_lock.write().await;
    let socket = send_text(
        &server,
        "DELETE /shop/_doc/a HTTP/1.1\r\nHost: localhost\r\n\r\n",
    )
    .await;
    server.service.write_started.notified().await;
    let origin = server.lock_state().write_origins.pop().unwrap();
    assert!(!origin.is_disconnected.load(Relaxed));
    drop(socket);
    let wait_for_disconnection = async {
        while !origin.is_disconnected.load(Relaxed) {
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(HANG_TIMEOUT, wait_for_disconnection).await.unwrap();
}

#[tokio::test]
async fn client_that_closes_only_its_sending_side_gets_its_response() {
    let server = TestServer::start().await;
    for request_line in [
        "GET /_cluster/health?wait_for_nodes=2",
        "DELETE /shop/_doc/a",
    ] {
        let request = format!("{request_line} HTTP/1.1\r\nHost: localhost\r\n\r\n");
        let mut socket = send_text(&server, &request).await;
        socket.shutdown().await.unwrap();
        assert!(read_until_closed(socket).await.starts_with("HTTP/1.1 200"));
    }
}

#[tokio::test]
async fn last_response_of_a_drain_is_not_reset_by_a_pipelined_request() {
    let mut server = TestServer::start().await;
    let service = server.service.clone();
    let pause = service.pause_lock.write().await;
    let body = "{\"delete\":{\"_id\":\"a\"}}\n".repeat(2000);
    let request = format!("{BULK_HEAD}Content-Length: {}\r\n\r\n{body}", body.len());
    // Most of the response stays in the server's send buffer.
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let mut socket = socket.connect(server.address).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    service.write_started.notified().await;
    socket.write_all(request.as_bytes()).await.unwrap();
    server.shutdown_sender = None;
    while TcpStream::connect(server.address).await.is_ok() {
        sleep(Duration::from_millis(10)).await;
    }
    drop(pause);
    let text = read_until_closed(socket).await;
    assert!(text.ends_with("]}"));
    assert_eq!(
        text.matches("HTTP/1.1 200").count(),
        server.lock_state().batches.len()
    );
}
