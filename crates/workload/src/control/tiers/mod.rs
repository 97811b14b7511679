//! A region of data centres, each a Clos fabric as in RFC 7938, with an ACL on every tier. The ACLs are
//! rendered from one template for each tier and each site's own prefixes, as Capirca does, and terms are
//! rolled out, moved up a tier and retired, one switch at a time.
//!
//! Every route keeps a path through the first switch of plane 0 in each tier, and one through that of
//! plane 1. A roll-out tightens the former first and the latter last, and loosens in reverse. So no path is
//! stricter than the one or laxer than the other, and only a roll-out's first change can be unsafe. Terms
//! match the servers' addresses alone, and loops and black holes lie on the infrastructure's.

mod jobs;
mod templates;
mod terms;

use super::graph::{Actions, Links, MetricGraph, ports};
use super::{Base, Planner, VRF, inside, v4, v6};
use crate::fabric::{Rng, rng_for};
use crate::kinds::{BLACK_HOLE, Kinds, LOOP};
use crate::rule::{set, set_route};
use crate::shapes::Size;
use hopcheck_model::{Action, Family, Filter, Network, Op, PortSet, Prefix, Stage};
use rand::Rng as _;
use std::sync::Arc;
use terms::Term;

const SERVERS: usize = 10 << 24;
const INFRASTRUCTURE: usize = 10 << 24 | 128 << 16;
/// Of each rack's infrastructure addresses, the wave plants faults on the first so many.
const FAULTY_HOSTS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    Rack,
    Leaf,
    Spine,
    Regional,
    Border,
}

/// A rack. Of a larger site, the first.
#[derive(Clone, Copy, Default, PartialEq)]
struct Site {
    centre: usize,
    cluster: usize,
    rack: usize,
}

impl Site {
    fn number(self) -> usize {
        self.centre << 12 | self.cluster << 6 | self.rack
    }

    /// The addresses in `space` of all that a switch of this tier has below it.
    fn prefix(self, space: usize, tier: Tier) -> Prefix {
        v4(space | self.number() << 8, [24, 18, 12, 10, 10][tier as usize])
    }
}

/// Switches that stand side by side and share an ACL.
struct TierRow {
    tier: Tier,
    site: Site,
    /// The strictest is first, and the laxest last.
    switches: Vec<usize>,
}

#[derive(Clone, Copy)]
struct TierSwitch {
    row: usize,
    plane: usize,
    /// Among its row's switches of the same plane.
    index: usize,
}

struct Region {
    seed: u64,
    /// A switch's first links lead down, in the order of the sites.
    graph: MetricGraph,
    nodes: Vec<TierSwitch>,
    rows: Vec<TierRow>,
    racks: Vec<Site>,
    /// Spines in each plane of a data centre.
    width: usize,
    size: Size,
    /// The terms that the base has, each with the switches that have it.
    terms: Vec<Option<Term>>,
    terms_at: Vec<Vec<usize>>,
}

fn edge_ports(tier: Tier) -> PortSet {
    let (name, count) = match tier {
        Tier::Rack => ("host", 4),
        Tier::Border => ("wan", 2),
        _ => ("", 0),
    };
    (0..count).map(|number| format!("{name}{number}")).collect()
}

pub(super) fn build(size: Size, seed: u64, rng: &mut Rng) -> (Arc<dyn Base>, Box<dyn Planner>) {
    let (centres, clusters, racks) = (size.side(4, 2).min(4), size.side(27, 2), size.side(46, 2));
    let (planes, width) = (size.side(8, 3), size.side(4, 2));
    let (nodes, rows, terms, terms_at) = Default::default();
    let mut net = Region {
        seed,
        graph: MetricGraph::new(),
        nodes,
        rows,
        racks: Vec::new(),
        width,
        size,
        terms,
        terms_at,
    };
    let mut spine_rows = Vec::new();
    for centre in 0..centres {
        let mut leaf_rows = Vec::new();
        for cluster in 0..clusters {
            let sites = Vec::from_iter((0..racks).map(|rack| Site { centre, cluster, rack }));
            let rack_rows: Vec<_> =
                sites.iter().map(|&it| net.add_row(Tier::Rack, it, (1, 1), &[])).collect();
            leaf_rows.push(net.add_row(Tier::Leaf, sites[0], (planes, 1), &rack_rows));
            net.racks.extend(sites);
        }
        let site = Site { centre, ..Site::default() };
        spine_rows.push(net.add_row(Tier::Spine, site, (planes, width), &leaf_rows));
    }
    let regional = net.add_row(Tier::Regional, Site::default(), (planes, 2), &spine_rows);
    net.add_row(Tier::Border, Site::default(), (1, size.side(4, 2)), &[regional]);
    net.install_terms(rng);
    let net = Arc::new(net);
    (net.clone(), Box::new(jobs::Operations::new(net, rng)))
}

impl Region {
    fn add_row(
        &mut self,
        tier: Tier,
        site: Site,
        (planes, width): (usize, usize),
        below: &[usize],
    ) -> usize {
        let (row, edge_ports, mut switches) = (self.rows.len(), edge_ports(tier), Vec::new());
        for (plane, index) in (0..planes).flat_map(|plane| (0..width).map(move |it| (plane, it))) {
            let name = format!("{tier:?}{}-{plane}-{index}", site.number()).to_lowercase();
            let switch = self.graph.add(&name, edge_ports.is_empty(), &edge_ports);
            for &lower in below.iter().flat_map(|&row| &self.rows[row].switches) {
                if matches!(tier, Tier::Leaf | Tier::Border) || self.nodes[lower].plane == plane {
                    self.graph.link(switch, lower, None);
                }
            }
            self.nodes.push(TierSwitch { row, plane, index });
            switches.push(switch);
        }
        if planes > 1 {
            switches.swap(width, planes * width - 1);
        }
        self.rows.push(TierRow { tier, site, switches });
        row
    }

    fn row_of(&self, switch: usize) -> &TierRow {
        &self.rows[self.nodes[switch].row]
    }

    fn row_above(&self, rack: Site, tier: Tier) -> usize {
        let own = rack.prefix(SERVERS, tier);
        let holds = |row: &TierRow| row.tier == tier && row.site.prefix(SERVERS, tier) == own;
        self.rows.iter().position(holds).expect("each tier covers every rack")
    }

    fn some_rack(&self, rng: &mut Rng) -> Site {
        self.racks[rng.random_range(0..self.racks.len())]
    }

    fn uplinks(&self, switch: usize) -> Links {
        self.graph.links_to(switch, |peer| peer > switch)
    }

    fn downlinks(&self, switch: usize) -> Links {
        self.graph.links_to(switch, |peer| peer < switch)
    }

    /// None at the rack itself.
    fn toward(&self, switch: usize, rack: Site) -> Links {
        let TierRow { tier, site, .. } = *self.row_of(switch);
        match tier {
            Tier::Rack if site == rack => 0,
            Tier::Leaf if (site.centre, site.cluster) == (rack.centre, rack.cluster) => {
                1 << rack.rack
            }
            Tier::Spine if site.centre == rack.centre => 1 << rack.cluster,
            Tier::Regional => ((1 << self.width) - 1) << (rack.centre * self.width),
            Tier::Border => self.downlinks(switch),
            _ => self.uplinks(switch),
        }
    }

    /// A random choice that keeps the strictest and the laxest path.
    fn some_of(&self, switch: usize, links: Links, rng: &mut Rng) -> Links {
        let is_pinned = |peer: usize| self.nodes[peer].plane < 2 && self.nodes[peer].index == 0;
        let kept =
            self.graph.links_to(switch, is_pinned) | rng.random::<Links>() | rng.random::<Links>();
        if links & kept == 0 { links } else { links & kept }
    }

    /// Where the switch's ACL is bound: on the way down, or where packets come in.
    fn bind(&self, switch: usize) -> impl Fn(Filter) -> Op + use<> {
        let (stage, bound) = match self.row_of(switch).tier {
            Tier::Rack => (Stage::Out, edge_ports(Tier::Rack)),
            Tier::Leaf | Tier::Spine => (Stage::Out, ports(self.downlinks(switch))),
            Tier::Regional => (Stage::In, ports(self.downlinks(switch))),
            Tier::Border => (Stage::In, edge_ports(Tier::Border)),
        };
        move |filter| set(Filter { stage, ports: Some(bound.clone()), ..filter })
    }

    /// A route on the strictest leaf, for one of a rack's infrastructure addresses. Sent to the wrong
    /// rack, a packet comes back up.
    fn fault(&self, rack: Site, host: usize, rng: &mut Rng) -> (usize, Prefix, Action, Kinds) {
        let leaf = self.rows[self.row_above(rack, Tier::Leaf)].switches[0];
        let dst = v4(INFRASTRUCTURE | rack.number() << 8 | host, 32);
        let wrong_rack = Action::Ports(ports(1 << usize::from(rack.rack == 0)));
        if rng.random() {
            (leaf, dst, wrong_rack, LOOP)
        } else {
            (leaf, dst, Action::Discard, BLACK_HOLE)
        }
    }

    fn routes(&self, switch: usize, rng: &mut Rng) -> Vec<Op> {
        let (TierRow { tier, site, .. }, mut actions) = (self.row_of(switch), Actions::default());
        let edge = Action::Ports(edge_ports(*tier));
        let mut via = |links| if links == 0 { edge.clone() } else { actions.via(links) };
        let mut routes =
            Vec::from(Family::ALL.map(|it| (Prefix::all(it), via(self.uplinks(switch)))));
        for &rack in &self.racks {
            let action = via(self.toward(switch, rack));
            let is_near = *tier < Tier::Regional && rack.centre == site.centre;
            // Other data centres announce all but their servers' IPv4 as aggregates.
            let aggregates = [
                rack.prefix(INFRASTRUCTURE, Tier::Spine),
                Prefix::new(Family::V6, v6(rack.number()).bits(), 36),
            ];
            if is_near {
                routes.push((rack.prefix(INFRASTRUCTURE, Tier::Rack), action.clone()));
                routes.push((v6(rack.number()), action.clone()));
            }
            if (rack.cluster, rack.rack) == (0, 0) && (!is_near || *tier == Tier::Spine) {
                routes.extend(
                    aggregates
                        .map(|it| (it, if is_near { Action::Discard } else { action.clone() })),
                );
            }
            routes.push((rack.prefix(SERVERS, Tier::Rack), action));
        }
        for _ in 0..self.size.root(100, 2) {
            let rack = self.some_rack(rng);
            let links = self.some_of(switch, self.toward(switch, rack), rng);
            routes.push((inside(rack.prefix(SERVERS, Tier::Rack), 32, rng), via(links)));
        }
        if *tier == Tier::Border {
            routes.push((v4(SERVERS, 8), Action::Discard));
        } else if *tier == Tier::Leaf && self.nodes[switch].plane == 0 {
            let (_, dst, action, _) = self.fault(*site, FAULTY_HOSTS, rng);
            routes.push((dst, action));
        }
        routes.into_iter().map(|(dst, action)| set_route(VRF, dst, action)).collect()
    }
}

impl Base for Region {
    fn network(&self) -> &Network {
        &self.graph.network
    }

    fn rules(&self, switch: usize) -> Vec<Op> {
        let mut ops = self.routes(switch, &mut rng_for(&[self.seed, switch as u64]));
        let terms = self.terms_at[switch].iter().flat_map(|&slot| &self.terms[slot]);
        let entries = terms.flat_map(|term| term.entries.clone());
        ops.extend(self.template(switch, false).into_iter().chain(entries).map(self.bind(switch)));
        ops
    }
}
