//! A change that the record has and its switch lacks neither ends a page nor begins one.

use hopcheck_cluster::UninstalledChange;
use hopcheck_model::{Footprint, VrfId};

use super::cases::{HOSTS, Scene};
use super::world::{route, unroute};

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
