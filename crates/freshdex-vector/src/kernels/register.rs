//! Sixteen `f32` lanes on each instruction set.
//!
//! Kernels are written once, against [`Register`]. Leaving that to the auto-vectorizer gave gathers and scalar mask
//! code, and appends that took more than twice as long.

use std::ops::{Add, Mul, Sub};

use super::{LANE_COUNT, Lanes};

/// One 32-bit word per lane, without alignment.
pub type WordLanes = [u8; 4 * LANE_COUNT];

pub const NIBBLES_PER_WORD: usize = 8;

/// One table of 16 integers for each nibble of a word, in two layouts.
#[repr(C, align(64))]
pub struct NibbleTables {
    /// The tables of the low nibbles, then those of the high nibbles.
    bytes: [[[u8; LANE_COUNT]; 4]; 2],
    floats: [Lanes; NIBBLES_PER_WORD],
}

impl NibbleTables {
    #[inline(always)]
    pub fn new(tables: [[u8; LANE_COUNT]; NIBBLES_PER_WORD]) -> Self {
        Self {
            bytes: [0, 1].map(|half| std::array::from_fn(|byte| tables[2 * byte + half])),
            floats: tables.map(|table| Lanes(table.map(f32::from))),
        }
    }
}

/// The body of [`Register::sum_nibble_entries`] without byte permutes. The sums are exact in `f32`.
#[inline(always)]
fn sum_float_entries<R: Register>(tables: &[NibbleTables], words: &[WordLanes]) -> R {
    let mut sums = [R::splat(0.0); 2];
    for (tables, words) in tables.iter().zip(words) {
        let words = bytemuck::cast(*words);
        for index in 0..NIBBLES_PER_WORD {
            sums[index % 2] =
                sums[index % 2] + R::load(tables.floats[index]).look_up(words, 4 * index as u32);
        }
    }
    sums[0] + sums[1]
}

/// Lane-wise operations with equal results in every implementation. A mask has one bit per lane.
pub trait Register: Copy + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> {
    fn load(lanes: Lanes) -> Self;
    fn store(self) -> Lanes;
    fn convert_integers(integers: [i8; LANE_COUNT]) -> Self;
    /// Returns the lanes whose bits are `(word & mask) << shift`.
    fn extract_bits(words: [u32; LANE_COUNT], mask: u32, shift: u32) -> Self;
    /// Returns `other` in lanes where either operand is NaN.
    fn min(self, other: Self) -> Self;
    /// Returns `other` in lanes where either operand is NaN.
    fn max(self, other: Self) -> Self;
    fn compare_at_most(self, other: Self) -> u16;
    /// Returns `self` in the lanes of `mask`, and `other` elsewhere.
    fn select(self, mask: u16, other: Self) -> Self;
    /// Returns for each lane the lane of `self` that bits `shift..shift + 4` of `indexes` name.
    fn look_up(self, indexes: [u32; LANE_COUNT], shift: u32) -> Self;

    /// Returns for each lane the sum of the entries of `tables` that the nibbles of `words` name.
    #[inline(always)]
    fn sum_nibble_entries(tables: &[NibbleTables], words: &[WordLanes]) -> Self {
        sum_float_entries(tables, words)
    }

    #[inline(always)]
    fn splat(value: f32) -> Self {
        Self::load(Lanes::splat(value))
    }

    /// Exchanges each lane `i` with lane `i ^ stride`.
    #[inline(always)]
    fn swap_lanes(self, stride: u32) -> Self {
        self.look_up(std::array::from_fn(|lane| lane as u32 ^ stride), 0)
    }

    #[inline(always)]
    fn reduce_sum(mut self) -> f32 {
        for stride in [8, 4, 2, 1] {
            self = self + self.swap_lanes(stride);
        }
        self.store().0[0]
    }

    #[inline(always)]
    fn reduce_min(mut self) -> f32 {
        for stride in [8, 4, 2, 1] {
            self = self.min(self.swap_lanes(stride));
        }
        self.store().0[0]
    }

    /// The lane-wise [`clamp_key`](super::select::clamp_key).
    #[inline(always)]
    fn clamp_keys(self) -> Self {
        self.min(Self::splat(f32::MAX)).max(Self::splat(f32::MIN))
    }
}

/// Implements an operator for `$register` as `$body`, in which the operands are `$left` and `$right`.
macro_rules! implement_operator {
    ($register:ident $(<$flag:ident>)?, $operator:ident, $method:ident, |$left:ident, $right:ident| $body:expr) => {
        impl$(<const $flag: bool>)? $operator for $register$(<$flag>)? {
            type Output = Self;

            #[inline(always)]
            fn $method(self, $right: Self) -> Self {
                let $left = self;
                $body
            }
        }
    };
}

implement_operator!(Lanes, Add, add, |left, right| Self::from_fn(|lane| left.0
    [lane]
    + right.0[lane]));
implement_operator!(Lanes, Sub, sub, |left, right| Self::from_fn(|lane| left.0
    [lane]
    - right.0[lane]));
implement_operator!(Lanes, Mul, mul, |left, right| Self::from_fn(|lane| left.0
    [lane]
    * right.0[lane]));

impl Register for Lanes {
    #[inline(always)]
    fn load(lanes: Lanes) -> Self {
        lanes
    }

    #[inline(always)]
    fn store(self) -> Lanes {
        self
    }

    #[inline(always)]
    fn convert_integers(integers: [i8; LANE_COUNT]) -> Self {
        Self::from_fn(|lane| f32::from(integers[lane]))
    }

    #[inline(always)]
    fn extract_bits(words: [u32; LANE_COUNT], mask: u32, shift: u32) -> Self {
        Self::from_fn(|lane| f32::from_bits((words[lane] & mask) << shift))
    }

    #[inline(always)]
    fn min(self, other: Self) -> Self {
        Self::from_fn(|lane| {
            if self.0[lane] < other.0[lane] {
                self.0[lane]
            } else {
                other.0[lane]
            }
        })
    }

    #[inline(always)]
    fn max(self, other: Self) -> Self {
        Self::from_fn(|lane| {
            if self.0[lane] > other.0[lane] {
                self.0[lane]
            } else {
                other.0[lane]
            }
        })
    }

    #[inline(always)]
    fn compare_at_most(self, other: Self) -> u16 {
        (0..LANE_COUNT).fold(0, |mask, lane| {
            mask | u16::from(self.0[lane] <= other.0[lane]) << lane
        })
    }

    #[inline(always)]
    fn select(self, mask: u16, other: Self) -> Self {
        Self::from_fn(|lane| {
            if mask >> lane & 1 == 1 {
                self.0[lane]
            } else {
                other.0[lane]
            }
        })
    }

    #[inline(always)]
    fn look_up(self, indexes: [u32; LANE_COUNT], shift: u32) -> Self {
        Self::from_fn(|lane| self.0[(indexes[lane] >> shift) as usize % LANE_COUNT])
    }
}

#[cfg(target_arch = "x86_64")]
pub use x86::run_kernel;

#[cfg(not(target_arch = "x86_64"))]
pub fn run_kernel<K: super::Kernel<A>, A>(arguments: A) -> K::Output {
    K::run::<Lanes>(arguments)
}

/// Invariant: the register types are private, and only `run_kernel` passes one on, after detecting its instructions.
#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;
    use std::ops::{Add, Mul, Sub};

    use bytemuck::cast;

    use super::{LANE_COUNT, Lanes, NibbleTables, Register, WordLanes, sum_float_entries};
    use crate::kernels::{InstructionSet, Kernel, detect_instruction_set};

    /// Runs `K` with the widest register type that the processor supports.
    #[inline(always)]
    pub fn run_kernel<K: Kernel<A>, A>(arguments: A) -> K::Output {
        match detect_instruction_set() {
            // SAFETY: the processor supports AVX-512F, BW, VBMI and VNNI, and with them POPCNT.
            InstructionSet::Avx512Vbmi => unsafe { run_avx512_vbmi::<K, A>(arguments) },
            // SAFETY: the processor supports AVX-512F, and with it POPCNT.
            InstructionSet::Avx512 => unsafe { run_avx512::<K, A>(arguments) },
            // SAFETY: the processor supports AVX2, and with it POPCNT.
            InstructionSet::Avx2 => unsafe { run_avx2::<K, A>(arguments) },
            InstructionSet::Portable => run_portable::<K, A>(arguments),
        }
    }

    #[target_feature(enable = "avx512f,avx512bw,avx512vbmi,avx512vnni,popcnt")]
    fn run_avx512_vbmi<K: Kernel<A>, A>(arguments: A) -> K::Output {
        K::run::<Avx512<true>>(arguments)
    }

    #[target_feature(enable = "avx512f,popcnt")]
    fn run_avx512<K: Kernel<A>, A>(arguments: A) -> K::Output {
        K::run::<Avx512<false>>(arguments)
    }

    #[target_feature(enable = "avx2,popcnt")]
    fn run_avx2<K: Kernel<A>, A>(arguments: A) -> K::Output {
        K::run::<Avx2>(arguments)
    }

    #[inline(never)]
    fn run_portable<K: Kernel<A>, A>(arguments: A) -> K::Output {
        K::run::<Lanes>(arguments)
    }

    macro_rules! call_intrinsics {
        ($body:expr) => {
            // SAFETY: by the module's invariant, the processor supports the instructions. None of them accesses memory.
            unsafe { $body }
        };
    }

    #[derive(Clone, Copy)]
    pub struct Avx512<const HAS_VBMI: bool>(__m512);

    implement_operator!(Avx512<HAS_VBMI>, Add, add, |left, right| Self(
        call_intrinsics!(_mm512_add_ps(left.0, right.0))
    ));
    implement_operator!(Avx512<HAS_VBMI>, Sub, sub, |left, right| Self(
        call_intrinsics!(_mm512_sub_ps(left.0, right.0))
    ));
    implement_operator!(Avx512<HAS_VBMI>, Mul, mul, |left, right| Self(
        call_intrinsics!(_mm512_mul_ps(left.0, right.0))
    ));

    impl<const HAS_VBMI: bool> Register for Avx512<HAS_VBMI> {
        #[inline(always)]
        fn sum_nibble_entries(tables: &[NibbleTables], words: &[WordLanes]) -> Self {
            if !HAS_VBMI {
                return sum_float_entries(tables, words);
            }
            let nibble_mask = cast([0x0f_u8; 64]);
            let table_offsets = cast([[0_u8, 16, 32, 48]; LANE_COUNT]);
            let ones = cast([1_u8; 64]);
            let mut sums = [cast([0; LANE_COUNT]); 2];
            for (tables, words) in tables.iter().zip(words) {
                let halves = [
                    cast(*words),
                    call_intrinsics!(_mm512_srli_epi32::<4>(cast(*words))),
                ];
                for half in 0..2 {
                    sums[half] = call_intrinsics!({
                        let indexes = _mm512_or_si512(
                            _mm512_and_si512(halves[half], nibble_mask),
                            table_offsets,
                        );
                        let entries = _mm512_permutexvar_epi8(indexes, cast(tables.bytes[half]));
                        _mm512_dpbusd_epi32(sums[half], entries, ones)
                    });
                }
            }
            Self(call_intrinsics!(_mm512_cvtepi32_ps(_mm512_add_epi32(
                sums[0], sums[1]
            ))))
        }

        #[inline(always)]
        fn load(lanes: Lanes) -> Self {
            Self(cast(lanes))
        }

        #[inline(always)]
        fn store(self) -> Lanes {
            cast(self.0)
        }

        #[inline(always)]
        fn convert_integers(integers: [i8; LANE_COUNT]) -> Self {
            Self(call_intrinsics!(_mm512_cvtepi32_ps(_mm512_cvtepi8_epi32(
                cast(integers)
            ))))
        }

        #[inline(always)]
        fn extract_bits(words: [u32; LANE_COUNT], mask: u32, shift: u32) -> Self {
            let bits = call_intrinsics!(_mm512_and_si512(
                cast(words),
                _mm512_set1_epi32(mask as i32)
            ));
            Self(cast(call_intrinsics!(_mm512_sllv_epi32(
                bits,
                _mm512_set1_epi32(shift as i32)
            ))))
        }

        #[inline(always)]
        fn min(self, other: Self) -> Self {
            Self(call_intrinsics!(_mm512_min_ps(self.0, other.0)))
        }

        #[inline(always)]
        fn max(self, other: Self) -> Self {
            Self(call_intrinsics!(_mm512_max_ps(self.0, other.0)))
        }

        #[inline(always)]
        fn compare_at_most(self, other: Self) -> u16 {
            call_intrinsics!(_mm512_cmp_ps_mask::<_CMP_LE_OQ>(self.0, other.0))
        }

        #[inline(always)]
        fn select(self, mask: u16, other: Self) -> Self {
            Self(call_intrinsics!(_mm512_mask_blend_ps(
                mask, other.0, self.0
            )))
        }

        #[inline(always)]
        fn look_up(self, indexes: [u32; LANE_COUNT], shift: u32) -> Self {
            let indexes = call_intrinsics!(_mm512_srlv_epi32(
                cast(indexes),
                _mm512_set1_epi32(shift as i32)
            ));
            Self(call_intrinsics!(_mm512_permutexvar_ps(indexes, self.0)))
        }
    }

    #[derive(Clone, Copy)]
    pub struct Avx2([__m256; 2]);

    /// Applies a binary intrinsic to both halves.
    macro_rules! zip_halves {
        ($intrinsic:expr, $left:expr, $right:expr) => {
            Avx2(call_intrinsics!([
                $intrinsic($left.0[0], $right.0[0]),
                $intrinsic($left.0[1], $right.0[1])
            ]))
        };
    }

    implement_operator!(Avx2, Add, add, |left, right| zip_halves!(
        _mm256_add_ps,
        left,
        right
    ));
    implement_operator!(Avx2, Sub, sub, |left, right| zip_halves!(
        _mm256_sub_ps,
        left,
        right
    ));
    implement_operator!(Avx2, Mul, mul, |left, right| zip_halves!(
        _mm256_mul_ps,
        left,
        right
    ));

    impl Avx2 {
        #[inline(always)]
        fn select_half(selected: __m256, mask: u16, other: __m256) -> __m256 {
            let shifts = cast([31, 30, 29, 28, 27, 26, 25, 24]);
            let signs = call_intrinsics!(_mm256_sllv_epi32(
                _mm256_set1_epi32(i32::from(mask)),
                shifts
            ));
            call_intrinsics!(_mm256_blendv_ps(other, selected, cast(signs)))
        }

        #[inline(always)]
        fn look_up_half(self, indexes: __m256i, shift: u32) -> __m256 {
            call_intrinsics!({
                let indexes = _mm256_srlv_epi32(indexes, _mm256_set1_epi32(shift as i32));
                let low_lanes = _mm256_permutevar8x32_ps(self.0[0], indexes);
                let high_lanes = _mm256_permutevar8x32_ps(self.0[1], indexes);
                _mm256_blendv_ps(
                    low_lanes,
                    high_lanes,
                    cast(_mm256_slli_epi32::<28>(indexes)),
                )
            })
        }
    }

    /// The sum of the entries of this many words fits into 16 bits.
    const MAX_SUMMED_WORD_COUNT: usize = 32;

    /// Returns bytes 0 and 1, and bytes 2 and 3, of the words of all lanes. Each half of a register has one of the bytes.
    #[inline(always)]
    fn transpose_words(words: &WordLanes) -> [__m256i; 2] {
        let byte_order = cast([[0_u8, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15]; 2]);
        let group_order = cast([0, 4, 2, 6, 1, 5, 3, 7]);
        let [low, high]: [__m256i; 2] = cast(*words);
        call_intrinsics!({
            let low =
                _mm256_permutevar8x32_epi32(_mm256_shuffle_epi8(low, byte_order), group_order);
            let high =
                _mm256_permutevar8x32_epi32(_mm256_shuffle_epi8(high, byte_order), group_order);
            [
                _mm256_unpacklo_epi64(low, high),
                _mm256_unpackhi_epi64(low, high),
            ]
        })
    }

    /// [`Register::sum_nibble_entries`] for up to [`MAX_SUMMED_WORD_COUNT`] words. One `vpshufb` looks up 32 entries.
    #[inline(always)]
    fn sum_byte_entries(tables: &[NibbleTables], words: &[WordLanes]) -> Avx2 {
        let nibble_mask = cast([0x0f_u8; 32]);
        // Each 16 bits have the entries of an even lane and, in the high byte, of the next lane.
        let [mut pair_sums, mut odd_sums] = [cast([0_u16; 16]); 2];
        call_intrinsics!({
            for (tables, words) in tables.iter().zip(words) {
                let tables: [[__m256i; 2]; 2] = cast(tables.bytes);
                let bytes = transpose_words(words);
                for index in 0..2 {
                    let halves = [bytes[index], _mm256_srli_epi16::<4>(bytes[index])];
                    for half in 0..2 {
                        let nibbles = _mm256_and_si256(halves[half], nibble_mask);
                        let entries = _mm256_shuffle_epi8(tables[half][index], nibbles);
                        pair_sums = _mm256_add_epi16(pair_sums, entries);
                        odd_sums = _mm256_add_epi16(odd_sums, _mm256_srli_epi16::<8>(entries));
                    }
                }
            }
            let even_sums = _mm256_sub_epi16(pair_sums, _mm256_slli_epi16::<8>(odd_sums));
            let [[even_low, even_high], [odd_low, odd_high]]: [[__m128i; 2]; 2] =
                cast([even_sums, odd_sums]);
            let (even, odd) = (
                _mm_add_epi16(even_low, even_high),
                _mm_add_epi16(odd_low, odd_high),
            );
            Avx2([
                _mm256_cvtepi32_ps(_mm256_cvtepu16_epi32(_mm_unpacklo_epi16(even, odd))),
                _mm256_cvtepi32_ps(_mm256_cvtepu16_epi32(_mm_unpackhi_epi16(even, odd))),
            ])
        })
    }

    impl Register for Avx2 {
        #[inline(always)]
        fn sum_nibble_entries(tables: &[NibbleTables], words: &[WordLanes]) -> Self {
            let mut sums = Self::splat(0.0);
            for (tables, words) in
                (tables.chunks(MAX_SUMMED_WORD_COUNT)).zip(words.chunks(MAX_SUMMED_WORD_COUNT))
            {
                sums = sums + sum_byte_entries(tables, words);
            }
            sums
        }

        #[inline(always)]
        fn load(lanes: Lanes) -> Self {
            Self(cast(lanes))
        }

        #[inline(always)]
        fn store(self) -> Lanes {
            cast(self.0)
        }

        #[inline(always)]
        fn convert_integers(integers: [i8; LANE_COUNT]) -> Self {
            let [low, high]: [i64; 2] = cast(integers);
            let low_lanes = call_intrinsics!(_mm256_cvtepi32_ps(_mm256_cvtepi8_epi32(
                _mm_cvtsi64_si128(low)
            )));
            Self([
                low_lanes,
                call_intrinsics!(_mm256_cvtepi32_ps(_mm256_cvtepi8_epi32(_mm_cvtsi64_si128(
                    high
                )))),
            ])
        }

        #[inline(always)]
        fn extract_bits(words: [u32; LANE_COUNT], mask: u32, shift: u32) -> Self {
            let masks = cast([mask; 8]);
            let shifts = cast([shift; 8]);
            let [low, high]: [__m256i; 2] = cast(words);
            Self(cast(call_intrinsics!([
                _mm256_sllv_epi32(_mm256_and_si256(low, masks), shifts),
                _mm256_sllv_epi32(_mm256_and_si256(high, masks), shifts)
            ])))
        }

        #[inline(always)]
        fn min(self, other: Self) -> Self {
            zip_halves!(_mm256_min_ps, self, other)
        }

        #[inline(always)]
        fn max(self, other: Self) -> Self {
            zip_halves!(_mm256_max_ps, self, other)
        }

        #[inline(always)]
        fn compare_at_most(self, other: Self) -> u16 {
            let Self([low, high]) = zip_halves!(_mm256_cmp_ps::<_CMP_LE_OQ>, self, other);
            call_intrinsics!(_mm256_movemask_ps(low) | _mm256_movemask_ps(high) << 8) as u16
        }

        #[inline(always)]
        fn select(self, mask: u16, other: Self) -> Self {
            Self([
                Self::select_half(self.0[0], mask, other.0[0]),
                Self::select_half(self.0[1], mask >> 8, other.0[1]),
            ])
        }

        #[inline(always)]
        fn look_up(self, indexes: [u32; LANE_COUNT], shift: u32) -> Self {
            let [low, high]: [__m256i; 2] = cast(indexes);
            Self([
                self.look_up_half(low, shift),
                self.look_up_half(high, shift),
            ])
        }
    }
}
