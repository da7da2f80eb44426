//! The results that semantics version 5 corrects, and the scripts that are refused before it.

use bumpalo::Bump;
use freshdex_core::Schema;
use freshdex_core::cluster_version::ClusterVersion;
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
        assert!(
            expected == released || needs_version_5(text),
            "accepted during an upgrade: {text}"
        );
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
}

#[test]
fn iteration_fails_after_its_map_has_added_or_removed_a_key() {
    for (text, released) in [
        ("for (k in $.m.keySet()) { $.m.remove(k) }", json!({})),
        (
            "for (k in $.m.keySet()) { $.m[k + k] = $.m.remove(k) }",
            json!({"AA": 1, "BB": 2, "CC": 3}),
        ),
        (
            "$.m.forEach((k, v) -> { if (k == 'C') { $.m.remove(k) } })",
            json!({"A": 1, "B": 2}),
        ),
        (
            "$.m.compute('A', (k, v) -> $.m.remove('B'))",
            json!({"A": 2, "C": 3}),
        ),
    ] {
        let text = format!("{text}; $.r = $.m").replace("}; ", "} ");
        assert_eq!(compute_result(&text, V4), released);
        let reason = compute_members(&text, V5).unwrap_err();
        assert!(reason.contains("has added or removed a key"), "{reason}");
    }
    // As in Java, a loop does not notice a change in its last iteration.
    let text = "for (k in $.m.keySet()) { if (k == 'C') { $.m.remove(k) } } $.r = $.m";
    assert_eq!(compute_result(text, V5), json!({"A": 1, "B": 2}));
}

#[test]
fn created_map_has_the_order_of_a_hash_map() {
    // The result of OpenSearch 3.5, and that of release 0.3.0.
    for (text, expected, released) in [
        ("def m = ['q': 1, 'b': 2]; m.a = 3", "qab", "qba"),
        (
            "def m = [:]; m.computeIfAbsent('a', k -> 1); m.q = 1; m.merge('A', 1, (x, y) -> x)",
            "Aaq",
            "aqA",
        ),
        // The copy has 4 buckets.
        ("def m = new HashMap(['a': 1, 'd': 2])", "da", "ad"),
    ] {
        let text = format!("{text}; $.r = String.join('', m.keySet())");
        assert_eq!(compute_result(&text, V5), expected);
        assert_eq!(compute_result(&text, V4), released);
    }
}

#[test]
fn code_that_checks_a_boxed_type_needs_version_5() {
    let script = Script::compile_text("Double d = ctx._source.count; ctx._source.r = d").unwrap();
    assert_eq!(script.get_code(V4), script.create_call("{}", 0).code);
    assert_ne!(script.get_code(V5), script.get_code(V4));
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

/// The expected values are those of OpenSearch 3.5.
#[test]
fn string_methods_keep_half_of_a_surrogate_pair() {
    for (text, expected) in [
        (
            "$.r = h.toUpperCase() + t.substring(1).toLowerCase()",
            json!("🔥 sale"),
        ),
        ("$.r = (h + t.substring(1)).trim()", json!("🔥 Sale")),
        (
            "$.r = h.trim() + t.substring(1).replace('Sale', '\"x').substring(0, 4)",
            json!("🔥 \"x"),
        ),
        (
            "$.r = [h + t.substring(1) == t, h == t.substring(1, 2), h == '🔥'.substring(0, 1)]",
            json!([true, false, true]),
        ),
        (
            "$.r = [t.startsWith(h), t.contains(h), t.endsWith(h), t.indexOf(t.substring(1))]",
            json!([true, true, false, 1]),
        ),
        (
            "$.r = [h.hashCode(), h.compareTo(t), h.contains('a')]",
            json!([0xd83d, -6, false]),
        ),
    ] {
        let text = format!("def t = '🔥 Sale'; def h = t.substring(0, 1); {text}");
        assert_eq!(compute_result(&text, V5), expected, "{text}");
    }
    for text in [
        "t.replace(h, 'x')",
        "t.replace('S', h)",
        "h.splitOnToken(',')",
        "h.equalsIgnoreCase(h)",
    ] {
        let text = format!("def t = '🔥 Sale'; def h = t.substring(0, 1); $.r = {text}");
        assert!(
            compute_members(&text, V5)
                .unwrap_err()
                .contains("surrogate pair"),
            "{text}"
        );
    }
}

#[test]
fn extreme_arguments_have_the_results_of_java() {
    check_cases(&[
        (
            "$.r = [Math.pow(1, 0.0 / 0), Math.pow(-1, 1.0 / 0)]",
            json!(["NaN", "NaN"]),
            json!([1.0, 1.0]),
        ),
        (
            "$.r = [Long.MAX_VALUE, 1].stream().mapToLong(x -> x).average().getAsDouble() < 0",
            json!(true),
            json!(false),
        ),
        (
            "$.r = []; $.l.stream().filter(x -> $.r.add(x)).sorted().map(x -> x).limit(0).findFirst()",
            json!([3, 1, 2]),
            json!([3, 1, 2]),
        ),
    ]);
    let reason = compute_members("int n; $.l.forEach(x -> n += x)", V5).unwrap_err();
    assert!(reason.contains("read-only"), "{reason}");
}

fn needs_version_5(text: &str) -> bool {
    let script = Script::compile_text(&text.replace('$', "ctx._source")).unwrap();
    let find_requirement = |version| script.upgrade_hazards.find_unmet_requirement(version, "{}");
    assert_eq!(find_requirement(ClusterVersion::V5), None);
    find_requirement(ClusterVersion::V4).is_some()
}

#[test]
fn upgrade_refuses_other_uses_of_changed_values() {
    for text in [
        "def s = $; s.m.values().removeIf(v -> s.m.size() > 2)",
        "$.l = $.l.each(x -> x)",
        "def es = new ArrayList($.m.entrySet()); $.m.compute('A', (k, v) -> null); $.r = es[0].value",
        "for (e in $.m.entrySet()) { $.m.merge('B', 1, (a, b) -> null); $.r = e.value }",
        "def m = ['a': 1]; m.entrySet().forEach(e -> e.setValue(e)); $.r = '' + m",
        "def m = ['a': 1]; for (e in m.entrySet()) { def copy = e; m[e.key] = copy }",
        "def f(def x) { x } for (e in $.m.entrySet()) { e.setValue(f(e)) }",
        "void f(def m) { m.clear() } for (e in $.m.entrySet()) { f($.m); $.r = e.value }",
        "$.r = $.count > 1 ? $.m.keySet() : null; $.m.clear()",
        "$.m.forEach((k, v) -> $.m.C = v + 1)",
        "$.r = 'a,b'.splitOnToken(',') instanceof List",
    ] {
        assert!(needs_version_5(text), "{text}");
    }
}

#[test]
fn upgrade_accepts_ordinary_scripts() {
    for text in [
        "for (v in $.v) { if (v.sku == params.sku) { v.stock = params.stock } }",
        "if ($.versions == null) { $.versions = [:] } def seen = $.versions; def newer = [:]; \
         for (field in $.m.keySet()) { if (2 > seen.getOrDefault(field, -1)) { newer[field] = $.m[field]; seen[field] = 2 } } \
         if (newer.isEmpty()) { ctx.op = 'noop' } else { $.putAll(newer) }",
        "for (e in $.m.entrySet()) { if (e.value > 1) { $.n[e.getKey()] += e.getValue() } } for (x in $.l) { $.r = x }",
        "for (e in $.m.entrySet()) { e.setValue(e.value * 2) }",
        "for (k in new ArrayList($.m.keySet())) { $.m.remove(k) }",
        "def sum = 0; for (v in $.m.values()) { sum += v; $.count += v } $.r = sum",
        "for (v in ['a': $.n].values()) { v.A = 0 }",
        "$.v.forEach(v -> v.price = 0); $.m.forEach((k, v) -> $[k] = v)",
        "$.m.entrySet().removeIf(e -> e.value == null || e.key == 'A'); $.l.removeIf(x -> x == $.count)",
        "$.r = $.l.stream().filter(x -> x > 1 && x < $.count).sorted().collect(Collectors.toList())",
        "def o = $.l.stream().filter(x -> x > 1).findFirst(); if (o.isPresent()) { $.r = o.get() }",
        "$.r = new ArrayList($.l.subList(0, 2)); $.q = new ArrayList($.m.keySet())",
        "def parts = 'a,b'.splitOnToken(','); $.r = [parts[0], parts.length]; for (p in parts) { $.e.add(p) }",
        "$.r = Math.pow($.count, 2)",
        "$.l.replaceAll(x -> x * 2); $.r = $.l.stream().mapToDouble(x -> x).min().orElse(0.0)",
    ] {
        assert!(!needs_version_5(text), "{text}");
        assert_eq!(
            compute_members(text, V4).unwrap(),
            compute_members(text, V5).unwrap(),
            "{text}"
        );
    }
}

#[test]
fn extreme_values_have_the_text_of_java() {
    let text = "$.r = [Double.MIN_VALUE, Float.MIN_VALUE, 2.5E-320].join(' ')";
    assert_eq!(compute_result(text, V5), "4.9E-324 1.4E-45 2.5E-320");
    assert_eq!(compute_result(text, V4), "5.0E-324 1.0E-45 2.5E-320");
    check_cases(&[
        ("$.r = 'a🔥'.replace('', '-').length()", json!(7), json!(6)),
        ("$.r = 'a🔥'.replace('', '')", json!("a🔥"), json!("a🔥")),
    ]);
}

#[test]
fn halves_of_surrogate_pairs_are_not_one_key() {
    let halves = "def t = '🔥'; def high = t.substring(0, 1); def low = t.substring(1);";
    for text in [
        "def m = [:]; m[high] = 1; m[low] = 2",
        "def m = [high: 1, low: 2]",
        "$.r = [high: 1].containsKey(low)",
    ] {
        let error = compute_members(&format!("{halves} {text}"), V5).unwrap_err();
        assert!(error.contains("halves of surrogate pairs"), "{error}");
    }
    let text = format!("{halves} $.r = [high: 1][t.substring(0, 1)]");
    assert_eq!(compute_result(&text, V5), 1);
}

#[test]
fn conditional_promotes_the_typed_result_of_a_method() {
    for (text, expected) in [
        (
            "List l = $.l; $.r = '' + (l.size() > 0 ? l.stream().count() : 0.5)",
            "3.0",
        ),
        (
            "List l = $.l; $.r = '' + (l.size() > 0 ? l.stream().mapToInt(x -> x).sum() : 0.5)",
            "6.0",
        ),
        (
            "String s = 'a'; $.r = '' + (s.length() > 0 ? s.hashCode() : 0.5)",
            "97.0",
        ),
        (
            "def l = $.l; $.r = '' + (l.size() > 0 ? l.stream().count() : 0.5)",
            "3",
        ),
        (
            "def choose(boolean b) { b ? 1 : 0.5 } $.r = '' + choose(true)",
            "1.0",
        ),
        (
            "def choose(boolean b) { return b ? 1 : 0.5 } $.r = '' + choose(true)",
            "1",
        ),
    ] {
        assert_eq!(compute_result(text, V5), expected, "{text}");
    }
}

#[test]
fn upgrade_refuses_changes_that_a_pending_value_or_a_later_iteration_observes() {
    for text in [
        "$.r = $.l.stream().skip($.l.remove(1)).collect(Collectors.toList())",
        "$.r = $.m.values().contains($.m.remove('A'))",
        "$.m = params.sizes; for (v in params.sizes.values()) { $.m.b = 5; $.r = v }",
        "def x = null; for (int i = 0; i < 2; i++) { $.r = x instanceof List; x = 'a,b'.splitOnToken(',') }",
    ] {
        assert!(needs_version_5(text), "{text}");
    }
    let text = "for (v in $.l) { def parts = v.splitOnToken(','); $.r = parts[0] }";
    assert!(!needs_version_5(text));
}

#[test]
fn order_of_the_source_and_of_an_upserted_object_is_kept_in_version_4() {
    let text = "$.r = String.join('', $.keySet())";
    assert_eq!(compute_result(text, V4), "mnlevcount");
    let expected =
        "{m={A=1, B=2, C=3}, n={C=3, B=2, A=1}, l=[3, 1, 2], e=[], v=[{price=15}, {}], count=5}";
    assert_eq!(compute_result("$.r = '' + $", V4), expected);
    let reason = compute_members(text, V5).unwrap_err();
    assert!(reason.contains("depends on the order"), "{reason}");

    let script =
        Script::compile_text("ctx._source.r = String.join('', ctx._source.n.keySet())").unwrap();
    let (arena, schema) = (Bump::new(), Schema::default());
    let row = RowMetadata {
        key: "key",
        document_version: None,
    };
    for (semantics, expected) in [(V4, br#"{"r":"CBA"}"#), (V5, br#"{"r":"ABC"}"#)] {
        let mut interpreter =
            Interpreter::new(script.create_call("{}", 0), &schema, semantics, &arena);
        assert_eq!(
            interpreter
                .run_on_source(row, SOURCE_JSON)
                .unwrap()
                .members_json,
            expected
        );
    }
}
