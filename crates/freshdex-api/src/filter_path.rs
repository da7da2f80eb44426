//! The `filter_path` parameter: dotted patterns with `*` and `**` that select, or with `-` remove, parts of a response.

use freshdex_core::Result;
use freshdex_core::json::JsonValue;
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
            patterns.push(pattern.split('.').map(str::to_owned).collect());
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

    pub fn filter_response(&self, response: &mut JsonValue<'_>) {
        if !self.excludes.is_empty() {
            remove_excluded(response, &Matcher::new(&self.excludes));
        }
        if !self.includes.is_empty() {
            retain_included(response, &Matcher::new(&self.includes));
        }
    }
}

fn remove_excluded(value: &mut JsonValue<'_>, matcher: &Matcher<'_>) {
    match value {
        _ if matcher.0.is_empty() => {}
        JsonValue::Array(elements) => elements
            .iter_mut()
            .for_each(|element| remove_excluded(element, matcher)),
        JsonValue::Object(members) => members.retain_mut(|(key, value)| {
            let matcher = matcher.enter_member(key);
            remove_excluded(value, &matcher);
            !matcher.is_complete()
        }),
        _ => {}
    }
}

/// Returns whether anything of `value` remains.
fn retain_included(value: &mut JsonValue<'_>, matcher: &Matcher<'_>) -> bool {
    match value {
        _ if matcher.is_complete() => true,
        _ if matcher.0.is_empty() => false,
        JsonValue::Array(elements) => {
            elements.retain_mut(|element| retain_included(element, matcher));
            !elements.is_empty()
        }
        JsonValue::Object(members) => {
            members.retain_mut(|(key, value)| retain_included(value, &matcher.enter_member(key)));
            !members.is_empty()
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            let mut value = JsonValue::parse_text(response).unwrap();
            FilterPath::parse_parameter(parameter)
                .unwrap()
                .filter_response(&mut value);
            assert_eq!(value.to_string(), expected, "{parameter}");
        }
    }
}
