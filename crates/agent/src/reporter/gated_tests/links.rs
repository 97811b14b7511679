//! A link fails under a controller's groups and plans.

use hopcheck_model::PortSet;

use super::*;

/// Each letter is a port.
fn ports(letters: &str) -> PortSet {
    letters.chars().map(String::from).collect()
}

fn by(number: u32, letters: &str) -> Vec<Op> {
    set(number, Action::Ports(ports(letters)))
}

fn group(letters: &str) -> Vec<Op> {
    vec![Op::SetGroup { id: "g".into(), ports: ports(letters) }]
}

impl Scene {
    /// The ports that a route has in the cut, if it goes by the group.
    fn by_group(&self, number: u32) -> Option<PortSet> {
        (self.action(number)? == Action::Group("g".into())).then(|| self.cut().groups["g"].clone())
    }
}

/// Routes 1 and 2 go by a group of `p` and `q`.
fn grouped() -> Scene {
    let (mut scene, by_group) = (Scene::new(), Action::Group("g".into()));
    scene.gate([group("pq"), set(1, by_group.clone()), set(2, by_group)].concat());
    assert!(scene.write([by(1, "pq"), by(2, "pq")].concat()).is_empty());
    scene
}

fn without_p() -> Scene {
    let mut scene = grouped();
    scene.write([port(false), by(1, "q"), by(2, "q")].concat());
    scene
}

#[test]
fn routes_stay_by_their_group_which_has_just_the_next_hops_that_the_router_has() {
    for restarts in [false, true] {
        let mut scene = without_p();
        assert_eq!(scene.log.last().unwrap().ops, [group("q"), port(false)].concat());
        if restarts {
            scene.restart(1, Vec::new());
        }
        assert_eq!([1, 2].map(|it| scene.by_group(it)), [Some(ports("q")), Some(ports("q"))]);
        assert_eq!(scene.write(port(true)), [port(true)]);
        assert_eq!(scene.write([by(1, "pq"), by(2, "pq")].concat()), [group("pq")]);
        assert_eq!(scene.write([by(1, "q"), by(2, "q")].concat()).concat().len(), 2);
        assert_eq!(scene.by_group(1), None, "the link is up, so the route has left its group");
    }
}

#[test]
fn a_gated_repair_of_the_port_does_not_bring_its_next_hop_back() {
    let mut scene = without_p();
    scene.gate(port(true));
    assert_eq!(scene.by_group(1), Some(ports("q")));
    scene.gate(group("pq"));
    for step in [port(true), by(1, "pq"), by(2, "pq")] {
        assert_eq!(scene.by_group(1), Some(ports("pq")));
        assert!(scene.write(step).is_empty());
    }
    scene.wait(PATIENCE);
    assert!(scene.log.iter().all(|it| it.meta.is_none()));
}

#[test]
fn a_route_that_drops_a_next_hop_before_the_others_has_its_own_ports_meanwhile() {
    let mut scene = grouped();
    assert_eq!(scene.write(port(false)), [port(false)]);
    assert_eq!(scene.write(by(1, "q")), [by(1, "q")]);
    assert_eq!(scene.by_group(2), Some(ports("pq")));
    scene.write(by(2, "q"));
    assert_eq!([1, 2].map(|it| scene.by_group(it)), [Some(ports("q")), Some(ports("q"))]);
}

#[test]
fn a_gated_change_of_a_group_stays_while_a_link_fails_and_is_installed_without_that() {
    let mut scene = grouped();
    scene.gate(group("pr"));
    assert_eq!(scene.write([port(false), by(1, "q"), by(2, "q")].concat()), [port(false)]);
    assert_eq!(scene.by_group(1), Some(ports("pr")));
    assert_eq!(scene.write([by(1, "r"), by(2, "r")].concat()), [group("r")]);
    scene.wait(PATIENCE);
    assert!(scene.log.iter().all(|it| it.meta.is_none()));
}

#[test]
fn a_route_that_is_yet_to_join_its_group_takes_no_next_hop_out_of_it() {
    let joins = set(1, Action::Group("g".into()));
    for steps in [[port(true), joins.clone()], [joins, port(true)]] {
        for restarts in [false, true] {
            let mut scene = Scene::new();
            scene.gate(group("pq"));
            scene.write([port(false), by(1, "q")].concat());
            steps.iter().for_each(|it| scene.gate(it.clone()));
            if restarts {
                scene.restart(1, Vec::new());
                scene.wait(Duration::ZERO);
            }
            for step in [port(true), by(1, "pq")] {
                assert_eq!(scene.by_group(1), Some(ports("pq")));
                assert!(scene.write(step).is_empty());
            }
            scene.wait(PATIENCE);
            assert!(scene.log.iter().all(|it| it.meta.is_none()));
        }
    }
}

#[test]
fn nor_does_one_that_a_plan_has_drained_and_is_yet_to_put_back() {
    let (mut scene, joins) = (Scene::new(), set(1, Action::Group("g".into())));
    scene.gate([group("pq"), joins.clone()].concat());
    scene.write(by(1, "pq"));
    scene.gate_all(&[by(1, "q"), port(false), port(true), joins]);
    for step in [by(1, "q"), port(false), port(true)] {
        scene.write(step);
        assert_eq!(scene.cut().groups["g"], ports("pq"));
        assert!(scene.doubted().contains(&to(1)));
    }
    scene.write(by(1, "pq"));
    assert_eq!((scene.by_group(1), scene.doubted()), (Some(ports("pq")), Vec::new()));
}

#[test]
fn a_route_that_is_installed_without_a_dead_next_hop_goes_by_its_group() {
    let mut scene = Scene::new();
    scene.write(port(false));
    scene.gate([group("pq"), set(1, Action::Group("g".into()))].concat());
    assert_eq!(scene.write(by(1, "q")), [group("q")]);
}

#[test]
fn a_group_takes_back_a_next_hop_that_it_dropped_under_an_earlier_agent() {
    let back = [port(true), by(1, "pq"), by(2, "pq")];
    for is_recent in [true, false] {
        for unseen in (0..=back.len()).rev() {
            let mut scene = without_p();
            scene.restart(if is_recent { 1 } else { scene.log.len() }, back[..unseen].concat());
            back[unseen..].iter().for_each(|it| _ = scene.write(it.clone()));
            for _ in 0..2 {
                let all = [1, 2].map(|it| scene.by_group(it));
                assert_eq!(all, [Some(ports("pq")), Some(ports("pq"))], "{is_recent}, {unseen}");
                scene.wait(PATIENCE);
            }
        }
    }
}

#[test]
fn routes_that_return_to_an_inherited_groups_ports_go_by_it() {
    let mut scene = grouped();
    scene.restart(scene.log.len(), [by(1, "pqr"), by(2, "pqr")].concat());
    scene.write([by(1, "pq"), by(2, "pq")].concat());
    assert_eq!(scene.by_group(1), Some(ports("pq")));
    scene.write([by(1, "q"), by(2, "q")].concat());
    assert_eq!(scene.by_group(1), None, "the link is up, so the route has left its group");
}

#[test]
fn a_failover_to_another_port_leaves_an_inherited_group_as_it_is() {
    let mut scene = Scene::new();
    scene.gate([group("p"), set(1, Action::Group("g".into()))].concat());
    scene.write(by(1, "p"));
    scene.restart(scene.log.len(), Vec::new());
    let failover = [by(1, "q"), port(false)].concat();
    assert_eq!(scene.write(failover.clone()), [failover]);
    scene.write([port(true), by(1, "p")].concat());
    assert_eq!(scene.by_group(1), Some(ports("p")));
}

#[test]
#[should_panic = "the route has left its group"]
fn known_issue_a_failover_to_a_next_hop_that_an_inherited_group_has_dropped_goes_by_it() {
    let mut scene = without_p();
    scene.write(port(true));
    scene.restart(scene.log.len(), Vec::new());
    let fails = vec![Op::SetPort { port: "q".into(), up: false }];
    scene.write([fails, by(1, "p"), by(2, "p")].concat());
    assert_eq!(scene.by_group(1), Some(ports("p")), "the route has left its group");
}

/// The switch may never have meant to shut the port.
fn after_a_shut_and_an_unshut(later: Vec<Op>) -> Scene {
    let mut scene = Scene::new();
    scene.gate_all(&[port(false), port(true), later]);
    scene
}

#[test]
fn a_links_failure_waits_for_no_gated_change_that_has_nothing_to_do_with_it() {
    for later in [set(1, Action::Discard), by(1, "q"), ban("ban"), group("q")] {
        let mut scene = after_a_shut_and_an_unshut(later.clone());
        assert_eq!(scene.write(port(false))[0], port(false), "{later:?}");
        assert_eq!(scene.doubted(), [Match::ANY]);
    }
}

#[test]
fn a_links_failure_waits_for_nothing_if_the_switch_has_not_drained_it() {
    let mut scene = after_a_shut_and_an_unshut(by(1, "p"));
    scene.write(by(2, "p"));
    assert_eq!(scene.write(port(false))[0], port(false), "route 2 is lost");
}

#[test]
fn a_shut_still_waits_for_a_later_change_that_may_lead_to_its_port() {
    let other_shut = vec![Op::SetPort { port: "q".into(), up: false }];
    for later in [by(1, "pq"), route(0, false), other_shut] {
        let mut scene = after_a_shut_and_an_unshut(later.clone());
        scene.write(port(false));
        assert!(!scene.cut().down.contains("p"), "{later:?}");
    }
}

#[test]
fn a_group_keeps_its_next_hop_for_as_long_as_the_shut_waits() {
    let mut scene = grouped();
    scene.gate_all(&[port(false), port(true), vec![Op::SetPort { port: "q".into(), up: false }]]);
    scene.write([port(false), by(1, "q"), by(2, "q")].concat());
    assert_eq!(
        scene.by_group(1),
        Some(ports("pq")),
        "the router never had only a port that was down"
    );
    scene.wait(PATIENCE);
    assert_eq!((scene.by_group(1), scene.cut().down), (Some(ports("q")), scene.switch.down));
}

#[test]
#[should_panic = "the failure isn't reported"]
fn known_issue_a_links_failure_is_reported_although_a_route_to_it_is_awaited() {
    let mut scene = after_a_shut_and_an_unshut(by(1, "p"));
    scene.write(port(false));
    assert!(scene.cut().down.contains("p"), "the failure isn't reported");
}
