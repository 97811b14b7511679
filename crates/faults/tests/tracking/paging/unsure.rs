//! Past a sweep's bounds, an alert says that pages may be wrong.

use super::cases::Scene;
use super::fabric::{Fabric, LEAVES, tunnel};
use super::world::port;

fn assert_unchecked_for_a_while(scene: &mut Scene) {
    assert!(scene.leader.is_unchecked);
    scene.leader.fail_over();
    scene.now_ms += 10 * 60_000;
    scene.settle();
    assert!(scene.leader.is_unchecked);
    scene.now_ms += 5 * 60_000;
    scene.settle();
    assert!(!scene.leader.is_unchecked);
}

#[test]
fn steps_that_lose_more_than_a_sweep_can_replay_raise_a_warning() {
    let tunnels = (0..250).map(|it| tunnel(&format!("172.16.{it}.0/24")));
    let fabric = tunnels.fold(Fabric::new(), |fabric, op| fabric.and(LEAVES[1], op));
    for (flaps, is_too_much) in [(2, false), (150, true)] {
        let mut scene = fabric.scene();
        for is_up in [false, true].repeat(flaps).into_iter().chain([false]) {
            scene.world.submit("leaf1", port("h1", is_up));
        }
        assert_ne!(scene.settle(), 0);
        match is_too_much {
            true => assert_unchecked_for_a_while(&mut scene),
            false => assert!(!scene.leader.is_unchecked),
        }
    }
}
