//! The neighbour entries that may send a route's packets astray, from `ip -j neigh` and `bridge -j fdb`.

use std::collections::BTreeSet;
use std::net::IpAddr;

use hopcheck_model::Name;
use serde::Deserialize;

use crate::device::{Device, Resolution};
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
}

/// The link-layer addresses that VXLAN devices have entries for, each with a tunnel end.
pub struct ForwardingEntries(pub BTreeSet<(Vec<u8>, IpAddr)>);

impl ForwardingEntries {
    /// Whether frames for this link-layer address go to this tunnel end. The one of all zeros stands for any other.
    pub fn lead_to(&self, mac: &[u8], end: IpAddr) -> bool {
        let ends = |mac: &[u8]| {
            let later = self.0.range((mac.to_vec(), IpAddr::from([0; 4]))..);
            Vec::from_iter(later.take_while(|it| it.0 == mac).map(|it| it.1))
        };
        let ends = Some(ends(mac)).filter(|it| !it.is_empty()).unwrap_or_else(|| ends(&[0; 6]));
        ends.iter().any(|it| *it == end.to_canonical() || it.is_multicast())
    }
}

fn octets(mac: &str) -> Vec<u8> {
    mac.split(':').filter_map(|it| u8::from_str_radix(it, 16).ok()).collect()
}

/// Call it once the device has its interfaces.
pub(super) fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    let mut forwarding = None;
    dumps.each(&["fdb.json"], |text| {
        let all = files::json::<Vec<Forwarding>>(text)?.into_iter();
        let all = all.filter_map(|it| Some((octets(&it.mac), it.dst?)));
        forwarding = Some(ForwardingEntries(all.collect()));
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
            _ => continue,
        };
        if let Some(interface) = device.interfaces.get_mut(&dev) {
            interface.resolutions.insert(dst, resolution);
        }
    }
    Ok(())
}
