//! Points in time: any number of searches on the same pinned snapshots.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use freshdex_core::pinned_index::PinnedIndex;
use freshdex_core::service::Index;
use http::StatusCode;
use serde_json::{Value, json};

use super::Api;
use super::ContextId;
use super::{SearchOverrides, run_search};
use crate::error::ApiError;
use crate::metrics::RequestClass;
use crate::parameters::Parameters;
use crate::response::Response;
use crate::route::Endpoint;
use crate::search::SearchScope;

pub struct PointInTime {
    /// With its definition at the time of the snapshots.
    pub index: Index,
    pub pinned: Arc<dyn PinnedIndex>,
    /// It has the creation time.
    pub scope: SearchScope,
}

pub(super) async fn search_point_in_time(
    api: &Api,
    id: ContextId,
    keep_alive: Option<Duration>,
    url_query: &str,
    body: Bytes,
) -> Result<Response, ApiError> {
    let extend_keep_alive = |current: Duration| current.max(keep_alive.unwrap_or_default());
    let point = api
        .contexts
        .points_in_time
        .use_context(id, extend_keep_alive)?;
    let parameters = Parameters::parse_query(url_query, Endpoint::Search, "/_search")?;
    let overrides = SearchOverrides {
        statistics: None,
        pinned: Some(&*point.pinned),
        scope: point.scope.clone(),
    };
    let class = &mut RequestClass::Other;
    let mut output = run_search(
        api,
        point.index.clone(),
        body,
        parameters,
        overrides,
        Instant::now(),
        class,
    )
    .await?;
    output
        .push_raw(r#","pit_id":"#)
        .push_string(&id.to_string())
        .push_raw("}");
    Ok(output.into_response(StatusCode::OK))
}

pub(super) fn list_points_in_time(api: &Api) -> Value {
    let points = api.contexts.points_in_time.list_contexts().into_iter();
    Value::from_iter(points.map(|(id, point, keep_alive)| {
        json!({
            "pit_id": id.to_string(),
            "creation_time": point.scope.pinned_millis,
            "keep_alive": keep_alive.as_millis() as u64,
        })
    }))
}
