//! Lists of names and patterns, in which one that starts with `-` excludes what the earlier ones have selected.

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
