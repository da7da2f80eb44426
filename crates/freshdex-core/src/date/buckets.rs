//! The buckets of a `date_histogram`. The key of a bucket is its first instant.

use jiff::civil::Date;
use jiff::tz::{Offset, TimeZone};
use jiff::{Span, Timestamp};
use serde::{Deserialize, Serialize};

use super::{MILLIS_PER_DAY, convert_to_date_time};
use crate::{Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum DateInterval {
    /// Buckets start when the local time is a multiple of this positive number of milliseconds.
    Fixed(i64),
    Day,
    /// Starts on a Monday.
    Week,
    /// A divisor of 12.
    Months(i8),
}

impl DateInterval {
    /// Returns the length of the shortest bucket in which the offset from UTC does not change.
    pub fn get_min_millis(self) -> i64 {
        match self {
            Self::Fixed(millis) => millis,
            Self::Day => MILLIS_PER_DAY,
            Self::Week => 7 * MILLIS_PER_DAY,
            Self::Months(count) => 28 * MILLIS_PER_DAY * i64::from(count),
        }
    }
}

/// A time zone, which is serialized as its name. Its rules are part of the binary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NamedTimeZone {
    name: String,
    rules: TimeZone,
    /// Java's text for the zone, unless that is an offset alone. It is not serialized.
    pub(super) zone_id: Option<String>,
}

impl From<NamedTimeZone> for String {
    fn from(time_zone: NamedTimeZone) -> Self {
        time_zone.name
    }
}

impl TryFrom<String> for NamedTimeZone {
    type Error = Error;

    fn try_from(name: String) -> Result<Self> {
        let rules = match name.as_str() {
            "Z" | "UTC" => Ok(TimeZone::UTC),
            name => jiff::fmt::temporal::DateTimeParser::new().parse_time_zone(name),
        };
        let rules = rules.map_err(|_| create_time_zone_error(&name))?;
        Ok(Self {
            name,
            rules,
            zone_id: None,
        })
    }
}

fn create_time_zone_error(name: &str) -> Error {
    Error::invalid_request(format!(
        "[time_zone] must be a name such as [Europe/Berlin] or an offset such as [+01:00], found [{name:.100}]"
    ))
}

/// Converts an offset of Java, such as `+8`, `-0330` or `+05:30`, to the form `+08:00:00`.
fn normalize_offset(text: &str) -> Option<String> {
    let (sign, text) = text.split_at_checked(1)?;
    let digits = match text.as_bytes() {
        [_] => format!("0{text}"),
        [_, _, b':', _, _] | [_, _, b':', _, _, b':', _, _] => {
            text.replacen(':', "", text.len() / 3)
        }
        [_, _] | [_, _, _, _] | [_, _, _, _, _, _] => text.to_owned(),
        _ => return None,
    };
    if !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let digits = format!("{digits:0<6}");
    let (hours, minutes, seconds) = (&digits[..2], &digits[2..4], &digits[4..]);
    (digits.as_str() <= "180000" && minutes < "60" && seconds < "60")
        .then(|| format!("{sign}{hours}:{minutes}:{seconds}"))
}

impl NamedTimeZone {
    /// Parses the `time_zone` of a request, which is a zone id of Java.
    ///
    /// An offset loses its prefix, because the serialized name `GMT+8` is a POSIX rule, which means UTC-8.
    pub fn parse_zone_id(zone_id: &str) -> Result<Self> {
        let suffix = ["GMT", "UTC", "UT"]
            .into_iter()
            .find_map(|prefix| zone_id.strip_prefix(prefix));
        let name = match suffix.unwrap_or(zone_id) {
            _ if suffix == Some("") || zone_id == "Z" => Some("UTC".to_owned()),
            offset if offset.starts_with(['+', '-']) => normalize_offset(offset),
            _ => TimeZone::get(zone_id).ok().map(|_| zone_id.to_owned()),
        };
        let name = name.ok_or_else(|| create_time_zone_error(zone_id))?;
        let zone_id = match suffix {
            _ if !name.starts_with(['+', '-']) => Some(zone_id.to_owned()),
            Some(suffix) if name.ends_with("00:00:00") => Some(zone_id.replace(suffix, "")),
            Some(suffix) => {
                Some(zone_id.replace(suffix, name.strip_suffix(":00").unwrap_or(&name)))
            }
            None => None,
        };
        Ok(Self {
            zone_id,
            ..name.try_into()?
        })
    }

    /// Returns the local time minus UTC at the instant `millis`, or 0 outside of the years -9999 to 9999.
    pub fn get_offset_millis(&self, millis: i64) -> i64 {
        let offset = Timestamp::from_millisecond(millis)
            .map_or(Offset::UTC, |instant| self.rules.to_offset(instant));
        i64::from(offset.seconds()) * 1000
    }

    /// Returns the first instant with the local time `local_millis`, or a later one if that time is skipped.
    pub fn convert_local_millis(&self, local_millis: i64) -> Option<i64> {
        use jiff::tz::AmbiguousOffset::{Fold, Gap, Unambiguous};
        let local_time = convert_to_date_time(local_millis)?;
        let (Unambiguous { offset } | Gap { before: offset, .. } | Fold { before: offset, .. }) =
            self.rules.to_ambiguous_timestamp(local_time).offset();
        Some(local_millis - i64::from(offset.seconds()) * 1000)
    }

    /// Returns the last change of the offset up to the instant `millis`.
    fn find_last_transition(&self, millis: i64) -> Option<i64> {
        let next_second = Timestamp::from_second(millis.div_euclid(1000) + 1).ok()?;
        Some(
            self.rules
                .preceding(next_second)
                .next()?
                .timestamp()
                .as_millisecond(),
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DateBuckets {
    pub interval: DateInterval,
    pub time_zone: NamedTimeZone,
    /// Shifts every bucket.
    pub offset_millis: i64,
}

impl DateBuckets {
    /// Returns the key of the bucket that contains `millis`, or `None` if the calendar does not reach it.
    pub fn find_key(&self, millis: i64) -> Option<i64> {
        let start = self.round_instant(millis.checked_sub(self.offset_millis)?)?;
        start.checked_add(self.offset_millis)
    }

    /// Returns the instants at which the clocks returned to the previous day, so that a bucket can resume after the next one.
    pub fn list_date_reversals(&self) -> Vec<i64> {
        /// From 2038 on, the rules only repeat, and none of them has a reversal.
        const END_SECONDS: i64 = i32::MAX as i64;
        if matches!(self.interval, DateInterval::Fixed(_)) {
            return Vec::new();
        }
        let rules = &self.time_zone.rules;
        let mut previous_offset = rules.to_offset(Timestamp::MIN);
        let transitions = (rules.following(Timestamp::MIN))
            .take_while(|transition| transition.timestamp().as_second() < END_SECONDS);
        let find_reversal = |transition: jiff::tz::TimeZoneTransition<'_>| {
            let millis = transition.timestamp().as_millisecond();
            let get_day = |millis: i64, offset: Offset| {
                (millis + i64::from(offset.seconds()) * 1000).div_euclid(MILLIS_PER_DAY)
            };
            let old_offset = std::mem::replace(&mut previous_offset, transition.offset());
            (get_day(millis, transition.offset()) < get_day(millis - 1, old_offset))
                .then(|| millis.saturating_add(self.offset_millis))
        };
        transitions.filter_map(find_reversal).collect()
    }

    /// Returns the key of the bucket after the one with `key`.
    pub fn find_next_key(&self, key: i64) -> Option<i64> {
        let mut instant = key;
        let mut next_key = key;
        while next_key <= key {
            instant = instant.checked_add(self.interval.get_min_millis())?;
            next_key = self.find_key(instant)?;
        }
        // A change of the offset can shorten a bucket.
        while let Some(earlier_key) = self
            .find_key(next_key - 1)
            .filter(|earlier| (key + 1..next_key).contains(earlier))
        {
            next_key = earlier_key;
        }
        Some(next_key)
    }

    fn round_instant(&self, millis: i64) -> Option<i64> {
        let find_date = || {
            let local_millis = millis + self.time_zone.get_offset_millis(millis);
            convert_to_date_time(local_millis).map(Date::from)
        };
        let first_date = match self.interval {
            DateInterval::Fixed(length) => return self.round_to_multiple(millis, length),
            DateInterval::Day => find_date()?,
            DateInterval::Week => {
                let date = find_date()?;
                date.checked_sub(Span::new().days(date.weekday().to_monday_zero_offset()))
                    .ok()?
            }
            DateInterval::Months(count) => {
                let date = find_date()?;
                Date::new(date.year(), (date.month() - 1) / count * count + 1, 1).ok()?
            }
        };
        self.time_zone
            .convert_local_millis(super::convert_to_millis(first_date.into()))
    }

    /// Returns the last instant up to `millis` at which the local time reached or skipped a multiple of `length`.
    fn round_to_multiple(&self, mut millis: i64, length: i64) -> Option<i64> {
        loop {
            let offset = self.time_zone.get_offset_millis(millis);
            let start = millis.checked_sub((millis + offset).rem_euclid(length))?;
            let Some(transition) = self
                .time_zone
                .find_last_transition(millis)
                .filter(|&transition| transition > start)
            else {
                return Some(start);
            };
            millis = transition - 1;
            if start + offset >= transition + self.time_zone.get_offset_millis(millis) {
                return Some(transition);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn zone_id_keeps_its_offset_when_serialized() {
        for (zone_id, expected_seconds) in [
            ("GMT+8", 28_800),
            ("UTC-03:30", -12_600),
            ("UT+010203", 3723),
            ("Etc/GMT+8", -28_800),
        ] {
            let name = String::from(NamedTimeZone::parse_zone_id(zone_id).unwrap());
            let time_zone = NamedTimeZone::try_from(name).unwrap();
            assert_eq!(
                time_zone.get_offset_millis(0),
                expected_seconds * 1000,
                "{zone_id}"
            );
        }
        for zone_id in ["CST-8", "GMT+é", "+0é0", "+:::::", "+18:01"] {
            assert!(NamedTimeZone::parse_zone_id(zone_id).is_err(), "{zone_id}");
        }
    }

    #[test]
    fn buckets_partition_time_across_changes_of_the_offset() {
        const HOUR: i64 = 3_600_000;
        let fixed_intervals = [HOUR / 2, HOUR, 7 * HOUR, 2400 * HOUR].map(DateInterval::Fixed);
        let calendar_intervals = [
            DateInterval::Day,
            DateInterval::Week,
            DateInterval::Months(3),
        ];
        for name in [
            "-03:30",
            "Europe/Berlin",
            "America/Havana",
            "Australia/Lord_Howe",
            "Pacific/Apia",
        ] {
            let time_zone = NamedTimeZone::try_from(name.to_owned()).unwrap();
            for interval in fixed_intervals.into_iter().chain(calendar_intervals) {
                let buckets = DateBuckets {
                    interval,
                    time_zone: time_zone.clone(),
                    offset_millis: 0,
                };
                for seed in 0..300_u64 {
                    let random = (xxh3_64(&seed.to_le_bytes()) >> 1) as i64;
                    let instant = 1_300_000_000_000 + random % 100_000_000_000;
                    let transition = time_zone.find_last_transition(instant).unwrap_or(instant);
                    let millis = transition + random % (6 * HOUR) - 3 * HOUR;
                    let key = buckets.find_key(millis).unwrap();
                    let next_key = buckets.find_next_key(key).unwrap();
                    assert!((key..next_key).contains(&millis), "{buckets:?} {millis}");
                    let keys = [key, next_key - 1, next_key]
                        .map(|instant| buckets.find_key(instant).unwrap());
                    assert_eq!(keys, [key, key, next_key], "{buckets:?} {millis}");
                }
            }
        }
    }
}
