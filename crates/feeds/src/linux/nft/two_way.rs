//! The rules that act otherwise on a flow of which the router sees only one direction.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Action, Interval, Match, Name};
use serde_json::Value;

use super::PacketSort;
use super::unasked::{Chains, Dropped, mentions};
use super::values::Type;
use crate::device::{Device, Interface, InterfaceKind, host};
use crate::policy::list::ListEntry;
use crate::policy::{Case, ChainExit, Condition, Field, Ports, Walked};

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
/// Each costs a walk of the chains. With more, any drop may be for want of a direction.
const MOST_MARKS: usize = 16;

pub(in crate::linux) fn is_stateful(objects: &[Value]) -> bool {
    mentions(objects, &[r#""ct":"#, r#""dnat":"#])
}

/// What a rule writes, given the flow's mark and the packet's. `None` if it turns on anything else.
fn written(value: &Value, marks @ [of_flow, of_packet]: [u128; 2]) -> Option<u128> {
    let fold = |sign: &str, join: fn(u128, u128) -> u128| {
        let mut all = value.get(sign)?.as_array()?.iter().map(|it| written(it, marks));
        let first = all.next()??;
        all.try_fold(first, |so_far, it| Some(join(so_far, it?)))
    };
    (value["ct"]["key"] == "mark")
        .then_some(of_flow)
        .or((value["meta"]["key"] == "mark").then_some(of_packet))
        .or_else(|| Type::Number.number(value))
        .or_else(|| fold("&", |a, b| a & b))
        .or_else(|| fold("|", |a, b| a | b))
        .or_else(|| fold("^", |a, b| a ^ b))
}

/// All the marks that a flow may have by the time of its reply, unless they are many or computed from its packets.
fn connection_marks(objects: &[Value]) -> Option<BTreeSet<u128>> {
    let statements = objects.iter().filter_map(|it| it["rule"]["expr"].as_array()).flatten();
    (!statements.clone().any(|it| it["xt"]["name"] == "CONNMARK")).then_some(())?;
    let writes_to = |kind: &'static str| {
        let writes = statements.clone().map(|it| &it["mangle"]);
        writes.filter(move |it| it["key"][kind]["key"] == "mark")
    };
    let copies = writes_to("ct").any(|it| it["value"].to_string().contains(r#""meta""#));
    (!copies || !statements.clone().any(|it| it["xt"]["name"] == "MARK")).then_some(())?;
    let writes = Vec::from_iter(writes_to("ct").chain(writes_to("meta").filter(|_| copies)));
    let mut marks = BTreeSet::from([0]);
    loop {
        let known = marks.clone();
        for (write, &a) in writes.iter().flat_map(|it| known.iter().map(move |mark| (it, mark))) {
            let bits = write["bits"].as_u64().map_or(u128::MAX, u128::from);
            for &b in &known {
                let old = if write["key"].get("ct").is_some() { a } else { b };
                marks.insert(old & !bits | written(&write["value"], [a, b])? & bits);
            }
        }
        (marks.len() <= MOST_MARKS).then_some(())?;
        if marks == known {
            return Some(marks);
        }
    }
}

/// What is dropped even in a whole flow, whatever its mark, isn't dropped for want of a direction.
fn dropped_anyway(replies: &[Chains], packets: &Condition, port: &Name) -> Vec<Dropped> {
    let mut readings = replies.iter().map(|it| it.drops(packets, port));
    let mut drops = readings.next().unwrap_or_default();
    for others in readings {
        drops.retain(|drop| others.iter().any(|it| it.packets.covers(&drop.packets)));
    }
    drops
}

/// Whether no packet of these gets through, whichever rule drops it.
fn stops_all(walked: &Walked, packets: &Condition) -> bool {
    let is_drop = |it: &ListEntry<(ChainExit, _)>| it.then.0 == ChainExit::End(Some(Action::Deny));
    let mut met = walked.iter().filter(|it| it.condition.overlaps(packets));
    met.find(|it| !is_drop(it) || it.doubt.is_none() && it.condition.covers(packets))
        .is_some_and(is_drop)
}

/// No such chain sees a real reply.
fn without_nat(objects: &[Value]) -> Vec<Value> {
    let mut all = objects.to_vec();
    let chains = all.iter_mut().filter_map(|it| it.get_mut("chain")?.as_object_mut());
    chains
        .filter(|it| it.get("type").is_some_and(|it| it == "nat"))
        .for_each(|it| _ = it.remove("hook"));
    all
}

fn acts_on_tcp_flags(objects: &[Value]) -> bool {
    let is_idle = |it: &Value| {
        ["match", "counter", "log"].iter().any(|word| it.get(word).is_some())
            || it["xt"]["name"] == "LOG"
    };
    let acts =
        |it: &&Value| it["rule"]["expr"].as_array().is_some_and(|all| !all.iter().all(is_idle));
    objects
        .iter()
        .filter(acts)
        .any(|it| mentions(std::slice::from_ref(it), &[r#""field":"flags""#]))
}

/// It costs several walks of the chains.
pub(crate) fn two_way_rules(device: &Device) -> Vec<TwoWayRule> {
    let objects = device.stateful_rules.as_deref().map_or(&[][..], |it| it);
    let readings = [
        PacketSort::Routed,
        PacketSort::OneWay { is_tracked: true },
        PacketSort::OneWay { is_tracked: false },
    ];
    let [Ok(first), Ok(picked_up), Ok(invalid)] =
        readings.map(|it| Chains::read(device, objects, it))
    else {
        return Vec::new();
    };
    let marks = connection_marks(objects).unwrap_or_default();
    let read = |objects: &[Value]| {
        let one = |&mark| Chains::read(device, objects, PacketSort::Reply(mark)).ok();
        Vec::from_iter(marks.iter().filter_map(one))
    };
    let replies = read(objects);
    // A reply is read with the TCP flags of a first packet.
    let true_replies =
        if acts_on_tcp_flags(objects) { Vec::new() } else { read(&without_nat(objects)) };
    let is_routed =
        |it: &Interface| it.is_port() || it.kind == InterfaceKind::Vxlan && it.master.is_none();
    let ports = device.interfaces.iter().filter(|it| is_routed(it.1) && it.1.part_of.is_none());
    let ports = Vec::from_iter(ports.map(|it| it.0));
    let arriving = Case::arriving(ports.iter().map(|&it| it.clone())).condition;
    let tells_ports_apart =
        replies.iter().chain([&first, &picked_up, &invalid]).any(Chains::names_leaving_ports);
    let mut rules = Vec::new();
    for &port in ports.iter().take(if tells_ports_apart { usize::MAX } else { 1 }) {
        let rule = |id, Condition { matching, arrivals }, leaving, harms| {
            let departure = tells_ports_apart.then(|| port.clone());
            TwoWayRule { id, arriving: matching, leaving, arrivals, departure, harms }
        };
        let mut known = BTreeMap::<Name, Vec<Condition>>::new();
        for drop in dropped_anyway(&replies, &arriving, port) {
            known.entry(drop.rule).or_default().push(drop.packets);
        }
        let walks = Vec::from_iter(true_replies.iter().map(|it| it.walk(&arriving, port)));
        let is_stopped = |packets: &Condition| {
            let stops = |it: &Option<Walked>| it.as_ref().is_some_and(|it| stops_all(it, packets));
            !walks.is_empty() && walks.iter().all(stops)
        };
        for (chains, harms) in [
            // A reply that begins a flow here is judged like any first packet.
            (&first, Direction::Opposite),
            (&picked_up, Direction::Either),
            (&invalid, Direction::Either),
        ] {
            let mut drops = chains.drops(&arriving, port);
            drops.retain(|drop| {
                !known
                    .get(&drop.rule)
                    .is_some_and(|all| all.iter().any(|it| it.covers(&drop.packets)))
                    && !is_stopped(&drop.packets)
            });
            for Dropped { rule: id, packets } in drops {
                let protocols =
                    if harms == Direction::Either { &ALL_BUT_UDP[..] } else { &[(0, 255)] };
                let parts = protocols.iter().filter_map(|&(first, last)| {
                    packets.and(&Match { proto: Interval::new(first, last), ..Match::ANY }.into())
                });
                rules.extend(parts.map(|it| rule(id.clone(), it.clone(), it.matching, harms)));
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
