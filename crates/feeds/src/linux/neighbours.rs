//! The neighbour entries that may send a route's packets astray, from `ip -j neigh` and `bridge -j fdb`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use hopcheck_model::Name;
use serde::Deserialize;

use crate::device::{Device, Resolution, octets};
use crate::files::{self, Dumps};

#[derive(Deserialize)]
struct Entry {
    dst: IpAddr,
    dev: Name,
    #[serde(default)]
    lladdr: String,
    #[serde(default)]
    state: Vec<String>,
}

#[derive(Deserialize)]
struct Forwarding {
    mac: String,
    /// `bridge fdb show dev …` leaves it out.
    #[serde(default, alias = "dev")]
    ifname: Name,
    #[serde(rename = "viaIf")]
    exit: Option<Name>,
    dst: Option<IpAddr>,
    port: Option<u16>,
    vni: Option<u32>,
    src_vni: Option<u32>,
}

/// What a forwarding entry says of its frames' outer headers. The kernel lists a port or a VNI only
/// if it isn't the device's.
#[derive(Default)]
pub struct OuterHeaders {
    pub has_port: bool,
    /// It names the port that they leave by.
    pub has_exit: bool,
    pub vni: Option<u32>,
    /// On a device for many VNIs, the one that the entry is for.
    pub src_vni: Option<u32>,
}

/// A VXLAN device's entry: the device, a link-layer address, and a tunnel end.
pub type ForwardingEntry = (Name, Vec<u8>, IpAddr, OuterHeaders);

pub struct ForwardingEntries(BTreeMap<Name, DevicesEntries>);

/// By link-layer address, each tunnel end, and whether its packets are unlike the device's others.
type DevicesEntries = BTreeMap<Vec<u8>, Vec<(IpAddr, bool)>>;

/// It stands for any other.
const ANY_MAC: &[u8] = &[0; 6];

impl FromIterator<ForwardingEntry> for ForwardingEntries {
    fn from_iter<T: IntoIterator<Item = ForwardingEntry>>(entries: T) -> Self {
        let mut all = Self(BTreeMap::new());
        for (device, mac, end, outer) in entries {
            // The entry for any address has the port that the device itself was given.
            let differs = outer.has_port
                || outer.vni.is_some() && outer.vni != outer.src_vni
                || outer.has_exit && mac != ANY_MAC;
            all.0.entry(device).or_default().entry(mac).or_default().push((end, differs));
        }
        all
    }
}

impl ForwardingEntries {
    /// The devices that send frames for this link-layer address to this tunnel end, with their own VNI
    /// and UDP port, and by its route.
    pub fn leading_to(&self, mac: &[u8], end: IpAddr) -> BTreeSet<Name> {
        let leads = |entries: &DevicesEntries| {
            let ends = entries.get(mac).or(entries.get(ANY_MAC)).into_iter().flatten();
            let mut ends =
                ends.filter(|it| it.0 == end.to_canonical() || it.0.is_multicast()).peekable();
            ends.peek().is_some() && ends.all(|&(_, differs)| !differs)
        };
        self.0.iter().filter(|it| leads(it.1)).map(|it| it.0.clone()).collect()
    }
}

/// Call it once the device has its interfaces.
pub(super) fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    let mut forwarding = None;
    dumps.each(&["fdb.json"], |text| {
        let all = files::json::<Vec<Forwarding>>(text)?.into_iter();
        let all = all.filter_map(|Forwarding { mac, ifname, exit, dst, port, vni, src_vni }| {
            let (has_port, has_exit) = (port.is_some(), exit.is_some());
            Some((ifname, octets(&mac), dst?, OuterHeaders { has_port, has_exit, vni, src_vni }))
        });
        forwarding = Some(ForwardingEntries::from_iter(all));
        Ok(())
    })?;
    dumps.each(&["neigh.json"], |text| add(device, text, forwarding.as_ref())).map(drop)
}

fn add(
    device: &mut Device,
    text: &str,
    forwarding: Option<&ForwardingEntries>,
) -> anyhow::Result<()> {
    for Entry { dst, dev, lladdr, state } in files::json::<Vec<Entry>>(text)? {
        let resolution = match state.first().map(String::as_str) {
            // Under traffic an entry is `FAILED` only until the next packet. An answer takes no time.
            Some("FAILED" | "INCOMPLETE") => Resolution::Failed,
            Some(state @ ("PERMANENT" | "NOARP")) if state == "PERMANENT" || !lladdr.is_empty() => {
                let mac = octets(&lladdr);
                let tunnels = forwarding.map(|it| it.leading_to(&mac, dst));
                Resolution::Fixed { mac, is_by_hand: state == "PERMANENT", tunnels }
            }
            _ => continue,
        };
        if let Some(interface) = device.interfaces.get_mut(&dev) {
            interface.resolutions.insert(dst, resolution);
        }
    }
    Ok(())
}
