//! Finds the values at the paths of many inputs in one pass over a stored value.

use super::visit_leaves;
use crate::json::JsonValue;
use crate::schema::FieldKind;

/// The values at each of a set of paths, in the order of the document.
pub(super) struct PathValues<'p, 'v, 'a> {
    /// In ascending order of the distinct paths.
    entries: Vec<(&'p [String], Vec<&'v JsonValue<'a>>)>,
}

impl<'p, 'v, 'a> PathValues<'p, 'v, 'a> {
    /// Follows arrays and dotted keys. An array at the end of a path is one value.
    pub fn collect_values(
        root: &'v JsonValue<'a>,
        paths: impl Iterator<Item = &'p [String]>,
    ) -> Self {
        let mut entries = Vec::from_iter(paths.map(|path| (path, Vec::new())));
        entries.sort_unstable_by_key(|entry| entry.0);
        entries.dedup_by_key(|entry| entry.0);
        add_value(&mut entries, 0, root);
        Self { entries }
    }

    /// Like [`visit_leaves`] on the root, for one of the paths.
    pub fn visit_leaves(
        &self,
        path: &[String],
        kind: FieldKind,
        visit: &mut dyn FnMut(&JsonValue<'a>),
    ) {
        if let Ok(index) = self.entries.binary_search_by(|entry| entry.0.cmp(path)) {
            (self.entries[index].1.iter()).for_each(|value| visit_leaves(value, &[], kind, visit));
        }
    }
}

/// The paths of `entries` share their first `depth` segments, which lead to `value`.
fn add_value<'v, 'a>(
    mut entries: &mut [(&[String], Vec<&'v JsonValue<'a>>)],
    depth: usize,
    value: &'v JsonValue<'a>,
) {
    if let Some((path, values)) = entries.first_mut()
        && path.len() == depth
    {
        values.push(value);
        entries = &mut entries[1..];
    }
    match value {
        _ if entries.is_empty() => {}
        JsonValue::Array(elements) => {
            (elements.iter()).for_each(|element| add_value(entries, depth, element))
        }
        JsonValue::Object(members) => {
            for (key, child) in members {
                let (mut matches, mut child_depth) = (&mut *entries, depth);
                for segment in key.split('.') {
                    let compare = |path: &[String]| {
                        path.get(child_depth)
                            .map(String::as_str)
                            .cmp(&Some(segment))
                    };
                    let start = matches.partition_point(|entry| compare(entry.0).is_lt());
                    let end = matches.partition_point(|entry| compare(entry.0).is_le());
                    (matches, child_depth) = (&mut matches[start..end], child_depth + 1);
                }
                add_value(matches, child_depth, child);
            }
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaves_are_those_of_a_visit_of_each_path() {
        let json = r#"[{"a": [1, {"b": [2, [3]], "b.c": 4}], "a.b": {"c": 5}, "a.b.c.d": 6, "ab": 7}, [{"a": {"c": [8, 9]}}], 10]"#;
        let root = JsonValue::parse_text(json).unwrap();
        let paths = ["a.b.c", "", "a", "a.c", "a.b", "b", "a"]
            .map(|path| Vec::from_iter(path.split_terminator('.').map(str::to_owned)));
        let values = PathValues::collect_values(&root, paths.iter().map(Vec::as_slice));
        for path in &paths {
            for kind in [FieldKind::Long, FieldKind::GeoPoint] {
                let (mut expected, mut actual) = (Vec::new(), Vec::new());
                visit_leaves(&root, path, kind, &mut |leaf| {
                    expected.push(format!("{leaf:?}"))
                });
                values.visit_leaves(path, kind, &mut |leaf| actual.push(format!("{leaf:?}")));
                assert_eq!(actual, expected, "{path:?}");
            }
        }
    }
}
