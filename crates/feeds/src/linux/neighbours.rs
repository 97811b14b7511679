//! The neighbour entries that may send a route's packets astray, from `ip -j neigh show nud all` and `bridge -j fdb`.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use hopcheck_model::Name;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::device::{Device, Resolution, octets};
use crate::files::{self, Dumps};
use crate::forwarding::{BridgeEntry, ForwardingEntries, ForwardingEntry, OuterHeaders};

#[derive(Deserialize)]
struct IpNeighbour {
    dst: IpAddr,
    dev: Name,
    #[serde(default)]
    lladdr: String,
    #[serde(default)]
    state: Vec<String>,
    /// A flag is a key with no value.
    #[serde(flatten)]
    flags: BTreeMap<String, IgnoredAny>,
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
    /// Only on a bridge's own entries.
    master: Option<Name>,
    vlan: Option<u16>,
}

/// Call it once the device has its interfaces.
pub(super) fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    dumps.each(&["fdb.json"], |text| {
        let all = files::json::<Vec<Forwarding>>(text)?;
        let bridged = Vec::from_iter(all.iter().filter(|it| it.master.is_some()).map(|it| {
            BridgeEntry { device: it.ifname.clone(), mac: octets(&it.mac), vlan: it.vlan }
        }));
        let all = all.into_iter().filter_map(|it| {
            let Forwarding { mac, ifname, exit, dst, port, vni, src_vni, .. } = it;
            let outer = OuterHeaders { has_port: port.is_some(), vni, src_vni };
            Some(ForwardingEntry { device: ifname, mac: octets(&mac), end: dst?, exit, outer })
        });
        let mut all = ForwardingEntries::from_iter(all);
        all.extend(bridged);
        device.forwarding = Some(Arc::new(all));
        Ok(())
    })?;
    dumps.each(&["neigh.json"], |text| add(device, text)).map(drop)
}

fn add(device: &mut Device, text: &str) -> anyhow::Result<()> {
    for IpNeighbour { dst, dev, lladdr, state, flags } in files::json::<Vec<IpNeighbour>>(text)? {
        if !lladdr.is_empty() && !state.iter().any(|it| it == "NOARP") {
            device.answers.entry(dev.clone()).or_default().insert(dst, octets(&lladdr));
        }
        let resolution = match state.first().map(String::as_str) {
            // Under traffic an entry is `FAILED` only until the next packet. An answer takes no time.
            Some("FAILED" | "INCOMPLETE") => Resolution::Failed,
            Some(state @ ("PERMANENT" | "NOARP")) if state == "PERMANENT" || !lladdr.is_empty() => {
                let is_by_hand = state == "PERMANENT" || !flags.contains_key("extern_learn");
                Resolution::Fixed { mac: octets(&lladdr), is_by_hand }
            }
            _ => {
                let own = device.interfaces.get_mut(&dev).filter(|_| !lladdr.is_empty());
                own.map(|it| Arc::make_mut(&mut it.learnt).insert(dst, octets(&lladdr)));
                continue;
            }
        };
        if let Some(interface) = device.interfaces.get_mut(&dev) {
            interface.resolutions.insert(dst, resolution);
        }
    }
    Ok(())
}
