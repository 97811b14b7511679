//! While nothing delivers a prefix, changes to it are safe. They hide no outage, and end no excuse.

use hopcheck_ledger::Settings;
use serde_json::json;

use super::cases::{HOSTS, Scene};
use super::world::{port, route, unroute};

/// Gives tor2 a route for each of two hosts, and a null route for the rest of its rack.
fn add_hosts(scene: &mut Scene) {
    HOSTS.iter().for_each(|host| scene.lead("tor2", host, &["h"]));
    let null = vec![route("10.0.0.4/30", "discard".into())];
    scene.world.submit_expecting("tor2", null, json!({}));
    assert_eq!(scene.settle(), 0);
}

#[test]
fn a_prefix_whose_route_goes_while_its_port_is_down_pages_until_it_is_back() {
    for (lost, has_paged) in HOSTS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for mut scene in Scene::of_both_sizes() {
            add_hosts(&mut scene);
            scene.world.submit("tor2", port("h", false));
            assert!(!has_paged || scene.settle() == 1);
            scene.world.submit("tor2", vec![unroute(lost)]);
            scene.world.submit("tor2", port("h", true));
            assert_eq!(scene.settle(), 1, "{lost}");
            scene.lead("tor2", lost, &["h"]);
            assert_eq!(scene.settle(), 0);
        }
    }
}

#[test]
fn so_it_does_if_the_port_is_down_again_when_the_first_flap_is_looked_at() {
    for lost in HOSTS {
        let mut scene = Scene::new(Settings::default());
        add_hosts(&mut scene);
        for ops in [port("h", false), vec![unroute(lost)], port("h", true), port("h", false)] {
            scene.world.submit("tor2", ops);
        }
        scene.settle();
        scene.world.submit("tor2", port("h", true));
        assert_eq!(scene.settle(), 1, "{lost}");
    }
}

#[test]
fn so_it_does_if_the_port_was_down_for_longer_than_the_history_lasts() {
    for lost in HOSTS {
        let mut scene = Scene::forgetful();
        add_hosts(&mut scene);
        scene.world.submit("tor2", port("h", false));
        assert_eq!(scene.settle(), 1);
        scene.world.submit("tor2", vec![unroute(lost)]);
        (0..10).for_each(|_| scene.lead("tor1", "10.0.0.0/30", &["h"]));
        scene.settle();
        scene.age();
        scene.leader.fail_over();
        scene.world.submit("tor2", port("h", true));
        assert_eq!(scene.settle(), 1, "{lost}");
    }
}

#[test]
fn an_expected_null_route_stays_so_through_flaps_of_its_prefix_but_not_once_it_was_gone() {
    for is_slow in [false, true] {
        for mut scene in Scene::of_both_sizes() {
            let null = || vec![route(HOSTS[0], "discard".into())];
            scene.world.submit_expecting("tor1", null(), json!({"dst": HOSTS[0]}));
            assert_eq!(scene.audit(), 0);
            for _ in 0..2 {
                scene.world.submit("tor2", port("h", false));
                assert!(!is_slow || scene.audit() > 0);
                scene.leader.crash();
                scene.world.submit("tor2", port("h", true));
                assert_eq!(scene.audit(), 0, "{}", scene.leader.faults(&[]));
            }
            scene.world.submit("tor1", vec![unroute(HOSTS[0])]);
            assert_eq!(scene.audit(), 0);
            scene.world.submit_expecting("tor2", port("h", false), json!({}));
            assert!(scene.world.submit("tor1", null()).is_safe());
            scene.world.submit("tor2", port("h", true));
            assert_eq!(scene.audit(), 1);
        }
    }
}

#[test]
fn an_expected_loss_stays_so_while_its_routes_are_cleaned_up_one_at_a_time() {
    for is_slow in [false, true] {
        for mut scene in Scene::of_both_sizes() {
            let racks = ["10.7.0.0/24", "10.8.0.0/24", "10.9.0.0/24"];
            let ways = [("tor2", "h"), ("spine1", "t2"), ("tor1", "up1")];
            for (switch, way) in ways {
                racks.iter().for_each(|dst| scene.lead(switch, dst, &[way]));
            }
            assert_eq!(scene.audit(), 0);
            for dst in racks {
                let dead = vec![route(dst, json!({"ports": []}))];
                scene.world.submit_expecting("tor2", dead, json!({"dst": dst}));
            }
            for (switch, dst) in ways.iter().flat_map(|it| racks.map(|dst| (it.0, dst))) {
                assert!(!is_slow || scene.audit() == 0);
                assert!(scene.world.submit(switch, vec![unroute(dst)]).is_safe());
                assert_eq!(scene.audit(), 0, "{switch} {dst}\n{}", scene.leader.faults(&[]));
            }
        }
    }
}

#[test]
fn a_null_route_that_is_expected_while_its_prefix_is_down_stays_so_when_that_is_back() {
    for mut scene in Scene::of_both_sizes() {
        scene.world.submit("tor2", port("h", false));
        assert_eq!(scene.audit(), 1);
        let null = vec![route(HOSTS[0], "discard".into())];
        scene.world.submit_with_expect("spine1", null, json!({"dst": HOSTS[0]}));
        assert_eq!(scene.audit(), 1);
        scene.world.submit("tor2", port("h", true));
        assert_eq!(scene.audit(), 0);
    }
}

#[test]
fn a_prefix_that_loops_and_is_then_lost_everywhere_pages_unless_that_is_expected() {
    for (is_meant, has_paged) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut scene = Scene::new(Settings::default());
        scene.lead("tor2", HOSTS[0], &["up1"]);
        assert!(!has_paged || scene.settle() == 1);
        let null = vec![route(HOSTS[0], "discard".into())];
        match is_meant {
            true => _ = scene.world.submit_with_expect("tor2", null, json!({"dst": HOSTS[0]})),
            false => assert!(scene.world.submit("tor2", null).is_safe()),
        }
        assert_eq!(scene.settle(), usize::from(!is_meant));
        assert!(!scene.leader.paged("kind").contains("loop"));
        scene.world.submit("tor2", vec![unroute(HOSTS[0])]);
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn a_null_route_that_ends_a_loop_of_unused_addresses_pages_no_one() {
    let mut scene = Scene::new(Settings::default());
    let ways = [("tor1", "up1"), ("spine1", "t1")];
    ways.iter().for_each(|(switch, way)| scene.lead(switch, "10.7.0.0/24", &[way]));
    scene.settle();
    assert!(scene.leader.paged("kind").contains("loop"));
    scene.world.submit("spine1", vec![route("10.7.0.0/24", "discard".into())]);
    assert_eq!(scene.settle(), 0);
}
