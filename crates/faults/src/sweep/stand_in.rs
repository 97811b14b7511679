//! Makes an engine count the losses of headers that nothing delivers.
//!
//! An audit takes such headers for unused address space. The *stand-in* is a transit switch with no
//! links that delivers them. No packet from an entry comes to it, so it alters no path, and yet the
//! headers are wanted.

use hopcheck_engine::Engine;
use hopcheck_model::{
    Action, Change, Edit, Fault, Filter, Header, Match, Op, Prefix, Seq, Stage, Step, SwitchId,
};

/// No network can have a switch of this name.
const NAME: &str = "";

/// From now on the stand-in delivers just these.
pub(super) fn want(engine: &mut Engine, matches: impl IntoIterator<Item = Match>) {
    let known = engine.network().switch_id(NAME);
    let id = known.unwrap_or(SwitchId(engine.network().switch_slots() as u32));
    let added = Edit::AddSwitch { id, name: NAME.into(), transit: true, u_turns: true };
    let rules = matches.into_iter().enumerate().map(|(number, it)| delivering(number, it));
    let ops = [Op::Clear].into_iter().chain(rules).collect();
    let edits = Vec::from_iter(known.is_none().then_some(added));
    engine.apply(&Step { edits, entangled: true, ..Change::new(id, Seq(0), ops).into() });
}

/// Makes way for an edit, which may give the stand-in's id to a real switch.
pub(super) fn remove(engine: &mut Engine) {
    if let Some(id) = engine.network().switch_id(NAME) {
        want(engine, []);
        engine.apply(&Step { edits: vec![Edit::RemoveSwitch(id)], ..Step::default() });
    }
}

fn delivering(number: usize, matching: Match) -> Op {
    let route = matching.vrf.zip(matching.dst.and_then(|it| it.as_prefix()));
    if let Some((vrf, dst)) = route.filter(|&(vrf, dst)| matching == Match::route(vrf, dst)) {
        return Op::SetRoute { vrf, dst, action: Action::Deliver };
    }
    let (id, action) = (number.to_string().into(), Action::Deliver);
    Op::SetFilter(
        Filter { id, stage: Stage::In, priority: 0, ports: None, matching, action }.into(),
    )
}

/// The faults that a header would have if something delivered it, and if it were no local prefix.
/// `None` if that is too complex.
pub fn faults_if_wanted(engine: &mut Engine, header: &Header) -> Option<Vec<Fault>> {
    if !engine.network().has_vrf(header.vrf) {
        return Some(Vec::new());
    }
    want(engine, [Match::route(header.vrf, Prefix::host(header.family, header.dst))]);
    let faults = engine.faults_of(header);
    want(engine, []);
    faults
}
