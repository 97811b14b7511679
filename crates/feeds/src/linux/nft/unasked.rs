//! Packets that a question can't tell from a flow's first routed one, though the chains can: frames that
//! a bridge passes between two hosts, and a flow's later packets. Where a rule drops those, the answer is in doubt.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Action, Family, Hook, Name, PortSet, Stage};
use serde_json::Value;

use super::discovery::Message;
use super::{CT_MARK, CT_STATE, CT_STATUS, MARK, PacketSort, Ruleset, in_order};
use crate::device::{Device, is_host};
use crate::policy::{Case, ChainExit, ChainRule, Condition, Packet, Walk, Walked};
use crate::special_addresses::is_forwarded;

/// The bits of `ct state`.
pub(super) const ESTABLISHED: u128 = 2;
const RELATED: u128 = 4;

/// Some packets that a rule may stop.
pub(super) struct Dropped {
    pub rule: Name,
    pub packets: Condition,
}

/// The chains of one reading, in the order in which they act.
pub(super) struct Chains {
    pub rules: Vec<ChainRule>,
    pub called: Vec<Vec<ChainRule>>,
    /// They do more than accept and drop.
    pub writes: bool,
}

impl Chains {
    pub fn read(device: &Device, objects: &[Value], reading: PacketSort) -> anyhow::Result<Chains> {
        let (bases, called) = Ruleset::read(device, objects, reading)?;
        let hooks = in_order(&bases, reading, false);
        let writes = bases.iter().any(|it| it.writes(&called));
        Ok(Chains {
            rules: [hooks.arriving, hooks.forwarding, hooks.leaving].concat(),
            called,
            writes,
        })
    }

    pub fn names_leaving_ports(&self) -> bool {
        let mut names_any = false;
        for rule in self.called.iter().flatten().chain(&self.rules) {
            rule.visit(&mut |it| names_any |= it.cases.iter().any(|it| it.departures.is_some()));
        }
        names_any
    }

    /// `None` if the chains are too large.
    pub fn walk(&self, packets: &Condition, departure: &Name) -> Option<Walked> {
        let read = &BTreeSet::from([MARK, CT_MARK, CT_STATE, CT_STATUS]);
        let (departure, cases_tried) = (Some((departure, &[][..])), &Default::default());
        let walk = Walk { chains: &self.called, read, departure, cases_tried };
        walk.run(&self.rules, packets, &Packet::default()).ok()
    }

    /// Leaves out those whose packets an earlier rule has surely dealt with.
    pub fn drops(&self, packets: &Condition, departure: &Name) -> Vec<Dropped> {
        let Some(walked) = self.walk(packets, departure) else {
            return vec![Dropped { rule: "the firewall".into(), packets: packets.clone() }];
        };
        let (mut drops, mut passed) = (Vec::new(), Vec::<Condition>::new());
        for entry in walked {
            if !matches!(entry.then.0, ChainExit::End(None | Some(Action::Deny))) {
                passed.extend(entry.doubt.is_none().then_some(entry.condition));
            } else if !passed.iter().any(|it| it.covers(&entry.condition)) {
                drops.push(Dropped { rule: entry.id, packets: entry.condition });
            }
        }
        drops
    }
}

pub(super) fn mentions(objects: &[Value], texts: &[&str]) -> bool {
    let mut rules = objects.iter().filter_map(|it| it.get("rule")).map(|it| it["expr"].to_string());
    rules.any(|rule| texts.iter().any(|it| rule.contains(it)))
}

fn on(stage: Stage, ports: Option<PortSet>) -> Option<Hook> {
    Some(Hook::Filter { stage, priority: i64::MAX, ports })
}

/// Two hosts of one subnet may be behind two of a bridge's members, or behind one.
pub(super) fn doubt_bridged(device: &mut Device, objects: &[Value]) -> anyhow::Result<()> {
    let chains = objects.iter().filter_map(|it| it.get("chain"));
    if !{ chains }.any(|it| it["family"] == "bridge" && it["hook"] == "forward") {
        return Ok(());
    }
    let read = |message| Chains::read(device, objects, PacketSort::Bridged(message));
    let (frames, mut doubts) = (read(None)?, Vec::new());
    for family in Family::ALL {
        let [questions, answers] = [true, false].map(|it| read(Some(Message::new(family, it))));
        let discovery = [questions?, answers?];
        for (name, port) in device.ports() {
            let has_a_choice = device.members(port.parent.as_ref().unwrap_or(name)).count() > 1;
            let subnets = port.addresses.iter().map(|it| it.subnet).filter(|&it| {
                has_a_choice && it.family() == family && is_forwarded(it) && !is_host(it)
            });
            for subnet in BTreeSet::from_iter(subnets) {
                let from =
                    |matching| Condition { matching, ..Case::arriving([name.clone()]).condition };
                let packets = from(Case::from(subnet).condition.matching);
                // Hosts that can't find each other exchange nothing.
                let messages = from(Message::between_hosts(subnet));
                let blocking = discovery.iter().flat_map(|it| it.drops(&messages, name)).next();
                let drops = match blocking {
                    Some(drop) => vec![Dropped { packets, ..drop }],
                    None => frames.drops(&packets, name),
                };
                doubts.extend(drops.into_iter().map(|it| (name.clone(), it)));
            }
        }
    }
    for (port, Dropped { rule, packets, .. }) in doubts {
        let (id, why) =
            (format!("{rule}, on {port}"), "it may drop frames that the bridge passes on");
        device.doubt_port(&port, Stage::In, packets.matching, id, why);
    }
    Ok(())
}

/// Doubts the packets for which a rule drops only `established` or `related` ones, or only replies.
pub(super) fn doubt_later_packets(device: &mut Device, objects: &[Value]) -> anyhow::Result<()> {
    let knows_replies = mentions(objects, &[r#""key":"direction""#, r#""key":"status""#]);
    if !knows_replies && !mentions(objects, &[r#""key":"state""#]) {
        return Ok(());
    }
    let first = Chains::read(device, objects, PacketSort::Routed)?;
    let later = [ESTABLISHED, RELATED].map(PacketSort::Later).into_iter();
    let later = later.chain(knows_replies.then_some(PacketSort::Reply(0)));
    let later =
        later.map(|it| Chains::read(device, objects, it)).collect::<anyhow::Result<Vec<_>>>()?;
    let ports = Vec::from_iter(device.ports().map(|it| it.0.clone()));
    let arriving = Case::arriving(device.interfaces.keys().cloned()).condition;
    let departures = match later.iter().chain([&first]).any(Chains::names_leaving_ports) {
        true => &ports[..],
        false => &ports[..ports.len().min(1)],
    };
    // Each with the ports that its packets leave by.
    let mut found = BTreeMap::<_, BTreeSet<&Name>>::new();
    for departure in departures {
        let drops = Vec::from_iter(later.iter().flat_map(|it| it.drops(&arriving, departure)));
        let at_first =
            if drops.is_empty() { Vec::new() } else { first.drops(&arriving, departure) };
        let mut by_rule = BTreeMap::<&Name, Vec<&Condition>>::new();
        at_first.iter().for_each(|it| by_rule.entry(&it.rule).or_default().push(&it.packets));
        let is_new = |drop: &Dropped| {
            !by_rule
                .get(&drop.rule)
                .is_some_and(|all| all.iter().any(|it| it.covers(&drop.packets)))
        };
        for drop in drops.into_iter().filter(is_new) {
            let key = (drop.rule, drop.packets.matching, drop.packets.arrivals);
            found.entry(key).or_default().insert(departure);
        }
    }
    for ((rule, matching, arrivals), leaving) in found {
        let arrivals = arrivals.filter(|it| !ports.iter().all(|port| it.contains(port)));
        let hook = match arrivals {
            None if leaving.len() < departures.len() => {
                on(Stage::Out, Some(leaving.into_iter().collect()))
            }
            arrivals => {
                let is_its = |it: &&Name| arrivals.as_ref().is_none_or(|all| all.contains(*it));
                on(Stage::In, Some(ports.iter().filter(is_its).collect()))
            }
        };
        let (id, why) = (format!("{rule}, later"), "it drops a flow's later packets");
        device.add_unmodelled(id, matching, hook, why);
    }
    Ok(())
}
