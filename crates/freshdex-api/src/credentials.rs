//! The API keys and the certificate, which a reload replaces while the node serves.

use std::net::SocketAddr;
use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption};
use tokio_rustls::TlsAcceptor;

use crate::ApiArgs;
use crate::access::AccessPolicy;

pub struct Credentials {
    /// Read for each request, so a removed key also stops working on open connections.
    pub access_policy: ArcSwap<AccessPolicy>,
    pub tls_acceptor: ArcSwapOption<TlsAcceptor>,
    args: ApiArgs,
    listen_address: SocketAddr,
}

impl Credentials {
    pub fn load_files(args: &ApiArgs, listen_address: SocketAddr) -> anyhow::Result<Self> {
        Ok(Self {
            access_policy: ArcSwap::from_pointee(AccessPolicy::new(args, listen_address)?),
            tls_acceptor: ArcSwapOption::from_pointee(args.load_tls_acceptor()?),
            args: args.clone(),
            listen_address,
        })
    }

    /// An invalid file changes nothing. A certificate that is being replaced does not delay the removal of a key.
    pub fn reload_files(&self) {
        if self.args.api_key_file.is_some() {
            match AccessPolicy::new(&self.args, self.listen_address) {
                Ok(policy) => {
                    self.access_policy.store(Arc::new(policy));
                    tracing::info!("reloaded the API keys");
                }
                Err(error) => tracing::error!("keeping the previous API keys: {error:#}"),
            }
        }
        match self.args.load_tls_acceptor() {
            Ok(None) => {}
            Ok(Some(acceptor)) => {
                self.tls_acceptor.store(Some(Arc::new(acceptor)));
                tracing::info!("reloaded the certificate");
            }
            Err(error) => tracing::error!("keeping the previous certificate: {error:#}"),
        }
    }
}
