//! Parses a `match`.

use super::Malformed;
use super::field::{Field, Names, Object, Text, parse_line};
use crate::{Interval, Masked, Match, Network};
use serde::de::{Error, IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use std::fmt;

/// Parses a `match` object that stands alone.
pub fn parse_match(network: &Network, text: &[u8]) -> Result<Match, Malformed> {
    parse_line::<RawMatch>(text)?.resolve(network)
}

/// The value of an optional `match` field.
pub fn match_field(
    field: Option<Object<RawMatch>>,
    network: &impl Names,
) -> Result<Match, Malformed> {
    field.map_or(Ok(Match::ANY), |raw| raw.0.resolve(network).map_err(|it| it.inside("match")))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
pub struct RawMatch<'a> {
    vrf: Field<Text<'a>>,
    dst: Field<Text<'a>>,
    src: Field<Text<'a>>,
    proto: Field<RawInterval>,
    sport: Field<RawInterval>,
    dport: Field<RawInterval>,
    dscp: Field<RawInterval>,
}

impl RawMatch<'_> {
    pub fn resolve(self, network: &impl Names) -> Result<Match, Malformed> {
        Ok(Match {
            vrf: self.vrf.0.map(|name| name.vrf(network)).transpose()?,
            dst: masked("dst", self.dst)?,
            src: masked("src", self.src)?,
            proto: interval("proto", self.proto, Interval::ANY_PROTO)?,
            sport: interval("sport", self.sport, Interval::ANY_PORT)?,
            dport: interval("dport", self.dport, Interval::ANY_PORT)?,
            dscp: interval("dscp", self.dscp, Interval::ANY_DSCP)?,
        })
    }
}

fn masked(name: &str, field: Field<Text>) -> Result<Option<Masked>, Malformed> {
    field.0.map(|text| text.0.parse().map_err(|error| Malformed::new(name, error))).transpose()
}

fn interval(name: &str, field: Field<RawInterval>, any: Interval) -> Result<Interval, Malformed> {
    let Some(RawInterval(first, last)) = field.0 else { return Ok(any) };
    match first.max(last) {
        value if value > any.last.into() => {
            Err(Malformed::new(name, format!("{value} is out of range; use 0 to {}", any.last)))
        }
        _ => Ok(Interval::new(first as u16, last as u16)),
    }
}

struct RawInterval(u64, u64);

impl<'de> Deserialize<'de> for RawInterval {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct NumberOrRange;
        impl<'de> Visitor<'de> for NumberOrRange {
            type Value = RawInterval;
            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("a whole number, 0 or more, or a range like [1024, 65535]")
            }
            fn visit_u64<E>(self, value: u64) -> Result<RawInterval, E> {
                Ok(RawInterval(value, value))
            }
            fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<RawInterval, A::Error> {
                let Some(first) = list.next_element()? else {
                    return Err(Error::invalid_length(0, &self));
                };
                let last = list.next_element()?.ok_or_else(|| Error::invalid_length(1, &self))?;
                match list.next_element::<IgnoredAny>()? {
                    Some(_) => Err(Error::invalid_length(3, &self)),
                    None => Ok(RawInterval(first, last)),
                }
            }
        }
        deserializer.deserialize_any(NumberOrRange)
    }
}
