//! Makes an engine count the losses of headers that nothing delivers.
//!
//! An audit takes such headers for unused address space. The *stand-in* is a transit switch with no
//! links that delivers them. No packet from an entry comes to it, so it alters no path, and yet the
//! headers are wanted.

use hopcheck_engine::{Engine, MatchExcept};
use hopcheck_model::{
    Action, Change, Edit, Filter, Match, Network, Op, Scope, Seq, Stage, Step, SwitchId,
};

use super::ranges::prefixes;

/// No network can have a switch of this name.
const NAME: &str = "";

/// From now on the stand-in delivers just these, and perhaps more where those with exceptions overlap.
pub(super) fn want(engine: &mut Engine, matches: impl IntoIterator<Item = MatchExcept>) {
    let (plain, others): (Vec<_>, Vec<_>) =
        matches.into_iter().partition(|it| it.except.is_empty());
    let rules = plain.into_iter().enumerate().map(|(number, it)| delivery(number, it.matching));
    install(engine, true, rules.chain(deliveries_with_exceptions(&others)));
}

/// They come after the plain ones. An exception hands its headers on to the routes, so it is left out if
/// a later match may want some of them.
fn deliveries_with_exceptions(all: &[MatchExcept]) -> impl Iterator<Item = Op> {
    let mut rules = Vec::new();
    for (index, MatchExcept { matching, except, .. }) in all.iter().enumerate() {
        let later =
            Vec::from_iter(all[index + 1..].iter().filter(|it| it.matching.overlaps(matching)));
        let is_unwanted = |hole: &Match| {
            later.iter().all(|it| {
                !it.matching.overlaps(hole) || it.except.iter().any(|own| own.covers(hole))
            })
        };
        let holes = except.iter().filter_map(|it| it.and(matching)).filter(is_unwanted);
        rules.extend(holes.map(|hole| (hole, Action::Permit)));
        rules.push((*matching, Action::Deliver));
    }
    let by_priority = (1..).map(|it: i64| -it).zip(rules);
    by_priority.map(|(priority, (matching, action))| {
        filter(&priority.to_string(), priority, matching, action)
    })
}

/// The same for whole destinations.
pub(super) fn want_all(engine: &mut Engine, scope: &Scope) {
    engine.apply(&wanting_all(engine.network(), scope));
}

/// The step that does that.
pub(super) fn wanting_all(network: &Network, scope: &Scope) -> Step {
    let all = scope.ranges().iter().copied().flat_map(prefixes).filter(|it| network.has_vrf(it.0));
    installing(
        network,
        true,
        all.map(|(vrf, dst)| Op::SetRoute { vrf, dst, action: Action::Deliver }),
    )
}

fn install(engine: &mut Engine, transit: bool, rules: impl Iterator<Item = Op>) {
    engine.apply(&installing(engine.network(), transit, rules));
}

fn installing(network: &Network, transit: bool, rules: impl Iterator<Item = Op>) -> Step {
    let known = network.switch_id(NAME);
    let id = known.unwrap_or(SwitchId(network.switch_slots() as u32));
    let added = Edit::AddSwitch { id, name: NAME.into(), transit, u_turns: true };
    let ops = [Op::Clear].into_iter().chain(rules).collect();
    let edits = Vec::from_iter(known.is_none().then_some(added));
    Step { edits, entangled: true, ..Change::new(id, Seq(0), ops).into() }
}

/// Applies a step of the log.
pub(super) fn apply(engine: &mut Engine, step: &Step) {
    make_way_for(engine, step);
    engine.apply(step);
}

/// An edit may give the stand-in's id to a real switch.
pub(super) fn make_way_for(engine: &mut Engine, step: &Step) {
    if !step.edits.is_empty() {
        remove(engine);
    }
}

pub(super) fn remove(engine: &mut Engine) {
    if let Some(id) = engine.network().switch_id(NAME) {
        want(engine, []);
        engine.apply(&Step { edits: vec![Edit::RemoveSwitch(id)], ..Step::default() });
    }
}

fn delivery(number: usize, matching: Match) -> Op {
    let route = matching.vrf.zip(matching.dst.and_then(|it| it.as_prefix()));
    if let Some((vrf, dst)) = route.filter(|&(vrf, dst)| matching == Match::route(vrf, dst)) {
        return Op::SetRoute { vrf, dst, action: Action::Deliver };
    }
    filter(&number.to_string(), 0, matching, Action::Deliver)
}

fn filter(id: &str, priority: i64, matching: Match, action: Action) -> Op {
    let id = id.into();
    Op::SetFilter(Filter { id, stage: Stage::In, priority, ports: None, matching, action }.into())
}

#[cfg(test)]
mod tests {
    use hopcheck_model::{Family, Header, Interval, VrfId};

    use super::*;

    #[test]
    fn one_matchs_exception_hides_nothing_that_another_wants() {
        let port = |it| Match { dport: Interval::only(it), ..Match::ANY };
        let all = [[1, 2], [2, 3]]
            .map(|it| MatchExcept { except: it.map(port).into(), ..Match::ANY.into() });
        let is_delivered = |dport| {
            let header = Header { dport, ..Header::to(VrfId(0), Family::V4, 0) };
            let met = deliveries_with_exceptions(&all).filter_map(|op| match op {
                Op::SetFilter(it) if it.matching.holds(&header) => Some(it),
                _ => None,
            });
            met.max_by_key(|it| it.priority).unwrap().action == Action::Deliver
        };
        assert_eq!([0, 1, 2, 3].map(is_delivered), [true, true, false, true]);
    }
}
