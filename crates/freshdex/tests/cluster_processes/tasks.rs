//! Changes by query, also while nodes drain, pause or stop.

use anyhow::{Context, Result, ensure};
use freshdex_check::client::Client;
use freshdex_check::cluster::{Cluster, Signal};
use freshdex_check::wait_until;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::*;

const ROW_COUNT: u64 = 100;

/// Starts a cluster with the index `items`, whose rows have their number as `price`.
async fn start_with_rows(
    node_count: usize,
    node_flags: &[&str],
) -> Result<(TestDirectory, Cluster)> {
    let (directory, options) = create_options(node_count, node_flags)?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let body = json!({"settings": {"number_of_shards": node_count, "number_of_replicas": 0}});
    client.send_request(Method::PUT, "/items", body).await?;
    let format_item = |number: u64| {
        let title = if number % 40 == 39 {
            "fake watch"
        } else {
            "steel watch"
        };
        let source = json!({"price": number, "title": title});
        format!("{}\n{source}\n", json!({"index": {"_id": number}}))
    };
    client
        .post_json(
            "/items/_bulk",
            String::from_iter((0..ROW_COUNT).map(format_item)),
        )
        .await?;
    cluster.wait_until_green(TIMEOUT).await?;
    Ok((directory, cluster))
}

/// Returns the status and the body of the response.
async fn post_request(client: Client, path: &str, body: Value) -> Result<(u16, Value)> {
    let request = reqwest::Client::builder()
        .no_proxy()
        .build()?
        .post(format!("{}{path}", client.get_url()));
    let request = request.header("content-type", "application/json");
    let response = request.body(body.to_string()).send().await?;
    Ok((
        response.status().as_u16(),
        serde_json::from_str(&response.text().await?)?,
    ))
}

async fn count_rows(client: &Client) -> Result<u64> {
    let response = client.get_json("/items/_count").await?;
    response["count"].as_u64().context("[count] is missing")
}

/// Starts to delete `rate` rows per second. Returns the task's id once it has deleted some.
async fn start_deletion(client: &Client, rate: u32) -> Result<String> {
    let path = format!(
        "/items/_delete_by_query?wait_for_completion=false&scroll_size=1&requests_per_second={rate}"
    );
    let response = client
        .post_json(&path, json!({"query": {"match_all": {}}}))
        .await?;
    wait_for_deletion(client).await?;
    Ok(response["task"]
        .as_str()
        .context("[task] is missing")?
        .to_owned())
}

async fn wait_for_deletion(client: &Client) -> Result<()> {
    wait_until(TIMEOUT, async || {
        ensure!(count_rows(client).await? < ROW_COUNT, "no row is deleted");
        Ok(())
    })
    .await
}

async fn wait_for_task(client: &Client, task_id: &str) -> Result<Value> {
    let path = format!("/_tasks/{task_id}?wait_for_completion=true&timeout=2m");
    Ok(client.with_timeout(TIMEOUT).get_json(&path).await?)
}

#[tokio::test]
async fn change_by_query_with_max_docs_selects_the_best_scores() -> Result<()> {
    let (_directory, cluster) = start_with_rows(1, &[]).await?;
    let client = &cluster.get_clients()[0];
    for sort in [json!("_score"), json!([{"_score": "desc"}])] {
        let body =
            json!({"query": {"match": {"title": "fake watch"}}, "sort": sort, "max_docs": 1});
        client.post_json("/items/_delete_by_query", body).await?;
    }
    let body = json!({"query": {"match": {"title": "fake"}}});
    assert_eq!(client.post_json("/items/_count", body).await?["count"], 0);
    assert_eq!(count_rows(client).await?, ROW_COUNT - 2);
    Ok(())
}

#[tokio::test]
async fn size_sets_the_batch_size_and_max_docs_alone_sets_the_limit() -> Result<()> {
    let (_directory, cluster) = start_with_rows(1, &[]).await?;
    let client = &cluster.get_clients()[0];
    let response = client
        .post_json("/items/_update_by_query", json!({"size": 50}))
        .await?;
    assert_eq!([&response["updated"], &response["batches"]], [ROW_COUNT, 2]);
    let body = json!({"query": {"match_all": {}}, "max_docs": 5, "size": 50, "_source": false});
    let (status, _) = post_request(
        client.clone(),
        "/items/_delete_by_query?max_docs=30",
        body.clone(),
    )
    .await?;
    assert_eq!(status, 400);
    client.post_json("/items/_delete_by_query", body).await?;
    assert_eq!(count_rows(client).await?, ROW_COUNT - 5);
    Ok(())
}

#[tokio::test]
async fn change_by_query_has_no_client_error_status_after_it_has_changed_rows() -> Result<()> {
    let (_directory, cluster) = start_with_rows(1, &[]).await?;
    for failure in ["ctx._source.absent++", "ctx._source.price = 'low'"] {
        for (price, expected_status) in [(0, 400), (5, 500)] {
            let script = format!("if (ctx._source.price == {price}) {{ {failure} }}");
            let body = json!({"sort": "price", "script": script});
            let client = cluster.get_clients()[0].clone();
            let (status, body) =
                post_request(client, "/items/_update_by_query?scroll_size=1", body).await?;
            assert_eq!(status, expected_status, "{script}: {body}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn drain_waits_for_a_change_by_query_of_another_node() -> Result<()> {
    let (_directory, mut cluster) = start_with_rows(3, &[]).await?;
    let client = cluster.get_clients()[0].clone();
    let task_id = start_deletion(&client, 10).await?;
    cluster.signal_node(1, Signal::TERM)?;
    let task = wait_for_task(&client, &task_id).await?;
    assert_eq!(task["response"]["deleted"], ROW_COUNT, "{task}");
    cluster.wait_for_drain(1, TIMEOUT).await
}

#[tokio::test]
async fn stopping_node_answers_its_change_by_query_and_its_waits() -> Result<()> {
    let (_directory, cluster) = start_with_rows(1, &[]).await?;
    let client = cluster.get_clients()[0].with_timeout(TIMEOUT);
    let path = "/items/_delete_by_query?scroll_size=1&requests_per_second=0.001";
    let change = post_request(client.clone(), path, json!({"query": {"match_all": {}}}));
    let wait = client.get_json("/_cluster/health?wait_for_nodes=2&timeout=1d");
    let stop = async {
        wait_for_deletion(&client).await?;
        cluster.signal_node(0, Signal::TERM)
    };
    let (change, wait, stop) = tokio::join!(change, wait, stop);
    stop?;
    let (status, body) = change?;
    assert_eq!(status, 504, "{body}");
    assert!(body.to_string().contains("after 1 documents"), "{body}");
    assert!(
        matches!(wait, Err(freshdex_check::client::Failure::Refused(..))),
        "{wait:?}"
    );
    Ok(())
}

/// The official clients would repeat the script after 502, 503 and 504.
async fn check_interrupted_update(stopped_node: usize, signal: Signal) -> Result<()> {
    let (_directory, mut cluster) = start_with_rows(3, &["--drain-timeout=5s"]).await?;
    let clients = cluster.get_clients().to_vec();
    let count_prices_from = async |price: u64| {
        let body = json!({"query": {"range": {"price": {"gte": price}}}});
        anyhow::Ok(clients[2].post_json("/items/_count", body).await?["count"].clone())
    };
    let send_update = |node: usize| {
        let path = "/items/_update_by_query?scroll_size=1&requests_per_second=1";
        post_request(
            clients[node].clone(),
            path,
            json!({"script": "ctx._source.price += 1000"}),
        )
    };
    let stop_node = async {
        wait_until(TIMEOUT, async || {
            ensure!(count_prices_from(1000).await? != 0, "no row is updated");
            Ok(())
        })
        .await?;
        cluster.signal_node(stopped_node, signal)
    };
    let ((status, body), ()) = tokio::try_join!(send_update(0), stop_node)?;
    assert_eq!(status, 500, "{body}");
    assert_eq!(count_prices_from(2000).await?, 0);
    wait_until(TIMEOUT, async || {
        cluster.reap_nodes_except(&[]);
        ensure!(!cluster.has_node(stopped_node), "the node has not exited");
        Ok(())
    })
    .await?;
    cluster.start_node(stopped_node)?;
    cluster.wait_until_green(TIMEOUT).await?;
    // The restart repeats no batch, and the interrupted update blocks no later one.
    assert_eq!(count_prices_from(2000).await?, 0);
    let later_update = json!({"script": "ctx._source.price %= 1000"});
    let response = clients[0]
        .post_json("/items/_update_by_query", later_update)
        .await?;
    assert_eq!([&response["total"], &response["updated"]], [ROW_COUNT; 2]);
    assert_eq!(count_prices_from(ROW_COUNT).await?, 0);
    Ok(())
}

#[tokio::test]
async fn update_by_query_that_loses_its_snapshot_gets_no_retried_status() -> Result<()> {
    check_interrupted_update(1, Signal::KILL).await
}

#[tokio::test]
async fn update_by_query_of_a_stopping_node_gets_no_retried_status() -> Result<()> {
    check_interrupted_update(0, Signal::TERM).await
}

#[tokio::test]
async fn task_that_was_reported_as_not_running_does_not_continue() -> Result<()> {
    let (_directory, cluster) = start_with_rows(3, &[]).await?;
    let coordinator = cluster.get_coordinator().await?;
    let task_node = (coordinator + 1) % 3;
    let [client, task_client] = [coordinator, task_node].map(|node| &cluster.get_clients()[node]);
    let task_id = start_deletion(task_client, 2).await?;
    cluster.signal_node(task_node, Signal::STOP)?;
    wait_until(TIMEOUT, async || {
        let result = client.get_json(&format!("/_tasks/{task_id}")).await;
        ensure!(
            format!("{result:?}").contains("is not running"),
            "{result:?}"
        );
        Ok(())
    })
    .await?;
    cluster.signal_node(task_node, Signal::CONT)?;
    let task = wait_for_task(task_client, &task_id).await?;
    assert!(task["error"].is_object(), "{task}");
    Ok(())
}

#[tokio::test]
async fn change_by_query_with_max_docs_selects_the_hits_of_a_search_sorted_by_doc() -> Result<()> {
    let (_directory, cluster) = start_with_rows(1, &[]).await?;
    let client = &cluster.get_clients()[0];
    for (order, expected_ids) in [("desc", ["99", "98", "97"]), ("asc", ["0", "1", "10"])] {
        let body = json!({"query": {"match_all": {}}, "sort": [{"_doc": order}], "max_docs": 3});
        client.post_json("/items/_delete_by_query", body).await?;
        let body = json!({"query": {"ids": {"values": expected_ids}}});
        assert_eq!(
            client.post_json("/items/_count", body).await?["count"],
            0,
            "{order}"
        );
    }
    assert_eq!(count_rows(client).await?, ROW_COUNT - 6);
    Ok(())
}
