//! Keeps clusters with different lists of endpoints from writing to one repository.
//!
//! A path's hash chooses among the endpoints, so each list has its own `index`, and would collect the other's objects. A cluster
//! with several endpoints sees another list's objects in the wrong places, and leaves a marker on each endpoint for the other list.

use freshdex_core::{Error, Result};
use freshdex_wal::envelope::{Format, Record};
use freshdex_wal::store::PutOutcome;
use serde::{Deserialize, Serialize};

use super::layout::list_snapshot_objects;
use super::{ExternalRepository, INDEX_PATH, RepositoryIndex};

const MARKER_PATH: &str = "endpoint";

#[derive(PartialEq, Serialize, Deserialize)]
struct EndpointMarker {
    position: usize,
    count: usize,
}

impl Record for EndpointMarker {
    const FORMAT: Format = Format {
        magic: *b"FDXK",
        version: 1,
    };
}

impl ExternalRepository {
    /// Fails if a cluster with other endpoints uses the repository. With `writes_markers`, `index` must exist.
    pub(super) async fn check_endpoints(&self, writes_markers: bool) -> Result<()> {
        let create_error = || {
            Error::invalid_request(format!(
                "repository {} is used by a cluster with another list of --store-endpoint; use that list, or another \
                 [base_path]",
                self.location.url
            ))
        };
        let endpoints = self.store.split_endpoints();
        let (count, mut unmarked) = (endpoints.len(), Vec::new());
        for (position, endpoint) in endpoints.iter().enumerate() {
            let expected = EndpointMarker { position, count };
            let is_misplaced = |path: &str| self.store.route_path(path) != position;
            let mut is_foreign = is_misplaced(INDEX_PATH)
                && (endpoint.get_record::<RepositoryIndex>(INDEX_PATH).await?).is_some();
            match endpoint.get_record::<EndpointMarker>(MARKER_PATH).await? {
                // The index of a list that differs only in other endpoints can be out of reach.
                Some(marker) => {
                    is_foreign |= marker.value != expected || self.read_index().await?.1.is_none()
                }
                None if count > 1 => {
                    let paths = list_snapshot_objects(endpoint).await?;
                    is_foreign |= paths.keys().any(|path| is_misplaced(path));
                    unmarked.push((endpoint, expected));
                }
                None => {}
            }
            if is_foreign {
                return Err(create_error());
            }
        }
        for (endpoint, marker) in unmarked.into_iter().filter(|_| writes_markers) {
            if let PutOutcome::Conflict(_) =
                endpoint.put_record_if(MARKER_PATH, &marker, None).await?
            {
                return Err(create_error());
            }
        }
        Ok(())
    }
}
