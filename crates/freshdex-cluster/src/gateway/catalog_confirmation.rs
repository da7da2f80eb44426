//! Confirms a node's catalog after a pause in which the node may have been removed.
//!
//! Nothing fences the owners of a deleted index. A node that has missed the deletion would log a write to its own
//! shards, and could never learn the outcome.

use freshdex_runtime::Time;

use crate::coordinator::CoordinatorHost;
use crate::rpc::Context;

pub(super) enum CatalogConfirmation {
    /// Has the last request for a view that precedes the end of the pause.
    AwaitsView(Time),
    /// Has the catalog version of that view.
    AwaitsState(u64),
    Complete,
}

impl CatalogConfirmation {
    /// Returns whether the catalog is confirmed. With `repeats_request`, a missing view is requested again.
    pub fn poll_confirmation(
        &mut self,
        context: &Context,
        coordinator: &CoordinatorHost,
        repeats_request: bool,
    ) -> bool {
        if let Self::AwaitsView(preceding_request) = *self {
            if let Some(view) = coordinator.views.select_view(preceding_request) {
                *self = Self::AwaitsState(view.publication.catalog_version);
            } else if repeats_request {
                coordinator.request_view();
            }
        }
        if matches!(*self, Self::AwaitsState(version) if version <= context.state.catalog_version) {
            *self = Self::Complete;
        }
        matches!(self, Self::Complete)
    }
}
