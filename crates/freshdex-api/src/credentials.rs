//! The API keys and the certificate, which a reload replaces while the node serves.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use arc_swap::{ArcSwap, ArcSwapOption};
use tokio_rustls::TlsAcceptor;

use crate::access::AccessPolicy;
use crate::args::ApiArgs;

pub struct Credentials {
    /// Read for each request, so a removed key also stops working on open connections.
    pub access_policy: ArcSwap<AccessPolicy>,
    pub tls_acceptor: ArcSwapOption<TlsAcceptor>,
    args: ApiArgs,
    listen_address: SocketAddr,
}

impl ApiArgs {
    /// Checks the options and their files, so that a node fails before it joins a cluster. [`crate::serve`] repeats it.
    pub fn validate(&self, listen_address: SocketAddr) -> anyhow::Result<()> {
        ensure!(self.max_connections > 0, "--max-connections must not be 0");
        ensure!(
            (1..2048).contains(&self.max_body_mib)
                && self.max_in_flight_mib / 2 >= self.max_body_mib,
            "--max-body-mib {} must be from 1 to 2047 and at most half of --max-in-flight-mib {}",
            self.max_body_mib,
            self.max_in_flight_mib
        );
        for (option, timeout) in [
            ("--idle-timeout", self.idle_timeout),
            ("--body-timeout", self.body_timeout),
        ] {
            ensure!(
                !timeout.is_zero() && timeout <= Duration::from_hours(24),
                "{option} must be above 0 and at most 24h"
            );
        }
        AccessPolicy::new(self, listen_address)?;
        self.load_tls_acceptor()?;
        Ok(())
    }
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

    /// No mistake in the key file, and no certificate that is being replaced, delays the removal of a key. An unreadable
    /// key file or an invalid certificate changes nothing.
    pub fn reload_files(&self) {
        if self.args.api_key_file.is_some() {
            match AccessPolicy::load_valid_keys(&self.args, self.listen_address) {
                Ok((policy, key_errors)) => {
                    self.access_policy.store(Arc::new(policy));
                    for error in key_errors {
                        tracing::error!("accepting only the valid API keys: {error:#}");
                    }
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
