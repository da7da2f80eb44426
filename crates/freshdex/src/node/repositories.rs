//! Opens the snapshot repositories that `--repository-prefix` allows, with the endpoints and credentials of the store.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use anyhow::{Context, ensure};
use freshdex_cluster::RepositoryOpener;
use freshdex_core::Error;
use freshdex_runtime::Runtime;

use crate::store_client::ClientFactory;

/// Returns whether `url` is `prefix` or lies below it.
fn is_within(url: &str, prefix: &str) -> bool {
    let suffix = url.strip_prefix(prefix.trim_end_matches('/'));
    suffix.is_some_and(|suffix| suffix.is_empty() || suffix.starts_with('/'))
}

fn check_location(url: &str, allowed_prefixes: &[String], store_url: &str) -> anyhow::Result<()> {
    ensure!(
        allowed_prefixes.iter().any(|prefix| is_within(url, prefix)),
        "{url} is not below a --repository-prefix of the node"
    );
    ensure!(
        !is_within(url, store_url) && !is_within(store_url, url),
        "{url} overlaps the cluster's --store"
    );
    Ok(())
}

pub fn create_repository_opener(
    factory: &ClientFactory,
    store_url: &str,
    allowed_prefixes: Vec<String>,
    runtime: Runtime,
) -> anyhow::Result<RepositoryOpener> {
    for prefix in &allowed_prefixes {
        (factory.with_location(prefix)).context("--repository-prefix is invalid")?;
    }
    let (factory, stores) = (factory.clone(), Mutex::new(BTreeMap::new()));
    let store_url = store_url.to_owned();
    let open_store = move |url: &str| {
        check_location(url, &allowed_prefixes, &store_url)?;
        factory.check_bucket_reachable(url)?;
        let mut stores = stores.lock().expect("a panic aborts the process");
        if !stores.contains_key(url) {
            let store =
                (factory.with_location(url)?).create_store(runtime.clone(), Arc::default())?;
            stores.insert(url.to_owned(), store);
        }
        anyhow::Ok(stores[url].clone())
    };
    Ok(Arc::new(move |url| {
        open_store(url).map_err(|error| Error::invalid_request(format!("{error:#}")))
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn location_must_be_below_a_prefix_and_apart_from_the_store() {
        let prefixes = ["s3://backups/shop/", "s3://data"].map(str::to_owned);
        let is_allowed = |url| check_location(url, &prefixes, "s3://data/cluster").is_ok();
        let allowed = [
            "s3://backups/shop",
            "s3://backups/shop/a",
            "s3://data/cluster-2",
        ];
        assert_eq!(allowed.map(is_allowed), [true; 3]);
        let refused = [
            "s3://backups/",
            "s3://backups/shop-2",
            "s3://data-2/",
            "s3://data/",
            "s3://data/cluster",
            "s3://data/cluster/indexes",
        ];
        assert_eq!(refused.map(is_allowed), [false; 6]);
    }
}
