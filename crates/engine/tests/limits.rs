//! What the random comparison can't see: how much an engine keeps, and how much work it does.

use std::sync::Arc;

use hopcheck_engine::{Engine, Settings};
use hopcheck_model::{
    Action, Change, Edit, Family, Filter, Interval, Key, KeyRange, Kind, Masked, Match, Network,
    Op, PortSet, Prefix, Reason, Rewrite, Scope, Seq, Stage, Step, SwitchId, Unmodelled, VrfId,
};

const VRF: VrfId = VrfId(0);
const SOURCE: SwitchId = SwitchId(0);
const LEFT: SwitchId = SwitchId(1);
const RIGHT: SwitchId = SwitchId(2);
const SINK: SwitchId = SwitchId(3);
const HOSTS: u32 = 5_000;

fn ports(names: &[&str]) -> Action {
    Action::Ports(names.iter().collect::<PortSet>())
}

fn host(number: u32) -> Prefix {
    Prefix::host(Family::V4, u128::from(0x0a00_0000 + number) << 96)
}

fn route(dst: Prefix, action: Action) -> Op {
    Op::SetRoute { vrf: VRF, dst, action }
}

fn default_route(action: Action) -> Op {
    route(Prefix::all(Family::V4), action)
}

fn step(switch: SwitchId, ops: Vec<Op>) -> Step {
    Change::new(switch, Seq(1), ops).into()
}

/// Two ways from a source to a sink, which has a route for each host and a null route for the rest.
fn diamond(scope: Scope) -> Engine {
    diamond_with(scope, Settings::default())
}

fn diamond_with(scope: Scope, settings: Settings) -> Engine {
    let mut network = Network::default();
    network.add_vrf("default").unwrap();
    for (name, transit) in [("source", false), ("left", true), ("right", true), ("sink", false)] {
        network.add_switch(name, transit).unwrap();
    }
    for (middle, port) in [(LEFT, "left"), (RIGHT, "right")] {
        network.add_link((SOURCE, port), (middle, "back")).unwrap();
        network.add_link((middle, "on"), (SINK, port)).unwrap();
    }
    let mut engine = Engine::with_settings(Arc::new(network), scope, settings);
    engine.load(SOURCE, &[default_route(ports(&["left"]))]);
    engine.load(LEFT, &[default_route(ports(&["on"]))]);
    engine.load(RIGHT, &[default_route(ports(&["on"]))]);
    let hosts = (0..HOSTS).map(|number| route(host(number), Action::Deliver));
    engine.load(SINK, &hosts.chain([default_route(Action::Discard)]).collect::<Vec<_>>());
    engine.finish_load();
    engine
}

#[test]
fn a_default_route_is_judged_without_visiting_its_hosts() {
    let mut engine = diamond(Scope::everything());
    let spread = engine.judge(&step(SOURCE, vec![default_route(ports(&["left", "right"]))]));
    assert!(spread.is_safe(), "{spread:?}");
    let bounced = engine.judge(&step(RIGHT, vec![default_route(ports(&["back", "on"]))]));
    assert_eq!(bounced.kinds(), [Kind::Loop]);
    let hits = engine.hits();
    assert!(hits.exact_classes < 10, "{hits:?}");
}

/// A rewind bounds its audits by this.
#[test]
fn the_work_of_an_audit_counts_though_it_walks_no_class() {
    let mut engine = diamond(Scope::everything());
    engine.apply(&step(LEFT, vec![default_route(ports(&["back"]))]));
    let before = engine.work();
    assert!(!engine.audit().faults.is_empty());
    assert!(engine.work() > before);
}

#[test]
fn a_parallel_port_beside_a_loop_is_judged_without_visiting_the_hosts() {
    let mut engine = diamond(Scope::everything());
    let twin = [(SOURCE, "twin".into()), (LEFT, "twin".into())];
    let ring = [(RIGHT, "out".into()), (RIGHT, "in".into())];
    engine.apply(&Step { edits: [twin, ring].map(Edit::AddLink).into(), ..Step::default() });
    let (id, stage, action) = ("pin".into(), Stage::In, ports(&["left", "twin"]));
    let matching = Match { dport: Interval::only(22), ..Match::route(VRF, host(7)) };
    let pin = Filter { id, stage, ports: None, priority: 1, matching, action };
    let set_twin = |up| step(SOURCE, vec![Op::SetPort { port: "twin".into(), up }]);
    let spread = default_route(ports(&["left", "right", "twin"]));
    engine.apply(&set_twin(false));
    engine.apply(&step(SOURCE, vec![spread, Op::SetFilter(pin.into())]));
    engine.apply(&step(RIGHT, vec![default_route(ports(&["on", "out"]))]));
    assert!(engine.judge(&set_twin(true)).is_safe());
    let hits = engine.hits();
    assert!(hits.exact_classes < 10, "{hits:?}");
}

#[test]
fn one_odd_host_among_thousands_is_found() {
    let mut engine = diamond(Scope::everything());
    engine.apply(&step(RIGHT, vec![route(host(4_321), Action::Deny)]));
    let judgement = engine.judge(&step(SOURCE, vec![default_route(ports(&["left", "right"]))]));
    assert_eq!(judgement.kinds(), [Kind::Inconsistent]);
    assert_eq!(judgement.violations[0].addresses, [host(4_321).to_string()]);
}

#[test]
fn classes_and_actions_go_with_their_last_route() {
    let mut engine = diamond(Scope::everything());
    let before = engine.stats();
    let prefixes = || {
        (0..3_000).map(|number| {
            Prefix::new(Family::V4, host(number * 7).bits(), 20 + (number % 13) as u8)
        })
    };
    for (number, dst) in prefixes().enumerate() {
        engine.apply(&step(LEFT, vec![route(dst, ports(&["on", &format!("spare{number}")]))]));
    }
    assert!(engine.stats().classes > before.classes + 1_000);
    prefixes().for_each(|dst| engine.apply(&step(LEFT, vec![Op::DeleteRoute { vrf: VRF, dst }])));
    let after = engine.stats();
    assert_eq!(
        (after.routes, after.classes, after.actions),
        (before.routes, before.classes, before.actions)
    );
}

#[test]
fn a_pathological_list_is_cut_off_and_harms_no_later_change() {
    let settings = Settings { search_limit: 10_000_000, ..Settings::default() };
    let mut engine = diamond_with(Scope::everything(), settings);
    // Each entry ties a bit of `dst` to a bit of `src`, so the cubes to search double with every one.
    let list = |proto: Interval, action: Action| {
        let entry = |bit: u32| {
            let address = Some(Masked::new(Family::V6, 1 << bit, 1 << bit));
            let matching = Match { dst: address, src: address, proto, ..Match::ANY };
            let (id, action) = (format!("bit{bit}").into(), action.clone());
            Op::SetFilter(
                Filter { id, stage: Stage::In, priority: 0, ports: None, matching, action }.into(),
            )
        };
        (0..64).map(entry).collect::<Vec<_>>()
    };
    let everything = |action| route(Prefix::all(Family::V6), action);
    engine.apply(&step(SOURCE, vec![everything(ports(&["left", "right"]))]));
    engine.apply(&step(RIGHT, vec![everything(Action::Deny)]));
    engine.apply(&step(LEFT, vec![everything(Action::Deny)]));
    // The source denies all that the new list delivers, but only a search of them all could show it.
    engine.apply(&step(SOURCE, list(Interval::ANY_PROTO, Action::Deny)));
    let judgement = engine.judge(&step(LEFT, list(Interval::only(6), Action::Deliver)));
    assert_eq!(judgement.doubt, Some(Reason::TooComplex));
    assert!(engine.stats().symbolic_nodes < 1_000);
    let judgement = engine.judge(&step(LEFT, vec![route(host(1), Action::Discard)]));
    assert_eq!((judgement.kinds(), judgement.doubt), (vec![Kind::BlackHole], None));
}

#[test]
fn an_audit_gets_through_ordinary_lists_that_pass_the_work_limit_together() {
    let settings = Settings { work_limit: 20_000, ..Settings::default() };
    let mut engine = diamond_with(Scope::everything(), settings);
    let deny = |number: u16, more_ports: u16| {
        let src = Prefix::new(Family::V4, u128::from(number) << 112, (number % 17) as u8);
        let dport = Interval::new(number * 50, number * 50 + 7 + more_ports);
        let (dst, src) = (Some(host(1).into()), Some(src.into()));
        let matching = Match { dst, src, dport, ..Match::ANY };
        let (id, action) = (format!("acl{number}").into(), Action::Deny);
        Op::SetFilter(
            Filter { id, stage: Stage::In, priority: 0, ports: None, matching, action }.into(),
        )
    };
    let list = |more_ports| (0..1_000).map(|number| deny(number, more_ports)).collect::<Vec<_>>();
    engine.apply(&step(SOURCE, vec![default_route(ports(&["left", "right"]))]));
    engine.apply(&step(LEFT, list(0)));
    // The sink denies all that one path does, but in other words.
    engine.apply(&step(SINK, list(1)));
    let causes = |engine: &mut Engine| {
        let audit = engine.audit();
        assert_eq!(audit.too_complex, [""; 0]);
        audit.faults.into_iter().map(|fault| fault.cause).collect::<Vec<_>>()
    };
    assert_eq!(causes(&mut engine), [""; 0]);
    engine.apply(&step(LEFT, vec![deny(777, 2)]));
    assert_eq!(causes(&mut engine), ["left has an in filter that denies what other paths deliver"]);
}

#[test]
fn split_keys_cut_the_routes_into_even_parts() {
    let cuts: Vec<Key> = diamond(Scope::everything()).split_keys(4);
    assert_eq!(cuts.len(), 3);
    for range in KeyRange::cut_at(cuts) {
        let routes = diamond(range.into()).stats().routes;
        assert!(routes.abs_diff(u64::from(HOSTS) / 4) < 10, "{routes} routes in {range:?}");
    }
}

#[test]
fn an_audit_counts_the_prefixes_that_it_has_no_room_to_list() {
    let counts = |switch, op| {
        let mut engine = diamond(Scope::everything());
        engine.apply(&step(SOURCE, vec![default_route(ports(&["left", "right"]))]));
        engine.apply(&step(switch, vec![op]));
        let faults = engine.audit().faults;
        faults.iter().map(|fault| (fault.witness.kind, fault.prefix_count())).collect::<Vec<_>>()
    };
    let deny = |dst: Prefix| {
        let matching = Match { dport: Interval::only(22), ..Match::route(VRF, dst) };
        let (id, stage, action) = ("ssh".into(), Stage::In, Action::Deny);
        Op::SetFilter(Filter { id, stage, ports: None, priority: 1, matching, action }.into())
    };
    let (hosts, first_256) = (u64::from(HOSTS), Prefix::new(Family::V4, host(0).bits(), 24));
    assert_eq!(counts(LEFT, default_route(Action::Discard)), [(Kind::BlackHole, hosts)]);
    // A loop counts for the rest of the /0 too, which nothing delivers.
    assert_eq!(counts(LEFT, default_route(ports(&["back"]))), [(Kind::Loop, hosts + 1)]);
    assert_eq!(counts(LEFT, deny(first_256)), [(Kind::Inconsistent, 256)]);
    assert_eq!(counts(LEFT, deny(host(7))), [(Kind::Inconsistent, 1)]);
}

#[test]
fn a_default_route_leaked_into_a_large_vrf_stays_within_the_work_limit() {
    let settings = Settings { work_limit: 20_000, ..Settings::default() };
    let (mut engine, tenant) = (diamond_with(Scope::everything(), settings), VrfId(1));
    let edits = vec![Edit::AddVrf { id: tenant, name: "tenant".into() }];
    engine.apply(&Step { edits, ..Step::default() });
    let default = |action| {
        step(SOURCE, vec![Op::SetRoute { vrf: tenant, dst: Prefix::all(Family::V4), action }])
    };
    for (action, kinds) in
        [(Rewrite::lookup(VRF).into(), vec![]), (Action::Discard, vec![Kind::BlackHole])]
    {
        let judgement = engine.judge(&default(action));
        assert_eq!((judgement.kinds(), judgement.doubt), (kinds, None));
    }
}

#[test]
fn the_search_for_a_finding_that_is_surely_new_has_a_limit() {
    let judge_with = |settings| {
        let mut engine = diamond_with(Scope::everything(), settings);
        // The first 4,096 hosts have a rule on their way, which may have denied some of their paths.
        let matching = Match::route(VRF, Prefix::new(Family::V4, host(0).bits(), 20));
        let rule = Unmodelled { id: "".into(), matching, hook: None, why: String::new() };
        engine.apply(&step(LEFT, vec![Op::SetUnmodelled(rule.into())]));
        engine.apply(&step(SOURCE, vec![default_route(ports(&["left", "right", "out"]))]));
        engine.apply(&Step {
            edits: vec![Edit::AddEdgePort(SOURCE, "out".into())],
            ..Step::default()
        });
        let hosts = (0..HOSTS).map(|number| route(host(number), Action::Deny));
        engine.judge(&step(RIGHT, hosts.collect()))
    };
    assert_eq!(judge_with(Settings::default()).kinds(), [Kind::Inconsistent]);
    let limited = judge_with(Settings { visits_in_doubt: 1000, ..Settings::default() });
    assert_eq!((limited.kinds(), limited.doubt), (vec![], Some(Reason::Unmodelled)));
}
