//! Obtains a request's view from the coordinator.
//!
//! Invariants, of which a [stale read](super::stale_reads) keeps only the last:
//! 1. No answer, errors included, leaves before the coordinator has confirmed the view after the request's arrival. It
//!    therefore covers every acknowledged write and everything that an earlier request has seen.
//! 2. A view is visible on arrival, so every later request sees at least as much.
//! 3. A read runs only on a view with the version of the definition that it was parsed with.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::service::Index;
use freshdex_core::{Error, Result};
use freshdex_runtime::report_scheduled_query;

use super::Gateway;
use super::stale_reads::Freshness;
use crate::catalog::ClusterState;
use crate::coordinator::CoordinatorEvent;
use crate::coordinator::view::{QueryGroup, SOLE_VOTER_VIEW_TIMEOUT, VIEW_TIMEOUT, View};
use crate::metrics::{Counter, Stage};

impl Gateway {
    /// Runs `read` on a view that has `index`. With [`Freshness::Preferred`] it runs during the view's confirmation.
    pub(super) async fn read_with_view<T, F>(
        &self,
        index: &Index,
        freshness: Freshness,
        read: impl FnOnce(View) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let group = self.coordinator.request_view();
        let accepts_provisional = freshness == Freshness::Preferred;
        let (view, is_provisional) = self
            .choose_view(&group, freshness, accepts_provisional)
            .await?;
        let published = view.publication.indexes.get(&index.id);
        if published.map(|index| index.definition_version) != Some(index.definition.version) {
            return Err(Box::pin(self.explain_other_definition(index, freshness)).await?);
        }
        if published.is_some_and(|index| !index.is_writable) && !view.can_read_all_shards(index.id)
        {
            (self.coordinator).send_event(CoordinatorEvent::IndexNeeded(index.id));
        }
        let start_timer = |stage| self.metrics.start_timer(stage, &self.runtime);
        let execution_timer = start_timer(Stage::ReadExecution);
        let result = read(view).await;
        drop(execution_timer);
        let _visibility_timer = start_timer(Stage::ReadVisibility);
        if is_provisional && !group.is_confirmed() {
            self.wait_for_confirmation(&group).await?;
        }
        result
    }

    /// A publication also lacks an index whose deletion is not durable, and a definition that it precedes.
    async fn explain_other_definition(&self, index: &Index, freshness: Freshness) -> Result<Error> {
        let name = &index.definition.name;
        let state = self.attempt_current_state(freshness).await?;
        Ok(match state.find_definition_version(index.id) {
            None => Error::index_not_found(name),
            Some(version) if version > index.definition.version => Error::outdated_definition(name),
            Some(_) => Error::unavailable(format!(
                "index [{name}] is being created, changed or deleted"
            )),
        })
    }

    /// Returns a state whose catalog is the current one at some moment during the call.
    pub(super) async fn load_current_state(&self) -> Result<Arc<ClusterState>> {
        self.retry_while_unavailable(|| self.attempt_current_state(Freshness::Required))
            .await
    }

    /// Like [`Self::load_current_state`], with [`Freshness::Preferred`].
    pub(super) async fn load_readable_state(&self) -> Result<Arc<ClusterState>> {
        self.retry_while_unavailable(|| self.attempt_current_state(Freshness::Preferred))
            .await
    }

    async fn attempt_current_state(&self, freshness: Freshness) -> Result<Arc<ClusterState>> {
        let group = self.coordinator.request_view();
        let (view, _) = self.choose_view(&group, freshness, false).await?;
        let state = self.endpoint.state.load_full();
        if state.revision == 0 || state.catalog_version != view.publication.catalog_version {
            return Err(Error::unavailable(
                "the node does not have the current catalog",
            ));
        }
        Ok(state)
    }

    fn get_view_timeout(&self, freshness: Freshness) -> Duration {
        let is_sole_voter = || {
            self.coordinator.views.is_coordinator() && self.endpoint.state.load().members.len() == 1
        };
        match !self.config.trusts_voters || is_sole_voter() {
            _ if freshness == Freshness::Preferred && self.is_view_overdue() => Duration::ZERO,
            true => SOLE_VOTER_VIEW_TIMEOUT
                .min(self.config.query_timeout)
                .max(VIEW_TIMEOUT),
            false => VIEW_TIMEOUT,
        }
    }

    /// Also returns whether the view is provisional.
    async fn choose_view(
        &self,
        group: &QueryGroup,
        freshness: Freshness,
        accepts_provisional: bool,
    ) -> Result<(View, bool)> {
        let _timer = self
            .metrics
            .start_timer(Stage::ReadTimestamp, &self.runtime);
        self.metrics.add_count(Counter::QueriesWithoutView, 1);
        let find_view = || match self.coordinator.views.select_view(group.preceding_request) {
            Some(view) => Some((view, false)),
            None if accepts_provisional => Some((group.provisional_view.get()?.clone(), true)),
            None => None,
        };
        self.coordinator
            .wait_for_answer(
                group,
                !self.config.trusts_voters,
                || self.get_view_timeout(freshness),
                find_view,
            )
            .await
            .or_else(|error| {
                let view = (freshness == Freshness::Preferred).then(|| self.take_stale_view());
                Ok((view.flatten().ok_or(error)?, false))
            })
    }

    /// Fails unless a result from the provisional view of `group` may leave the node.
    async fn wait_for_confirmation(&self, group: &QueryGroup) -> Result<()> {
        if !self.config.trusts_voters {
            // The read waits for no replica any more, so it leaves the read window for the duration of the GET.
            report_scheduled_query();
        }
        let get_timeout = || self.get_view_timeout(Freshness::Preferred);
        let find_view = || self.coordinator.views.select_view(group.preceding_request);
        match self
            .coordinator
            .wait_for_answer(group, !self.config.trusts_voters, get_timeout, find_view)
            .await
        {
            _ if group.is_confirmed() => Ok(()),
            Ok(_) => Err(Error::unavailable(
                "the coordinator has not confirmed the view",
            )),
            Err(error) => self.take_stale_view().map(drop).ok_or(error),
        }
    }
}
