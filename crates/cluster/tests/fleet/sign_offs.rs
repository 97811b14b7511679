//! What a new leader knows of the switches that have signed off.

use hopcheck_cluster::message::ToLeader;
use hopcheck_model::{Seq, SwitchId};
use hopcheck_order::Progress;

use crate::start;
use crate::world::{GATEWAY, World};

/// How many sources there are once this report has been acted on.
fn report(world: &mut World, time_us: u64, sign_off: bool) -> u64 {
    let progress = Progress { sign_off, ..Progress::new(SwitchId(0), time_us, Seq(0)) };
    world.leader.handle_gateway(GATEWAY, ToLeader::Progress(vec![progress]));
    (0..20).for_each(|_| world.tick());
    world.leader.status().sources
}

#[test]
fn a_report_that_a_sign_off_overtook_is_dropped_by_the_next_leader_too() {
    let (mut world, _) = start(1, &[("v1", "a"), ("v2", "b")], Some(1));
    assert_eq!(report(&mut world, 100, false), 1);
    assert_eq!(report(&mut world, 300, true), 0);
    world.replace_leader();
    assert_eq!(report(&mut world, 200, false), 0);
    assert_eq!(report(&mut world, 400, false), 1);
}
