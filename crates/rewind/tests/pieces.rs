//! An edit of one piece of an imported rule puts its pieces for other addresses in doubt, from then on.

use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_model::json::parse_network;
use hopcheck_model::{
    Action, Change, Claim, Filter, Match, Op, Position, Premise, Scope, Seq, Stage, Step, SwitchId,
    VrfId,
};
use hopcheck_order::review::{Review, Task};
use hopcheck_order::{Stamp, Timing};
use hopcheck_rewind::History;

const NETWORK: &str = r#"{"switches": [{"name": "a", "edge_ports": ["h"]}, {"name": "b", "edge_ports": ["h"]}],
 "links": [["a", "p", "b", "p"]]}"#;
const A: SwitchId = SwitchId(0);
const B: SwitchId = SwitchId(1);
const NEAR: &str = "10.0.0.0/8";
const FAR: &str = "192.0.2.0/24";

fn step(switch: SwitchId, ops: Vec<Op>) -> Step {
    Change::new(switch, Seq(0), ops).into()
}

fn route(switch: SwitchId, action: Action) -> Step {
    step(switch, vec![Op::SetRoute { vrf: VrfId(0), dst: NEAR.parse().unwrap(), action }])
}

fn premise(id: &str, claim: Claim) -> Op {
    Op::SetPremise(Premise { id: id.into(), claim, why: String::new() }.into())
}

/// The filter, and then its premise.
fn piece(id: &str, dst: &str) -> Vec<Op> {
    let (matching, action) = (Match::route(VrfId(0), dst.parse().unwrap()), Action::Permit);
    let filter =
        Filter { id: id.into(), stage: Stage::In, priority: -1, ports: None, matching, action };
    vec![Op::SetFilter(filter.clone().into()), premise(id, Claim::Filter(filter.into()))]
}

/// Whether a late report shows for sure that there was a loop through the near piece, between
/// `a`'s two changes.
fn reports_a_loop(before: Vec<Op>, after: Vec<Op>) -> bool {
    let network = Arc::new(parse_network(NETWORK.as_bytes()).unwrap());
    let mut engine = Engine::new(network, Scope::everything());
    engine.finish_load();
    let across = Action::Ports(["p"].into_iter().collect());
    let import = [vec![premise("lowered", Claim::Lowered)], piece("f", NEAR), piece("f (2)", FAR)];
    let routes = [route(A, across.clone()), route(B, Action::Deliver)];
    let filters = [import.concat(), before].map(|ops| step(A, ops));
    routes.iter().chain(&filters).for_each(|it| engine.apply(it));

    let mut history = History::default();
    let steps = [(route(A, Action::Deliver), 2), (step(A, after), 3), (route(B, across), 1)];
    for (position, (step, second)) in (1..).zip(steps) {
        let (at_us, behind_us) = (second * 1_000_000, if second == 1 { 2_000_000 } else { 0 });
        let stamp = Stamp { at_us, behind_us, timing: Timing::Reported, unchecked: false };
        history.judge(&mut engine, Position(position), &step, Some(stamp));
    }
    let (late, fresh) = (vec![Position(3)], Position(1)..Position(4));
    let task = Task::Rewind { late, again: vec![], searched: vec![], is_quick: false, fresh };
    let (through, (unsure, told, gaps, trails)) = (Position(3), Default::default());
    let review =
        Review { through, unsure, gaps, near_us: 2000, blur_us: 50_000, told, trails, task };
    history.review(&engine, &review).iter().any(|it| !it.judgement.violations.is_empty())
}

fn deletion() -> Vec<Op> {
    vec![Op::DeleteFilter { id: "f (2)".into() }]
}

#[test]
fn a_loop_from_before_the_edit_is_sure() {
    assert!(reports_a_loop(vec![], vec![]), "with no edit");
    assert!(reports_a_loop(vec![], deletion()));
}

#[test]
fn one_from_before_it_was_taken_back_is_not() {
    assert!(!reports_a_loop(deletion(), vec![]), "while it lasts");
    let [by_hand, by_an_import] =
        [1, 2].map(|ops| reports_a_loop(deletion(), piece("f (2)", FAR)[..ops].into()));
    assert_eq!([by_hand, by_an_import], [false; 2]);
}
