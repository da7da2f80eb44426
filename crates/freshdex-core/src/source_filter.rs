//! Applies a [`SourceFilter`] to the top-level members of a source.

use crate::Result;
use crate::json::{JsonValue, write_string};
use crate::operation::SourceValue;
use crate::search::SourceFilter;
use crate::value::write_source_json;

/// How much of a member a filter keeps. It depends on the name only, so it can be computed once per request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberSelection {
    Whole,
    /// The member need not be read.
    Excluded,
    /// A pattern can match inside the member's objects.
    Partial,
}

impl SourceFilter {
    /// Classifies the top-level member `name`.
    pub fn select_member(&self, name: &str) -> MemberSelection {
        // A read calls this for many members, and most patterns differ from a name at their first byte.
        let may_match = |pattern: &String| {
            pattern.starts_with('*')
                || pattern
                    .bytes()
                    .zip(name.bytes())
                    .next()
                    .is_none_or(|(left, right)| left == right)
        };
        if !self.is_disabled && !self.includes.iter().chain(&self.excludes).any(may_match) {
            return if self.includes.is_empty() {
                MemberSelection::Whole
            } else {
                MemberSelection::Excluded
            };
        }
        let can_match_below = |patterns: &[String]| {
            patterns
                .iter()
                .any(|pattern| can_match_descendant(pattern, name))
        };
        if self.is_disabled
            || self
                .excludes
                .iter()
                .any(|pattern| matches_path_or_ancestor(pattern, name))
        {
            MemberSelection::Excluded
        } else if self.is_included(name) {
            if can_match_below(&self.excludes) {
                MemberSelection::Partial
            } else {
                MemberSelection::Whole
            }
        } else if can_match_below(&self.includes) {
            MemberSelection::Partial
        } else {
            MemberSelection::Excluded
        }
    }

    /// Appends `"name":value`, as far as the filter keeps it, to the open JSON object at the end of `output`.
    /// A comma precedes it unless `output` ends with `{`. `selection` is [`Self::select_member`] of `name`.
    pub fn write_member(
        &self,
        output: &mut Vec<u8>,
        name: &str,
        selection: MemberSelection,
        value: SourceValue<'_>,
    ) -> Result<()> {
        match (selection, value) {
            (MemberSelection::Excluded, _) => {}
            (MemberSelection::Partial, SourceValue::Json(json)) if json.starts_with(['{', '[']) => {
                let mut value = JsonValue::parse_text(json)?;
                if self.filter_value(name, &mut value) {
                    write_key(output, name);
                    value.write_json(output);
                }
            }
            (MemberSelection::Partial, _) if !self.is_included(name) => {}
            (MemberSelection::Whole | MemberSelection::Partial, _) => {
                write_key(output, name);
                write_source_json(output, value);
            }
        }
        Ok(())
    }

    fn is_included(&self, path: &str) -> bool {
        self.includes.is_empty()
            || self
                .includes
                .iter()
                .any(|pattern| matches_path_or_ancestor(pattern, path))
    }

    /// Removes what the filter drops from `value`, and returns whether `value` is kept.
    fn filter_value(&self, path: &str, value: &mut JsonValue<'_>) -> bool {
        match (self.select_member(path), value) {
            (MemberSelection::Whole, _) => true,
            (MemberSelection::Excluded, _) => false,
            (MemberSelection::Partial, JsonValue::Object(members)) => {
                members
                    .retain_mut(|(key, value)| self.filter_value(&format!("{path}.{key}"), value));
                !members.is_empty() || self.is_included(path)
            }
            (MemberSelection::Partial, JsonValue::Array(elements)) => {
                // As in OpenSearch, an element that is left empty is dropped, and a member is not.
                let is_empty = |value: &JsonValue<'_>| matches!(value, JsonValue::Object(members) if members.is_empty());
                elements
                    .retain_mut(|element| self.filter_value(path, element) && !is_empty(element));
                !elements.is_empty() || self.is_included(path)
            }
            (MemberSelection::Partial, _) => self.is_included(path),
        }
    }
}

fn write_key(output: &mut Vec<u8>, name: &str) {
    if output.last() != Some(&b'{') {
        output.push(b',');
    }
    write_string(output, name);
    output.push(b':');
}

fn matches_path_or_ancestor(pattern: &str, path: &str) -> bool {
    let mut ancestors = path.match_indices('.').map(|(index, _)| &path[..index]);
    matches_wildcard(pattern, path) || ancestors.any(|ancestor| matches_wildcard(pattern, ancestor))
}

fn can_match_descendant(pattern: &str, path: &str) -> bool {
    pattern
        .strip_prefix(path)
        .is_some_and(|suffix| suffix.starts_with('.'))
        || pattern
            .split_once('*')
            .is_some_and(|(prefix, _)| path.starts_with(prefix))
}

/// Returns whether `pattern`, in which `*` matches any characters, matches all of `text`.
pub fn matches_wildcard(pattern: &str, text: &str) -> bool {
    let Some((prefix, remainder)) = pattern.split_once('*') else {
        return pattern == text;
    };
    let (middle, suffix) = remainder.rsplit_once('*').unwrap_or(("", remainder));
    let inner_text = text
        .strip_prefix(prefix)
        .and_then(|text| text.strip_suffix(suffix));
    inner_text
        .and_then(|text| {
            middle
                .split('*')
                .try_fold(text, |text, part| Some(text.split_once(part)?.1))
        })
        .is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_member_applies_includes_and_excludes_inside_objects_and_arrays() {
        let members = [
            ("price", SourceValue::Integer(5)),
            ("size", SourceValue::Json(r#"{"width":1,"unit":"cm"}"#)),
            (
                "offers",
                SourceValue::Json(r#"[{"price":2.50},{"unit":"kg"}]"#),
            ),
        ];
        let cases: [(&[&str], &[&str], &str); 6] = [
            (&["offers"], &["*.unit"], r#"{"offers":[{"price":2.50}]"#),
            (&["price"], &[], r#"{"price":5"#),
            (&["size.w*"], &[], r#"{"size":{"width":1}"#),
            (&["*price"], &[], r#"{"price":5,"offers":[{"price":2.50}]"#),
            (&["size"], &["*.unit"], r#"{"size":{"width":1}"#),
            (&[], &["o*s", "size.*"], r#"{"price":5,"size":{}"#),
        ];
        for (includes, excludes, expected) in cases {
            let to_strings = |patterns: &[&str]| patterns.iter().map(ToString::to_string).collect();
            let filter = SourceFilter {
                includes: to_strings(includes),
                excludes: to_strings(excludes),
                ..Default::default()
            };
            let mut output = vec![b'{'];
            for (name, value) in members {
                filter
                    .write_member(&mut output, name, filter.select_member(name), value)
                    .unwrap();
            }
            assert_eq!(String::from_utf8(output).unwrap(), expected);
        }
    }
}
