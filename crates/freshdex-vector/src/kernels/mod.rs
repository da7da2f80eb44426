//! SIMD kernels with run-time dispatch to AVX-512, AVX2 or portable code.
//!
//! Invariant: a kernel returns the same bits on every instruction set. Each one fixes its order of additions in
//! terms of 16 lanes and uses no fused multiply-add, so replicas on different processors compute the same scores.

pub mod distance;
pub mod factors;
pub mod matrix;
pub mod register;
pub mod scan;
pub mod select;

use bytemuck::{Pod, Zeroable};
use freshdex_core::prefetch::{CACHE_LINE_BYTES, prefetch_line};

pub const LANE_COUNT: usize = 16;

/// Sixteen `f32` in memory, and the portable [`register::Register`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Lanes(pub [f32; LANE_COUNT]);

impl Lanes {
    pub const ZERO: Self = Self::splat(0.0);

    #[inline(always)]
    pub const fn splat(value: f32) -> Self {
        Self([value; LANE_COUNT])
    }

    #[inline(always)]
    pub fn from_fn(mut compute_lane: impl FnMut(usize) -> f32) -> Self {
        let mut lanes = Self::ZERO;
        for lane in 0..LANE_COUNT {
            lanes.0[lane] = compute_lane(lane);
        }
        lanes
    }
}

pub fn flatten_lanes(lanes: &[Lanes]) -> &[f32] {
    bytemuck::cast_slice(lanes)
}

pub fn flatten_lanes_mut(lanes: &mut [Lanes]) -> &mut [f32] {
    bytemuck::cast_slice_mut(lanes)
}

/// The widest kernels that a processor runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
pub enum InstructionSet {
    Portable,
    Avx2,
    Avx512,
    /// With byte permutes (VBMI) and byte dot products (VNNI).
    Avx512Vbmi,
}

#[inline]
pub fn detect_instruction_set() -> InstructionSet {
    #[cfg(target_arch = "x86_64")]
    let supported = match (
        is_x86_feature_detected!("avx512f"),
        is_x86_feature_detected!("avx2"),
    ) {
        (true, true)
            if is_x86_feature_detected!("avx512bw")
                && is_x86_feature_detected!("avx512vbmi")
                && is_x86_feature_detected!("avx512vnni") =>
        {
            InstructionSet::Avx512Vbmi
        }
        (true, true) => InstructionSet::Avx512,
        (false, true) => InstructionSet::Avx2,
        (_, false) => InstructionSet::Portable,
    };
    #[cfg(not(target_arch = "x86_64"))]
    let supported = InstructionSet::Portable;
    #[cfg(test)]
    let supported = supported.min(testing::INSTRUCTION_SET_LIMIT.get());
    supported
}

/// A function of the tuple `Arguments` that is generic over the register type.
pub trait Kernel<Arguments> {
    type Output;

    fn run<R: register::Register>(arguments: Arguments) -> Self::Output;
}

/// Defines a function whose body is compiled once per instruction set and selected at run time. In the body, `R` is
/// that set's register type. Whatever the body calls with it must be `#[inline(always)]`.
macro_rules! define_kernel {
    ($(#[$attribute:meta])* $visibility:vis fn $name:ident($($argument:ident: $type:ty),* $(,)?) $(-> $output:ty)?
     $body:block) => {
        $(#[$attribute])*
        $visibility fn $name($($argument: $type),*) $(-> $output)? {
            #[inline(always)]
            #[allow(clippy::extra_unused_type_parameters, reason = "flat loops are left to the auto-vectorizer")]
            fn run_generic<R: $crate::kernels::register::Register>($($argument: $type),*) $(-> $output)? $body

            struct Body;

            impl $crate::kernels::Kernel<($($type,)*)> for Body {
                #[allow(unused_parens, reason = "without an output, this is the unit type")]
                type Output = ($($output)?);

                #[inline(always)]
                fn run<R: $crate::kernels::register::Register>(($($argument,)*): ($($type,)*)) -> Self::Output {
                    run_generic::<R>($($argument),*)
                }
            }

            $crate::kernels::register::run_kernel::<Body, _>(($($argument,)*))
        }
    };
}
pub(crate) use define_kernel;

/// Starts loading every cache line of `bytes`.
#[inline(always)]
pub fn prefetch_bytes(bytes: &[u8]) {
    prefetch_slice(bytes);
}

#[inline(always)]
pub fn prefetch_slice<T>(elements: &[T]) {
    let addresses = elements.as_ptr_range();
    let mut address = addresses
        .start
        .cast::<i8>()
        .map_addr(|address| address & !(CACHE_LINE_BYTES - 1));
    while address < addresses.end.cast() {
        prefetch_line(address);
        address = address.wrapping_add(CACHE_LINE_BYTES);
    }
}

#[cfg(test)]
pub mod testing {
    use std::cell::Cell;
    use std::fmt::Debug;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::InstructionSet;

    thread_local! {
        pub static INSTRUCTION_SET_LIMIT: Cell<InstructionSet> = const { Cell::new(InstructionSet::Avx512Vbmi) };
    }

    /// Runs `compute` on each supported instruction set, asserts that the results are equal and returns one.
    pub fn run_on_all_instruction_sets<T: PartialEq + Debug>(compute: impl Fn() -> T) -> T {
        let [portable, avx2, avx512, avx512_vbmi] = [
            InstructionSet::Portable,
            InstructionSet::Avx2,
            InstructionSet::Avx512,
            InstructionSet::Avx512Vbmi,
        ]
        .map(|limit| {
            INSTRUCTION_SET_LIMIT.set(limit);
            compute()
        });
        assert_eq!(portable, avx2);
        assert_eq!(portable, avx512);
        assert_eq!(portable, avx512_vbmi);
        portable
    }

    pub fn generate_values(seed: u64, count: usize) -> Vec<f32> {
        let mut random = StdRng::seed_from_u64(seed);
        (0..count).map(|_| random.random_range(-1.0..1.0)).collect()
    }
}
