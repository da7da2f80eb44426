//! The results that semantics version 5 corrects, and the scripts that are refused before it.

use bumpalo::Bump;
use freshdex_core::Schema;
use freshdex_core::operation::SemanticsVersion::{self, V4, V5};
use freshdex_script::{Interpreter, RowMetadata, Script};
use serde_json::{Value, json};

const SOURCE_JSON: &str = r#"{"m":{"A":1,"B":2,"C":3},"n":{"C":3,"B":2,"A":1},"l":[3,1,2],"e":[],
    "v":[{"price":15},{}],"count":5}"#;

/// Returns the JSON text of the changed members, or the reason of the error. `$` stands for `ctx._source`.
fn compute_members(text: &str, semantics: SemanticsVersion) -> Result<String, String> {
    let script = Script::compile_text(&text.replace('$', "ctx._source"));
    let script = script.map_err(|error| error.reason)?;
    let (arena, schema) = (Bump::new(), Schema::default());
    let row = RowMetadata {
        key: "key",
        document_version: Some(1),
    };
    let effect = Interpreter::new(script.create_call("{}", 0), &schema, semantics, &arena)
        .run_on_source(row, SOURCE_JSON)
        .map_err(|error| error.reason)?;
    Ok(String::from_utf8(effect.members_json).unwrap())
}

fn compute_result(text: &str, semantics: SemanticsVersion) -> Value {
    let json = compute_members(text, semantics).unwrap_or_else(|error| panic!("{text}: {error}"));
    serde_json::from_str::<Value>(&json).unwrap()["r"].take()
}

/// Each case has the result of OpenSearch 3.5, and that of release 0.3.0.
fn check_cases(cases: &[(&str, Value, Value)]) {
    for (text, expected, released) in cases {
        assert_eq!(&compute_result(text, V4), released, "version 4: {text}");
        assert_eq!(&compute_result(text, V5), expected, "version 5: {text}");
    }
}

#[test]
fn entry_that_is_its_own_value_fails_in_each_version() {
    let text = "def m = ['a': 1]; for (e in m.entrySet()) { m[e.key] = e } $.r = m.toString()";
    assert!(
        compute_members(text, V4)
            .unwrap_err()
            .contains("bytes read")
    );
    assert!(
        compute_members(text, V5)
            .unwrap_err()
            .contains("contains itself")
    );
    let text = "def m = ['a': 1]; for (e in m.entrySet()) { m[e.key] = e } $.r = m.a == m.a";
    assert!(
        compute_members(text, V5)
            .unwrap_err()
            .contains("contains itself")
    );
}

#[test]
fn long_chain_of_entries_keeps_its_result_in_version_4() {
    let text = "def last = 1; for (int i = 0; i < 15000; i++) { last = ['a': last].entrySet()[0] } \
                $.r = last.toString().length()";
    assert_eq!(compute_result(text, V4), 30_001);
}

#[test]
fn removed_entry_keeps_its_value() {
    check_cases(&[
        (
            "def m = $.m; for (e in new ArrayList(m.entrySet())) { m.remove(e.key); m[e.key.toLowerCase()] = e.value } $.r = m",
            json!({"a": 1, "b": 2, "c": 3}),
            json!({"a": null, "b": null, "c": null}),
        ),
        (
            "def e = new ArrayList($.m.entrySet())[0]; $.m.A = 7; $.m.remove('A'); $.m.A = 9; $.r = e.value",
            json!(7),
            json!(9),
        ),
        (
            "def e = new ArrayList($.m.entrySet())[0]; $.m.clear(); $.r = [e.setValue(5), e.value, $.m]",
            json!([1, 5, {}]),
            json!([null, 5, {"A": 5}]),
        ),
        (
            "for (e in new ArrayList($.entrySet())) { if (e.key == 'count') { $.remove(e.key); $.r = e.value } }",
            json!(5),
            json!(null),
        ),
    ]);
}

#[test]
fn view_follows_its_collection() {
    check_cases(&[
        (
            "$.r = $.m.keySet(); $.m.remove('A')",
            json!(["B", "C"]),
            json!(["A", "B", "C"]),
        ),
        (
            "def v = $.m.values(); $.m.A = 10; $.r = [v.contains(10), v.size()]",
            json!([true, 3]),
            json!([false, 3]),
        ),
        (
            "def k = $.m.keySet(); $.m.D = 1; k.retainAll(['A']); $.r = $.m",
            json!({"A": 1}),
            json!({"A": 1, "D": 1}),
        ),
        (
            "$.r = []; for (v in $.m.values()) { $.m.C = v + 10; $.r.add(v) }",
            json!([1, 2, 12]),
            json!([1, 2, 3]),
        ),
        (
            "$.r = []; $.m.forEach((k, v) -> { $.m.C = v + 10; $.r.add(v) })",
            json!([1, 2, 12]),
            json!([1, 2, 3]),
        ),
        (
            "$.m.keySet().removeIf(k -> $.m.size() > 1); $.r = $.m",
            json!({"C": 3}),
            json!({}),
        ),
        (
            "$.r = $.l.subList(1, 3).subList(0, 1); $.l[1] = 9",
            json!([9]),
            json!([1]),
        ),
        (
            "$.l.replaceAll(x -> x + $.l[0]); $.r = $.l",
            json!([6, 7, 8]),
            json!([6, 4, 5]),
        ),
        ("$.r = $.l.each(x -> x)", json!([3, 1, 2]), json!(null)),
    ]);
    // Painless fails here, whereas the loop of each release visits the keys that the map had at its start.
    let text = "for (k in $.m.keySet()) { $.m[k + k] = $.m.remove(k) } $.r = $.m";
    assert_eq!(compute_result(text, V5), json!({"AA": 1, "BB": 2, "CC": 3}));
}

#[test]
fn sets_entries_and_strings_compare_as_in_java() {
    for (expression, expected) in [
        ("$.m.keySet().equals($.n.keySet())", true),
        ("$.m.entrySet() == $.n.entrySet()", true),
        (
            "new ArrayList($.m.entrySet())[0] == new ArrayList($.n.entrySet())[2]",
            true,
        ),
        ("$.m.keySet() == ['A', 'B', 'C']", false),
        ("$.m.values() == new HashMap($.m).values()", false),
        ("$.l.stream().findFirst() == [3]", false),
        ("'a,b'.splitOnToken(',') instanceof List", false),
        (
            "'ΟΔΟΣ'.equalsIgnoreCase('οδοσ') && 'İ'.equalsIgnoreCase('i')",
            true,
        ),
    ] {
        check_cases(&[(
            &format!("$.r = {expression}"),
            json!(expected),
            json!(!expected),
        )]);
    }
}

#[test]
fn optional_drops_null_and_converts_its_default() {
    check_cases(&[
        (
            "$.r = $.v.stream().skip(1).findFirst().map(v -> v.price).orElse(99)",
            json!(99),
            json!(null),
        ),
        (
            "$.r = $.e.stream().mapToInt(x -> x).average().orElse(1) / 2",
            json!(0.5),
            json!(0),
        ),
        (
            "$.r = $.e.stream().mapToLong(x -> x).max().orElse(2000000000) * 2",
            json!(4_000_000_000_i64),
            json!(-294_967_296),
        ),
        (
            "$.r = $.l.stream().mapToInt(x -> x).boxed().findFirst().map(x -> x * 0.5).filter(x -> x > 1).get()",
            json!(1.5),
            json!(1.5),
        ),
        (
            "$.r = [1.0, 0.0 / 0.0].stream().mapToDouble(x -> x).min().getAsDouble()",
            json!("NaN"),
            json!(1.0),
        ),
    ]);
}

#[test]
fn stream_passes_one_element_at_a_time_through_its_steps() {
    check_cases(&[
        (
            "def r = []; [1, 1, 2].stream().filter(x -> !r.contains(x)).forEach(x -> r.add(x)); $.r = r",
            json!([1, 2]),
            json!([1, 1, 2]),
        ),
        (
            "$.r = []; $.l.stream().map(x -> $.r.add(x)).findFirst()",
            json!([3]),
            json!([3, 1, 2]),
        ),
        (
            "$.r = []; $.r.add($.l.stream().map(x -> $.r.add(x)).skip(1).limit(5).count())",
            json!([2]),
            json!([3, 1, 2, 2]),
        ),
        (
            "$.r = []; $.l.stream().flatMap(x -> $.l.stream().filter(y -> $.r.add(x * y)).limit(2)).limit(3).anyMatch(x -> false)",
            json!([9, 3, 3]),
            json!([9, 3, 6, 3, 1, 2, 6, 2, 4]),
        ),
        (
            "def s = $.l.stream(); $.l.add(9); $.r = s.count()",
            json!(4),
            json!(3),
        ),
        (
            "def f(def l, int n) { l.stream().map(x -> x * n).sorted((a, b) -> n * (b - a)) } \
             int n = 1; def s = f($.l, 2).map(x -> x + n); n = 5; $.r = s.distinct().collect(Collectors.toList())",
            json!([7, 5, 3]),
            json!([7, 5, 3]),
        ),
    ]);
}

#[test]
fn substring_keeps_half_of_a_surrogate_pair() {
    let text = "$.r = 'a😀'.substring(0, 2)";
    assert_eq!(
        compute_members(text, V5).unwrap(),
        r#"{"r":"\u0061\ud83d"}"#
    );
    assert_eq!(compute_result(text, V4), "a\u{fffd}");
}

#[test]
fn compiler_converts_arguments_and_boxed_numbers() {
    for (text, expected) in [
        ("$.r = Double.toString($.count)", json!("5.0")),
        ("$.r = Float.compare(16777217, 16777216)", json!(0)),
        ("def x = 5.5; $.r = (Integer) x", json!(5)),
        (
            "Double x = $.count; Long y = $.absent; def z = x; $.r = [z / 2, y]",
            json!([2.5, null]),
        ),
    ] {
        check_cases(&[(text, expected.clone(), expected)]);
    }
}

#[test]
fn use_without_the_result_of_painless_fails() {
    for (text, expected_reason) in [
        (
            "$.r = $.l.subList(0, 2); $.l.clear()",
            "changed after [subList]",
        ),
        ("$.r = $.m.keySet() instanceof List", "[instanceof]"),
        ("$.r = $.l.stream().findFirst()", "[Optional]"),
        (
            "$.r = $.v.stream().skip(1).map(v -> v.price).findFirst().isPresent()",
            "is null",
        ),
        ("int n; $.l.stream().map(x -> n++).count()", "read-only"),
        (
            "def s = $.l.stream(); for (int i = 0; i < 9000; i++) { s = s.skip(0) } s.findFirst()",
            "100 nested steps",
        ),
        (
            "def f(def l) { l.stream().flatMap(x -> f(l)) } f($.l).findFirst()",
            "100 nested steps",
        ),
        (
            "def f(def l) { l.stream().map(x -> f(l)).findFirst() } f($.l)",
            "100 nested",
        ),
    ] {
        let reason = compute_members(text, V5).unwrap_err();
        assert!(reason.contains(expected_reason), "{text}: {reason}");
    }
}

/// A parser that backtracks needs 2^30 steps for each of these.
#[test]
fn invalid_operand_of_nested_casts_is_parsed_once() {
    for level in ["(Long)[", "(Object) - ", "(Set) ++ "] {
        let text = format!("$.r = {} 1 +", level.repeat(30));
        assert!(compute_members(&text, V5).is_err(), "{text}");
    }
}
