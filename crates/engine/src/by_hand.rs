//! What a proposal may do on a router besides what its operations say, where no premise can show it.
//!
//! A link's ends are reported one after the other, and those reports must have firm verdicts. So while
//! the ends disagree no premise is broken, and a proposal has to pass whichever of them is right.
//! And Linux doesn't bring back the static routes that went with a shut, though the tables are then as before.

use std::net::IpAddr;

use hopcheck_model::{
    Action, Change, Claim, DEAD, DumpedPort, Judgement, Name, Op, Port, PortState, Prefix, Premise,
    Reason, Routing, Seq, Step, SwitchId, TO, Written, subnets_of,
};

use crate::store::{Dest, Plane, Side};
use crate::{Blind, Decided, Depth, Engine};

type End = (SwitchId, Name);

/// What to merge into a judgement, and a blind switch as from [`Engine::judge_and_meet`].
type Further = Option<(Judgement, Option<SwitchId>)>;

/// Another way that things may be, in which a proposal has to pass too.
#[derive(Default)]
struct Supposition {
    before: Step,
    /// What comes with the proposal.
    beside: Step,
    reasons: Vec<String>,
}

impl Engine {
    /// For a step that is proposed. Ask before applying it.
    pub fn doubt_by_hand(&mut self, step: &Step, blind: &Blind) -> Further {
        let plane = &self.plane;
        let is_a_report =
            !step.changes.is_empty() && step.changes.iter().all(|it| it.time_us.is_some());
        if is_a_report || plane.outdated.has_no_premises() {
            return None;
        }
        let set = Vec::from_iter(step.changes.iter().flat_map(|it| plane.ports_set_by(it)));
        if let Some(doubt) = set.iter().find_map(|it| plane.doubt_static_routes(step, it)) {
            return Some((doubt, None));
        }
        let links = plane.disputed_links(step, &set, blind);
        let all = [
            plane.suppose_carriers(&links),
            plane.suppose_uses(&links),
            plane.suppose_flushes(&set),
            plane.suppose_subnets(step, &set),
        ];
        all.into_iter()
            .filter(|it| !it.reasons.is_empty())
            .find_map(|it| self.doubt_if(it, step, blind))
    }

    fn doubt_if(&mut self, supposed: Supposition, step: &Step, blind: &Blind) -> Further {
        let mut whole = step.clone();
        supposed.beside.ops().for_each(|(switch, op)| add(&mut whole, switch, [op.clone()]));
        if [step, &whole, &supposed.before].into_iter().any(|it| self.gives_up(it)) {
            return Some((Decided::given_up().judgement, None));
        }
        let unsuppose = self.inverse(&supposed.before);
        self.apply(&supposed.before);
        let undo = self.inverse(&whole);
        let (found, met) = self.judge_and_meet(&whole, Depth::Verdict, blind);
        self.apply(&undo);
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
    fn ports_set_by<'a>(&'a self, change: &'a Change) -> impl Iterator<Item = (End, bool)> {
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

    fn dumped(&self, (switch, port): &End) -> Option<&DumpedPort> {
        self.outdated.premises(*switch).dumped(port)
    }

    fn is_down(&self, (switch, port): &End) -> bool {
        self.view(Side::After).is_down(*switch, port)
    }

    fn far_end(&self, (switch, port): &End) -> Option<End> {
        match self.network().switch(*switch).ports.get(port)? {
            Port::Link { peer, peer_port } => Some((*peer, peer_port.clone())),
            Port::Edge => None,
        }
    }

    fn name_of(&self, (switch, port): &End) -> String {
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

    /// An edge port that was dumped as down may have lacked the routes for its subnets, which come back with it.
    fn suppose_subnets(&self, step: &Step, set: &[(End, bool)]) -> Supposition {
        let mut supposed = Supposition::default();
        for (end @ (switch, port), _) in
            set.iter().filter(|it| it.1 && self.far_end(&it.0).is_none())
        {
            let (was_down, all) = (
                self.outdated.premises(*switch).was_dumped_down(port),
                self.outdated.interfaces(*switch),
            );
            let Some(own) = all.iter().find(|it| was_down && it.name == *port) else { continue };
            let Some(vrf) = self.network().vrf_id(&own.vrf) else { continue };
            let is_routed = |ip| !matches!(ip, IpAddr::V6(it) if it.is_unicast_link_local());
            for dst in own.addresses.iter().filter(|it| is_routed(it.ip)).map(|it| it.subnet()) {
                let op =
                    Op::SetRoute { vrf, dst, action: Action::Ports([port].into_iter().collect()) };
                let is_missing = self.restoring(*switch, &op) == [Op::DeleteRoute { vrf, dst }];
                if is_missing
                    && dst.length() < dst.family().width()
                    && !writes(step, *switch, Written::Route(vrf, dst))
                {
                    add(&mut supposed.beside, *switch, [op]);
                    supposed
                        .reasons
                        .push(format!("{} brings back its route for {dst}", self.name_of(end)));
                }
            }
        }
        supposed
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

fn add(step: &mut Step, switch: SwitchId, ops: impl IntoIterator<Item = Op>) {
    match step.changes.iter_mut().rfind(|it| it.switch == switch) {
        Some(change) => change.ops.extend(ops),
        None => step.changes.push(Change::new(switch, Seq(0), ops.into_iter().collect())),
    }
}

fn writes(step: &Step, switch: SwitchId, key: Written) -> bool {
    step.ops().any(|(at, op)| at == switch && op.written().as_ref() == Some(&key))
}

fn doubt(reason: Reason, detail: String) -> Judgement {
    Judgement { doubt: Some(reason), detail: Some(detail), ..Judgement::default() }
}
