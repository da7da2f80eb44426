//! The `_source` filter against its definition, and its cost on long paths.

use freshdex_core::json::JsonValue;
use freshdex_core::operation::SourceValue;
use freshdex_core::search::SourceFilter;
use freshdex_core::source_filter::{MemberSelection, matches_wildcard};
use rand::prelude::*;

fn filter_member(filter: &SourceFilter, name: &str, json: &str) -> String {
    let mut output = vec![b'{'];
    let selection = filter.select_member(name);
    (filter.write_member(&mut output, name, selection, SourceValue::Json(json))).unwrap();
    String::from_utf8(output).unwrap() + "}"
}

fn matches_path_or_ancestor(patterns: &[String], path: &str) -> bool {
    let ancestors = path.match_indices('.').map(|(index, _)| &path[..index]);
    (ancestors.chain([path])).any(|path| {
        patterns
            .iter()
            .any(|pattern| matches_wildcard(pattern, path))
    })
}

fn can_match_descendant(patterns: &[String], path: &str) -> bool {
    patterns.iter().any(|pattern| {
        pattern.starts_with(&format!("{path}."))
            || (pattern.split_once('*')).is_some_and(|(prefix, _)| path.starts_with(prefix))
    })
}

fn is_included(filter: &SourceFilter, path: &str) -> bool {
    filter.includes.is_empty() || matches_path_or_ancestor(&filter.includes, path)
}

fn select_by_definition(filter: &SourceFilter, path: &str) -> MemberSelection {
    match is_included(filter, path) {
        _ if matches_path_or_ancestor(&filter.excludes, path) => MemberSelection::Excluded,
        true if !can_match_descendant(&filter.excludes, path) => MemberSelection::Whole,
        false if !can_match_descendant(&filter.includes, path) => MemberSelection::Excluded,
        _ => MemberSelection::Partial,
    }
}

fn filter_by_definition(filter: &SourceFilter, path: &str, value: &mut JsonValue<'_>) -> bool {
    match (select_by_definition(filter, path), value) {
        (MemberSelection::Whole, _) => true,
        (MemberSelection::Excluded, _) => false,
        (_, JsonValue::Object(members)) => {
            members.retain_mut(|(key, value)| {
                filter_by_definition(filter, &format!("{path}.{key}"), value)
            });
            !members.is_empty() || is_included(filter, path)
        }
        (_, JsonValue::Array(elements)) => {
            elements.retain_mut(|value| {
                filter_by_definition(filter, path, value) && value.to_string() != "{}"
            });
            !elements.is_empty() || is_included(filter, path)
        }
        _ => is_included(filter, path),
    }
}

fn draw_text(random: &mut StdRng, max_length: usize) -> String {
    (0..random.random_range(0..=max_length))
        .map(|_| *['a', 'a', 'é', 'è', '.', '*', '*'].choose(random).unwrap())
        .collect()
}

fn draw_json(random: &mut StdRng, depth: u32) -> String {
    if depth == 0 || random.random_bool(0.2) {
        return ["1", "{}", "[]"].choose(random).unwrap().to_string();
    }
    let [first, second] = [(); 2].map(|()| draw_json(random, depth - 1));
    match [(); 2].map(|()| draw_text(random, 2)) {
        [left, right] if left == right => format!("[{first},{second}]"),
        [left, right] => format!(r#"{{"{left}":{first},"{right}":{second}}}"#),
    }
}

/// The size of the output decides which later operations of a logged batch are refused, so it must never change.
#[test]
fn output_equals_that_of_matching_every_whole_path() {
    let random = &mut StdRng::seed_from_u64(1);
    for _ in 0..50_000 {
        let [includes, excludes] = [(); 2].map(|()| {
            (0..random.random_range(0..3))
                .map(|_| draw_text(random, 7))
                .collect()
        });
        let filter = SourceFilter {
            includes,
            excludes,
            ..SourceFilter::default()
        };
        let (name, json) = (draw_text(random, 3), draw_json(random, 4));
        assert_eq!(
            filter.select_member(&name),
            select_by_definition(&filter, &name),
            "{filter:?} {name}"
        );
        let mut value = JsonValue::parse_text(&json).unwrap();
        let expected = match filter_by_definition(&filter, &name, &mut value) {
            true => format!(r#"{{"{name}":{value}}}"#),
            false => "{}".to_owned(),
        };
        assert_eq!(
            filter_member(&filter, &name, &json),
            expected,
            "{filter:?} {name} {json}"
        );
    }
}

/// Matching the whole path for each value would take days.
#[test]
fn long_path_is_matched_once_for_all_values_below_it() {
    let filter = SourceFilter {
        excludes: vec!["*secret*".into(), "*.secret".into()],
        ..SourceFilter::default()
    };
    let key = "k.".repeat(100_000);
    let json = format!(
        r#"{{"{key}":[{}{{"secret":1}}]}}"#,
        r#"0,{"a":1},"#.repeat(50_000)
    );
    let expected = format!(r#"{{"{key}":{}}}"#, json.replace(r#",{"secret":1}"#, ""));
    assert!(filter_member(&filter, &key, &json) == expected);
}
