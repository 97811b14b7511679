//! The kernel's neighbour entries that have failed, or were set by hand or by a routing daemon.
//!
//! They are polled, since the kernel announces every refresh of every entry, and few of those matter.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use hopcheck_feeds::Resolution;
use hopcheck_feeds::linux::{ForwardingEntries, OuterHeaders};
use hopcheck_model::Name;
use netlink_packet_core::NlasIterator;

use crate::netlink::Dump;

const HEADER_BYTES: usize = 12;
const ADDRESS: u16 = 1;
const LINK_ADDRESS: u16 = 2;
const UDP_PORT: u16 = 6;
const VNI: u16 = 7;
const EXIT: u16 = 8;
const SOURCE_VNI: u16 = 11;
const BRIDGE: u8 = 7;
const EXTERN_LEARN: u8 = 0x10;
const INCOMPLETE: u16 = 0x01;
const FAILED: u16 = 0x20;
const NOARP: u16 = 0x40;
const PERMANENT: u16 = 0x80;

/// So many that have failed are remembered after the kernel has collected their entries.
const MOST_REMEMBERED: usize = 4096;

/// By the index of the interface, and the neighbour's address.
#[derive(Clone, Default, PartialEq)]
pub struct Gateways(pub BTreeMap<(u32, IpAddr), Resolution>);

#[derive(Default)]
pub struct Poll {
    /// Those for which the kernel was asking, or had given up, at the last poll.
    unanswered: BTreeSet<(u32, IpAddr)>,
    /// Those that had failed when the kernel collected their entries, and have not answered since.
    collected: BTreeSet<(u32, IpAddr)>,
    failed: BTreeSet<(u32, IpAddr)>,
}

impl Poll {
    /// Under traffic an entry is `FAILED` only until the next packet. So one has also failed if the
    /// kernel is asking for it at two polls in a row.
    pub fn read(&mut self) -> anyhow::Result<Gateways> {
        let neighbours = Vec::from_iter(entries(&Dump::of_neighbours(0)?));
        // Read after the neighbours, since FRR installs the forwarding entry first.
        let forwarding =
            neighbours.iter().any(Entry::is_fixed).then(forwarding_entries).transpose()?;
        Ok(self.handle(neighbours, forwarding))
    }

    fn handle(
        &mut self,
        neighbours: Vec<Entry>,
        forwarding: Option<ForwardingEntries>,
    ) -> Gateways {
        let (mut all, asked) = (BTreeMap::new(), std::mem::take(&mut self.unanswered));
        let (mut gone, mut failed) = (std::mem::take(&mut self.failed), BTreeSet::new());
        for entry in neighbours {
            let key = (entry.index, entry.address);
            let had_failed = gone.remove(&key) | self.collected.remove(&key);
            if entry.is_fixed() {
                let tunnels =
                    forwarding.as_ref().map(|it| it.leading_to(&entry.mac, entry.address));
                let (mac, is_by_hand) = (entry.mac, entry.state == PERMANENT);
                all.insert(key, Resolution::Fixed { mac, is_by_hand, tunnels });
            } else if matches!(entry.state, INCOMPLETE | FAILED) {
                self.unanswered.insert(key);
                failed.extend(
                    (entry.state == FAILED || had_failed || asked.contains(&key)).then_some(key),
                );
            }
        }
        self.collected.extend(gone.into_iter().take(MOST_REMEMBERED - self.collected.len()));
        self.failed = failed;
        all.extend(self.failed.union(&self.collected).map(|&it| (it, Resolution::Failed)));
        Gateways(all)
    }
}

fn forwarding_entries() -> anyhow::Result<ForwardingEntries> {
    let interfaces = nix::net::if_::if_nameindex()?;
    let names = interfaces.iter().map(|it| (it.index(), Name::from(&*it.name().to_string_lossy())));
    let (names, dump) = (BTreeMap::from_iter(names), Dump::of_neighbours(BRIDGE)?);
    let named = |it: Entry| Some((names.get(&it.index)?.clone(), it.mac, it.address, it.outer));
    Ok(entries(&dump).filter_map(named).collect())
}

impl Gateways {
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

impl Entry {
    /// The kernel's own entries for multicast, and on a port without ARP, are `NOARP` too.
    fn is_fixed(&self) -> bool {
        self.state == PERMANENT || self.state == NOARP && self.is_learned
    }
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
                has_exit: value(EXIT).is_some(),
                vni: number(VNI),
                src_vni: number(SOURCE_VNI),
            },
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const REACHABLE: u16 = 0x02;

    #[test]
    fn a_gateway_has_failed_from_its_second_poll_without_an_answer_until_it_answers() {
        let mut poll = Poll::default();
        for (state, has_failed) in [
            (Some(INCOMPLETE), false),
            (Some(REACHABLE), false),
            (Some(INCOMPLETE), false),
            (Some(INCOMPLETE), true),
            (None, true),
            (Some(INCOMPLETE), true),
            (Some(REACHABLE), false),
            (None, false),
            (Some(FAILED), true),
        ] {
            let entry = state.map(|state| Entry {
                index: 1,
                state,
                is_learned: false,
                address: [10, 0, 0, 1].into(),
                mac: Vec::new(),
                outer: OuterHeaders::default(),
            });
            assert_eq!(poll.handle(Vec::from_iter(entry), None).0.len(), usize::from(has_failed));
        }
    }
}
