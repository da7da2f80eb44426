//! Generates the encoded operations of the reference write mix, without going through JSON.

use clap::ValueEnum;
use freshdex_core::IndexDefinition;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::{
    Condition, MemberName, MembersEncoder, OperationKind, SourceValue, encode_operation,
};
use rand::prelude::*;
use rand_distr::{StandardNormal, Zipf};
use serde_json::json;

const DIMENSION: usize = 128;
const VOCABULARY_SIZE: usize = 200_000;
const CATEGORY_COUNT: usize = 2000;
const POOL_SIZE: usize = 1 << 18;
/// The lengths of `change_note` in the load generator: in a price patch, and in other writes.
const LONG_NOTE_BYTES: usize = 249;
const SHORT_NOTE_BYTES: usize = 43;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Mix {
    /// 70% price patches, 22% description patches, 5% full upserts and 3% deletes.
    Reference,
    Price,
    Description,
}

pub fn create_definition(sort_fields: &[String], is_note_mapped: bool) -> IndexDefinition {
    let mut body = json!({
        "settings": {"index.sort.field": sort_fields},
        "mappings": {"properties": {
            "category": {"type": "keyword"}, "brand": {"type": "keyword"}, "seller_id": {"type": "keyword"},
            "price": {"type": "integer"}, "stock": {"type": "integer"}, "updated_at": {"type": "date"},
            "title": {"type": "text", "index": false, "copy_to": "content"},
            "description": {"type": "text", "index": false, "copy_to": "content"},
            "content": {"type": "text"},
            "embedding": {"type": "knn_vector", "dimension": DIMENSION},
        }},
    });
    if is_note_mapped {
        body["mappings"]["properties"]["change_note"] =
            json!({"type": "keyword", "index": false, "doc_values": false});
    }
    parse_index_definition("listings", body.to_string().as_bytes()).expect("the mapping is valid")
}

/// Spells a rank as the load generator does: the 10,000 commonest words have two syllables, the others three.
fn spell_word(rank: usize) -> String {
    let digits = [rank % 100, rank / 100 % 100, rank / 10_000]
        .into_iter()
        .take(if rank < 10_000 { 2 } else { 3 });
    digits
        .flat_map(|digit| [b"bcdfghjklmnpqrstvwxz"[digit / 5], b"aeiou"[digit % 5]])
        .map(char::from)
        .collect()
}

pub struct Workload {
    definition: IndexDefinition,
    random: SmallRng,
    row_count: u64,
    key_ranks: Zipf<f64>,
    category_ranks: Zipf<f64>,
    words: Vec<String>,
    /// Samples of the word distribution; drawing from them is much cheaper than from the distribution.
    word_pool: Vec<u32>,
    note_pool: String,
    component_pool: Vec<f32>,
    deleted_keys: Vec<u64>,
    clock_millis: i64,
    /// The length of an unmapped member of each full row, if it is not 0.
    pub padding_bytes: usize,
}

impl Workload {
    pub fn new(definition: IndexDefinition, row_count: u64, scale_down: u64, seed: u64) -> Self {
        let word_count = VOCABULARY_SIZE / scale_down as usize;
        let mut random = SmallRng::seed_from_u64(seed);
        let create_zipf =
            |count: f64, exponent| Zipf::new(count, exponent).expect("the count is positive");
        let word_ranks = create_zipf(word_count as f64, 1.0);
        Self {
            definition,
            row_count,
            key_ranks: create_zipf(row_count as f64, 0.99),
            category_ranks: create_zipf(CATEGORY_COUNT as f64, 1.0),
            words: (0..word_count).map(spell_word).collect(),
            word_pool: (0..4 * POOL_SIZE)
                .map(|_| word_ranks.sample(&mut random) as u32 - 1)
                .collect(),
            note_pool: (0..POOL_SIZE)
                .map(|_| random.random_range('0'..='z'))
                .collect(),
            component_pool: (0..POOL_SIZE)
                .map(|_| random.sample(StandardNormal))
                .collect(),
            deleted_keys: Vec::new(),
            padding_bytes: 0,
            clock_millis: 1_800_000_000_000,
            random,
        }
    }

    pub fn choose_key(&mut self) -> u64 {
        match self.random.random() {
            true => {
                (self.key_ranks.sample(&mut self.random) as u64).wrapping_mul(2_654_435_761)
                    % self.row_count
            }
            false => self.random.random_range(0..self.row_count),
        }
    }

    /// Returns the category of a key, which never changes.
    pub fn get_category(&self, key: u64) -> usize {
        self.category_ranks
            .sample(&mut SmallRng::seed_from_u64(key)) as usize
    }

    fn push_member(&self, members: &mut MembersEncoder<'_>, name: &str, value: SourceValue<'_>) {
        let member_id = self.definition.schema.find_member(name);
        let name = member_id.map_or(MemberName::Unmapped(name), MemberName::Mapped);
        members.push_member(name, value);
    }

    fn push_text(
        &mut self,
        members: &mut MembersEncoder<'_>,
        name: &str,
        key: u64,
        word_counts: std::ops::Range<usize>,
    ) {
        let topic = self.get_category(key);
        let mut text = String::with_capacity(512);
        for _ in 0..self.random.random_range(word_counts) {
            let rank = self.word_pool[self.random.random_range(0..self.word_pool.len())] as usize;
            let word = if self.random.random() {
                rank
            } else {
                (topic * 7919 + rank % 1000 * 199) % self.words.len()
            };
            text.extend([&self.words[word], " "]);
        }
        self.push_member(members, name, SourceValue::String(text.trim_end()));
    }

    fn push_offer(&mut self, members: &mut MembersEncoder<'_>) {
        let price = self.random.random_range(100..100_000);
        let stock = self.random.random_range(0..50);
        self.push_member(members, "price", SourceValue::Integer(price));
        self.push_member(members, "stock", SourceValue::Integer(stock));
    }

    fn push_note(&mut self, members: &mut MembersEncoder<'_>, note_bytes: usize) {
        let offset = self.random.random_range(0..POOL_SIZE - note_bytes);
        self.push_member(
            members,
            "change_note",
            SourceValue::String(&self.note_pool[offset..][..note_bytes]),
        );
    }

    fn push_remaining_members(&mut self, members: &mut MembersEncoder<'_>, key: u64) {
        let category = self.get_category(key);
        self.push_member(
            members,
            "category",
            SourceValue::String(&format!("category-{category}")),
        );
        self.push_member(
            members,
            "brand",
            SourceValue::String(&format!("brand-{}", key * 31 % 20_011)),
        );
        self.push_member(
            members,
            "seller_id",
            SourceValue::String(&format!("seller-{}", key * 17 % 200_003)),
        );
        if self.padding_bytes > 0 {
            self.push_member(
                members,
                "padding",
                SourceValue::String(&self.note_pool[..self.padding_bytes]),
            );
        }
        self.push_text(members, "title", key, 5..12);
        let noise = &self.component_pool[self.random.random_range(0..POOL_SIZE - DIMENSION)..];
        let vector: [f32; DIMENSION] = std::array::from_fn(|index| {
            self.component_pool[category * DIMENSION + index] + noise[index]
        });
        self.push_member(
            members,
            "embedding",
            SourceValue::Vector(bytemuck::cast_slice(&vector)),
        );
    }

    fn encode_write(
        &mut self,
        output: &mut Vec<u8>,
        kind: OperationKind,
        key: u64,
        has_offer: bool,
        has_description: bool,
    ) {
        self.clock_millis += 1;
        let Ok(()) = encode_operation(
            output,
            kind,
            Condition::None,
            &format!("listing-{key}"),
            |members| {
                if kind != OperationKind::Delete {
                    self.push_member(
                        members,
                        "updated_at",
                        SourceValue::Integer(self.clock_millis),
                    );
                }
                if has_offer {
                    self.push_offer(members);
                }
                if has_description {
                    self.push_text(members, "description", key, 20..51);
                }
                if kind != OperationKind::Delete {
                    self.push_note(
                        members,
                        if has_description {
                            SHORT_NOTE_BYTES
                        } else {
                            LONG_NOTE_BYTES
                        },
                    );
                }
                if kind == OperationKind::Index {
                    self.push_remaining_members(members, key);
                }
                Ok::<(), std::convert::Infallible>(())
            },
        );
    }

    pub fn encode_full_row(&mut self, output: &mut Vec<u8>, key: u64) {
        self.encode_write(output, OperationKind::Index, key, true, true);
    }

    pub fn encode_next_write(&mut self, output: &mut Vec<u8>, mix: Mix) {
        let key = self.choose_key();
        match (mix, self.random.random_range(0..100)) {
            (Mix::Price, _) | (Mix::Reference, 0..70) => {
                self.encode_write(output, OperationKind::Update, key, true, false)
            }
            (Mix::Description, _) | (_, 70..92) => {
                self.encode_write(output, OperationKind::Update, key, false, true)
            }
            (_, 92..97) => {
                let key = self.deleted_keys.pop().unwrap_or(key);
                self.encode_full_row(output, key);
            }
            _ => {
                self.deleted_keys.push(key);
                self.encode_write(output, OperationKind::Delete, key, false, false);
            }
        }
    }
}
