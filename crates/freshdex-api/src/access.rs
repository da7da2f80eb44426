//! Decides who may send a request: API keys, and the checks that keep web pages out.
//!
//! A page in the operator's browser can address a loopback node. The browser then reveals the page through `Origin` or
//! `Sec-Fetch-Site`, or, if the page rebinds its own DNS name to the node, through `Host`.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, anyhow, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use freshdex_runtime::TenantId;
use http::StatusCode;
use subtle::ConstantTimeEq;

use crate::args::ApiArgs;
use crate::error::ApiError;
use crate::index_permission::IndexPermission;
use crate::protocol::RequestHead;
use crate::secret::Secret;

const MIN_SECRET_BYTES: usize = 16;

/// Each role includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Read,
    Write,
    Admin,
}

/// What a key allows.
#[derive(Clone)]
pub struct Grant {
    pub role: Role,
    pub indexes: IndexPermission,
}

pub struct AccessPolicy {
    /// `None` accepts any request. A list that a reload has emptied accepts none.
    keys: Option<Vec<(Grant, Secret)>>,
    /// `None` accepts any `Host`.
    allowed_hosts: Option<Vec<String>>,
}

impl AccessPolicy {
    pub fn new(args: &ApiArgs, listen_address: SocketAddr) -> anyhow::Result<Self> {
        let (policy, key_errors) = Self::load_valid_keys(args, listen_address)?;
        key_errors.into_iter().next().map_or(Ok(policy), Err)
    }

    /// Omits each invalid key of the file, and returns an error for it and for the lack of any key.
    pub fn load_valid_keys(
        args: &ApiArgs,
        listen_address: SocketAddr,
    ) -> anyhow::Result<(Self, Vec<anyhow::Error>)> {
        let mut keys = KeyList::default();
        for (index, Secret(text)) in args.api_keys.iter().enumerate() {
            keys.add_key(text)
                .with_context(|| format!("--api-key number {} is invalid", index + 1))?;
        }
        let mut key_errors = Vec::new();
        if let Some(path) = &args.api_key_file {
            let description = format!("--api-key-file {}", path.display());
            let content =
                std::fs::read(path).with_context(|| format!("cannot read {description}"))?;
            let text = String::from_utf8_lossy(&content);
            let lines = text.trim_start_matches('\u{feff}').lines();
            for (line, number) in lines.map(remove_comment).zip(1..) {
                if !line.is_empty()
                    && let Err(error) = keys.add_key(line)
                {
                    key_errors.push(error.context(format!("line {number} of {description}")));
                }
            }
            if keys.keys.is_empty() {
                key_errors.push(anyhow!("{description} contains no key"));
            }
        }
        let requires_key = !keys.keys.is_empty() || args.api_key_file.is_some();
        let is_loopback = listen_address.ip().to_canonical().is_loopback();
        ensure!(
            is_loopback || requires_key || args.allow_unauthenticated,
            "listen address {listen_address} is not a loopback address: set --api-key-file or FRESHDEX_API_KEYS, or \
             opt out with --allow-unauthenticated"
        );
        let checks_host = (is_loopback && !requires_key) || !args.allowed_hosts.is_empty();
        let policy = Self {
            keys: requires_key.then_some(keys.keys),
            allowed_hosts: checks_host.then(|| args.allowed_hosts.clone()),
        };
        Ok((policy, key_errors))
    }

    /// Refuses a request that a page of another origin caused. A link may open a page if `is_page`.
    pub fn check_origin(&self, head: &RequestHead<'_>, is_page: bool) -> Result<(), ApiError> {
        if let Some((host, allowed_hosts)) = head.host.zip(self.allowed_hosts.as_ref())
            && !is_allowed_host(host, allowed_hosts)
        {
            return Err(create_forbidden_error(format!(
                "Host [{host:.100}] is not allowed; see --allowed-host"
            )));
        }
        let origin_host = head
            .origin
            .map(|origin| origin.split_once("://").map_or("?", |(_, host)| host));
        let is_cross_site = head
            .sec_fetch_site
            .is_some_and(|site| !matches!(site, "same-origin" | "none"));
        let is_link = is_page && head.sec_fetch_dest == Some("document");
        if (origin_host.is_some() && origin_host != head.host) || (is_cross_site && !is_link) {
            return Err(create_forbidden_error(
                "cross-origin requests are not allowed".to_owned(),
            ));
        }
        Ok(())
    }

    /// Returns the grant of the request's API key and its number from 1 on, or full access and 0 if the node has no keys.
    pub fn authenticate_request(
        &self,
        head: &RequestHead<'_>,
    ) -> Result<(Grant, TenantId), ApiError> {
        let Some(keys) = &self.keys else {
            let grant = Grant {
                role: Role::Admin,
                indexes: IndexPermission::default(),
            };
            return Ok((grant, 0));
        };
        let secret = head
            .authorization
            .and_then(parse_authorization)
            .unwrap_or_default();
        let matching_keys = keys
            .iter()
            .zip(1..)
            .filter(|((_, Secret(key)), _)| key.as_bytes().ct_eq(&secret).into());
        let key = matching_keys.max_by_key(|((grant, _), number)| (grant.role, *number));
        let reason =
            "missing or invalid API key: send it as a Bearer token or as the Basic password";
        key.map(|((grant, _), number)| (grant.clone(), number))
            .ok_or_else(|| create_unauthorized_error(reason))
    }
}

#[derive(Default)]
struct KeyList {
    keys: Vec<(Grant, Secret)>,
    /// Whether the keys with each secret have index patterns.
    restricted_secrets: HashMap<String, bool>,
}

impl KeyList {
    fn add_key(&mut self, text: &str) -> anyhow::Result<()> {
        let (grant, secret) = parse_key(text)?;
        let is_restricted = grant.indexes.is_restricted();
        ensure!(
            (self.restricted_secrets.get(&secret.0))
                .is_none_or(|was_restricted| !was_restricted && !is_restricted),
            "the secret of a key with index patterns must not occur in another key"
        );
        (self.restricted_secrets).insert(secret.0.clone(), is_restricted);
        self.keys.push((grant, secret));
        Ok(())
    }
}

/// A secret can contain `#`, so a comment starts the line or follows whitespace.
fn remove_comment(line: &str) -> &str {
    let is_comment = |start: &usize| *start == 0 || line[..*start].ends_with(char::is_whitespace);
    let mut starts = line.match_indices('#').map(|(start, _)| start);
    line[..starts.find(is_comment).unwrap_or(line.len())].trim()
}

/// A browser answers this error by asking for another key.
pub(crate) fn create_unauthorized_error(reason: &str) -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, "security_exception", reason)
}

/// Fails unless `role` includes `required_role`.
pub fn check_role(role: Role, required_role: Role) -> Result<(), ApiError> {
    if role >= required_role {
        return Ok(());
    }
    let reason =
        format!("the request needs role [{required_role:?}], and the key has role [{role:?}]");
    Err(create_forbidden_error(reason.to_lowercase()))
}

pub(crate) fn create_forbidden_error(reason: String) -> ApiError {
    ApiError::new(StatusCode::FORBIDDEN, "security_exception", reason)
}

/// No error of this function contains any part of `text`.
fn parse_key(text: &str) -> anyhow::Result<(Grant, Secret)> {
    let (role, secret) = text.trim().split_once(':').unwrap_or_default();
    let (role, indexes) = match role.split_once('[') {
        Some((role, patterns)) => {
            let indexes = patterns
                .strip_suffix(']')
                .and_then(IndexPermission::parse_patterns);
            let expected = "expected ROLE[PATTERN|PATTERN]:SECRET, where each PATTERN is an index name that may contain *";
            (role, indexes.context(expected)?)
        }
        None => (role, IndexPermission::default()),
    };
    let role = match role.to_ascii_lowercase().as_str() {
        "read" => Role::Read,
        "write" => Role::Write,
        "admin" => Role::Admin,
        _ => bail!("expected ROLE:SECRET, where ROLE is read, write or admin"),
    };
    ensure!(
        secret.len() >= MIN_SECRET_BYTES && secret.bytes().all(|byte| byte.is_ascii_graphic()),
        "expected a secret of at least {MIN_SECRET_BYTES} printable ASCII characters without spaces"
    );
    Ok((Grant { role, indexes }, Secret(secret.to_owned())))
}

/// Returns the Bearer token, or the Basic password whatever the user name is.
fn parse_authorization(header: &str) -> Option<Vec<u8>> {
    let (scheme, credentials) = header.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        let mut decoded = BASE64.decode(credentials.trim()).ok()?;
        decoded.drain(..=memchr::memchr(b':', &decoded)?);
        return Some(decoded);
    }
    scheme
        .eq_ignore_ascii_case("bearer")
        .then(|| credentials.trim().into())
}

fn is_allowed_host(host: &str, allowed_hosts: &[String]) -> bool {
    let name = match host.strip_prefix('[') {
        Some(bracketed) => bracketed.split(']').next(),
        None => host.split(':').next(),
    };
    let name = name.unwrap_or_default();
    name.parse::<IpAddr>().is_ok()
        || name.eq_ignore_ascii_case("localhost")
        || allowed_hosts
            .iter()
            .any(|allowed_name| allowed_name.eq_ignore_ascii_case(name))
}
