//! The vocabulary. A word is its rank, spelled as lowercase syllables that every analyzer keeps as one token.

use rand::Rng;
use rand_distr::weighted::WeightedAliasIndex;

use super::catalog::mix_bits;

const VOCABULARY_SIZE: u32 = 200_000;
const TOPIC_SIZE: u32 = 1_000;
/// Searches omit the words below this rank.
pub const COMMON_WORD_COUNT: u32 = 50;

/// Returns a constant-time sampler of `0..size` with Zipf exponent 1.
pub(super) fn build_zipf_sampler(size: u32) -> WeightedAliasIndex<u64> {
    WeightedAliasIndex::new((1..=u64::from(size)).map(|rank| (1 << 32) / rank).collect())
        .expect("weights are valid")
}

pub(super) struct Vocabulary {
    general_ranks: WeightedAliasIndex<u64>,
    topic_ranks: WeightedAliasIndex<u64>,
}

impl Vocabulary {
    pub fn new() -> Self {
        Self {
            general_ranks: build_zipf_sampler(VOCABULARY_SIZE),
            topic_ranks: build_zipf_sampler(TOPIC_SIZE),
        }
    }

    /// Samples the whole vocabulary or the topic of `category`, with equal probability.
    pub fn sample_word(&self, category: i64, rng: &mut impl Rng) -> u32 {
        if rng.random() {
            return rng.sample(&self.general_ranks) as u32;
        }
        let topic_hash = mix_bits((category as u64) << 32 | rng.sample(&self.topic_ranks) as u64);
        COMMON_WORD_COUNT + (topic_hash % u64::from(VOCABULARY_SIZE - COMMON_WORD_COUNT)) as u32
    }
}

/// Appends `words`, separated by spaces. The 10,000 commonest have 4 letters, the others 6.
pub fn append_words(output: &mut String, words: impl IntoIterator<Item = u32>) {
    for (index, word) in words.into_iter().enumerate() {
        if index > 0 {
            output.push(' ');
        }
        let digits = [word % 100, word / 100 % 100, word / 10_000];
        for &digit in &digits[..if word < 10_000 { 2 } else { 3 }] {
            output.push(char::from(
                b"bcdfghjklmnpqrstvwxz"[digit as usize / 5] & 0x7f,
            ));
            output.push(char::from(b"aeiou"[digit as usize % 5] & 0x7f));
        }
    }
}

/// Returns `words`, separated by spaces.
pub fn format_words(words: impl IntoIterator<Item = u32>) -> String {
    let mut text = String::with_capacity(256);
    append_words(&mut text, words);
    text
}
