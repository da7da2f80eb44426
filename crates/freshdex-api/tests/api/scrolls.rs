//! Scrolls and changes by query on a mock snapshot.

use std::sync::Arc;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use freshdex_api::ApiArgs;
use freshdex_core::Result;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::pinned_index::{PinnedIndex, Scroll};
use freshdex_core::search::{Hit, SearchRequest, SearchResponse};
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use crate::connection::{read_until_closed, send_text};
use crate::harness::TestServer;
use crate::mock_service::{MockService, create_document};

const HANG_TIMEOUT: Duration = Duration::from_secs(30);

/// A page waits like a write.
#[derive(Clone)]
struct MockScroll {
    service: Arc<MockService>,
    keys: &'static [&'static str],
    position: usize,
}

#[async_trait]
impl PinnedIndex for MockScroll {
    async fn search(&self, _: SearchRequest) -> Result<SearchResponse> {
        Ok(SearchResponse::default())
    }

    async fn delay_drains(&self) -> Result<()> {
        Ok(())
    }

    async fn open_scroll(self: Arc<Self>, _: SearchRequest, _: bool) -> Result<Box<dyn Scroll>> {
        Ok(Box::new(Self::clone(&self)))
    }
}

#[async_trait]
impl Scroll for MockScroll {
    fn get_match_count(&self) -> u64 {
        self.keys.len() as u64
    }

    async fn read_page(&mut self, hit_limit: u32, _: u64) -> Result<Vec<Hit>> {
        drop(self.service.pause_lock.read().await);
        let create_hit = |key| Hit {
            document: create_document(key),
            score: None,
            sort_values: Vec::new(),
        };
        let keys = self.keys.iter().copied().skip(self.position);
        Ok(keys.take(hit_limit as usize).map(create_hit).collect())
    }

    fn skip_hits(&mut self, hit_count: usize) {
        self.position += hit_count;
    }
}

/// Returns a server that has one connection at a time, and the request line for the page with `b`.
async fn open_scroll() -> (TestServer, String) {
    open_scroll_with_keys(&["a", "b"]).await
}

async fn open_scroll_with_keys(keys: &'static [&'static str]) -> (TestServer, String) {
    let server = TestServer::start_with(ApiArgs {
        max_connections: 1,
        ..ApiArgs::default()
    })
    .await;
    let service = server.service.clone();
    server.lock_state().pinned_index = Some(Arc::new(MockScroll {
        service,
        keys,
        position: 0,
    }));
    let response = server
        .send_request("GET /shop/_search?scroll=1h&size=1", "")
        .await;
    let id = response.expect_json(200)["_scroll_id"]
        .as_str()
        .unwrap()
        .to_owned();
    (server, format!("GET /_search/scroll?scroll_id={id}"))
}

#[tokio::test]
async fn page_whose_client_has_timed_out_is_returned_to_the_repetition() {
    let (server, request_line) = open_scroll().await;
    let pause = server.service.pause_lock.write().await;
    drop(
        send_text(
            &server,
            &format!("{request_line} HTTP/1.1\r\nHost: localhost\r\n\r\n"),
        )
        .await,
    );
    // This connection is served once the abandoned one has ended.
    _ = tokio::time::timeout(Duration::from_secs(60), server.send_request("GET /", "")).await;
    drop(pause);
    let page = server
        .send_request(&request_line, "")
        .await
        .expect_json(200);
    assert_eq!(page["hits"]["hits"][0]["_id"], "b");
}

#[tokio::test]
async fn first_scroll_id_does_not_skip_the_last_page_after_a_reconnect() {
    // The second client has read the empty page before it reconnects.
    for (page_count, expected_status) in [(1, 404), (2, 200)] {
        let (server, request_line) = open_scroll().await;
        let format_request = |line| format!("{line} HTTP/1.1\r\nHost: localhost\r\n");
        let mut requests = vec![format_request("GET /")];
        requests.extend(vec![format_request(&request_line); page_count]);
        let text = requests.join("\r\n") + "Connection: close\r\n\r\n";
        read_until_closed(send_text(&server, &text).await).await;
        let response = server.send_request(&request_line, "").await;
        response.expect_json(expected_status);
    }
}

#[tokio::test]
async fn client_that_keeps_the_first_id_can_clear_the_scroll_with_the_last_id() {
    let (server, request_line) = open_scroll().await;
    (server.send_request(&request_line, "").await).expect_json(200);
    let page = (server.send_request(&request_line, "").await).expect_json(200);
    assert_eq!(page["hits"]["hits"][0], Value::Null);
    let id = page["_scroll_id"].as_str().unwrap();
    let clearing_line = format!("DELETE /_search/scroll?scroll_id={id}");
    (server.send_request(&clearing_line, "").await).expect_json(200);
}

#[tokio::test]
async fn empty_page_that_cannot_be_sent_leaves_its_scroll_open() {
    let (server, request_line) = open_scroll_with_keys(&["a"]).await;
    let pause = server.service.pause_lock.write().await;
    // The pipelined input hides the reset from the server until it writes the page.
    let padding = "x".repeat(40 << 10);
    let text = format!("{request_line} HTTP/1.1\r\nHost: localhost\r\n\r\n{padding}");
    let socket = send_text(&server, &text).await;
    sleep(Duration::from_millis(300)).await;
    socket.set_zero_linger().unwrap();
    drop(socket);
    drop(pause);
    let page = (server.send_request(&request_line, "").await).expect_json(200);
    assert_eq!(page["hits"]["hits"][0], Value::Null);
}

/// A client that keeps the first id and loses no response sends the same requests.
#[tokio::test]
#[should_panic(expected = "known issue: two pages are skipped")]
async fn known_issue_first_scroll_id_skips_all_pages_after_two_lost_responses() {
    let (server, request_line) = open_scroll_with_keys(&["a", "b", "c"]).await;
    for _ in 0..2 {
        (server.send_request(&request_line, "").await).expect_json(200);
    }
    let response = server.send_request(&request_line, "").await;
    assert!(
        response.status != 200 || response.expect_json(200)["hits"]["hits"][0] != Value::Null,
        "known issue: two pages are skipped"
    );
}

/// A loop of `curl` commands that keeps the first id sends the same requests, and needs the empty page.
#[tokio::test]
#[should_panic(expected = "known issue: the last page is skipped")]
async fn known_issue_first_scroll_id_skips_a_last_page_that_was_lost_in_transit() {
    let (server, request_line) = open_scroll().await;
    server
        .send_request(&request_line, "")
        .await
        .expect_json(200);
    let response = server.send_request(&request_line, "").await;
    assert!(
        response.status != 200 || response.expect_json(200)["hits"]["hits"][0] != Value::Null,
        "known issue: the last page is skipped"
    );
}

/// After a 504, a client would repeat the change on the next index of that name.
#[tokio::test]
async fn change_by_query_reports_the_deletion_of_its_index_during_a_batch() {
    let (server, _) = open_scroll().await;
    let error = freshdex_core::Error::new(freshdex_core::ErrorKind::OutcomeUnknown, "deleted");
    server.lock_state().error = Some(error);
    let mut has_written = false;
    server.lock_state().call_hook = Some(Box::new(move |state| {
        if has_written {
            state.indexes.clear();
        }
        has_written = !state.write_attempts.is_empty();
    }));
    let body = r#"{"query":{"match_all":{}}}"#;
    let response = server
        .send_request("POST /shop/_delete_by_query", body)
        .await;
    response.assert_error(500, "index_not_found_exception");
}

#[tokio::test]
async fn request_whose_connection_ended_before_it_was_read_does_not_advance_the_scroll() {
    let (server, request_line) = open_scroll().await;
    // The incomplete request holds the only connection permit.
    let blocking_socket = send_text(&server, "GET /").await;
    let request = format!("{request_line} HTTP/1.1\r\nHost: localhost\r\n\r\n");
    let mut socket = send_text(&server, &request).await;
    socket.shutdown().await.unwrap();
    drop(blocking_socket);
    read_until_closed(socket).await;
    let response = server.send_request(&request_line, "").await;
    assert_eq!(response.expect_json(200)["hits"]["hits"][0]["_id"], "b");
}

/// Sends the first id of a scroll in process 1.
const FORWARDED_REQUEST_LINE: &str = "GET /_search/scroll?scroll_id=1:7:1";

/// Returns the reply of process 1 with the page `page_number`.
fn encode_page_reply(page_number: u64) -> Result<bytes::Bytes> {
    let body = format!(r#"{{"hits":{{}},"_scroll_id":"1:7:{}"}}"#, page_number + 1);
    Ok(postcard::to_stdvec(&(200u16, body.as_bytes()))
        .unwrap()
        .into())
}

fn encode_id_reply() -> Result<bytes::Bytes> {
    Ok(postcard::to_stdvec(&(200u16, "1")).unwrap().into())
}

#[tokio::test]
async fn first_scroll_id_is_forwarded_only_after_its_node_has_answered() {
    let server = TestServer::start().await;
    server.lock_state().knows_other_process = true;
    server.lock_state().call_replies = [encode_id_reply(), encode_page_reply(1)].into();
    let response = server.send_request(FORWARDED_REQUEST_LINE, "").await;
    assert_eq!(response.expect_json(200)["_scroll_id"], "1:7:2");
}

#[tokio::test]
async fn overtaken_scroll_request_gets_a_new_id_unless_it_may_have_run() {
    let server = TestServer::start().await;
    server.lock_state().knows_other_process = true;
    for (has_lost_reply, expected_status) in [(false, 200), (true, 404)] {
        let conflict = Ok(postcard::to_stdvec(&(409u16, "{}")).unwrap().into());
        let mut replies = vec![
            encode_id_reply(),
            conflict,
            encode_id_reply(),
            encode_page_reply(2),
        ];
        if has_lost_reply {
            replies.insert(1, Err(freshdex_core::Error::unavailable("no reply")));
        }
        server.lock_state().call_replies = replies.into();
        let response = server.send_request(FORWARDED_REQUEST_LINE, "").await;
        response.expect_json(expected_status);
    }
}

#[tokio::test]
async fn first_scroll_id_skips_no_page_after_an_absence_of_its_node() {
    let server = TestServer::start().await;
    for (page_number, expected_status) in [(1, 200), (2, 404)] {
        server.lock_state().call_replies =
            [encode_id_reply(), encode_page_reply(page_number)].into();
        let response = server.send_request(FORWARDED_REQUEST_LINE, "").await;
        response.expect_json(expected_status);
    }
}

#[tokio::test]
async fn first_scroll_id_is_forwarded_again_to_a_node_that_recognizes_duplicates() {
    let server = TestServer::start().await;
    server.lock_state().knows_other_process = true;
    for (page_number, expected_status) in [(1, 200), (2, 404)] {
        let error = freshdex_core::Error::unavailable("the node does not answer");
        server.lock_state().call_replies = [
            encode_id_reply(),
            Err(error),
            encode_page_reply(page_number),
        ]
        .into();
        let response = server.send_request(FORWARDED_REQUEST_LINE, "").await;
        response.expect_json(expected_status);
    }
}

#[tokio::test]
async fn request_that_overlaps_an_unreported_one_skips_no_page() {
    const READ_NEXT_PAGE: u32 = 7;
    const ALLOCATE_REQUEST_ID: u32 = 8;
    let (server, request_line) = open_scroll_with_keys(&["a", "b", "c", "d"]).await;
    let number: u64 = request_line.split(':').nth(1).unwrap().parse().unwrap();
    let send_call = async |call: Vec<u8>| {
        let reply = server.lock_state().call_handler.as_ref().unwrap()(call.into());
        let (status, body): (u16, Vec<u8>) = postcard::from_bytes(&reply.await.unwrap()).unwrap();
        (status, serde_json::from_slice::<Value>(&body).unwrap())
    };
    let mut outcomes = Vec::new();
    for overlapping_count in [1, 2, 1] {
        let mut request_ids = Vec::new();
        for _ in 0..overlapping_count {
            let (_, reply) = send_call(postcard::to_stdvec(&ALLOCATE_REQUEST_ID).unwrap()).await;
            request_ids.push(reply.as_u64().unwrap());
        }
        for request_id in request_ids {
            let page_request = ((0_u64, number, 1_u64), None::<Duration>, false);
            let call = (READ_NEXT_PAGE, page_request, (request_id, false));
            let (status, page) = send_call(postcard::to_stdvec(&call).unwrap()).await;
            let key = page["hits"]["hits"][0]["_id"].as_str();
            outcomes.push(key.map_or(status.to_string(), str::to_owned));
        }
    }
    assert_eq!(outcomes, ["b", "c", "404", "404"]);
}

#[tokio::test]
async fn forwarded_page_is_returned_again_unless_its_delivery_is_reported() {
    const READ_REPORTED_PAGE: u32 = 10;
    const REPORT_DELIVERY: u32 = 11;
    let (server, request_line) = open_scroll_with_keys(&["a", "b", "c", "d"]).await;
    let number: u64 = request_line.split(':').nth(1).unwrap().parse().unwrap();
    let send_call = |call: Vec<u8>| {
        let reply = server.lock_state().call_handler.as_ref().unwrap()(call.into());
        async {
            let (status, body): (u16, Vec<u8>) =
                postcard::from_bytes(&reply.await.unwrap()).unwrap();
            let body: Value = serde_json::from_slice(&body).unwrap();
            body["hits"]["hits"][0]["_id"]
                .as_str()
                .map_or(status.to_string(), str::to_owned)
        }
    };
    let request_page = |request_id: u64| {
        let page_request = ((0_u64, number, 1_u64), None::<Duration>, false);
        let call = (READ_REPORTED_PAGE, page_request, (request_id, false));
        send_call(postcard::to_stdvec(&call).unwrap())
    };
    let report_delivery = |request_id: u64, is_delivered: bool| {
        let call = (REPORT_DELIVERY, (0_u64, number), request_id, is_delivered);
        send_call(postcard::to_stdvec(&call).unwrap())
    };
    // The report precedes the repetition, follows it, and overtakes its own request.
    assert_eq!(request_page(1).await, "b");
    report_delivery(1, false).await;
    assert_eq!(request_page(2).await, "b");
    let (page, _) = tokio::join!(request_page(3), report_delivery(2, false));
    assert_eq!(page, "b");
    let (page, _) = tokio::join!(request_page(4), report_delivery(3, true));
    assert_eq!(page, "c");
    report_delivery(5, false).await;
    assert_eq!(request_page(5).await, "503");
    // The node of request 4 sends no report.
    assert_eq!(request_page(6).await, "404");
}

#[tokio::test]
async fn page_that_is_being_written_is_passed_only_after_a_later_report_of_its_connection() {
    const READ_REPORTED_PAGE: u32 = 10;
    const REPORT_DELIVERY: u32 = 11;
    const REPORT_OPEN_CONNECTION: u32 = 12;
    let (server, request_line) = open_scroll_with_keys(&["a", "b", "c", "d", "e"]).await;
    let number: u64 = request_line.split(':').nth(1).unwrap().parse().unwrap();
    let send_call = |call: Vec<u8>| {
        let reply = server.lock_state().call_handler.as_ref().unwrap()(call.into());
        async {
            let (status, body): (u16, Vec<u8>) =
                postcard::from_bytes(&reply.await.unwrap()).unwrap();
            let body: Value = serde_json::from_slice(&body).unwrap();
            let key = body["hits"]["hits"][0]["_id"].as_str();
            key.map_or(status.to_string(), str::to_owned)
        }
    };
    let request_page = |request_id: u64| {
        let page_request = ((0_u64, number, 1_u64), None::<Duration>, false);
        let call = (READ_REPORTED_PAGE, page_request, (request_id, false));
        send_call(postcard::to_stdvec(&call).unwrap())
    };
    let report_delivery = |request_id: u64, is_delivered: bool| {
        let call = (REPORT_DELIVERY, (0_u64, number), request_id, is_delivered);
        send_call(postcard::to_stdvec(&call).unwrap())
    };
    let report_open_connection = |request_id: u64, later_id: u64| {
        let call = (
            REPORT_OPEN_CONNECTION,
            (0_u64, number),
            request_id,
            later_id,
        );
        send_call(postcard::to_stdvec(&call).unwrap())
    };
    // The report of the open connection precedes the repetition.
    assert_eq!(request_page(1).await, "b");
    report_open_connection(1, 2).await;
    let (page, _) = tokio::join!(request_page(3), report_delivery(1, false));
    assert_eq!(page, "b");
    // A delayed report does not replace the final one.
    report_delivery(3, false).await;
    report_open_connection(3, 5).await;
    assert_eq!(request_page(4).await, "b");
    // Two concurrent requests pass the page of request 4, which is then lost.
    report_open_connection(4, 8).await;
    assert_eq!(request_page(6).await, "c");
    report_delivery(6, true).await;
    assert_eq!(request_page(7).await, "d");
    report_delivery(7, true).await;
    report_delivery(4, false).await;
    assert_eq!(request_page(9).await, "404");
    assert_eq!(request_page(10).await, "404");
}

#[tokio::test]
async fn page_that_counts_as_undelivered_is_not_sent() {
    let (server, request_line) = open_scroll().await;
    let pause = server.service.pause_lock.write().await;
    // This much pipelined input hides the end of the input from the handler, but not from the last check.
    let padding = "\n".repeat(16 << 10);
    let text = format!("{request_line} HTTP/1.1\r\nHost: localhost\r\n\r\n{padding}");
    let mut socket = send_text(&server, &text).await;
    socket.shutdown().await.unwrap();
    drop(pause);
    let response = read_until_closed(socket).await;
    assert!(response.starts_with("HTTP/1.1 503"), "{response}");
    let page = (server.send_request(&request_line, "").await).expect_json(200);
    assert_eq!(page["hits"]["hits"][0]["_id"], "b");
}

#[tokio::test]
async fn forwarding_node_reports_a_delivery_or_closes_the_scroll_during_an_upgrade() {
    let lost_reply = || Err(freshdex_core::Error::unavailable("no reply"));
    // The calls are `ReportDelivery` with its flag, and `CloseScrolls`.
    for (cluster_version, has_lost_reply, expected_call) in [
        (ClusterVersion::V5, false, [11, 1, 7, 1, 1].as_slice()),
        (ClusterVersion::V5, true, &[11, 1, 7, 1, 0]),
        (ClusterVersion::V4, true, &[1, 1, 1, 7]),
    ] {
        let server = TestServer::start().await;
        let replies = [encode_id_reply()].into_iter();
        let replies = replies.chain(has_lost_reply.then(lost_reply));
        server.lock_state().call_replies = replies.chain([encode_page_reply(2)]).collect();
        server.lock_state().knows_other_process = true;
        server.lock_state().cluster_version = Some(cluster_version);
        server.send_request(FORWARDED_REQUEST_LINE, "").await;
        let wait_for_report = async {
            while server.lock_state().scroll_reports.is_empty() {
                sleep(Duration::from_millis(5)).await;
            }
        };
        (tokio::time::timeout(Duration::from_secs(60), wait_for_report).await).unwrap();
        assert_eq!(server.lock_state().scroll_reports, [expected_call]);
    }
}

#[tokio::test]
async fn duplicate_of_a_forwarded_request_does_not_move_the_scroll() {
    const READ_NEXT_PAGE: u32 = 7;
    let (server, request_line) = open_scroll().await;
    let number: u64 = request_line.split(':').nth(1).unwrap().parse().unwrap();
    let mut pages = Vec::new();
    for request_id in [5_u64, 5, 4, 5, 6, 5].map(|id| id + (1 << 40)) {
        let page_request = ((0_u64, number, 1_u64), None::<Duration>, false);
        let call =
            postcard::to_stdvec(&(READ_NEXT_PAGE, page_request, (request_id, true))).unwrap();
        let reply = server.lock_state().call_handler.as_ref().unwrap()(call.into());
        let (status, body): (u16, Vec<u8>) = postcard::from_bytes(&reply.await.unwrap()).unwrap();
        let page: Value = serde_json::from_slice(&body).unwrap();
        pages.push((status, page["hits"]["hits"][0]["_id"] == "b"));
    }
    assert_eq!(
        pages,
        [
            (200, true),
            (200, true),
            (409, false),
            (200, true),
            (200, false),
            (409, false)
        ]
    );
}

#[tokio::test]
async fn change_by_query_refuses_a_null_that_cancels_a_range_bound() {
    for (bounds, is_refused) in [
        (r#"{"gt":null,"gte":null,"lt":2,"lte":null}"#, true),
        (r#"{"from":2,"gt":null}"#, true),
        (r#"{"lt":2,"include_upper":true}"#, true),
        (r#"{"lt":null,"to":2}"#, true),
        (
            r#"{"include_upper":false,"to":2,"from":null,"include_lower":false}"#,
            false,
        ),
        (r#"{"gte":null,"gt":1,"lt":2,"include_upper":false}"#, false),
        (r#"{"lt":null,"lte":2,"gt":null}"#, false),
        (r#"{"lt":2,"lte":null,"to":3}"#, false),
        (r#"{"from":null,"to":2,"include_upper":null}"#, false),
    ] {
        let range = format!(r#"{{"range":{{"price":{bounds}}}}}"#);
        let body = format!(r#"{{"query":{{"bool":{{"filter":{range}}}}}}}"#);
        for endpoint in ["_delete_by_query", "_update_by_query", "_search"] {
            let (server, _) = open_scroll().await;
            let request_line = format!("POST /shop/{endpoint}");
            let response = server.send_request(&request_line, &body).await;
            if is_refused && endpoint != "_search" {
                response.assert_error(400, "[range] on [price]");
                assert!(server.lock_state().write_attempts.is_empty());
            } else {
                response.expect_json(200);
            }
        }
    }
}

/// Starts a task that deletes `a`, and `b` 1,000 s later. Returns the task's id.
async fn start_throttled_deletion(server: &TestServer) -> String {
    let request_line = "POST /shop/_delete_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=0.001";
    let response = server
        .send_request(request_line, r#"{"query":{"match_all":{}}}"#)
        .await;
    let task_id = response.expect_json(200)["task"]
        .as_str()
        .unwrap()
        .to_owned();
    server.service.write_finished.notified().await;
    task_id
}

#[tokio::test]
async fn batches_of_a_task_are_abandoned_while_its_node_is_partitioned() {
    let (server, _) = open_scroll().await;
    start_throttled_deletion(&server).await;
    let origin = server.lock_state().write_origins.pop().unwrap();
    server.lock_state().is_partitioned = true;
    let wait_for_abandonment = async {
        while !origin.is_disconnected.load(Relaxed) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(HANG_TIMEOUT, wait_for_abandonment).await.unwrap();
}

#[tokio::test]
async fn throttled_task_ends_once_its_node_was_removed() {
    let (server, _) = open_scroll().await;
    let task_id = start_throttled_deletion(&server).await;
    server.lock_state().absence_revision = 2;
    let request_line = format!("GET /_tasks/{task_id}?wait_for_completion=true");
    let task = server
        .send_request(&request_line, "")
        .await
        .expect_json(200);
    assert!(
        task["error"]
            .to_string()
            .contains("removed from the cluster"),
        "{task}"
    );
    assert_eq!(server.lock_state().batches.len(), 1);
}

#[tokio::test]
async fn task_waits_until_its_restarted_node_has_joined() {
    let (server, _) = open_scroll().await;
    server.lock_state().absent_fetch_count = 3;
    server.lock_state().absence_revision = 2;
    let body = r#"{"query":{"match_all":{}},"max_docs":1}"#;
    let response = server
        .send_request("POST /shop/_delete_by_query", body)
        .await;
    response.expect_json(200);
    assert_eq!(server.lock_state().batches.len(), 1);
}

#[tokio::test]
async fn forwarded_refusal_has_retry_after() {
    let server = TestServer::start().await;
    server.lock_state().knows_other_process = true;
    for (status, is_refusal) in [(429_u16, true), (503, true), (504, false)] {
        let reply = postcard::to_stdvec(&(status, "{}".as_bytes())).unwrap();
        server.lock_state().call_replies = [Ok(reply.into())].into();
        let response = server
            .send_request("GET /_search/scroll?scroll_id=1:7:2", "")
            .await;
        assert_eq!(response.status, status);
        assert_eq!(response.headers.contains_key("retry-after"), is_refusal);
    }
}

#[tokio::test]
async fn client_that_keeps_the_first_id_gets_every_page_across_a_reconnect() {
    let (server, request_line) = open_scroll_with_keys(&["a", "b", "c"]).await;
    let request = format!("{request_line} HTTP/1.1\r\nHost: localhost\r\n");
    let text = format!("{request}\r\n{request}Connection: close\r\n\r\n");
    let responses = read_until_closed(send_text(&server, &text).await).await;
    assert!(responses.contains(r#""_id":"b""#) && responses.contains(r#""_id":"c""#));
    let response = server.send_request(&request_line, "").await;
    assert_eq!(response.expect_json(200)["hits"]["hits"][0], Value::Null);
}

/// Loses its first `loss_count` snapshots.
struct LosingIndex {
    loss_count: AtomicI32,
    index: Arc<dyn PinnedIndex>,
}

#[async_trait]
impl PinnedIndex for LosingIndex {
    async fn search(&self, request: SearchRequest) -> Result<SearchResponse> {
        self.index.search(request).await
    }

    async fn delay_drains(&self) -> Result<()> {
        self.index.delay_drains().await
    }

    async fn open_scroll(
        self: Arc<Self>,
        request: SearchRequest,
        is_ordered: bool,
    ) -> Result<Box<dyn Scroll>> {
        if self.loss_count.fetch_sub(1, Relaxed) > 0 {
            let kind = freshdex_core::ErrorKind::SnapshotLost;
            return Err(freshdex_core::Error::new(kind, "a holder has left"));
        }
        self.index.clone().open_scroll(request, is_ordered).await
    }
}

#[tokio::test]
async fn scroll_whose_snapshot_is_lost_before_its_first_page_opens_another() {
    for (loss_count, expected_status) in [(1, 200), (i32::MAX, 503)] {
        let (server, _) = open_scroll().await;
        let index = server.lock_state().pinned_index.take().unwrap();
        let loss_count = loss_count.into();
        server.lock_state().pinned_index = Some(Arc::new(LosingIndex { loss_count, index }));
        let response = server.send_request("GET /shop/_search?scroll=1m", "").await;
        response.expect_json(expected_status);
    }
}

/// Returns the status of a deletion whose node is removed from the cluster after the first batch.
async fn interrupt_deletion(body: &str) -> u16 {
    let (server, _) = open_scroll().await;
    let request_line = "POST /shop/_delete_by_query?scroll_size=1&requests_per_second=0.001";
    let change = server.send_request(request_line, body);
    let remove_node = async {
        while server.lock_state().batches.is_empty() {
            sleep(Duration::from_millis(10)).await;
        }
        server.lock_state().absence_revision = 2;
    };
    let (response, removal) = tokio::join!(change, timeout(HANG_TIMEOUT, remove_node));
    removal.unwrap();
    response.assert_error(response.status, "after 1 documents");
    response.status
}

#[tokio::test]
async fn interrupted_change_by_query_gets_504_only_if_its_repetition_is_harmless() {
    for (query, expected_status) in [
        (r#"{"match":{"title":"shoe"}}"#, 504),
        (r#"{"match":{"title":{"query":"shoe","fuzziness":1}}}"#, 500),
        (
            r#"{"bool":{"filter":{"match_phrase_prefix":{"title":"red sh"}}}}"#,
            500,
        ),
        (
            r#"{"function_score":{"query":{"match":{"title":"shoe"}},"min_score":1}}"#,
            500,
        ),
    ] {
        let status = interrupt_deletion(&format!(r#"{{"query":{query}}}"#)).await;
        assert_eq!(status, expected_status, "{query}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: a fault ends a change by query with 500")]
async fn known_issue_interrupted_change_by_query_gets_500_unless_it_is_idempotent() {
    assert_ne!(
        interrupt_deletion(r#"{"query":{"match_all":{}},"max_docs":2}"#).await,
        500,
        "known issue: a fault ends a change by query with 500"
    );
}
