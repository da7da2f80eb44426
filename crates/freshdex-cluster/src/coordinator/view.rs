//! The publications that this node's queries choose from.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshdex_core::service::IndexId;
use freshdex_runtime::Time;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::Publication;
use super::schedule::LocalValidity;
use crate::catalog::NodeId;

/// The term, and a counter within it.
pub(crate) type RoutingRevision = (u64, u64);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Routing {
    pub revision: RoutingRevision,
    /// Per index and shard, the replicas that have applied everything up to the read timestamp.
    pub replicas: BTreeMap<IndexId, Vec<Vec<NodeId>>>,
}

#[derive(Clone)]
pub(crate) struct View {
    pub publication: Arc<Publication>,
    pub routing: Arc<Routing>,
    pub validity: LocalValidity,
}

#[derive(Default)]
pub(crate) struct Views {
    list: RwLock<ViewList>,
    pub installed: Notify,
    /// A query has chosen a view since the control loop last looked.
    has_queries: AtomicBool,
    /// A query has found none.
    pub(super) is_requested: AtomicBool,
}

#[derive(Default)]
struct ViewList {
    /// The newest visible view, and those that follow it.
    views: VecDeque<View>,
    /// The coordinator installs each publication before it sends it, so there the last view holds for the whole lease.
    lease_end: Time,
}

impl Views {
    /// Adds a publication, or extends the last one. `lease_end` is zero unless this node is the coordinator.
    pub(super) fn install_view(&self, now: Time, mut view: View, lease_end: Time) {
        let mut list = self.list.write();
        if let Some(last) = list.views.back() {
            view.validity.expiry_time = view.validity.expiry_time.max(last.validity.expiry_time);
        }
        if let Some(last) = list
            .views
            .pop_back_if(|last| last.publication.id == view.publication.id)
        {
            view.validity.visible_time = view.validity.visible_time.min(last.validity.visible_time);
        }
        list.views.push_back(view);
        while list
            .views
            .get(1)
            .is_some_and(|second| second.validity.visible_time <= now)
        {
            list.views.pop_front();
        }
        list.lease_end = lease_end;
        drop(list);
        // A query that this view does not cover asks again.
        self.is_requested.store(false, Relaxed);
        self.installed.notify_waiters();
    }

    pub(super) fn end_lease(&self) {
        self.list.write().lease_end = Time::ZERO;
    }

    pub(crate) fn is_coordinator(&self) -> bool {
        self.list.read().lease_end > Time::ZERO
    }

    /// Returns the oldest view that has everything that was visible at `arrival_time`.
    ///
    /// `get_part` returns the part of a publication that the caller depends on. The view counts as visible as soon as
    /// one with an equal part is.
    pub(crate) fn select_view<T: PartialEq>(
        &self,
        arrival_time: Time,
        get_part: impl Fn(&Publication) -> T,
    ) -> Option<View> {
        if !self.has_queries.load(Relaxed) {
            self.has_queries.store(true, Relaxed);
        }
        let list = self.list.read();
        let unexpired = list
            .views
            .iter()
            .find(|view| arrival_time < view.validity.expiry_time);
        let leased = list.views.back().filter(|_| arrival_time < list.lease_end);
        let mut view = unexpired.or(leased)?.clone();
        let part = get_part(&view.publication);
        let first_equal = list
            .views
            .iter()
            .find(|earlier| get_part(&earlier.publication) == part)?;
        view.validity.visible_time = first_equal.validity.visible_time;
        Some(view)
    }

    pub(super) fn take_has_queries(&self) -> bool {
        self.has_queries.load(Relaxed) && self.has_queries.swap(false, Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn install_view(
        views: &Views,
        sequence: u64,
        visible_ms: u32,
        expiry_ms: u32,
        lease_end_ms: u32,
    ) {
        let view = View {
            publication: Arc::new(Publication {
                id: (1, sequence),
                ..Publication::default()
            }),
            routing: Arc::default(),
            validity: LocalValidity {
                visible_time: visible_ms * MS,
                expiry_time: expiry_ms * MS,
            },
        };
        views.install_view(10 * MS, view, lease_end_ms * MS);
    }

    /// Returns the sequence of the selected view, and when it is visible.
    fn select_view(views: &Views, arrival_ms: u32) -> Option<(u64, Time)> {
        let view = views.select_view(arrival_ms * MS, |publication| publication.id)?;
        Some((view.publication.id.1, view.validity.visible_time))
    }

    #[test]
    fn query_gets_oldest_unexpired_view() {
        let views = Views::default();
        install_view(&views, 1, 10, 12, 0);
        install_view(&views, 2, 13, 14, 0);
        assert_eq!(select_view(&views, 11), Some((1, 10 * MS)));
        assert_eq!(select_view(&views, 12), Some((2, 13 * MS)));
        assert_eq!(select_view(&views, 14), None);
        install_view(&views, 2, 15, 16, 0);
        assert_eq!(select_view(&views, 14), Some((2, 13 * MS)));
        let unchanged = views.select_view(14 * MS, |publication| publication.catalog_version);
        assert_eq!(unchanged.unwrap().validity.visible_time, 10 * MS);
    }

    #[test]
    fn coordinator_uses_last_view_until_its_lease_ends() {
        let views = Views::default();
        install_view(&views, 1, 10, 10, 500);
        assert_eq!(select_view(&views, 499), Some((1, 10 * MS)));
        assert_eq!(select_view(&views, 500), None);
        views.end_lease();
        assert_eq!(select_view(&views, 11), None);
    }
}
