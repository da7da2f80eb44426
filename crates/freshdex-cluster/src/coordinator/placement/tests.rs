use std::sync::Arc;

use freshdex_core::mapping::parse_index_definition;
use freshdex_core::service::Index;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::catalog::NodeDescriptor;

const MAX_REPLICA_COUNT: usize = 260;

fn create_state(shard_count: usize) -> ClusterState {
    let index = Index {
        id: 0,
        definition: Arc::new(parse_index_definition("listings", b"{}").unwrap()),
    };
    let index = IndexState {
        index,
        creation_token: 0,
        shards: vec![Placement::default(); shard_count],
        split: None,
    };
    ClusterState {
        indexes: [(0, index)].into(),
        ..ClusterState::default()
    }
}

/// Sets the members, plans until nothing changes, and returns each member's replica count.
fn converge_placement(
    state: &mut ClusterState,
    node_ids: std::ops::Range<u64>,
    recent_loss_count: usize,
) -> Vec<usize> {
    let create_member = |id| {
        (
            id,
            NodeDescriptor {
                id,
                name: String::new(),
                address: String::new(),
                zone: None,
            },
        )
    };
    state.members = node_ids.map(NodeId).map(create_member).collect();
    let get_condition = |_, placement: &Placement| ShardCondition {
        is_owner_active: true,
        has_been_active: true,
        is_newly_open: false,
        size_bytes: Some(0),
        serving_replicas: placement.list_replicas().collect(),
        open_replicas: placement.list_replicas().collect(),
        ..Default::default()
    };
    let input = PlacementInput {
        usable_nodes: state
            .members
            .keys()
            .copied()
            .filter(|node_id| !state.draining.contains(node_id))
            .collect(),
        get_severity: &|_| Severity::Healthy,
        has_silent_member: false,
        recent_loss_count,
        max_replica_count: MAX_REPLICA_COUNT,
        clock_micros: 0,
        excluded_nodes: BTreeSet::new(),
        get_free_cache_bytes: &|_| 0,
        get_condition: &get_condition,
    };
    let has_converged = (0..50).any(|_| {
        let revision = state.revision;
        update_placement(state, &input, |_| true);
        state.revision == revision
    });
    assert!(has_converged);
    let count_replicas = |node_id: &NodeId| {
        state
            .list_placements()
            .filter(|(_, shard)| shard.has_replica(*node_id))
            .count()
    };
    state.members.keys().map(count_replicas).collect()
}

#[test]
fn new_index_is_spread_evenly_without_changing_an_owner() {
    let mut state = create_state(8);
    assert_eq!(converge_placement(&mut state, 0..8, 0), [2; 8]);
    let owners: BTreeSet<_> = state
        .list_placements()
        .map(|(_, shard)| (shard.owner, shard.epoch))
        .collect();
    assert!(
        owners
            .into_iter()
            .eq((0..8).map(|id| (Some(NodeId(id)), 1)))
    );
}

#[test]
fn joining_node_gets_its_share_and_draining_node_loses_it() {
    let mut state = create_state(12);
    converge_placement(&mut state, 0..3, 0);
    assert_eq!(converge_placement(&mut state, 0..4, 0), [6; 4]);
    state.draining.insert(NodeId(0));
    assert_eq!(converge_placement(&mut state, 0..4, 0), [0, 8, 8, 8]);
}

#[test]
fn lost_standbys_wait_for_a_replacement_node() {
    let mut state = create_state(8);
    converge_placement(&mut state, 0..8, 0);
    assert_eq!(converge_placement(&mut state, 1..8, 1), [2; 7]);
    assert!(
        state
            .list_placements()
            .all(|(_, shard)| shard.owner.is_some())
    );
    assert_eq!(converge_placement(&mut state, 1..9, 1), [2; 8]);
}

#[test]
fn lost_standbys_are_rebuilt_only_where_they_fit() {
    let count_new_replicas = |size_bytes, free_bytes: u64, is_owner_open: bool| {
        let mut state = create_state(2);
        converge_placement(&mut state, 0..1, 0);
        state.members.insert(
            NodeId(1),
            NodeDescriptor {
                id: NodeId(1),
                name: String::new(),
                address: String::new(),
                zone: None,
            },
        );
        let input = PlacementInput {
            usable_nodes: vec![NodeId(0), NodeId(1)],
            get_severity: &|_| Severity::Healthy,
            has_silent_member: false,
            recent_loss_count: 0,
            max_replica_count: MAX_REPLICA_COUNT,
            clock_micros: 0,
            excluded_nodes: BTreeSet::new(),
            get_free_cache_bytes: &|_| free_bytes,
            get_condition: &|_, _| ShardCondition {
                size_bytes,
                has_been_active: true,
                open_replicas: Vec::from_iter(is_owner_open.then_some(NodeId(0))),
                failed_replicas: Vec::from_iter((!is_owner_open).then_some(NodeId(0))),
                ..Default::default()
            },
        };
        (0..3).for_each(|_| _ = update_placement(&mut state, &input, |_| true));
        state
            .list_placements()
            .filter(|(_, shard)| shard.has_replica(NodeId(1)))
            .count()
    };
    assert_eq!(
        [124, 125, 224, 225].map(|free_bytes| count_new_replicas(Some(100), free_bytes, true)),
        [0, 1, 1, 2]
    );
    assert_eq!(count_new_replicas(None, u64::MAX, true), 0);
    assert_eq!(count_new_replicas(None, u64::MAX, false), 2);
}

#[test]
fn restart_waits_for_silent_standby_and_then_prefers_the_replica_that_opens_first() {
    let mut state = create_state(1);
    converge_placement(&mut state, 0..3, 0);
    let mut plan_owner = |owner, usable_ids: &[u64], open_ids: &[u64]| {
        state.indexes.get_mut(&0).unwrap().shards[0] = Placement {
            owner,
            standbys: vec![NodeId(1)],
            ..Default::default()
        };
        let open_replicas = || open_ids.iter().copied().map(NodeId).collect();
        let input = PlacementInput {
            usable_nodes: usable_ids.iter().copied().map(NodeId).collect(),
            get_severity: &|_| Severity::Healthy,
            has_silent_member: usable_ids.len() < 3,
            recent_loss_count: 0,
            max_replica_count: MAX_REPLICA_COUNT,
            clock_micros: 0,
            excluded_nodes: BTreeSet::new(),
            get_free_cache_bytes: &|_| 0,
            get_condition: &|_, _| ShardCondition {
                has_been_active: true,
                open_replicas: open_replicas(),
                ..Default::default()
            },
        };
        update_placement(&mut state, &input, |_| true);
        state.indexes[&0].shards[0].owner
    };
    assert_eq!(plan_owner(None, &[0, 2], &[]), None);
    assert_eq!(
        plan_owner(Some(NodeId(0)), &[0, 1, 2], &[1]),
        Some(NodeId(1))
    );
    assert_eq!(
        plan_owner(Some(NodeId(0)), &[0, 1, 2], &[0, 1]),
        Some(NodeId(0))
    );
}

#[test]
fn owners_are_evened_out_along_a_chain_of_standbys() {
    let mut state = create_state(8);
    converge_placement(&mut state, 0..8, 0);
    // Node 4 owns two shards and node 0 none, and no shard has a replica on both.
    for (shard_id, placement) in (0..).zip(&mut state.indexes.get_mut(&0).unwrap().shards) {
        let first = NodeId(shard_id);
        let second = NodeId((shard_id + 1) % 8);
        let (owner, standby) = if shard_id < 4 {
            (second, first)
        } else {
            (first, second)
        };
        placement.owner = Some(owner);
        placement.standbys = vec![standby];
    }
    assert_eq!(converge_placement(&mut state, 0..8, 0), [2; 8]);
    let owners: BTreeSet<_> = state
        .list_placements()
        .map(|(_, shard)| shard.owner)
        .collect();
    assert_eq!(owners.len(), 8);
}

/// Returns the distinct sets of nodes that hold a shard. If they are disjoint, a search asks one node of each.
fn list_groups(state: &ClusterState) -> BTreeSet<BTreeSet<NodeId>> {
    state
        .list_placements()
        .map(|(_, shard)| shard.list_replicas().collect())
        .collect()
}

fn set_standby_count(state: &mut ClusterState, standby_count: u32) {
    let index = &mut state.indexes.get_mut(&0).unwrap().index;
    Arc::make_mut(&mut index.definition).replica_count = Some(standby_count);
}

#[test]
fn nodes_form_groups_with_the_same_shards_after_any_growth_and_losses() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut excess_count = 0;
    for _ in 0..200 {
        let replica_count = random.random_range(2..=3);
        let group_count = random.random_range(1..=5);
        let shards_per_group = random.random_range(1..=3);
        let mut state = create_state(group_count as usize * shards_per_group);
        set_standby_count(&mut state, replica_count as u32 - 1);
        for _ in 0..random.random_range(0..4) {
            let first_id = random.random_range(0..4);
            let node_ids = first_id..first_id + random.random_range(3..16);
            let loads = converge_placement(&mut state, node_ids, 0);
            let spread = loads.iter().max().unwrap() - loads.iter().min().unwrap();
            assert!(spread <= 1, "{loads:?}");
        }
        let loads = converge_placement(&mut state, 0..group_count * replica_count, 0);
        assert!(loads.iter().all(|load| *load == shards_per_group));
        // No single swap turns two triangles into three pairs.
        let cover_size = count_covering_nodes(&state);
        excess_count += cover_size - group_count;
        assert!(cover_size <= group_count + 1, "{:?}", list_groups(&state));
    }
    assert!(excess_count <= 10, "{excess_count}");
}

/// Returns how many nodes a greedy choice needs to reach every shard.
fn count_covering_nodes(state: &ClusterState) -> u64 {
    let mut shards: Vec<_> = state.list_placements().map(|(_, shard)| shard).collect();
    let mut node_count = 0;
    while let Some(first) = shards.first() {
        let count_shards = |node_id: &NodeId| {
            shards
                .iter()
                .filter(|shard| shard.has_replica(*node_id))
                .count()
        };
        let node_id = first.list_replicas().max_by_key(count_shards).unwrap();
        shards.retain(|shard| !shard.has_replica(node_id));
        node_count += 1;
    }
    node_count
}

#[test]
fn doubling_the_nodes_copies_each_shard_once_and_splits_each_group() {
    let mut state = create_state(16);
    converge_placement(&mut state, 0..4, 0);
    assert_eq!(list_groups(&state).len(), 2);
    let revision = state.revision;
    assert_eq!(converge_placement(&mut state, 0..8, 0), [4; 8]);
    assert_eq!(list_groups(&state).len(), 4);
    // One step starts the moves and one ends them, and a shard has one move at a time.
    assert_eq!(state.revision, revision + 2);
}

#[test]
fn coordinator_owns_no_shard_of_a_new_index_while_another_node_has_none() {
    for coordinator in (0..8).map(NodeId) {
        let mut state = create_state(4);
        state.coordinator = coordinator;
        converge_placement(&mut state, 0..8, 0);
        let owners: BTreeSet<_> = state
            .list_placements()
            .filter_map(|(_, shard)| shard.owner)
            .collect();
        assert!(owners.len() == 4 && !owners.contains(&coordinator));
    }
}

#[test]
fn large_catalog_replaces_standbys_only_after_the_delay_and_up_to_the_replica_limit() {
    let mut state = create_state(1);
    for index_id in 1..300 {
        let mut index = state.indexes[&0].clone();
        index.index.id = index_id;
        state.indexes.insert(index_id, index);
    }
    assert_eq!(converge_placement(&mut state, 0..3, 0), [200; 3]);
    assert_eq!(converge_placement(&mut state, 0..2, 1), [200; 2]);
    assert!(
        state
            .list_placements()
            .all(|(_, shard)| shard.owner.is_some())
    );
    assert_eq!(
        converge_placement(&mut state, 0..2, 0),
        [MAX_REPLICA_COUNT; 2]
    );
}

/// Plans five nodes with eleven indexes after a restart that has left the replicas on random nodes. A takeover lasts
/// three steps, and a standby opens in two. Returns the last step that changes the placement.
fn count_rebalancing_steps(seed: u64) -> usize {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut state = create_state(16);
    for index_id in 1..=10 {
        let mut index = state.indexes[&0].clone();
        index.index.id = index_id;
        index.shards.truncate(random.random_range(1..=3));
        state.indexes.insert(index_id, index);
    }
    converge_placement(&mut state, 0..5, 0);
    for placement in state
        .indexes
        .values_mut()
        .flat_map(|index| &mut index.shards)
    {
        let owner = random.random_range(0..5);
        placement.owner = Some(NodeId(owner));
        placement.standbys = vec![NodeId((owner + random.random_range(1..5)) % 5)];
    }
    let (mut open_steps, mut active_steps) = (BTreeMap::new(), BTreeMap::new());
    let mut last_step = 0;
    for step in 0..60 {
        open_steps
            .retain(|&(key, node_id), _| state.find_placement(key).unwrap().has_replica(node_id));
        for (key, placement) in state.list_placements() {
            active_steps
                .entry((key, placement.epoch))
                .or_insert(step + 3);
            for replica in placement.list_replicas() {
                open_steps.entry((key, replica)).or_insert(step + 2);
            }
        }
        let is_reached =
            |due_step: Option<&usize>| due_step.is_some_and(|due_step| *due_step <= step);
        let get_condition = |key, placement: &Placement| {
            let is_open = |replica: &NodeId| is_reached(open_steps.get(&(key, *replica)));
            let open_replicas = Vec::from_iter(placement.list_replicas().filter(is_open));
            ShardCondition {
                is_owner_active: is_reached(active_steps.get(&(key, placement.epoch))),
                has_been_active: true,
                size_bytes: Some(0),
                serving_replicas: open_replicas.clone(),
                open_replicas,
                ..Default::default()
            }
        };
        let input = PlacementInput {
            usable_nodes: state.members.keys().copied().collect(),
            get_severity: &|_| Severity::Healthy,
            has_silent_member: false,
            recent_loss_count: 0,
            max_replica_count: MAX_REPLICA_COUNT,
            clock_micros: 0,
            excluded_nodes: BTreeSet::new(),
            get_free_cache_bytes: &|_| 0,
            get_condition: &get_condition,
        };
        let revision = state.revision;
        update_placement(&mut state, &input, |_| true);
        if state.revision != revision {
            last_step = step;
        }
    }
    last_step
}

/// With a limit per key a step is about half a second, and the election and the last handover take 7 of the 15 s.
#[test]
#[should_panic(expected = "known issue: the placement still changes")]
fn known_issue_rebalancing_after_a_restart_needs_many_rounds() {
    let step_count = (0..20).map(count_rebalancing_steps).max().unwrap();
    assert!(
        step_count <= 16,
        "known issue: the placement still changes in step {step_count}"
    );
}
