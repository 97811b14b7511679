//! A draw's access lists, none of which treats a packet differently on different paths.
//!
//! On the ports where packets come in, a list may say anything. On those where they leave, it may
//! deny anything to the switch's own blocks. On the way between, lists deny only what the **guard**
//! would: a short list that every switch has on the ports where packets leave.

use super::Drawn;
use super::addresses::{self, DrawnBlock, REGULAR};
use super::draw::Lists;
use super::graph::{FROM_FIREWALL, TO_FIREWALL, edge_port};
use super::respell::{SpelledEntry, respell, split};
use crate::fabric::{Rng, rng_for};
use crate::rule::{self, TCP, UDP};
use hopcheck_model::{Action, Filter, Interval, Masked, Match, Name, Op, PortSet, Prefix, Stage};
use rand::Rng as _;
use rand::seq::IndexedRandom;

/// No list is longer than a large TCAM holds.
pub const MOST_ENTRIES: usize = 8000;
/// The guard lets TCP to this port through.
pub const OPEN_PORT: u16 = 443;
const SERVICES: [u16; 14] = [22, 25, 53, 80, 123, 161, 179, 443, 636, 2049, 3306, 5432, 6379, 8080];

pub mod priority {
    /// Each list counts down from its own.
    pub const LIST: i64 = 100_000;
    pub const OWN_BLOCKS: i64 = 130_000;
    pub const MARK: i64 = 140_000;
    pub const BY_DESTINATION: i64 = 150_000;
    pub const WAVE: i64 = 200_000;
    /// Nothing lets a steered packet fall through to the routes.
    pub const BY_SOURCE: i64 = 300_000;
    pub const FAULT: i64 = 400_000;
}

/// The ports that no host may be reached on, each range with its protocol.
pub struct Guard(Vec<(Interval, Interval)>);

impl Guard {
    pub fn new(rng: &mut Rng) -> Guard {
        let mut ranges =
            vec![Interval::new(1, 21), Interval::new(135, 139), Interval::new(512, 1023)];
        let count = rng.random_range(2..=12);
        let stride = 48_000 / count;
        for first in (0..count).map(|number| 9000 + number * stride) {
            let first = first + rng.random_range(0..stride / 2);
            ranges.push(Interval::new(first, first + rng.random_range(16..stride / 2 - 1)));
        }
        Guard(ranges.into_iter().map(|it| (if rng.random() { TCP } else { UDP }, it)).collect())
    }

    /// Narrows a match to headers that the guard denies.
    pub fn within(&self, matching: Match, rng: &mut Rng) -> Match {
        let &(proto, range) = self.0.choose(rng).expect("not empty");
        let first = rng.random_range(range.first..=range.last);
        let last = if rng.random_bool(0.6) { first } else { rng.random_range(first..=range.last) };
        Match { proto, dport: Interval::new(first, last), ..matching }
    }

    pub fn closes(&self, proto: Interval, dport: u16) -> bool {
        self.0
            .iter()
            .any(|&(own, range)| own == proto && (range.first..=range.last).contains(&dport))
    }

    fn entries(&self, default_deny: bool) -> Vec<SpelledEntry> {
        let deny = |matching| SpelledEntry { matching, permits: false };
        let bogons = addresses::bogons().map(|src| Match { src: Some(src.into()), ..Match::ANY });
        let mut entries = Vec::from(bogons.map(deny));
        if default_deny {
            entries.extend(self.allowed_only());
        } else {
            entries.extend(
                self.0.iter().map(|&(proto, dport)| deny(Match { proto, dport, ..Match::ANY })),
            );
        }
        entries
    }

    /// How a list with a default deny ends.
    fn allowed_only(&self) -> Vec<SpelledEntry> {
        let mut entries = Vec::new();
        for proto in [TCP, UDP] {
            let closed = || self.0.iter().filter(|it| it.0 == proto).map(|it| it.1);
            let firsts = [0].into_iter().chain(closed().map(|range| range.last + 1));
            let lasts = closed().map(|range| range.first - 1).chain([u16::MAX]);
            let open = firsts.zip(lasts).map(|(first, last)| Interval::new(first, last));
            entries.extend(open.map(|dport| Match { proto, dport, ..Match::ANY }));
        }
        entries.push(Match { proto: Interval::only(1), ..Match::ANY });
        let permits = entries.into_iter().map(|matching| SpelledEntry { matching, permits: true });
        permits.chain([SpelledEntry { matching: Match::ANY, permits: false }]).collect()
    }
}

/// A list's place on a switch.
struct Binding {
    name: Name,
    stage: Stage,
    ports: Option<PortSet>,
    top: i64,
}

impl Drawn {
    pub fn has_list(&self, switch: usize) -> bool {
        let filters = &self.draw.filters;
        let is_wanted =
            if self.graph.nodes[switch].transit { filters.on_transit } else { filters.on_edges };
        filters.lists != Lists::None && is_wanted
    }

    /// A source among the network's own addresses, so never one that is steered.
    pub fn inside_source(&self, like: &DrawnBlock, rng: &mut Rng) -> Masked {
        let mut tries = std::iter::repeat_with(|| self.any_block(rng)).take(8);
        let block = tries.find(|it| it.space.family == like.space.family).unwrap_or(like);
        let whole = block.prefix;
        match rng.random_range(0..20) {
            0..3 => Prefix::new(whole.family(), whole.bits(), whole.length() - 6).into(),
            3..11 => whole.into(),
            11..19 => block.part(REGULAR, rng).into(),
            // The same host of each of 64 blocks.
            _ => {
                let host = block.specific(rng.random_range(REGULAR));
                Masked::new(host.family(), host.bits(), host.mask() ^ 63 << (128 - whole.length()))
            }
        }
    }

    /// Some traffic to `dst`, as an entry of an access list describes it.
    pub fn traffic(&self, block: &DrawnBlock, dst: Match, rng: &mut Rng) -> Match {
        let mut matching = dst;
        if dst.dst.is_none() || rng.random_bool(0.55) {
            matching.src = Some(self.inside_source(block, rng));
        }
        if rng.random_bool(0.9) {
            matching.proto = if rng.random_bool(0.7) { TCP } else { UDP };
            let first = rng.random_range(1024..60_000);
            matching.dport = match rng.random_range(0..10) {
                0..4 => Interval::only(*SERVICES.choose(rng).expect("not empty")),
                4..7 => Interval::only(first),
                7..9 => Interval::new(first, first + rng.random_range(1..2000)),
                _ => Interval::ANY_PORT,
            };
            if rng.random_bool(0.08) {
                matching.sport = Interval::new(1024, u16::MAX);
            }
        }
        if rng.random_bool(0.03) {
            matching.dscp = Interval::only(*[10, 26, 46].choose(rng).expect("not empty"));
        }
        matching
    }

    /// Traffic that a block's own switch may deny. Steered packets leave elsewhere, so it has none.
    pub fn own_traffic(&self, block: &DrawnBlock, rng: &mut Rng) -> Match {
        let mut matching = self.traffic(block, block.matching(block.part(REGULAR, rng)), rng);
        if !self.policies.is_empty() && matching.src.is_none() {
            matching.src = Some(self.inside_source(block, rng));
        }
        matching
    }

    fn list(&self, entries: usize, is_free: bool, rng: &mut Rng) -> Vec<SpelledEntry> {
        let default_deny = self.draw.filters.default_deny;
        let mut list = Vec::with_capacity(entries + 32);
        while list.len() < entries {
            let block = self.any_block(rng);
            let dst = match rng.random_range(0..10) {
                0..2 => None,
                2..6 => Some(block.prefix.into()),
                _ => Some(block.part(REGULAR, rng).into()),
            };
            let vrf = rng.random_bool(0.3).then_some(block.space.vrf);
            let mut matching = self.traffic(block, Match { vrf, dst, ..Match::ANY }, rng);
            let permits = rng.random_bool(if default_deny { 0.8 } else { 0.3 });
            // An exception is only of use where something is denied.
            if !is_free && (!permits || rng.random()) {
                matching = self.guard.within(matching, rng);
            }
            let entry = SpelledEntry { matching, permits };
            match split(&entry, rng).filter(|_| rng.random_bool(0.1)) {
                Some(halves) => list.extend(halves),
                None => list.push(entry),
            }
        }
        list.extend(default_deny.then(|| self.guard.allowed_only()).into_iter().flatten());
        list
    }

    /// The list of one of a dozen roles, for the one address that the port's user has.
    fn port_list(&self, switch: usize, entries: usize, rng: &mut Rng) -> Vec<SpelledEntry> {
        let home = self.owned[switch].choose(rng).map(|&it| &self.plan.blocks[it]);
        let home = home.unwrap_or_else(|| self.any_block(rng));
        let src = Some(home.specific(rng.random_range(REGULAR)).into());
        let role = &mut rng_for(&[self.seed, 0x401e, rng.random_range(0..12)]);
        let mut list = self.list(entries.saturating_sub(3), true, role);
        list.push(SpelledEntry { matching: Match::ANY, permits: true });
        list.iter_mut().for_each(|entry| entry.matching.src = src);
        let dhcp = Match { proto: UDP, dport: Interval::only(67), ..Match::ANY };
        list.extend(
            [(dhcp, true), (Match::ANY, false)]
                .map(|(matching, permits)| SpelledEntry { matching, permits }),
        );
        list
    }

    /// The switch's access lists.
    pub fn list_ops(&self, switch: usize, ops: &mut Vec<Op>) {
        let (filters, node) = (&self.draw.filters, &self.graph.nodes[switch]);
        let edges = || Some(self.graph.ports(switch, &[]));
        if self.draw.habits.firewalls && !node.transit {
            let action = Action::Ports([TO_FIREWALL].into_iter().collect());
            let divert = rule::filter("divert", priority::LIST, Match::ANY, action);
            ops.push(rule::set(Filter { ports: edges(), ..divert }));
        }
        let mut bind = |binding, list: Vec<SpelledEntry>| self.write(switch, binding, list, ops);
        if filters.are_on_the_way() && !node.transit {
            let binding = Binding {
                name: "guard".into(),
                stage: Stage::Out,
                ports: edges(),
                top: priority::LIST,
            };
            bind(binding, self.guard.entries(filters.default_deny));
        }
        if !self.has_list(switch) {
            return;
        }
        let is_own = filters.lists == Lists::Different;
        let rng = &mut rng_for(&[self.seed, 0xac1, if is_own { switch as u64 + 1 } else { 0 }]);
        let mut entries = self.list_entries;
        if is_own {
            entries = rng.random_range(entries.div_ceil(2)..=entries * 3 / 2);
        }
        let is_free = filters.bound && !node.transit;
        if is_own && is_free && !self.owned[switch].is_empty() {
            let deny = |_| {
                let block = &self.plan.blocks[*self.owned[switch].choose(rng).expect("not empty")];
                SpelledEntry { matching: self.own_traffic(block, rng), permits: false }
            };
            let top = priority::OWN_BLOCKS;
            let binding = Binding { name: "hosts".into(), stage: Stage::Out, ports: edges(), top };
            bind(binding, (0..entries / 4).map(deny).collect());
            entries -= entries / 4;
        }
        let habits = &self.draw.habits;
        if is_free && habits.per_port_lists {
            for port in (1..=habits.edge_ports).map(edge_port) {
                let list = self.port_list(switch, entries / habits.edge_ports, rng);
                let ports = Some([&port].into_iter().collect());
                bind(Binding { name: port, stage: Stage::In, ports, top: priority::LIST }, list);
            }
            return;
        }
        let (stage, ports) = match (filters.bound, node.transit) {
            (false, _) => (Stage::In, None),
            (true, false) if habits.firewalls => {
                (Stage::In, Some([FROM_FIREWALL].into_iter().collect()))
            }
            (true, false) => (Stage::In, edges()),
            (true, true) if rng.random_bool(0.3) => {
                (Stage::Out, Some(self.graph.link_ports(switch)))
            }
            (true, true) => (Stage::In, Some(self.graph.link_ports(switch))),
        };
        bind(
            Binding { name: "acl".into(), stage, ports, top: priority::LIST },
            self.list(entries, is_free, rng),
        );
    }

    fn write(
        &self,
        switch: usize,
        binding: Binding,
        mut list: Vec<SpelledEntry>,
        ops: &mut Vec<Op>,
    ) {
        let rng = &mut rng_for(&[self.seed, 0x5be1, switch as u64]);
        for _ in 0..u8::from(self.draw.filters.lists == Lists::Respelled) + u8::from(self.respelled)
        {
            list = respell(&list, rng);
        }
        let Binding { name, stage, ports, top } = binding;
        ops.extend((0..).zip(list).map(|(place, SpelledEntry { matching, permits })| {
            let action = if permits { Action::Permit } else { Action::Deny };
            let entry = rule::filter(format!("{name}-{place}"), top - place, matching, action);
            rule::set(Filter { stage, ports: ports.clone(), ..entry })
        }));
    }
}
