//! While nothing delivers a prefix, changes to it are safe. They hide no outage, and end no excuse.

use hopcheck_faults::Limits;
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
    for whole in [0, Limits::default().whole] {
        for (lost, has_paged) in HOSTS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let mut scene = Scene::with(Limits { whole, ..Limits::default() });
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
