//! Matrix-vector products.
//!
//! A matrix is stored as tiles of 16 rows, each in column order, so that a product needs no horizontal additions.

use bytemuck::Zeroable;

use super::register::Register;
use super::{LANE_COUNT, Lanes, define_kernel, prefetch_slice};

/// The number of independent sums per tile. Column counts are multiples of it.
pub const COLUMN_MULTIPLE: usize = 4;

/// Sixteen rows of one column.
pub trait TileColumn: Copy + Zeroable {
    type Element: Copy;

    fn get_elements(&mut self) -> &mut [Self::Element; LANE_COUNT];
    fn load_register<R: Register>(&self) -> R;
    fn multiply_tiles(tiles: &[Self], vector: &[f32], products: &mut [Lanes]);
}

impl TileColumn for Lanes {
    type Element = f32;

    fn get_elements(&mut self) -> &mut [f32; LANE_COUNT] {
        &mut self.0
    }

    #[inline(always)]
    fn load_register<R: Register>(&self) -> R {
        R::load(*self)
    }

    define_kernel! {
        fn multiply_tiles(tiles: &[Lanes], vector: &[f32], products: &mut [Lanes]) {
            accumulate_tiles::<R, _>(tiles, vector, products)
        }
    }
}

impl TileColumn for [i8; LANE_COUNT] {
    type Element = i8;

    fn get_elements(&mut self) -> &mut [i8; LANE_COUNT] {
        self
    }

    #[inline(always)]
    fn load_register<R: Register>(&self) -> R {
        R::convert_integers(*self)
    }

    define_kernel! {
        fn multiply_tiles(tiles: &[[i8; LANE_COUNT]], vector: &[f32], products: &mut [Lanes]) {
            accumulate_tiles::<R, _>(tiles, vector, products)
        }
    }
}

#[inline(always)]
fn accumulate_tiles<R: Register, C: TileColumn>(
    tiles: &[C],
    vector: &[f32],
    products: &mut [Lanes],
) {
    let (factor_groups, _) = vector.as_chunks::<COLUMN_MULTIPLE>();
    for (tile, product) in tiles.chunks_exact(vector.len()).zip(products) {
        let mut sums = [R::splat(0.0); COLUMN_MULTIPLE];
        for (columns, factors) in tile
            .as_chunks::<COLUMN_MULTIPLE>()
            .0
            .iter()
            .zip(factor_groups)
        {
            for index in 0..COLUMN_MULTIPLE {
                sums[index] =
                    sums[index] + columns[index].load_register::<R>() * R::splat(factors[index]);
            }
        }
        *product = ((sums[0] + sums[1]) + (sums[2] + sums[3])).store();
    }
}

/// A matrix whose row count is padded with zero rows to a multiple of 16.
#[derive(Clone, Debug)]
pub struct Matrix<C = Lanes> {
    tiles: Vec<C>,
    column_count: usize,
}

impl<C: TileColumn> Matrix<C> {
    pub fn from_fn(
        row_count: usize,
        column_count: usize,
        get_element: impl Fn(usize, usize) -> C::Element,
    ) -> Self {
        assert!(column_count > 0 && column_count.is_multiple_of(COLUMN_MULTIPLE));
        let mut tiles = vec![C::zeroed(); row_count.div_ceil(LANE_COUNT) * column_count];
        for row in 0..row_count {
            let tile = &mut tiles[row / LANE_COUNT * column_count..][..column_count];
            for (column, elements) in tile.iter_mut().enumerate() {
                elements.get_elements()[row % LANE_COUNT] = get_element(row, column);
            }
        }
        Self {
            tiles,
            column_count,
        }
    }

    /// Converts a matrix in row order.
    pub fn from_rows(elements: &[C::Element], column_count: usize) -> Self {
        Self::from_fn(
            elements.len() / column_count,
            column_count,
            |row, column| elements[row * column_count + column],
        )
    }

    pub fn get_tile_count(&self) -> usize {
        self.tiles.len() / self.column_count
    }

    /// Writes the product with the first `column_count` components of `vector`, one element per tile.
    pub fn multiply_vector(&self, vector: &[f32], products: &mut [Lanes]) {
        C::multiply_tiles(&self.tiles, &vector[..self.column_count], products);
    }

    pub fn get_row(&self, row: usize) -> impl Iterator<Item = C::Element> {
        let tile = &self.tiles[row / LANE_COUNT * self.column_count..][..self.column_count];
        tile.iter()
            .copied()
            .map(move |mut column| column.get_elements()[row % LANE_COUNT])
    }

    pub fn prefetch_tiles(&self) {
        prefetch_slice(&self.tiles);
    }
}

define_kernel! {
    /// Adds `factor * source` to `target`.
    pub fn add_scaled(target: &mut [f32], source: &[f32], factor: f32) {
        for (target, source) in target.iter_mut().zip(source) {
            *target += factor * source;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernels::distance::compute_dot;
    use crate::kernels::flatten_lanes;
    use crate::kernels::testing::{generate_values, run_on_all_instruction_sets};

    #[test]
    fn products_match_row_wise_inner_products() {
        let row_count = 21;
        let column_count = 12;
        let integers: Vec<i8> = generate_values(1, row_count * column_count)
            .iter()
            .map(|value| (value * 127.0) as i8)
            .collect();
        let floats: Vec<f32> = integers.iter().copied().map(f32::from).collect();
        let vector = generate_values(2, column_count);
        let products = run_on_all_instruction_sets(|| {
            let mut products = [[Lanes::ZERO; 2]; 2];
            Matrix::<Lanes>::from_rows(&floats, column_count)
                .multiply_vector(&vector, &mut products[0]);
            Matrix::<[i8; 16]>::from_rows(&integers, column_count)
                .multiply_vector(&vector, &mut products[1]);
            products
        });
        assert_eq!(products[0], products[1]);
        for (row, product) in floats.chunks(column_count).zip(flatten_lanes(&products[0])) {
            assert!((compute_dot(row, &vector) - product).abs() < 1e-3);
        }
    }
}
