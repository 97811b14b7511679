//! The kernel's neighbour entries that have failed, or were set by hand or by a routing daemon.
//!
//! They are polled, since the kernel announces every refresh of every entry, and few of those matter.

use std::collections::BTreeMap;
use std::net::IpAddr;

use hopcheck_feeds::Resolution;
use hopcheck_feeds::linux::{ForwardingEntries, OuterHeaders};
use netlink_packet_core::NlasIterator;

use crate::netlink::Dump;

const HEADER_BYTES: usize = 12;
const ADDRESS: u16 = 1;
const LINK_ADDRESS: u16 = 2;
const UDP_PORT: u16 = 6;
const VNI: u16 = 7;
const SOURCE_VNI: u16 = 11;
const BRIDGE: u8 = 7;
const EXTERN_LEARN: u8 = 0x10;
const INCOMPLETE: u16 = 0x01;
const FAILED: u16 = 0x20;
const NOARP: u16 = 0x40;
const PERMANENT: u16 = 0x80;

/// By the index of the interface, and the neighbour's address.
#[derive(Clone, Default, PartialEq)]
pub struct Gateways(pub BTreeMap<(u32, IpAddr), Resolution>);

impl Gateways {
    /// As they are now. One that had failed stays so while the kernel asks for it again.
    pub fn read_again(&self) -> anyhow::Result<Gateways> {
        let (dump, mut forwarding) = (Dump::of_neighbours(0)?, None);
        let mut all = BTreeMap::new();
        for Entry { index, state, is_learned, address, mac, .. } in entries(&dump) {
            let resolution = match state {
                PERMANENT => Resolution::Fixed(mac),
                FAILED => Resolution::Failed,
                INCOMPLETE if self.0.get(&(index, address)) == Some(&Resolution::Failed) => {
                    Resolution::Failed
                }
                // Read after the neighbours, since FRR installs the forwarding entry first.
                NOARP if is_learned => {
                    if forwarding.is_none() {
                        let dump = Dump::of_neighbours(BRIDGE)?;
                        forwarding = Some(ForwardingEntries::from_iter(
                            entries(&dump).map(|it| (it.mac, it.address, it.outer)),
                        ));
                    }
                    if forwarding.as_ref().is_some_and(|it| it.lead_to(&mac, address)) {
                        Resolution::Learned(mac)
                    } else {
                        Resolution::NoTunnelEnd
                    }
                }
                _ => continue,
            };
            all.insert((index, address), resolution);
        }
        Ok(Gateways(all))
    }

    /// Whether a next hop's entry is another in `other`.
    pub fn differ_for(&self, other: &Gateways, (index, gateway): (u32, Option<IpAddr>)) -> bool {
        gateway.is_some_and(|it| self.0.get(&(index, it)) != other.0.get(&(index, it)))
    }
}

/// A neighbour's, or a VXLAN device's for a link-layer address, whose `address` is the tunnel's end.
struct Entry {
    index: u32,
    state: u16,
    /// By a routing daemon.
    is_learned: bool,
    address: IpAddr,
    mac: Vec<u8>,
    outer: OuterHeaders,
}

fn entries(dump: &Dump) -> impl Iterator<Item = Entry> {
    dump.messages().filter_map(|message| {
        let (header, attributes) = message.payload().split_at_checked(HEADER_BYTES)?;
        let value = |kind| {
            let mut all = NlasIterator::new(attributes).map_while(Result::ok);
            all.find(|it| it.kind() == kind).map(|it| it.value().to_vec())
        };
        let number = |kind| Some(u32::from_ne_bytes(*value(kind)?.first_chunk()?));
        let address = value(ADDRESS)?;
        let ipv4 = <[u8; 4]>::try_from(&address[..]).map(IpAddr::from);
        Some(Entry {
            index: u32::from_ne_bytes(*header[4..].first_chunk()?),
            state: u16::from_ne_bytes(*header[8..].first_chunk()?),
            is_learned: header[10] & EXTERN_LEARN != 0,
            address: ipv4.or(<[u8; 16]>::try_from(&address[..]).map(IpAddr::from)).ok()?,
            mac: value(LINK_ADDRESS).unwrap_or_default(),
            outer: OuterHeaders {
                has_port: value(UDP_PORT).is_some(),
                vni: number(VNI),
                src_vni: number(SOURCE_VNI),
            },
        })
    })
}
