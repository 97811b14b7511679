//! What a proposal may do on a router besides what its operations say, where no premise can show it.
//!
//! A link's ends are reported one after the other, and those reports must have firm verdicts. So while
//! the ends disagree no premise is broken, and a proposal has to pass whichever of them is right.
//! And Linux doesn't bring back the static routes that went with a shut, though the tables are then as before.

use hopcheck_model::{
    Action, Change, Claim, DEAD, DumpedPort, Judgement, Name, Op, Port, PortSet, PortState, Prefix,
    Premise, Reason, Routing, Scope, Seq, Step, SwitchId, TO, VrfId, Written, subnets_of,
};

use crate::store::{Dest, Plane, Side};
use crate::{Blind, Decided, Depth, Engine};

pub(crate) type End = (SwitchId, Name);

/// What to merge into a judgement, and a blind switch as from [`Engine::judge_and_meet`].
type Further = Option<(Judgement, Option<SwitchId>)>;

/// Another way that things may be, in which a proposal has to pass too.
#[derive(Default)]
pub(crate) struct Supposition {
    pub before: Step,
    /// What comes with the proposal.
    pub beside: Step,
    pub reasons: Vec<String>,
}

impl Engine {
    /// For a step that is proposed. Ask before applying it. `earlier` are the proposals that are
    /// applied and that no agent can have seen, or at least [those that count](Self::writes_static_multipath).
    pub fn doubt_by_hand<'a>(
        &mut self,
        step: &Step,
        earlier: impl IntoIterator<Item = &'a Step>,
        blind: &Blind,
    ) -> Further {
        let plane = &self.plane;
        let is_a_report =
            !step.changes.is_empty() && step.changes.iter().all(|it| it.time_us.is_some());
        if is_a_report || plane.outdated.has_no_premises() {
            return None;
        }
        let set = Vec::from_iter(step.changes.iter().flat_map(|it| plane.ports_set_by(it)));
        let of_routes = |it| {
            plane.doubt_static_routes(step, it).or_else(|| plane.doubt_deleted_subnets(step, it))
        };
        let of_multipaths =
            || plane.doubt_static_multipaths(step, earlier.into_iter().map(|it| -> &Step { it }));
        if let Some(doubt) = set.iter().find_map(of_routes).or_else(of_multipaths) {
            return Some((doubt, None));
        }
        let links = plane.disputed_links(step, &set, blind);
        let all = [
            plane.suppose_carriers(&links),
            plane.suppose_uses(&links),
            plane.suppose_flushes(&set),
        ];
        all.into_iter()
            .filter(|it| !it.reasons.is_empty())
            .find_map(|it| self.doubt_if(it, step, blind, None))
    }

    /// Whether it gives a router a multipath route that the tables take for its daemon's.
    pub fn writes_static_multipath(&self, step: &Step) -> bool {
        self.plane.static_multipaths(step).next().is_some()
    }

    /// Judges a step, and takes it back. One that is judged within a scope gets no further supposition.
    pub(crate) fn try_step(
        &mut self,
        step: &Step,
        blind: &Blind,
        within: Option<&Scope>,
    ) -> (Judgement, Option<SwitchId>) {
        let undo = self.inverse(step);
        let judged = match within {
            None => self.judge_and_meet(step, Depth::Verdict, blind),
            _ => self.judge_tables(step, (Depth::Verdict, within), blind),
        };
        self.apply(&undo);
        judged
    }

    pub(crate) fn doubt_if(
        &mut self,
        supposed: Supposition,
        step: &Step,
        blind: &Blind,
        within: Option<&Scope>,
    ) -> Further {
        let mut whole = step.clone();
        whole.expect.extend(supposed.beside.expect.iter().cloned());
        supposed.beside.ops().for_each(|(switch, op)| add(&mut whole, switch, [op.clone()]));
        if [step, &whole, &supposed.before].into_iter().any(|it| self.gives_up(it)) {
            return Some((Decided::given_up().judgement, None));
        }
        let unsuppose = self.inverse(&supposed.before);
        self.apply(&supposed.before);
        let (found, met) = self.try_step(&whole, blind, within);
        self.apply(&unsuppose);
        if found.is_safe() || found.is_expected() {
            return met.map(|_| (Judgement::default(), met));
        }
        let reason = found.doubt.unwrap_or(Reason::Unmodelled);
        let detail = format!(
            "{}, and then this doesn't pass{}",
            supposed.reasons.join(", "),
            found.detail.map_or(String::new(), |it| format!(": {it}"))
        );
        let unexpected = found.violations.into_iter().filter(|_| found.unexpected);
        let suspected = unexpected.chain(found.suspected).collect();
        Some((Judgement { suspected, ..doubt(reason, detail) }, None))
    }
}

impl Plane {
    /// Each with its new state. A report, or the difference of two dumps, says all that has happened.
    pub(crate) fn ports_set_by<'a>(
        &'a self,
        change: &'a Change,
    ) -> impl Iterator<Item = (End, bool)> {
        change.ops.iter().filter_map(move |op| {
            let Op::SetPort { port, up } = op else { return None };
            let is_dumped = |op: &Op| {
                let Op::SetPremise(premise) = op else { return false };
                matches!(&premise.claim, Claim::Dumped(it) if it.port == *port)
            };
            let end = (change.switch, port.clone());
            let is_by_hand = self.dumped(&end).is_some()
                && change.time_us.is_none()
                && !change.ops.iter().any(is_dumped);
            (is_by_hand && (!up || self.is_down(&end))).then_some((end, *up))
        })
    }

    pub(crate) fn dumped(&self, (switch, port): &End) -> Option<&DumpedPort> {
        self.outdated.premises(*switch).dumped(port)
    }

    pub(crate) fn is_down(&self, (switch, port): &End) -> bool {
        self.view(Side::After).is_down(*switch, port)
    }

    pub(crate) fn far_end(&self, (switch, port): &End) -> Option<End> {
        match self.network().switch(*switch).ports.get(port)? {
            Port::Link { peer, peer_port } => Some((*peer, peer_port.clone())),
            Port::Edge => None,
        }
    }

    pub(crate) fn name_of(&self, (switch, port): &End) -> String {
        format!("{} {port}", self.network().switch_name(*switch))
    }

    /// The links that the step leaves with one end reported as down and the other as up, in that order.
    fn disputed_links(&self, step: &Step, set: &[(End, bool)], blind: &Blind) -> Vec<[End; 2]> {
        let is_left = |(switch, port): &End| {
            !blind.has(*switch) && !writes(step, *switch, Written::Port(port))
        };
        let standing = self.outdated.disputed_ports().filter_map(|down| {
            let up = self.far_end(&down).filter(is_left)?;
            Some([down, up])
        });
        let was_up = |end| self.dumped(end).is_some_and(|it| it.state == PortState::Up);
        let reopened = set.iter().filter(|(end, up)| *up && was_up(end)).filter_map(|(up, _)| {
            let down = self.far_end(up).filter(|it| self.is_down(it))?;
            self.outdated.premises(down.0).was_dumped_down(&down.1).then(|| [down, up.clone()])
        });
        standing.chain(reopened).filter(|[down, _]| is_left(down)).collect()
    }

    /// The ends that are up are right. On a LAN, one's carrier says nothing of another's.
    fn suppose_carriers(&self, links: &[[End; 2]]) -> Supposition {
        let mut supposed = Supposition::default();
        for [down @ (switch, port), _] in links {
            let premises = self.outdated.premises(*switch);
            if premises.dumped_state(port) == Some(PortState::NoCarrier) && !port.contains(TO) {
                let ports = premises.with_ports_beneath(port).cloned();
                add(
                    &mut supposed.before,
                    *switch,
                    ports.map(|port| Op::SetPort { port, up: true }),
                );
                supposed
                    .reasons
                    .push(format!("{} may only lack a carrier and be up too", self.name_of(down)));
            }
        }
        supposed
    }

    /// Both are right, so a choice of ports goes on using the one that has a carrier.
    fn suppose_uses(&self, links: &[[End; 2]]) -> Supposition {
        let mut supposed = Supposition::default();
        for [down, up] in links {
            let why = format!(
                "{} may still take its share of multipath routes though {} is down (if not, set both down)",
                self.name_of(up),
                self.name_of(down)
            );
            let claim = Claim::Multipath { port: up.1.clone(), up: true, within: None };
            let id = format!("disputed {}", up.1).into();
            let premise = Premise { id, claim, why: "its far end is down".into() };
            add(&mut supposed.before, up.0, [Op::SetPremise(premise.into())]);
            // With such a claim, the link would count as one whose ends have both been dumped.
            let followed = Claim::Port { port: down.1.clone(), up: false };
            let all = self.outdated.premises(down.0).by_id().values();
            let ends = all
                .filter(|it| it.claim == followed)
                .map(|it| Op::DeletePremise { id: it.id.clone() });
            add(&mut supposed.before, down.0, ends);
            supposed.reasons.push(why);
        }
        supposed
    }

    /// A port that was dumped as down may have routes too, which its shut takes away.
    fn suppose_flushes(&self, set: &[(End, bool)]) -> Supposition {
        let mut supposed = Supposition::default();
        for (end, _) in set.iter().filter(|it| !it.1) {
            let is_unclaimed =
                |it: &&DumpedPort| it.state != PortState::Up && it.routing != Routing::Flows;
            if let Some(dumped) = self.dumped(end).filter(is_unclaimed) {
                let premise =
                    Premise::of_dumped(DumpedPort { state: PortState::Up, ..dumped.clone() });
                add(&mut supposed.beside, end.0, [Op::SetPremise(premise.into())]);
                supposed.reasons.push(format!("{} may have routes to lose", self.name_of(end)));
            }
        }
        supposed
    }

    /// The routes for a port's subnets that the tables lack, and that the step doesn't write.
    fn missing_subnets(&self, step: &Step, (switch, port): &End) -> Vec<(VrfId, Prefix)> {
        let all = self.outdated.interfaces(*switch);
        let own = all.iter().filter(|it| it.name == *port);
        let mut subnets = Vec::from_iter(own.flat_map(|it| it.connected_routes(self.network())));
        subnets.retain(|&(vrf, dst)| self.lacks_route(step, *switch, (vrf, dst)));
        subnets
    }

    /// A step's routes with several ports, on routers whose agents don't list their daemons' routes.
    fn static_multipaths<'a>(
        &self,
        step: &'a Step,
    ) -> impl Iterator<Item = (SwitchId, &'a Op, &'a PortSet)> {
        let by_hand = step.changes.iter().filter(|change| {
            change.time_us.is_none()
                && self.outdated.premises(change.switch).has_an_unlisted_daemon()
                && !change.ops.contains(&Op::Clear)
        });
        by_hand.flat_map(|change| {
            change.ops.iter().filter_map(|op| {
                let Op::SetRoute { action, .. } = op else { return None };
                let Action::Ports(ports) = action.forwarding() else { return None };
                (ports.len() > 1).then_some((change.switch, op, ports))
            })
        })
    }

    /// Such a route goes on using a port that has no carrier. Its agent says so only once it is installed.
    fn doubt_static_multipaths<'a>(
        &self,
        step: &'a Step,
        earlier: impl IntoIterator<Item = &'a Step>,
    ) -> Option<Judgement> {
        let set = Vec::from_iter(step.ops().filter_map(|(switch, op)| match op {
            Op::SetPort { port, up } => Some(((switch, port.clone()), *up)),
            _ => None,
        }));
        let set_to = |end: &End| set.iter().rfind(|it| it.0 == *end).map(|it| it.1);
        let is_down = |end: &End| set_to(end).map_or_else(|| self.is_down(end), |up| !up);
        let earlier = earlier.into_iter().take_while(|_| set.iter().any(|it| !it.1));
        let standing =
            earlier.flat_map(|it| self.static_multipaths(it)).filter(|&(switch, op, _)| {
                op.written().is_some_and(|key| !writes(step, switch, key))
                    && self.restoring(switch, op) == std::slice::from_ref(op)
            });
        let mut all =
            self.static_multipaths(step).map(|it| (it, true)).chain(standing.map(|it| (it, false)));
        all.find_map(|((switch, op, ports), is_new)| {
            let (_, dst) = op.route()?;
            let ends = || ports.iter().map(|it| (switch, Name::from(it)));
            let is_dead = |end: &End| {
                let (Some(own), Some(far)) = (self.dumped(end), self.far_end(end)) else { return false };
                let lacks_carrier = match is_down(end) {
                    true => own.state == PortState::NoCarrier && set_to(end).is_none(),
                    false => is_down(&far),
                };
                lacks_carrier
                    && (is_new || set_to(&far) == Some(false))
                    && !own.needs_carrier.contains(&dst.family())
                    && ends().any(|it| it != *end && !is_down(&it))
            };
            let detail = format!(
                "a route by hand is static, so the one for {dst} would go on using {} with no carrier; \
                 leave that port out of it",
                self.name_of(&ends().find(is_dead)?)
            );
            Some(doubt(Reason::Unmodelled, detail))
        })
    }

    /// Once a port that was dumped as up is open again, nothing shows that its subnets went with a shut.
    fn doubt_deleted_subnets(&self, step: &Step, (end, up): &(End, bool)) -> Option<Judgement> {
        self.dumped(end)
            .filter(|it| *up && it.state == PortState::Up && it.routing != Routing::Flows)?;
        let is_needed = |&(vrf, dst): &(VrfId, Prefix)| {
            // A link's two addresses have routes of their own.
            let hosts = [dst.bits(), dst.last()].map(|it| Prefix::host(dst.family(), it));
            dst.length() + 1 < dst.family().width()
                || hosts.iter().any(|&it| self.lacks_route(step, end.0, (vrf, it)))
        };
        let (_, dst) = self.missing_subnets(step, end).into_iter().find(is_needed)?;
        let detail = format!(
            "{} brings back its route for {dst}; set or delete each of the port's routes in the same change",
            self.name_of(end)
        );
        Some(doubt(Reason::Unmodelled, detail))
    }

    /// A port shows by its state that it has lost its static routes, until it is opened. One that was
    /// dumped with no carrier can't show that once it is shut.
    fn doubt_static_routes(
        &self,
        step: &Step,
        (end @ (switch, port), up): &(End, bool),
    ) -> Option<Judgement> {
        let premises = self.outdated.premises(*switch);
        let is_static = premises
            .static_routes(port)
            .filter(|_| *up != (premises.dumped_state(port) == Some(PortState::NoCarrier)))?;
        let (own, interfaces) = (self.tables.switch(*switch), self.outdated.interfaces(*switch));
        let subnets = Vec::<Prefix>::from_iter(subnets_of(&interfaces, port));
        let gone = self.tables.routes_of(*switch).into_iter().filter_map(|(layer, action)| {
            let (dest, action) = (self.dest_of(layer), own.action(action));
            let Action::Ports(ports) = action.forwarding() else { return None };
            let is_gone = ports.contains(port)
                && ports.iter().all(|it| it == port || self.is_down(&(*switch, it.into())))
                && !subnets.iter().any(|it| it.covers(dest.prefix))
                && is_static((dest.vrf, dest.prefix), ports);
            let is_narrowed = !up && ports.iter().any(|it| it.strip_suffix(DEAD) == Some(port));
            let is_written = || writes(step, *switch, Written::Route(dest.vrf, dest.prefix));
            ((is_gone || is_narrowed) && !is_written()).then_some((dest, is_gone))
        });
        let (Dest { prefix, .. }, is_gone) = gone.min()?;
        let what = match (is_gone, up) {
            (true, true) => format!("took its route for {prefix} away for good"),
            (true, false) => format!("takes its route for {prefix} away for good"),
            (false, _) => format!("takes it out of the route for {prefix}"),
        };
        let detail = format!(
            "the shut of {} {what}; set or delete each of the port's routes in the same change",
            self.name_of(end)
        );
        Some(doubt(Reason::Unmodelled, detail))
    }
}

pub(crate) fn add(step: &mut Step, switch: SwitchId, ops: impl IntoIterator<Item = Op>) {
    match step.changes.iter_mut().rfind(|it| it.switch == switch) {
        Some(change) => change.ops.extend(ops),
        None => step.changes.push(Change::new(switch, Seq(0), ops.into_iter().collect())),
    }
}

pub(crate) fn writes(step: &Step, switch: SwitchId, key: Written) -> bool {
    step.ops().any(|(at, op)| at == switch && op.written().as_ref() == Some(&key))
}

pub(crate) fn doubt(reason: Reason, detail: String) -> Judgement {
    Judgement { doubt: Some(reason), detail: Some(detail), ..Judgement::default() }
}
