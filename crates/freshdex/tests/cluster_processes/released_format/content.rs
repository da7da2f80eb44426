//! The mappings and writes of the released stores, and a model of their result. Existing values never change.

use std::collections::BTreeMap;

use serde_json::{Value, json};

/// Sources by id.
pub type Documents = BTreeMap<String, Value>;

/// Every id that was ever written to `products` is lower.
pub const PRODUCT_ID_LIMIT: usize = 260;
pub const VECTOR_FIELDS: [&str; 3] = ["l2_vector", "cosine_vector", "product_vector"];
/// Enough rows in one shard for a trained quantizer.
pub const GRID_POINT_COUNT: usize = 4096;

/// The state in which the store holds a bulk, in the order of writing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stage {
    Base,
    Run,
    /// In the WAL of an epoch that has a seal.
    SealedWal,
    /// In the WAL of both shards; only the first has logged the decision.
    Undecided,
    /// In the WAL of the first shard only, so never visible.
    HalfLogged,
}

pub const STAGES: [Stage; 5] = [
    Stage::Base,
    Stage::Run,
    Stage::SealedWal,
    Stage::Undecided,
    Stage::HalfLogged,
];

pub enum Write {
    Index(Value),
    Update(Value),
    Delete,
}

/// The index `products` has every field type.
pub fn get_products_definition() -> Value {
    let define_vector =
        |space_type| json!({"type": "knn_vector", "dimension": 2, "space_type": space_type});
    json!({
        "settings": {"number_of_shards": 2, "sort.field": ["category", "price"]},
        "mappings": {"properties": {
            "category": {"type": "keyword"},
            "tags": {"type": "keyword", "ignore_above": 64},
            "price": {"type": "integer"},
            "serial": {"type": "long"},
            "weight": {"type": "float"},
            "rating": {"type": "double"},
            "discount": {"type": "scaled_float", "scaling_factor": 100},
            "is_new": {"type": "boolean"},
            "listed_at": {"type": "date"},
            "seller": {"properties": {"name": {"type": "keyword"}}},
            "note": {"type": "keyword", "index": false, "doc_values": false},
            "title": {"type": "text", "copy_to": "text", "fields": {"raw": {"type": "keyword"}}},
            "description": {"type": "text", "analyzer": "english", "copy_to": "text"},
            "text": {"type": "text"},
            "l2_vector": define_vector("l2"),
            "cosine_vector": define_vector("cosinesimil"),
            "product_vector": define_vector("innerproduct"),
        }},
    })
}

pub fn get_grid_definition() -> Value {
    json!({
        "settings": {"number_of_shards": 1},
        "mappings": {"properties": {"point": {"type": "knn_vector", "dimension": 2}}},
    })
}

pub fn get_grid_point(id: usize) -> Value {
    json!([id % 64, id / 64])
}

fn create_product(id: usize, stage: Stage) -> Value {
    let seed = id + stage as usize;
    // Distinct directions and equal lengths make each vector its own nearest neighbor in every space.
    let angle = (id * STAGES.len() + stage as usize) as f64 / 210.0;
    let vector = [angle.cos(), angle.sin()].map(|component| (component * 1e6).round() / 1e4);
    json!({
        "category": (["shoes", "lamps", "books"][seed % 3]),
        "tags": [format!("tag-{}", seed % 5), format!("tag-{}", seed % 7)],
        "price": seed * 37 % 500,
        "serial": (seed as i64 - 100) << 40,
        "weight": seed as f64 / 8.0,
        "rating": seed as f64 / 4.0 - 10.0,
        "discount": (seed % 4) as f64 / 4.0,
        "is_new": seed.is_multiple_of(2),
        "listed_at": format!("2026-01-{:02}", 1 + seed % 28),
        "seller": {"name": format!("seller-{}", seed % 6)},
        "note": format!("{stage:?}"),
        "title": format!("{} {} café {id}", ["red", "blue"][seed % 2], ["lamp", "chair", "table"][seed % 3]),
        "description": format!("This item was {} by its seller and ships in two days", ["repaired", "cleaned"][seed / 2 % 2]),
        "unmapped": {"values": [id, null]},
        "l2_vector": vector,
        "cosine_vector": vector,
        "product_vector": vector,
    })
}

/// Returns the bulk of `stage`. After the first, each one creates rows, and replaces, patches and deletes older ones.
pub fn list_writes(stage: Stage) -> Vec<(usize, Write)> {
    let index_product = |id| (id, Write::Index(create_product(id, stage)));
    if stage == Stage::Base {
        return (0..220).map(index_product).collect();
    }
    let stage_index = stage as usize;
    let select_ids = |first_id: usize| (first_id + stage_index..200).step_by(50);
    let patches = [
        json!({"price": stage_index}),
        json!({"description": format!("repaired {stage:?}")}),
    ];
    let mut writes: Vec<_> = (210 + stage_index * 10..220 + stage_index * 10)
        .map(index_product)
        .collect();
    writes.extend(select_ids(0).map(index_product));
    writes.extend(select_ids(10).map(|id| (id, Write::Update(patches[0].clone()))));
    writes.extend(select_ids(20).map(|id| (id, Write::Update(patches[1].clone()))));
    writes.extend(select_ids(30).map(|id| (id, Write::Delete)));
    writes
}

/// Returns the content of `products` after recovery.
pub fn get_expected_documents() -> Documents {
    let mut documents = Documents::new();
    for (id, write) in STAGES
        .into_iter()
        .filter(|stage| *stage != Stage::HalfLogged)
        .flat_map(list_writes)
    {
        let id = id.to_string();
        match write {
            Write::Index(source) => drop(documents.insert(id, source)),
            Write::Update(patch) => {
                let source = documents
                    .get_mut(&id)
                    .and_then(Value::as_object_mut)
                    .unwrap();
                source.extend(patch.as_object().unwrap().clone());
            }
            Write::Delete => drop(documents.remove(&id)),
        }
    }
    documents
}
