//! The bytes that a gateway may have in flight for one index.
//!
//! Invariant: the window is closed only at full pressure, at which waiting writes are refused quickly.

/// The bytes in flight per index without pressure, on a node of up to 8 cores. The limit shrinks with pressure, which delays writes gradually.
pub(crate) const MAX_BYTES_IN_FLIGHT: f32 = (24 << 20) as f32;

/// The pressure of an owner whose cache directory has space only for deletes.
pub(crate) const EXHAUSTED_DISK_PRESSURE: f32 = 1f32.next_down().next_down();

pub(crate) fn compute_window_bytes(pressure: f32) -> usize {
    (MAX_BYTES_IN_FLIGHT * (1.0 - pressure).max(0.0).powi(3)).ceil() as usize
}

/// Returns the pressure that leaves `window_fraction` of the window.
pub(super) fn compute_pressure(window_fraction: f64) -> f32 {
    1.0 - window_fraction.cbrt() as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_is_closed_only_at_full_pressure() {
        let pressures = [0.0, 0.5, 0.9993, 1f32.next_down(), 1.0];
        assert_eq!(
            pressures.map(compute_window_bytes),
            [24 << 20, 3 << 20, 1, 1, 0]
        );
    }
}
