//! The rules for broken premises, which are kept up step by step, depend on the tables alone.

use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_model::{
    Action, Change, Claim, Edit, Family, Filter, Interface, KeyRange, Leads, Match, Network, Op,
    Outcome, PortSet, Prefix, Premise, Role, Scope, Seq, Stage, Step, Subject, SwitchId, Tables,
    Target, Targets, VrfId,
};
use hopcheck_model::{DumpedPort, PortState, VolatilePorts};

/// Draws a number below this one.
type Below<'a> = &'a mut dyn FnMut(u64) -> u64;

const OWN: SwitchId = SwitchId(0);
const VRF: VrfId = VrfId(0);

fn engine(scope: &Scope, ops: &[Op]) -> Engine {
    let mut network = Network::default();
    network.add_vrf("default").unwrap();
    network.add_switch("own", false).unwrap();
    ["a", "b", "c"].into_iter().for_each(|port| network.add_edge_port(OWN, port).unwrap());
    let mut engine = Engine::new(network.into(), scope.clone());
    engine.follow(OWN);
    engine.load(OWN, ops);
    engine.finish_load();
    engine
}

fn step(ops: Vec<Op>) -> Step {
    Change::new(OWN, Seq(1), ops).into()
}

fn ports(names: &str) -> PortSet {
    names.split_whitespace().collect()
}

fn premise(id: &str, claim: Claim) -> Op {
    Op::SetPremise(Arc::new(Premise { id: id.into(), claim, why: String::new() }))
}

fn never(subject: Subject, dst: Prefix, names: &str, unrouted: bool) -> Op {
    let leads = Leads::By { each: Vec::new(), never: ports(names), unrouted };
    let claim = Claim::Routes { subject, vrf: VRF, dst, arrivals: Some(ports("a")), leads };
    premise(&format!("{subject:?} {dst}"), claim)
}

fn via(dst: &str, names: &str) -> Op {
    Op::SetRoute { vrf: VRF, dst: dst.parse().unwrap(), action: Action::Ports(ports(names)) }
}

/// Every prefix is one of the fifteen that are no longer than 3.
fn any_op(below: Below) -> Op {
    let dst = Prefix::new(Family::V4, u128::from(below(8)) << 125, below(4) as u8);
    let (names, id) = (["a", "b", "a b", "c"][below(4) as usize], "group".into());
    match below(40) {
        0..9 => Op::SetRoute { vrf: VRF, dst, action: Action::Ports(ports(names)) },
        9..12 => Op::SetRoute { vrf: VRF, dst, action: Action::Group(id) },
        12..20 => Op::DeleteRoute { vrf: VRF, dst },
        20..23 => Op::SetGroup { id, ports: ports(names) },
        23 => Op::DeleteGroup { id },
        24..28 => never(Subject::Destinations, dst, "c", below(4) > 0),
        28 => never(Subject::Sources, dst, "b", true),
        29..35 => Op::DeletePremise { id: format!("Destinations {dst}").into() },
        35 => premise("port", Claim::Port { port: "a".into(), up: true }),
        36..39 => Op::SetPort { port: "a".into(), up: below(4) > 0 },
        _ => Op::Clear,
    }
}

/// Holds each prefix of a route or a premise against the longest of each around it.
fn is_broken(tables: &Tables, scope: &Scope) -> bool {
    let mut places = tables.routes.keys().copied().chain(tables.premises.keys());
    let by_routes = places.any(|(vrf, at)| {
        let route = tables.routes.iter().rfind(|it| it.0.1.covers(at)).map(|it| (it.0.1, it.1));
        let subjects = ["Sources", "Destinations"];
        subjects[..1 + usize::from(scope.touches(vrf, at))].iter().any(|subject| {
            let own = tables.premises.by_id().values().filter(|it| it.id.starts_with(subject));
            let around = own.filter(|it| it.claim.key().unwrap().1.covers(at));
            let longest = around.max_by_key(|it| it.claim.key().unwrap().1.length());
            longest.is_some_and(|it| !it.claim.admits(route, &tables.groups))
        })
    });
    by_routes || tables.premises.by_id().contains_key("port") && tables.down.contains("a")
}

#[test]
fn any_steps_and_their_inverses_leave_what_a_fresh_load_has() {
    hold_against(|below| vec![any_op(below)], is_broken);
}

fn hold_against(draw: fn(Below) -> Vec<Op>, is_broken: fn(&Tables, &Scope) -> bool) {
    let mut seed = 1u64;
    let below = &mut |limit: u64| {
        seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (seed >> 33) % limit
    };
    let mut counts = [0; 2];
    for scope in [Scope::everything(), KeyRange::of(VRF, "64.0.0.0/2".parse().unwrap()).into()] {
        let (mut own, mut tables) = (engine(&scope, &[]), Tables::default());
        for _ in 0..3000 {
            let step = step((0..=below(3)).flat_map(|_| draw(below)).collect());
            let (undo, was_broken) = (own.inverse(&step), is_broken(&tables, &scope));
            own.apply(&step);
            own.apply(&undo);
            assert_eq!(own.unmodelled_switches() > 0, was_broken, "{tables:?} {step:?}");
            let outcome = own.judge(&step).outcome();
            step.ops().for_each(|(_, op)| tables.apply(op));
            let broken = is_broken(&tables, &scope);
            let fresh = engine(&scope, &tables.to_ops());
            let found = [&own, &fresh].map(|it| it.unmodelled_switches() > 0);
            assert_eq!(found, [broken; 2], "{tables:?} {step:?}");
            assert!(broken == was_broken || outcome != Outcome::Safe, "{tables:?} {step:?}");
            assert!(broken || was_broken || outcome != Outcome::Unknown, "{tables:?} {step:?}");
            counts[usize::from(broken)] += 1;
        }
    }
    assert!(counts.iter().all(|&it| it > 1000), "{counts:?}");
}

fn filter(id: &str, dst: &str, priority: i64, action: Action) -> Arc<Filter> {
    let matching = Match::route(VRF, dst.parse().unwrap());
    Arc::new(Filter { id: id.into(), stage: Stage::In, priority, ports: None, matching, action })
}

fn lowered(filter: Arc<Filter>) -> Vec<Op> {
    vec![premise(&filter.id, Claim::Filter(filter.clone())), Op::SetFilter(filter)]
}

fn any_ops_of_filters(below: Below) -> Vec<Op> {
    let id = ["f", "g", "h"][below(3) as usize];
    let dst = ["0.0.0.0/0", "64.0.0.0/3", "128.0.0.0/2"][below(3) as usize];
    let action = [Action::Deny, Action::Deny, Action::Permit][below(3) as usize].clone();
    let new = filter(id, dst, below(3) as i64 - 1, action);
    match below(20) {
        0..8 => lowered(new),
        8..11 => vec![Op::DeleteFilter { id: id.into() }, Op::DeletePremise { id: id.into() }],
        11..13 => vec![Op::SetFilter(new)],
        13 => vec![Op::DeleteFilter { id: id.into() }],
        14 => vec![Op::DeletePremise { id: id.into() }],
        15..18 => vec![premise("lowered", Claim::Lowered)],
        18 => vec![Op::DeletePremise { id: "lowered".into() }],
        _ => vec![Op::Clear],
    }
}

/// Whether the filters that matter in the scope are other than the claimed ones, and denies above those.
fn is_edited(tables: &Tables, scope: &Scope) -> bool {
    let claims = Vec::from_iter(tables.premises.by_id().values().map(|it| &it.claim));
    let matters = |it: &&Arc<Filter>| scope.touches(VRF, it.matching.dst.unwrap().enclosing());
    let mut claimed = claims.iter().filter_map(|it| it.filter()).filter(matters);
    let mut present = tables.filters.values().filter(matters);
    let is_on_top = |it: &Filter| it.action == Action::Deny && it.priority >= 0;
    claims.contains(&&Claim::Lowered)
        && (claimed.any(|it| tables.filters.get(&it.id) != Some(it))
            || present.any(|it| !claims.contains(&&Claim::Filter(it.clone())) && !is_on_top(it)))
}

#[test]
fn a_shard_doubts_just_the_edits_of_lowered_filters_that_matter_in_its_range() {
    hold_against(any_ops_of_filters, is_edited);
}

fn any_ops_of_pieces(below: Below) -> Vec<Op> {
    let id = ["f", "f (2)", "f, leaving (2)", "f2"][below(4) as usize];
    let dst = ["64.0.0.0/3", "128.0.0.0/2"][below(2) as usize];
    let new = filter(id, dst, -1, Action::Deny);
    match below(20) {
        0..10 => lowered(new),
        10..12 => vec![Op::DeleteFilter { id: id.into() }, Op::DeletePremise { id: id.into() }],
        12 => vec![Op::SetFilter(new)],
        13..16 => vec![Op::DeleteFilter { id: id.into() }],
        16..19 => vec![premise("lowered", Claim::Lowered)],
        _ => vec![Op::Clear],
    }
}

#[test]
fn a_shard_doubts_its_pieces_of_a_rule_that_lacks_one_in_any_range() {
    hold_against(any_ops_of_pieces, |tables, scope| {
        let pieces = || tables.premises.lowered_filters().filter(|it| it.id != "f2");
        is_edited(tables, scope)
            || tables.premises.is_lowered()
                && pieces().any(|it| tables.filters.get(&it.id) != Some(it))
                && pieces().any(|it| scope.touches(VRF, it.matching.dst.unwrap().enclosing()))
    });
}

fn any_op_at_a_management_port(below: Below) -> Op {
    let port = |name: &str, role, addresses| {
        let vrf = "default".into();
        Interface { name: name.into(), role, vrf, addresses, tunnels: Vec::new() }
    };
    let role = [Role::Management, Role::Management, Role::Data][below(3) as usize];
    let subnet = String::from(["64.0.0.1/3", "128.0.0.1/2"][below(2) as usize]);
    let ports =
        [port("a", Role::Data, Vec::new()), port("c", role, vec![subnet.try_into().unwrap()])];
    match any_op(below) {
        Op::SetPremise(_) | Op::DeletePremise { .. } => Op::SetInterfaces(ports.into()),
        op => op,
    }
}

fn strays(tables: &Tables, scope: &Scope) -> bool {
    let Some(port) = tables.interfaces.iter().find(|it| it.role == Role::Management) else {
        return false;
    };
    tables.routes.iter().any(|(&(vrf, dst), action)| {
        let exits = match action {
            Action::Ports(ports) => Some(ports),
            _ => tables.groups.get("group"),
        };
        scope.touches(vrf, dst)
            && exits == Some(&ports("c"))
            && !port.addresses[0].subnet().covers(dst)
    })
}

#[test]
fn a_route_beyond_a_management_ports_subnet_is_in_doubt_with_no_premise() {
    hold_against(|below| vec![any_op_at_a_management_port(below)], strays);
}

fn any_op_beside_a_flush(below: Below) -> Op {
    match (any_op(below), below(8)) {
        (Op::SetPremise(_), roll) => {
            let state = if roll > 0 { PortState::Up } else { PortState::NoCarrier };
            let (needs_carrier, routing) = Default::default();
            let dumped = DumpedPort { port: "a".into(), state, needs_carrier, routing };
            Op::SetPremise(Premise::of_dumped(dumped).into())
        }
        (Op::DeletePremise { .. }, _) => Op::SetPort { port: "a".into(), up: false },
        (Op::SetRoute { vrf, dst, .. }, 0) => Op::SetRoute { vrf, dst, action: Action::Discard },
        (Op::SetRoute { dst, .. }, 1..3) => via(&dst.to_string(), "a"),
        (op, _) => op,
    }
}

/// Takes the shut port's routes away, and looks whether another forwards in the place of one.
fn falls_back(tables: &Tables, scope: &Scope) -> bool {
    let was_up = |it: &Arc<Premise>| {
        matches!(it.claim, Claim::Dumped(DumpedPort { state: PortState::Up, .. }))
    };
    let (gone, left): (Vec<_>, Vec<_>) = tables.routes.iter().partition(|it| match it.1 {
        Action::Group(id) => tables.groups.get(id) == Some(&ports("a")),
        action => *action == Action::Ports(ports("a")),
    });
    tables.down.contains("a")
        && tables.premises.by_id().values().any(was_up)
        && gone.iter().any(|&(&(vrf, dst), _)| {
            let next = left.iter().rfind(|it| it.0.1.covers(dst));
            scope.touches(vrf, dst) && next.is_some_and(|it| *it.1 != Action::Discard)
        })
}

#[test]
fn a_flushed_route_is_in_doubt_just_while_another_would_take_its_packets() {
    hold_against(|below| vec![any_op_beside_a_flush(below)], falls_back);
}

fn any_op_beside_a_reopening(below: Below) -> Op {
    let (needs_carrier, routing) = Default::default();
    let dumped = DumpedPort { port: "a".into(), state: PortState::Up, needs_carrier, routing };
    let volatile = VolatilePorts { addresses: ports("a"), next_hops: ports("a") };
    match below(24) {
        0..3 => Op::SetPremise(Premise::of_dumped(dumped).into()),
        3..6 => Op::SetPremise(Premise::of_volatile(volatile).into()),
        6..9 => Op::SetPremise(Premise::of_unshut("a").into()),
        9 => Op::Clear,
        roll => Op::SetPort { port: "a".into(), up: roll % 3 > 0 },
    }
}

#[test]
fn a_port_is_in_doubt_just_while_it_is_up_after_a_shut_and_a_shut_can_be_taken_back() {
    hold_against(
        |below| vec![any_op_beside_a_reopening(below)],
        |tables, _| {
            let ids = Vec::from_iter(tables.premises.by_id().keys());
            tables.down.is_empty() && ids == ["flush a", "volatile ports"]
        },
    );
}

#[test]
fn a_multipath_route_is_in_doubt_just_while_the_far_end_of_its_link_is_down() {
    let (mut network, far) =
        (Network::clone(engine(&Scope::everything(), &[]).network()), SwitchId(1));
    network.add_switch("far", false).unwrap();
    network.apply(&Edit::AddLink([(OWN, "up".into()), (far, "up".into())])).unwrap();
    let mut own = Engine::new(network.into(), Scope::everything());
    let claim = Claim::Multipath { port: "up".into(), up: true, within: None };
    own.load(OWN, &[premise("multipath", claim), via("10.0.0.0/8", "a")]);
    own.load(
        far,
        &[Op::SetRoute { vrf: VRF, dst: "10.0.0.0/8".parse().unwrap(), action: Action::Deliver }],
    );
    own.finish_load();
    let set = |up| Op::SetPort { port: "up".into(), up };
    for (switch, op, outcome, doubted) in [
        (OWN, via("10.0.0.0/8", "a up"), Outcome::Safe, 0),
        (far, set(false), Outcome::Unknown, 1),
        (OWN, via("11.0.0.0/8", "a b"), Outcome::Safe, 1),
        (OWN, via("10.0.0.0/8", "a"), Outcome::Unknown, 0),
        (far, set(true), Outcome::Safe, 0),
        (far, set(false), Outcome::Safe, 0),
        (OWN, via("10.0.0.0/8", "a up"), Outcome::Unknown, 1),
        (far, set(true), Outcome::Unknown, 0),
        (OWN, set(false), Outcome::Safe, 0),
    ] {
        let judgement = own.judge(&Change::new(switch, Seq(1), vec![op.clone()]).into());
        assert_eq!((judgement.outcome(), own.unmodelled_switches()), (outcome, doubted), "{op:?}");
    }
}

#[test]
fn a_shard_doubts_a_deleted_filter_once_it_mirrors_its_addresses() {
    let (scope, far) = (KeyRange::of(VRF, "10.0.0.0/8".parse().unwrap()).into(), "192.0.2.0/24");
    let mut targets = Targets::default();
    targets.insert(Target { vrf: Some(VRF), dst: far.parse().unwrap() });
    for is_deleted in [false, true] {
        let ops = lowered(filter("f", far, -1, Action::Deny));
        let mut own = engine(&scope, &[premise("lowered", Claim::Lowered), ops[0].clone()]);
        assert_eq!(own.unmodelled_switches(), 0);
        own.mirror(&targets);
        if !is_deleted {
            own.apply(&step(vec![ops[1].clone()]));
        }
        assert_eq!(own.unmodelled_switches(), usize::from(is_deleted));
    }
}

#[test]
fn a_check_of_sources_stays_in_doubt_in_a_shard_that_lacks_the_route() {
    let base = [never(Subject::Sources, Prefix::all(Family::V4), "c", true), via("0.0.0.0/0", "a")];
    for scope in [Scope::everything(), KeyRange::of(VRF, "10.0.0.0/8".parse().unwrap()).into()] {
        let mut own = engine(&scope, &base);
        own.apply(&step(vec![via("192.0.2.0/24", "c")]));
        assert_eq!(own.judge(&step(vec![via("10.1.0.0/16", "b")])).outcome(), Outcome::Unknown);
        own.apply(&step(vec![via("192.0.2.0/24", "a")]));
        assert!(own.judge(&step(vec![via("10.2.0.0/16", "b")])).is_safe());
    }
}

#[test]
fn a_rewind_leaves_the_routes_of_a_followed_switch_as_they_were() {
    let (scope, far) = (KeyRange::of(VRF, "10.0.0.0/8".parse().unwrap()).into(), "192.0.2.0/24");
    let check = never(Subject::Sources, Prefix::all(Family::V4), "c", true);
    let mut own = engine(&scope, &[check, via(far, "c")]);
    assert!(own.has(OWN, &via(far, "c")) && own.unmodelled_switches() == 1);

    // A step from before the switch was followed has a wrong inverse, and later ones may be missing.
    let detour = own.begin_rewind(&Scope::everything());
    own.apply(&step(vec![Op::DeleteRoute { vrf: VRF, dst: far.parse().unwrap() }]));
    own.apply(&step(vec![via(far, "a")]));
    own.end_detour(detour);
    assert!(own.has(OWN, &via(far, "c")) && own.unmodelled_switches() == 1);
}

#[test]
fn a_rewind_that_lacks_the_routes_of_other_addresses_breaks_no_premise() {
    let all = Prefix::all(Family::V4);
    let mut own = engine(&Scope::everything(), &[via("10.0.0.0/8", "a"), via("11.0.0.0/8", "c")]);
    let detour = own.begin_rewind(&KeyRange::of(VRF, "10.0.0.0/8".parse().unwrap()).into());
    assert!(own.judge(&step(vec![never(Subject::Sources, all, "c", true)])).is_safe());
    own.apply(&step(vec![Op::DeletePremise { id: format!("Sources {all}").into() }]));
    own.end_detour(detour);
    assert!(!own.judge(&step(vec![never(Subject::Sources, all, "c", true)])).is_safe());
}
