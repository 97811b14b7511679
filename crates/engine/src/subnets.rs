//! Judges a step with the routes for the subnets that an opening by hand has brought back, as well as without.
//!
//! The tables lack those routes until someone sets them. An unmodelled rule in their place would make
//! every opening `unknown`, and the agent's report of it too.

use std::collections::BTreeSet;

use hopcheck_model::{Action, Expect, Judgement, KeyRange, Kind, Match, Op, PortSet, PortState};
use hopcheck_model::{Family, Prefix, Reason, Routing, Scope, Step, SwitchId, TO, VrfId, Written};
use hopcheck_model::{Key, Target, Unmodelled, Violation};

use crate::by_hand::{End, Supposition, add, doubt, writes};
use crate::store::{Dest, Plane};
use crate::{Blind, Engine};

/// A step fares otherwise with those routes than without.
pub(crate) struct Difference {
    further: Judgement,
    pub met: Option<SwitchId>,
    /// The destinations for which a finding counts only if there is one like it with the routes.
    scope: Scope,
}

impl Difference {
    /// Takes the step's judgement on the tables as they are.
    pub fn qualify(self, mut judgement: Judgement, step: &Step, plane: &Plane) -> Judgement {
        let header = |it: &Violation| it.header.resolve(plane.network());
        let excused = judgement.violations.extract_if(.., |own| {
            header(own).is_some_and(|it| self.scope.holds(Key::of(&it)))
                && self.further.doubt.is_some()
                && !self.further.suspected.iter().any(|it| it.topic() == own.topic())
        });
        let excused = Vec::from_iter(excused);
        if !excused.is_empty() {
            judgement.unexpected &= judgement.violations.iter().any(|own| {
                !step.expectations().any(|it| {
                    it.kind == own.kind && header(own).is_some_and(|own| it.matching.holds(&own))
                })
            });
        }
        judgement.merge(Judgement { suspected: excused, ..Judgement::default() });
        judgement.merge(self.further);
        judgement
    }
}

impl Engine {
    /// The rules that stand for those routes in the scope, for what takes the tables just as they are.
    pub fn missing_routes(&self) -> Vec<(SwitchId, Unmodelled)> {
        let (plane, mut rules) = (&self.plane, Vec::new());
        for (switch, port) in plane.outdated.opened_ports() {
            let route = |(vrf, prefix)| plane.known_route(switch, Dest { vrf, prefix });
            let all = plane.outdated.interfaces(switch);
            let own = all.iter().filter(|it| it.name == port);
            let missing = own.flat_map(|it| it.missing_routes(plane.network(), route));
            let held = missing.filter(|it| self.scope().can_match(&it.matching));
            rules.extend(held.map(|it| (switch, it)));
        }
        rules
    }

    pub(crate) fn switches_that_only_lack_routes(&self) -> usize {
        let lacking = self.missing_routes().into_iter().map(|it| it.0);
        BTreeSet::from_iter(lacking.filter(|&it| !self.plane.unmodelled.has(it))).len()
    }

    /// Ask before applying the step.
    pub(crate) fn difference_by_subnets(
        &mut self,
        step: &Step,
        blind: &Blind,
    ) -> Option<Difference> {
        self.difference_within(step, blind, None)
    }

    /// Likewise, perhaps for a part of the engine's scope.
    pub(crate) fn difference_within(
        &mut self,
        step: &Step,
        blind: &Blind,
        part: Option<&Scope>,
    ) -> Option<Difference> {
        let (supposed, scope) = self.plane.suppose_subnets(step, part.unwrap_or(self.scope()))?;
        let reasons = supposed.reasons.join(", ");
        let further = self.doubt_if(supposed, step, blind, Some(&scope));
        let (mut further, met) = further.unwrap_or_default();
        if further.doubt.is_none()
            && self.try_step(step, &Blind::default(), Some(&scope)).0.unexpected
        {
            let detail =
                format!("{reasons}, and this fails only without that; set the port's routes");
            further = doubt(Reason::Unmodelled, detail);
        }
        (further.doubt.is_some() || met.is_some()).then_some(Difference { further, met, scope })
    }
}

impl Plane {
    /// The routes come with a port's opening, and are there before each later step. The scope has the
    /// destinations in `own` that they bear on.
    fn suppose_subnets(&self, step: &Step, own: &Scope) -> Option<(Supposition, Scope)> {
        if self.outdated.has_no_premises() {
            return None;
        }
        let lacked =
            |end: &End| self.outdated.premises(end.0).may_lack_subnets(&end.1) && self.is_down(end);
        let set = step.changes.iter().flat_map(|it| self.ports_set_by(it));
        let opening = set.filter(|(end, up)| *up && lacked(end)).map(|it| (it.0, false));
        let is_set = |(switch, port): &End| {
            writes(step, *switch, Written::Port(port))
                || step.ops().any(|it| it == (*switch, &Op::Clear))
        };
        let opened = self.outdated.opened_ports().filter(|it| !is_set(it)).map(|it| (it, true));
        let (mut supposed, mut ranges) = (Supposition::default(), Vec::new());
        for (end, is_open) in opening.chain(opened) {
            let own = self.missing_routes(step, &end);
            let far = self.far_end(&end);
            let waiting = far.clone().filter(|it| !is_set(it) && self.only_lacks_carrier(it));
            let theirs = waiting.iter().flat_map(|it| self.missing_routes(step, it));
            let theirs = Vec::from_iter(theirs);
            let Some((_, dst)) = own.first().or(theirs.first()).and_then(Op::route) else {
                continue;
            };
            let keys = Vec::from_iter(own.iter().chain(&theirs).filter_map(Op::route));
            ranges.extend(keys.iter().map(|&(vrf, dst)| KeyRange::of(vrf, dst)));
            // A link's own addresses come and go with it, and no other switch need reach them.
            if far.is_some_and(|it| !is_open || is_set(&it)) {
                supposed.beside.expect.extend(keys.iter().map(|&(vrf, dst)| Expect {
                    kind: Kind::BlackHole,
                    matching: Match::route(vrf, dst),
                    intent: None,
                }));
            }
            let to = if is_open { &mut supposed.before } else { &mut supposed.beside };
            add(to, end.0, own);
            if let Some((switch, port)) = waiting {
                add(to, switch, theirs.into_iter().chain([Op::SetPort { port, up: true }]));
            }
            supposed
                .reasons
                .push(format!("{} brings back its route for {dst}", self.name_of(&end)));
        }
        let subnets = Scope::from_iter(ranges);
        let is_a_target = |it: Target| {
            it.vrfs(self.network().vrf_slots()).any(|vrf| subnets.touches(vrf, it.dst))
        };
        let mut targets =
            self.rewrites.targets().chain(step.ops().flat_map(|it| it.1.targets()).map(|it| it.0));
        let scope = match !subnets.ranges().is_empty() && targets.any(is_a_target) {
            true => own.clone(),
            false => subnets.ranges().iter().flat_map(|&it| own.within(it)).collect(),
        };
        let may_matter = !self.rewrites.is_empty() || step.footprint().touches(&scope);
        (may_matter && !scope.ranges().is_empty()).then_some((supposed, scope))
    }

    fn only_lacks_carrier(&self, end: &End) -> bool {
        self.is_down(end)
            && !end.1.contains(TO)
            && self
                .dumped(end)
                .is_some_and(|it| it.state == PortState::NoCarrier && it.routing != Routing::Flows)
    }

    /// The routes that an import would give the port once it is up, which the tables lack and the
    /// step doesn't write.
    fn missing_routes(&self, step: &Step, end @ (switch, port): &End) -> Vec<Op> {
        let (all, far) = (self.outdated.interfaces(*switch), self.far_end(end));
        let by_port = || Action::Ports([port].into_iter().collect());
        let mut routes = Vec::new();
        let own = all.iter().filter(|it| port.split(TO).next() == Some(&it.name));
        for (vrf, subnet) in own.flat_map(|it| it.connected_routes(self.network())) {
            // Sent over a link, a subnet's unused addresses would bounce between its two ends.
            let ends_here = far.is_some() && subnet.length() + 1 < subnet.family().width();
            let action = if ends_here { Action::Deliver } else { by_port() };
            routes.extend((!port.contains(TO)).then_some(((vrf, subnet), action)));
            let Some((peer, name)) = far.as_ref().filter(|_| ends_here || port.contains(TO)) else {
                continue;
            };
            let theirs = self.outdated.interfaces(*peer);
            let theirs = theirs.iter().filter(|it| name.split(TO).next() == Some(&it.name));
            let hosts = theirs.flat_map(|it| &it.addresses).map(|it| {
                let (family, bits) = Family::split(it.ip);
                Prefix::host(family, bits)
            });
            routes.extend(hosts.filter(|&it| subnet.covers(it)).map(|it| ((vrf, it), by_port())));
        }
        routes.retain(|it| self.lacks_route(step, *switch, it.0));
        routes.into_iter().map(|((vrf, dst), action)| Op::SetRoute { vrf, dst, action }).collect()
    }

    /// A shard can tell only for the prefixes that it holds. A link that is down leaves its subnet with no port.
    pub(crate) fn lacks_route(
        &self,
        step: &Step,
        switch: SwitchId,
        (vrf, dst): (VrfId, Prefix),
    ) -> bool {
        let dest = Dest { vrf, prefix: dst };
        self.tables.holds(dest.into())
            && self
                .known_route(switch, dest)
                .is_none_or(|it| it == Action::Ports(PortSet::default()))
            && !writes(step, switch, Written::Route(vrf, dst))
    }
}
