//! The time of extracting a member's values follows its size, and not the number of fields that it could have.

use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::{SemanticsVersion, SourceValue};
use freshdex_core::value::extract_field_values;
use serde_json::{Value, json};

const FIELD_COUNT: usize = 900;

/// Returns the values of `member` in each of `document_count` documents, whose mapping has `type_name` and `field_count` leaves.
fn extract_values(
    type_name: &str,
    field_count: usize,
    member: &Value,
    document_count: usize,
) -> Vec<String> {
    let leaves = (0..field_count).map(|index| (format!("f{index}"), json!({"type": "keyword"})));
    let properties = json!({"inner": {"properties": Value::from_iter(leaves)}});
    let mapping = json!({"type": type_name, "properties": properties});
    let body = json!({"mappings": {"dynamic": false, "properties": {"variants": mapping}}});
    let definition = parse_index_definition("items", body.to_string().as_bytes()).unwrap();
    let (schema, json) = (&definition.schema, member.to_string());
    let member_id = schema.find_member("variants").unwrap();
    let mut values = Vec::new();
    for _ in 0..document_count {
        values.clear();
        let (value, semantics) = (SourceValue::Json(&json), SemanticsVersion::CURRENT);
        let sink = |id, value| values.push((id, value));
        extract_field_values(schema, member_id, value, semantics, sink).unwrap();
    }
    let describe_value = |(id, value)| format!("{}={value:?}", schema.get_field(id).name);
    values.into_iter().map(describe_value).collect()
}

/// One visit of each child per mapped field would take minutes.
#[test]
fn empty_children_are_visited_once() {
    let mut children = vec![json!({}); 9999];
    children.push(json!({"inner": {"f0": "a"}}));
    let member = Value::from(children);
    assert_eq!(
        extract_values("nested", FIELD_COUNT, &member, 2000),
        extract_values("nested", 1, &member, 1)
    );
}

#[test]
fn wide_mapping_yields_the_values_of_a_narrow_one() {
    let create_child = |index: usize| {
        let (first, second) = (format!("f{}", index % 10), format!("f{}", index % 3 + 10));
        json!({"inner": [{first: index, format!("unmapped{index}"): 1}, null, {second: [1, null, "b"]}]})
    };
    let member = Value::from_iter((0..100).map(create_child));
    for type_name in ["nested", "object"] {
        let [mut wide, mut narrow] =
            [FIELD_COUNT, 13].map(|count| extract_values(type_name, count, &member, 1));
        // The order of the fields follows their ids, which differ.
        for values in [&mut wide, &mut narrow] {
            values.sort_by_key(|value| value.split('=').next().map(str::to_owned));
        }
        assert!(wide.len() >= 300);
        assert_eq!(wide, narrow);
    }
}
