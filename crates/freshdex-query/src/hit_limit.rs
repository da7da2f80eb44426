//! How many hits a shard is asked for at first.
//!
//! Keys are spread by hash, so a shard's number of final hits is binomial. The result stays exact, because a shard that
//! may have more is searched again ([`list_incomplete_shards`](crate::list_incomplete_shards)).

use freshdex_core::search::SearchRequest;

use crate::{QueryClass, classify_request};

/// The tolerated probability that any shard of a search has to be searched again.
const MAX_REPETITION_PROBABILITY: f64 = 0.02;

/// Outcomes are ignored below this multiple of the probability of the mean.
const MIN_RELATIVE_PROBABILITY: f64 = 1e-7;

/// Returns the `hit_limit` for each of `shard_count` shards.
pub fn choose_hit_limit(request: &SearchRequest, shard_count: u32) -> u32 {
    let window_size = request.get_window_size();
    // Such a search reads every match, so fewer hits save nothing and a repetition doubles its time.
    let is_exhaustive =
        !request.aggregations.is_empty() || classify_request(request) == QueryClass::ExactVector;
    // Many shards can have the same groups.
    if is_exhaustive || shard_count == 1 || request.collapse_field.is_some() {
        return window_size;
    }
    let share = f64::from(shard_count).recip();
    find_improbable_count(window_size, share, MAX_REPETITION_PROBABILITY * share).min(window_size)
}

/// Returns the lowest number of successes that `trial_count` trials, each with the probability `share`, reach with at most
/// `max_probability`.
fn find_improbable_count(trial_count: u32, share: f64, max_probability: f64) -> u32 {
    let odds = share / (1.0 - share);
    // The probability of `count + 1` successes divided by that of `count`.
    let compute_ratio = |count: u32| odds * f64::from(trial_count - count) / f64::from(count + 1);
    let mean_count = (f64::from(trial_count) * share) as u32;

    let mut total_weight = 1.0;
    let mut weight = 1.0;
    let mut count = mean_count;
    while count > 0 && weight > MIN_RELATIVE_PROBABILITY {
        count -= 1;
        weight /= compute_ratio(count);
        total_weight += weight;
    }
    weight = 1.0;
    count = mean_count;
    while count < trial_count && weight > MIN_RELATIVE_PROBABILITY {
        weight *= compute_ratio(count);
        count += 1;
        total_weight += weight;
    }

    let mut tail_weight = weight;
    while tail_weight <= max_probability * total_weight {
        count -= 1;
        weight /= compute_ratio(count);
        tail_weight += weight;
    }
    count + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn improbable_count_is_the_binomial_quantile() {
        // Ten fair trials reach 8, 9 and 10 successes in 56, 11 and 1 of 1,024 cases.
        for (case_count, expected) in [(56.5, 8), (55.5, 9), (11.5, 9), (10.5, 10), (0.5, 11)] {
            assert_eq!(
                find_improbable_count(10, 0.5, case_count / 1024.0),
                expected
            );
        }
        // Two standard deviations of 50.
        assert_eq!(find_improbable_count(10_000, 0.5, 0.0228), 5101);
        assert_eq!(find_improbable_count(0, 0.5, 0.01), 1);
    }
}
