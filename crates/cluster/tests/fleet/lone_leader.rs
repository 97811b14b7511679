//! A leader whose log commits nothing may have been deposed, so it vouches for nothing.

use hopcheck_cluster::Output;
use hopcheck_cluster::message::{ToGateway, ToLeader};

use crate::lines::out_of;
use crate::world::GATEWAY;
use crate::{THREE, start};

#[test]
fn a_retry_under_a_key_waits_for_the_log() {
    let (mut world, _) = start(1, &THREE, Some(2));
    let change = world.change("s0", "", &[&out_of("11.0.0.0/24", "host")]);
    let first = world.submit_under(1, 1, change.clone());
    assert_eq!(world.fate(first), Ok(1));
    world.log_is_stalled = true;
    let retry = world.submit_under(1, 1, change);
    world.ticks(200);
    assert!(world.sent[retry].1.is_empty());
    world.log_is_stalled = false;
    assert_eq!(world.fate(retry), Ok(1));
}

#[test]
fn a_switchs_first_progress_is_confirmed_only_once_it_is_durably_a_source() {
    let (mut world, _) = start(1, &THREE, Some(2));
    world.ticks(200);
    world.report_progress(0, world.leader.now_us());
    world.leader.handle_gateway(GATEWAY, ToLeader::Barrier(1));
    world.leader.advance();
    let outputs = Vec::from_iter(std::iter::from_fn(|| world.leader.poll_output()));
    assert!(outputs.iter().any(|it| matches!(it, Output::Propose(_))));
    assert!(!outputs.iter().any(|it| matches!(it, Output::Gateway(_, ToGateway::Barrier { .. }))));
}
