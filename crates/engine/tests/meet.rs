//! Which switches the gate takes a step to rely on.

use std::sync::Arc;

use hopcheck_engine::{Depth, Engine};
use hopcheck_model::{
    Action, Change, Edit, Expect, Family, Kind, Match, Network, Op, Prefix, Scope, Seq, Step,
    SwitchId, VrfId,
};

const HUB: SwitchId = SwitchId(0);
const NEAR: SwitchId = SwitchId(1);
const FAR: SwitchId = SwitchId(2);
const OTHER: SwitchId = SwitchId(3);

fn route(dst: Prefix, action: Action) -> Op {
    Op::SetRoute { vrf: VrfId(0), dst, action }
}

fn via(dst: &str, ports: &[&str]) -> Op {
    route(dst.parse().unwrap(), Action::Ports(ports.iter().collect()))
}

fn at(switch: SwitchId, op: Op) -> Step {
    Change::new(switch, Seq(1), vec![op]).into()
}

/// The hub sends 10/8, which has 2,000 classes, through `near` to `far`, and 11/8 to `other`.
fn met(step: Step) -> Vec<SwitchId> {
    let mut network = Network::default();
    network.add_vrf("default").unwrap();
    for name in ["hub", "near", "far", "other"] {
        network.add_switch(name, name != "hub").unwrap();
    }
    for (from, port, to) in
        [(HUB, "a", NEAR), (HUB, "b", NEAR), (NEAR, "on", FAR), (HUB, "c", OTHER)]
    {
        network.add_link((from, port), (to, &format!("back-{port}"))).unwrap();
    }
    let network = Arc::new(network);
    let meets = |&switch: &SwitchId| {
        let mut engine = Engine::new(network.clone(), Scope::everything());
        let host = |number: u128| Prefix::host(Family::V4, (0x0a00_0000 + number) << 96);
        let delivered = (0..2_000).map(host).chain([Prefix::all(Family::V4)]);
        engine.load(FAR, &delivered.map(|dst| route(dst, Action::Deliver)).collect::<Vec<_>>());
        engine.load(OTHER, &[route(Prefix::all(Family::V4), Action::Deliver)]);
        engine.load(NEAR, &[via("10.0.0.0/8", &["on"])]);
        engine.load(HUB, &[via("10.0.0.0/8", &["a", "b"]), via("11.0.0.0/8", &["c"])]);
        engine.finish_load();
        let (judgement, met) = engine.judge_and_meet(
            &step,
            Depth::Verdict,
            &hopcheck_engine::Blind { switches: vec![switch], may_tunnel: false },
        );
        assert!(judgement.is_safe() || judgement.is_expected(), "{judgement:?}");
        met.is_some()
    };
    [HUB, NEAR, FAR, OTHER].into_iter().filter(meets).collect()
}

#[test]
fn a_route_over_thousands_of_classes_meets_only_the_switches_on_their_paths() {
    assert_eq!(met(at(HUB, via("10.0.0.0/8", &["a"]))), [HUB, NEAR, FAR]);
    assert_eq!(met(at(NEAR, route("10.0.0.0/8".parse().unwrap(), Action::Deliver))), [NEAR, FAR]);
    assert_eq!(met(at(HUB, via("10.0.0.7", &["c"]))), [HUB, NEAR, FAR, OTHER]);
}

#[test]
fn a_port_bears_only_on_the_routes_that_use_it() {
    assert_eq!(met(at(HUB, Op::SetPort { port: "b".into(), up: false })), [HUB, NEAR, FAR]);
}

#[test]
fn an_edit_meets_the_switches_that_it_names_and_those_on_the_paths_that_it_alters() {
    let loss = Expect { kind: Kind::BlackHole, matching: Match::ANY, intent: None };
    let edit = |edit| Step { edits: vec![edit], expect: vec![loss.clone()], ..Step::default() };
    let spare =
        Edit::AddSwitch { id: SwitchId(4), name: "spare".into(), transit: true, u_turns: true };
    assert_eq!(met(edit(spare)), []);
    assert_eq!(met(edit(Edit::AddLink([(HUB, "d".into()), (OTHER, "d".into())]))), [HUB, OTHER]);
    assert_eq!(
        met(edit(Edit::RemoveLink([(HUB, "b".into()), (NEAR, "back-b".into())]))),
        [HUB, NEAR, FAR]
    );
    assert_eq!(met(edit(Edit::AddEdgePort(NEAR, "host".into()))), [HUB, NEAR, FAR, OTHER]);
}
