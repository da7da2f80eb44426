//! Snapshots, clones and restores under load and faults.
//!
//! An operator takes copies of the workload's index and of each other, and changes, splits and deletes them. Each copy
//! that remains is read after a restart without caches, and counts as a read of the original at the time of its snapshot.

mod backup_faults;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::{Node, NodeConfig};
use freshdex_core::Error;
use freshdex_core::mapping::SettingsUpdate;
use freshdex_core::operation::{Condition, OperationKind, encode_operation};
use freshdex_core::service::{Index, IndexId, ShardOperations};
use freshdex_core::snapshot::{Repository, RepositoryLocation, RestoreTarget};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use self::backup_faults::{inject_repository_faults, inject_wall_clock_errors};
use crate::cluster::{Cluster, create_node_config};
use crate::faults::inject_faults;
use crate::history::{Call, EventTime};
use crate::model::ReadKind;
use crate::random::Random;
use crate::scenario::check_liveness;
use crate::store::{ObjectKind, SimulatedStore};
use crate::workload::{Workload, execute_read, read_keys, run_with_index};

pub const STORE_REPOSITORY: &str = "store";
pub const EXTERNAL_REPOSITORY: &str = "external";
/// A restore to a time has the writes that were acknowledged this long before it, and none that was sent this long after.
const TIME_TOLERANCE: Duration = Duration::from_secs(1);
const RESTORED_TIME_COUNT: usize = 20;
const MAX_COPY_COUNT: usize = 6;
/// An operator leaves a slower request running, and sends the next one.
const OPERATOR_TIMEOUT: Duration = Duration::from_secs(3);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// Exceeds the longest interval of garbage collection.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(125);

/// A copy has every write that was acknowledged before `start`, and none that was sent after `end`.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    start: Instant,
    end: Instant,
}

/// What is known to exist. An item is removed before its deletion is sent.
#[derive(Default)]
struct Inventory {
    indexes: BTreeMap<String, Moment>,
    /// By repository and id, with the name of the snapshot's index.
    snapshots: BTreeMap<(&'static str, u64), (String, Moment)>,
    name_count: usize,
}

/// Takes, changes and checks the copies of a workload's index.
#[derive(Clone)]
pub struct Operator {
    pub workload: Workload,
    inventory: Arc<Mutex<Inventory>>,
}

pub fn create_target(source_name: &str, name: &str) -> RestoreTarget {
    RestoreTarget {
        source_name: source_name.to_owned(),
        name: name.to_owned(),
        settings: Vec::new(),
        aliases: None,
    }
}

pub async fn update_settings(node: &Node, name: &str, settings: Value) -> Result<Index, Error> {
    let update = SettingsUpdate::parse_body(settings.to_string().as_bytes())?;
    node.update_settings(name, &update).await
}

/// Writes an empty row that no read matches to each shard, and rewrites the index's files.
async fn change_index(node: &Node, index: Index) -> Result<(), Error> {
    let create_part = |shard_id| {
        let mut keys = (0..).map(|number| format!("change-{number}"));
        let key = keys.find(|key| index.definition.route_key(key) == shard_id);
        let (mut encoded, key) = (Vec::new(), key.unwrap_or_default());
        encode_operation(
            &mut encoded,
            OperationKind::Index,
            Condition::None,
            &key,
            |_| Ok::<_, Error>(()),
        )?;
        Ok(ShardOperations {
            shard_id,
            operation_count: 1,
            encoded: encoded.into(),
        })
    };
    let parts = (0..index.definition.get_shard_count()).map(create_part);
    (node.write_batch(&index, parts.collect::<Result<_, Error>>()?)).await?;
    node.purge_index(&index).await
}

impl Operator {
    /// Registers both repositories.
    pub async fn create(workload: &Workload) -> Result<Self> {
        let operator = Self {
            workload: workload.clone(),
            inventory: Arc::default(),
        };
        for name in [STORE_REPOSITORY, EXTERNAL_REPOSITORY] {
            let repository = Repository {
                description_json: "{}".to_owned(),
                location: (name == EXTERNAL_REPOSITORY).then(|| RepositoryLocation {
                    url: "s3://backups/".to_owned(),
                    snapshot_bytes_per_second: 1 << 20,
                    restore_bytes_per_second: 0,
                }),
                is_read_only: false,
            };
            let register = move |node: Arc<Node>| async move {
                (node
                    .get_snapshot_service()?
                    .set_repository(name, Some(repository)))
                .await
            };
            operator.call_gateway(register).await?;
        }
        Ok(operator)
    }

    /// Starts three nodes whose wall clocks are right, with an index of two shards.
    pub async fn start_synchronized_cluster(random: Random) -> Result<Self> {
        Self::start_configured_cluster(random, create_node_config()).await
    }

    /// Like [`Self::start_synchronized_cluster`], with `config` on every node.
    pub async fn start_configured_cluster(random: Random, config: NodeConfig) -> Result<Self> {
        let cluster = Cluster::start(random, config, 0);
        cluster.synchronize_wall_clocks();
        (0..3).for_each(|machine| cluster.start_node(machine));
        Self::create(&Workload::create(cluster, 2, 1).await?).await
    }

    /// Returns the operator of a new cluster on an empty store, who knows the same snapshots.
    pub async fn move_to_new_cluster(&self) -> Result<Self> {
        let original = &self.workload.cluster;
        let cluster = original.create_neighbor(SimulatedStore::new(
            original.random.clone(),
            Default::default(),
        ));
        (100..102).for_each(|machine| cluster.start_node(machine));
        cluster.wait_until_green().await?;
        let workload = Workload {
            cluster,
            ..self.workload.clone()
        };
        Ok(Self {
            inventory: self.inventory.clone(),
            ..Self::create(&workload).await?
        })
    }

    pub async fn call_gateway<T: Send + 'static, F>(
        &self,
        create_request: impl FnOnce(Arc<Node>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let gateway = self.workload.cluster.choose_gateway().await;
        let response = timeout(REQUEST_TIMEOUT, gateway.call_node(create_request)).await;
        let response = response.context("liveness: a request does not end")?;
        Ok(response.context("the gateway was killed")??)
    }

    pub fn get_original_name(&self) -> String {
        self.workload.index.definition.name.clone()
    }

    fn create_name(&self) -> String {
        let mut inventory = self.inventory.lock();
        inventory.name_count += 1;
        format!("copy-{}", inventory.name_count)
    }

    /// Returns the moment of a copy of `source_name` that was taken since `start`.
    fn find_moment(&self, source_name: &str, start: Instant) -> Option<Moment> {
        match source_name == self.get_original_name() {
            true => Some(Moment {
                start,
                end: Instant::now(),
            }),
            false => self.inventory.lock().indexes.get(source_name).copied(),
        }
    }

    pub async fn set_history_retention(&self, duration: &str) -> Result<()> {
        let (name, settings) = (
            self.get_original_name(),
            json!({"history_retention": duration}),
        );
        let update = |node: Arc<Node>| async move { update_settings(&node, &name, settings).await };
        self.call_gateway(update).await.map(drop)
    }

    pub async fn take_snapshot(&self, repository: &'static str, source_name: &str) -> Result<u64> {
        let (start, name, index_name) =
            (Instant::now(), self.create_name(), source_name.to_owned());
        let take = move |node: Arc<Node>| async move {
            let (service, index) = (
                node.get_snapshot_service()?,
                node.find_index(&index_name).await?,
            );
            let id = service
                .start_snapshot(repository, &name, &[index], None)
                .await?;
            service.wait_for_snapshot(repository, id).await
        };
        let snapshot = self.call_gateway(take).await?;
        ensure!(
            snapshot.failure.is_none(),
            "a snapshot failed: {snapshot:?}"
        );
        if let Some(moment) = self.find_moment(source_name, start) {
            let entry = (source_name.to_owned(), moment);
            (self.inventory.lock().snapshots).insert((repository, snapshot.id), entry);
        }
        Ok(snapshot.id)
    }

    pub async fn delete_snapshot(&self, repository: &'static str, id: u64) -> Result<()> {
        self.inventory.lock().snapshots.remove(&(repository, id));
        let delete = move |node: Arc<Node>| async move {
            (node
                .get_snapshot_service()?
                .delete_snapshots(repository, &[id]))
            .await
        };
        self.call_gateway(delete).await
    }

    /// Returns the name of the new index, which may not serve yet.
    pub async fn restore_snapshot(&self, repository: &'static str, id: u64) -> Result<String> {
        let entry = self
            .inventory
            .lock()
            .snapshots
            .get(&(repository, id))
            .cloned();
        let ((source_name, moment), name) =
            (entry.context("no such snapshot")?, self.create_name());
        let targets = [create_target(&source_name, &name)];
        let restore = move |node: Arc<Node>| async move {
            (node
                .get_snapshot_service()?
                .restore_snapshot(repository, id, &targets))
            .await
        };
        self.call_gateway(restore).await?;
        self.inventory.lock().indexes.insert(name.clone(), moment);
        Ok(name)
    }

    pub async fn clone_index(&self, source_name: &str) -> Result<String> {
        let (start, name) = (Instant::now(), self.create_name());
        let target = create_target(source_name, &name);
        let clone = |node: Arc<Node>| async move {
            node.get_snapshot_service()?.clone_index(&target).await
        };
        self.call_gateway(clone).await?;
        let moment = self.find_moment(source_name, start);
        (self.inventory.lock().indexes).extend(moment.map(|moment| (name.clone(), moment)));
        Ok(name)
    }

    pub async fn restore_time(&self, time: Instant) -> Result<String> {
        let name = self.create_name();
        let target = create_target(&self.get_original_name(), &name);
        let time_millis = self.workload.cluster.convert_to_wall_millis(time);
        let restore = move |node: Arc<Node>| async move {
            (node
                .get_snapshot_service()?
                .restore_history(&target, time_millis))
            .await
        };
        self.call_gateway(restore).await?;
        let moment = Moment {
            start: time - TIME_TOLERANCE,
            end: time + TIME_TOLERANCE,
        };
        self.inventory.lock().indexes.insert(name.clone(), moment);
        Ok(name)
    }

    pub async fn change_index(&self, name: &str) -> Result<()> {
        let name = name.to_owned();
        let change = |node: Arc<Node>| async move {
            run_with_index(&node, &name, |index| change_index(&node, index)).await
        };
        self.call_gateway(change).await
    }

    pub async fn split_index(&self, name: &str) -> Result<()> {
        let name = name.to_owned();
        let split = |node: Arc<Node>| async move {
            let shard_count = node.find_index(&name).await?.definition.get_shard_count();
            let settings = json!({"number_of_shards": (2 * shard_count).min(shard_count.max(12))});
            update_settings(&node, &name, settings).await
        };
        self.call_gateway(split).await.map(drop)
    }

    pub async fn delete_index(&self, name: &str) -> Result<()> {
        self.inventory.lock().indexes.remove(name);
        let name = name.to_owned();
        (self.call_gateway(|node| async move { node.delete_index(&name).await })).await
    }

    async fn run_random_action(self, history_start: Option<Instant>) -> Result<()> {
        let random = &self.workload.cluster.random;
        let (names, snapshot_keys) = {
            let inventory = self.inventory.lock();
            let names = Vec::from_iter(inventory.indexes.keys().cloned());
            (names, Vec::from_iter(inventory.snapshots.keys().copied()))
        };
        let copy_name =
            (!names.is_empty()).then(|| names[random.draw_value(0..names.len())].clone());
        let source_name = (copy_name.clone().filter(|_| random.draw_bool(0.5)))
            .unwrap_or_else(|| self.get_original_name());
        let snapshot_key =
            (!snapshot_keys.is_empty()).then(|| random.choose_element(&snapshot_keys));
        let may_add = names.len() < MAX_COPY_COUNT;
        match (
            random.draw_value(0..10),
            copy_name,
            snapshot_key,
            history_start,
        ) {
            (0, Some(name), ..) => self.delete_index(&name).await,
            (1, Some(name), ..) => self.split_index(&name).await,
            (2, Some(name), ..) => self.change_index(&name).await,
            (3, _, Some((repository, id)), _) => self.delete_snapshot(repository, id).await,
            (4, _, Some((repository, id)), _) if may_add => {
                self.restore_snapshot(repository, id).await.map(drop)
            }
            (5, .., Some(start)) if may_add => {
                let time = start + start.elapsed().mul_f64(random.draw_value(0.0..1.0));
                self.restore_time(time).await.map(drop)
            }
            (6, ..) => self
                .take_snapshot(EXTERNAL_REPOSITORY, &source_name)
                .await
                .map(drop),
            (7 | 8, ..) if may_add => self.clone_index(&source_name).await.map(drop),
            _ => self
                .take_snapshot(STORE_REPOSITORY, &source_name)
                .await
                .map(drop),
        }
    }

    /// Ignores the errors of its requests, which faults cause.
    async fn act_randomly(self, history_start: Option<Instant>) {
        let mut actions = JoinSet::new();
        loop {
            sleep(self.workload.cluster.random.draw_duration(0..600)).await;
            actions.spawn(self.clone().run_random_action(history_start));
            _ = timeout(OPERATOR_TIMEOUT, actions.join_next()).await;
        }
    }

    /// Reads a copy, and adds the answers to the history, where they are checked like those of the original.
    pub async fn check_copy(&self, name: &str) -> Result<()> {
        let moment = self.inventory.lock().indexes[name];
        let definition = self.workload.final_definition.clone();
        let kinds = [
            ReadKind::Keys,
            ReadKind::generate_read(&self.workload.cluster.random),
        ];
        let late_keys = Vec::from_iter(
            (self.workload.history.lock().writes.iter())
                .filter(|write| write.start.time > moment.end)
                .flat_map(|write| write.request.parts.values())
                .map(|part| part.receipt_key.clone()),
        );
        let index_name = name.to_owned();
        let read_copy = |node: Arc<Node>| async move {
            let index = node.find_index(&index_name).await?;
            node.get_snapshot_service()?
                .wait_for_restore(&index)
                .await?;
            let mut responses = Vec::new();
            for kind in kinds {
                let read = |index| execute_read(&node, index, &definition, kind);
                responses.push((kind, run_with_index(&node, &index_name, read).await?));
            }
            let read = |index| {
                let (node, keys) = (&node, late_keys.clone());
                async move { read_keys(node, &index, keys).await }
            };
            Ok((responses, run_with_index(&node, &index_name, read).await?))
        };
        let result = self.call_gateway(read_copy).await;
        let (responses, late_receipts) = result.with_context(|| format!("cannot read {name}"))?;
        ensure!(
            late_receipts.is_empty(),
            "wrong answer: {name} has {}, which was written later",
            late_receipts[0].key
        );
        let mut history = self.workload.history.lock();
        for (request, response) in responses {
            tracing::info!(name, ?request, ?moment, "read a copy");
            let read = Call {
                request,
                machine: usize::MAX,
                start: EventTime::at_start_of(moment.start),
                response: Some((history.record_event(), Ok(response))),
            };
            let position = (history.reads).partition_point(|other| other.start <= read.start);
            history.reads.insert(position, read);
        }
        Ok(())
    }

    /// Checks every copy and snapshot on nodes without caches. No other request of the workload may be pending.
    pub async fn check_all_copies(&self) -> Result<()> {
        let cluster = &self.workload.cluster;
        cluster.kill_all_nodes();
        for machine in cluster.list_machines() {
            cluster.clear_cache(machine);
            cluster.start_node(machine);
        }
        cluster.wait_until_green().await?;
        let names = Vec::from_iter(self.inventory.lock().indexes.keys().cloned());
        for name in names {
            self.check_copy(&name).await?;
        }
        let snapshot_keys = Vec::from_iter(self.inventory.lock().snapshots.keys().copied());
        for (repository, id) in snapshot_keys {
            let name = self.restore_snapshot(repository, id).await?;
            self.check_and_delete_copy(&name).await?;
        }
        Ok(())
    }

    /// Also deletes the history of the copy.
    pub async fn check_and_delete_copy(&self, name: &str) -> Result<()> {
        self.check_copy(name).await?;
        self.delete_index(name).await?;
        self.delete_history(name).await;
        Ok(())
    }

    async fn delete_history(&self, name: &str) {
        let name = name.to_owned();
        let delete = |node: Arc<Node>| async move {
            node.get_snapshot_service()?.delete_history(&name).await
        };
        // The index need not have one.
        _ = self.call_gateway(delete).await;
    }

    async fn list_indexes(&self) -> Result<Vec<Index>> {
        (self.call_gateway(|node| async move { node.list_indexes().await })).await
    }

    /// Releases every snapshot and history, and checks that the store then has only what the remaining indexes name.
    pub async fn check_garbage_collection(&self) -> Result<()> {
        for index in self.list_indexes().await? {
            let name = index.definition.name.clone();
            let reset = |node: Arc<Node>| async move {
                node.get_snapshot_service()?
                    .wait_for_restore(&index)
                    .await?;
                update_settings(&node, &name, json!({"history_retention": null})).await
            };
            self.call_gateway(reset).await?;
        }
        let release_all = |node: Arc<Node>| async move {
            let service = node.get_snapshot_service()?;
            node.set_merges_paused(false).await?;
            for repository in [STORE_REPOSITORY, EXTERNAL_REPOSITORY] {
                let snapshots = service.list_snapshots(repository).await?;
                let ids = Vec::from_iter(snapshots.iter().map(|snapshot| snapshot.id));
                service.delete_snapshots(repository, &ids).await?;
            }
            let histories = service.list_histories().await?.into_iter();
            for name in BTreeSet::from_iter(histories.map(|history| history.index_name)) {
                service.delete_history(&name).await?;
            }
            Ok(())
        };
        self.inventory.lock().snapshots.clear();
        self.call_gateway(release_all).await?;
        let mut result = Ok(());
        // The snapshot of an abandoned clone expires first.
        for _ in 0..3 {
            result = self.check_stored_objects(&self.list_indexes().await?);
            if result.is_ok() {
                break;
            }
            sleep(COLLECTION_TIMEOUT).await;
        }
        result
    }

    fn check_stored_objects(&self, indexes: &[Index]) -> Result<()> {
        let cluster = &self.workload.cluster;
        let repository_paths = Vec::from_iter(cluster.repository_store.list_objects().into_keys());
        ensure!(
            repository_paths.iter().all(|path| path == "index"),
            "leak: the repository has {repository_paths:?}"
        );
        let objects = cluster.store.list_objects();
        let mut named_files = BTreeSet::new();
        for index in indexes {
            for shard_id in 0..index.definition.get_shard_count() {
                let directory = format!("indexes/{}/{shard_id}", index.id);
                let content = &objects[&format!("{directory}/manifest")];
                let manifest =
                    serde_json::from_slice(&content[freshdex_wal::envelope::HEADER_BYTES..])?;
                add_named_files(&directory, &manifest, &manifest["table"], &mut named_files);
            }
        }
        for (path, content) in &objects {
            let ["indexes", index_id, _, kind, ..] = path.split('/').collect::<Vec<_>>()[..] else {
                continue;
            };
            let index_id: IndexId = index_id.parse()?;
            let is_live = match kind {
                "files" => named_files.contains(path.rsplit_once('/').unwrap_or_default().0),
                "history" => false,
                _ => indexes.iter().any(|index| {
                    index.id == index_id
                        || (index.definition.ancestor_ids.contains(&index_id)
                            && ObjectKind::classify_object(path, content.len()) == ObjectKind::Seal)
                }),
            };
            ensure!(is_live, "leak: {path} is in no manifest");
        }
        Ok(())
    }
}

/// Adds the directory of each file that `value`, a part of the `manifest` in `directory`, names.
fn add_named_files(directory: &str, manifest: &Value, value: &Value, files: &mut BTreeSet<String>) {
    if let Some(name) = value["name"].as_str() {
        let file_epoch = name
            .split('-')
            .next()
            .and_then(|text| text.parse::<u64>().ok());
        let mut ancestors = manifest["ancestors"].as_array().into_iter().flatten();
        let writer = ancestors.find(|ancestor| file_epoch <= ancestor["last_file_epoch"].as_u64());
        let directory = writer.map_or(directory.to_owned(), |writer| {
            format!(
                "indexes/{}/{}",
                writer["key"]["index_id"], writer["key"]["shard_id"]
            )
        });
        files.insert(format!("{directory}/files/{name}"));
    }
    let members = value
        .as_object()
        .into_iter()
        .flat_map(|object| object.values());
    for child in members.chain(value.as_array().into_iter().flatten()) {
        add_named_files(directory, manifest, child, files);
    }
}

/// Runs the random scenario of `seed`, and returns how many reads of copies it has checked. An odd seed retains history.
///
/// With `has_backup_faults`, the repository fails too, and so do the wall clocks of a cluster with a history.
pub async fn run_snapshot_scenario(
    random: Random,
    seed: u64,
    has_backup_faults: bool,
) -> Result<usize> {
    let has_history = seed % 2 == 1;
    let node_count = random.choose_element(&[1, 2, 3, 3, 4]);
    let mut config = NodeConfig {
        freeze_interval: Duration::from_millis(random.choose_element(&[400, 1500, 4000])),
        freeze_bytes: random.choose_element(&[2 << 10, 64 << 20]),
        min_sharing_shard_count: random.choose_element(&[2, usize::MAX]),
        ..create_node_config()
    };
    if random.draw_bool(0.5) {
        config.shard_options = config.shard_options.without_packs();
    }
    let cluster = Cluster::start(random.clone(), config, 0);
    if has_history {
        cluster.synchronize_wall_clocks();
    }
    (0..node_count).for_each(|machine| cluster.start_node(machine));
    let max_standby_count = node_count.min(2) as u32 - 1;
    let (shard_count, standby_count) = (
        random.draw_value(1..=3),
        random.draw_value(0..=max_standby_count),
    );
    let workload = Workload::create(cluster.clone(), shard_count, standby_count).await?;
    let workload = workload.with_split_factor(random.choose_element(&[1, 2]));
    let operator = Operator::create(&workload).await?;

    let clients = workload.start_clients(2, random.choose_element(&[60, 250]));
    let mut history_start = None;
    if has_history {
        sleep(random.draw_duration(0..2000)).await;
        operator.set_history_retention("1h").await?;
        sleep(TIME_TOLERANCE).await;
        history_start = Some(Instant::now());
    }
    let mut tasks = JoinSet::new();
    tasks.spawn(workload.clone().resize_randomly(max_standby_count));
    // A wrong clock defines the time until it is corrected.
    tasks.spawn((operator.clone()).act_randomly(history_start.filter(|_| !has_backup_faults)));
    let (fault_duration, mut backup_faults) = (random.draw_duration(4000..12_000), JoinSet::new());
    if has_backup_faults {
        backup_faults.spawn(inject_repository_faults(cluster.clone(), fault_duration));
        if has_history {
            backup_faults.spawn(inject_wall_clock_errors(cluster.clone(), fault_duration));
        }
    }
    inject_faults(&workload, fault_duration).await?;
    drop(clients);
    let end_time = Instant::now();
    backup_faults.join_all().await;
    drop(tasks);

    check_liveness(&workload).await?;
    workload.finish_splits().await?;
    workload.restart_and_check().await?;
    let receipts = (workload.read_receipts(&cluster.choose_gateway().await, 0)).await?;
    if random.draw_bool(0.5) {
        operator.delete_index(&operator.get_original_name()).await?;
    }
    sleep(random.draw_duration(0..8000)).await;
    operator.check_all_copies().await?;
    if let Some(start) = history_start {
        for _ in 0..RESTORED_TIME_COUNT {
            let time = start + (end_time - start).mul_f64(random.draw_value(0.0..1.0));
            match operator.restore_time(time).await {
                // A coordinator has failed before it could compare its clock with the store's.
                Err(error) if has_backup_faults && error.to_string().contains("is ambiguous") => {}
                result => operator.check_and_delete_copy(&result?).await?,
            }
        }
    }
    if seed % 8 < 2 || has_backup_faults {
        operator.check_garbage_collection().await?;
        operator.check_all_copies().await?;
    }
    workload.check_with_receipts(&receipts)?;
    let history = workload.history.lock();
    Ok((history.reads.iter())
        .filter(|read| read.machine == usize::MAX)
        .count())
}
