//! The publication that this node's queries use.
//!
//! Invariants:
//! 1. A query gets a view only in answer to a request that this node sent after the query's arrival. The order of the two
//!    follows from a lock, and not from a clock.
//! 2. A *provisional* view, which the coordinator sends before it has confirmed the request, becomes valid only through the
//!    confirmation of that same request. A later request may have reached another coordinator.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshdex_core::service::{Index, IndexId};
use freshdex_core::{Error, ErrorKind, Result, ShardId};
use freshdex_runtime::Time;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::sync::Notify;

use super::Publication;
use super::index_publications::IndexMap;
use super::lease::create_unique_time;
use super::view_pacer::{PACED_REQUEST_INTERVAL, ViewPacer};
use crate::catalog::NodeId;

/// How long one attempt of a query waits for a view.
pub(crate) const VIEW_TIMEOUT: Duration = Duration::from_secs(1);

/// Replaces it where only the store can confirm a view, so that another attempt would be no faster.
pub(crate) const SOLE_VOTER_VIEW_TIMEOUT: Duration = Duration::from_secs(10);

/// The least time between two requests for a view, or two heartbeats that confirm some, unless the first is answered.
pub(super) const UNANSWERED_REQUEST_INTERVAL: Duration = Duration::from_millis(2);

/// Covers [`SOLE_VOTER_VIEW_TIMEOUT`] at one request per [`UNANSWERED_REQUEST_INTERVAL`].
const MAX_UNANSWERED_REQUEST_COUNT: usize = 8192;

/// Provisional views are ignored while a confirmation takes longer, because the results would occupy memory meanwhile.
const MAX_PROVISIONAL_WAIT: Duration = Duration::from_millis(100);

/// The term, and a counter within it.
pub(crate) type RoutingRevision = (u64, u64);

/// Per shard, the replicas that have applied everything up to the read timestamp, or are about to.
pub(crate) type IndexRoutes = Vec<Vec<NodeId>>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Routing<Replicas = IndexMap<IndexRoutes>> {
    pub revision: RoutingRevision,
    pub replicas: Replicas,
}

/// A [`Routing`] in a message.
pub(crate) type RoutingTable = Routing<Vec<(IndexId, IndexRoutes)>>;

/// The only route of a shard whose owner has no table. [`Routing`] cannot gain a member, because released nodes decode it.
pub(super) const LOST_TABLE_ROUTE: NodeId = NodeId(u64::MAX);

impl Routing {
    /// Returns the shards that have lost a table file.
    pub(crate) fn list_lost_shards(&self, index_id: IndexId) -> impl Iterator<Item = ShardId> {
        let routes = (0..).zip(self.replicas.get(&index_id).into_iter().flatten());
        routes.filter_map(|(shard_id, route)| (*route == [LOST_TABLE_ROUTE]).then_some(shard_id))
    }

    /// Fails if a shard for which `is_needed` holds has lost a table file.
    pub(crate) fn check_tables(
        &self,
        index: &Index,
        is_needed: impl Fn(&ShardId) -> bool,
    ) -> Result<()> {
        match self.list_lost_shards(index.id).find(is_needed) {
            Some(shard_id) => Err(Error::new(
                ErrorKind::TableLost,
                format!(
                    "shard {shard_id} of index [{}] has lost a table file, or its replay waits for memory; GET /_freshdex/shards names the cause",
                    index.definition.name
                ),
            )),
            None => Ok(()),
        }
    }
}

/// Shared by the queries that start together.
pub(crate) type View = Arc<ViewContent>;

#[derive(Default)]
pub(crate) struct ViewContent {
    pub publication: Arc<Publication>,
    pub routing: Arc<Routing>,
    /// Each replica's pending calls at the view's first use, and a random number. They order the replicas alike for all
    /// queries of the view, which therefore share their packets.
    pub replica_ranks: Mutex<BTreeMap<NodeId, (usize, u64)>>,
}

impl ViewContent {
    pub(crate) fn can_read_all_shards(&self, index_id: IndexId) -> bool {
        let routes = self.routing.replicas.get(&index_id);
        self.publication.find_read_timestamp(index_id).is_some()
            && routes.is_some_and(|routes| !routes.iter().any(Vec::is_empty))
    }
}

/// The queries that have arrived between two requests.
#[derive(Default)]
pub(crate) struct QueryGroup {
    pub preceding_request: Time,
    pub provisional_view: OnceLock<View>,
    is_confirmed: AtomicBool,
    /// Also notified when a later request is answered.
    pub(super) changed: Notify,
}

impl QueryGroup {
    /// Returns whether results from the provisional view may leave the node.
    pub(crate) fn is_confirmed(&self) -> bool {
        self.is_confirmed.load(Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct Views {
    state: Mutex<ViewState>,
    is_coordinator: AtomicBool,
}

/// A request is identified by its send time, which is unique.
#[derive(Default)]
struct ViewState {
    view: Option<View>,
    answered_request: Time,
    last_request: Time,
    /// The requests after `answered_request`, in ascending order.
    unanswered_requests: VecDeque<(Time, Arc<QueryGroup>)>,
    /// The answered requests whose queries still run on a provisional view. An answer can overtake its confirmation.
    unconfirmed_requests: Vec<(Time, Arc<QueryGroup>)>,
    /// The queries that have arrived since the last request.
    open_group: Option<Arc<QueryGroup>>,
    pacer: ViewPacer,
    /// The control loop polls again at the time of the next request, whether or not a query arrives.
    is_poll_scheduled: bool,
}

impl ViewState {
    fn find_request_index(&self, request: Time) -> Option<usize> {
        let requests = &self.unanswered_requests;
        requests.binary_search_by_key(&request, |(id, _)| *id).ok()
    }
}

impl Views {
    /// Returns the query's group, and whether the control loop must be woken to send its request.
    pub(super) fn register_query(&self, now: Time) -> (Arc<QueryGroup>, bool) {
        let state = &mut *self.state.lock();
        state.pacer.record_query(now);
        let needs_poll = state.open_group.is_none() && !state.is_poll_scheduled;
        let group = state.open_group.get_or_insert_with(|| {
            Arc::new(QueryGroup {
                preceding_request: state.last_request,
                ..QueryGroup::default()
            })
        });
        (group.clone(), needs_poll)
    }

    /// Returns the send time of a new request if a query needs one, and whether the request is paced.
    /// `poll_deadline` returns whether a time has passed, and otherwise schedules a call at that time.
    pub(super) fn start_request(
        &self,
        now: Time,
        mut poll_deadline: impl FnMut(Time) -> bool,
    ) -> Option<(Time, bool)> {
        let state = &mut *self.state.lock();
        let last_send_time = state.pacer.get_last_request_time();
        let is_paced = state.pacer.is_paced();
        state.is_poll_scheduled = match is_paced {
            true => !poll_deadline(last_send_time + PACED_REQUEST_INTERVAL),
            false => {
                state.open_group.is_some()
                    && !state.unanswered_requests.is_empty()
                    && !poll_deadline(last_send_time + UNANSWERED_REQUEST_INTERVAL)
            }
        };
        let group = state.open_group.take_if(|_| !state.is_poll_scheduled)?;
        let request = create_unique_time(now, state.last_request);
        state.last_request = request;
        state.pacer.record_request(now);
        state.is_poll_scheduled =
            state.pacer.is_paced() && !poll_deadline(now + PACED_REQUEST_INTERVAL);
        if state.unanswered_requests.len() == MAX_UNANSWERED_REQUEST_COUNT {
            state.unanswered_requests.pop_front();
        }
        state.unanswered_requests.push_back((request, group));
        Some((request, is_paced))
    }

    /// Installs a view that the coordinator sent after the arrival of `request`.
    pub(super) fn install_provisional_view(&self, request: Time, view: View) {
        let state = self.state.lock();
        if let Some(index) = state.find_request_index(request)
            && request <= state.unanswered_requests[0].0 + MAX_PROVISIONAL_WAIT
        {
            let group = state.unanswered_requests[index].1.clone();
            drop(state);
            group.provisional_view.get_or_init(|| view);
            group.changed.notify_waiters();
        }
    }

    /// Validates the provisional view of `request`. The confirmed view that follows wakes its queries.
    pub(crate) fn confirm_request(&self, request: Time) {
        let state = self.state.lock();
        let mut requests = (state.unconfirmed_requests.iter()).chain(&state.unanswered_requests);
        if let Some((_, group)) = requests.find(|(id, _)| *id == request) {
            group.is_confirmed.store(true, Relaxed);
        }
    }

    /// Installs a view that the coordinator sent after it had confirmed `answered_request`.
    pub(super) fn install_view(&self, answered_request: Time, create_view: impl FnOnce() -> View) {
        let mut state = self.state.lock();
        // The coordinator repeats the highest request of this process id, which a clone of its memory may have sent.
        state.last_request = state.last_request.max(answered_request);
        if let Some(index) = state.find_request_index(answered_request) {
            let answered: SmallVec<[_; 4]> = state.unanswered_requests.drain(..=index).collect();
            state.unconfirmed_requests.extend_from_slice(&answered);
            state.unconfirmed_requests.retain(|(_, group)| {
                !group.is_confirmed()
                    && group.provisional_view.get().is_some()
                    && Arc::strong_count(group) > 1
            });
            state.answered_request = answered_request;
            state.view = Some(create_view());
            drop(state);
            for (_, group) in answered {
                group.changed.notify_waiters();
            }
        }
    }

    /// Returns the view, if it answers a later request than `preceding_request`.
    pub(crate) fn select_view(&self, preceding_request: Time) -> Option<View> {
        let state = self.state.lock();
        let is_current = state.answered_request > preceding_request;
        state.view.as_ref().filter(|_| is_current).cloned()
    }

    pub(crate) fn find_oldest_unanswered_request(&self) -> Option<Time> {
        Some(self.state.lock().unanswered_requests.front()?.0)
    }

    pub(super) fn set_coordinator(&self, is_coordinator: bool) {
        self.is_coordinator.store(is_coordinator, Relaxed);
    }

    pub(crate) fn is_coordinator(&self) -> bool {
        self.is_coordinator.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Duration::from_secs(1);

    fn answer_request(views: &Views, request: Time) {
        views.install_view(request, View::default);
    }

    fn register_query(views: &Views) -> Time {
        views.register_query(NOW).0.preceding_request
    }

    #[test]
    fn confirmation_of_a_later_request_validates_no_provisional_view() {
        let views = Views::default();
        let [(first_group, _), (second_group, second_request)] = [(); 2].map(|()| {
            let (group, _) = views.register_query(NOW);
            let (request, _) = views.start_request(NOW, |_| true).unwrap();
            views.install_provisional_view(request, View::default());
            (group, request)
        });
        views.confirm_request(second_request);
        answer_request(&views, second_request);
        assert!(first_group.provisional_view.get().is_some());
        assert!(!first_group.is_confirmed() && second_group.is_confirmed());
        assert!(views.select_view(first_group.preceding_request).is_some());
    }

    #[test]
    fn query_needs_a_request_after_its_arrival_even_if_the_clock_has_stopped() {
        let views = Views::default();
        let first_query = register_query(&views);
        let first_request = views.start_request(NOW, |_| true).unwrap().0;
        let second_query = register_query(&views);
        answer_request(&views, first_request);
        assert!(views.select_view(first_query).is_some());
        assert!(views.select_view(second_query).is_none());
        answer_request(&views, views.start_request(NOW, |_| true).unwrap().0);
        assert!(views.select_view(second_query).is_some());
    }

    /// The coordinator repeats the last request of the original, whose clock may be behind or ahead of the clone's.
    #[test]
    fn memory_clone_uses_no_answer_to_a_request_of_its_original() {
        for original_request in [NOW / 2, NOW * 60] {
            let views = Views::default();
            let query = register_query(&views);
            views.start_request(NOW, |_| true).unwrap();
            answer_request(&views, original_request);
            assert!(views.select_view(query).is_none());
            views.register_query(NOW);
            let retry = views
                .start_request(NOW * 2, |time| time <= NOW * 2)
                .unwrap()
                .0;
            assert!(retry > original_request);
            answer_request(&views, retry);
            assert!(views.select_view(query).is_some());
        }
    }

    #[test]
    fn queries_share_a_request_and_the_next_waits_for_its_answer() {
        let views = Views::default();
        assert_eq!([(); 2].map(|()| views.register_query(NOW).1), [true, false]);
        let request = views.start_request(NOW, |_| false).unwrap().0;
        assert_eq!(views.start_request(NOW, |_| true), None);
        views.register_query(NOW);
        assert_eq!(views.start_request(NOW, |_| false), None);
        answer_request(&views, request);
        assert!(views.start_request(NOW, |_| false).unwrap().0 > request);
    }
}
