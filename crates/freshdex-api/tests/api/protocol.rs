//! HTTP/1.1 framing: pipelining, fragmentation, chunks, persistence and malformed requests.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::connection::{BULK_HEAD, pad_bulk, read_until_closed, send_text};
use crate::harness::TestServer;
use crate::write::BULK;

const LAST_REQUEST: &str = "GET / HTTP/1.1\r\nConnection: x, Close\r\n\r\n";

/// Returns the status of each response, after checking that its body has the declared length.
fn list_statuses(mut text: &str) -> Vec<u16> {
    let mut statuses = Vec::new();
    while let Some((head, rest)) = text.split_once("\r\n\r\n") {
        statuses.push(
            head.strip_prefix("HTTP/1.1 ").unwrap()[..3]
                .parse()
                .unwrap(),
        );
        let length = head
            .lines()
            .find_map(|line| line.strip_prefix("content-length: "));
        text = &rest[length.map_or(0, |length| length.parse().unwrap())..];
    }
    assert_eq!(text, "");
    statuses
}

async fn exchange_text(server: &TestServer, text: &str) -> Vec<u16> {
    list_statuses(&read_until_closed(send_text(server, text).await).await)
}

fn encode_chunks(mut body: &str, random: &mut StdRng) -> String {
    let mut encoded = String::from("Transfer-Encoding: Chunked\r\n\r\n");
    while !body.is_empty() {
        let chunk;
        (chunk, body) = body.split_at(random.random_range(1..=body.len()));
        encoded += &format!(
            "{:X}{}\r\n{chunk}\r\n",
            chunk.len(),
            ["", ";name=value"][random.random_range(0..2)]
        );
    }
    encoded + ["0\r\n\r\n", "0\r\nTrailer: value\r\n\r\n"][random.random_range(0..2)]
}

#[tokio::test]
async fn pipelined_requests_give_same_batches_however_they_are_framed_and_fragmented() {
    let server = TestServer::start().await;
    server
        .send_request("POST /shop/_bulk", BULK)
        .await
        .expect_json(200);
    let mut bulk_count = 1;
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut text = String::new();
        let mut expected_statuses = Vec::new();
        for _request in 0..20 {
            let body = pad_bulk(BULK.len() + [0, 1, 16_000, 70_000][random.random_range(0..4)]);
            let framed_body = match random.random() {
                true => format!("content-LENGTH: {}\r\n\r\n{body}", body.len()),
                false => encode_chunks(&body, &mut random),
            };
            let (request, status) = match random.random_range(0..5) {
                0 => (
                    "\r\nGET http://localhost/shop/_doc/a?pretty HTTP/1.1\nHost: localhost\n\n"
                        .to_owned(),
                    200,
                ),
                1 => (
                    "GET / HTTP/1.0\r\nConnection: keep-alive\r\nContent-Length: 0\r\n\r\n"
                        .to_owned(),
                    200,
                ),
                2 => (
                    format!("POST /shop/_unknown HTTP/1.1\r\n{framed_body}"),
                    400,
                ),
                _ => (format!("{BULK_HEAD}{framed_body}"), 200),
            };
            bulk_count += usize::from(request.starts_with(BULK_HEAD));
            text += &request;
            expected_statuses.push(status);
        }
        text += LAST_REQUEST;
        expected_statuses.push(200);
        let socket = server.open_socket().await;
        socket.set_nodelay(true).unwrap();
        let (mut reader, mut writer) = socket.into_split();
        let send_fragments = async {
            let mut remainder = text.as_bytes();
            while !remainder.is_empty() {
                let limit_bytes = if remainder[0] == b' ' && random.random_ratio(1, 4) {
                    30_000
                } else {
                    1 << (seed % 16)
                };
                let fragment = remainder
                    .split_off(..random.random_range(1..=limit_bytes.min(remainder.len())));
                writer.write_all(fragment.unwrap()).await.unwrap();
            }
        };
        let mut responses = String::new();
        tokio::join!(send_fragments, reader.read_to_string(&mut responses))
            .1
            .unwrap();
        assert_eq!(list_statuses(&responses), expected_statuses, "seed {seed}");
    }
    let batches: Vec<_> = server
        .lock_state()
        .batches
        .iter()
        .map(|batch| format!("{batch:?}"))
        .collect();
    assert_eq!(batches, vec![batches[0].clone(); bulk_count]);
}

#[tokio::test]
async fn request_with_ambiguous_length_is_refused_and_ends_connection() {
    let server = TestServer::start().await;
    let length = BULK.len();
    let chunked = "Transfer-Encoding: chunked\r\n";
    for framing in [
        format!("Content-Length: {length}\r\nContent-Length: 0\r\n\r\n{BULK}"),
        format!("Content-Length: +{length}\r\n\r\n{BULK}"),
        format!("Content-Length: {length}, {length}\r\n\r\n{BULK}"),
        format!("Content-Length : {length}\r\n\r\n{BULK}"),
        "Content-Length: 99999999999999999999\r\n\r\n".to_owned(),
        format!("Content-Length: 5\r\n{chunked}\r\n0\r\n\r\n"),
        format!("{chunked}{chunked}\r\n0\r\n\r\n"),
        "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n".to_owned(),
        format!("{chunked}\r\n\r\n\r\n"),
        format!("{chunked}\r\n{length:x}\n{BULK}\r\n0\r\n\r\n"),
        format!("{chunked}\r\n{length:x}\r\n{BULK}x\r\n0\r\n\r\n"),
        format!("{chunked}\r\n{length:x}\r\n{BULK}\r\n0\r\n\n"),
        format!(
            "{chunked}\r\n{length:x};{}\r\n{BULK}\r\n0\r\n\r\n",
            "x".repeat(5000)
        ),
        format!("{chunked}\r\n10000000000000000\r\n\r\n"),
    ] {
        assert_eq!(
            exchange_text(&server, &format!("{BULK_HEAD}{framing}{LAST_REQUEST}")).await,
            [400],
            "{framing:.99}"
        );
    }
    assert_eq!(
        exchange_text(
            &server,
            &format!("POST /shop/_bulk HTTP/1.0\r\n{chunked}\r\n0\r\n\r\n")
        )
        .await,
        [400]
    );
    assert_eq!(exchange_text(&server, "\u{16}\u{3}\u{1}").await, [400]);
    assert!(server.lock_state().batches.is_empty());
}

#[tokio::test]
async fn head_above_limit_gets_431() {
    let server = TestServer::start().await;
    let pad_head = |suffix: &str| {
        format!(
            "GET / HTTP/1.0\r\nName: {}{suffix}",
            "x".repeat((128 << 10) - 26)
        )
    };
    assert_eq!(exchange_text(&server, &pad_head("\r\n\r\n")).await, [200]);
    assert_eq!(exchange_text(&server, &pad_head("xxxx")).await, [431]);
    assert_eq!(
        exchange_text(
            &server,
            &format!("GET / HTTP/1.1\r\n{}\r\n", "Name: x\r\n".repeat(101))
        )
        .await,
        [431]
    );
}

#[tokio::test]
async fn refusal_that_ends_connection_reaches_client_that_is_still_sending() {
    let server = TestServer::start().await;
    // More than the socket buffers hold.
    let padding = "x".repeat(32 << 20);
    let length = format!("Content-Length: {}\r\n\r\n", padding.len());
    for (start, status) in [
        ("GET / HTTP/1.1\r\nName: ".to_owned(), 431),
        (
            format!("POST /shop/_unknown HTTP/1.1\r\nExpect: 100-continue\r\n{length}"),
            400,
        ),
        (format!("{BULK_HEAD}Content-Length: 0\r\n{length}"), 400),
        (
            format!("{BULK_HEAD}Transfer-Encoding: chunked\r\n\r\n"),
            400,
        ),
    ] {
        assert_eq!(
            exchange_text(&server, &format!("{start}{padding}")).await,
            [status],
            "{start}"
        );
    }
}

#[tokio::test]
async fn body_is_requested_with_100_continue() {
    let server = TestServer::start().await;
    let head = format!(
        "{BULK_HEAD}Expect: 100-continue\r\nContent-Length: {}\r\n\r\n",
        BULK.len()
    );
    let mut socket = send_text(&server, &head).await;
    let mut interim_response = [0; 25];
    socket.read_exact(&mut interim_response).await.unwrap();
    assert_eq!(&interim_response, b"HTTP/1.1 100 Continue\r\n\r\n");
    socket
        .write_all(format!("{BULK}{LAST_REQUEST}").as_bytes())
        .await
        .unwrap();
    assert_eq!(list_statuses(&read_until_closed(socket).await), [200, 200]);
}

#[tokio::test]
async fn response_to_head_has_length_and_no_body() {
    let server = TestServer::start().await;
    let length = server.send_request("GET /", "").await.text.len();
    let response = read_until_closed(send_text(&server, "HEAD / HTTP/1.0\r\n\r\n").await).await;
    assert!(
        response.ends_with(&format!("content-length: {length}\r\n\r\n")),
        "{response}"
    );
}
