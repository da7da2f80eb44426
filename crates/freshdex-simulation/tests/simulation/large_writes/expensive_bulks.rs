//! Bulks that cost their shards far more than their size are applied on all of them or on none.

use freshdex_cluster::NodeConfig;
use freshdex_core::operation::OperationStatus;
use freshdex_core::service::Index;
use freshdex_simulation::cluster::NodeHandle;

use super::*;

/// Each patch of a title indexes a description again, which adds about 100 kB.
const ROW_COUNT: usize = 240;

/// Nine in ten keys are in shard 0 and the others in shard 1, so that a part of a bulk exceeds its shard's share of a node's capacity.
fn list_keys(index: &Index, row_count: usize) -> Vec<String> {
    let mut keys = (0..).map(|number: u32| number.to_string());
    let find_key = |position: usize| {
        keys.find(|key| index.definition.route_key(key) == u32::from(position.is_multiple_of(10)))
    };
    Vec::from_iter((0..row_count).filter_map(find_key))
}

async fn write_rows(
    gateway: &NodeHandle,
    index: &Index,
    (kind, row_count): (OperationKind, usize),
    source: serde_json::Value,
) -> Result<freshdex_core::Result<Vec<OperationStatus>>> {
    let keys = list_keys(index, row_count);
    let shards = encode_rows(
        index,
        kind,
        &Vec::from_iter(keys.iter().map(String::as_str)),
        &source,
    )?;
    let index = index.clone();
    let write = gateway.call_node(|node| async move { node.write_batch(&index, shards).await });
    let results = write.await.context("the gateway is running")?;
    Ok(results.map(|results| Vec::from_iter(results.iter().flatten().map(|result| result.status))))
}

async fn create_index_with_descriptions(fixture: &Fixture) -> Result<Index> {
    let creation = fixture.owner.call_node(|node| async move {
        let text = json!({"type": "text", "index": false, "copy_to": "all"});
        let properties = json!({"title": text, "description": text, "all": {"type": "text"}});
        let body =
            json!({"settings": {"number_of_shards": 8}, "mappings": {"properties": properties}});
        node.create_index(parse_index_definition("shop", body.to_string().as_bytes())?)
            .await
    });
    let index = creation.await.context("the node is running")??;
    let row = json!({"title": "old", "description": " ".repeat(100_000)});
    write_rows(
        &fixture.owner,
        &index,
        (OperationKind::Index, ROW_COUNT),
        row,
    )
    .await??;
    fixture.workload.cluster.wait_until_green().await?;
    Ok(index)
}

async fn patch_titles(
    gateway: &NodeHandle,
    index: &Index,
    row_count: usize,
    title: String,
) -> Result<freshdex_core::Result<Vec<OperationStatus>>> {
    write_rows(
        gateway,
        index,
        (OperationKind::Update, row_count),
        json!({"title": title}),
    )
    .await
}

/// Returns the number of changes of each row after its creation.
async fn count_changes(gateway: &NodeHandle, index: &Index) -> Result<Vec<u64>> {
    let index = index.clone();
    let read = gateway.call_node(|node| async move {
        (node.get_documents(&index, list_keys(&index, ROW_COUNT), Default::default())).await
    });
    let rows = read.await.context("the gateway is running")??;
    Ok(Vec::from_iter(
        rows.iter().flatten().map(|row| row.document_version - 1),
    ))
}

fn run_with_capacity(
    capacity_mib: u64,
    scenario: impl AsyncFn(&Fixture, &Index) -> Result<()> + Sync,
) {
    let config = NodeConfig {
        max_unflushed_bytes: capacity_mib << 20,
        ..create_node_config()
    };
    run_directed_with_config(2, TOPOLOGY, &config, async |fixture| {
        scenario(fixture, &create_index_with_descriptions(fixture).await?).await
    });
}

#[test]
fn concurrent_bulks_above_the_limits_of_their_shards_are_whole() {
    run_with_capacity(32, async |fixture, index| {
        let gateways = fixture.workload.cluster.list_gateways();
        let writes = (0..6).map(|number| {
            let gateway = &gateways[number % gateways.len()];
            patch_titles(gateway, index, ROW_COUNT, number.to_string())
        });
        let mut applied_count = 0;
        for result in join_all(writes).await {
            match result? {
                Ok(statuses) => {
                    ensure!(
                        statuses == [OperationStatus::Updated; ROW_COUNT],
                        "a bulk is partial: {statuses:?}"
                    );
                    applied_count += 1;
                }
                Err(error) => ensure!(
                    matches!(
                        error.kind,
                        ErrorKind::InsufficientCapacity | ErrorKind::Overloaded
                    ),
                    "{error}"
                ),
            }
        }
        let change_counts = count_changes(&fixture.owner, index).await?;
        ensure!(
            applied_count > 1 && change_counts == [applied_count; ROW_COUNT],
            "{applied_count} bulks have made the changes {change_counts:?}"
        );
        Ok(())
    });
}

#[test]
fn bulk_above_the_capacity_of_a_node_changes_no_shard() {
    run_with_capacity(10, async |fixture, index| {
        let result = patch_titles(&fixture.owner, index, ROW_COUNT, "new".to_owned()).await?;
        ensure!(
            result
                .as_ref()
                .is_err_and(|error| error.kind == ErrorKind::WriteTooLarge),
            "expected a refusal of the whole bulk, found {result:?}"
        );
        ensure!(
            count_changes(&fixture.owner, index).await? == [0; ROW_COUNT],
            "a row has changed"
        );
        let statuses = patch_titles(&fixture.owner, index, 60, "new".to_owned()).await??;
        ensure!(statuses == [OperationStatus::Updated; 60], "{statuses:?}");
        Ok(())
    });
}

#[test]
fn bulk_is_whole_if_a_node_fails_during_its_admission() {
    run_with_capacity(32, async |fixture, index| {
        let cluster = &fixture.workload.cluster;
        for (number, &machine) in (1..).zip(&fixture.other_machines) {
            let node = cluster.find_node(machine).context("the node is running")?;
            node.process.pause_process(5 * SECOND);
            let statuses =
                patch_titles(&fixture.owner, index, ROW_COUNT, number.to_string()).await??;
            ensure!(
                statuses == [OperationStatus::Updated; ROW_COUNT],
                "a bulk is partial: {statuses:?}"
            );
            sleep(10 * SECOND).await;
            cluster.wait_until_green().await?;
            ensure!(
                count_changes(&fixture.owner, index).await? == [number; ROW_COUNT],
                "a row lacks a change"
            );
        }
        Ok(())
    });
}

/// Each patch shortens one of two members of a group, which makes the shard copy the other one.
#[test]
fn scalar_patches_that_rewrite_large_rows_are_whole() {
    run_with_capacity(16, async |fixture, _| {
        let creation = fixture.owner.call_node(|node| async move {
            let body = json!({"settings": {"number_of_shards": 8}, "mappings": {"dynamic": false}});
            node.create_index(parse_index_definition(
                "notes",
                body.to_string().as_bytes(),
            )?)
            .await
        });
        let index = creation.await.context("the node is running")??;
        let row = json!({"kept": "k".repeat(70_000), "title": "t".repeat(80_000)});
        write_rows(
            &fixture.owner,
            &index,
            (OperationKind::Index, ROW_COUNT),
            row,
        )
        .await??;
        sleep(10 * SECOND).await;
        let statuses = patch_titles(&fixture.owner, &index, ROW_COUNT, "new".to_owned()).await??;
        ensure!(
            statuses == [OperationStatus::Updated; ROW_COUNT],
            "a bulk is partial: {statuses:?}"
        );
        Ok(())
    });
}
