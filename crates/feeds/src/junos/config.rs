//! The configuration, in braces or as `set` commands. It only says what the routes don't tell of.

use hopcheck_model::{Family, Match, Prefix, Stage};

use super::{doubt_all, port_name};
use crate::device::{Device, InterfaceKind, host};

/// What an interface's family may have that decides a packet's fate.
const ON_A_PORT: [&str; 5] = ["filter", "simple-filter", "rpf-check", "service", "ipsec-sa"];

/// Each statement, with the words of all the levels above it.
pub(super) struct Configuration(Vec<Vec<String>>);

impl Configuration {
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let words = |line: &str| Vec::from_iter(line.split_whitespace().map(String::from));
        let (mut all, mut levels) = (Vec::new(), Vec::<Vec<String>>::new());
        for line in text.lines().map(|it| it.split("##").next().unwrap_or_default().trim()) {
            if let Some(statement) = line.strip_prefix("set ").filter(|_| levels.is_empty()) {
                all.push(words(statement));
            } else if let Some(level) = line.strip_suffix('{') {
                levels.push(words(level));
            } else if let Some(statement) = line.strip_suffix(';') {
                all.push([levels.concat(), words(statement)].concat());
            } else if line == "}" {
                levels.pop();
            }
        }
        anyhow::ensure!(levels.is_empty(), "it is cut off");
        anyhow::ensure!(!all.is_empty(), "it is no Junos configuration");
        all.retain(|it| it.iter().all(|it| it != "inactive:"));
        Ok(Self(all))
    }

    fn statements(&self) -> impl Iterator<Item = Vec<&str>> {
        self.0.iter().map(|it| it.iter().map(String::as_str).collect())
    }

    /// Without such a policy, only a route's selected next hop is installed.
    pub fn may_balance_load(&self) -> bool {
        let has = |words: [&str; 2]| self.0.iter().any(|it| it.windows(2).any(|it| it == words));
        has(["forwarding-table", "export"]) && has(["then", "load-balance"])
    }

    /// Each as the instance, and the interface.
    pub fn members_of_instances(&self) -> impl Iterator<Item = (&str, &str)> {
        self.statements().filter_map(|words| match words[..] {
            ["routing-instances", vrf, "interface", name] => Some((vrf, name)),
            _ => None,
        })
    }

    pub fn add_doubts(&self, device: &mut Device) {
        for words in self.statements() {
            // A group may apply anywhere, so all its statements count.
            let words =
                words.strip_prefix(&["groups"]).and_then(|it| it.get(1..)).unwrap_or(&words);
            match *words {
                ["interfaces", port, "unit", unit, "family", family, feature, ref rest @ ..] => {
                    doubt_unit(device, &format!("{port}.{unit}"), family, feature, rest);
                }
                ["security", "policies" | "nat" | "zones", ..] => doubt_security(device),
                ["forwarding-options", "family", _, "filter", ..]
                | ["routing-instances", _, "forwarding-options", "family", _, "filter", ..]
                | ["vlans" | "bridge-domains", _, "forwarding-options", "filter", ..] => {
                    doubt_all(
                        device,
                        "a forwarding filter",
                        "Junos's firewall filters aren't read",
                    );
                }
                _ => {}
            }
        }
    }
}

pub(super) fn doubt_security(device: &mut Device) {
    doubt_all(device, "its security policies", "an SRX's zones, policies and NAT aren't read");
}

fn doubt_unit(device: &mut Device, unit: &str, family: &str, feature: &str, rest: &[&str]) {
    let (port, why) = (port_name(device, unit), "Junos's firewall filters and checks aren't read");
    let dst = match family {
        "inet" => Some(Prefix::all(Family::V4)),
        "inet6" => Some(Prefix::all(Family::V6)),
        _ => None,
    };
    let to = |dst: Option<Prefix>| Match { dst: dst.map(Into::into), ..Match::ANY };
    if let ("address", [_, "arp" | "ndp", neighbour, ..]) = (feature, rest) {
        let id = format!("the static neighbour {neighbour} on {unit}");
        let packets = to(neighbour.parse().ok().map(host));
        return device.doubt_port(&port, Stage::Out, packets, id, "its MAC address may be wrong");
    }
    if !ON_A_PORT.contains(&feature) {
        return;
    }
    let id = [&[unit, family, feature], rest].concat().join(" ");
    match device.interfaces.get(&port).map(|it| (it.kind, it.is_port())) {
        // It is for the packets to and from the router itself.
        Some((InterfaceKind::Loopback, _))
            if rest.first().is_some_and(|it| it.starts_with("input")) =>
        {
            let own =
                device.addresses().map(host).filter(|it| dst.is_none_or(|all| all.covers(*it)));
            for address in Vec::from_iter(own) {
                device.add_unmodelled(format!("{id} for {address}"), to(Some(address)), None, why);
            }
        }
        Some((_, true)) => {
            let is_out = rest.first().is_some_and(|it| it.starts_with("output"));
            device.doubt_port(&port, if is_out { Stage::Out } else { Stage::In }, to(dst), id, why);
        }
        // It may be a pattern, or a switched port, whose packets arrive by another.
        _ => device.add_unmodelled(id, to(dst), None, why),
    }
}
