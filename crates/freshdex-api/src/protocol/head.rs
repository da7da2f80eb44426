//! The request line and the headers that the API uses.

use std::mem::MaybeUninit;

use http::StatusCode;

use crate::error::ApiError;
use crate::limits::{MAX_HEAD_BYTES, MAX_HEADER_COUNT};

/// A parsed head. Of a repeated header it has the first value, and a value that is not UTF-8 is `"?"`.
#[derive(Debug, Default)]
pub struct RequestHead<'a> {
    pub method: &'a str,
    pub path: &'a str,
    pub query: &'a str,
    pub host: Option<&'a str>,
    pub origin: Option<&'a str>,
    pub sec_fetch_site: Option<&'a str>,
    pub sec_fetch_dest: Option<&'a str>,
    pub authorization: Option<&'a str>,
    pub content_type: Option<&'a str>,
    pub content_encoding: Option<&'a str>,
    pub opaque_id: Option<&'a str>,
    pub(super) content_length: Option<u64>,
    pub(super) is_chunked: bool,
    pub(super) expects_continue: bool,
    pub(super) is_keep_alive: bool,
}

impl<'a> RequestHead<'a> {
    /// Returns `None` if `bytes` is valid so far and incomplete.
    pub fn parse_bytes(bytes: &'a [u8]) -> Result<Option<Self>, ApiError> {
        let mut headers = [MaybeUninit::uninit(); MAX_HEADER_COUNT];
        let mut request = httparse::Request::new(&mut []);
        match request.parse_with_uninit_headers(bytes, &mut headers) {
            Ok(httparse::Status::Complete(_)) => {}
            Ok(httparse::Status::Partial) => return Ok(None),
            Err(httparse::Error::TooManyHeaders) => return Err(create_size_error()),
            Err(error) => return Err(create_syntax_error(error)),
        }
        let target = remove_authority(request.path.unwrap_or_default());
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let mut head = Self {
            method: request.method.unwrap_or_default(),
            path,
            query,
            ..Self::default()
        };
        let is_http_1_1 = request.version == Some(1);
        let mut has_close = false;
        let mut has_keep_alive = false;
        for header in request.headers.iter() {
            let has_name = |name: &str| header.name.eq_ignore_ascii_case(name);
            let get_value = || str::from_utf8(header.value).unwrap_or("?");
            let slot = match () {
                () if has_name("host") => &mut head.host,
                () if has_name("origin") => &mut head.origin,
                () if has_name("sec-fetch-site") => &mut head.sec_fetch_site,
                () if has_name("sec-fetch-dest") => &mut head.sec_fetch_dest,
                () if has_name("authorization") => &mut head.authorization,
                () if has_name("content-type") => &mut head.content_type,
                () if has_name("content-encoding") => &mut head.content_encoding,
                () if has_name("x-opaque-id") => &mut head.opaque_id,
                () => {
                    if has_name("content-length") {
                        head.set_content_length(get_value())?;
                    } else if has_name("transfer-encoding") {
                        head.set_transfer_encoding(get_value())?;
                    } else if has_name("expect") {
                        head.expects_continue =
                            is_http_1_1 && get_value().eq_ignore_ascii_case("100-continue");
                    } else if has_name("connection") {
                        for option in get_value().split(',').map(str::trim_ascii) {
                            has_close |= option.eq_ignore_ascii_case("close");
                            has_keep_alive |= option.eq_ignore_ascii_case("keep-alive");
                        }
                    }
                    continue;
                }
            };
            slot.get_or_insert_with(get_value);
        }
        if head.is_chunked && (head.content_length.is_some() || !is_http_1_1) {
            return Err(create_syntax_error(
                "Transfer-Encoding requires HTTP/1.1 and excludes Content-Length",
            ));
        }
        head.is_keep_alive = !has_close && (is_http_1_1 || has_keep_alive);
        Ok(Some(head))
    }

    fn set_content_length(&mut self, value: &str) -> Result<(), ApiError> {
        match value.parse() {
            Ok(length)
                if !value.starts_with('+')
                    && *self.content_length.get_or_insert(length) == length =>
            {
                Ok(())
            }
            _ => Err(create_syntax_error(format!(
                "Content-Length [{value:.100}] is invalid or has two values"
            ))),
        }
    }

    fn set_transfer_encoding(&mut self, value: &str) -> Result<(), ApiError> {
        if std::mem::replace(&mut self.is_chunked, true) || !value.eq_ignore_ascii_case("chunked") {
            return Err(create_syntax_error(format!(
                "Transfer-Encoding [{value:.100}] is not a single [chunked]"
            )));
        }
        Ok(())
    }
}

/// Returns the path and query of a target in absolute form, which a proxy can send.
fn remove_authority(target: &str) -> &str {
    match target.starts_with('/') {
        true => target,
        false => target.split_once("://").map_or(target, |(_, rest)| {
            rest.find(['/', '?']).map_or("/", |at| &rest[at..])
        }),
    }
}

pub(super) fn create_syntax_error(cause: impl std::fmt::Display) -> ApiError {
    ApiError::illegal_argument(format!("malformed HTTP request: {cause}"))
}

pub(super) fn create_size_error() -> ApiError {
    let reason = format!(
        "request head exceeds the limit of {MAX_HEAD_BYTES} bytes or {MAX_HEADER_COUNT} headers"
    );
    ApiError::new(
        StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
        "too_long_http_header_exception",
        reason,
    )
}
