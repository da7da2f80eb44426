//! The status page at `/_freshdex/`, embedded in the binary.
//!
//! The script writes names from the cluster only through `textContent`, and the content security policy forbids
//! inline code and other origins.

use http::StatusCode;

use crate::response::{Response, create_response};

#[derive(Debug, PartialEq, Eq)]
pub struct Asset {
    content_type: &'static str,
    content: &'static str,
}

/// Finds an asset by its path segments below `/_freshdex/`.
pub fn find_asset(segments: &[&str]) -> Option<&'static Asset> {
    macro_rules! include_script {
        ($name:literal) => {
            Some(&Asset {
                content_type: "text/javascript; charset=utf-8",
                content: include_str!($name),
            })
        };
    }
    match segments {
        [] => Some(&Asset {
            content_type: "text/html; charset=utf-8",
            content: include_str!("index.html"),
        }),
        ["format.js"] => include_script!("format.js"),
        ["page.js"] => include_script!("page.js"),
        ["plots.js"] => include_script!("plots.js"),
        ["statistics.js"] => include_script!("statistics.js"),
        ["tables.js"] => include_script!("tables.js"),
        ["page.css"] => Some(&Asset {
            content_type: "text/css; charset=utf-8",
            content: include_str!("page.css"),
        }),
        _ => None,
    }
}

impl Asset {
    pub fn to_response(&self) -> Response {
        let mut response = create_response(StatusCode::OK, self.content_type, self.content);
        let headers = [
            (
                "content-security-policy",
                "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'",
            ),
            ("x-content-type-options", "nosniff"),
            ("cache-control", "no-cache"),
        ];
        response
            .extra_headers
            .extend(headers.map(|(name, value)| (name, value.into())));
        response
    }
}
