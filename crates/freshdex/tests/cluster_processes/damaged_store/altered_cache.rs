//! Cache files that change while a node has them open.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use freshdex_check::client::Client;
use freshdex_check::cluster::{CacheFault, Cluster};
use freshdex_check::wait_until;
use http::Method;
use serde_json::{Value, json};

use crate::fixture::*;

/// The node copies its files into memory.
const SUFFICIENT_MEMORY: &[&str] = &[];
/// The node reads its files from the disk.
const INSUFFICIENT_MEMORY: &[&str] = &["--memory-mib=1"];

const ROW_COUNT: usize = 8;
const RARE_TERM: &str = "withdrawn";
const RARE_ROW_ID: &str = "4";
const PRICE: &str = "1234.5";
const VECTOR: [f32; 2] = [1000.25, 3.0];

struct Fixture {
    cluster: Cluster,
    client: Client,
    /// The cached file that has all rows and indexes.
    pack_path: PathBuf,
    pack: Vec<u8>,
    _directory: TestDirectory,
}

impl Fixture {
    async fn start(node_flags: &[&str]) -> Result<Self> {
        let (directory, options) = create_options(1, node_flags)?;
        let root = options.directory.clone();
        let mut cluster = Cluster::start(options).await?;
        let client = cluster.get_clients()[0].clone();
        let properties =
            json!({"state": {"type": "text"}, "embedding": {"type": "knn_vector", "dimension": 2}});
        let definition = json!({"settings": {"number_of_shards": 1}, "mappings": {"dynamic": false, "properties": properties}});
        client
            .send_request(Method::PUT, "/items", definition)
            .await?;
        let format_row = |id: usize| {
            let source = match id.to_string() == RARE_ROW_ID {
                true => {
                    json!({"state": RARE_TERM.to_uppercase(), "price": PRICE, "draft": true, "embedding": VECTOR})
                }
                false => json!({"state": "LISTED", "embedding": [id, 0]}),
            };
            format!("{}\n{source}\n", json!({"index": {"_id": id.to_string()}}))
        };
        client
            .post_json(
                "/items/_bulk",
                (0..ROW_COUNT).map(format_row).collect::<String>(),
            )
            .await?;
        client.post_json("/items/_flush", "").await?;
        // No memtable has the rows after a restart.
        cluster.kill_nodes(&[0], CacheFault::Lost).await?;
        cluster.start_node(0)?;
        cluster.wait_until_green(TIMEOUT).await?;
        let mut paths = walkdir::WalkDir::new(root)
            .into_iter()
            .flatten()
            .map(|entry| entry.into_path());
        let pack_path = paths.find(|path| path.extension().is_some_and(|name| name == "pack"));
        let pack_path = pack_path.context("the cache has no pack")?;
        Ok(Self {
            cluster,
            client,
            pack: std::fs::read(&pack_path)?,
            pack_path,
            _directory: directory,
        })
    }

    fn find_offset(&self, bytes: &[u8]) -> Result<usize> {
        let offset = self
            .pack
            .windows(bytes.len())
            .position(|window| window == bytes);
        offset.with_context(|| format!("the pack lacks {bytes:?}"))
    }

    /// Makes the byte at `offset` differ from the original in the bits of `mask`.
    fn flip_bits(&self, offset: usize, mask: u8) -> Result<()> {
        let file = std::fs::File::options().write(true).open(&self.pack_path)?;
        Ok(file.write_all_at(&[self.pack[offset] ^ mask], offset as u64)?)
    }

    async fn search_ids(&self, request: Value) -> Result<Value> {
        let response = self.client.post_json("/items/_search", request).await?;
        let hits = response["hits"]["hits"].as_array().into_iter().flatten();
        Ok(hits.map(|hit| hit["_id"].clone()).collect())
    }

    async fn wait_for_ids(&self, request: &Value) -> Result<Value> {
        wait_until(TIMEOUT, async || self.search_ids(request.clone()).await).await
    }

    /// Returns whether `_delete_by_query` succeeded, which it does if the merge planner has found the damage first.
    /// It must then have deleted exactly `matching_ids`, and otherwise no row.
    async fn delete_and_verify_rows(&self, request: Value, matching_ids: &Value) -> Result<bool> {
        let deletion = self
            .client
            .post_json("/items/_delete_by_query", request)
            .await;
        let matching_ids = matching_ids
            .as_array()
            .context("matching_ids is no array")?;
        let all_ids = (0..ROW_COUNT).map(|id| json!(id.to_string()));
        let expected_ids: Value = all_ids
            .filter(|id| deletion.is_err() || !matching_ids.contains(id))
            .collect();
        let remaining_ids = self.wait_for_ids(&json!({"sort": ["_id"]})).await?;
        assert_eq!(remaining_ids, expected_ids, "{deletion:?}");
        Ok(deletion.is_ok())
    }

    /// Returns the offset of the ordinal of the rare term's only posting, which follows a header and an impact.
    fn find_posting_offset(&self) -> Result<usize> {
        let offset = self.find_offset(RARE_TERM.as_bytes())? + RARE_TERM.len() + 4;
        assert_eq!(self.pack[offset].to_string(), RARE_ROW_ID);
        Ok(offset)
    }

    /// Makes the rare term match another row.
    fn alter_posting(&self) -> Result<()> {
        self.flip_bits(self.find_posting_offset()?, 1)
    }

    async fn read_price(&self) -> Result<Value> {
        let path = format!("/items/_doc/{RARE_ROW_ID}");
        let document = wait_until(TIMEOUT, async || Ok(self.client.get_json(&path).await?)).await?;
        Ok(document["_source"]["price"].clone())
    }

    async fn export_rows(&self) -> Result<String> {
        let export = self.client.post_json("/_freshdex/export/items", "").await?;
        let cursor = export["cursors"][0]
            .as_str()
            .context("the export has no cursor")?;
        let url = format!("{}/_freshdex/export/{cursor}", self.client.get_url());
        let response = reqwest::Client::builder()
            .no_proxy()
            .build()?
            .get(url)
            .send()
            .await?;
        Ok(response.error_for_status()?.text().await?)
    }
}

fn create_text_request() -> Value {
    json!({"query": {"match": {"state": RARE_TERM}}})
}

#[tokio::test]
async fn altered_source_reaches_no_answer_export_or_update_by_query() -> Result<()> {
    for node_flags in [SUFFICIENT_MEMORY, INSUFFICIENT_MEMORY] {
        let fixture = Fixture::start(node_flags).await?;
        let offset = fixture.find_offset(PRICE.as_bytes())?;
        fixture.flip_bits(offset, 2)?;
        assert_eq!(fixture.read_price().await?, PRICE);

        fixture.flip_bits(offset, 2)?;
        match fixture.export_rows().await {
            Ok(page) => assert!(page.contains(PRICE), "{page}"),
            Err(error) => {
                assert_eq!(node_flags, INSUFFICIENT_MEMORY, "{error}");
                let status = error.downcast::<reqwest::Error>()?.status();
                assert_eq!(status, Some(reqwest::StatusCode::GATEWAY_TIMEOUT));
            }
        }
        assert_eq!(fixture.read_price().await?, PRICE);

        fixture.flip_bits(offset, 2)?;
        let script = json!({"script": "ctx._source.remove('draft')"});
        let result = fixture
            .client
            .post_json("/items/_update_by_query", script)
            .await;
        assert!(
            result.is_ok() || node_flags == INSUFFICIENT_MEMORY,
            "{result:?}"
        );
        assert_eq!(fixture.read_price().await?, PRICE);
    }
    Ok(())
}

#[tokio::test]
async fn altered_vector_is_not_scored() -> Result<()> {
    let parameters = json!({"field": "embedding", "query_value": VECTOR, "space_type": "l2"});
    let script = json!({"lang": "knn", "source": "knn_score", "params": parameters});
    for node_flags in [SUFFICIENT_MEMORY, INSUFFICIENT_MEMORY] {
        let fixture = Fixture::start(node_flags).await?;
        let sign_offset = fixture.find_offset(VECTOR.map(f32::to_le_bytes).as_flattened())? + 3;
        for query in [
            json!({"knn": {"embedding": {"vector": VECTOR, "k": 1}}}),
            json!({"script_score": {"query": {"match_all": {}}, "script": script}}),
            json!({"script_score": {"query": {"ids": {"values": ["0", RARE_ROW_ID]}}, "script": script}}),
        ] {
            fixture.flip_bits(sign_offset, 0x80)?;
            let request = json!({"query": query, "size": 1, "_source": false});
            let ids = wait_until(TIMEOUT, async || fixture.search_ids(request.clone()).await);
            assert_eq!(ids.await?, json!([RARE_ROW_ID]), "{query}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn altered_row_id_of_a_vector_changes_no_hit_and_deletes_no_row() -> Result<()> {
    let fixture = Fixture::start(INSUFFICIENT_MEMORY).await?;
    let parameters = json!({"field": "embedding", "query_value": [0, 0], "space_type": "l2"});
    let script = json!({"lang": "knn", "source": "knn_score", "params": parameters});
    let query = json!({"script_score": {"query": {"match_all": {}}, "script": script}});
    let request = json!({"query": query, "size": 3, "_source": false});
    let expected_ids = fixture.search_ids(request.clone()).await?;
    let last_vector = [(ROW_COUNT - 1) as f32, 0.0].map(f32::to_le_bytes);
    let first_offset = fixture.find_offset(last_vector.as_flattened())? + size_of_val(&last_vector);
    // The entries follow the payloads, and start with the first row id.
    fixture.flip_bits(first_offset, 1)?;
    assert_eq!(fixture.wait_for_ids(&request).await?, expected_ids);
    fixture.flip_bits(first_offset, 1)?;
    let body = json!({"query": query, "sort": ["_score"], "max_docs": 3});
    if !fixture.delete_and_verify_rows(body, &expected_ids).await? {
        assert_eq!(fixture.wait_for_ids(&request).await?, expected_ids);
    }
    Ok(())
}

#[tokio::test]
async fn altered_posting_deletes_no_row() -> Result<()> {
    let fixture = Fixture::start(INSUFFICIENT_MEMORY).await?;
    fixture.alter_posting()?;
    let (request, expected_ids) = (create_text_request(), json!([RARE_ROW_ID]));
    if !fixture
        .delete_and_verify_rows(request.clone(), &expected_ids)
        .await?
    {
        assert_eq!(fixture.wait_for_ids(&request).await?, expected_ids);
    }
    Ok(())
}

#[tokio::test]
async fn search_is_unaffected_by_an_altered_or_truncated_file_that_fits_into_memory() -> Result<()>
{
    let fixture = Fixture::start(SUFFICIENT_MEMORY).await?;
    fixture.alter_posting()?;
    assert_eq!(
        fixture.search_ids(create_text_request()).await?,
        json!([RARE_ROW_ID])
    );
    std::fs::write(&fixture.pack_path, "")?;
    assert_eq!(
        fixture.search_ids(create_text_request()).await?,
        json!([RARE_ROW_ID])
    );
    fixture.cluster.wait_until_green(TIMEOUT).await
}

#[tokio::test]
async fn search_does_not_read_an_altered_index_beyond_memory() -> Result<()> {
    let fixture = Fixture::start(INSUFFICIENT_MEMORY).await?;
    fixture.alter_posting()?;
    assert_eq!(
        fixture.wait_for_ids(&create_text_request()).await?,
        json!([RARE_ROW_ID])
    );
    Ok(())
}

#[tokio::test]
async fn point_in_time_does_not_read_an_altered_file_that_a_merge_has_replaced() -> Result<()> {
    let fixture = Fixture::start(INSUFFICIENT_MEMORY).await?;
    let client = &fixture.client;
    let response = client
        .post_json("/items/_search/point_in_time?keep_alive=10m", "")
        .await?;
    let mut request = create_text_request();
    request["pit"] = json!({"id": response["pit_id"]});
    let file = std::fs::File::options()
        .write(true)
        .open(&fixture.pack_path)?;
    client
        .post_json(
            "/items/_delete_by_query",
            json!({"query": {"match_all": {}}}),
        )
        .await?;
    client.post_json("/items/_forcemerge", "").await?;
    wait_until(TIMEOUT, async || {
        ensure!(!fixture.pack_path.exists(), "the cache still has the pack");
        Ok(())
    })
    .await?;
    let response = client.post_json("/_search", request.clone()).await?;
    assert_eq!(response["hits"]["hits"][0]["_id"], RARE_ROW_ID);

    let offset = fixture.find_posting_offset()?;
    file.write_all_at(&[fixture.pack[offset] ^ 1], offset as u64)?;
    let result = client.post_json("/_search", request).await;
    assert!(result.is_err(), "{result:?}");
    Ok(())
}

#[tokio::test]
async fn node_repairs_truncated_files_beyond_memory_and_keeps_running() -> Result<()> {
    let fixture = Fixture::start(INSUFFICIENT_MEMORY).await?;
    let cache_directory = fixture
        .pack_path
        .ancestors()
        .nth(2)
        .context("the pack is in no shard directory")?;
    let entries = walkdir::WalkDir::new(cache_directory).into_iter().flatten();
    // These include the markers of the quarantines.
    for entry in entries.filter(|entry| entry.file_type().is_file()) {
        std::fs::write(entry.path(), "")?;
    }
    assert_eq!(
        fixture.wait_for_ids(&create_text_request()).await?,
        json!([RARE_ROW_ID])
    );

    std::fs::write(&fixture.pack_path, "")?;
    let path = format!("/items/_update/{RARE_ROW_ID}");
    let patch = json!({"doc": {"draft": false}});
    wait_until(TIMEOUT, async || {
        Ok(fixture.client.post_json(&path, patch.clone()).await?)
    })
    .await?;
    assert_eq!(fixture.read_price().await?, PRICE);
    fixture.cluster.wait_until_green(TIMEOUT).await
}
