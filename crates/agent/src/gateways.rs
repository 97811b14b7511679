//! The kernel's neighbour entries that have failed, or were set by hand.
//!
//! They are polled, since the kernel announces every refresh of every entry, and few of those matter.

use std::collections::BTreeMap;
use std::net::IpAddr;

use hopcheck_feeds::Resolution;
use netlink_packet_core::NlasIterator;

use crate::netlink::Dump;

const HEADER_BYTES: usize = 12;
const ADDRESS: u16 = 1;
const LINK_ADDRESS: u16 = 2;
const INCOMPLETE: u16 = 0x01;
const FAILED: u16 = 0x20;
const PERMANENT: u16 = 0x80;

/// By the index of the interface, and the neighbour's address.
#[derive(Clone, Default, PartialEq)]
pub struct Gateways(pub BTreeMap<(u32, IpAddr), Resolution>);

impl Gateways {
    /// As they are now. One that had failed stays so while the kernel asks for it again.
    pub fn read_again(&self) -> anyhow::Result<Gateways> {
        let entry = |payload: &[u8]| {
            let (header, attributes) = payload.split_at_checked(HEADER_BYTES)?;
            let index = u32::from_ne_bytes(*header[4..].first_chunk()?);
            let state = u16::from_ne_bytes(*header[8..].first_chunk()?);
            matches!(state, INCOMPLETE | FAILED | PERMANENT).then_some(())?;
            let value = |kind| {
                let mut all = NlasIterator::new(attributes).map_while(Result::ok);
                all.find(|it| it.kind() == kind).map(|it| it.value().to_vec())
            };
            let address = value(ADDRESS)?;
            let ipv4 = <[u8; 4]>::try_from(&address[..]).map(IpAddr::from);
            let key = (index, ipv4.or(<[u8; 16]>::try_from(&address[..]).map(IpAddr::from)).ok()?);
            let resolution = match state {
                PERMANENT => Resolution::Fixed(value(LINK_ADDRESS).unwrap_or_default()),
                INCOMPLETE if self.0.get(&key) != Some(&Resolution::Failed) => return None,
                _ => Resolution::Failed,
            };
            Some((key, resolution))
        };
        let dump = Dump::of_neighbours()?;
        Ok(Gateways(dump.messages().filter_map(|it| entry(it.payload())).collect()))
    }

    /// Whether a next hop's entry is another in `other`.
    pub fn differ_for(&self, other: &Gateways, (index, gateway): (u32, Option<IpAddr>)) -> bool {
        gateway.is_some_and(|it| self.0.get(&(index, it)) != other.0.get(&(index, it)))
    }
}
