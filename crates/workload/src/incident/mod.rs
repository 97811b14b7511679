//! Bad days, laid over the wave of any shape.
//!
//! An incident that is mended leaves the tables as the wave expects them, so labels hold again after
//! it. One that stays leaves open the labels of the changes that may bear on its packets.

mod aftermath;
mod parts;

pub(crate) use aftermath::Aftermath;

use crate::fabric::{Rng, Space, id, rng_for};
use crate::kinds::{BLACK_HOLE, EVERY_KIND, Kinds, Upset};
use crate::rule::{self, UNPLUGGED};
use crate::tables::Tables;
use crate::wave::Planned;
use foldhash::HashSet;
use hopcheck_model::{
    Action, Edit, Family, Fields, Match, Op, Port, Prefix, Rewrite, Unmodelled, VrfId,
};
use parts::{Parts, Switches};
use rand::Rng as _;
use rand::seq::{IndexedRandom, IteratorRandom};
use rayon::prelude::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// No broad fault of a wave has this name.
const UPSET: Upset = Upset(u64::MAX);
/// Operations in one change of a switch that reconverges.
const BATCH: usize = 100;
/// The share of the wave's rate at which a bad deploy adds routes.
const BAD_ROUTES: f64 = 0.01;
const CABLINGS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Incident {
    /// A rack dies, every switch withdraws its prefixes, and it returns
    Rack,
    /// A spine dies and returns
    Spine,
    /// A pod dies, every switch withdraws its prefixes, and it returns
    Pod,
    /// A plane of spines and aggregation switches dies and returns
    Plane,
    /// One switch in 500 loses its links and its tables, and learns them again
    Reboots,
    /// A deny of TCP 443 reaches half of the aggregation switches, and is rolled back
    BadAcl,
    /// So does a default route to the wrong neighbour
    BadDefault,
    /// 200 routes a second misroute part of a prefix, and are rolled back
    BadDeploy,
    /// Four spare links are added, and four racks
    Cables,
    /// A border translates one public address, for good
    Nat,
    /// A border leaks one VRF's default route into another, for good
    Leak,
    /// A rack gets a rule for TCP 179 that can't be modelled, for good
    Unmodelled,
}

/// An edit of the network, which is no switch's change.
#[derive(Clone, Debug)]
pub struct Cabling {
    pub at_us: u64,
    pub edits: Vec<Edit>,
    pub kinds: Kinds,
}

impl Incident {
    /// The usual length of a wave that has one.
    pub const SECONDS: f64 = 14.0;

    /// When it breaks and is mended, each in half of that time, in a wave of this length. In a long wave it
    /// lasts 40 s, and begins just before the third at which a benchmark strikes a node.
    pub fn span_s(seconds: f64) -> Range<f64> {
        let start_s = (seconds * 3.0 / Self::SECONDS).max(seconds / 3.0 - 8.0);
        start_s..(seconds * 11.0 / Self::SECONDS).min(start_s + 40.0)
    }
}

/// An incident under construction. Times are in phases: it breaks from 0 and is mended from 1 to 2.
pub(crate) struct Day<'a> {
    tables: &'a Tables,
    parts: Parts<'a>,
    span_s: Range<f64>,
    rng: Rng,
    pub changes: Vec<(u64, Planned)>,
    pub cablings: Vec<Cabling>,
    pub aftermath: Aftermath,
}

/// A VRF whose default route can be leaked into the main one.
pub(crate) fn tenant(tables: &Tables) -> Option<Space> {
    let (main, others) = tables.spaces().split_first()?;
    others.iter().copied().find(|space| space.family == main.family)
}

impl<'a> Day<'a> {
    pub fn new(
        tables: &'a Tables,
        seed: u64,
        incident: Incident,
        seconds: f64,
        rate: f64,
    ) -> Day<'a> {
        let mut day = Day {
            tables,
            parts: Parts::new(tables),
            span_s: Incident::span_s(seconds),
            rng: rng_for(&[seed, 0xbad]),
            changes: Vec::new(),
            cablings: Vec::new(),
            aftermath: Aftermath::default(),
        };
        let rng = &mut rng_for(&[seed, 0xbad, 1]);
        match incident {
            Incident::Rack => day.lose_site(&[day.parts.rack(rng)].into()),
            Incident::Pod => day.lose_site(&day.parts.pod(rng)),
            Incident::Spine => day.cut_power(&[day.parts.spine(rng)].into()),
            Incident::Plane => day.cut_power(&day.parts.plane(rng)),
            Incident::Reboots => day.reboot(),
            Incident::BadAcl => day.bad_acl(),
            Incident::BadDefault => day.bad_default(),
            Incident::BadDeploy => day.bad_deploy(rate),
            Incident::Cables => day.cable(),
            Incident::Nat => day.translate(),
            Incident::Leak => day.leak(),
            Incident::Unmodelled => day.police(),
        }
        day
    }

    fn main(&self) -> Space {
        self.tables.spaces()[0]
    }

    fn at_us(&self, phase: f64) -> u64 {
        ((self.span_s.start + phase * (self.span_s.end - self.span_s.start) / 2.0) * 1e6) as u64
    }

    fn add(&mut self, phase: f64, switch: usize, ops: Vec<Op>) {
        let covers_much = |op: &Op| op.route().is_none_or(|route| route.1.length() == 0);
        let (broad, upset) = (ops.iter().any(covers_much), Some(UPSET));
        let planned = Planned::safe(switch, ops);
        let planned = Planned { broad, upset, incident: true, open: EVERY_KIND, ..planned };
        self.changes.push((self.at_us(phase), planned));
    }

    /// The base's operations that `wanted` picks, by switch.
    fn gather(&self, wanted: impl Fn(usize, &Op) -> bool + Sync) -> BTreeMap<usize, Vec<Op>> {
        let lines =
            (0..self.tables.parts()).into_par_iter().flat_map_iter(|part| self.tables.part(part));
        let kept = lines.filter_map(|mut line| {
            line.ops.retain(|op| wanted(line.switch.index(), op));
            line.ops.shrink_to_fit();
            Some(line).filter(|line| !line.ops.is_empty())
        });
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for line in kept.collect::<Vec<_>>() {
            all.entry(line.switch.index()).or_default().extend(line.ops);
        }
        all
    }

    /// The neighbours report their ports, one by one.
    fn cut_power(&mut self, dead: &Switches) {
        let links = dead.iter().flat_map(|&it| self.parts.links(it).map(move |link| (it, link)));
        for (switch, (port, peer, peer_port)) in links.collect::<Vec<_>>() {
            let mut ends = [(peer, peer_port), (switch, port)].into_iter();
            let reporter = ends.find(|end| self.tables.is_in_service(end.0));
            if let Some((switch, port)) = reporter.filter(|_| !dead.contains(&peer)) {
                for (up, phases) in [(false, 0.0..0.075), (true, 1.0..1.125)] {
                    let phase = self.rng.random_range(phases);
                    self.add(phase, switch, vec![Op::SetPort { port: port.clone(), up }]);
                }
            }
        }
    }

    /// The withdrawals spread outward, and so do the announcements.
    fn lose_site(&mut self, dead: &Switches) {
        self.cut_power(dead);
        let own = self.prefixes_of(dead);
        let holders = self.gather(|switch, op| {
            op.route().is_some_and(|it| own.contains(&it))
                && !dead.contains(&switch)
                && self.tables.is_in_service(switch)
        });
        let distances = self.distances(dead);
        let farthest = 1.0 + distances.values().copied().fold(0.0, f64::max);
        for (switch, routes) in holders {
            let distance = distances.get(&switch).copied().unwrap_or_default();
            let phase = 0.075 + 0.75 * (distance + self.rng.random::<f64>()) / farthest;
            for (number, batch) in routes.chunks(BATCH).enumerate() {
                let phase = phase + number as f64 * 2.5e-5;
                let keys = batch.iter().filter_map(Op::route);
                self.add(
                    phase,
                    switch,
                    keys.map(|(vrf, dst)| Op::DeleteRoute { vrf, dst }).collect(),
                );
                self.add(phase + 1.075, switch, batch.to_vec());
            }
        }
    }

    /// The blocks that these switches deliver, and the aggregates that they have a null route for.
    fn prefixes_of(&self, switches: &Switches) -> HashSet<(VrfId, Prefix)> {
        let blocks: HashSet<_> = self.tables.blocks().into_iter().collect();
        let own = self.gather(|switch, op| {
            let (Op::SetRoute { vrf, dst, action }, true) = (op, switches.contains(&switch)) else {
                return false;
            };
            let ports = &self.tables.network().switch(id(switch)).ports;
            let is_block = blocks.contains(&(*vrf, *dst));
            match action {
                Action::Ports(out) => {
                    is_block && out.iter().any(|it| ports.get(it) == Some(&Port::Edge))
                }
                Action::Deliver => is_block,
                Action::Discard => {
                    !is_block && blocks.iter().any(|it| it.0 == *vrf && dst.covers(it.1))
                }
                _ => false,
            }
        });
        own.values().flatten().filter_map(Op::route).collect()
    }

    fn distances(&self, from: &Switches) -> BTreeMap<usize, f64> {
        let (mut distances, mut ring, mut distance) = (BTreeMap::new(), from.clone(), 0.0);
        while !ring.is_empty() {
            distances.extend(ring.iter().map(|&switch| (switch, distance)));
            let next = ring.iter().flat_map(|&switch| self.parts.peers(switch));
            ring = next.filter(|peer| !distances.contains_key(peer)).collect();
            distance += 1.0;
        }
        distances
    }

    /// Their links come up before they have their tables.
    fn reboot(&mut self) {
        let all = &self.parts.in_service;
        let chosen: Switches =
            all.choose_multiple(&mut self.rng, (all.len() / 500).max(2)).copied().collect();
        self.cut_power(&chosen);
        for (switch, ops) in self.gather(|switch, _| chosen.contains(&switch)) {
            self.add(0.075, switch, vec![Op::Clear]);
            let (batches, first) =
                (self.aftermath.reload(switch, &ops), self.rng.random_range(1.125..1.5));
            for batch in 0..batches {
                self.add(first + 0.4 * batch as f64 / batches as f64, switch, Vec::new());
            }
        }
    }

    fn half_of_the_aggregation(&mut self) -> Switches {
        let all = self.parts.aggregation();
        all.choose_multiple(&mut self.rng, all.len().div_ceil(2)).copied().collect()
    }

    fn roll(&mut self, switch: usize, (forth, back): (Op, Op)) {
        let phase = self.rng.random();
        self.add(phase, switch, vec![forth]);
        self.add(phase + 1.0, switch, vec![back]);
    }

    fn bad_acl(&mut self) {
        let deny =
            rule::filter("oops", 250_000, rule::tcp(443, rule::whole(self.main())), Action::Deny);
        for switch in self.half_of_the_aggregation() {
            self.roll(switch, rule::set_and_delete(deny.clone()));
        }
    }

    fn any_link(&mut self, switch: usize) -> Action {
        Action::Ports(
            self.parts.links(switch).choose(&mut self.rng).map(|it| it.0).into_iter().collect(),
        )
    }

    fn bad_default(&mut self) {
        let (vrf, dst) = (self.main().vrf, Prefix::all(self.main().family));
        let mut defaults = self.gather(|_, op| op.route() == Some((vrf, dst)));
        for switch in self.half_of_the_aggregation() {
            let right = defaults
                .get_mut(&switch)
                .and_then(Vec::pop)
                .unwrap_or(Op::DeleteRoute { vrf, dst });
            let wrong = rule::set_route(vrf, dst, self.any_link(switch));
            self.roll(switch, (wrong, right));
        }
    }

    fn bad_deploy(&mut self, rate: f64) {
        let (blocks, switches) = (self.tables.blocks(), self.parts.transit());
        let taken: HashSet<_> = blocks.iter().collect();
        let count = rate * BAD_ROUTES * (self.span_s.end - self.span_s.start) / 2.0;
        for _ in 0..(count as usize).max(8) {
            let switch = *switches.choose(&mut self.rng).expect("some are in service");
            let &(vrf, block) = blocks.choose(&mut self.rng).expect("a network has blocks");
            let bits = block.bits() | self.rng.random::<u128>() & !block.mask();
            let dst = Prefix::new(block.family(), bits, block.length() + 4);
            let action = match self.rng.random_range(0..4) {
                0 => Action::Discard,
                1 => Action::Deny,
                2 => Action::Ports([UNPLUGGED].into_iter().collect()),
                _ => self.any_link(switch),
            };
            if !taken.contains(&(vrf, dst)) {
                self.roll(
                    switch,
                    (rule::set_route(vrf, dst, action), Op::DeleteRoute { vrf, dst }),
                );
            }
        }
    }

    /// No rule uses the new ports. A new rack has no routes yet, so it loses what enters there.
    fn cable(&mut self) {
        for number in 0..CABLINGS {
            let rack = self.parts.rack(&mut self.rng);
            let port = |end: &str, index: usize| format!("new{number}-{end}{index}").into();
            let links = |from, count| {
                let peers = self.parts.peers(rack).take(count).enumerate();
                peers.map(move |(k, peer)| {
                    Edit::AddLink([(from, port("up", k)), (id(peer), port("down", k))])
                })
            };
            let (edits, kinds) = if number % 2 == 0 {
                (links(id(rack), 1).collect(), &[][..])
            } else {
                let new = id(self.tables.network().switch_slots() + number / 2);
                let name = format!("new-rack{number}").into();
                let switch = Edit::AddSwitch { id: new, name, transit: false, u_turns: true };
                let edges = (0..4).map(|index| Edit::AddEdgePort(new, port("host", index)));
                ([switch].into_iter().chain(edges).chain(links(new, 8)).collect(), BLACK_HOLE)
            };
            let at_us = self.at_us(2.0 * number as f64 / CABLINGS as f64);
            self.cablings.push(Cabling { at_us, edits, kinds });
        }
    }

    fn install(&mut self, switch: usize, op: Op, bears_on: &[(VrfId, Prefix)]) {
        self.add(0.0, switch, vec![op]);
        self.aftermath.bears_on.extend(bears_on);
    }

    fn translate(&mut self) {
        let (Space { vrf, family }, mut blocks) = (self.main(), self.tables.blocks());
        blocks.retain(|block| block.0 == vrf && block.1.family() == family);
        let block =
            blocks[..blocks.len().div_ceil(2)].choose(&mut self.rng).expect("it has blocks").1;
        let host = Prefix::host(family, block.bits() | 7 << (128 - u32::from(family.width())));
        let public = if family == Family::V4 { "203.0.113.9" } else { "2001:db8:fffe::9" };
        let public = Prefix::host(family, Family::split(public.parse().expect("an address")).1);
        let set = Fields { dst: Some(family.address(host.bits())), ..Fields::default() };
        let route = rule::set_route(vrf, public, Rewrite { set, ..Rewrite::default() }.into());
        let border = self.parts.border(&mut self.rng);
        self.install(border, route, &[(vrf, public), (vrf, host)]);
    }

    fn leak(&mut self) {
        let (main, tenant) = (self.main(), tenant(self.tables).expect("a leak needs two VRFs"));
        let route = rule::set_default(tenant, Rewrite::lookup(main.vrf).into());
        let border = self.parts.border(&mut self.rng);
        self.install(border, route, &[main, tenant].map(|it| (it.vrf, Prefix::all(it.family))));
    }

    fn police(&mut self) {
        let (id, why) = ("copp".into(), "rate limit".into());
        let rule = Unmodelled { id, matching: rule::tcp(179, Match::ANY), hook: None, why };
        let rack = self.parts.rack(&mut self.rng);
        self.install(rack, Op::SetUnmodelled(Arc::new(rule)), &[]);
    }
}
