//! The rules that act otherwise on a flow of which the router sees only one direction.

use std::collections::BTreeMap;

use hopcheck_model::{Interval, Match, Name};
use serde_json::Value;

use super::PacketSort;
use super::unasked::{Chains, Dropped, ESTABLISHED};
use crate::device::{Device, host};
use crate::policy::{Case, Condition, Field, Ports};

pub(crate) struct TwoWayRule {
    pub id: Name,
    /// Its packets, before and after any translation.
    pub arriving: Match,
    pub leaving: Match,
    /// `None` is any.
    pub arrivals: Option<Ports>,
    pub departure: Option<Name>,
    pub harms: Direction,
}

/// Which flows a rule harms: those that its packets begin, those that they answer, or both.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Direction {
    Own,
    Opposite,
    Either,
}

/// No UDP packet is invalid for want of the other direction.
const ALL_BUT_UDP: [(u16, u16); 2] = [(0, 16), (18, 255)];

pub(in crate::linux) fn is_stateful(objects: &[Value]) -> bool {
    let mut rules = objects.iter().filter_map(|it| it.get("rule")).map(|it| it["expr"].to_string());
    rules.any(|it| it.contains(r#""ct":"#) || it.contains(r#""dnat":"#))
}

/// It costs several walks of the chains, so only a router that can be bypassed asks.
pub(crate) fn two_way_rules(device: &Device) -> Vec<TwoWayRule> {
    let objects = device.stateful_rules.as_deref().map_or(&[][..], |it| it);
    let readings = [
        PacketSort::Later(ESTABLISHED),
        PacketSort::Routed,
        PacketSort::OneWay { is_tracked: true },
        PacketSort::OneWay { is_tracked: false },
    ];
    let [Ok(whole), Ok(first), Ok(picked_up), Ok(invalid)] =
        readings.map(|it| Chains::read(device, objects, it))
    else {
        return Vec::new();
    };
    let ports = Vec::from_iter(device.ports().filter(|it| it.1.part_of.is_none()).map(|it| it.0));
    let arriving = Case::arriving(ports.iter().map(|&it| it.clone())).condition;
    let tells_ports_apart =
        [&whole, &first, &picked_up, &invalid].iter().any(|it| it.names_leaving_ports());
    let mut rules = Vec::new();
    for &port in ports.iter().take(if tells_ports_apart { usize::MAX } else { 1 }) {
        let rule = |id, Condition { matching, arrivals }, leaving, harms| {
            let departure = tells_ports_apart.then(|| port.clone());
            TwoWayRule { id, arriving: matching, leaving, arrivals, departure, harms }
        };
        let mut known = BTreeMap::<Name, Vec<Condition>>::new();
        for (chains, harms) in [
            (&whole, None),
            // A reply that begins a flow here is judged like any first packet.
            (&first, Some(Direction::Opposite)),
            (&picked_up, Some(Direction::Either)),
            (&invalid, Some(Direction::Either)),
        ] {
            let mut drops = chains.drops(&arriving, port);
            drops.retain(|drop| {
                !known
                    .get(&drop.rule)
                    .is_some_and(|all| all.iter().any(|it| it.covers(&drop.packets)))
            });
            for Dropped { rule: id, packets } in drops {
                let protocols =
                    if harms == Some(Direction::Either) { &ALL_BUT_UDP[..] } else { &[(0, 255)] };
                let parts = protocols.iter().filter_map(|&(first, last)| {
                    packets.and(&Match { proto: Interval::new(first, last), ..Match::ANY }.into())
                });
                rules.extend(
                    parts.filter_map(|it| Some(rule(id.clone(), it.clone(), it.matching, harms?))),
                );
                known.entry(id).or_default().push(packets);
            }
        }
        // Replies are translated back only if they return, as they must to a source that is the router's.
        for entry in first.walk(&arriving, port).into_iter().flatten() {
            let packet = entry.then.1;
            if let Some(target) = packet.set.dst
                && packet.set.src.is_none()
                && !packet.scrambled.contains_key(&Field::Src)
            {
                let (dst, dport) = (Some(host(target).into()), Interval::ANY_PORT);
                let leaving = Match { dst, dport, ..entry.condition.matching };
                rules.push(rule(
                    format!("DNAT to {target}").into(),
                    entry.condition,
                    leaving,
                    Direction::Own,
                ));
            }
        }
    }
    rules
}
