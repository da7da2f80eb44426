//! Establishes which processes share this node's store.
//!
//! A copy of a prefix has the same secret and names the same members, so neither proves anything. Instead, a node that
//! is not a member writes a registration object, and a node ignores every message of a process until it has found
//! that process in its own store: as a registration, or as a member of a state. No process of the original cluster
//! ever finds one that started on a copy, even if the copy is kept up to date.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Error;
use freshdex_runtime::Time;
use freshdex_wal::Store;
use freshdex_wal::envelope::Record;
use futures::future::join_all;

use super::CoordinatorHost;
use super::candidacy::MAX_CONTENDER_COUNT;
use super::health::sensor::{PROBE_CONTENT, get_probe_path};
use super::store_task::StoreTask;
use crate::catalog::{LEASE_PATH, NodeDescriptor, NodeId, StoredNode, get_cluster_directory};
use crate::rpc::Context;

/// The coordinator deletes registrations, so a node repeats its own until it is a member.
const REGISTRATION_INTERVAL: Duration = Duration::from_secs(1);
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(400);

/// A process that has not answered before an election has this long to join with its registration.
const STALE_REGISTRATION_DELAY: Duration = Duration::from_secs(1);

/// The delay between two lookups of one process doubles within this range.
const MIN_LOOKUP_DELAY: Duration = Duration::from_millis(25);
const MAX_LOOKUP_DELAY: Duration = Duration::from_millis(1600);

/// A former member's messages stay welcome for this long, so that it can rejoin without the store.
const PEER_RETENTION: Duration = Duration::from_secs(600);

/// A process that has ended gives up its name within a failover.
const NAME_CONFLICT_DELAY: Duration = Duration::from_secs(3);
const NAME_WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Registry {
    host: Arc<CoordinatorHost>,
    /// When each process was last found in the store.
    verification_times: BTreeMap<NodeId, Time>,
    lookups: BTreeMap<NodeId, Lookup>,
    registration: Option<StoreTask<()>>,
    next_registration_time: Time,
    /// Returns the number of unknown registrations, and those that it has read.
    discovery: Option<StoreTask<(usize, Vec<NodeDescriptor>)>>,
    /// The most processes that a discovery has found, until this one becomes a member.
    max_process_count: usize,
    next_discovery_time: Time,
    /// Registered processes that the state does not name.
    discovered: Vec<NodeDescriptor>,
    deletion: Option<StoreTask<()>>,
    /// Set while a member has this process's name.
    name_warning_time: Option<Time>,
}

#[derive(Default)]
struct Lookup {
    task: Option<StoreTask<bool>>,
    delay: Duration,
    next_time: Time,
}

fn get_directory(incarnation: u32) -> String {
    get_cluster_directory(incarnation, "nodes")
}

fn get_path(context: &Context, node_id: NodeId) -> String {
    format!(
        "{}/{:016x}",
        get_directory(context.state.incarnation),
        node_id.0
    )
}

pub(super) async fn delete_registrations(store: &Store, incarnation: u32) {
    super::collector::delete_directory(store, &get_directory(incarnation)).await;
}

impl Registry {
    pub(super) fn new(host: Arc<CoordinatorHost>) -> Self {
        Self {
            host,
            verification_times: BTreeMap::new(),
            lookups: BTreeMap::new(),
            registration: None,
            next_registration_time: Time::ZERO,
            discovery: None,
            max_process_count: 0,
            next_discovery_time: Time::ZERO,
            discovered: Vec::new(),
            deletion: None,
            name_warning_time: None,
        }
    }

    /// Writes this node's registration, and then returns `result`. That also shows that the endpoint of the lease
    /// accepts its PUTs: if only the others do, no successor could do better than the holder.
    pub(super) fn write_registration<T: Send + 'static>(
        &self,
        context: &Context,
        result: T,
    ) -> StoreTask<T> {
        let path = get_path(context, context.node_id);
        let content = StoredNode::from(&*context.endpoint.member).encode_record();
        let probe_path = get_probe_path(context);
        StoreTask::spawn(&self.host, |host| async move {
            let write_probe = async {
                if let Some(endpoint) = host.control_store.find_separate_endpoint(LEASE_PATH, &path)
                {
                    endpoint.put_object(&probe_path, PROBE_CONTENT.into()).await;
                }
            };
            futures::join!(host.control_store.put_object(&path, content), write_probe);
            result
        })
    }

    /// Leaves the registration's key to a probe, which could otherwise lose it at each second that a limit admits.
    pub(super) fn postpone_registration(&mut self, now: Time) {
        let interval = self.host.control_store.get_key_write_interval();
        if !interval.is_zero() {
            self.next_registration_time = now + REGISTRATION_INTERVAL + interval;
        }
    }

    pub(super) fn observe_state(&mut self, context: &Context) {
        self.discovered.clear();
        if context.state.members.contains_key(&context.node_id) {
            self.max_process_count = 0;
        }
        self.accept_peers(context, None);
    }

    fn accept_peers(&mut self, context: &Context, registered: Option<NodeId>) {
        let times = &mut self.verification_times;
        times.retain(|_, time| context.get_elapsed(*time) < PEER_RETENTION);
        let node_ids = context.state.members.keys().copied().chain(registered);
        times.extend(node_ids.map(|node_id| (node_id, context.now)));
        self.host
            .verified_peers
            .store(Arc::new(times.keys().copied().collect()));
    }

    /// Looks for the registration of a process whose message was ignored.
    pub(super) fn verify_peer(&mut self, context: &Context, node_id: NodeId) {
        let lookup = self.lookups.entry(node_id).or_default();
        if context.state.revision > 0 && lookup.task.is_none() && context.now >= lookup.next_time {
            let path = get_path(context, node_id);
            lookup.task = Some(StoreTask::spawn(&self.host, |host| async move {
                host.control_store.get_object(&path, 0).await.is_some()
            }));
        }
    }

    /// Returns the other processes that may be running.
    pub(super) fn list_peers(&self, context: &Context) -> BTreeSet<NodeId> {
        let discovered = self.discovered.iter().map(|node| node.id);
        let node_ids = context.state.members.keys().copied().chain(discovered);
        node_ids
            .filter(|node_id| *node_id != context.node_id)
            .collect()
    }

    /// Returns how many processes may take part in an election.
    pub(super) fn estimate_node_count(&self, context: &Context) -> usize {
        self.max_process_count.max(context.state.members.len())
    }

    /// Looks for registered processes. After a restart of most nodes, only they can form a quorum. Without `reads_many`,
    /// it only counts them if they exceed [`MAX_CONTENDER_COUNT`].
    pub(super) fn discover_peers(&mut self, context: &Context, reads_many: bool) {
        if self.discovery.is_some() || context.now < self.next_discovery_time {
            return;
        }
        self.next_discovery_time = context.now + DISCOVERY_INTERVAL;
        let directory = get_directory(context.state.incarnation);
        let known_ids = self
            .list_peers(context)
            .into_iter()
            .chain([context.node_id]);
        let known_paths: BTreeSet<_> = known_ids
            .map(|node_id| get_path(context, node_id))
            .collect();
        self.discovery = Some(StoreTask::spawn(&self.host, |host| async move {
            let store = &host.control_store;
            let mut objects = store.list_objects(&directory).await;
            objects.retain(|(path, _)| !known_paths.contains(path));
            if !reads_many && objects.len() > MAX_CONTENDER_COUNT {
                return (objects.len(), Vec::new());
            }
            let reads = objects
                .iter()
                .map(|(path, _)| store.get_record::<StoredNode>(path));
            let records = join_all(reads).await.into_iter().flatten().flatten();
            (
                objects.len(),
                records.map(|record| record.value.into()).collect(),
            )
        }));
    }

    /// Deletes the discovered registrations, except those of `running_ids`. Terms that end before their first periodic
    /// collection would accumulate them, and each costs every node a handshake per ping in the next election.
    pub(super) fn delete_stale_registrations(&mut self, context: &Context, running_ids: &[NodeId]) {
        let paths: Vec<_> = (self.discovered.iter())
            .filter(|node| !running_ids.contains(&node.id))
            .map(|node| get_path(context, node.id))
            .collect();
        if !paths.is_empty() {
            self.deletion = Some(StoreTask::spawn(&self.host, |host| async move {
                host.runtime.sleep(STALE_REGISTRATION_DELAY).await;
                host.control_store.delete_objects(&paths).await;
            }));
        }
    }

    pub(super) fn poll_registry(&mut self, context: &Context) {
        StoreTask::take_result(&mut self.registration);
        let is_outsider =
            context.state.revision > 0 && !context.state.members.contains_key(&context.node_id);
        if is_outsider && self.registration.is_none() && context.now >= self.next_registration_time
        {
            self.next_registration_time = context.now + REGISTRATION_INTERVAL;
            self.registration = Some(self.write_registration(context, ()));
        }
        if let Some((unknown_count, nodes)) = StoreTask::take_result(&mut self.discovery) {
            self.max_process_count = self.max_process_count.max(unknown_count);
            self.discovered.extend(nodes);
            let nodes: Vec<_> = context
                .state
                .members
                .values()
                .chain(&self.discovered)
                .collect();
            context.endpoint.network.set_members(&nodes);
        }
        self.poll_lookups(context);
        self.check_name(context);
    }

    /// Reports another running process with this one's name, which keeps this one from joining.
    fn check_name(&mut self, context: &Context) {
        let member = &context.endpoint.member;
        let members = &context.state.members;
        // Only a coordinator that has answered this process can have refused it.
        let is_refused =
            !members.contains_key(&member.id) && self.host.publication.read().is_some();
        let mut candidates = members.values().take_while(|_| is_refused);
        let Some(namesake) = candidates.find(|other| other.name == member.name) else {
            if self.name_warning_time.take().is_some() {
                *self.host.join_error.write() = None;
            }
            return;
        };
        if context.now
            >= *self
                .name_warning_time
                .get_or_insert(context.now + NAME_CONFLICT_DELAY)
        {
            self.name_warning_time = Some(context.now + NAME_WARNING_INTERVAL);
            let error = Error::unavailable(format!(
                "--node-id [{}] is in use by the running process at {}",
                member.name, namesake.address
            ));
            tracing::warn!(%error, "cannot join the cluster");
            *self.host.join_error.write() = Some(error);
        }
    }

    fn poll_lookups(&mut self, context: &Context) {
        let mut registered_ids = Vec::new();
        self.lookups.retain(|&node_id, lookup| {
            match StoreTask::take_result(&mut lookup.task) {
                Some(true) => registered_ids.push(node_id),
                Some(false) => {
                    if lookup.delay * 2 == MAX_LOOKUP_DELAY {
                        tracing::warn!(
                            ?node_id,
                            "ignoring a node that uses another store, such as a copy of this one"
                        );
                    }
                    lookup.delay = (lookup.delay * 2).clamp(MIN_LOOKUP_DELAY, MAX_LOOKUP_DELAY);
                    lookup.next_time = context.now + lookup.delay;
                }
                None => {}
            }
            lookup.task.is_some() || context.now < lookup.next_time + MAX_LOOKUP_DELAY
        });
        for node_id in registered_ids {
            self.accept_peers(context, Some(node_id));
        }
    }
}
