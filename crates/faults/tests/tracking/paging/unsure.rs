//! Past a sweep's bounds, an alert says that pages may be wrong.

use hopcheck_model::Kind;

use super::cases::Scene;
use super::fabric::{Fabric, LEAVES, RACKS, expect, tunnel, via};
use super::world::{port, route};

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

#[test]
fn so_do_more_witnesses_than_it_can_follow_while_a_fault_is_expected() {
    for is_expected in [false, true] {
        let mut scene = Fabric::new().scene();
        let null = |dst| vec![route(dst, "discard".into())];
        let own = is_expected.then(|| expect(Kind::BlackHole, RACKS[1]));
        scene.world.submit_with("spine1", null(RACKS[1]), own);
        for _ in 0..10_001 {
            scene.world.submit("spine2", null(RACKS[0]));
            scene.world.submit("spine2", vec![via(RACKS[0], &["d1"])]);
        }
        assert_eq!(scene.settle(), usize::from(!is_expected));
        match is_expected {
            true => assert_unchecked_for_a_while(&mut scene),
            false => assert!(!scene.leader.is_unchecked),
        }
    }
}
