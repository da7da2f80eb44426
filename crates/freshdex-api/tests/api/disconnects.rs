//! Requests whose connection ends before their response.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;

use crate::connection::{BULK_HEAD, read_until_closed, send_text};
use crate::harness::TestServer;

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
