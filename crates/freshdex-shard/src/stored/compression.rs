//! FSST compression of payloads. Each payload decodes by itself, so a lookup reads no neighbor.
//!
//! A file has one symbol table, and inherits it from its family for as long as it compresses nearly as well as a new
//! one. A merge therefore usually copies encoded payloads. The measurements are in `journal/footprint.md`.

use std::mem::MaybeUninit;
use std::sync::Arc;

use bumpalo::Bump;
use fsst::{Compressor, Decompressor, Symbol};

const SYMBOL_COUNT: usize = 255;
/// With this much spare output capacity, the decoder stays in its unrolled loop until the input ends.
const DECODER_SLACK_BYTES: usize = 64;
/// A smaller sample does not repay the table's size and the milliseconds of training.
const MIN_SAMPLE_BYTES: usize = 16 << 10;
/// A table that leaves a larger fraction of the bytes does not repay its CPU time.
const MAX_COMPRESSED_FRACTION: f64 = 0.85;
/// The inherited table is replaced if its output is larger than a new table's by this factor.
const RETRAINING_FACTOR: f64 = 1.08;

#[derive(PartialEq)]
pub struct SymbolTable {
    symbols: [Symbol; SYMBOL_COUNT],
    /// 0 for the unused codes, which come last.
    lengths: [u8; SYMBOL_COUNT],
}

impl SymbolTable {
    fn from_symbols(used_symbols: impl Iterator<Item = (Symbol, u8)>) -> Self {
        let mut table = Self {
            symbols: [Symbol::ZERO; SYMBOL_COUNT],
            lengths: [0; SYMBOL_COUNT],
        };
        (used_symbols.enumerate())
            .for_each(|(code, symbol)| (table.symbols[code], table.lengths[code]) = symbol);
        table
    }

    fn list_symbols(&self) -> impl Iterator<Item = (Symbol, u8)> {
        self.symbols
            .into_iter()
            .zip(self.lengths)
            .take_while(|&(_, length)| length > 0)
    }

    /// Returns `None` if `bytes` are not from [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (records @ [_, ..], []) = bytes.as_chunks::<9>() else {
            return None;
        };
        let symbols = records
            .iter()
            .map(|[symbol @ .., length]| (Symbol::from_slice(symbol), *length));
        let is_valid = records.len() <= SYMBOL_COUNT
            && symbols.clone().all(|(_, length)| (1..=8).contains(&length));
        is_valid.then(|| Self::from_symbols(symbols))
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let encode_symbol = |(symbol, length): (Symbol, u8)| {
            symbol.to_u64().to_le_bytes().into_iter().chain([length])
        };
        self.list_symbols().flat_map(encode_symbol).collect()
    }

    /// Returns the length of the result of [`Self::decode_payload`].
    pub fn measure_payload(encoded: &[u8]) -> usize {
        match postcard::take_from_bytes::<usize>(encoded).unwrap_or_default() {
            (0, payload) => payload.len(),
            (length, _) => length,
        }
    }

    /// Decodes the output of [`PayloadEncoder::encode_payload`], allocating from `arena`.
    #[inline]
    pub fn decode_payload<'a>(&self, encoded: &'a [u8], arena: &'a Bump) -> &'a [u8] {
        let (length, codes) = postcard::take_from_bytes::<usize>(encoded).unwrap_or_default();
        if length == 0 {
            return codes;
        }
        let capacity = length.min(size_of::<Symbol>() * codes.len()) + DECODER_SLACK_BYTES;
        let output = arena.alloc_slice_fill_copy(capacity, MaybeUninit::uninit());
        let length = Decompressor::new(&self.symbols, &self.lengths).decompress_into(codes, output);
        // SAFETY: `decompress_into` has initialized the first `length` bytes.
        unsafe { output[..length].assume_init_ref() }
    }
}

pub struct PayloadEncoder {
    table: Arc<SymbolTable>,
    compressor: Compressor,
    buffer: Vec<u8>,
}

impl PayloadEncoder {
    /// Returns the encoder for payloads like `sample`, or `None` if they should stay uncompressed.
    pub fn choose_encoder(
        sample: &[&[u8]],
        inherited_table: Option<&Arc<SymbolTable>>,
    ) -> Option<Self> {
        let inherited = inherited_table.map(|table| {
            let (symbols, lengths): (Vec<_>, Vec<_>) = table.list_symbols().unzip();
            Self {
                table: table.clone(),
                compressor: Compressor::rebuild_from(symbols, lengths),
                buffer: Vec::new(),
            }
        });
        if sample.iter().map(|payload| payload.len()).sum::<usize>() < MIN_SAMPLE_BYTES {
            return inherited;
        }
        // Scoring the new table on its own training data would always favor it.
        let compressor = Compressor::train(&sample.iter().copied().step_by(2).collect());
        let test_sample = sample.iter().skip(1).step_by(2);
        let symbols = compressor
            .symbol_table()
            .iter()
            .copied()
            .zip(compressor.symbol_lengths().iter().copied());
        let trained = Self {
            table: Arc::new(SymbolTable::from_symbols(symbols)),
            compressor,
            buffer: Vec::new(),
        };
        let test_bytes: usize = test_sample.clone().map(|payload| payload.len()).sum();
        let score_encoder = |mut encoder: Self, factor: f64| {
            let encoded_bytes: usize = test_sample
                .clone()
                .map(|payload| encoder.encode_payload(payload).len())
                .sum();
            (encoded_bytes as f64 * factor, encoder)
        };
        let candidates = inherited
            .map(|encoder| score_encoder(encoder, 1.0 / RETRAINING_FACTOR))
            .into_iter();
        let (score, encoder) = candidates
            .chain([score_encoder(trained, 1.0)])
            .min_by(|left, right| left.0.total_cmp(&right.0))?;
        (score < test_bytes as f64 * MAX_COMPRESSED_FRACTION).then_some(encoder)
    }

    pub fn get_table(&self) -> &Arc<SymbolTable> {
        &self.table
    }

    /// Returns the length of `payload` as a varint and its codes, or 0 and `payload` itself if that is shorter.
    #[inline]
    pub fn encode_payload(&mut self, payload: &[u8]) -> &[u8] {
        let buffer = &mut self.buffer;
        buffer.clear();
        postcard::to_io(&payload.len(), &mut *buffer).expect("a write to memory succeeds");
        buffer.reserve(2 * payload.len() + 2);
        // SAFETY: the spare capacity holds the worst case of two bytes per input byte, and `compress_into` returns
        // the number of bytes that it has initialized.
        unsafe {
            let code_count = self
                .compressor
                .compress_into(payload, buffer.spare_capacity_mut());
            buffer.set_len(buffer.len() + code_count);
        }
        if buffer.len() > payload.len() {
            buffer.clear();
            buffer.push(0);
            buffer.extend_from_slice(payload);
        }
        buffer
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn generate_payloads(words: &[&[u8]], seed: u64) -> Vec<Vec<u8>> {
        let mut random = SmallRng::seed_from_u64(seed);
        (0..400)
            .map(|index| {
                (0..index % 200)
                    .flat_map(|_| words.choose(&mut random).unwrap().to_vec())
                    .collect()
            })
            .collect()
    }

    fn choose_encoder(
        payloads: &[Vec<u8>],
        inherited: Option<&PayloadEncoder>,
    ) -> Option<PayloadEncoder> {
        let sample: Vec<_> = payloads.iter().map(Vec::as_slice).collect();
        PayloadEncoder::choose_encoder(&sample, inherited.map(PayloadEncoder::get_table))
    }

    const WORDS: [&[u8]; 5] = [b"red ", b"lamp ", b"\0", b"a\0\0", b"\xff\xffchair"];

    #[test]
    fn payloads_round_trip_through_stored_and_inherited_tables() {
        let payloads = generate_payloads(&WORDS, 1);
        let trained = choose_encoder(&payloads, None).unwrap();
        let table = SymbolTable::from_bytes(&trained.get_table().to_bytes()).unwrap();
        let inherited = choose_encoder(&[], Some(&trained)).unwrap();
        let unseen_payloads = generate_payloads(&[b"a", b"\0", b"\x01\xff", b"red ", b"Z"], 2);
        for mut encoder in [trained, inherited] {
            for payload in payloads.iter().chain(&unseen_payloads) {
                let encoded = encoder.encode_payload(payload);
                assert!(encoded.len() <= payload.len() + 1);
                assert_eq!(table.decode_payload(encoded, &Bump::new()), payload);
            }
        }
    }

    #[test]
    fn table_is_inherited_until_the_content_changes() {
        let first = choose_encoder(&generate_payloads(&WORDS, 1), None).unwrap();
        let is_inherited = |words| {
            choose_encoder(&generate_payloads(words, 2), Some(&first))
                .unwrap()
                .table
                == first.table
        };
        assert!(is_inherited(&WORDS));
        assert!(!is_inherited(&[b"other ", b"words "]));
    }

    #[test]
    fn random_payloads_stay_uncompressed() {
        let bytes: Vec<u8> = (b'0'..=b'z').collect();
        assert!(
            choose_encoder(
                &generate_payloads(&bytes.chunks(1).collect::<Vec<_>>(), 1),
                None
            )
            .is_none()
        );
    }
}
