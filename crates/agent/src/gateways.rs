//! The kernel's neighbour entries: those that have failed, are fixed, or have been learnt.
//!
//! They are polled, since the kernel announces every refresh of every entry, and few of those matter.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use hopcheck_feeds::{BridgeEntry, ForwardingEntries, ForwardingEntry, OuterHeaders, Resolution};
use hopcheck_model::Name;
use netlink_packet_core::NlasIterator;

use crate::netlink::Dump;

const HEADER_BYTES: usize = 12;
const ADDRESS: u16 = 1;
const LINK_ADDRESS: u16 = 2;
const VLAN: u16 = 5;
const UDP_PORT: u16 = 6;
const VNI: u16 = 7;
const EXIT: u16 = 8;
const MASTER: u16 = 9;
const SOURCE_VNI: u16 = 11;
const BRIDGE: u8 = 7;
const EXTERN_LEARN: u8 = 0x10;
const INCOMPLETE: u16 = 0x01;
const FAILED: u16 = 0x20;
const NOARP: u16 = 0x40;
const PERMANENT: u16 = 0x80;

/// The index of an interface, and an address.
pub type Neighbour = (u32, IpAddr);

#[derive(Clone, Default, PartialEq)]
pub struct Gateways {
    pub resolutions: BTreeMap<Neighbour, Resolution>,
    pub forwarding: Arc<ForwardingEntries>,
    /// By interface, the link-layer addresses of the neighbours that a bridge has an entry for.
    pub bridged: BTreeMap<u32, BTreeMap<IpAddr, Vec<u8>>>,
    /// By interface, the link-layer addresses of the neighbours whose entries aren't fixed.
    pub learnt: BTreeMap<u32, Arc<BTreeMap<IpAddr, Vec<u8>>>>,
    /// Those that had failed when the kernel collected their entries, and have not answered since.
    pub collected: BTreeSet<Neighbour>,
}

/// What the observer knows to be not worth remembering.
pub enum Forget {
    /// They have been no route's next hop since they failed.
    Hosts(Vec<Neighbour>),
    /// The link of this interface has gone down, and may come back with anything on it.
    Link(u32),
}

#[derive(Default)]
pub struct Poll {
    /// Those for which the kernel was asking, or had given up, at the last poll.
    unanswered: BTreeSet<Neighbour>,
    collected: BTreeSet<Neighbour>,
    failed: BTreeSet<Neighbour>,
}

impl Poll {
    /// Under traffic an entry is `FAILED` only until the next packet. So one has also failed if the
    /// kernel is asking for it at two polls in a row.
    pub fn read(&mut self) -> anyhow::Result<Gateways> {
        let neighbours = Vec::from_iter(entries(&Dump::of_neighbours(0)?));
        // Read after the neighbours, since FRR installs the forwarding entry first.
        let forwarding = forwarding_entries()?;
        let (macs, mut bridged) = (forwarding.bridged_macs(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for it in neighbours.iter().filter(|it| it.state != NOARP && macs.contains(&it.mac[..])) {
            bridged.entry(it.index).or_default().insert(it.address, it.mac.clone());
        }
        Ok(Gateways { forwarding: forwarding.into(), bridged, ..self.handle(neighbours) })
    }

    pub fn forget(&mut self, what: Forget) {
        match what {
            Forget::Hosts(all) => all.iter().for_each(|it| _ = self.collected.remove(it)),
            Forget::Link(index) => {
                for all in [&mut self.unanswered, &mut self.failed, &mut self.collected] {
                    all.retain(|it| it.0 != index);
                }
            }
        }
    }

    fn handle(&mut self, neighbours: Vec<NeighbourMessage>) -> Gateways {
        let (mut all, asked) = (BTreeMap::new(), std::mem::take(&mut self.unanswered));
        let (mut gone, mut failed) = (std::mem::take(&mut self.failed), BTreeSet::new());
        let mut learnt = BTreeMap::<_, Arc<BTreeMap<_, _>>>::new();
        for entry in neighbours {
            let key = (entry.index, entry.address);
            let had_failed = gone.remove(&key) | self.collected.remove(&key);
            if entry.is_fixed() {
                let (mac, is_by_hand) = (entry.mac, entry.state == PERMANENT || !entry.is_learned);
                all.insert(key, Resolution::Fixed { mac, is_by_hand });
            } else if matches!(entry.state, INCOMPLETE | FAILED) {
                self.unanswered.insert(key);
                failed.extend(
                    (entry.state == FAILED || had_failed || asked.contains(&key)).then_some(key),
                );
            } else if entry.state != NOARP {
                let own = Arc::make_mut(learnt.entry(entry.index).or_default());
                own.insert(entry.address, entry.mac);
            }
        }
        self.collected.extend(gone);
        self.failed = failed;
        all.extend(self.failed.union(&self.collected).map(|&it| (it, Resolution::Failed)));
        Gateways {
            resolutions: all,
            learnt,
            collected: self.collected.clone(),
            ..Gateways::default()
        }
    }
}

fn forwarding_entries() -> anyhow::Result<ForwardingEntries> {
    let interfaces = nix::net::if_::if_nameindex()?;
    let names = interfaces.iter().map(|it| (it.index(), Name::from(&*it.name().to_string_lossy())));
    let (names, dump) = (BTreeMap::from_iter(names), Dump::of_neighbours(BRIDGE)?);
    let named = |NeighbourMessage { index, mac, address, exit, outer, .. }| {
        // `ip` too calls an interface that is gone by its index.
        let name = |it| names.get(&it).cloned().unwrap_or_else(|| format!("if{it}").into());
        let (device, exit) = (names.get(&index)?.clone(), exit.map(name));
        Some(ForwardingEntry { device, mac, end: address, exit, outer })
    };
    let mut all = ForwardingEntries::from_iter(entries(&dump).filter_map(named));
    all.extend(dump.messages().filter_map(|message| {
        let (header, attributes) = message.payload().split_at_checked(HEADER_BYTES)?;
        let index = u32::from_ne_bytes(*header[4..].first_chunk()?);
        let value = |kind| attribute(attributes, kind);
        let vlan = value(VLAN).and_then(|it| Some(u16::from_ne_bytes(*it.first_chunk()?)));
        let mac = value(MASTER).and(value(LINK_ADDRESS))?;
        Some(BridgeEntry { device: names.get(&index)?.clone(), mac, vlan })
    }));
    Ok(all)
}

impl Gateways {
    pub fn has_failed(&self, neighbour: &Neighbour) -> bool {
        self.resolutions.get(neighbour) == Some(&Resolution::Failed)
    }

    /// Whether what becomes of the routes with these next hops may be otherwise with `other`.
    /// Where a bridge has a neighbour matters only on the `damaged` interfaces.
    pub fn differ_for(
        &self,
        other: &Gateways,
        mut hops: impl Iterator<Item = Neighbour>,
        damaged: &BTreeSet<u32>,
    ) -> bool {
        if (&self.resolutions, &self.forwarding, &self.bridged)
            == (&other.resolutions, &other.forwarding, &other.bridged)
        {
            return false;
        }
        let (is_sent_otherwise, mut seen) =
            (self.forwarding.differences(&other.forwarding), BTreeSet::new());
        let differs = |hop: Neighbour| {
            let own = self.resolutions.get(&hop);
            let [bridged, others] =
                [self, other].map(|it| it.bridged_mac(hop).filter(|_| damaged.contains(&hop.0)));
            let mac = own.and_then(Resolution::mac).or(bridged);
            (own, bridged) != (other.resolutions.get(&hop), others)
                || mac.is_some_and(|mac| seen.insert(hop) && is_sent_otherwise(mac, hop.1))
        };
        // These decide whether a route that comes later can be lowered by itself.
        self.exits() != other.exits() || hops.any(differs)
    }

    fn bridged_mac(&self, (index, address): Neighbour) -> Option<&[u8]> {
        Some(self.bridged.get(&index)?.get(&address)?)
    }

    fn exits(&self) -> BTreeSet<(IpAddr, Name)> {
        let fixed = self.resolutions.iter().filter_map(|(key, it)| Some((it.mac()?, key.1)));
        self.forwarding.exits(fixed)
    }
}

/// A neighbour's, or a VXLAN device's for a link-layer address, whose `address` is the tunnel's end.
struct NeighbourMessage {
    index: u32,
    state: u16,
    /// By a routing daemon.
    is_learned: bool,
    address: IpAddr,
    mac: Vec<u8>,
    exit: Option<u32>,
    outer: OuterHeaders,
}

impl NeighbourMessage {
    /// The kernel's own entries for multicast, on `lo` and in tunnels are `NOARP` too.
    fn is_fixed(&self) -> bool {
        let is_unicast = self.mac.len() == 6 && self.mac[0] & 1 == 0 && self.mac != [0; 6];
        self.state == PERMANENT || self.state == NOARP && (self.is_learned || is_unicast)
    }
}

fn attribute(attributes: &[u8], kind: u16) -> Option<Vec<u8>> {
    let mut all = NlasIterator::new(attributes).map_while(Result::ok);
    all.find(|it| it.kind() == kind).map(|it| it.value().to_vec())
}

fn entries(dump: &Dump) -> impl Iterator<Item = NeighbourMessage> {
    dump.messages().filter_map(|message| {
        let (header, attributes) = message.payload().split_at_checked(HEADER_BYTES)?;
        let value = |kind| attribute(attributes, kind);
        let number = |kind| Some(u32::from_ne_bytes(*value(kind)?.first_chunk()?));
        let address = value(ADDRESS)?;
        let ipv4 = <[u8; 4]>::try_from(&address[..]).map(IpAddr::from);
        Some(NeighbourMessage {
            index: u32::from_ne_bytes(*header[4..].first_chunk()?),
            state: u16::from_ne_bytes(*header[8..].first_chunk()?),
            is_learned: header[10] & EXTERN_LEARN != 0,
            address: ipv4.or(<[u8; 16]>::try_from(&address[..]).map(IpAddr::from)).ok()?,
            mac: value(LINK_ADDRESS).unwrap_or_default(),
            exit: number(EXIT),
            outer: OuterHeaders {
                has_port: value(UDP_PORT).is_some(),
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
            let entry = state.map(|state| entry(1, state));
            assert_eq!(
                poll.handle(Vec::from_iter(entry)).resolutions.len(),
                usize::from(has_failed)
            );
        }
    }

    #[test]
    fn a_dead_gateway_is_remembered_among_any_number_of_hosts() {
        let mut poll = Poll::default();
        poll.handle((1..=5000).map(|it| entry(it, FAILED)).collect());
        let mut hosts = poll.handle(Vec::new()).collected;
        let gateway = (1, entry(5000, FAILED).address);
        assert!(hosts.remove(&gateway));
        poll.forget(Forget::Hosts(hosts.into_iter().collect()));
        poll.forget(Forget::Link(2));
        assert_eq!(poll.handle(Vec::new()).resolutions, [(gateway, Resolution::Failed)].into());
    }

    fn entry(address: u32, state: u16) -> NeighbourMessage {
        NeighbourMessage {
            index: 1,
            state,
            is_learned: false,
            address: address.to_be_bytes().into(),
            mac: Vec::new(),
            exit: None,
            outer: OuterHeaders::default(),
        }
    }
}
