//! The kinds and modes of interfaces, and the flags of bridges' members, that are known to pass routed packets.

use hopcheck_model::{Family, Stage};
use serde_json::Value;

use super::{IpLink, IpLinks};
use crate::device::{Device, InterfaceKind, is_link_local};

/// For a routed port. A dump with no details gives no kind, and nor does a NIC.
const PLAIN_KINDS: [&str; 14] = [
    "",
    "veth",
    "bridge",
    "bond",
    "team",
    "vlan",
    "macvlan",
    "macvtap",
    "tun",
    "dsa",
    "ipoib",
    "ppp",
    "wwan",
    "netdevsim",
];
/// In these a macvlan takes just the frames for its own address.
const PLAIN_MACVLAN_MODES: [&str; 3] = ["bridge", "vepa", "private"];
/// Where spanning tree blocks one member, it has another way.
const PLAIN_STATES: [&str; 2] = ["forwarding", "blocking"];
/// A member with these on still passes the frames that its bridge routes.
const HARMLESS_FLAGS: [&str; 16] = [
    "hairpin",
    "guard",
    "root_block",
    "fastleave",
    "learning",
    "flood",
    "mcast_flood",
    "bcast_flood",
    "mcast_to_unicast",
    "neigh_suppress",
    "neigh_vlan_suppress",
    "proxy_arp_wifi",
    "vlan_tunnel",
    "isolated",
    "topology_change_ack",
    "config_pending",
];

impl IpLinks {
    /// Declares the ports whose link layer may stop packets. Call it once the device has its settings.
    pub(super) fn doubt_ports(&self, device: &mut Device) {
        for link @ IpLink { ifname, linkinfo, .. } in self.0.values() {
            let Some(port) = device.interfaces.get(ifname).cloned() else { continue };
            let (kind, mode) = (linkinfo.info_kind.as_str(), linkinfo.info_data.get("mode"));
            let mut doubt = |name, stages: &[Stage], id: &str, why| {
                for &stage in stages {
                    self.add_unmodelled(device, name, stage, format!("{id} {ifname}"), why);
                }
            };
            // One in `passthru` mode drops its parent's frames even while it is down.
            if let Some(parent) =
                port.parent.as_ref().filter(|_| matches!(kind, "macvlan" | "macvtap"))
                && !is_among(mode, &PLAIN_MACVLAN_MODES)
            {
                doubt(
                    parent,
                    &[Stage::In],
                    "macvlan",
                    "its mode takes frames by more than their destination",
                );
            }
            if port.is_down {
                continue;
            }
            if linkinfo.info_slave_kind == "bridge" && !link.is_a_plain_member() {
                let why = "it is up, and its bridge may pass no frames by it, or only some";
                doubt(ifname, &[Stage::In, Stage::Out], "bridge member", why);
            }
            if !port.is_port() || port.kind != InterfaceKind::Port {
                continue;
            }
            if !PLAIN_KINDS.contains(&kind) {
                // Every edge port is a source, so an idle one mustn't put all packets in doubt.
                let is_idle = port.addresses.iter().all(|it| is_link_local(it.ip));
                let stages = if is_idle { &[Stage::Out][..] } else { &[Stage::In, Stage::Out] };
                doubt(
                    ifname,
                    stages,
                    "interface",
                    "its kind may not pass every packet that is routed to it",
                );
            } else if link.has("NOARP") && link.has("BROADCAST") {
                let why = "it neither asks for neighbours' addresses nor answers for its own";
                for family in Family::ALL {
                    device.doubt_neighbours(ifname, family, &format!("NOARP on {ifname}"), why);
                }
            }
        }
    }
}

impl IpLink {
    fn is_a_plain_member(&self) -> bool {
        let settings = &self.linkinfo.info_slave_data;
        let is_off = |flag| settings.get(flag).is_some_and(|it| *it == false);
        let mut on = settings.iter().filter(|it| *it.1 == true);
        is_among(settings.get("state"), &PLAIN_STATES)
            && on.all(|it| HARMLESS_FLAGS.contains(&it.0.as_str()))
            && !(is_off("learning") && is_off("flood"))
    }
}

/// True too if the dump doesn't give it.
fn is_among(setting: Option<&Value>, allowed: &[&str]) -> bool {
    setting.and_then(Value::as_str).is_none_or(|it| allowed.contains(&it))
}
