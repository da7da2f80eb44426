//! Estimates the fraction of a node's packets that is lost steadily, as opposed to in bursts.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshdex_runtime::Time;

use crate::catalog::NodeId;
use crate::rpc::SegmentCounts;

/// A path's counts cover at least the first period. They extend up to the second to reach [`MIN_SEGMENT_COUNT`].
const MIN_WINDOW: Duration = Duration::from_secs(1);
const MAX_WINDOW: Duration = Duration::from_secs(5);
const MIN_SEGMENT_COUNT: i32 = 50;

/// At most one of this many segments of a sample counts as lost, so that a queue that overflows once counts little.
const SEGMENTS_PER_COUNTED_LOSS: i32 = 14;

/// Fewer losses on all of a node's paths can be chance.
const MIN_LOST_COUNT: i32 = 4;

#[derive(Default)]
pub(super) struct LossEstimator {
    samples: BTreeMap<NodeId, VecDeque<(Time, SegmentCounts)>>,
}

impl LossEstimator {
    /// Adds one sample per peer, and returns the recent counts of each path that is in use.
    pub(super) fn record_samples(
        &mut self,
        now: Time,
        samples: impl IntoIterator<Item = (NodeId, SegmentCounts)>,
    ) -> BTreeMap<NodeId, SegmentCounts> {
        for (peer, counts) in samples {
            if counts != SegmentCounts::default() {
                let path_samples = self.samples.entry(peer).or_default();
                path_samples.push_back((now, counts));
            }
        }
        self.samples.retain(|_, samples| {
            samples.retain(|(time, _)| now < *time + MAX_WINDOW);
            !samples.is_empty()
        });
        let paths = self.samples.iter();
        paths
            .map(|(peer, samples)| (*peer, sum_recent_samples(now, samples)))
            .collect()
    }
}

fn sum_recent_samples(now: Time, samples: &VecDeque<(Time, SegmentCounts)>) -> SegmentCounts {
    let mut total = SegmentCounts::default();
    // The reported duplicates whose retransmission is in an earlier sample.
    let mut duplicate_count = 0;
    for (time, counts) in samples.iter().rev() {
        if now >= *time + MIN_WINDOW && total.sent_count >= MIN_SEGMENT_COUNT {
            break;
        }
        let lost_count = counts.lost_count - duplicate_count;
        duplicate_count = (-lost_count).max(0);
        total.sent_count += counts.sent_count;
        total.lost_count += lost_count.clamp(0, counts.sent_count / SEGMENTS_PER_COUNTED_LOSS + 1);
    }
    total
}

/// Returns the loss ratio of a node's `paths` in one direction. The loss of the worst one may be the peer's, so it counts
/// only with the ratio of the second worst.
pub(super) fn get_shared_loss_ratio(paths: impl Iterator<Item = SegmentCounts>) -> f32 {
    let get_ratio =
        |counts: &SegmentCounts| counts.lost_count as f32 / counts.sent_count.max(1) as f32;
    let mut paths: Vec<_> = paths.collect();
    paths.sort_unstable_by(|left, right| get_ratio(left).total_cmp(&get_ratio(right)));
    let worst = paths.pop().unwrap_or_default();
    let shared: SegmentCounts = paths.iter().copied().sum();
    if shared.lost_count < MIN_LOST_COUNT {
        return 0.0;
    }
    let worst_sent_count = worst.sent_count.min(shared.sent_count) as f32;
    let worst_lost_count =
        (worst_sent_count * paths.last().map_or(0.0, get_ratio)).min(shared.lost_count as f32);
    (shared.lost_count as f32 + worst_lost_count)
        / (shared.sent_count.max(1) as f32 + worst_sent_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 1,000 segments to each of three peers every 100 ms, and returns the loss ratio after 3 s.
    fn estimate_loss_ratio(count_losses: fn(u32, u64) -> i32) -> f32 {
        let mut estimator = LossEstimator::default();
        let mut paths = BTreeMap::new();
        for step in 0..30 {
            let create_sample = |peer| SegmentCounts {
                sent_count: 1000,
                lost_count: count_losses(step, peer),
            };
            let samples = (0..3).map(|peer| (NodeId(peer), create_sample(peer)));
            paths = estimator.record_samples(Duration::from_millis(100) * step, samples);
        }
        get_shared_loss_ratio(paths.values().copied())
    }

    #[test]
    fn steady_loss_counts_unless_it_is_on_one_path() {
        assert_eq!(estimate_loss_ratio(|_, _| 50), 0.05);
        assert_eq!(
            estimate_loss_ratio(|_, peer| 50 * i32::from(peer == 1)),
            0.0
        );
        assert_eq!(
            estimate_loss_ratio(|step, _| 50 * i32::from(step < 20)),
            0.0
        );
    }

    #[test]
    fn bursts_and_spurious_retransmissions_count_little() {
        assert!(estimate_loss_ratio(|step, _| 900 * i32::from(step % 10 == 5)) < 0.01);
        assert_eq!(
            estimate_loss_ratio(|step, _| [50, -50][step as usize % 2]),
            0.0
        );
    }
}
