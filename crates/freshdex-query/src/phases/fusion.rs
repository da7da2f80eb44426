//! The normalization and combination of the rankings of a `hybrid` query, with the formulas of OpenSearch.

use foldhash::HashMap;
use freshdex_core::phases::{Combination, Fusion, Normalization};

use crate::RankedRow;

/// Distinguishes the worst hit of a ranking from a row that it lacks.
const MIN_NORMALIZED_SCORE: f64 = 0.001;

/// Returns each row of `rankings` once, with its combined score, in the order of its first occurrence.
pub(super) fn fuse_rankings(fusion: &Fusion, rankings: Vec<Vec<RankedRow>>) -> Vec<RankedRow> {
    let ranking_count = rankings.len();
    let mut rows = Vec::new();
    let mut row_indexes = HashMap::default();
    for (ranking_index, hits) in rankings.into_iter().enumerate() {
        let scores = Vec::from_iter(
            hits.iter()
                .map(|hit| f64::from(hit.score.unwrap_or_default())),
        );
        for (hit, score) in hits
            .into_iter()
            .zip(normalize_scores(fusion.normalization, &scores))
        {
            let row_index = *row_indexes
                .entry((hit.shard_id, hit.row_id))
                .or_insert_with(|| {
                    rows.push((hit, vec![0.0; ranking_count]));
                    rows.len() - 1
                });
            rows[row_index].1[ranking_index] = score;
        }
    }
    let score_row = |(row, scores): (_, Vec<_>)| RankedRow {
        score: Some(combine_scores(fusion, &scores) as f32),
        ..row
    };
    rows.into_iter().map(score_row).collect()
}

/// `scores` are in descending order.
fn normalize_scores(normalization: Normalization, scores: &[f64]) -> Vec<f64> {
    let (Some(&highest), Some(&lowest)) = (scores.first(), scores.last()) else {
        return Vec::new();
    };
    let sum_squares = |origin: f64| {
        scores
            .iter()
            .map(|score| (score - origin).powi(2))
            .sum::<f64>()
    };
    let mean = scores.iter().sum::<f64>() / scores.len() as f64;
    let deviation = (sum_squares(mean) / (scores.len() - 1) as f64).sqrt();
    let length = sum_squares(0.0).sqrt().max(f64::MIN_POSITIVE);
    let make_positive = |score| {
        if score > 0.0 {
            score
        } else {
            MIN_NORMALIZED_SCORE
        }
    };
    let normalize_score = |(rank, &score): (u32, &f64)| match normalization {
        Normalization::MinMax if highest == lowest => 1.0,
        Normalization::MinMax => make_positive((score - lowest) / (highest - lowest)),
        Normalization::L2 => score / length,
        // OpenSearch compares the mean as a float. Equal scores all have that mean.
        Normalization::ZScore if score as f32 == mean as f32 => highest,
        Normalization::ZScore => make_positive((score - mean) / deviation),
        Normalization::ReciprocalRank { rank_constant } => f64::from(rank_constant + rank).recip(),
    };
    (1..).zip(scores).map(normalize_score).collect()
}

fn combine_scores(fusion: &Fusion, scores: &[f64]) -> f64 {
    let (mut sum, mut weight_sum) = (0.0, 0.0);
    for (index, &score) in scores.iter().enumerate() {
        let weight = fusion
            .weights
            .get(index)
            .map_or(1.0, |&weight| f64::from(weight));
        let term = match fusion.combination {
            Combination::ArithmeticMean | Combination::Sum => score,
            _ if score == 0.0 => continue,
            Combination::GeometricMean => score.ln(),
            Combination::HarmonicMean => score.recip(),
        };
        sum += weight * term;
        weight_sum += weight;
    }
    match fusion.combination {
        _ if weight_sum == 0.0 => 0.0,
        Combination::Sum => sum,
        Combination::ArithmeticMean => sum / weight_sum,
        Combination::GeometricMean => (sum / weight_sum).exp(),
        Combination::HarmonicMean => weight_sum / sum,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn z_score_of_the_mean_is_the_highest_score() {
        let scores = normalize_scores(Normalization::ZScore, &[6.0, 4.0, 2.0]);
        assert_eq!(scores, [1.0, 6.0, MIN_NORMALIZED_SCORE]);
    }

    #[test]
    fn fused_scores_follow_the_formulas() {
        use {Combination::*, Normalization::*};
        let create_row = |&(row_id, score)| RankedRow {
            shard_id: 0,
            row_id,
            score: Some(score),
            sort_values: Default::default(),
        };
        let rankings = [&[(1, 4.0), (2, 3.0)][..], &[(2, 7.0)], &[]]
            .map(|hits| Vec::from_iter(hits.iter().map(create_row)));
        let weights = &[0.5, 0.25, 0.25][..];
        for (normalization, combination, weights, expected) in [
            (MinMax, ArithmeticMean, weights, [0.5, 0.2505]),
            (L2, ArithmeticMean, &[], [0.8 / 3.0, 1.6 / 3.0]),
            (L2, GeometricMean, &[], [0.8, 0.6f32.sqrt()]),
            (L2, HarmonicMean, &[], [0.8, 0.75]),
            (ZScore, ArithmeticMean, weights, [0.125f32.sqrt(), 1.7505]),
            (ReciprocalRank { rank_constant: 3 }, Sum, &[], [0.25, 0.45]),
        ] {
            let fusion = Fusion {
                normalization,
                combination,
                weights: weights.to_vec(),
            };
            let rows = fuse_rankings(&fusion, rankings.to_vec());
            assert_eq!(rows.len(), 2);
            for (row, expected) in rows.iter().zip(expected) {
                assert!(
                    (row.score.unwrap() - expected).abs() < 1e-6,
                    "{fusion:?} {rows:?}"
                );
            }
        }
    }
}
