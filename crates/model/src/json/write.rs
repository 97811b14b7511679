//! Writes the model in the formats that the parsers read.

use crate::{Action, Change, Edit, Expect, Intent, Interval, Match, Network, Op, Place};
use crate::{Claim, Fields, Hook, Leads, Prefix, Rewrite, Seq, Stage, Subject, Switch, VrfId};
use crate::{DaemonRoutes, DumpedPort, Family, Routing};
use serde::ser::{Serialize, SerializeMap, Serializer};
use std::fmt;

/// A model value, with the network that names its ids. It serializes, and displays, as the
/// documented JSON: `Json(&network, &change).to_string()` is a line of a change file.
pub struct Json<'a, T: ?Sized>(pub &'a Network, pub &'a T);

impl<'a, T: ?Sized> fmt::Display for Json<'a, T>
where
    Json<'a, T>: Serialize,
{
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}

/// Serializes as the list that the function yields.
struct LazyList<F>(F);

impl<I: IntoIterator<Item: Serialize>, F: Fn() -> I> Serialize for LazyList<F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0())
    }
}

/// Serializes as the object whose entries the function yields.
struct Entries<F>(F);

impl<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>, F: Fn() -> I> Serialize
    for Entries<F>
{
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0())
    }
}

/// Implements `Serialize` for `Json<T>` as an object, whose entries the body puts into `map`.
macro_rules! object {
    ($type:ty, |$network:pat_param, $value:pat_param, $map:ident| $body:block) => {
        impl Serialize for Json<'_, $type> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let Json($network, $value) = *self;
                let mut $map = serializer.serialize_map(None)?;
                $body
                $map.end()
            }
        }
    };
}

fn optional<M: SerializeMap>(
    map: &mut M,
    key: &str,
    value: Option<impl Serialize>,
) -> Result<(), M::Error> {
    value.map_or(Ok(()), |value| map.serialize_entry(key, &value))
}

/// The list, unless it is empty.
fn list<'a, T>(network: &'a Network, items: &'a [T]) -> Option<impl Serialize>
where
    Json<'a, T>: Serialize,
{
    (!items.is_empty())
        .then_some(LazyList(move || items.iter().map(move |item| Json(network, item))))
}

fn matching<M: SerializeMap>(
    map: &mut M,
    network: &Network,
    value: &Match,
) -> Result<(), M::Error> {
    optional(map, "match", (*value != Match::ANY).then_some(Json(network, value)))
}

fn route_key<M: SerializeMap>(
    map: &mut M,
    network: &Network,
    (vrf, dst): (VrfId, Prefix),
) -> Result<(), M::Error> {
    optional(map, "vrf", Some(network.vrf_name(vrf)).filter(|name| *name != "default"))?;
    map.serialize_entry("dst", &dst)
}

object!(Change, |network, change, map| {
    map.serialize_entry("switch", network.switch_name(change.switch))?;
    optional(&mut map, "seq", Some(change.seq).filter(|&seq| seq != Seq(0)))?;
    optional(&mut map, "at_us", change.at_us)?;
    optional(&mut map, "time_us", change.time_us)?;
    optional(&mut map, "span_us", Some(change.span_us).filter(|&it| it > 0))?;
    let after = || change.after.iter().map(|(switch, seq)| (network.switch_name(*switch), seq));
    optional(&mut map, "after", (!change.after.is_empty()).then_some(Entries(after)))?;
    optional(&mut map, "resync", change.resync.then_some(true))?;
    map.serialize_entry("ops", &LazyList(|| change.ops.iter().map(|op| Json(network, op))))?;
    optional(&mut map, "expect", list(network, &change.expect))?;
    optional(&mut map, "origin", Some(change.origin).filter(|it| it.is_a_senders()))?;
    optional(&mut map, "meta", change.meta.as_ref())?;
});

object!(Edit, |network, edit, map| {
    let name = |&id| network.switch_name(id);
    let op = match edit {
        Edit::AddSwitch { .. } => "add_switch",
        Edit::RemoveSwitch(_) => "remove_switch",
        Edit::AddLink(_) => "add_link",
        Edit::RemoveLink(_) => "remove_link",
        Edit::AddEdgePort(..) => "add_edge_port",
        Edit::RemoveEdgePort(..) => "remove_edge_port",
        Edit::AddVrf { .. } => "add_vrf",
        Edit::RemoveVrf(_) => "remove_vrf",
    };
    map.serialize_entry("op", op)?;
    match edit {
        Edit::AddSwitch { name, transit, u_turns, .. } => {
            map.serialize_entry("switch", name)?;
            optional(&mut map, "transit", transit.then_some(true))?;
            optional(&mut map, "u_turns", (!u_turns).then_some(false))
        }
        Edit::RemoveSwitch(id) => map.serialize_entry("switch", name(id)),
        Edit::AddLink([a, b]) | Edit::RemoveLink([a, b]) => {
            map.serialize_entry("link", &[name(&a.0), &a.1, name(&b.0), &b.1])
        }
        Edit::AddEdgePort(id, port) | Edit::RemoveEdgePort(id, port) => {
            map.serialize_entry("switch", name(id))?;
            map.serialize_entry("port", port)
        }
        Edit::AddVrf { name, .. } => map.serialize_entry("vrf", name),
        Edit::RemoveVrf(id) => map.serialize_entry("vrf", network.vrf_name(*id)),
    }?;
});

object!(Op, |network, op, map| {
    let (name, id) = match op {
        Op::SetRoute { .. } => ("set_route", None),
        Op::DeleteRoute { .. } => ("delete_route", None),
        Op::SetGroup { id, .. } => ("set_group", Some(id)),
        Op::DeleteGroup { id } => ("delete_group", Some(id)),
        Op::SetFilter(filter) => ("set_filter", Some(&filter.id)),
        Op::DeleteFilter { id } => ("delete_filter", Some(id)),
        Op::SetPort { .. } => ("set_port", None),
        Op::SetLocal(local) => ("set_local", Some(&local.id)),
        Op::DeleteLocal { id } => ("delete_local", Some(id)),
        Op::SetOwned(owned) => ("set_owned", Some(&owned.id)),
        Op::DeleteOwned { id } => ("delete_owned", Some(id)),
        Op::SetInterfaces(_) => ("set_interfaces", None),
        Op::Clear => ("clear", None),
        Op::SetUnmodelled(rule) => ("set_unmodelled", Some(&rule.id)),
        Op::DeleteUnmodelled { id } => ("delete_unmodelled", Some(id)),
        Op::SetPremise(premise) => ("set_premise", Some(&premise.id)),
        Op::DeletePremise { id } => ("delete_premise", Some(id)),
    };
    map.serialize_entry("op", name)?;
    optional(&mut map, "id", id)?;
    op.route().map_or(Ok(()), |key| route_key(&mut map, network, key))?;
    match op {
        Op::SetRoute { action, .. } => map.serialize_entry("action", &Json(network, action))?,
        Op::SetLocal(local) => {
            route_key(&mut map, network, (local.vrf, local.dst))?;
            optional(&mut map, "link", local.is_link.then_some(true))?;
        }
        Op::SetOwned(owned) => route_key(&mut map, network, (owned.vrf, owned.dst))?,
        Op::SetInterfaces(all) => map.serialize_entry("interfaces", all)?,
        Op::SetGroup { ports, .. } => map.serialize_entry("ports", ports)?,
        Op::SetFilter(own) => filter(&mut map, network, own)?,
        Op::SetPort { port, up } => {
            map.serialize_entry("port", port)?;
            map.serialize_entry("up", up)?;
        }
        Op::SetUnmodelled(rule) => {
            match &rule.hook {
                Some(Hook::Filter { stage, priority, ports }) => {
                    map.serialize_entry("stage", stage)?;
                    optional(&mut map, "priority", Some(priority).filter(|&&it| it < i64::MAX))?;
                    optional(&mut map, "ports", ports.as_ref())?;
                }
                Some(Hook::Route { length }) => {
                    map.serialize_entry("stage", "route")?;
                    map.serialize_entry("priority", length)?;
                }
                None => {}
            }
            matching(&mut map, network, &rule.matching)?;
            map.serialize_entry("why", &rule.why)?;
        }
        Op::SetPremise(premise) => {
            claim(&mut map, network, &premise.claim)?;
            map.serialize_entry("why", &premise.why)?;
        }
        _ => {}
    }
});

fn filter<M: SerializeMap>(
    map: &mut M,
    network: &Network,
    own: &crate::Filter,
) -> Result<(), M::Error> {
    optional(map, "stage", Some(own.stage).filter(|&it| it != Stage::In))?;
    map.serialize_entry("priority", &own.priority)?;
    optional(map, "ports", own.ports.as_ref())?;
    matching(map, network, &own.matching)?;
    map.serialize_entry("action", &Json(network, &own.action))
}

fn claim<M: SerializeMap>(map: &mut M, network: &Network, claim: &Claim) -> Result<(), M::Error> {
    match claim {
        Claim::Lowered => map.serialize_entry("lowered", &true),
        Claim::Unshut => map.serialize_entry("unshut", &true),
        Claim::Volatile(ports) => {
            map.serialize_entry("lose_addresses", &ports.addresses)?;
            map.serialize_entry("lose_next_hops", &ports.next_hops)
        }
        Claim::Filter(own) => filter(map, network, own),
        Claim::Multipath { port, up, within } => {
            map.serialize_entry("port", port)?;
            map.serialize_entry("up", up)?;
            map.serialize_entry("multipath", &true)?;
            optional(map, "dst", within.as_ref())
        }
        Claim::Dumped(DumpedPort { port, state, needs_carrier, routing }) => {
            map.serialize_entry("port", port)?;
            map.serialize_entry("state", state)?;
            let versions = needs_carrier.iter().map(|&it| if it == Family::V4 { 4 } else { 6 });
            optional(
                map,
                "needs_carrier",
                Some(Vec::<u8>::from_iter(versions)).filter(|it| !it.is_empty()),
            )?;
            optional(map, "routing", Some(routing).filter(|&&it| it != Routing::Configured))
        }
        Claim::Carried { port, by } => {
            map.serialize_entry("port", port)?;
            map.serialize_entry("carried_by", by)
        }
        Claim::Daemon(DaemonRoutes { vrf, ports, prefixes }) => {
            optional(map, "vrf", Some(network.vrf_name(*vrf)).filter(|name| *name != "default"))?;
            map.serialize_entry("ports", ports)?;
            map.serialize_entry("daemon", prefixes)
        }
        Claim::Outside(own) => {
            route_key(map, network, (own.vrf, own.dst))?;
            map.serialize_entry("side", &own.side)?;
            map.serialize_entry("stage", &own.stage)?;
            map.serialize_entry("ports", &own.ports)?;
            map.serialize_entry("flows", &LazyList(|| own.flows.iter().map(|it| Json(network, it))))
        }
        Claim::Bypass(own) => {
            optional(map, "vrf", Some(network.vrf_name(own.vrf)).filter(|it| *it != "default"))?;
            map.serialize_entry("ports", &own.ports)?;
            map.serialize_entry("side", &own.side)?;
            optional(map, "hairpin", own.is_hairpin.then_some(true))?;
            let flows = LazyList(|| own.flows.iter().map(|it| Json(network, it)));
            map.serialize_entry("flows", &flows)?;
            map.serialize_entry("destinations", &own.destinations)
        }
        Claim::Port { port, up } => {
            map.serialize_entry("port", port)?;
            map.serialize_entry("up", up)
        }
        Claim::Routes { subject, vrf, dst, arrivals, leads } => {
            match subject {
                Subject::Prefix(other) => map.serialize_entry("subject", other)?,
                Subject::InVrf(vrf, other) => {
                    map.serialize_entry("subject", other)?;
                    map.serialize_entry("subject_vrf", network.vrf_name(*vrf))?;
                }
                word => map.serialize_entry("subject", word)?,
            }
            route_key(map, network, (*vrf, *dst))?;
            optional(map, "ports", arrivals.as_ref())?;
            match leads {
                Leads::By { each, never, unrouted } => {
                    optional(map, "each", Some(each).filter(|it| !it.is_empty()))?;
                    map.serialize_entry("never", never)?;
                    optional(map, "unrouted", unrouted.then_some(true))
                }
                Leads::Onward { subnet } => {
                    map.serialize_entry("onward", &true)?;
                    optional(map, "subnet", subnet.then_some(true))
                }
                Leads::Exactly(action) => {
                    optional(map, "action", action.as_ref().map(|it| Json(network, it)))
                }
            }
        }
    }
}

impl Serialize for Json<'_, Action> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.1 {
            Action::Ports(ports) => serializer.collect_map([("ports", ports)]),
            Action::Group(id) => serializer.collect_map([("group", id)]),
            Action::Rewrite(rewrite) => Json(self.0, &**rewrite).serialize(serializer),
            word => serializer.collect_str(word),
        }
    }
}

object!(Rewrite, |network, rewrite, map| {
    optional(&mut map, "decap", rewrite.decap.then_some(true))?;
    optional(&mut map, "lookup", rewrite.set.vrf.map(|vrf| network.vrf_name(vrf)))?;
    // With no other key, an empty `set` is what marks the action as a rewrite.
    let marked = rewrite.decap || rewrite.set.vrf.is_some() || !rewrite.encap.is_empty();
    let set = Fields { vrf: None, ..rewrite.set };
    optional(
        &mut map,
        "set",
        (!marked || set != Fields::default()).then_some(Json(network, &set)),
    )?;
    let outer = || rewrite.encap.iter().map(|header| header.named(network));
    optional(&mut map, "encap", (!rewrite.encap.is_empty()).then_some(LazyList(outer)))?;
    match &rewrite.then {
        Some(Action::Ports(ports)) => map.serialize_entry("ports", ports)?,
        Some(Action::Group(id)) => map.serialize_entry("group", id)?,
        _ => {}
    }
});

object!(Fields, |_, fields, map| {
    optional(&mut map, "dst", fields.dst)?;
    optional(&mut map, "src", fields.src)?;
    optional(&mut map, "proto", fields.proto)?;
    optional(&mut map, "sport", fields.sport)?;
    optional(&mut map, "dport", fields.dport)?;
    optional(&mut map, "dscp", fields.dscp)?;
});

object!(Match, |network, value, map| {
    optional(&mut map, "vrf", value.vrf.map(|vrf| network.vrf_name(vrf)))?;
    optional(&mut map, "dst", value.dst.map(|dst| dst.to_string()))?;
    optional(&mut map, "src", value.src.map(|src| src.to_string()))?;
    let fields = ["proto", "sport", "dport", "dscp"].into_iter().zip(Match::ANY.intervals());
    for ((name, any), interval @ Interval { first, last }) in fields.zip(value.intervals()) {
        match first == last {
            _ if interval == any => {}
            true => map.serialize_entry(name, &first)?,
            false => map.serialize_entry(name, &[first, last])?,
        }
    }
});

object!(Expect, |network, expect, map| {
    map.serialize_entry("kind", &expect.kind)?;
    optional(&mut map, "intent", expect.intent.as_ref())?;
    matching(&mut map, network, &expect.matching)?;
});

object!(Intent, |network, intent, map| {
    map.serialize_entry("id", &intent.id)?;
    map.serialize_entry("must", &intent.must)?;
    optional(&mut map, "from", intent.from.as_ref().and_then(|from| list(network, from)))?;
    matching(&mut map, network, &intent.matching)?;
    optional(&mut map, "except", list(network, &intent.except))?;
    optional(&mut map, "to", intent.to.as_ref().and_then(|to| list(network, to)))?;
    optional(&mut map, "via", list(network, &intent.via))?;
    optional(&mut map, "ports", intent.must.counts_ports().then_some(intent.ports))?;
});

object!(Place, |_, place, map| {
    map.serialize_entry("switch", &place.switch)?;
    optional(&mut map, "port", place.port.as_ref())?;
});

object!(Switch, |_, switch, map| {
    map.serialize_entry("name", &switch.name)?;
    optional(&mut map, "transit", switch.transit.then_some(true))?;
    optional(&mut map, "u_turns", (!switch.u_turns).then_some(false))?;
    let edge_ports = switch.edge_ports().next().map(|_| LazyList(|| switch.edge_ports()));
    optional(&mut map, "edge_ports", edge_ports)?;
});

// Removed switches and VRFs come last, so reading the file back may give other ids.
object!(Network, |_, network, map| {
    map.serialize_entry("vrfs", &LazyList(|| network.vrfs().map(|(_, name)| name)))?;
    let switches = || network.switches().map(|(_, switch)| Json(network, switch));
    map.serialize_entry("switches", &LazyList(switches))?;
    let links = || {
        network.links().map(|[(a, a_port), (b, b_port)]| {
            [network.switch_name(a), a_port, network.switch_name(b), b_port]
        })
    };
    map.serialize_entry("links", &LazyList(links))?;
    let vrfs = Vec::from_iter(network.removed_vrfs());
    optional(&mut map, "removed_vrfs", (!vrfs.is_empty()).then_some(vrfs))?;
    let switches = Vec::from_iter(network.removed_switches());
    optional(&mut map, "removed_switches", (!switches.is_empty()).then_some(switches))?;
});
