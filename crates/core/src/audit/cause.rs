//! Root causes.

use hopcheck_model::{End, Kind, Network, SwitchId};
use hopcheck_tables::{Dest, Side};

use crate::graph::{Ends, Graph, NodeId, Rule};
use crate::packet::PLAIN;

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Denier {
    InFilter,
    Route,
    OutFilter,
}

impl Denier {
    pub const ALL: [Self; 3] = [Self::InFilter, Self::Route, Self::OutFilter];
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

    pub fn kind(&self) -> Kind {
        match self {
            Cause::Cycle(_) => Kind::Loop,
            Cause::Loss(..) | Cause::LeakedLoss(_) => Kind::BlackHole,
            Cause::Deny(..) => Kind::Inconsistent,
        }
    }

    /// How the paths that show it end.
    pub fn end(&self) -> End {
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
