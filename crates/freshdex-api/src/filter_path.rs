//! The `filter_path` parameter: dotted patterns with `*` and `**` that select, or with `-` remove, parts of a response.

use freshdex_core::Result;
use freshdex_core::source_filter::matches_wildcard;
use smallvec::SmallVec;

use crate::limits::{MAX_PATTERN_COUNT, check_limit};

#[derive(Clone, Debug, Default)]
pub struct FilterPath {
    includes: Vec<Vec<String>>,
    excludes: Vec<Vec<String>>,
}

/// The unmatched segments of the patterns that match the path to a value. An empty one has matched completely.
#[derive(Clone)]
struct Matcher<'a>(SmallVec<[&'a [String]; 4]>);

impl<'a> Matcher<'a> {
    fn new(patterns: &'a [Vec<String>]) -> Self {
        Self(patterns.iter().map(Vec::as_slice).collect())
    }

    fn is_complete(&self) -> bool {
        self.0.iter().any(|segments| segments.is_empty())
    }

    fn enter_member(&self, key: &str) -> Self {
        let mut remainders = SmallVec::<[&[String]; 4]>::new();
        for &segments in &self.0 {
            match segments {
                [] => remainders.push(&[]),
                [first] if first == "**" => remainders.push(&[]),
                [first, second, rest @ ..] if first == "**" => {
                    remainders.push(segments);
                    remainders.extend(matches_wildcard(second, key).then_some(rest));
                }
                [first, rest @ ..] => {
                    remainders.extend(matches_wildcard(first, key).then_some(rest))
                }
            }
        }
        // Without this, several `**` in one pattern would multiply the remainders at each level.
        remainders.sort_unstable();
        remainders.dedup();
        Self(remainders)
    }
}

/// Splits `pattern` at each dot that no backslash escapes.
fn split_segments(pattern: &str) -> Vec<String> {
    let mut segments = Vec::<String>::new();
    for part in pattern.split('.') {
        match segments.last_mut() {
            Some(last) if last.ends_with('\\') => {
                last.pop();
                last.extend([".", part]);
            }
            _ => segments.push(part.to_owned()),
        }
    }
    segments
}

impl FilterPath {
    pub fn parse_parameter(text: &str) -> Result<Self> {
        check_limit(
            "segments of [filter_path]",
            text.split([',', '.']).count(),
            MAX_PATTERN_COUNT,
        )?;
        let mut filter = Self::default();
        for pattern in text
            .split(',')
            .map(str::trim)
            .filter(|pattern| !pattern.is_empty())
        {
            let (patterns, pattern) = match pattern.strip_prefix('-') {
                Some(pattern) => (&mut filter.excludes, pattern),
                None => (&mut filter.includes, pattern),
            };
            patterns.push(split_segments(pattern));
        }
        Ok(filter)
    }

    /// Returns false if nothing at or below `path` is kept, so that it need not be written at all.
    pub fn can_keep_path(&self, path: &[&str]) -> bool {
        let enter_path = |patterns| {
            path.iter().fold(Matcher::new(patterns), |matcher, key| {
                matcher.enter_member(key)
            })
        };
        (self.includes.is_empty() || !enter_path(&self.includes).0.is_empty())
            && !enter_path(&self.excludes).is_complete()
    }

    pub fn select_root(&self) -> PathSelection<'_> {
        PathSelection {
            includes: (!self.includes.is_empty()).then(|| Matcher::new(&self.includes)),
            excludes: Matcher::new(&self.excludes),
        }
    }
}

/// The state of a [`FilterPath`] at one value of a response.
pub struct PathSelection<'a> {
    /// `None` if the value is included with everything below it.
    includes: Option<Matcher<'a>>,
    excludes: Matcher<'a>,
}

impl PathSelection<'_> {
    pub fn enter_member(&self, key: &str) -> Self {
        let includes = self
            .includes
            .as_ref()
            .map(|matcher| matcher.enter_member(key));
        Self {
            includes: includes.filter(|matcher| !matcher.is_complete()),
            excludes: self.excludes.enter_member(key),
        }
    }

    pub fn is_kept(&self, has_kept_child: bool) -> bool {
        (has_kept_child || self.includes.is_none()) && !self.excludes.is_complete()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reformat::reformat_json;
    use crate::response::JsonBuffer;

    #[test]
    fn filter_response_applies_wildcards_and_exclusions() {
        let response = r#"{"took":1,"items":[{"index":{"status":200}},{"update":{"status":409,"error":{"type":"x"}}}]}"#;
        for (parameter, expected) in [
            ("took", r#"{"took":1}"#),
            (
                "items.*.error",
                r#"{"items":[{"update":{"error":{"type":"x"}}}]}"#,
            ),
            (
                "**.ty*,took",
                r#"{"took":1,"items":[{"update":{"error":{"type":"x"}}}]}"#,
            ),
            ("-items", r#"{"took":1}"#),
            (
                "items,-**.update",
                r#"{"items":[{"index":{"status":200}},{}]}"#,
            ),
            ("absent", "{}"),
        ] {
            let mut output = JsonBuffer::with_capacity(0);
            let filter_path = FilterPath::parse_parameter(parameter).unwrap();
            reformat_json(&mut output, response.as_bytes(), &filter_path, false).unwrap();
            assert_eq!(output.into_bytes(), expected, "{parameter}");
        }
    }
}
