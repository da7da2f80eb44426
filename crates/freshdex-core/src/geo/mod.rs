//! Points on the globe: their spellings, their cells, and distances.
//!
//! A point is indexed as one integer, its *cell*: the interleaved bits of Lucene's two 32-bit coordinates. The cells of a
//! square of that grid are one interval, so a few intervals of an ordered index cover an [`Area`].

mod area;
mod distance;
mod spelling;
mod tile;

use serde::{Deserialize, Serialize};

pub use self::area::{Area, AreaCover, AreaTest};
pub use self::distance::{DistanceOrigin, parse_distance, parse_distance_unit};
pub use self::spelling::{decode_geohash, parse_wkt_numbers};
pub use self::tile::Tile;

/// The degrees of one step of an encoded latitude. That of a longitude is twice as much.
const LATITUDE_STEP: f64 = 180.0 / (1u64 << 32) as f64;
const LONGITUDE_STEP: f64 = 2.0 * LATITUDE_STEP;

/// In degrees.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GeoPoint {
    pub latitude: f64,
    pub longitude: f64,
}

impl GeoPoint {
    pub fn is_valid(self) -> bool {
        (-90.0..=90.0).contains(&self.latitude) && (-180.0..=180.0).contains(&self.longitude)
    }

    /// Returns the valid point that lies where this one does, if its coordinates continue across the poles and the date line.
    pub fn normalize_coordinates(self) -> Self {
        if self.is_valid() {
            return self;
        }
        let wrap_degrees = |degrees: f64| match degrees % 360.0 {
            degrees if degrees <= -180.0 => degrees + 360.0,
            degrees if degrees > 180.0 => degrees - 360.0,
            degrees => degrees,
        };
        let (latitude, longitude) = match wrap_degrees(self.latitude) {
            latitude if latitude.abs() > 90.0 => {
                (180f64.copysign(latitude) - latitude, self.longitude + 180.0)
            }
            latitude => (latitude, self.longitude),
        };
        Self {
            latitude,
            longitude: wrap_degrees(longitude),
        }
    }

    /// Rounds both coordinates down, by less than a centimeter. The function is part of the stored format.
    pub fn encode_cell(self) -> i64 {
        join_coordinates(
            (self.latitude / LATITUDE_STEP).floor() as i32,
            (self.longitude / LONGITUDE_STEP).floor() as i32,
        )
    }

    #[inline(always)]
    pub fn decode_cell(cell: i64) -> Self {
        let (latitude, longitude) = split_cell(cell);
        Self {
            latitude: f64::from(latitude) * LATITUDE_STEP,
            longitude: f64::from(longitude) * LONGITUDE_STEP,
        }
    }
}

const BIT_GROUP_MASKS: [u64; 6] = [
    0x5555_5555_5555_5555,
    0x3333_3333_3333_3333,
    0x0F0F_0F0F_0F0F_0F0F,
    0x00FF_00FF_00FF_00FF,
    0x0000_FFFF_0000_FFFF,
    0x0000_0000_FFFF_FFFF,
];

fn join_coordinates(latitude: i32, longitude: i32) -> i64 {
    let spread_bits = |coordinate: i32| {
        (0..5)
            .rev()
            .fold(u64::from(coordinate as u32), |bits, level| {
                (bits | bits << (1 << level)) & BIT_GROUP_MASKS[level]
            })
    };
    (spread_bits(longitude) << 1 | spread_bits(latitude)) as i64
}

/// Returns the encoded latitude and longitude.
#[inline(always)]
fn split_cell(cell: i64) -> (i32, i32) {
    #[inline(always)]
    fn gather_bits(mut bits: u64) -> i32 {
        bits &= BIT_GROUP_MASKS[0];
        for level in 0..5 {
            bits = (bits | bits >> (1 << level)) & BIT_GROUP_MASKS[level + 1];
        }
        bits as i32
    }
    (gather_bits(cell as u64), gather_bits(cell as u64 >> 1))
}
