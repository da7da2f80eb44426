//! The ways to write a point.

use super::GeoPoint;
use crate::json::JsonValue;
use crate::{Error, Result};

const GEOHASH_DIGITS: &str = "0123456789bcdefghjkmnpqrstuvwxyz";
const MAX_GEOHASH_LENGTH: usize = 12;

/// Returns the south-west and the north-east corner of a geohash.
pub fn decode_geohash(text: &str) -> Option<[GeoPoint; 2]> {
    let mut ranges = [[-180.0, 180.0], [-90.0, 90.0]];
    let mut axis = 0;
    for (index, character) in text.chars().enumerate() {
        let digit = GEOHASH_DIGITS.find(character)?;
        for bit in (0..5).rev().filter(|_| index < MAX_GEOHASH_LENGTH) {
            let [lower, upper] = ranges[axis];
            ranges[axis][1 - (digit >> bit & 1)] = f64::midpoint(lower, upper);
            axis = 1 - axis;
        }
    }
    (!text.is_empty()).then(|| {
        [0, 1].map(|side| GeoPoint {
            latitude: ranges[1][side],
            longitude: ranges[0][side],
        })
    })
}

/// Returns the numbers of the well-known text `keyword (number number ...)`, in which they may also have commas.
pub fn parse_wkt_numbers(keyword: &str, text: &str) -> Option<Vec<f64>> {
    let (name, numbers) = text.trim().strip_suffix(')')?.split_once('(')?;
    let numbers =
        (numbers.split(',').flat_map(str::split_whitespace)).map(|text| text.parse().ok());
    (name.trim().eq_ignore_ascii_case(keyword)).then(|| numbers.collect())?
}

/// Reads two coordinates and an optional altitude, which is ignored.
fn take_coordinates(mut numbers: impl Iterator<Item = Option<f64>>) -> Option<[f64; 2]> {
    let coordinates = [numbers.next()??, numbers.next()??];
    (numbers.next() != Some(None) && numbers.next().is_none()).then_some(coordinates)
}

fn parse_number(value: &JsonValue<'_>) -> Option<f64> {
    value.get_scalar_text()?.trim().parse().ok()
}

impl GeoPoint {
    pub const EXPECTED_SPELLINGS: &str = "a point with a latitude from -90 to 90 and a longitude from -180 to 180, as \
        {\"lat\": 1, \"lon\": 2}, \"lat,lon\", [lon, lat], a geohash, WKT or GeoJSON";

    /// Returns whether `value` is the array `[lon, lat]`, and not an array of points.
    pub fn is_coordinate_array(value: &JsonValue<'_>) -> bool {
        matches!(value, JsonValue::Array(elements) if matches!(elements.first(), Some(JsonValue::Number(_))))
    }

    /// Parses one point of a request.
    pub fn parse_value(value: &JsonValue<'_>) -> Result<Self> {
        Self::read_value(value).ok_or_else(|| {
            Error::invalid_request(format!(
                "expected {}, found [{:.100}]",
                Self::EXPECTED_SPELLINGS,
                value.to_string()
            ))
        })
    }

    /// Returns `None` unless `value` is one valid point.
    pub fn read_value(value: &JsonValue<'_>) -> Option<Self> {
        Self::read_unchecked_value(value).filter(|point| point.is_valid())
    }

    /// Like [`Self::read_value`], but the coordinates can be any numbers.
    pub fn read_unchecked_value(value: &JsonValue<'_>) -> Option<Self> {
        let find_member = |key| value.find_member(key);
        match value {
            JsonValue::String(text) => Self::read_unchecked_text(text),
            JsonValue::Array(elements) if Self::is_coordinate_array(value) => {
                let [longitude, latitude] = take_coordinates(elements.iter().map(parse_number))?;
                Self::from_degrees(latitude, longitude)
            }
            JsonValue::Object(members) if members.len() == 1 => {
                Some(decode_geohash(find_member("geohash")?.get_scalar_text()?)?[0])
            }
            JsonValue::Object(members) if members.len() == 2 => match find_member("type") {
                None => Self::from_degrees(
                    parse_number(find_member("lat")?)?,
                    parse_number(find_member("lon")?)?,
                ),
                Some(name) if name.get_scalar_text()?.eq_ignore_ascii_case("point") => {
                    let coordinates = find_member("coordinates")?;
                    Self::is_coordinate_array(coordinates)
                        .then(|| Self::read_unchecked_value(coordinates))?
                }
                Some(_) => None,
            },
            _ => None,
        }
    }

    /// Like [`Self::read_value`], for the text of a JSON string.
    pub fn read_text(text: &str) -> Option<Self> {
        Self::read_unchecked_text(text).filter(|point| point.is_valid())
    }

    /// Like [`Self::read_text`], but the coordinates can be any numbers.
    pub fn read_unchecked_text(text: &str) -> Option<Self> {
        if let Some(numbers) = parse_wkt_numbers("point", text) {
            let [longitude, latitude] = take_coordinates(numbers.into_iter().map(Some))?;
            // As in OpenSearch, well-known text is never out of range.
            return Self::from_degrees(latitude, longitude).filter(|point| point.is_valid());
        }
        if !text.contains(',') {
            return Some(decode_geohash(text)?[0]);
        }
        let numbers = text.split(',').map(|number| number.trim().parse().ok());
        let [latitude, longitude] = take_coordinates(numbers)?;
        Self::from_degrees(latitude, longitude)
    }

    fn from_degrees(latitude: f64, longitude: f64) -> Option<Self> {
        Some(Self {
            latitude,
            longitude,
        })
    }
}
