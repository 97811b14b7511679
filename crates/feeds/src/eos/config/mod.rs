//! `show running-config`, for what the dumps of routes and interfaces don't show.
//!
//! Each line is read, is [known](known) to be harmless, or makes what it may touch unmodelled: the ports
//! above its interface or VLAN, or else the whole switch.

mod interface;
mod known;
mod line;
mod switched;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::RangeInclusive;

use hopcheck_model::{Family, Hook, Match, Name, Prefix, Stage};

use self::line::ConfigLine;
use crate::device::{DEFAULT_VRF, Device, Resolution, host};

const UNKNOWN: &str = "this line of its configuration isn't read";
const BOTH_WAYS: &[Stage] = &[Stage::In, Stage::Out];

pub(super) struct RunningConfig<'a> {
    lines: Vec<ConfigLine<'a>>,
    /// Each with its profile's commands among its own.
    interfaces: BTreeMap<&'a str, ConfigLine<'a>>,
    trunk_groups: BTreeMap<u16, Vec<&'a str>>,
}

impl<'a> RunningConfig<'a> {
    pub fn parse(text: &'a str) -> anyhow::Result<RunningConfig<'a>> {
        let (mut lines, mut interfaces) = (Vec::new(), BTreeMap::<_, ConfigLine>::new());
        for line in line::parse(text)? {
            match line.words[..] {
                ["interface", name] if name != "defaults" => {
                    let empty = ConfigLine { words: line.words.clone(), children: Vec::new() };
                    interfaces.entry(name).or_insert(empty).children.extend(line.children);
                }
                _ => lines.push(line),
            }
        }
        anyhow::ensure!(
            !interfaces.is_empty(),
            "it has no interface; run `show running-config` again"
        );
        // A file that was put together from some sections has neither the heading nor the `end`.
        let has_heading = text.lines().any(|it| it.trim_end() == "! Command: show running-config");
        anyhow::ensure!(
            !has_heading || lines.iter().any(|it| it.words == ["end"]),
            "it stops short of its `end`; run `show running-config` again"
        );
        for own in interfaces.values_mut() {
            let is_its = |it: &&ConfigLine| {
                let name = it.words.strip_prefix(&["interface", "profile"]);
                own.settings(&["profile"]).any(|own| Some(own) == name)
            };
            let commands = lines.iter().filter(is_its).flat_map(|it| it.settings(&["command"]));
            let commands = commands.map(|it| ConfigLine { words: it.into(), children: Vec::new() });
            own.children.extend(Vec::from_iter(commands));
        }
        Ok(RunningConfig { trunk_groups: switched::trunk_groups(&lines), lines, interfaces })
    }

    /// Old releases leave it out of `show interfaces`.
    pub fn vxlan_port(&self, interface: &str) -> Option<u16> {
        self.interfaces
            .get(interface)?
            .settings(&["vxlan", "udp-port"])
            .last()?
            .first()?
            .parse()
            .ok()
    }

    /// Call it once the device has its interfaces.
    pub fn describe_interfaces(&self, device: &mut Device) {
        for (name, own) in &self.interfaces {
            interface::describe(device, name, own);
            let is_switched = device.interfaces.get(*name).is_some_and(|it| it.master.is_some());
            if is_switched {
                device.interface(name).switched = self.switched_vlans(device, own);
            }
        }
    }

    /// Call it once those have their VRFs, and it is known where they forward.
    pub fn add_effects(&self, device: &mut Device) {
        for (name, own) in &self.interfaces {
            self.doubt_interface(device, name, own);
        }
        self.lines.iter().for_each(|line| self.add_global(device, line));
    }

    fn add_global(&self, device: &mut Device, line: &ConfigLine) {
        let doubt_ports = |device: &mut Device, ports: BTreeSet<Name>| {
            doubt(device, &ports, BOTH_WAYS, packets_of(&line.words), &line.text())
        };
        match line.words[..] {
            ["vlan", list] => {
                for own in &line.children {
                    if !is_harmless(&own.words, known::HARMLESS_IN_VLAN) {
                        let (ports, id) = (svis(device, &line::vlans(list)), own.text());
                        doubt(device, &ports, BOTH_WAYS, Match::ANY, &format!("{id} in {list}"));
                    }
                }
            }
            ["ip", "arp", "inspection", "vlan", list] => {
                doubt_ports(device, svis(device, &line::vlans(list)))
            }
            ["mac", "address-table", "static", _, "vlan", list, "drop"] => {
                doubt_ports(device, svis(device, &line::vlans(list)))
            }
            ["monitor", "session", _, "destination", "Cpu" | "cpu" | "tunnel", ..] => {}
            // Such a port sends only copies.
            ["monitor", "session", _, "destination", ref named @ ..] => {
                let named = named.iter().flat_map(|it| it.split(',')).filter(|it| !it.is_empty());
                doubt_ports(device, named.flat_map(|it| self.ports_above(device, it)).collect())
            }
            ["no", "ip", "routing", ref vrf @ ..]
            | ["no", "ipv6", "unicast-routing", ref vrf @ ..]
                if let [] | ["vrf", _] = vrf =>
            {
                let family = if line.words[1] == "ip" { Family::V4 } else { Family::V6 };
                let vrf = vrf.last().map_or(DEFAULT_VRF, Name::new);
                let forwarding = device.ports().filter(|(_, it)| {
                    it.vrf() == vrf && !it.does_not_forward.contains(&family) && it.is_for_data()
                });
                let ports = forwarding.map(|it| it.0.clone()).collect();
                doubt(device, &ports, &[Stage::In], to(Prefix::all(family)), &line.text());
            }
            ["ip" | "ipv6", "route", "vrf", vrf, dst, ref rest @ ..] => {
                note_route(device, vrf, dst, rest)
            }
            ["ip" | "ipv6", "route", dst, ref rest @ ..] => {
                note_route(device, &DEFAULT_VRF, dst, rest)
            }
            ["arp", "vrf", vrf, ip, mac, "arpa", ..] => fix_neighbour(device, vrf, ip, mac),
            ["arp", ip, mac, "arpa", ..] => fix_neighbour(device, &DEFAULT_VRF, ip, mac),
            ["ipv6", "neighbor", .., ip, port, mac] if let Ok(ip) = ip.parse() => {
                if let Some(own) = device.interfaces.get_mut(port) {
                    own.resolutions.insert(ip, fixed(mac));
                }
            }
            ["ip", "decap-group", ..] if let Some(ends) = decap_addresses(line) => {
                for end in ends {
                    device.add_unmodelled(line.text(), to(end), None, "it ends a tunnel");
                }
            }
            ["traffic-policies"] => {
                // A policy for all of a VRF's ports.
                for vrf in line.children.iter().filter(|it| it.words[0] == "vrf") {
                    let is_in_it = |it: &crate::Interface| vrf.words.contains(&it.vrf().as_str());
                    let ports = device.ports().filter(|it| is_in_it(it.1) && it.1.is_for_data());
                    let ports = ports.filter(|_| vrf.has(&["traffic-policy"]));
                    doubt_ports(device, ports.map(|it| it.0.clone()).collect());
                }
            }
            // A pseudowire takes the frames of its ports.
            ["patch", "panel"] => {
                let connectors = line.children.iter().flat_map(|it| it.settings(&["connector"]));
                let named = connectors
                    .filter_map(|it| it.iter().skip_while(|it| **it != "interface").nth(1));
                doubt_ports(device, named.flat_map(|it| self.ports_above(device, it)).collect())
            }
            // These are shut down by default.
            ["directflow" | "openflow"] | ["router", "segment-security"]
                if line.children.is_empty() || line.settings(&["shutdown"]).next().is_some() => {}
            _ if is_harmless(&line.words, known::HARMLESS) => {}
            _ => device.add_unmodelled(line.text(), packets_of(&line.words), None, UNKNOWN),
        }
    }
}

fn is_harmless(words: &[&str], harmless: &[&str]) -> bool {
    match words {
        ["no" | "default", rest @ ..] => {
            ConfigLine::is_among(rest, harmless)
                || ConfigLine::is_among(rest, known::OFF_BY_DEFAULT)
        }
        _ => ConfigLine::is_among(words, harmless),
    }
}

/// A command of `ip` or `ipv6` is for that family alone.
fn packets_of(words: &[&str]) -> Match {
    match words {
        ["ip", ..] => to(Prefix::all(Family::V4)),
        ["ipv6", ..] => to(Prefix::all(Family::V6)),
        _ => Match::ANY,
    }
}

fn to(dst: Prefix) -> Match {
    Match { dst: Some(dst.into()), ..Match::ANY }
}

fn doubt(device: &mut Device, ports: &BTreeSet<Name>, stages: &[Stage], packets: Match, id: &str) {
    for &stage in stages.iter().filter(|_| !ports.is_empty()) {
        let hook = Hook::Filter { stage, priority: i64::MAX, ports: Some(ports.iter().collect()) };
        device.add_unmodelled(id, packets, Some(hook), UNKNOWN);
    }
}

/// The interfaces that route for these VLANs.
fn svis(device: &Device, vlans: &[RangeInclusive<u16>]) -> BTreeSet<Name> {
    let is_among = |name: &&Name| {
        let number = name.strip_prefix("Vlan").and_then(|it| it.parse().ok());
        number.is_some_and(|number| vlans.iter().any(|it| it.contains(&number)))
    };
    device.interfaces.keys().filter(is_among).cloned().collect()
}

/// `None` if the group names none, or takes those of an interface.
fn decap_addresses(group: &ConfigLine) -> Option<Vec<Prefix>> {
    let all = group.settings(&["tunnel", "decap-ip"]).map(|it| it.first()?.parse().ok());
    let all = all.collect::<Option<Vec<_>>>()?;
    (!all.is_empty() && !group.has(&["tunnel", "decap-interface"])).then_some(all)
}

/// Its distance follows its port or gateway, and comes before any keyword.
fn note_route(device: &mut Device, vrf: &str, dst: &str, rest: &[&str]) {
    let words =
        rest.iter().take_while(|it| !matches!(**it, "tag" | "name" | "metric" | "label" | "vni"));
    words.for_each(|it| device.note_static_route(vrf, dst, it));
}

fn fix_neighbour(device: &mut Device, vrf: &str, ip: &str, mac: &str) {
    let Ok(ip) = ip.parse::<IpAddr>() else { return };
    for own in device.interfaces.values_mut().filter(|it| it.vrf() == vrf) {
        if own.addresses.iter().any(|it| it.subnet.covers(host(ip))) {
            own.resolutions.insert(ip, fixed(mac));
        }
    }
}

/// EOS writes a MAC address with colons or with dots.
fn fixed(mac: &str) -> Resolution {
    let number = u64::from_str_radix(&mac.replace([':', '.'], ""), 16).unwrap_or_default();
    Resolution::Fixed { mac: number.to_be_bytes()[2..].into(), is_by_hand: true }
}
