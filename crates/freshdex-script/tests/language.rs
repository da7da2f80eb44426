//! The logged format, the limits and the prediction. `tests/compatibility` compares the language with OpenSearch's.

use bumpalo::Bump;
use freshdex_core::Schema;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::{ScriptError, SemanticsVersion};
use freshdex_script::{Interpreter, RowMetadata, Script, ScriptCall};
use rand::prelude::*;
use serde_json::{Value, json};

const ROW: RowMetadata = RowMetadata {
    key: "key",
    document_version: Some(1),
};
const SOURCE_JSON: &str = r#"{"n":7,"s":"text","l":[1,[2]],"m":{"k":{"x":1.5}}}"#;

fn run_call(call: ScriptCall<'_>) -> Result<Value, ScriptError> {
    let arena = Bump::new();
    let schema = Schema::default();
    let effect = Interpreter::new(call, &schema, SemanticsVersion::CURRENT, &arena)
        .run_on_source(ROW, SOURCE_JSON)?;
    Ok(serde_json::from_slice(&effect.create_source(SOURCE_JSON).unwrap()).unwrap())
}

fn run_script(text: &str) -> Result<Value, ScriptError> {
    run_call(Script::compile_text(text)?.create_call(SOURCE_JSON, 0))
}

#[test]
fn logged_call_of_version_1_keeps_its_meaning() {
    // The example in `docs/formats/script.md`.
    let encoded =
        b"\x01\x00\x00\x0f\x08\x06\x01n\x0f\x10\x09\x06\x01d\x10\x16\x01\x11\x0e\x07{\"d\":2}";
    let script = Script::compile_text("ctx._source.n -= params.d").unwrap();
    assert_eq!(script.create_call(r#"{"d":2}"#, 0).encode_call(), encoded);
    assert_eq!(
        run_call(ScriptCall::decode_call(encoded).unwrap()).unwrap()["n"],
        5
    );
    assert!(ScriptCall::decode_call(&[&[2], &encoded[1..]].concat()).is_err());
}

#[test]
fn last_instruction_operator_type_and_method_keep_their_numbers() {
    let script = Script::compile_text("return (def) (Math.round(1) >= 1)").unwrap();
    assert_eq!(
        script.create_call("{}", 0).code,
        [0, 2, 2, 25, 25, 2, 2, 21, 10, 23, 8, 29]
    );
}

#[test]
fn script_past_a_limit_fails_with_an_error_that_names_it() {
    let cases = [
        (format!("def x = {}1", "(".repeat(30_000)), "32 levels"),
        (format!("def x = {}true", "!".repeat(30_000)), "32 levels"),
        (format!("def x = {}", "[1:".repeat(20_000)), "32 levels"),
        ("if (true) ".repeat(6000), "32 levels"),
        ("def x = 1;".repeat(7000), "65535 bytes"),
        (
            format!("def s = 'x'; {}", "s += s;".repeat(64)),
            "33554432 bytes",
        ),
        (
            format!("def l = [1]; {}", "l.addAll(l);".repeat(64)),
            "33554432 bytes",
        ),
        (
            format!("def l = []; {} ctx._source.l = l", "l = [l, l];".repeat(64)),
            "33554432 bytes",
        ),
        (
            "ctx._source.l.add(ctx._source.l)".to_owned(),
            "contains itself",
        ),
        (
            "def l = []; l.add(l); l.contains(l)".to_owned(),
            "contains itself",
        ),
        (
            "try { ctx._source.n++ } catch (Exception e) {}".to_owned(),
            "[try {",
        ),
        ("ctx._source.l.iterator()".to_owned(), "[iterator/0]"),
        ("while (true) {}".to_owned(), "a loop may be endless"),
        (
            "def l = []; while (true) l.add([:])".to_owned(),
            "a loop may be endless",
        ),
        ("int f(int n) { f(n) } f(1)".to_owned(), "100 nested calls"),
        (
            "void f(def l) { l.forEach(x -> f(l)) } f([1])".to_owned(),
            "100 nested calls",
        ),
        (
            "int f(int n) { n == 0 ? 0 : f(n - 1) + f(n - 1) } f(90)".to_owned(),
            "a loop may be endless",
        ),
        ("for (;;) ".repeat(6000), "32 levels"),
        (format!("{}1", "Math.log(".repeat(6000)), "32 levels"),
        ("params.l.each(x -> {".repeat(3000), "32 levels"),
    ];
    for (text, expected) in cases {
        let reason = run_script(&text).unwrap_err().reason;
        assert!(reason.contains(expected), "{text:.50}: {reason}");
    }
}

#[test]
fn loop_of_version_4_keeps_its_code_and_its_work() {
    let script = Script::compile_text("while (true) Math.toRadians(1)").unwrap();
    let call = script.create_call("{}", 0);
    assert!(script.needs_version_4());
    assert_eq!(
        call.code,
        [1, 1, 27, 11, 2, 2, 35, 91, 1, 14, 30, 241, 255, 255, 255]
    );
    let reason = run_call(call).unwrap_err().reason;
    assert!(reason.contains("after 713924 iterations"), "{reason}");
    let (arena, schema) = (Bump::new(), Schema::default());
    let mut interpreter = Interpreter::new(call, &schema, SemanticsVersion::V3, &arena);
    let reason = interpreter.run_on_source(ROW, "{}").unwrap_err().reason;
    assert!(reason.contains("malformed"), "{reason}");
}

#[test]
fn long_chains_do_not_count_as_nesting() {
    let sum = format!("ctx._source.n = 0{}", "+1".repeat(30_000));
    assert_eq!(run_script(&sum).unwrap()["n"], 30_000);
    let branches = format!("{} ctx._source.n = 1", "if (false) {} else ".repeat(3000));
    assert_eq!(run_script(&branches).unwrap()["n"], 1);
}

#[test]
fn run_does_not_see_changes_of_an_earlier_run_to_the_parameters() {
    let script = Script::compile_text("params.l.add(1); ctx._source.n = params.l.size()").unwrap();
    let arena = Bump::new();
    let schema = Schema::default();
    let mut interpreter = Interpreter::new(
        script.create_call(SOURCE_JSON, 0),
        &schema,
        SemanticsVersion::CURRENT,
        &arena,
    );
    for _ in 0..2 {
        assert_eq!(
            interpreter.run_on_source(ROW, "{}").unwrap().members_json,
            br#"{"n":3}"#
        );
    }
}

#[test]
fn mutated_text_and_code_never_panic() {
    let text = "def m = ctx._source.m; if (m.k?.x >= 1 && !params.l.contains('é')) { m.k = [1, ['a': (int) 2.5f]]; \
                ctx._source.l[-1].add(m.remove('k') ?: 3L % ctx._source.n--) } else ctx._source.s += Math.abs(-1)";
    assert_eq!(
        run_script(text).unwrap()["l"],
        json!([1, [2, [1, {"a": 2}]]])
    );
    let script = Script::compile_text(text).unwrap();
    let call = script.create_call(SOURCE_JSON, 0);
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..5000 {
        let mut characters: Vec<_> = text.chars().collect();
        let replacement = *characters.choose(&mut random).unwrap();
        *characters.choose_mut(&mut random).unwrap() = replacement;
        run_script(&String::from_iter(characters)).ok();
        let mut code = call.code.to_vec();
        *code.choose_mut(&mut random).unwrap() = random.random_range(0..32);
        run_call(ScriptCall {
            code: &code,
            ..call
        })
        .ok();
    }
}

#[test]
fn prediction_has_the_unmapped_members_of_all_branches_with_their_types() {
    let mapping = br#"{"mappings": {"properties": {
        "price": {"type": "integer"}, "tag": {"type": "keyword"}, "size": {"properties": {"width": {"type": "long"}}}
    }}}"#;
    let schema = parse_index_definition("rows", mapping).unwrap().schema;
    let predict = |text: &str| {
        Script::compile_text(text)
            .unwrap()
            .predict_members(&schema, r#"{"doc":{"on":true}}"#)
    };
    assert_eq!(predict("ctx._source.price--").unwrap(), None);
    let doublings = "s += s;".repeat(20);
    assert!(predict(&format!("def s = 'x'; {doublings} ctx._source.s = s")).is_err());
    let mapped_elements =
        "ctx._source.size[0].width++; ctx._source.size.add(['width': 1]); ctx._source.tag.add('a')";
    assert_eq!(predict(mapped_elements).unwrap().unwrap(), r#"{"size":{}}"#);
    let text = "if (ctx._source.absent > 1) ctx._source.sale = ctx._source.price * 0.5; else ctx._source.putAll(params.doc);
                ctx._source.absent++; ctx._source.size.unit = 'cm'; ctx._source[ctx._source.tag] = 1; ctx._source.remove('on')";
    assert_eq!(
        serde_json::from_str::<Value>(&predict(text).unwrap().unwrap()).unwrap(),
        json!({"sale": 0.5, "on": true, "size": {"unit": "cm"}, "absent": "\u{fdd0}?1", "\u{fdd0}": 1})
    );
}

/// The expected values are those of OpenSearch 3.5.
#[test]
fn static_types_decide_promotion_and_concatenation() {
    let cases = [
        ("$.r = 1999 * (t ? 1 : 0.9) / 100", json!(19.99)),
        ("$.r = 3000000 * (t ? 1000 : 1L)", json!(3_000_000_000_i64)),
        ("$.r = !t ? 0.5 : t ? 1 : 2", json!(1.0)),
        ("$.put('r', t ? 1 : Math.abs($.n))", json!(1.0)),
        ("List l = $.l; $.r = t ? l.length : -0.5", json!(2.0)),
        ("$.r = t ? ('a' + $.n).length() : 1 / 2f", json!(2.0)),
        ("$.r = t ? ($.q = 1) : (double) $.n", json!(1.0)),
        ("$.r = t ? 1 : $.n * 0.5", json!(1)),
        ("$.r = t ? $.l.size() : 0.5", json!(2)),
        ("def x = t ? 1 : 0.5; $.r = x", json!(1)),
        ("Map m = $; m.r = t ? 1 : 0.5", json!(1)),
        ("$.r = [t ? 1 : 0.5]", json!([1])),
        ("$.r = (int) (t ? 16777217 : 1f)", json!(16_777_217)),
        ("String s; $.r = s + 1", json!("null1")),
        ("String s; s += $.absent; $.r = s", json!("nullnull")),
    ];
    for (text, expected) in cases {
        let text = format!("boolean t = true; {}", text.replace('$', "ctx._source"));
        assert_eq!(run_script(&text).unwrap()["r"], expected, "{text}");
    }
}

#[test]
fn collection_converts_to_a_string_as_in_java() {
    for (expression, expected) in [
        ("'' + $.l + $.m", "[1, [2]]{k={x=1.5}}"),
        (
            "[null, 'a', 1f, [:], []].toString()",
            "[null, a, 1.0, {}, []]",
        ),
        ("String.valueOf($.m.entrySet())", "[k={x=1.5}]"),
        // The length of `{n=7, s=text, l=[1, [2]], m={k={x=1.5}}}` in any order.
        ("'' + ('' + $).length()", "40"),
    ] {
        let text = format!("$.r = {expression}").replace('$', "ctx._source");
        assert_eq!(run_script(&text).unwrap()["r"], expected, "{text}");
    }
    for (text, expected_reason) in [
        ("ctx._source.r = '' + ctx._source", "depends on the order"),
        ("def l = []; l.add(l); return '' + l", "contains itself"),
        ("def m = [:]; m.m = m; return '' + m", "contains itself"),
        (
            "def l = []; for (int i = 0; i < 19; i++) { l = [l, l, l] } return '' + l",
            "bytes read",
        ),
    ] {
        let reason = run_script(text).unwrap_err().reason;
        assert!(reason.contains(expected_reason), "{text}: {reason}");
    }
}

#[test]
fn getter_shortcut_is_not_read_as_a_key() {
    assert_eq!(
        run_script("ctx._source.r = ctx._source.m.empty").unwrap()["r"],
        false
    );
    let text = "ctx._source.empty = 1; ctx._source.r = ctx._source['empty']";
    assert_eq!(run_script(text).unwrap()["r"], 1);
}

#[test]
fn copied_string_keeps_half_of_a_surrogate_pair() {
    let source_json = r#"{"m":{"a":"cut\ud83d","b\udc00":["\"","cut�","cut\ud83e"],"n":1}}"#;
    let script = Script::compile_text("ctx._source.m.n = params.text").unwrap();
    let (arena, schema) = (Bump::new(), Schema::default());
    let call = script.create_call(r#"{"text":"\ud800"}"#, 0);
    let mut interpreter = Interpreter::new(call, &schema, SemanticsVersion::CURRENT, &arena);
    let effect = interpreter.run_on_source(ROW, source_json).unwrap();
    assert_eq!(
        String::from_utf8(effect.members_json).unwrap(),
        source_json.replace(":1", r#":"\ud800""#)
    );
}

#[test]
fn prediction_creates_no_sample_of_a_wide_member() {
    let script = Script::compile_text("ctx._source.total = ctx._source.stats.views").unwrap();
    for (object_count, has_prediction) in [(10, true), (1100, false)] {
        let properties =
            (0..object_count).map(|number| (format!("o{number}"), json!({"type": "object"})));
        let mut properties = serde_json::Map::from_iter(properties);
        properties.insert("views".to_owned(), json!({"type": "long"}));
        let definition = json!({
            "settings": {"index.mapping.total_fields.limit": 2000},
            "mappings": {"properties": {"stats": {"properties": properties}}},
        });
        let definition = parse_index_definition("rows", definition.to_string().as_bytes()).unwrap();
        let result = script.predict_members(&definition.schema, "{}");
        match has_prediction {
            true => assert!(result.is_ok(), "{result:?}"),
            false => assert!(
                result
                    .unwrap_err()
                    .reason
                    .contains("more than 1024 fields and objects")
            ),
        }
    }
}
