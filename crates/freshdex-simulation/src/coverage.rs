//! Counts the faults that took effect, so that a kind that never does fails the simulation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use strum::VariantArray;

use crate::faults::FaultKind;

/// In this many random seeds, every kind of fault must take effect.
pub const COVERAGE_SEED_COUNT: u64 = 256;

/// Tells whether one injected fault has changed a process, a message, a request or an object. Clones share the flag.
#[derive(Clone, Default)]
pub(crate) struct FaultEffect(Arc<AtomicBool>);

impl FaultEffect {
    pub(crate) fn record_effect(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Per kind, the number of faults that took effect.
#[derive(Debug, Default, PartialEq)]
pub struct FaultCounts(BTreeMap<FaultKind, u64>);

impl FaultCounts {
    pub(crate) fn add_fault(&mut self, kind: FaultKind, effect: &FaultEffect) {
        if effect.0.load(Ordering::Relaxed) {
            *self.0.entry(kind).or_default() += 1;
        }
    }

    pub fn add_counts(&mut self, other: &Self) {
        for (kind, count) in &other.0 {
            *self.0.entry(*kind).or_default() += count;
        }
    }

    /// Fails unless a fault of every kind took effect.
    pub fn check_coverage(&self) -> Result<()> {
        let missing_kinds: Vec<_> = FaultKind::VARIANTS
            .iter()
            .filter(|kind| !self.0.contains_key(kind))
            .collect();
        ensure!(
            missing_kinds.is_empty(),
            "coverage: no fault of the kinds {missing_kinds:?} took effect"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coverage_fails_until_injected_fault_takes_effect() {
        let mut counts = FaultCounts::default();
        let recorded = FaultEffect::default();
        recorded.record_effect();
        for &kind in FaultKind::VARIANTS {
            match kind {
                FaultKind::Partition => counts.add_fault(kind, &FaultEffect::default()),
                _ => counts.add_fault(kind, &recorded),
            }
        }
        let message = counts.check_coverage().unwrap_err().to_string();
        assert!(message.contains("[Partition]"), "{message}");
        counts.add_fault(FaultKind::Partition, &recorded);
        counts.check_coverage().unwrap();
    }
}
