//! A few switches whose rules set the very fields that filters match.
//!
//! Each field has only two values. So a rewrite often takes a packet into a filter or out of one, or sets
//! what is there already.

use super::{Destination, Draw};
use hopcheck_model::{
    Action, Family, Fields, Filter, Header, Interval, Match, Name, Op, PortSet, Prefix, Rewrite,
    Stage, SwitchId, VrfId,
};

const VRFS: [&str; 3] = ["default", "blue", "red"];
/// Every switch routes the first.
const PREFIXES: [&str; 5] =
    ["10.0.0.0/8", "10.0.0.0/16", "10.1.0.0/16", "10.0.0.0/32", "0.0.0.0/0"];
const TUNNEL_END: u128 = 0x0900_0001 << 96;
const GROUP: &str = "g";

impl Draw {
    /// Lays the network and its base. Paths lead from earlier switches to later ones.
    pub(super) fn dense(&mut self) {
        for name in VRFS {
            let vrf = self.network.add_vrf(name).expect("the names differ");
            let prefixes = PREFIXES.map(|it| it.parse().expect("it is a prefix"));
            self.destinations.extend(prefixes.map(|prefix| Destination {
                vrf,
                prefix,
                owner: SwitchId(0),
            }));
        }
        for place in 0..3 + self.below(4) {
            let (earlier, transit) = (self.switches(), place > 0 && self.chance(0.65));
            let edge_ports = usize::from(!transit && self.chance(0.4));
            let switch = self.add_switch(transit, edge_ports);
            for _ in 0..self.one_of(&[1, 1, 2, 3]) * place.min(1) {
                let peer = self.one_of(&earlier);
                self.link(peer, switch);
            }
        }
        let denied_at_edges = self.dense_match();
        self.matches.push(denied_at_edges);
        self.switches().into_iter().for_each(|switch| self.lay_dense_rules(switch));
        if self.chance(0.7) {
            self.deny_at_edges(denied_at_edges);
        }
    }

    fn lay_dense_rules(&mut self, switch: SwitchId) {
        let mut ops = vec![Op::SetGroup { id: GROUP.into(), ports: self.dense_ports(switch) }];
        for vrf in (0..VRFS.len() as u32).map(VrfId) {
            let (dst, action) = (self.destinations[0].prefix, self.onward_action(switch, vrf));
            ops.push(Op::SetRoute { vrf, dst, action });
        }
        let action = match &self.later_links(switch)[..] {
            [] => Rewrite::decap().into(),
            links => Action::Ports(links.iter().take(2).collect()),
        };
        ops.push(Op::SetRoute { vrf: VrfId(0), dst: Prefix::host(Family::V4, TUNNEL_END), action });
        ops.extend(self.several(0, 2, |draw| draw.dense_filter(switch)));
        ops.iter().for_each(|op| self.install(switch, op));
    }

    /// Every edge port denies a match, and some switches do so early.
    pub(super) fn deny_at_edges(&mut self, matching: Match) {
        self.add_switch(false, 1);
        for switch in self.switches() {
            let (id, action) = ("early".into(), Action::Deny);
            let early = Filter { id, stage: Stage::In, priority: 2, ports: None, matching, action };
            let (id, ports) = ("edge".into(), Some(self.edge_ports(switch)));
            let late = Filter { id, stage: Stage::Out, ports, ..early.clone() };
            self.install(switch, &Op::SetFilter(late.into()));
            if self.chance(0.4) {
                self.install(switch, &Op::SetFilter(early.into()));
            }
        }
    }

    pub(super) fn dense_op(&mut self, switch: SwitchId) -> Op {
        let (vrf, place) = (self.vrf(), self.one_of(&[0, 0, 0, 1, 2, 3, 4]));
        let dst = self.destinations[place].prefix;
        match self.below(10) {
            0..4 => Op::SetRoute { vrf, dst, action: self.dense_action(switch, vrf) },
            4 | 5 => self.dense_filter(switch),
            6 => Op::DeleteRoute { vrf, dst },
            7 => Op::DeleteFilter { id: self.filter_id(switch) },
            8 => Op::SetGroup { id: GROUP.into(), ports: self.dense_ports(switch) },
            _ => Op::SetPort { port: self.port(switch), up: self.chance(0.5) },
        }
    }

    fn later_links(&self, switch: SwitchId) -> Vec<Name> {
        self.links(switch).into_iter().filter(|it| it.1 > switch).map(|it| it.0).collect()
    }

    fn dense_ports(&mut self, switch: SwitchId) -> PortSet {
        let (later, edges) = (self.later_links(switch), self.edge_ports(switch));
        match () {
            () if !edges.is_empty() && (later.is_empty() || self.chance(0.4)) => edges,
            () if !later.is_empty() && self.chance(0.92) => self.some_of(&later),
            () => self.ports(switch),
        }
    }

    fn dense_action(&mut self, switch: SwitchId, vrf: VrfId) -> Action {
        match self.chance(0.15) {
            true => self.one_of(&[Action::Deny, Action::Discard, Action::Deliver]),
            false => self.onward_action(switch, vrf),
        }
    }

    /// One that drops nothing by itself.
    fn onward_action(&mut self, switch: SwitchId, vrf: VrfId) -> Action {
        let is_last = self.later_links(switch).is_empty() && self.edge_ports(switch).is_empty();
        match () {
            () if self.chance(0.1 + self.filtering / 2.0) => self.dense_rewrite(switch, vrf).into(),
            () if is_last || self.chance(0.1) => Action::Deliver,
            () if self.chance(0.3) => Action::Group(GROUP.into()),
            () => Action::Ports(self.dense_ports(switch)),
        }
    }

    fn dense_rewrite(&mut self, switch: SwitchId, vrf: VrfId) -> Rewrite {
        if self.chance(0.12) {
            let outer = Header::to(VrfId(0), Family::V4, TUNNEL_END);
            return Rewrite::encap([outer.vxlan()]);
        }
        // Lookups lead only to later VRFs, so that few packets go round.
        let later = Vec::from_iter((vrf.0 + 1..VRFS.len() as u32).map(VrfId));
        let vrf = (!later.is_empty() && self.chance(0.7)).then(|| self.one_of(&later));
        let mut set = Fields { vrf, ..Fields::default() };
        match self.below(if vrf.is_some() { 8 } else { 4 }) {
            0 | 1 => set.dport = Some(self.one_of(&[0, 23])),
            2 => set.dscp = Some(self.one_of(&[0, 5])),
            3 => set.dst = Some(self.one_of(&[[10, 0, 0, 0], [10, 1, 0, 1]]).into()),
            _ => {}
        }
        let sends = self.chance(if vrf.is_some() { 0.1 } else { 0.9 });
        let then = sends.then(|| Action::Ports(self.dense_ports(switch)));
        Rewrite { set, then, ..Rewrite::default() }
    }

    fn dense_match(&mut self) -> Match {
        let mut matching = Match::ANY;
        self.several(1, 2, |draw| match draw.below(5) {
            0 => matching.dscp = Interval::only(draw.one_of(&[0, 5])),
            1 | 2 => matching.dport = Interval::only(draw.one_of(&[0, 23])),
            _ => matching.proto = Interval::only(draw.one_of(&[6, 6, 17])),
        });
        matching
    }

    fn dense_filter(&mut self, switch: SwitchId) -> Op {
        let mut matching = if self.chance(0.3) { self.matches[0] } else { self.dense_match() };
        let (vrf, prefix) = (self.vrf(), self.destination().prefix);
        matching.vrf = self.chance(0.4).then_some(vrf);
        matching.dst = self.chance(0.4).then(|| prefix.into());
        let stage = if self.chance(0.2) { Stage::Out } else { Stage::In };
        let action = match self.below(5) {
            0 => Action::Permit,
            1 | 2 if stage == Stage::In => self.dense_action(switch, vrf),
            _ => Action::Deny,
        };
        let (id, priority) = self.one_of(&[("a", 10), ("b", 11), ("c", 12)]);
        let ports = self.chance(0.3).then(|| PortSet::from_iter([self.port(switch)]));
        Op::SetFilter(Filter { id: id.into(), stage, priority, ports, matching, action }.into())
    }
}
