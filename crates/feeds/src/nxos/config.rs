//! `show running-config`, for the tunnels' ends and for what the other dumps don't show.
//!
//! Each line is read, is known to be harmless, or makes its routed port or the whole switch unmodelled.

use anyhow::{Context, ensure};
use hopcheck_model::{Match, Name, Stage};

use crate::config_lines::{self, ConfigLine};
use crate::device::{Device, Tunnel};

const UNKNOWN: &str = "this line of its configuration isn't read";
const VXLAN_PORT: u16 = 4789;

/// How the lines begin that can't change where a packet is routed, beyond what the routes show. All that is
/// indented beneath one is harmless too.
const HARMLESS: &[&str] = &[
    // Running and watching the switch.
    "version, hostname, switchname, vdc, boot, line, feature, feature-set, install, license, clock, ntp, cli",
    "username, password, role, aaa, tacacs-server, radius-server, ssh, nxapi, grpc, ip tacacs, ip radius",
    "ip domain-lookup, ip domain-name, ip domain-list, ip name-server, ip host, callhome, scheduler",
    "logging, snmp-server, rmon, icam, sflow, flow, telemetry, event manager, track, copp, control-plane",
    // The link layer, queues, and how the chip's memory is split.
    "cfs, cdp, lldp, lacp, udld, spanning-tree, errdisable, port-channel, vpc, system vlan, system jumbomtu",
    "system default switchport, mac address-table aging-time, interface breakout, class-map, system qos",
    "hardware access-list tcam, hardware profile, system routing, ip load-sharing, policy-map type qos",
    "policy-map type queuing, policy-map type network-qos, ip arp timeout, ip dhcp relay, service dhcp",
    // These make routes, or are for multicast.
    "router, route-map, ip prefix-list, ipv6 prefix-list, ip as-path, ip community-list, ip route, ipv6 route",
    "key chain, bfd, nv overlay evpn, evpn, fabric forwarding, ip pim, ip igmp, ip msdp, ip mroute",
    // These act only where another line applies them.
    "ip access-list, ipv6 access-list, mac access-list, object-group",
];
const HARMLESS_IN_VRF: &[&str] = &["description, vni, rd, address-family"];
const HARMLESS_IN_VLAN: &[&str] = &["name, vn-segment, state active"];
const HARMLESS_ON_INTERFACE: &[&str] = &[
    "description, shutdown, ip address, ipv6 address, ipv6 link-local, ip unnumbered, vrf member, ip forward",
    "channel-group, encapsulation dot1q, mac-address, switchport mode access, switchport mode trunk",
    "switchport access, switchport trunk, medium, mtu, speed, duplex, negotiate, fec, flowcontrol, link debounce",
    "lacp, vpc, spanning-tree, lldp, cdp, udld, storm-control, priority-flow-control, bandwidth, delay",
    "autostate, load-interval, logging, snmp, service-policy type qos, service-policy type queuing",
    "ip redirects, ipv6 redirects, ip unreachables, ip proxy-arp, ip arp timeout, ipv6 nd, ip dhcp relay",
    "ip router, ipv6 router, ip ospf, ospfv3, isis, ip eigrp, ip summary-address, ip passive-interface, bfd",
    "ip pim, ip igmp, hsrp, vrrp, vrrpv3, fabric forwarding",
    "host-reachability, advertise virtual-rmac, source-interface, member vni, global",
];

pub(super) struct Configuration<'a>(Vec<ConfigLine<'a>>);

/// A banner's text lies between two of a character that its writer chose.
pub(super) fn without_banners(text: &str) -> anyhow::Result<String> {
    let whole = format!("\n{text}");
    let (mut text, mut kept) = (whole.as_str(), String::new());
    while let Some((before, banner)) = text.split_once("\nbanner ") {
        let mut rest = banner.split_once(' ').map_or("", |it| it.1).trim_start().chars();
        let after = rest.next().and_then(|mark| rest.as_str().split_once(mark));
        text = after.context("a banner has no end; run `show running-config` again")?.1;
        kept.push_str(before);
    }
    Ok(kept + text)
}

fn is_harmless(words: &[&str], harmless: &[&str]) -> bool {
    ConfigLine::is_among(words.strip_prefix(&["no"]).unwrap_or(words), harmless)
}

impl<'a> Configuration<'a> {
    pub fn parse(text: &'a str) -> anyhow::Result<Self> {
        let lines = config_lines::parse(text)?;
        // It has no last line that would show it whole, but these follow the interfaces.
        let has = |word| lines.iter().any(|it| it.words[0] == word);
        ensure!(has("interface") && has("line"), "it is cut off; run `show running-config` again");
        Ok(Self(lines))
    }

    pub fn has_ipv6(&self) -> bool {
        self.0.iter().any(|it| it.has(&["ipv6", "address"]) || it.has(&["ipv6", "forward"]))
    }

    /// Call it once the device has its interfaces and their addresses.
    pub fn apply(&self, device: &mut Device) {
        for line in &self.0 {
            let (vrf, own, harmless) = match line.words[..] {
                ["interface", name] => {
                    self.add_tunnels(device, name, line);
                    line.children.iter().for_each(|it| doubt_interface(device, name.into(), it));
                    continue;
                }
                ["vrf", "context", vrf] => (vrf, &line.children[..], HARMLESS_IN_VRF),
                ["vlan", _] => ("", &line.children[..], HARMLESS_IN_VLAN),
                _ => ("default", std::slice::from_ref(line), HARMLESS),
            };
            for line in own {
                if let ["ip", "route", dst, ref rest @ ..] = line.words[..] {
                    config_lines::note_route(device, vrf, dst, rest);
                }
                if !is_harmless(&line.words, harmless) && !is_harmless(&line.words, HARMLESS) {
                    device.add_unmodelled(line.text(), Match::ANY, None, UNKNOWN);
                }
            }
        }
    }

    /// A pair of switches shares the secondary address of the source.
    fn add_tunnels(&self, device: &mut Device, name: &str, own: &ConfigLine) {
        let source =
            own.settings(&["source-interface"]).find_map(|it| device.interfaces.get(*it.first()?));
        let addresses = source.map(|it| it.addresses.clone()).unwrap_or_default();
        for line in &self.0 {
            let ["vrf", "context", vrf] = line.words[..] else { continue };
            let Some(&vni) = line.settings(&["vni"]).find_map(|it| it.first()) else { continue };
            if own.settings(&["member", "vni"]).any(|it| it == [vni, "associate-vrf"]) {
                device.tunnels.extend(addresses.iter().map(|address| Tunnel {
                    interface: name.into(),
                    address: Some(address.ip),
                    udp_port: Some(VXLAN_PORT),
                    vni: vni.parse().ok(),
                    vrf: Some(vrf.into()),
                    ..Tunnel::default()
                }));
            }
        }
    }
}

fn doubt_interface(device: &mut Device, name: Name, line: &ConfigLine) {
    let words = line.words.strip_prefix(&["no"]).unwrap_or(&line.words);
    if words == ["switchport"] || is_harmless(words, HARMLESS_ON_INTERFACE) {
        return;
    }
    let id = format!("{name}: {}", line.text());
    let has_parts = device.interfaces.values().any(|it| it.parent.as_ref() == Some(&name));
    match device.interfaces.get(&name) {
        Some(own) if own.is_port() && !has_parts => {
            device.doubt_port(&name, Stage::In, Match::ANY, id.clone(), UNKNOWN);
            device.doubt_port(&name, Stage::Out, Match::ANY, format!("{id}, leaving"), UNKNOWN);
        }
        // Its packets arrive by other ports.
        _ => device.add_unmodelled(id, Match::ANY, None, UNKNOWN),
    }
}
