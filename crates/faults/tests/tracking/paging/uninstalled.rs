//! A change that the record has and its switch lacks neither ends a page nor begins one.

use hopcheck_cluster::UninstalledChange;
use hopcheck_model::{Footprint, Kind, VrfId};

use super::cases::{HOSTS, Scene};
use super::fabric::expect;
use super::world::{port, route, unroute};

impl Scene {
    /// The last step, for this destination, is yet to be installed.
    fn await_install(&mut self, dst: &str) {
        let position = self.world.ledger().head().position;
        let footprint = Footprint::Routes([(VrfId(0), dst.parse().unwrap())].into());
        self.leader.uninstalled.changes.push(UninstalledChange {
            position,
            footprint,
            is_watched: true,
        });
    }

    /// The last step takes back the last that was.
    fn retract(&mut self) {
        self.leader.uninstalled.changes.pop();
        self.leader.uninstalled.retractions.push(self.world.ledger().head().position);
    }

    fn pages_after_some_rounds(&mut self) -> usize {
        (0..5).for_each(|_| self.round());
        self.leader.paged.len()
    }
}

#[test]
fn a_repair_ends_a_page_only_once_it_is_installed() {
    for (switch, port) in [("spine1", "t2"), ("tor2", "h")] {
        for is_installed in [true, false] {
            let mut scene = Scene::new(Default::default());
            let loss = vec![route(HOSTS[0], "discard".into())];
            scene.world.submit(switch, loss.clone());
            assert_eq!(scene.settle(), 1);
            scene.lead(switch, HOSTS[0], &[port]);
            scene.await_install(HOSTS[0]);
            assert_eq!(scene.pages_after_some_rounds(), 1);
            scene.leader.fail_over();
            assert_eq!(scene.pages_after_some_rounds(), 1);
            if is_installed {
                scene.leader.uninstalled.changes.clear();
            } else {
                scene.world.submit(switch, loss);
                scene.retract();
            }
            assert_eq!(scene.settle(), usize::from(!is_installed), "{switch}");
        }
    }
}

#[test]
fn changes_that_are_for_other_destinations_or_come_after_the_repair_keep_no_page_going() {
    let mut scene = Scene::new(Default::default());
    scene.lead("spine1", HOSTS[0], &[]);
    assert_eq!(scene.settle(), 1);
    for dst in [HOSTS[0], HOSTS[1], HOSTS[0]] {
        scene.lead("spine1", dst, &["t2"]);
        scene.await_install(dst);
        (dst == HOSTS[1]).then(|| scene.round());
    }
    scene.leader.uninstalled.changes.remove(0);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn a_prefix_is_lost_only_if_a_switch_has_had_it() {
    const NEW: &str = "172.20.0.0/24";
    for (was_installed, is_swept) in [(true, true), (false, true), (false, false)] {
        let mut scene = Scene::new(Default::default());
        assert_eq!(scene.settle(), 0);
        for (switch, port) in [("tor2", "h"), ("spine1", "t2")] {
            scene.lead(switch, NEW, &[port]);
            (!was_installed).then(|| scene.await_install(NEW));
        }
        is_swept.then(|| scene.settle());
        for switch in ["spine1", "tor2"] {
            scene.world.submit(switch, vec![unroute(NEW)]);
            (!was_installed).then(|| scene.retract());
        }
        assert_eq!(scene.settle() > 0, was_installed);
    }
}

#[test]
fn a_pending_change_that_overlaps_an_outage_is_not_taken_for_its_repair() {
    let mut scene = Scene::new(Default::default());
    scene.lead("spine1", HOSTS[0], &[]);
    assert_eq!(scene.settle(), 1);
    scene.world.submit("tor2", port("spare", false));
    scene.await_install(HOSTS[0]);
    scene.leader.uninstalled.changes[0].footprint = Footprint::Everything;
    scene.lead("spine1", HOSTS[0], &["t2"]);
    assert_eq!(scene.pages_after_some_rounds(), 0);
    assert!(scene.leader.open_faults(&scene.world.ledger(), &[]).is_empty());
}

#[test]
fn a_repair_that_is_tried_again_keeps_the_page_going_though_the_record_lists_no_fault() {
    let mut scene = Scene::new(Default::default());
    let loss = vec![route(HOSTS[0], "discard".into())];
    scene.world.submit("spine1", loss.clone());
    assert_eq!(scene.settle(), 1);
    for _ in 0..2 {
        scene.lead("spine1", HOSTS[0], &["t2"]);
        scene.await_install(HOSTS[0]);
        assert_eq!(scene.pages_after_some_rounds(), 1);
        assert!(scene.leader.open_faults(&scene.world.ledger(), &[]).is_empty());
        scene.world.submit("spine1", loss.clone());
        scene.retract();
    }
}

#[test]
fn the_expect_of_a_withdrawal_that_is_called_off_retires_nothing() {
    const RACK: &str = "10.0.0.4/30";
    for (is_meant, is_swept) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut scene, matching) =
            (Scene::new(Default::default()), serde_json::json!({"dst": RACK}));
        scene.world.submit_expecting("tor2", vec![unroute(RACK)], matching.clone());
        scene.await_install(RACK);
        let shut = super::world::port("h", false);
        match is_meant {
            true => scene.world.submit_with_expect("tor2", shut, matching),
            false => scene.world.submit("tor2", shut),
        };
        is_swept.then(|| scene.settle());
        scene.lead("tor2", RACK, &["h"]);
        scene.retract();
        assert_eq!(scene.settle(), usize::from(!is_meant), "{is_swept}");
    }
}

#[test]
fn a_page_goes_on_while_only_a_pending_repair_has_mended_part_of_its_prefix() {
    // The first address is a link's, and so no part of the outage.
    for left in 1..4 {
        let mut scene = Scene::new(Default::default());
        scene.world.submit("tor1", vec![unroute("10.0.0.0/30")]);
        assert_eq!(scene.settle(), 1);
        scene.lead("tor1", "10.0.0.0/30", &["h"]);
        scene.await_install("10.0.0.0/30");
        for host in (0..4).filter(|&it| it != left) {
            scene.lead("tor1", &format!("10.0.0.{host}/32"), &["h"]);
        }
        assert_eq!(scene.pages_after_some_rounds(), 1, "{left}");
    }
}

#[test]
fn a_page_comes_back_if_its_repair_is_waited_for_only_after_a_sweep() {
    for (switch, port) in [("spine1", "t2"), ("tor2", "h")] {
        for is_waited_for in [true, false] {
            let mut scene = Scene::new(Default::default());
            scene.world.submit(switch, vec![route(HOSTS[0], "discard".into())]);
            assert_eq!(scene.settle(), 1);
            scene.lead(switch, HOSTS[0], &[port]);
            scene.await_install(HOSTS[0]);
            scene.leader.uninstalled.changes[0].is_watched = false;
            assert_eq!(scene.pages_after_some_rounds(), 0);
            scene.leader.fail_over();
            scene.leader.uninstalled.changes[0].is_watched = is_waited_for;
            assert_eq!(scene.pages_after_some_rounds(), usize::from(is_waited_for));
            assert!(scene.leader.open_faults(&scene.world.ledger(), &[]).is_empty());
            scene.leader.uninstalled.changes.clear();
            assert_eq!(scene.settle(), 0);
        }
    }
}

#[test]
fn an_outage_pages_although_its_repair_was_gated_before_it_came_of_age() {
    for (switch, port) in [("spine1", "t2"), ("tor2", "h")] {
        for (is_swept, is_meant) in [(false, false), (true, false), (false, true), (true, true)] {
            let mut scene = Scene::new(Default::default());
            assert_eq!(scene.settle(), 0);
            let expected = is_meant.then(|| expect(Kind::BlackHole, HOSTS[0]));
            scene.world.submit_with(switch, vec![route(HOSTS[0], "discard".into())], expected);
            is_swept.then(|| scene.round());
            scene.lead(switch, HOSTS[0], &[port]);
            scene.await_install(HOSTS[0]);
            assert_eq!(scene.leader.paged.len(), 0);
            assert_eq!(scene.pages_after_some_rounds(), usize::from(!is_meant), "{is_swept}");
            scene.leader.uninstalled.changes.clear();
            assert_eq!(scene.settle(), 0);
        }
    }
}

#[test]
fn a_mended_mistake_does_not_page_for_the_pending_repair_of_an_expected_loss() {
    for (switch, port) in [("spine1", "t2"), ("tor2", "h")] {
        for (is_meant, has_another) in [(false, false), (true, false), (false, true), (true, true)]
        {
            let mut scene = Scene::new(Default::default());
            assert_eq!(scene.settle(), 0);
            let loss = vec![route(HOSTS[0], "discard".into())];
            scene.world.submit(switch, loss.clone());
            scene.round();
            if has_another {
                scene.lead("tor1", HOSTS[0], &["up1"]);
                scene.await_install(HOSTS[0]);
            }
            scene.lead(switch, HOSTS[0], &[port]);
            let expected = is_meant.then(|| expect(Kind::BlackHole, HOSTS[0]));
            scene.world.submit_with(switch, loss, expected);
            scene.lead(switch, HOSTS[0], &[port]);
            scene.await_install(HOSTS[0]);
            assert_eq!(scene.leader.paged.len(), 0);
            let is_paging = scene.pages_after_some_rounds() > 0;
            assert_eq!(is_paging, !is_meant, "{switch} {has_another}");
            scene.leader.uninstalled.changes.clear();
            assert_eq!(scene.settle(), 0);
        }
    }
}
