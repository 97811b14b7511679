//! The neighbour entries that may send a route's packets astray, from `ip -j neigh` and `bridge -j fdb`.

use std::collections::BTreeSet;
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
    dst: Option<IpAddr>,
    port: Option<u16>,
    vni: Option<u32>,
    src_vni: Option<u32>,
}

/// What a forwarding entry says of its frames' outer headers. The kernel lists a port or a VNI only
/// if it isn't the device's.
pub struct OuterHeaders {
    pub has_port: bool,
    pub vni: Option<u32>,
    /// On a device for many VNIs, the one that the entry is for.
    pub src_vni: Option<u32>,
}

/// The link-layer addresses that VXLAN devices have entries for, each with a tunnel end, and
/// whether the entry has a VNI or a UDP port of its own.
pub struct ForwardingEntries(BTreeSet<(Vec<u8>, IpAddr, bool)>);

impl FromIterator<(Vec<u8>, IpAddr, OuterHeaders)> for ForwardingEntries {
    fn from_iter<T: IntoIterator<Item = (Vec<u8>, IpAddr, OuterHeaders)>>(all: T) -> Self {
        let differ = |it: OuterHeaders| it.has_port || it.vni.is_some() && it.vni != it.src_vni;
        Self(all.into_iter().map(|(mac, end, outer)| (mac, end, differ(outer))).collect())
    }
}

impl ForwardingEntries {
    /// Whether frames for this link-layer address go to this tunnel end, with their device's VNI and UDP
    /// port. The address of all zeros stands for any other.
    pub fn lead_to(&self, mac: &[u8], end: IpAddr) -> bool {
        let ends = |mac: &[u8]| {
            let later = self.0.range((mac.to_vec(), IpAddr::from([0; 4]), false)..);
            Vec::from_iter(later.take_while(|it| it.0 == mac).map(|it| (it.1, it.2)))
        };
        let ends = Some(ends(mac)).filter(|it| !it.is_empty()).unwrap_or_else(|| ends(&[0; 6]));
        let reaching =
            || ends.iter().filter(|it| it.0 == end.to_canonical() || it.0.is_multicast());
        reaching().next().is_some() && reaching().all(|&(_, differs)| !differs)
    }
}

/// Call it once the device has its interfaces.
pub(super) fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    let mut forwarding = None;
    dumps.each(&["fdb.json"], |text| {
        let all = files::json::<Vec<Forwarding>>(text)?.into_iter();
        let all = all.filter_map(|Forwarding { mac, dst, port, vni, src_vni }| {
            Some((octets(&mac), dst?, OuterHeaders { has_port: port.is_some(), vni, src_vni }))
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
            Some("FAILED") => Resolution::Failed,
            Some("PERMANENT") => Resolution::Fixed(octets(&lladdr)),
            Some("NOARP") if forwarding.is_some_and(|it| !it.lead_to(&octets(&lladdr), dst)) => {
                Resolution::NoTunnelEnd
            }
            Some("NOARP") if !lladdr.is_empty() => Resolution::Learned(octets(&lladdr)),
            _ => continue,
        };
        if let Some(interface) = device.interfaces.get_mut(&dev) {
            interface.resolutions.insert(dst, resolution);
        }
    }
    Ok(())
}
