//! Seeded request bodies with the sizes and the mix of the reference workload.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::service::Index;
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;

pub const BULK_ITEM_COUNT: usize = 100;
const BODY_COUNT: usize = 50;

const DEFINITION: &str = r#"{"settings":{"number_of_shards":4},"mappings":{"properties":{
    "brand":{"type":"keyword"},"category":{"type":"keyword"},"change_note":{"type":"keyword","index":false,"doc_values":false},
    "description":{"type":"text","index":false,"copy_to":"text"},"embedding":{"type":"knn_vector","dimension":128},
    "price":{"type":"integer"},"seller_id":{"type":"keyword"},"stock":{"type":"integer"},"text":{"type":"text"},
    "title":{"type":"text","index":false,"copy_to":"text"},"updated_at":{"type":"date"}}}}"#;

pub struct Workload {
    pub index: Index,
    /// Vector components have up to 17 digits, as Python prints them, instead of 4 decimals.
    pub has_long_components: bool,
    pub random: StdRng,
}

impl Workload {
    pub fn new() -> Self {
        let definition =
            Arc::new(parse_index_definition("listings", DEFINITION.as_bytes()).unwrap());
        Self {
            index: Index { id: 1, definition },
            has_long_components: false,
            random: StdRng::seed_from_u64(1),
        }
    }

    fn create_words(&mut self, counts: Range<usize>) -> String {
        let words = (0..self.random.random_range(counts))
            .map(|_| Alphanumeric.sample_string(&mut self.random, 6));
        words.collect::<Vec<_>>().join(" ")
    }

    fn create_vector(&mut self) -> String {
        let components = (0..128).map(|_| match self.random.random_range(-2.0_f32..2.0) {
            component if self.has_long_components => f64::from(component / 10.0).to_string(),
            component => format!("{component:.4}"),
        });
        format!("[{}]", components.collect::<Vec<_>>().join(","))
    }

    fn create_offer(&mut self) -> String {
        let price = self.random.random_range(100..100_000);
        let stock = self.random.random_range(0..500);
        format!(
            r#""price":{price},"stock":{stock},"change_note":"{}""#,
            Alphanumeric.sample_string(&mut self.random, 250)
        )
    }

    /// Draws each item's percentile of the write mix from `percentiles`.
    pub fn create_bulks(&mut self, percentiles: Range<u32>) -> Vec<Bytes> {
        let mut create_item = || {
            let metadata = format!(
                r#"{{"_id":"listing-{}"}}"#,
                self.random.random_range(0..60_000_000)
            );
            let (action, source) = match self.random.random_range(percentiles.clone()) {
                0..70 => (
                    "update",
                    format!(r#"{{"doc":{{{}}}}}"#, self.create_offer()),
                ),
                70..92 => {
                    let description = self.create_words(20..51);
                    let note = self.create_words(3..4);
                    (
                        "update",
                        format!(
                            r#"{{"doc":{{"description":"{description}","change_note":"{note}"}}}}"#
                        ),
                    )
                }
                92..97 => {
                    let keywords = r#""category":"category-17","brand":"brand-1234","seller_id":"seller-12345""#;
                    let title = self.create_words(5..12);
                    let description = self.create_words(20..51);
                    let texts = format!(r#""title":"{title}","description":"{description}""#);
                    let offer = self.create_offer();
                    let vector = self.create_vector();
                    (
                        "index",
                        format!(
                            r#"{{{keywords},"updated_at":1767225600000,{offer},{texts},"embedding":{vector}}}"#
                        ),
                    )
                }
                _ => return format!("{{\"delete\":{metadata}}}\n"),
            };
            format!("{{\"{action}\":{metadata}}}\n{source}\n")
        };
        (0..BODY_COUNT)
            .map(|_| {
                (0..BULK_ITEM_COUNT)
                    .map(|_| create_item())
                    .collect::<String>()
                    .into()
            })
            .collect()
    }

    pub fn create_patches(&mut self) -> Vec<Bytes> {
        (0..BODY_COUNT)
            .map(|_| format!(r#"{{"doc":{{{}}}}}"#, self.create_offer()).into())
            .collect()
    }

    pub fn create_searches(&mut self) -> [(&'static str, Vec<Bytes>); 3] {
        const OPTIONS: &str =
            r#""size":20,"track_total_hits":false,"_source":{"excludes":["embedding"]}"#;
        const IN_STOCK: &str = r#"{"range":{"stock":{"gte":1}}}"#;
        let mut create_query = |name| match name {
            "filter" => format!(
                r#"{{"bool":{{"filter":[{{"term":{{"category":"category-17"}}}},{{"range":{{"price":{{"gte":{},"lte":90000}}}}}},
                {IN_STOCK}]}}}},"sort":[{{"price":"asc"}}]"#,
                self.random.random_range(0..50_000)
            ),
            "keyword" => format!(
                r#"{{"bool":{{"must":[{{"match":{{"text":{{"query":"{}","operator":"and"}}}}}}],"filter":[{IN_STOCK}]}}}}"#,
                self.create_words(1..4)
            ),
            _ => {
                format!(
                    r#"{{"knn":{{"embedding":{{"k":10,"vector":{},"filter":{IN_STOCK}}}}}}}"#,
                    self.create_vector()
                )
            }
        };
        ["filter", "keyword", "knn"].map(|name| {
            (
                name,
                (0..BODY_COUNT)
                    .map(|_| format!(r#"{{{OPTIONS},"query":{}}}"#, create_query(name)).into())
                    .collect(),
            )
        })
    }
}
