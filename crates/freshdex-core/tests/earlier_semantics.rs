//! Results of logged operations that must stay as they were in earlier semantics versions.

use freshdex_core::document::read_versioned_document;
use freshdex_core::json::JsonReader;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::SemanticsVersion::{V2, V3, V4, V5};
use freshdex_core::operation::{MembersEncoder, SourceValue};
use freshdex_core::search::SourceFilter;
use freshdex_core::value::{FieldValue, extract_field_values};

#[test]
fn empty_string_gets_the_null_value_only_from_version_3() {
    let body = br#"{"mappings":{"properties":{"stock":{"type":"integer","null_value":7}}}}"#;
    let schema = parse_index_definition("shop", body).unwrap().schema;
    for value in [SourceValue::String(""), SourceValue::Json(r#"[""]"#)] {
        let value_counts = [V2, V3].map(|semantics| {
            let mut value_count = 0;
            extract_field_values(&schema, 0, value, semantics, |_, _| value_count += 1).unwrap();
            value_count
        });
        assert_eq!(value_counts, [0, 1]);
    }
}

#[test]
fn source_filter_keeps_half_of_a_surrogate_pair_only_from_version_3() {
    let filter = SourceFilter {
        includes: vec!["a.b".to_owned()],
        ..SourceFilter::default()
    };
    for (semantics, expected) in [(V2, "\u{fffd}"), (V3, r"\ud83d")] {
        let mut output = vec![b'{'];
        let value = SourceValue::Json(r#"{"b":"\ud83d","c":1}"#);
        filter
            .write_metered_member(
                &mut output,
                "a",
                filter.select_member("a"),
                value,
                semantics,
                &mut |_| Ok(()),
            )
            .unwrap();
        assert_eq!(output, format!(r#"{{"a":{{"b":"{expected}"}}"#).as_bytes());
    }
}

#[test]
fn empty_object_refuses_a_scalar_and_null_yields_to_a_dotted_key_only_from_version_3() {
    let body = br#"{"mappings":{"dynamic":false,"properties":{"empty":{"type":"object"},"size.width":{"type":"long"}}}}"#;
    let schema = parse_index_definition("shop", body).unwrap().schema;
    for (json, expected) in [
        (r#"{"empty":1}"#, [true, false]),
        (r#"{"size":null,"size.width":2}"#, [false, true]),
    ] {
        let is_accepted = |semantics| {
            let mut encoded = Vec::new();
            let encoder = &mut MembersEncoder::new(&mut encoded);
            read_versioned_document(&schema, semantics, &mut JsonReader::new(json), encoder).is_ok()
        };
        assert_eq!([V2, V3].map(is_accepted), expected, "{json}");
    }
}

#[test]
fn reserved_copy_source_is_refused_only_from_version_3() {
    let body = br#"{"mappings":{"dynamic":"strict","properties":{"all":{"type":"keyword"}},
        "dynamic_templates":[{"colors":{"match":"color","mapping":{"copy_to":"all"}}}]}}"#;
    let schema = parse_index_definition("shop", body).unwrap().schema;
    let is_accepted = |semantics| {
        let reader = &mut JsonReader::new(r#"{"\ufdd1copy_to":"red"}"#);
        read_versioned_document(
            &schema,
            semantics,
            reader,
            &mut MembersEncoder::new(&mut Vec::new()),
        )
        .is_ok()
    };
    assert_eq!([V2, V3].map(is_accepted), [true, false]);
}

#[test]
fn number_of_four_digits_is_a_year_only_from_version_5() {
    let body = br#"{"mappings":{"properties":{"day":{"type":"date","null_value":1971}}}}"#;
    let schema = parse_index_definition("shop", body).unwrap().schema;
    for value in [
        SourceValue::Integer(1971),
        SourceValue::Json("[1971]"),
        SourceValue::Json("null"),
    ] {
        let mut values = Vec::new();
        for semantics in [V2, V4, V5] {
            extract_field_values(&schema, 0, value, semantics, |_, day| values.push(day)).unwrap();
        }
        assert_eq!(
            values,
            [1971, 1971, 31_536_000_000].map(FieldValue::Integer)
        );
    }
}

#[test]
fn dates_round_down_only_from_version_5() {
    let body = br#"{"mappings":{"properties":{"day":{"type":"date","format":"date_optional_time||epoch_millis"}}}}"#;
    let schema = parse_index_definition("shop", body).unwrap().schema;
    for (value, expected) in [
        (SourceValue::String("-1.5"), [Some(-1), Some(-2)]),
        (SourceValue::Json("-1.5"), [Some(-1), Some(-2)]),
    ] {
        let actual = [V4, V5].map(|semantics| {
            let mut millis = None;
            let result =
                extract_field_values(&schema, 0, value, semantics, |_, day| millis = Some(day));
            result.ok().and(millis)
        });
        assert_eq!(
            actual,
            expected.map(|millis| millis.map(FieldValue::Integer))
        );
    }
}
