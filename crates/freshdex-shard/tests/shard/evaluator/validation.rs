//! A patch fails if the mapping would refuse its result as a document.

use freshdex_core::batch_header::BatchHeader;
use freshdex_core::document::read_patch;
use freshdex_core::json::JsonReader;
use freshdex_core::operation::OperationKind::{Index, Update};
use freshdex_core::operation::OperationStatus::{Failed, Updated};
use freshdex_core::operation::{
    Condition, OperationStatus, SemanticsVersion, encode_operation, set_semantics_version,
};
use serde_json::{Value, json};

use crate::harness::{TestShard, Write};
use crate::rebuild::effects::{apply_write, create_shard};

fn apply_patches(
    shard: &mut TestShard,
    semantics: SemanticsVersion,
    patches: &[Value],
) -> Vec<OperationStatus> {
    let mut encoded = Vec::new();
    for patch in patches {
        let (offset, json) = (encoded.len(), patch.to_string());
        encode_operation(&mut encoded, Update, Condition::None, "key", |encoder| {
            let schema = &shard.definition.schema;
            read_patch(schema, semantics, &mut JsonReader::new(&json), encoder)
        })
        .unwrap();
        set_semantics_version(&mut encoded, offset, semantics);
    }
    let batch = BatchHeader::new(&shard.definition).encode_batch(&[&encoded.into()]);
    let timestamp = shard.advance_clock();
    let results = shard.writer.apply_batch(timestamp, &batch).unwrap();
    results.into_iter().map(|result| result.status).collect()
}

#[test]
fn patch_of_the_points_of_an_array_fails_if_one_becomes_invalid() {
    let mut shard = create_shard(json!({}), json!({"stores.location": {"type": "geo_point"}}));
    let point = json!({"lat": 5, "lon": 6});
    let patches = [json!({"stores.location": point})];
    for (location, semantics, expected) in [
        (json!({"lat": 1, "lon": 2}), SemanticsVersion::V5, Updated),
        (
            json!({"type": "Point", "coordinates": [1, 2]}),
            SemanticsVersion::V5,
            Failed,
        ),
        (
            json!({"type": "Point", "coordinates": [1, 2]}),
            SemanticsVersion::V4,
            Updated,
        ),
    ] {
        let source = json!({"stores": [{"location": "1,2"}, {"location": location}]});
        apply_write(&mut shard, Write::new(Index, "key", source.clone()));
        assert_eq!(apply_patches(&mut shard, semantics, &patches), [expected]);
        assert_eq!(shard.get_source("key") == Some(source), expected == Failed);
    }
}

#[test]
fn patch_fails_if_it_takes_the_children_of_its_row_beyond_the_limit() {
    let children = json!({"type": "nested", "properties": {"number": {"type": "long"}}});
    let create_children = |count| json!(vec![json!({"number": 1}); count]);
    let create_patch = |name: &str, count| json!({name: create_children(count)});
    for padding_bytes in [0, 5000] {
        let mut shard = create_shard(
            json!({"index.mapping.nested_objects.limit": 10}),
            json!({"variants": children, "reviews": children, "offers.prices": children}),
        );
        let source = json!({"variants": create_children(6), "padding": "x".repeat(padding_bytes)});
        apply_write(&mut shard, Write::new(Index, "key", source));
        let patches = [
            json!({"padding": "y".repeat(padding_bytes + 1)}),
            create_patch("reviews", 4),
            create_patch("reviews", 5),
            create_patch("variants", 1),
            json!({"offers": [{}, {}, {}]}),
            create_patch("offers.prices", 2),
            create_patch("offers.prices", 1),
        ];
        assert_eq!(
            apply_patches(&mut shard, SemanticsVersion::V5, &patches),
            [Updated, Updated, Failed, Updated, Updated, Failed, Updated]
        );

        // A row that is above the limit accepts the patches that add no child.
        let patches = [create_patch("variants", 9)];
        assert_eq!(
            apply_patches(&mut shard, SemanticsVersion::V4, &patches),
            [Updated]
        );
        let patches = [create_patch("variants", 10), create_patch("variants", 8)];
        assert_eq!(
            apply_patches(&mut shard, SemanticsVersion::V5, &patches),
            [Failed, Updated]
        );
    }
}
