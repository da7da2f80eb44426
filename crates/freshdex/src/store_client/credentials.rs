//! Refreshes temporary credentials off the request path.
//!
//! `object_store` refreshes them five minutes before they expire, under a lock that every request waits for. A slow
//! refresh would thus stop the WAL and outlast the coordinator's lease.
//!
//! It measures that time on a clock that stops while the machine is suspended, and knows of no revocation. Its cache is
//! therefore replaced when the store rejects a request.

use std::fmt::{self, Debug};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use tokio::runtime::Handle;
use tokio::sync::{Notify, OnceCell, watch};

/// The source answers from its own cache until a refresh is due.
const POLL_INTERVAL: Duration = Duration::from_secs(10);

/// The least time between two renewals. The store also rejects a request for lack of a permission.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

type Source<C> = Arc<dyn CredentialProvider<Credential = C>>;
type SourceFactory<C> = Arc<dyn Fn() -> object_store::Result<Source<C>> + Send + Sync>;

/// Notified when the store rejects a request's credentials.
pub(super) type RejectionSignal = Arc<Notify>;

pub(super) struct PrefetchedCredentials<C> {
    source: Source<C>,
    create_source: SourceFactory<C>,
    rejections: RejectionSignal,
    runtime: Handle,
    current: OnceCell<watch::Receiver<Arc<C>>>,
}

impl<C> Debug for PrefetchedCredentials<C> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PrefetchedCredentials")
    }
}

impl<C: Debug + Send + Sync + 'static> PrefetchedCredentials<C> {
    /// Does not use a source before the first request. Each source of `create_source` must start with an empty cache.
    pub(super) fn wrap_source(
        rejections: &RejectionSignal,
        create_source: impl Fn() -> object_store::Result<Source<C>> + Send + Sync + 'static,
    ) -> object_store::Result<Source<C>> {
        Ok(Arc::new(Self {
            source: create_source()?,
            create_source: Arc::new(create_source),
            rejections: rejections.clone(),
            runtime: Handle::current(),
            current: OnceCell::new(),
        }))
    }

    async fn start_polling(&self) -> object_store::Result<watch::Receiver<Arc<C>>> {
        let (sender, receiver) = watch::channel(self.source.get_credential().await?);
        let (mut source, create_source) = (self.source.clone(), self.create_source.clone());
        let rejections = self.rejections.clone();
        self.runtime.spawn(async move {
            while !sender.is_closed() {
                let rejection = tokio::time::timeout(POLL_INTERVAL, rejections.notified());
                let is_rejected = rejection.await.is_ok();
                let refresh = async {
                    if is_rejected {
                        let create_source = create_source.clone();
                        source = tokio::task::spawn_blocking(move || create_source()).await??;
                    }
                    anyhow::Ok(source.get_credential().await?)
                };
                match refresh.await {
                    Ok(credential) => drop(sender.send(credential)),
                    Err(error) => {
                        tracing::warn!(%error, "cannot refresh the store's credentials; retrying")
                    }
                }
                if is_rejected {
                    tokio::time::sleep(MIN_RENEWAL_INTERVAL).await;
                }
            }
        });
        Ok(receiver)
    }
}

#[async_trait]
impl<C: Debug + Send + Sync + 'static> CredentialProvider for PrefetchedCredentials<C> {
    type Credential = C;

    async fn get_credential(&self) -> object_store::Result<Arc<C>> {
        let current = self.current.get_or_try_init(|| self.start_polling());
        Ok(current.await?.borrow().clone())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::FutureExt;
    use object_store::StaticCredentialProvider;
    use object_store::aws::AwsCredential;

    use super::*;

    const REFRESH_LATENCY: Duration = Duration::from_secs(5);

    /// Numbers the credentials that it issues.
    #[derive(Debug, Default)]
    struct SlowSource(AtomicU32);

    #[async_trait]
    impl CredentialProvider for SlowSource {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            tokio::time::sleep(REFRESH_LATENCY).await;
            Ok(Arc::new(AwsCredential {
                key_id: self.0.fetch_add(1, Relaxed).to_string(),
                secret_key: String::new(),
                token: None,
            }))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn request_does_not_wait_for_a_slow_refresh() {
        let create_source = || Ok(Arc::<SlowSource>::default() as Source<AwsCredential>);
        let credentials =
            PrefetchedCredentials::wrap_source(&Arc::default(), create_source).unwrap();
        credentials.get_credential().await.unwrap();
        let get_at_once = || {
            credentials
                .get_credential()
                .now_or_never()
                .unwrap()
                .unwrap()
        };
        tokio::time::sleep(POLL_INTERVAL + REFRESH_LATENCY / 2).await;
        assert_eq!(get_at_once().key_id, "0");
        tokio::time::sleep(REFRESH_LATENCY).await;
        assert_eq!(get_at_once().key_id, "1");
    }

    #[tokio::test(start_paused = true)]
    async fn rejections_renew_the_credentials_at_a_limited_rate() {
        let (rejections, source_count) = (RejectionSignal::default(), AtomicU32::new(0));
        let create_source = move || {
            let credential = AwsCredential {
                key_id: source_count.fetch_add(1, Relaxed).to_string(),
                secret_key: String::new(),
                token: None,
            };
            Ok(Arc::new(StaticCredentialProvider::new(credential)) as Source<AwsCredential>)
        };
        let credentials = PrefetchedCredentials::wrap_source(&rejections, create_source).unwrap();
        credentials.get_credential().await.unwrap();
        tokio::time::sleep(3 * POLL_INTERVAL).await;
        assert_eq!(credentials.get_credential().await.unwrap().key_id, "0");
        for _ in 0..15 {
            rejections.notify_one();
            tokio::time::sleep(MIN_RENEWAL_INTERVAL / 10).await;
        }
        assert_eq!(credentials.get_credential().await.unwrap().key_id, "2");
    }
}
