//! Lists of names and patterns, in which one that starts with `-` excludes what the earlier ones have selected.

use crate::source_filter::matches_wildcard;

/// Returns whether a pattern of index names or aliases matches `name`.
pub fn matches_name(pattern: &str, name: &str) -> bool {
    pattern == "_all" || matches_wildcard(pattern, name)
}

/// Returns those of the names of one index through which `patterns` select it. `names` start with the index's own name,
/// and continue with its aliases. A wildcard selects nothing unless `expands_wildcards`.
///
/// The exclusion of an alias by its name removes only that name. Any other exclusion that matches removes the index.
pub fn select_names<'a>(
    patterns: &[impl AsRef<str>],
    names: &[&'a str],
    expands_wildcards: bool,
) -> Vec<&'a str> {
    let mut selected = vec![false; names.len()];
    for pattern in patterns.iter().map(AsRef::as_ref) {
        let excluded = pattern.strip_prefix('-');
        let pattern = excluded.unwrap_or(pattern);
        let is_wildcard = pattern == "_all" || pattern.contains('*');
        for position in (0..names.len()).filter(|&position| matches_name(pattern, names[position]))
        {
            match excluded {
                None => selected[position] |= expands_wildcards || !is_wildcard,
                Some(_) if position > 0 && !is_wildcard => selected[position] = false,
                Some(_) => {
                    selected.fill(false);
                    break;
                }
            }
        }
    }
    let names = names.iter().zip(selected);
    (names.filter_map(|(name, is_selected)| is_selected.then_some(*name))).collect()
}

/// Returns whether `patterns` select the item for whose names `is_match` tests a pattern.
pub fn is_selected(patterns: &[impl AsRef<str>], is_match: impl Fn(&str) -> bool) -> bool {
    let decide_selection = |pattern: &str| match pattern.strip_prefix('-') {
        Some(excluded) => is_match(excluded).then_some(false),
        None => is_match(pattern).then_some(true),
    };
    patterns
        .iter()
        .rev()
        .map(AsRef::as_ref)
        .find_map(decide_selection)
        .unwrap_or(false)
}

/// Returns the patterns whose absence a request reports. As in OpenSearch, an exclusion that follows no wildcard is
/// taken for a name, which no index has.
pub fn list_required_patterns(patterns: &[impl AsRef<str>]) -> impl Iterator<Item = &str> {
    let mut follows_wildcard = false;
    patterns.iter().map(AsRef::as_ref).map(move |pattern| {
        let excluded = pattern.strip_prefix('-').filter(|_| follows_wildcard);
        follows_wildcard |= pattern.contains('*');
        excluded.unwrap_or(pattern)
    })
}
