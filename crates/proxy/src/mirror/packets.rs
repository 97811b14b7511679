//! The packets that an entry's match fields pick.

use hopcheck_model::{Family, Interval, Masked, Match, Name, Prefix, Stage};

use super::Mirror;
use crate::mapping::HeaderField;
use crate::p4::{FieldInfo, FieldMatch, number};
use crate::pipeline::{EntryKey, Unknown, text};

/// The model counts no hops, so it takes a packet to have at least this many left.
const AMPLE_TTL: u16 = 16;
/// ICMPv6's types for multicast listeners and neighbour discovery.
const STAY_ON_A_LINK: [u16; 9] = [130, 131, 132, 133, 134, 135, 136, 137, 143];
/// Of a MAC address. No frame for a group is routed.
const GROUP_BIT: u128 = 1 << 40;

fn no_packets() -> Match {
    Match { proto: Interval::new(1, 0), ..Match::ANY }
}

#[derive(Clone, PartialEq)]
pub struct Packets {
    pub matching: Match,
    pub port: Option<Name>,
}

/// A ternary match on a field.
pub struct Bits {
    value: u128,
    mask: u128,
    width: u32,
}

impl Packets {
    pub const ALL: Self = Self { matching: Match::ANY, port: None };

    /// `None` if no packet is in both.
    pub fn intersection(&self, other: &Self) -> Option<Self> {
        let matching = self.matching.and(&other.matching)?;
        let port = self.port.clone().or(other.port.clone());
        (other.port.is_none() || other.port == port).then_some(Self { matching, port })
    }
}

impl Bits {
    pub fn of(field: &FieldMatch, info: &FieldInfo) -> Option<Self> {
        let width = u32::try_from(info.bitwidth).ok().filter(|it| (1..=128).contains(it))?;
        let first =
            |bits: u32| (bits <= width).then(|| Prefix::mask_of(bits as u8) >> (128 - width));
        let (value, mask) = match field {
            FieldMatch { exact: Some(it), .. } | FieldMatch { optional: Some(it), .. } => {
                (&it.value, first(width)?)
            }
            FieldMatch { lpm: Some(it), .. } => (&it.value, first(it.prefix_len.try_into().ok()?)?),
            FieldMatch { ternary: Some(it), .. } => (&it.value, number(&it.mask, width)?),
            _ => return None,
        };
        Some(Self { value: number(value, width).filter(|it| it & !mask == 0)?, mask, width })
    }

    pub fn address(&self, family: Family) -> Option<Masked> {
        let shift = 128 - self.width;
        (self.width <= family.width().into())
            .then(|| Masked::new(family, self.value << shift, self.mask << shift))
    }

    /// `None` if the mask has a gap.
    fn bounds(&self) -> Option<[u128; 2]> {
        let free = !self.mask & u128::MAX >> (128 - self.width);
        (free & free.wrapping_add(1) == 0).then_some([self.value, self.value | free])
    }
}

impl Mirror {
    /// `None` if they are no IP packets. If some field can't be modelled, they are too many, and
    /// the field is named.
    pub(super) fn packets_of(
        &self,
        key: &EntryKey,
        stage: Option<Stage>,
    ) -> Option<(Packets, Option<Unknown>)> {
        let (mut packets, mut left_out) = (Packets::ALL, None);
        for field in &key.matches {
            let info = self.pipeline.tables[&key.table].field(field.field_id);
            match info.and_then(|info| self.picked_by(field, info, stage)) {
                Some(picked) => packets = packets.intersection(&picked)?,
                None => {
                    left_out = Some(format!("its match on {}", info.map_or("?", |it| &it.name)))
                }
            }
        }
        Some((packets, left_out))
    }

    fn picked_by(
        &self,
        field: &FieldMatch,
        info: &FieldInfo,
        stage: Option<Stage>,
    ) -> Option<Packets> {
        let address = |family| Bits::of(field, info)?.address(family).map(Some);
        let interval = |all: Interval| {
            let [first, last] = match &field.range {
                Some(range) => [number(&range.low, 16)?, number(&range.high, 16)?],
                None => Bits::of(field, info)?.bounds()?,
            };
            (last <= all.last.into()).then(|| Interval::new(first as u16, last as u16))
        };
        // With the values that the field has in an IPv4 packet and in an IPv6 one.
        let families = |values: [u128; 2]| {
            let bits = Bits::of(field, info)?;
            let only = |family| Match { dst: Some(Prefix::all(family).into()), ..Match::ANY };
            Some(match values.map(|it| it & bits.mask == bits.value) {
                [true, true] => Match::ANY,
                [true, false] => only(Family::V4),
                [false, true] => only(Family::V6),
                [false, false] => no_packets(),
            })
        };
        let matching = match (self.pipeline.header_fields.get(&info.name)?, stage) {
            (HeaderField::Dst4, _) => Match { dst: address(Family::V4)?, ..Match::ANY },
            (HeaderField::Dst6, _) => Match { dst: address(Family::V6)?, ..Match::ANY },
            (HeaderField::Src4, _) => Match { src: address(Family::V4)?, ..Match::ANY },
            (HeaderField::Src6, _) => Match { src: address(Family::V6)?, ..Match::ANY },
            (HeaderField::Proto, _) => {
                Match { proto: interval(Interval::ANY_PROTO)?, ..Match::ANY }
            }
            (HeaderField::Sport, _) => Match { sport: interval(Interval::ANY_PORT)?, ..Match::ANY },
            (HeaderField::Dport, _) => Match { dport: interval(Interval::ANY_PORT)?, ..Match::ANY },
            (HeaderField::Dscp, _) => Match { dscp: interval(Interval::ANY_DSCP)?, ..Match::ANY },
            (HeaderField::IsIp, _) => families([1, 1])?,
            (HeaderField::IsIpv4, _) => families([1, 0])?,
            (HeaderField::IsIpv6, _) => families([0, 1])?,
            (HeaderField::EtherType, _) => families([0x0800, 0x86dd])?,
            (HeaderField::Ttl, _) => {
                (interval(Interval::ANY_PROTO)?.last < AMPLE_TTL).then(no_packets)?
            }
            (HeaderField::Icmpv6Type, _) => {
                let Interval { first, last } = interval(Interval::ANY_PROTO)?;
                (first..=last).all(|it| STAY_ON_A_LINK.contains(&it)).then(no_packets)?
            }
            (HeaderField::DstMac, _) => {
                let Bits { value, width, .. } = Bits::of(field, info)?;
                (width == 48 && value & GROUP_BIT != 0).then(no_packets)?
            }
            (HeaderField::Arp, _) => (Bits::of(field, info)?.value != 0).then(no_packets)?,
            (HeaderField::InPort, Some(Stage::In)) | (HeaderField::OutPort, Some(Stage::Out)) => {
                let own = text(&field.exact.as_ref().or(field.optional.as_ref())?.value, info);
                return Some(Packets { port: Some(self.names.port(&own)), ..Packets::ALL });
            }
            (HeaderField::InPort | HeaderField::OutPort, _) => return None,
        };
        Some(Packets { matching, port: None })
    }
}
