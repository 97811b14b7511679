//! What a change by hand does on a router besides what its operations say, where no premise can show it.
//!
//! A far end that was dumped as down may only lack a carrier, and then comes up too. No table says which,
//! so the opening has to pass either way. And Linux doesn't bring back the static routes that went with a shut.
//! A deny above a router's own rules sees a packet before source NAT, and an `out` filter sees it after.

use hopcheck_model::{
    Action, Change, Edit, Expect, Judgement, Kind, Match, Name, Op, Port, Prefix, Reason, Seq,
    Stage, Step, SwitchId, UndoNote, Written,
};

use crate::store::{Plane, Side};
use crate::{Blind, Decided, Depth, Engine};

type End = (SwitchId, Name);

/// What to merge into a judgement, and a blind switch as from [`Engine::judge_and_meet`].
type Further = Option<(Judgement, Option<SwitchId>)>;

impl Engine {
    /// For a step that is proposed. Ask before applying it.
    pub fn doubt_by_hand(&mut self, step: &Step, blind: &Blind) -> Further {
        if let Some(doubt) = step.changes.iter().find_map(|it| self.plane.doubt_deny_by_source(it))
        {
            return Some((doubt, None));
        }
        let opened = Vec::from_iter(step.changes.iter().flat_map(|it| self.plane.opened_by(it)));
        if opened.is_empty() || self.gives_up(step) {
            return None;
        }
        let flushed = opened.iter().find_map(|end| self.plane.doubt_flushed_routes(step, end));
        flushed.map(|it| (it, None)).or_else(|| self.doubt_far_ends(step, &opened, blind))
    }

    fn doubt_far_ends(&mut self, step: &Step, opened: &[End], blind: &Blind) -> Further {
        let (mut supposed, mut names) = (step.clone(), Vec::new());
        for near in opened {
            let Some(far) = self.plane.waiting_far_end(step, near) else { continue };
            // The ends' own subnets are back only in the next dumps.
            for subnet in [near, &far].into_iter().flat_map(|end| self.plane.subnets_of(end)) {
                let matching = Match { dst: Some(subnet.into()), ..Match::ANY };
                let kinds = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent, Kind::Intent];
                supposed.expect.extend(kinds.map(|kind| Expect { kind, matching, intent: None }));
            }
            let (switch, port) = &far;
            let beneath = self.plane.outdated.premises(*switch).ports_beneath(port);
            let ops = beneath.chain([port.clone()]).map(|port| Op::SetPort { port, up: true });
            match supposed.changes.iter_mut().find(|it| it.switch == *switch) {
                Some(change) => change.ops.extend(ops),
                None => supposed.changes.push(Change::new(*switch, Seq(0), ops.collect())),
            }
            names.push(format!("{} {port}", self.network().switch_name(*switch)));
        }
        if names.is_empty() {
            return None;
        }
        if self.gives_up(&supposed) {
            return Some((Decided::given_up().judgement, None));
        }
        let undo = self.inverse(&supposed);
        let (found, met) = self.judge_and_meet(&supposed, Depth::Verdict, blind);
        self.apply(&undo);
        if found.is_safe() || found.is_expected() {
            return met.map(|_| (Judgement::default(), met));
        }
        let reason = found.doubt.unwrap_or(Reason::Unmodelled);
        let detail = format!(
            "{} may only lack a carrier and come up too, and then this doesn't pass{}",
            names.join(", "),
            found.detail.map_or(String::new(), |it| format!(": {it}"))
        );
        let unexpected = found.violations.into_iter().filter(|_| found.unexpected);
        let suspected = unexpected.chain(found.suspected).collect();
        Some((Judgement { suspected, ..doubt(reason, detail) }, None))
    }
}

impl Plane {
    fn doubt_deny_by_source(&self, change: &Change) -> Option<Judgement> {
        change.ops.iter().filter(|_| change.time_us.is_none()).find_map(|op| {
            let Op::SetFilter(deny) = op else { return None };
            let Match { src, sport, .. } = deny.matching;
            (deny.stage == Stage::Out && deny.is_deny_on_top()).then_some(())?;
            let nat = self.outdated.premises(change.switch).lowered_filters().find(|it| {
                let Action::Rewrite(rewrite) = &it.action else { return false };
                let tells_apart = src.is_some() && rewrite.set.src.is_some()
                    || sport != Match::ANY.sport && rewrite.set.sport.is_some();
                let is_mapped = rewrite.set.dst.is_some();
                let dst = deny.matching.dst.filter(|_| !is_mapped);
                tells_apart && it.matching.overlaps(&Match { dst, ..Match::ANY })
            })?;
            let detail = format!(
                "the `out` filter {} would see the source that {} sets, and a rule above the switch's own the first; deny at `in`, or use `hopcheck agent --propose`",
                deny.id, nat.id
            );
            Some(doubt(Reason::Unmodelled, detail))
        })
    }

    /// A report, or the difference of two dumps, says all that has happened.
    fn opened_by<'a>(&'a self, change: &'a Change) -> impl Iterator<Item = End> {
        change.ops.iter().filter_map(move |op| {
            let Op::SetPort { port, up: true } = op else { return None };
            let is_dumped = |op: &Op| matches!(op, Op::SetPremise(it) if it.is_of_a_flush_of(port));
            let is_by_hand = change.time_us.is_none() && !change.ops.iter().any(is_dumped);
            let end = (change.switch, port.clone());
            (is_by_hand && self.is_down(&end)).then_some(end)
        })
    }

    fn is_down(&self, (switch, port): &End) -> bool {
        switch.index() < self.network().switch_slots()
            && self.view(Side::After).is_down(*switch, port)
    }

    /// The far end, if its switch has said that it is down, and the step leaves it so.
    fn waiting_far_end(&self, step: &Step, (switch, port): &End) -> Option<End> {
        let Port::Link { peer, peer_port } = self.network().switch(*switch).ports.get(port)? else {
            return None;
        };
        let far = (*peer, peer_port.clone());
        let is_waiting = self.is_down(&far)
            && self.outdated.premises(*peer).was_dumped_up(peer_port) == Some(false)
            && !step.edits.contains(&Edit::RemoveSwitch(*peer))
            && !writes(step, *peer, Written::Port(peer_port));
        is_waiting.then_some(far)
    }

    fn subnets_of(&self, (switch, port): &End) -> Vec<Prefix> {
        let all = self.outdated.interfaces(*switch);
        let own = all.iter().filter(|it| it.name == *port);
        own.flat_map(|it| &it.addresses).map(|it| it.subnet()).collect()
    }

    /// An undo is for a shut that wasn't installed.
    fn doubt_flushed_routes(&self, step: &Step, end @ (switch, port): &End) -> Option<Judgement> {
        let premises = self.outdated.premises(*switch);
        let is_an_undo = |it: &Change| it.meta.as_ref().and_then(UndoNote::of).is_some();
        if premises.was_dumped_up(port) != Some(true)
            || !premises.is_of_static_routes((self.network(), *switch))
            || step.changes.iter().any(is_an_undo)
        {
            return None;
        }
        let (own, subnets) = (self.tables.switch(*switch), self.subnets_of(end));
        let by_port = Action::Ports([port].into_iter().collect());
        let routes = self.tables.routes_of(*switch).into_iter();
        let flushed = routes.filter(|it| *own.action(it.1).forwarding() == by_port);
        let gone = flushed.map(|it| self.dest_of(it.0)).filter(|dest| {
            !subnets.iter().any(|it| it.covers(dest.prefix))
                && !writes(step, *switch, Written::Route(dest.vrf, dest.prefix))
        });
        let detail = format!(
            "the shut of {} {port} took its route for {} away for good; set or delete each of the port's routes in the same change",
            self.network().switch_name(*switch),
            gone.min()?.prefix
        );
        Some(doubt(Reason::Unmodelled, detail))
    }
}

fn writes(step: &Step, switch: SwitchId, key: Written) -> bool {
    step.ops().any(|(at, op)| at == switch && op.written().as_ref() == Some(&key))
}

fn doubt(reason: Reason, detail: String) -> Judgement {
    Judgement { doubt: Some(reason), detail: Some(detail), ..Judgement::default() }
}
