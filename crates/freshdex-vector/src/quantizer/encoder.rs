//! Encoding of a vector as one record in each of its cells.
//!
//! As in RaBitQ, the residual `r = x - c` is approximated by `scale * b` with `b` in `{-1, 1}^d`, and the scale makes
//! inner products with it unbiased. For a query `q`,
//!
//! ```text
//! |q - x|^2 = |q - c|^2 + |r|^2 - 2 <q - c, r>  ~  |q - c|^2 + offset - 2 scale <q, b>,
//! offset = |r|^2 + 2 scale <c, b>,
//! ```
//!
//! so one set of lookup tables for `q` serves all cells. For the inner product, the offset also subtracts `|x|^2`.

use freshdex_core::schema::VectorSpace;

use super::centroids::CentroidScratch;
use super::{Coordinates, MAX_COPY_COUNT, Quantizer};
use crate::kernels::distance::{compute_dot, compute_inner_product, compute_squared_norm};
use crate::kernels::factors::{pack_factors, round_scale, unpack_scale};
use crate::kernels::matrix::add_scaled;
use crate::kernels::{Lanes, define_kernel, flatten_lanes, flatten_lanes_mut};

/// Buffers for encoding with one quantizer.
pub struct Encoder {
    /// The last assigned vector, in code space.
    vector: Vec<Lanes>,
    /// The part of its records' offsets that does not depend on the cell.
    norm_offset: f32,
    centroid: Vec<Lanes>,
    residual: Vec<Lanes>,
    signs: Vec<Lanes>,
    record: Vec<u32>,
    centroid_scratch: CentroidScratch,
}

/// Returns the scale in `record`, which is proportional to the length of the residual.
pub fn get_record_scale(record: &[u32]) -> f32 {
    unpack_scale(record[record.len() - 1])
}

impl Encoder {
    pub fn new(quantizer: &Quantizer) -> Self {
        Self {
            vector: quantizer.allocate_vector(),
            norm_offset: 0.0,
            centroid: quantizer.allocate_vector(),
            residual: quantizer.allocate_vector(),
            signs: quantizer.allocate_vector(),
            record: vec![0; quantizer.get_record_word_count()],
            centroid_scratch: CentroidScratch::default(),
        }
    }

    /// Returns the cells of `vector`, given as little-endian `f32`: as many as the quantizer's copy count.
    pub fn assign_cells(
        &mut self,
        quantizer: &Quantizer,
        vector: &[u8],
    ) -> impl Iterator<Item = usize> + use<> {
        quantizer.transform_vector(vector, &mut self.vector);
        if quantizer.get_space() == VectorSpace::InnerProduct {
            self.norm_offset = -compute_inner_product(vector, vector);
        }
        let mut coordinates = Coordinates::default();
        let point = quantizer.project_vector(&self.vector, &mut coordinates);
        let mut cells = [quantizer
            .centroids
            .find_nearest_cell(point, &mut self.centroid_scratch);
            MAX_COPY_COUNT];
        if quantizer.get_copy_count() > 1 {
            cells[1] = quantizer
                .centroids
                .find_second_cell(&mut self.centroid_scratch);
        }
        cells.into_iter().take(quantizer.get_copy_count())
    }

    /// Returns the record in `cell` of the last assigned vector.
    pub fn encode_record(&mut self, quantizer: &Quantizer, cell: usize) -> &[u32] {
        if let Some(subspace) = &quantizer.subspace {
            let mut coordinates = Coordinates::default();
            quantizer
                .centroids
                .read_centroid(cell, flatten_lanes_mut(&mut coordinates));
            subspace.expand_coordinates(flatten_lanes(&coordinates), &mut self.centroid);
        } else {
            quantizer
                .centroids
                .read_centroid(cell, flatten_lanes_mut(&mut self.centroid));
        }
        self.residual.copy_from_slice(&self.vector);
        add_scaled(
            flatten_lanes_mut(&mut self.residual),
            flatten_lanes(&self.centroid),
            -1.0,
        );
        let squared_norm = compute_squared_norm(flatten_lanes(&self.residual));
        compute_signs(
            flatten_lanes(&self.residual),
            flatten_lanes_mut(&mut self.signs),
        );
        if let (Some(subspace), Some(shaper)) = (&quantizer.subspace, &quantizer.shaper) {
            shaper.shape_signs(
                subspace,
                &self.residual,
                self.compute_scale(squared_norm),
                &mut self.signs,
            );
        }

        let scale = round_scale(self.compute_scale(squared_norm));
        let signs = flatten_lanes(&self.signs);
        let offset = self.norm_offset
            + squared_norm
            + 2.0 * scale * compute_dot(flatten_lanes(&self.centroid), signs);
        let (code, factors) = self.record.split_at_mut(signs.len() / 32);
        pack_signs(&self.signs, code);
        factors[0] = pack_factors(scale, offset);
        &self.record
    }

    /// Returns the scale at which the error of `signs` is orthogonal to the residual.
    fn compute_scale(&self, squared_norm: f32) -> f32 {
        let product = compute_dot(flatten_lanes(&self.residual), flatten_lanes(&self.signs));
        if product > 0.0 {
            squared_norm / product
        } else {
            0.0
        }
    }

    /// Returns the residual of the last record.
    pub(super) fn get_residual(&self) -> &[Lanes] {
        &self.residual
    }

    /// Returns `residual - scale * signs` of the last record.
    pub(super) fn compute_error(&self) -> Vec<Lanes> {
        let mut error = self.residual.clone();
        add_scaled(
            flatten_lanes_mut(&mut error),
            flatten_lanes(&self.signs),
            -get_record_scale(&self.record),
        );
        error
    }
}

define_kernel! {
    fn compute_signs(vector: &[f32], signs: &mut [f32]) {
        for (sign, component) in signs.iter_mut().zip(vector) {
            *sign = 1.0f32.copysign(*component);
        }
    }
}

define_kernel! {
    fn pack_signs(signs: &[Lanes], code: &mut [u32]) {
        for (word, signs) in code.iter_mut().zip(signs.as_chunks::<2>().0) {
            *word = u32::from(R::splat(0.0).compare_at_most(R::load(signs[0]))) | u32::from(R::splat(0.0).compare_at_most(R::load(signs[1]))) << 16;
        }
    }
}
