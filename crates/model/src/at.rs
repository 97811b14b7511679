//! A place in the history, as users give it: a position or a time.

use crate::Position;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum At {
    Position(Position),
    /// Microseconds since 1970.
    Time(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is neither a position nor a time; write one like 81234, 2027-01-05T14:05Z, \
     2027-01-05T14:05:30+01:00 or \"90m ago\""
)]
pub struct AtError(String);

impl At {
    /// A range that starts at a time starts one position after the moment before. Returns what to
    /// locate, and what to add to that.
    pub fn as_start(self) -> (At, u64) {
        match self {
            At::Position(_) => (self, 0),
            At::Time(unix_us) => (At::Time(unix_us.saturating_sub(1)), 1),
        }
    }
}

/// RFC 3339 can't write a later time than the end of 9999.
const LAST_US: u64 = 253_402_300_799_999_999;

/// RFC 3339, but the seconds may be left out, and so may the zone, for UTC.
fn parse_time(text: &str) -> Option<SystemTime> {
    if let Some(span) = text.strip_suffix("ago") {
        return SystemTime::now().checked_sub(humantime::parse_duration(span.trim()).ok()?);
    }
    let zone_at = text.get(10..)?.find(['Z', '+', '-']).map_or(text.len(), |index| index + 10);
    let (local, zone) = text.split_at(zone_at);
    let rest = " 00:00:00".get(local.len() - 10..).filter(|_| matches!(local.len(), 10 | 16));
    let local = humantime::parse_rfc3339_weak(&format!("{local}{}", rest.unwrap_or(""))).ok()?;
    if matches!(zone, "" | "Z") {
        return Some(local);
    }
    let (hours, minutes) = zone[1..].split_once(':').unwrap_or((&zone[1..], "0"));
    let part = |text: &str, limit| text.parse::<u64>().ok().filter(|it| *it < limit);
    let offset = Duration::from_secs(part(hours, 24)? * 3600 + part(minutes, 60)? * 60);
    match &zone[..1] {
        "+" => local.checked_sub(offset),
        "-" => local.checked_add(offset),
        _ => None,
    }
}

impl FromStr for At {
    type Err = AtError;

    fn from_str(text: &str) -> Result<At, AtError> {
        let time = || {
            let since = parse_time(text)?.duration_since(UNIX_EPOCH).ok()?;
            u64::try_from(since.as_micros()).ok().filter(|it| *it <= LAST_US).map(At::Time)
        };
        let position = text.parse().ok().map(|it| At::Position(Position(it)));
        position.or_else(time).ok_or_else(|| AtError(text.into()))
    }
}

impl fmt::Display for At {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            At::Position(position) => position.fmt(f),
            At::Time(unix_us) => {
                let time = UNIX_EPOCH + Duration::from_micros(unix_us.min(LAST_US));
                humantime::format_rfc3339_micros(time).fmt(f)
            }
        }
    }
}

impl Serialize for At {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for At {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<At, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_may_be_written_in_the_usual_ways() {
        for (text, meant) in [
            ("81234", "81234"),
            ("2027-01-05", "2027-01-05T00:00:00.000000Z"),
            ("2027-01-05 14:05", "2027-01-05T14:05:00.000000Z"),
            ("2027-01-05T14:05+01", "2027-01-05T13:05:00.000000Z"),
            ("2027-01-05T14:05:30.25-05:30", "2027-01-05T19:35:30.250000Z"),
            ("2027-01-05T14:05:30.000007Z", "2027-01-05T14:05:30.000007Z"),
        ] {
            assert_eq!(text.parse::<At>().unwrap().to_string(), meant);
        }
        let ago = |text: &str| match text.parse() {
            Ok(At::Time(unix_us)) => unix_us,
            other => panic!("{other:?}"),
        };
        assert!(ago("2h ago") + 1_800_000_000 <= ago("90m ago"));
        for text in
            ["", "-1", "14:05", "2027-13-05", "2027-01-05T14:05+0100", "2027-01-05Zé", "99y ago"]
        {
            assert!(text.parse::<At>().is_err(), "{text}");
        }
    }
}
