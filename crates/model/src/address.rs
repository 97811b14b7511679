//! Addresses, prefixes and masks of both families.
//!
//! An address is a left-aligned `u128`: IPv4 fills the top 32 bits and leaves the rest zero, so one
//! piece of prefix arithmetic serves both families. Bits outside a prefix or mask are always zero.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::str::FromStr;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Family {
    V4,
    V6,
}

impl Family {
    pub const ALL: [Family; 2] = [Family::V4, Family::V6];

    /// Bits in an address.
    pub const fn width(self) -> u8 {
        match self {
            Family::V4 => 32,
            Family::V6 => 128,
        }
    }

    /// The family and left-aligned bits of an address.
    pub fn split(address: IpAddr) -> (Family, u128) {
        match address {
            IpAddr::V4(address) => (Family::V4, u128::from(address.to_bits()) << 96),
            IpAddr::V6(address) => (Family::V6, address.to_bits()),
        }
    }

    /// The address that left-aligned `bits` stand for.
    pub fn address(self, bits: u128) -> IpAddr {
        match self {
            Family::V4 => Ipv4Addr::from_bits((bits >> 96) as u32).into(),
            Family::V6 => Ipv6Addr::from_bits(bits).into(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("{0:?} is not an IP address; write one like 10.1.0.1 or 2001:db8::1")]
    Address(String),
    #[error("{text:?} is not a prefix length; write a number from 0 to {width}")]
    Length { text: String, width: u8 },
    #[error("the mask {0:?} is of the other address family; write both in the same one")]
    MaskFamily(String),
}

fn parse_address(text: &str) -> Result<(Family, u128), AddressError> {
    text.parse().map(Family::split).map_err(|_| AddressError::Address(text.into()))
}

/// Ordered by family, then address, then length, so a prefix comes right before those inside it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Prefix {
    family: Family,
    // Two halves keep the alignment at 8, and a prefix at 24 bytes instead of 32.
    high: u64,
    low: u64,
    length: u8,
}

impl Prefix {
    /// Clears the host bits. Panics if `length` is too long for the family.
    #[inline]
    pub fn new(family: Family, bits: u128, length: u8) -> Prefix {
        assert!(length <= family.width(), "a /{length} does not fit {family:?}");
        let bits = bits & Prefix::mask_of(length);
        Prefix { family, high: (bits >> 64) as u64, low: bits as u64, length }
    }

    /// The default route's prefix.
    pub fn all(family: Family) -> Prefix {
        Prefix::new(family, 0, 0)
    }

    #[inline]
    pub fn host(family: Family, bits: u128) -> Prefix {
        Prefix::new(family, bits, family.width())
    }

    /// The top `length` bits set.
    #[inline]
    pub const fn mask_of(length: u8) -> u128 {
        if length == 0 { 0 } else { u128::MAX << (128 - length as u32) }
    }

    pub fn family(self) -> Family {
        self.family
    }

    pub fn bits(self) -> u128 {
        u128::from(self.high) << 64 | u128::from(self.low)
    }

    pub fn length(self) -> u8 {
        self.length
    }

    #[inline]
    pub fn mask(self) -> u128 {
        Prefix::mask_of(self.length)
    }

    /// The bits with all that follow the prefix set, IPv4's unused 96 included.
    #[inline]
    pub fn last(self) -> u128 {
        self.bits() | !self.mask()
    }

    #[inline]
    pub fn holds(self, family: Family, address: u128) -> bool {
        self.family == family && address & self.mask() == self.bits()
    }

    /// Whether `other` is this prefix or lies inside it.
    #[inline]
    pub fn covers(self, other: Prefix) -> bool {
        self.length <= other.length && self.holds(other.family, other.bits())
    }

    #[inline]
    pub fn overlaps(self, other: Prefix) -> bool {
        self.covers(other) || other.covers(self)
    }
}

impl FromStr for Prefix {
    type Err = AddressError;

    /// Takes a prefix or a bare address, and ignores host bits.
    fn from_str(text: &str) -> Result<Prefix, AddressError> {
        let Some((address, length)) = text.split_once('/') else {
            return parse_address(text).map(|(family, bits)| Prefix::host(family, bits));
        };
        let (family, bits) = parse_address(address)?;
        match length.parse() {
            Ok(number) if number <= family.width() && !length.starts_with('+') => {
                Ok(Prefix::new(family, bits, number))
            }
            _ => Err(AddressError::Length { text: length.into(), width: family.width() }),
        }
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.family.address(self.bits()), self.length)
    }
}

impl fmt::Debug for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// In binary, one byte numbers the lengths of both families: IPv6's 0 to 128, then IPv4's.
const FIRST_V4_CODE: u8 = 129;

impl Serialize for Prefix {
    /// In binary, only the bytes that the length reaches follow it.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_str(self);
        }
        let mut bytes = [0; 17];
        bytes[0] = self.length + if self.family == Family::V4 { FIRST_V4_CODE } else { 0 };
        bytes[1..].copy_from_slice(&self.bits().to_be_bytes());
        serializer.serialize_bytes(&bytes[..1 + usize::from(self.length.div_ceil(8))])
    }
}

impl<'de> Deserialize<'de> for Prefix {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Prefix, D::Error> {
        if deserializer.is_human_readable() {
            return String::deserialize(deserializer)?.parse().map_err(de::Error::custom);
        }
        let damaged = || de::Error::custom("not a prefix");
        let (&code, given) =
            <&[u8]>::deserialize(deserializer)?.split_first().ok_or_else(damaged)?;
        let (family, length) = match code.checked_sub(FIRST_V4_CODE) {
            Some(length) => (Family::V4, length),
            None => (Family::V6, code),
        };
        if length > family.width() || given.len() != usize::from(length.div_ceil(8)) {
            return Err(damaged());
        }
        let mut bytes = [0; 16];
        bytes[..given.len()].copy_from_slice(given);
        Ok(Prefix::new(family, u128::from_be_bytes(bytes), length))
    }
}

/// The addresses of one family that equal `bits` wherever `mask` has a 1. The mask may have gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Masked {
    pub family: Family,
    pub bits: u128,
    pub mask: u128,
}

impl Masked {
    /// Clears what lies outside the mask or the family's width.
    pub fn new(family: Family, bits: u128, mask: u128) -> Masked {
        let mask = mask & Prefix::mask_of(family.width());
        Masked { family, bits: bits & mask, mask }
    }

    #[inline]
    pub fn holds(self, family: Family, address: u128) -> bool {
        self.family == family && address & self.mask == self.bits
    }

    #[inline]
    pub fn overlaps(self, other: Masked) -> bool {
        self.family == other.family && (self.bits ^ other.bits) & self.mask & other.mask == 0
    }

    /// The longest prefix that holds all these addresses.
    pub fn enclosing(self) -> Prefix {
        Prefix::new(self.family, self.bits, self.mask.leading_ones() as u8)
    }

    /// The same addresses as a prefix, unless the mask has gaps.
    pub fn as_prefix(self) -> Option<Prefix> {
        Some(self.enclosing()).filter(|prefix| prefix.mask() == self.mask)
    }
}

impl From<Prefix> for Masked {
    fn from(prefix: Prefix) -> Masked {
        Masked { family: prefix.family, bits: prefix.bits(), mask: prefix.mask() }
    }
}

impl FromStr for Masked {
    type Err = AddressError;

    /// Takes a prefix, a bare address or `address/mask`.
    fn from_str(text: &str) -> Result<Masked, AddressError> {
        match text.split_once('/') {
            Some((address, mask)) if mask.contains(['.', ':']) => {
                let (family, bits) = parse_address(address)?;
                let (mask_family, mask_bits) = parse_address(mask)?;
                if mask_family != family {
                    return Err(AddressError::MaskFamily(mask.into()));
                }
                Ok(Masked::new(family, bits, mask_bits))
            }
            _ => text.parse::<Prefix>().map(Masked::from),
        }
    }
}

impl fmt::Display for Masked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.as_prefix() {
            Some(prefix) => prefix.fmt(f),
            None => {
                write!(f, "{}/{}", self.family.address(self.bits), self.family.address(self.mask))
            }
        }
    }
}
