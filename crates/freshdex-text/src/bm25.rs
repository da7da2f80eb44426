//! BM25 with the parameters, one-byte norms and floating-point operations of Lucene's `BM25Similarity`.

pub(crate) const K1: f32 = 1.2;
pub(crate) const B: f32 = 0.75;

/// Lengths below this value have a norm of their own. Above it, a norm keeps 4 significant bits.
const EXACT_LENGTH_COUNT: u32 = 24;

/// The statistics of a text field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FieldStatistics {
    /// The number of entries with at least one token.
    pub document_count: u64,
    /// The number of tokens in all entries.
    pub token_count: u64,
}

impl FieldStatistics {
    /// Returns the mean number of tokens per document, or 1 if there is no document.
    pub(crate) fn compute_average_length(self) -> f32 {
        if self.document_count == 0 {
            1.0
        } else {
            (self.token_count as f64 / self.document_count as f64) as f32
        }
    }
}

impl std::iter::Sum for FieldStatistics {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |total, part| Self {
            document_count: total.document_count + part.document_count,
            token_count: total.token_count + part.token_count,
        })
    }
}

/// The scoring function for one set of field statistics.
#[derive(Clone, Copy, Debug)]
pub struct Bm25 {
    document_count: u64,
    token_count: u64,
    pub(crate) average_length: f32,
    pub(crate) k1: f32,
    pub(crate) b: f32,
}

impl Bm25 {
    pub fn new(statistics: FieldStatistics) -> Self {
        Self {
            document_count: statistics.document_count,
            token_count: statistics.token_count,
            average_length: statistics.compute_average_length(),
            k1: K1,
            b: B,
        }
    }

    pub fn with_parameters(self, k1: f32, b: f32) -> Self {
        Self { k1, b, ..self }
    }

    pub(crate) fn with_statistics(self, statistics: FieldStatistics) -> Self {
        Self {
            k1: self.k1,
            b: self.b,
            ..Self::new(statistics)
        }
    }

    pub fn get_document_count(&self) -> u64 {
        self.document_count
    }

    pub fn get_token_count(&self) -> u64 {
        self.token_count
    }

    /// Impacts are computed with the default parameters.
    pub(crate) fn has_default_parameters(&self) -> bool {
        (self.k1, self.b) == (K1, B)
    }

    /// Returns the inverse document frequency of a term.
    pub fn compute_weight(&self, document_frequency: u64) -> f32 {
        let document_count = self.document_count as f64;
        let document_frequency = document_frequency as f64;
        (1.0 + (document_count - document_frequency + 0.5) / (document_frequency + 0.5)).ln() as f32
    }

    /// Returns the score of a term or phrase that occurs `frequency` times in an entry of `token_count` tokens.
    pub fn compute_score(&self, weight: f32, frequency: u32, token_count: u32) -> f32 {
        self.compute_score_from_norm(weight, frequency, encode_norm(token_count))
    }

    #[inline]
    pub(crate) fn compute_score_from_norm(&self, weight: f32, frequency: u32, norm: u8) -> f32 {
        self.compute_fractional_score(weight, frequency as f32, norm)
    }

    #[inline]
    pub(crate) fn compute_fractional_score(&self, weight: f32, frequency: f32, norm: u8) -> f32 {
        let Self { k1, b, .. } = *self;
        let norm_inverse =
            1.0 / (k1 * ((1.0 - b) + b * decode_norm(norm) as f32 / self.average_length));
        weight - weight / (1.0 + frequency * norm_inverse)
    }
}

/// Rounds a length down to one of 256 values, as Lucene's `SmallFloat.intToByte4`.
pub(crate) fn encode_norm(token_count: u32) -> u8 {
    let Some(excess) = token_count
        .min(i32::MAX as u32)
        .checked_sub(EXACT_LENGTH_COUNT)
    else {
        return token_count as u8;
    };
    let shift = (u32::BITS - excess.leading_zeros()).saturating_sub(4);
    (EXACT_LENGTH_COUNT + (excess >> shift) + 8 * shift) as u8
}

/// Returns the lowest length that has this norm.
#[inline]
pub(crate) fn decode_norm(norm: u8) -> u32 {
    static LENGTHS: [u32; 256] = {
        let mut lengths = [0; 256];
        let mut norm = 0;
        while norm < 256 {
            lengths[norm as usize] = match u32::checked_sub(norm, EXACT_LENGTH_COUNT) {
                Some(code @ 8..) => EXACT_LENGTH_COUNT + ((code & 7 | 8) << (code / 8 - 1)),
                _ => norm,
            };
            norm += 1;
        }
        lengths
    };
    LENGTHS[usize::from(norm)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn norm_rounds_length_down_like_lucene() {
        for (length, expected) in [
            (0, 0),
            (39, 39),
            (41, 40),
            (57, 56),
            (63, 60),
            (1000, 984),
            (u32::MAX, 2013265944),
        ] {
            assert_eq!(decode_norm(encode_norm(length)), expected);
        }
        assert!((0..=255).all(|norm| encode_norm(decode_norm(norm)) == norm));
    }
}
