//! Where a router's VXLAN devices send the frames for each link-layer address.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use hopcheck_model::Name;

/// What a forwarding entry says of its frames' outer headers. The kernel lists a port or a VNI only
/// if it isn't the device's.
#[derive(Default)]
pub struct OuterHeaders {
    pub has_port: bool,
    pub vni: Option<u32>,
    /// On a device for many VNIs, the one that the entry is for.
    pub src_vni: Option<u32>,
}

pub struct ForwardingEntry {
    /// Empty if the dump doesn't say.
    pub device: Name,
    pub mac: Vec<u8>,
    pub end: IpAddr,
    /// The port that its packets must leave by.
    pub exit: Option<Name>,
    pub outer: OuterHeaders,
}

/// A bridge hands the frames for a link-layer address to this one of its members.
pub struct BridgeEntry {
    pub device: Name,
    pub mac: Vec<u8>,
    pub vlan: Option<u16>,
}

/// By the device's name.
#[derive(Debug, Default, PartialEq)]
pub struct ForwardingEntries(BTreeMap<Name, DevicesEntries>);

#[derive(Debug, Default, PartialEq)]
struct DevicesEntries {
    remotes: BTreeMap<Vec<u8>, Vec<Remote>>,
    /// The link-layer addresses whose frames its bridge hands it, with the VLANs.
    bridged: BTreeMap<Vec<u8>, BTreeSet<Option<u16>>>,
}

#[derive(Debug, PartialEq)]
struct Remote {
    end: IpAddr,
    exit: Option<Name>,
    /// Its packets are unlike the device's others.
    differs: bool,
}

/// It stands for any other.
const ANY_MAC: &[u8] = &[0; 6];

impl FromIterator<ForwardingEntry> for ForwardingEntries {
    fn from_iter<T: IntoIterator<Item = ForwardingEntry>>(entries: T) -> Self {
        let mut all = Self::default();
        for ForwardingEntry { device, mac, end, exit, outer } in entries {
            // No route tells the way to a group, but the device itself has to be given one.
            let differs = outer.has_port
                || outer.vni.is_some() && outer.vni != outer.src_vni
                || end.is_multicast() && exit.is_some() && mac != ANY_MAC;
            let remote = Remote { end, exit: exit.filter(|_| !end.is_multicast()), differs };
            all.0.entry(device).or_default().remotes.entry(mac).or_default().push(remote);
        }
        all
    }
}

impl Extend<BridgeEntry> for ForwardingEntries {
    fn extend<T: IntoIterator<Item = BridgeEntry>>(&mut self, entries: T) {
        for BridgeEntry { device, mac, vlan } in entries {
            self.0.entry(device).or_default().bridged.entry(mac).or_default().insert(vlan);
        }
    }
}

impl DevicesEntries {
    /// Those by which frames for this link-layer address get to this tunnel end.
    fn reaching(&self, mac: &[u8], end: IpAddr) -> impl Iterator<Item = &Remote> + use<'_> {
        let all = self.remotes.get(mac).or_else(|| self.remotes.get(ANY_MAC)).into_iter().flatten();
        all.filter(move |it| it.end == end.to_canonical() || it.end.is_multicast())
    }
}

impl ForwardingEntries {
    fn reaching(&self, device: &str, mac: &[u8], end: IpAddr) -> Vec<&Remote> {
        self.0.get(device).map_or_else(Vec::new, |it| it.reaching(mac, end).collect())
    }

    fn vlans(&self, device: &str, mac: &[u8]) -> Option<&BTreeSet<Option<u16>>> {
        self.0.get(device)?.bridged.get(mac)
    }

    /// Whether frames for this link-layer address get to this tunnel end by the VXLAN devices beneath
    /// an interface. `vlan` is the interface's own, if it has one.
    pub(crate) fn carry(
        &self,
        (devices, vlan): (&[&str], Option<u16>),
        mac: &[u8],
        end: IpAddr,
    ) -> bool {
        let chosen = Vec::from_iter(devices.iter().filter(|it| self.is_bridged_to(it, mac, vlan)));
        // With no entry the bridge floods them, but not to a device of another VLAN.
        let mut flooded =
            devices.iter().filter(|it| devices.len() == 1 || self.vlans(it, mac).is_none());
        self.lead_to("", mac, end)
            || match chosen.is_empty() {
                true => flooded.any(|it| self.lead_to(it, mac, end)),
                false => chosen.iter().all(|it| self.lead_to(it, mac, end)),
            }
    }

    /// The link-layer addresses that any bridge has an entry for.
    pub fn bridged_macs(&self) -> BTreeSet<&[u8]> {
        self.0.values().flat_map(|it| it.bridged.keys()).map(Vec::as_slice).collect()
    }

    /// Whether a bridge hands this member the frames for a link-layer address.
    pub(crate) fn is_bridged_to(&self, member: &str, mac: &[u8], vlan: Option<u16>) -> bool {
        let fits = |own: &Option<u16>| own.zip(vlan).is_none_or(|(own, vlan)| own == vlan);
        self.vlans(member, mac).is_some_and(|it| it.iter().any(fits))
    }

    /// Whether a device sends frames for this link-layer address to this tunnel end, with its own VNI
    /// and UDP port.
    fn lead_to(&self, device: &str, mac: &[u8], end: IpAddr) -> bool {
        let all = self.reaching(device, mac, end);
        !all.is_empty() && all.iter().all(|it| !it.differs)
    }

    /// Of these neighbours, the tunnel ends for which an entry names a port, each with that port.
    pub fn exits<'a>(
        &self,
        neighbours: impl Iterator<Item = (&'a [u8], IpAddr)>,
    ) -> BTreeSet<(IpAddr, Name)> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for device in self.0.values() {
            let named = device.remotes.values().flatten().filter(|it| it.exit.is_some());
            for end in BTreeSet::from_iter(named.map(|it| it.end)) {
                all.entry(end).or_default().push(device);
            }
        }
        let remotes = neighbours.flat_map(|(mac, end)| {
            let devices = all.get(&end.to_canonical()).into_iter().flatten();
            devices.flat_map(move |it| it.reaching(mac, end))
        });
        remotes.filter_map(|it| Some((it.end, it.exit.clone()?))).collect()
    }

    /// Tells whether frames for a link-layer address get to a tunnel end in another way in `other`.
    pub fn differences<'a>(&'a self, other: &'a Self) -> impl Fn(&[u8], IpAddr) -> bool {
        let devices = BTreeSet::from_iter(self.0.keys().chain(other.0.keys())).into_iter();
        let changed = Vec::from_iter(devices.filter(|&it| self.0.get(it) != other.0.get(it)));
        move |mac, end| {
            changed.iter().any(|it| {
                self.reaching(it, mac, end) != other.reaching(it, mac, end)
                    || self.vlans(it, mac) != other.vlans(it, mac)
            })
        }
    }
}
