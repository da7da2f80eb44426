//! Mappings, and the validation, coercion and merging of documents.

use freshdex_core::document::{encode_document, encode_unchecked_document};
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::{
    MemberDecoder, MemberName, MembersEncoder, SemanticsVersion, SourceValue,
};
use freshdex_core::value::{extract_field_values, merge_source_values};
use freshdex_core::{IndexDefinition, Result, Schema};

const PROPERTIES: &str = r#"{"k":{"type":"keyword"},"i":{"type":"integer"},"f":{"type":"float"},"b":{"type":"boolean"},
    "s":{"type":"scaled_float","scaling_factor":100},"d":{"type":"date"},"v":{"type":"knn_vector","dimension":1},
    "t":{"type":"text","copy_to":"all","fields":{"raw":{"type":"keyword","ignore_above":2}}},"all":{"type":"text"},
    "o":{"properties":{"x":{"type":"long"},"p.y":{"type":"keyword","copy_to":"all"}}},"opaque":{"enabled":false}}"#;

fn parse_schema(dynamic: &str, properties: &str) -> Result<Schema> {
    let body = format!(r#"{{"mappings":{{"dynamic":"{dynamic}","properties":{properties}}}}}"#);
    Ok(parse_index_definition("index", body.as_bytes())?.schema)
}

fn encode_members(schema: &Schema, document: &str) -> Result<Vec<u8>> {
    let mut encoded = Vec::new();
    encode_document(
        schema,
        document.as_bytes(),
        &mut MembersEncoder::new(&mut encoded),
    )
    .map(|()| encoded)
}

fn describe_field_values(schema: &Schema, document: &str) -> Result<String> {
    describe_with_semantics(schema, document, SemanticsVersion::CURRENT)
}

fn describe_with_semantics(
    schema: &Schema,
    document: &str,
    semantics: SemanticsVersion,
) -> Result<String> {
    let mut values = Vec::new();
    for member in MemberDecoder::new(&encode_members(schema, document)?) {
        if let (MemberName::Mapped(member_id), value) = member.unwrap() {
            let sink = |field_id, value| {
                values.push(format!("{}={value:?}", schema.get_field(field_id).name))
            };
            extract_field_values(schema, member_id, value, semantics, sink).unwrap();
        }
    }
    Ok(values.join(" "))
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T>, cause: &str) {
    let message = result.unwrap_err().message;
    assert!(message.contains(cause), "expected [{cause}] in [{message}]");
}

#[test]
fn values_are_coerced_as_in_opensearch() {
    let schema = parse_schema("false", PROPERTIES).unwrap();
    for (document, expected) in [
        (
            r#"{"i":["30",2.9,"",null,[-2.9]]}"#,
            "i=Integer(30) i=Integer(2) i=Integer(-2)",
        ),
        (r#"{"k":7,"b":"true"}"#, r#"k=String("7") b=Integer(1)"#),
        (
            r#"{"k":[1.50,false,""]}"#,
            r#"k=String("1.50") k=String("false") k=String("")"#,
        ),
        (r#"{"f":-0.0,"s":19.99}"#, "f=Float(0.0) s=Integer(1999)"),
        (
            r#"{"f":16777217,"s":3}"#,
            "f=Float(16777216.0) s=Integer(300)",
        ),
        (
            r#"{"d":["1970-01-02",1971,"1971"]}"#,
            "d=Integer(86400000) d=Integer(31536000000) d=Integer(31536000000)",
        ),
        (
            r#"{"t":"éé"}"#,
            r#"t=String("éé") t.raw=String("éé") all=String("éé")"#,
        ),
        (r#"{"t":"abc"}"#, r#"t=String("abc") all=String("abc")"#),
        (r#"{"v":[2]}"#, "v=Vector([0, 0, 0, 64])"),
        (
            r#"{"v":null,"o":null,"opaque":1,"other":{"i":"x"},"a.b":1}"#,
            "",
        ),
        (
            r#"{"o":[{"x":1},{"z":0,"x":2}]}"#,
            "o.x=Integer(1) o.x=Integer(2)",
        ),
        (
            r#"{"i":1,"o.p.y":"a","o":{"x":1}}"#,
            r#"i=Integer(1) o.p.y=String("a") all=String("a") o.x=Integer(1)"#,
        ),
        (
            r#"{"o":[{"p.y":"a"}]}"#,
            r#"o.p.y=String("a") all=String("a")"#,
        ),
    ] {
        assert_eq!(
            describe_field_values(&schema, document).as_deref(),
            Ok(expected),
            "{document}"
        );
    }
}

#[test]
fn invalid_document_is_refused_with_its_cause() {
    let schema = parse_schema("false", PROPERTIES).unwrap();
    for (document, cause) in [
        ("[]", "expected an object"),
        ("{} {}", "end of the input"),
        (r#"{"i":2147483648}"#, "[i]: expected a 32-bit integer"),
        (r#"{"i":true}"#, "[i]"),
        (r#"{"i":{}}"#, "[i]"),
        (r#"{"f":1e39}"#, "[f]"),
        (r#"{"f":"NaN"}"#, "[f]"),
        (r#"{"s":1e18}"#, "[s]"),
        (r#"{"b":1}"#, "[b]"),
        (r#"{"d":"03/04/2026"}"#, "[d]"),
        (r#"{"v":1}"#, "[v]"),
        (r#"{"v":[[1]]}"#, "[v]"),
        (r#"{"v":[1e20]}"#, "magnitude"),
        (r#"{"v":[1,2]}"#, "dimension 1"),
        (r#"{"o":1}"#, "[o]: expected an object"),
        (r#"{"o":{"p":[1]}}"#, "[p]: expected an object"),
        (r#"{"o.x":"a"}"#, "[o.x]"),
        (r#"{"i.x":1}"#, "not mapped as an object"),
        (r#"{"i":1,"i":1}"#, "duplicate field [i]"),
        (r#"{"z":1,"z":1}"#, "duplicate field [z]"),
        (r#"{"o.x":1,"o":{"x":2}}"#, "duplicate field [x]"),
        (r#"{"_id":1}"#, "metadata field"),
        (r#"{"":1}"#, "empty"),
        (
            &format!(r#"{{"k":"{}"}}"#, "k".repeat(32_767)),
            "32766 bytes",
        ),
        (
            &format!(r#"{{"z":"{}"}}"#, "z".repeat(8 << 20)),
            "8388608 bytes",
        ),
        (&format!(r#"{{"z":{}"#, "[".repeat(100_000)), "nesting"),
    ] {
        assert_error(encode_members(&schema, document), cause);
    }
}

#[test]
fn strict_mapping_refuses_unmapped_field_at_any_depth() {
    let schema = parse_schema("strict", PROPERTIES).unwrap();
    assert_error(encode_members(&schema, r#"{"z":1}"#), "[z] within [_doc]");
    assert_error(
        encode_members(&schema, r#"{"o":[{"p":{"z":1}}]}"#),
        "[z] within [p]",
    );
    assert_error(encode_members(&schema, r#"{"o.z":1}"#), "[z] within [o]");
    assert!(encode_members(&schema, r#"{"o.p":{"y":1},"opaque":{"z":1}}"#).is_ok());
}

#[test]
fn merge_of_any_two_valid_values_is_valid() {
    let schema = parse_schema("false", PROPERTIES).unwrap();
    let inner_values = [
        "null",
        "1",
        "[]",
        "{}",
        r#"{"y":"a"}"#,
        r#"{"y":{}}"#,
        r#"[{"y":1}]"#,
        r#"{"z":{"y":1}}"#,
    ];
    let candidates = ["x", "p", "p.y", "z"]
        .iter()
        .flat_map(|key| inner_values.map(|value| format!(r#"{{"o":{{"{key}":{value}}}}}"#)));
    let documents: Vec<_> = candidates
        .filter_map(|document| encode_members(&schema, &document).ok())
        .collect();
    let values: Vec<_> = documents
        .iter()
        .map(|encoded| MemberDecoder::new(encoded).next().unwrap().unwrap().1)
        .collect();
    assert!(values.len() > 16);
    for (existing, patch) in values
        .iter()
        .flat_map(|existing| values.iter().map(move |patch| (existing, patch)))
    {
        let merged = merge_source_values(*existing, *patch).unwrap().unwrap();
        let result = extract_field_values(
            &schema,
            schema.find_member("o").unwrap(),
            SourceValue::Json(&merged),
            SemanticsVersion::CURRENT,
            |_, _| {},
        );
        assert_eq!(result.map(drop), Ok(()), "{merged}");
    }
}

#[test]
fn merge_recurses_into_objects_and_replaces_other_values() {
    let existing = SourceValue::Json(r#"{"a":{"x":1.50,"y":[1]},"b":1}"#);
    let merged = merge_source_values(
        existing,
        SourceValue::Json(r#"{"c":2,"b":null,"a":{"y":[2]}}"#),
    );
    assert_eq!(
        merged.unwrap().unwrap(),
        r#"{"a":{"x":1.50,"y":[2]},"b":null,"c":2}"#
    );
    assert_eq!(
        merge_source_values(existing, SourceValue::Json("[]")),
        Ok(None)
    );
}

#[test]
fn unsupported_mapping_is_refused_by_name() {
    let many_fields: Vec<_> = (0..1001)
        .map(|index| format!(r#""f{index}":{{"type":"long"}}"#))
        .collect();
    for (properties, cause) in [
        (r#""a":{"type":"geo_shape"}"#, "geo_shape"),
        (
            r#""a":{"type":"keyword","normalizer":"absent"}"#,
            "normalizer",
        ),
        (r#""a":{"type":"text","analyzer":"kuromoji"}"#, "kuromoji"),
        (
            r#""a":{"type":"text","search_analyzer":"absent"}"#,
            "analyzer [absent]",
        ),
        (r#""a":{"type":"date","format":"week_date"}"#, "week_date"),
        (r#""a":{"type":"scaled_float"}"#, "needs [scaling_factor]"),
        (
            r#""a":{"type":"knn_vector","dimension":16001}"#,
            "[dimension]",
        ),
        (
            r#""a":{"type":"knn_vector","dimension":1,"space_type":"l1"}"#,
            "[space_type]",
        ),
        (
            r#""a":{"properties":{"v":{"type":"knn_vector","dimension":1}}}"#,
            "top-level",
        ),
        (
            r#""a":{"type":"long","copy_to":"v"},"v":{"type":"knn_vector","dimension":1}"#,
            "[copy_to] target",
        ),
        (
            r#""a":{"type":"text","copy_to":"a"}"#,
            "another mapped leaf",
        ),
        (r#""a":{"type":"text","copy_to":"absent"}"#, "[absent]"),
        (
            r#""a":{"type":"text","fields":{"b":{"type":"text","copy_to":"a"}}}"#,
            "multi-field",
        ),
        (
            r#""a":{"type":"long"},"a.b":{"type":"long"}"#,
            "both an object and a leaf",
        ),
        (
            r#""a":{"properties":{"b":{"type":"long"}}},"a.b":{"type":"long"}"#,
            "twice",
        ),
        (r#""a":{"dynamic":"runtime"}"#, "[dynamic]"),
        (r#""_id":{"type":"keyword"}"#, "reserved"),
        (&many_fields.join(","), "Limit of total fields [1000]"),
    ] {
        assert_error(parse_schema("false", &format!("{{{properties}}}")), cause);
    }
    assert_error(parse_schema("runtime", "{}"), "[dynamic]");
}

#[test]
fn settings_are_parsed_in_flat_and_nested_form() {
    let body =
        br#"{"settings":{"index":{"number_of_shards":"3","knn":true},"index.gc_deletes":"2m","number_of_replicas":0}}"#;
    let definition = parse_index_definition("index", body).unwrap();
    assert_eq!(
        (definition.shard_count, definition.replica_count),
        (Some(3), Some(0))
    );
    assert_eq!(definition.delete_retention.as_secs(), 120);
    for (settings, cause) in [
        (r#"{"number_of_shards":0}"#, "[number_of_shards]"),
        (r#"{"sort.field":"absent"}"#, "[index.sort.field]"),
        (r#"{"gc_deletes":"soon"}"#, "[gc_deletes]"),
        (
            r#"{"analysis":{"analyzer":{"default":{"type":"kuromoji"}}}}"#,
            "kuromoji",
        ),
    ] {
        assert_error(
            parse_index_definition("index", format!(r#"{{"settings":{settings}}}"#).as_bytes()),
            cause,
        );
    }
}

#[test]
fn numbers_are_rounded_once_and_logged_operations_keep_their_rounding() {
    let schema = parse_schema("false", PROPERTIES).unwrap();
    for (document, expected_v1, expected_v2) in [
        (
            r#"{"o":{"x":9007199254740993.0}}"#,
            "o.x=Integer(9007199254740992)",
            "o.x=Integer(9007199254740993)",
        ),
        (
            r#"{"i":"2.99999999999999999"}"#,
            "i=Integer(3)",
            "i=Integer(2)",
        ),
        (
            r#"{"f":16777217.000000001}"#,
            "f=Float(16777216.0)",
            "f=Float(16777218.0)",
        ),
        (
            r#"{"s":45035996273704.97}"#,
            "s=Integer(4503599627370498)",
            "s=Integer(4503599627370497)",
        ),
    ] {
        let actual = [SemanticsVersion::V1, SemanticsVersion::V2]
            .map(|semantics| describe_with_semantics(&schema, document, semantics).unwrap());
        assert_eq!(actual, [expected_v1, expected_v2]);
    }
}

#[test]
fn stored_definition_without_date_formats_gets_them_and_still_accepts_the_default_forms() {
    let body = br#"{"mappings":{"properties":{"a":{"type":"date","format":"epoch_millis"},
        "o":{"properties":{"b":{"type":"keyword","fields":{"day":{"type":"date","format":"yyyy-MM-dd"}}}}}}}}"#;
    let reload_definition = |definition: &IndexDefinition| -> IndexDefinition {
        serde_json::from_slice(&serde_json::to_vec(definition).unwrap()).unwrap()
    };
    let mut definition = parse_index_definition("index", body).unwrap();
    assert_eq!(reload_definition(&definition), definition);
    let document = r#"{"a":["2026","1970-01-02"],"o":{"b":5}}"#;
    assert_error(
        describe_field_values(&definition.schema, document),
        "format [epoch_millis]",
    );

    definition
        .schema
        .fields
        .iter_mut()
        .for_each(|field| field.date_format = None);
    definition.schema.objects.clear();
    let restored = reload_definition(&definition);
    assert_eq!(reload_definition(&restored), restored);
    let schema = &restored.schema;
    assert_eq!(
        schema.fields[2].get_date_format().format_millis(5),
        "1970-01-01"
    );
    assert!(!schema.fields.iter().any(|field| field.converts_integers()));
    for (semantics, millis) in [
        (SemanticsVersion::V1, 1_767_225_600_000_i64),
        (SemanticsVersion::V2, 2026),
    ] {
        assert_eq!(
            describe_with_semantics(schema, document, semantics).unwrap(),
            format!(
                r#"a=Integer({millis}) a=Integer(86400000) o.b=String("5") o.b.day=Integer(5)"#
            )
        );
    }
}

#[test]
fn null_is_indexed_as_null_value_and_binary_is_only_stored() {
    let properties = r#"{"d":{"type":"date","null_value":2026},"b":{"type":"binary"},
        "o":{"properties":{"k":{"type":"keyword","null_value":"none"}}}}"#;
    let schema = parse_schema("strict", properties).unwrap();
    for (document, expected) in [
        (
            r#"{"d":null,"o":{"k":["a",null]}}"#,
            r#"d=Integer(1767225600000) o.k=String("a") o.k=String("none")"#,
        ),
        (r#"{"d":[],"o":null}"#, ""),
    ] {
        assert_eq!(describe_field_values(&schema, document).unwrap(), expected);
    }
    assert!(!schema.fields[1].is_attribute());
    encode_members(&schema, &format!(r#"{{"b":"{}"}}"#, "AAAA".repeat(10_000))).unwrap();
    assert_error(
        parse_schema("false", r#"{"i":{"type":"integer","null_value":"none"}}"#),
        "found [none]",
    );
}

#[test]
fn document_whose_fields_multiply_its_size_is_refused() {
    let names: Vec<_> = (0..100).map(|index| format!("copy{index}")).collect();
    let mut properties: serde_json::Value = names
        .iter()
        .map(|name| (name, serde_json::json!({"type": "text"})))
        .collect();
    properties["copied"] = serde_json::json!({"type": "text", "copy_to": names});
    properties["other"] = properties["copied"].clone();
    properties["nullable"] =
        serde_json::json!({"type": "keyword", "null_value": "n".repeat(30_000)});
    let schema = parse_schema("false", &properties.to_string()).unwrap();
    let text = "t".repeat(400_000);
    assert!(encode_members(&schema, &format!(r#"{{"copied":"{text}"}}"#)).is_ok());
    for document in [
        format!(r#"{{"copied":[{}1]}}"#, "1,".repeat(100_000)),
        format!(r#"{{"copied":"{text}","other":"{text}"}}"#),
        format!(r#"{{"nullable":[{}null]}}"#, "null,".repeat(3000)),
    ] {
        assert_error(encode_members(&schema, &document).map(drop), "[copy_to]");
    }
}

#[test]
fn deepest_accepted_document_can_be_restored_unchecked() {
    let schema = parse_schema("false", "{}").unwrap();
    let document = format!(r#"{{"deep":{}{}}}"#, "[".repeat(1000), "]".repeat(1000));
    let mut encoded = Vec::new();
    encode_unchecked_document(&schema, &document, &mut MembersEncoder::new(&mut encoded)).unwrap();
    assert_eq!(encoded, encode_members(&schema, &document).unwrap());
}
