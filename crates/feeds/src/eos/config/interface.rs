//! The lines beneath one `interface`.

use std::collections::BTreeSet;
use std::net::IpAddr;

use hopcheck_model::{Hook, Match, Name, Prefix, Stage};

use super::line::{self, ConfigLine};
use super::{BOTH_WAYS, RunningConfig, UNKNOWN, doubt, is_harmless, known, packets_of, svis, to};
use crate::device::{Address, Device, InterfaceKind, gateway, host};

/// Gives an interface what only its configuration says: its VRF, its VLAN and its virtual addresses.
pub(super) fn describe(device: &mut Device, name: &str, config: &ConfigLine) {
    let lists_interfaces = device.lists_interfaces;
    let Some(own) = device.interfaces.get_mut(name) else { return };
    for line in &config.children {
        own.vlan = single_tag(line).or(own.vlan);
        own.has_unknown_vlan &= own.vlan.is_none();
        match line.words[..] {
            ["vrf", vrf] | ["vrf", "forwarding", vrf] => own.vrf = Some(vrf.into()),
            ["shutdown"] if !lists_interfaces => own.is_down = true,
            _ => {}
        }
        // With no list of interfaces, one address would be taken for all that the switch has.
        if let Some(ip) = virtual_address(&line.words).filter(|_| lists_interfaces) {
            let around = own.addresses.iter().map(|it| it.subnet).find(|it| it.covers(host(ip)));
            if own.addresses.iter().all(|it| it.ip != ip) {
                own.addresses.push(Address { ip, subnet: around.unwrap_or(host(ip)) });
            }
        }
    }
}

/// The VLAN of a subinterface that takes frames with just that tag.
fn single_tag(line: &ConfigLine) -> Option<u16> {
    match (&line.words[..], &line.children[..]) {
        (["encapsulation", "dot1q", "vlan", tag], _) => tag.parse().ok(),
        (["encapsulation", "vlan"], [only]) if let ["client", "dot1q", tag] = only.words[..] => {
            tag.parse().ok()
        }
        _ => None,
    }
}

/// One that it shares with other routers, by VARP or VRRP, or as an anycast gateway.
fn virtual_address(words: &[&str]) -> Option<IpAddr> {
    match words {
        ["ip" | "ipv6", "virtual-router", "address", ip]
        | ["ip" | "ipv6", "address", "virtual", ip, ..]
        | ["vrrp", _, "ip" | "ipv4" | "ipv6", ip, ..] => gateway(ip.split('/').next()?),
        _ => None,
    }
}

/// The directions in which a line can act.
fn stages(words: &[&str]) -> &'static [Stage] {
    match words {
        ["ip" | "ipv6", "access-group", .., "out"] | ["traffic-policy", "output", ..] => {
            &[Stage::Out]
        }
        ["ip" | "ipv6", "access-group" | "verify", ..]
        | ["traffic-policy" | "flow-spec", ..]
        | ["service-policy", "type", "pbr", "input", ..]
        | ["vrf", "selection", ..] => &[Stage::In],
        _ => BOTH_WAYS,
    }
}

impl RunningConfig<'_> {
    pub(super) fn doubt_interface(&self, device: &mut Device, name: &str, config: &ConfigLine) {
        let kind = InterfaceKind::by_name(name);
        // Routes by a tunnel are unmodelled already, and the others carry none of the network's traffic.
        if !matches!(kind, InterfaceKind::Port | InterfaceKind::Vxlan) {
            return;
        }
        for line in &config.children {
            let (words, id) = (&line.words[..], format!("{} on {name}", line.text()));
            if let (["vrrp", ..], Some(ip)) = (words, virtual_address(words)) {
                let why = "only the group's master has this address";
                device.add_unmodelled(id, to(host(ip)), Some(Hook::Route { length: 128 }), why);
            } else if !self.may_act(line) {
                continue;
            } else if kind == InterfaceKind::Vxlan {
                device.add_unmodelled(id, packets_of(words), None, UNKNOWN);
            } else if let ["ip", "nat", _, "static", ..] = words {
                doubt_static_nat(device, &self.ports_above(device, name), words, &id);
            } else {
                doubt(
                    device,
                    &self.ports_above(device, name),
                    stages(words),
                    packets_of(words),
                    &id,
                );
            }
        }
    }

    fn may_act(&self, line: &ConfigLine) -> bool {
        let words = &line.words[..];
        let is_named =
            |it: &&ConfigLine| words[0] == "service-profile" || it.words.last() == words.last();
        let steers = |it: &ConfigLine| words[0] == "service-policy" && it.words.contains(&"pbr");
        let mut policies = self.lines.iter().filter(|it| it.words[0] == "policy-map");
        match words {
            ["encapsulation", ..] => single_tag(line).is_none(),
            _ if ConfigLine::is_among(words, known::ACTING_ON_INTERFACE) => true,
            _ if !is_harmless(words, known::HARMLESS_ON_INTERFACE) => true,
            // A class of service may be dropped outright, and a policy that isn't for QoS may steer it.
            ["service-policy" | "service-profile", ..] => {
                policies.any(|it| is_named(&it) && (it.has(&["drop"]) || steers(it)))
            }
            _ => false,
        }
    }

    /// The routed ports whose packets may pass this interface.
    pub(super) fn ports_above(&self, device: &Device, name: &str) -> BTreeSet<Name> {
        if !device.interfaces.contains_key(name) && !is_spelled_out(name) {
            return device.ports().filter(|it| it.1.is_for_data()).map(|it| it.0.clone()).collect();
        }
        let bond = self.interfaces.get(name).and_then(|it| it.settings(&["channel-group"]).last());
        let bond = bond.and_then(|it| it.first()).map(|number| format!("Port-Channel{number}"));
        let carrier = bond.as_deref().unwrap_or(name);
        let is_above = |it: &&Name| it.split_once('.').is_some_and(|it| it.0 == carrier);
        let mut ports = BTreeSet::from_iter(device.interfaces.keys().filter(is_above).cloned());
        ports.extend([name.into(), carrier.into()]);
        let config = self.interfaces.get(carrier);
        let says_routed =
            |it: &ConfigLine| it.children.iter().any(|it| it.words == ["no", "switchport"]);
        let is_routed = device.interfaces.get(carrier).is_some_and(|it| it.is_port());
        if !is_routed && !config.is_some_and(says_routed) {
            match config.and_then(|it| self.switched_vlans(device, it)) {
                Some(carried) => ports.extend(carried.into_keys()),
                None => ports.extend(svis(device, &line::vlans("all"))),
            }
        }
        ports
    }
}

/// Whether it names one interface as the dumps do. A range or an abbreviation may stand for any.
fn is_spelled_out(name: &str) -> bool {
    let kind = name.trim_end_matches(|it: char| it.is_ascii_digit() || "/.".contains(it));
    ["Ethernet", "Port-Channel", "Vlan", "Recirc-Channel"].contains(&kind)
}

/// Such a rule swaps two addresses: in the sources of packets one way, and in the destinations the other.
fn doubt_static_nat(device: &mut Device, ports: &BTreeSet<Name>, words: &[&str], id: &str) {
    let addresses = words.iter().filter(|it| it.contains('.')).filter_map(|it| it.parse().ok());
    let [original, translated] = Vec::<Prefix>::from_iter(addresses)[..] else {
        return doubt(device, ports, BOTH_WAYS, packets_of(words), id);
    };
    let from = |src: Prefix| Match { src: Some(src.into()), ..Match::ANY };
    // Only the plain form is known to act on an outside port, in these directions.
    let is_plain =
        words[2] == "source" && !words.iter().any(|it| matches!(*it, "ingress" | "group"));
    let pairs = [(original, translated), (translated, original)];
    for (inside, outside) in pairs.into_iter().take(if is_plain { 1 } else { 2 }) {
        doubt(device, ports, if is_plain { &[Stage::In] } else { BOTH_WAYS }, to(outside), id);
        doubt(device, ports, if is_plain { &[Stage::Out] } else { BOTH_WAYS }, from(inside), id);
        let (id, hook) = (format!("{id}, its target"), Hook::Route { length: 128 });
        device.add_unmodelled(id, to(inside), Some(hook), "NAT sends packets there");
    }
}
