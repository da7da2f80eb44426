//! A connection that moves to another HTTP thread keeps its buffered input and its TLS session.

use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::harness::TestServer;

const TIMEOUT: Duration = Duration::from_secs(120);
/// The load stays low enough for the server to go from two threads to one.
const ROUND_INTERVAL: Duration = Duration::from_millis(50);
const REQUEST_START: &str = "DELETE /shop/_doc/";

fn format_request_end(id: usize, connection_option: &str) -> String {
    format!("{id} HTTP/1.1\r\nHost: localhost\r\nConnection: {connection_option}\r\n\r\n")
}

/// Sends pipelined deletes until two threads have served them. Each write ends inside a request, so the server has
/// buffered input whenever the connection moves.
async fn check_migration(server: &TestServer, stream: impl AsyncRead + AsyncWrite) {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let mut send_text = async |text: &str| {
        writer.write_all(text.as_bytes()).await.unwrap();
        writer.flush().await.unwrap();
    };
    let has_moved = || {
        let threads = &server.lock_state().write_threads;
        threads.first() != threads.last()
    };
    let send_requests = async {
        send_text(REQUEST_START).await;
        let mut next_id = 0;
        while !has_moved() {
            let parts = [next_id, next_id + 1]
                .map(|id| format_request_end(id, "keep-alive") + REQUEST_START);
            send_text(&parts.concat()).await;
            next_id += parts.len();
            sleep(ROUND_INTERVAL).await;
        }
        send_text(&format_request_end(next_id, "close")).await;
        next_id + 1
    };
    let mut text = String::new();
    let exchange = async { tokio::join!(send_requests, reader.read_to_string(&mut text)) };
    // A TLS connection ends without `close_notify`, which the reader reports as an error.
    let (request_count, _) = timeout(TIMEOUT, exchange).await.unwrap();
    let responses: Vec<_> = text.split("HTTP/1.1 ").skip(1).collect();
    assert_eq!(responses.len(), request_count);
    for (id, response) in responses.into_iter().enumerate() {
        assert!(response.starts_with("200"), "{response}");
        assert!(response.contains(&format!(r#""_id":"{id}""#)), "{response}");
    }
}

#[tokio::test]
async fn moved_connection_answers_every_pipelined_request_in_order() {
    let server = TestServer::start().await;
    let _first_thread_socket = server.open_socket().await;
    check_migration(&server, server.open_socket().await).await;
}

#[tokio::test]
async fn moved_tls_connection_answers_every_pipelined_request_in_order() {
    let (server, connector, _pem_file) = TestServer::start_with_tls().await;
    let _first_thread_socket = server.open_socket().await;
    let handshake = connector.connect("localhost".try_into().unwrap(), server.open_socket().await);
    check_migration(&server, handshake.await.unwrap()).await;
}

#[tokio::test]
async fn default_values_that_the_java_client_sends_have_no_effect() {
    let server = TestServer::start().await;
    let entry = r#"{"docs":[{"_id":"a","routing":null,"stored_fields":null,"version":-3,"version_type":"internal","_source":null}]}"#;
    for (request_line, body) in [
        (
            "POST /shop/_bulk",
            "{\"create\":{\"_id\":\"a\",\"version\":-4}}\n{}\n",
        ),
        ("PUT /shop/_create/a?version=-4", "{}"),
        ("POST /shop/_mget", entry),
    ] {
        let response = server.send_request(request_line, body).await;
        assert!(
            response.status == 200 && !response.text.contains("\"error\""),
            "{response:?}"
        );
    }
    // Ignoring it here would replace an existing row.
    server
        .send_request("PUT /shop/_doc/a?version=-4", "{}")
        .await
        .assert_error(400, "version");
}
