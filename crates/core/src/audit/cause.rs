//! Root causes, and the list of those that have been found.

use std::collections::BTreeMap;

use hopcheck_model::{End, Fault, Kind, Network, SwitchId, Violation};
use hopcheck_tables::{Dest, Side, Tables};

use crate::graph::{Ends, Graph, NodeId, Rule};
use crate::packet::PLAIN;

/// A fault lists at most this many of its prefixes.
const MOST_ADDRESSES: usize = 32;
/// Where each takes a search, no more than these are counted.
const MOST_COUNTED: usize = 50_000;

/// Every finding has at least one of these behind it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// All the switches that a packet can go round among, sorted.
    Cycle(Vec<SwitchId>),
    /// With the prefix, if a null route did it.
    Loss(SwitchId, End, Option<Dest>),
    /// A null route in a VRF that the packet was moved to.
    LeakedLoss(SwitchId),
    /// Denies what another path from the same entry delivers.
    Deny(SwitchId, Denier),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Denier {
    InFilter,
    Route,
    OutFilter,
}

impl Cause {
    pub fn describe(&self, network: &Network) -> String {
        let name = |switch: &SwitchId| network.switch_name(*switch).as_str();
        match self {
            Cause::Cycle(switches) => {
                let mut names: Vec<&str> = switches.iter().map(name).collect();
                names.sort_unstable();
                format!("packets go round {}", names.join(", "))
            }
            Cause::Loss(switch, _, Some(Dest { vrf, prefix })) => {
                let vrf = network.vrf_name(*vrf);
                format!("{} has a null route for {prefix} in {vrf}", name(switch))
            }
            Cause::Loss(switch, End::NoRoute, _) => format!("{} has no route", name(switch)),
            Cause::Loss(switch, End::NoLivePort, _) => format!("{} has no live port", name(switch)),
            Cause::Loss(switch, End::UnlinkedPort, _) => {
                format!("{} sends out of an unlinked port", name(switch))
            }
            Cause::Loss(switch, ..) => format!("{} has a filter that discards", name(switch)),
            Cause::LeakedLoss(switch) => {
                format!("{} has a null route for leaked packets", name(switch))
            }
            Cause::Deny(switch, denier) => {
                let rule = match denier {
                    Denier::InFilter => "an in filter",
                    Denier::Route => "a route",
                    Denier::OutFilter => "an out filter",
                };
                format!("{} has {rule} that denies what other paths deliver", name(switch))
            }
        }
    }

    /// How the paths that show it end.
    pub(super) fn end(&self) -> End {
        match *self {
            Cause::Cycle(_) => End::Loop,
            Cause::Loss(_, end, _) => end,
            Cause::LeakedLoss(_) => End::Discard,
            Cause::Deny(..) => End::Denied,
        }
    }

    /// The cause of a kind that a path shows which ends at a node, if the path counts.
    pub(super) fn at(graph: &mut Graph, id: NodeId, kind: Kind) -> Option<Self> {
        let (node, hop) = (graph.node(id), graph.hop(Side::After, id).clone());
        let loss = |end| Some(Cause::Loss(node.switch, end, None));
        match (kind, hop.rule) {
            (Kind::Loop, _) => {
                hop.ends.contains(Ends::OVERFLOW).then(|| Cause::Cycle(vec![node.switch]))
            }
            (Kind::Inconsistent, _) if !hop.ends.contains(Ends::DENIED) => None,
            (Kind::Inconsistent, _) if !hop.legs.is_empty() => {
                Some(Cause::Deny(node.switch, Denier::OutFilter))
            }
            // An entry that denies a packet has no other path.
            (Kind::Inconsistent, _) if !node.crossed && !node.inside => None,
            (Kind::Inconsistent, Rule::Filter(_)) => {
                Some(Cause::Deny(node.switch, Denier::InFilter))
            }
            (Kind::Inconsistent, _) => Some(Cause::Deny(node.switch, Denier::Route)),
            (_, Rule::Route(layer)) if hop.ends.contains(Ends::DISCARD) => {
                let (own, plain) = (graph.packet(node.packet), graph.packet(PLAIN).dest);
                let is_leaked = own.outer.is_empty()
                    && own.dest.vrf != plain.vrf
                    && own.dest.prefix == plain.prefix;
                Some(match is_leaked {
                    true => Cause::LeakedLoss(node.switch),
                    false => {
                        let route = graph.tables.layers[layer].dest;
                        Cause::Loss(node.switch, End::Discard, Some(route))
                    }
                })
            }
            _ if hop.ends.contains(Ends::DISCARD) => loss(End::Discard),
            _ if hop.ends.contains(Ends::NO_ROUTE) => loss(End::NoRoute),
            _ if hop.ends.contains(Ends::NO_LIVE_PORT) => loss(End::NoLivePort),
            _ if hop.ends.contains(Ends::UNLINKED) => loss(End::UnlinkedPort),
            _ => None,
        }
    }
}

/// The causes that have been found, each with a witness.
#[derive(Default)]
pub struct Causes {
    found: BTreeMap<Cause, Found>,
    /// How many prefixes have been noted for them all.
    noted: usize,
}

struct Found {
    witness: Violation,
    /// The prefixes for which its rules have been seen to act.
    within: Vec<Dest>,
}

impl Causes {
    pub fn has(&self, cause: &Cause) -> bool {
        self.found.contains_key(cause)
    }

    pub(super) fn len(&self) -> usize {
        self.found.len()
    }

    /// Whether it lacks the cause, or has room for more of its addresses.
    pub fn has_room_for(&self, cause: &Cause) -> bool {
        self.found.get(cause).is_none_or(|it| it.witness.addresses.len() < MOST_ADDRESSES)
    }

    /// Whether it lacks the cause, or has noted so few prefixes that more are worth a search.
    pub fn is_counting(&self, cause: &Cause) -> bool {
        self.noted < MOST_COUNTED || !self.has(cause)
    }

    pub(super) fn add(&mut self, cause: Cause, around: String, show: impl FnOnce() -> Violation) {
        let new = || Found { witness: show(), within: Vec::new() };
        let addresses = &mut self.found.entry(cause).or_insert_with(new).witness.addresses;
        if !addresses.contains(&around) {
            addresses.push(around);
        }
    }

    /// Notes a prefix for which its rules act, if it is listed.
    pub fn extend(&mut self, cause: &Cause, dest: Dest) {
        let Some(Found { within, .. }) = self.found.get_mut(cause) else { return };
        self.noted += 1;
        within.extend((within.last() != Some(&dest)).then_some(dest));
    }

    pub fn into_faults(self, tables: &Tables) -> impl Iterator<Item = Fault> {
        self.found.into_iter().map(|(cause, Found { witness, within })| {
            let count = super::extent::prefixes(tables, &cause, &within);
            let prefixes = (count > witness.addresses.len() as u64).then_some(count);
            Fault { prefixes, ..Fault::new(witness, cause.describe(tables.network(Side::After))) }
        })
    }
}
