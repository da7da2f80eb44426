//! A merge backlog leads to clean refusals, which end with it.

use anyhow::{Context, Result};
use freshdex_check::client::Failure;
use freshdex_check::cluster::{CacheFault, Cluster};
use freshdex_check::wait_until;
use reqwest::StatusCode;

use crate::fixture::*;

const BULK_SIZE: usize = 200;
/// Enough bulks for 20 times the backlog limit.
const MAX_ROUND_COUNT: usize = 20 * (2 << 20) / (BULK_SIZE * PAYLOAD_BYTES);

#[tokio::test]
async fn merge_backlog_causes_429_without_effect_and_writes_resume_with_merges() -> Result<()> {
    let (_directory, options) =
        create_options(2, &["--max-merge-backlog-mib=2", "--memtable-mib=1"])?;
    let mut cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0].clone();
    create_index(client).await?;
    client.post_json("/_freshdex/merges/pause", "").await?;
    let write_round = async |round| {
        write_documents(client, round * BULK_SIZE..(round + 1) * BULK_SIZE, round).await
    };

    let mut refused_round = None;
    for round in 0..MAX_ROUND_COUNT {
        match write_round(round).await {
            // The client returns `Refused` only for a response with `Retry-After`.
            Err(Failure::Refused(StatusCode::TOO_MANY_REQUESTS, _)) => {
                refused_round = Some(round);
                break;
            }
            result => result?,
        }
    }
    let refused_round = refused_round.context("no write got 429")?;
    assert_eq!(count_documents(client, refused_round).await?, 0);
    assert_eq!(count_documents(client, refused_round - 1).await?, BULK_SIZE);

    client.post_json("/_freshdex/merges/resume", "").await?;
    wait_until(TIMEOUT, async || Ok(write_round(refused_round + 1).await?)).await?;

    // A replay of the WAL must not produce the refused bulk either.
    cluster.kill_nodes(&[0, 1], CacheFault::Lost).await?;
    cluster.start_missing_nodes()?;
    cluster.wait_until_green(TIMEOUT).await?;
    for round in 0..=refused_round + 1 {
        let expected_count = if round == refused_round { 0 } else { BULK_SIZE };
        assert_eq!(
            count_documents(client, round).await?,
            expected_count,
            "round {round}"
        );
    }
    Ok(())
}
