//! Changes of mappings, aliases and templates. The differential test compares the rest with OpenSearch.

use std::collections::BTreeMap;

use freshdex_core::catalog::{
    Alias, AliasAction, AliasOperation, AliasTable, IndexTemplate, TemplateKind, Templates,
};
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::{NewField, parse_index_definition};
use freshdex_core::schema::{Analyzer, FieldKind};
use freshdex_core::{IndexDefinition, Result};
use serde_json::{Value, json};

fn create_definition(body: Value) -> IndexDefinition {
    parse_index_definition("shop", body.to_string().as_bytes()).unwrap()
}

fn add_properties(definition: &IndexDefinition, properties: Value) -> Result<IndexDefinition> {
    definition.merge_mappings(&json!({"properties": properties}).to_string())
}

fn detect_fields(definition: &IndexDefinition, document: Value) -> Vec<NewField> {
    let mut new_fields = Vec::new();
    let mut schema = definition.schema.clone();
    schema
        .add_fields_of(
            &JsonValue::parse_text(&document.to_string()).unwrap(),
            &mut new_fields,
        )
        .unwrap();
    new_fields
}

fn get_properties(definition: &IndexDefinition) -> Value {
    serde_json::from_str::<Value>(&definition.mappings_json).unwrap()["properties"].take()
}

#[test]
fn every_earlier_schema_follows_from_the_newest_one() {
    let mut versions = vec![create_definition(
        json!({"mappings": {"properties": {"all": {"type": "text"}}}}),
    )];
    for properties in [
        json!({"brand": {"type": "keyword", "copy_to": "all"}, "size.width": {"type": "long"}}),
        json!({"brand": {"type": "keyword", "copy_to": "all", "ignore_above": 5}}),
        json!({"all": {"type": "text", "fields": {"raw": {"type": "keyword"}}}}),
        json!({"size": {"dynamic": "strict"}}),
    ] {
        let next = add_properties(versions.last().unwrap(), properties.clone()).unwrap();
        assert_eq!(add_properties(&next, properties).unwrap(), next);
        versions.push(next);
    }
    for (version, expected) in (0..).zip(&versions) {
        let mut schema = versions[4].schema.clone();
        schema.revert_to_version(version);
        assert_eq!(schema, expected.schema);
    }
    let brand_inputs = versions[4].schema.members[1].inputs.iter();
    let names = brand_inputs.map(|input| &versions[4].schema.get_field(input.field_id).name);
    assert!(names.eq(["brand", "all", "all.raw"]));
}

#[test]
fn existing_field_keeps_its_analyzer_version() {
    let old_kind = FieldKind::Text {
        analyzer: Analyzer::StandardV1,
    };
    let mut definition =
        create_definition(json!({"mappings": {"properties": {"title": {"type": "text"}}}}));
    let new_kind = std::mem::replace(&mut definition.schema.fields[0].kind, old_kind);
    let update = json!({"title": {"type": "text", "fields": {"copy": {"type": "text"}}}});
    let fields = add_properties(&definition, update).unwrap().schema.fields;
    assert_eq!([fields[0].kind, fields[1].kind], [old_kind, new_kind]);
}

#[test]
fn first_type_wins_among_documents_that_were_parsed_with_the_same_mapping() {
    let definition = create_definition(json!({"settings": {"mapping.total_fields.limit": 4}}));
    let documents = [
        json!({"a": 1, "b": {"c": true}}),
        json!({"a": "text", "b": 2}),
        json!({"a": {"child": 1}, "b": {"c": 0.5}}),
        json!({"exceeds_limit": "text"}),
        json!({"b": {"d": 0.5}}),
    ]
    .map(|document| detect_fields(&definition, document));
    let merged = definition.add_new_fields(&documents).unwrap();
    let expected = json!({"a": {"type": "long"}, "b": {"properties": {"c": {"type": "boolean"}, "d": {"type": "float"}}}});
    assert_eq!(get_properties(&merged), expected);
    assert_eq!(
        merged.schema.fields,
        create_definition(json!({"mappings": {"properties": expected}}))
            .schema
            .fields
    );
    assert_eq!(merged.add_new_fields(&documents).unwrap(), merged);
}

#[test]
fn dynamic_template_maps_a_whole_array_as_a_vector() {
    let mapping = json!({"type": "knn_vector", "dimension": 2});
    let templates = json!([{"vectors": {"match": "*_vector", "mapping": mapping}}]);
    let definition = create_definition(json!({"mappings": {"dynamic_templates": templates}}));
    let new_fields = detect_fields(
        &definition,
        json!({"image_vector": [1, 0.5], "sizes": [1, 2]}),
    );
    let properties = get_properties(&definition.add_new_fields(&[new_fields]).unwrap());
    assert_eq!(
        properties,
        json!({"image_vector": mapping, "sizes": {"type": "long"}})
    );
}

#[test]
fn field_that_stores_its_member_cannot_become_a_copy_target() {
    let definition =
        create_definition(json!({"mappings": {"properties": {"label": {"type": "keyword"}}}}));
    let error = add_properties(
        &definition,
        json!({"brand": {"type": "keyword", "copy_to": "label"}}),
    )
    .unwrap_err();
    assert!(
        error
            .message
            .contains("[label] cannot become a [copy_to] target"),
        "{error}"
    );
}

#[test]
fn alias_change_affects_each_index_that_has_the_alias() {
    let create_entry = |(index_name, alias): (&str, &str)| {
        (
            index_name.to_owned(),
            BTreeMap::from([(alias.to_owned(), Alias::default())]),
        )
    };
    let previous = AliasTable(
        [("a", "live"), ("b", "other"), ("c", "other")]
            .map(create_entry)
            .into(),
        Default::default(),
    );
    let action = AliasAction {
        indexes: vec!["b".to_owned()],
        aliases: vec!["live".to_owned()],
        operation: AliasOperation::Add(Alias {
            filter_json: None,
            is_write_index: Some(true),
        }),
    };
    let next = previous
        .apply_actions(std::slice::from_ref(&action))
        .unwrap();
    assert_eq!(previous.list_affected_indexes(&next), ["a", "b"]);
    let second_writer = AliasAction {
        indexes: vec!["c".to_owned()],
        ..action
    };
    assert!(
        next.apply_actions(&[second_writer])
            .unwrap_err()
            .message
            .contains("more than one write index")
    );
}

#[test]
fn template_stores_the_field_types_that_cannot_be_searched() {
    let properties =
        json!({"address": {"type": "ip"}, "message": {"type": "text", "norms": false}});
    let body =
        json!({"index_patterns": "log-*", "mappings": {"properties": properties}}).to_string();
    let template =
        IndexTemplate::parse_body(TemplateKind::Legacy, "logs", body.as_bytes()).unwrap();
    let templates = Templates::default().put_template(template, false).unwrap();
    let expected = json!({"address": {"type": "object", "enabled": false, "properties": {"_stored_only": {}}}, "message": {"type": "text"}});
    assert_eq!(
        get_properties(
            &templates
                .parse_index_definition("log-1", b"", ClusterVersion::V3)
                .unwrap()
        ),
        expected
    );
    assert!(templates.list_matching("shop").is_empty());
}

fn detect_mapping(mappings: Value, value: Value) -> Value {
    let definition = create_definition(json!({"mappings": mappings}));
    let new_fields = detect_fields(&definition, json!({"field": value}));
    serde_json::from_str(&new_fields.last().unwrap().mapping_json).unwrap()
}

#[test]
fn text_with_surrounding_white_space_is_no_date() {
    for text in ["42 ", "\t42", " 2026", "2026-01-02 "] {
        assert_eq!(
            detect_mapping(json!({}), json!(text))["type"],
            "text",
            "{text}"
        );
    }
}

#[test]
fn date_template_keeps_its_own_format() {
    let mapping = json!({"type": "date", "format": "yyyy/MM/dd"});
    let mappings = json!({"dynamic_templates": [{"dates": {"match": "*", "mapping": mapping}}]});
    assert_eq!(detect_mapping(mappings, json!("2026/01/02")), mapping);
}

#[test]
fn new_integer_field_does_not_truncate_a_fraction_of_its_own_document() {
    let mut schema = create_definition(json!({})).schema;
    let document = JsonValue::parse_text(r#"{"offers":[{"price":10},{"price":9.99}]}"#).unwrap();
    let error = schema
        .add_fields_of(&document, &mut Vec::new())
        .unwrap_err();
    assert!(error.message.contains("different types"), "{error}");
    assert_eq!(
        detect_mapping(json!({}), json!([{"price": 10}, {"price": 9}]))["type"],
        "long"
    );
}

#[test]
fn stored_definition_keeps_every_bit_of_a_scaling_factor() {
    for divisor in 1..200 {
        let mapping =
            json!({"type": "scaled_float", "scaling_factor": 1000.0 / f64::from(divisor)});
        let definition = create_definition(json!({"mappings": {"properties": {"price": mapping}}}));
        let stored: IndexDefinition =
            serde_json::from_str(&serde_json::to_string(&definition).unwrap()).unwrap();
        assert_eq!(stored.schema.fields, definition.schema.fields);
    }
}

#[test]
fn strict_object_without_fields_of_format_version_1_still_takes_any_member() {
    let properties = json!({"attributes": {"type": "object"}, "size": {"properties": {"width": {"type": "long"}}}});
    let mut definition =
        create_definition(json!({"mappings": {"dynamic": "strict", "properties": properties}}));
    definition.schema.objects.clear();
    let upgraded: IndexDefinition = serde_json::from_value(json!(definition)).unwrap();
    let restored = parse_index_definition(
        "shop",
        format!(r#"{{"mappings":{}}}"#, upgraded.mappings_json).as_bytes(),
    );
    for mut schema in [upgraded.schema, restored.unwrap().schema] {
        let mut is_accepted = |json| {
            schema
                .add_fields_of(&JsonValue::parse_text(json).unwrap(), &mut Vec::new())
                .is_ok()
        };
        assert!(is_accepted(r#"{"attributes":{"color":"red"}}"#));
        assert!(!is_accepted(r#"{"size":{"color":"red"}}"#));
    }
}

#[test]
fn new_copy_target_truncates_no_fraction_of_its_document() {
    let rule = json!({"match": "*price", "mapping": {"type": "double", "copy_to": "all"}});
    let definition =
        create_definition(json!({"mappings": {"dynamic_templates": [{"prices": rule}]}}));
    for (json, is_accepted) in [
        (r#"{"offers":[{"price":10},{"price":9.99}]}"#, false),
        (r#"{"list_price":10,"sale_price":9.99}"#, false),
        (r#"{"all":10,"price":9.99}"#, false),
        (r#"{"list_price":10,"sale_price":9}"#, true),
        (r#"{"list_price":9.99,"sale_price":9}"#, true),
    ] {
        let document = JsonValue::parse_text(json).unwrap();
        let result = (definition.schema.clone()).add_fields_of(&document, &mut Vec::new());
        assert_eq!(result.is_ok(), is_accepted, "{json}: {result:?}");
    }
}

#[test]
fn new_copy_targets_can_copy_to_each_other() {
    let rule = json!({"mapping": {"type": "text", "copy_to": ["all", "suggest"]}});
    let definition =
        create_definition(json!({"mappings": {"dynamic_templates": [{"strings": rule}]}}));
    let new_fields = detect_fields(&definition, json!({"color": "red"}));
    let schema = definition.add_new_fields(&[new_fields]).unwrap().schema;
    let input_counts = schema
        .members
        .iter()
        .map(|member| (member.name.as_str(), member.inputs.len()));
    assert_eq!(
        Vec::from_iter(input_counts),
        [("all", 2), ("suggest", 2), ("color", 3)]
    );
}

#[test]
fn unsupported_new_field_is_refused_by_name() {
    let keyword = json!({"type": "keyword"});
    let properties = json!({"all": keyword, "color_all": keyword});
    let definition = create_definition(json!({"mappings": {"properties": properties}}));
    for (copy_to, key, expected) in [
        (json!([]), "Model No.", "[Model No] has an empty part"),
        (
            json!("all"),
            "color",
            "[all] cannot become a [copy_to] target",
        ),
        (
            json!("{name}_all"),
            "color",
            "[color_all] cannot become a [copy_to] target",
        ),
        (
            json!("{name}_all"),
            "size",
            "has [copy_to] target [size_all_all]",
        ),
    ] {
        let rule = json!({"match_mapping_type": "string", "mapping": {"type": "keyword", "copy_to": copy_to}});
        let mappings = json!({"dynamic_templates": [{"strings": rule}]}).to_string();
        let mut schema = definition.merge_mappings(&mappings).unwrap().schema;
        let document = JsonValue::Object(vec![(key.into(), JsonValue::String("a".into()))]);
        let result = schema.apply_change(|schema| schema.add_fields_of(&document, &mut Vec::new()));
        let message = result.unwrap_err().message;
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn template_copies_from_a_property_and_to_an_unindexed_target() {
    let leaf = json!({"type": "keyword", "copy_to": "all"});
    let keyword = json!({"type": "keyword"});
    let unindexed_text = json!({"type": "text", "index": false, "fields": {"raw": keyword}});
    for (mapping, target, value) in [
        (
            json!({"properties": {"name": leaf}}),
            keyword,
            json!({"name": "red"}),
        ),
        (leaf, unindexed_text, json!("red")),
    ] {
        let templates = json!([{"colors": {"match": "color", "mapping": mapping}}]);
        let mappings = json!({"dynamic_templates": templates, "properties": {"all": target}});
        let definition = create_definition(json!({"mappings": mappings}));
        let new_fields = detect_fields(&definition, json!({"color": value}));
        let schema = definition.add_new_fields(&[new_fields]).unwrap().schema;
        assert!(schema.find_member("color").is_some(), "{mappings}");
    }
}

#[test]
fn mapping_with_a_dotted_field_before_its_disabled_parent_can_grow() {
    let offers = json!({"offers": {"enabled": false}});
    for members in [
        r#""offers.price":{"type":"long"},"offers":{"enabled":false}"#.to_owned(),
        format!(r#""shop.offers.price":{{"type":"long"}},"shop":{{"properties":{offers}}}"#),
    ] {
        let body = format!(r#"{{"mappings":{{"properties":{{{members}}}}}}}"#);
        let definition = parse_index_definition("shop", body.as_bytes()).unwrap();
        let new_fields = detect_fields(&definition, json!({"size": {"width": 1}}));
        let definition = definition.add_new_fields(&[new_fields]).unwrap();
        assert!(definition.schema.find_field("size.width").is_some());
        let exported = format!(r#"{{"mappings":{}}}"#, definition.mappings_json);
        let restored = parse_index_definition("shop", exported.as_bytes()).unwrap();
        assert_eq!(restored.schema.fields, definition.schema.fields);
        assert!(add_properties(&restored, json!({"stock": {"type": "long"}})).is_ok());
        let update = json!({"properties": {"size": {"enabled": false}}});
        assert!(definition.merge_mappings(&update.to_string()).is_err());
    }
}

#[test]
fn dynamic_template_is_not_expanded_beyond_the_size_limit_of_a_mapping() {
    let members = (0..20).map(|index| (format!("{index}{}", "n".repeat(100)), json!("a")));
    let document = Value::Object(members.collect()).to_string();
    for (multi_field_name, expected_field_count, expected_message) in [
        ("x".repeat(500_000), 4, "the mapping exceeds the limit"),
        ("{name}".repeat(30_000), 0, "dynamic template"),
    ] {
        let mapping = json!({"type": "text", "fields": {multi_field_name: {"type": "keyword"}}});
        let mappings = json!({"dynamic_templates": [{"all": {"mapping": mapping}}]});
        let mut schema = create_definition(json!({"mappings": mappings})).schema;
        let mut new_fields = Vec::new();
        let result =
            schema.add_fields_of(&JsonValue::parse_text(&document).unwrap(), &mut new_fields);
        assert_eq!(new_fields.len(), expected_field_count);
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
}
