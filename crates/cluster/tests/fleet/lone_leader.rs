//! A leader whose log commits nothing may have been deposed, so it vouches for nothing.

use hopcheck_cluster::Output;
use hopcheck_cluster::message::{EditFile, GateMode, ToGateway, ToLeader};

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

#[test]
fn a_gateways_network_is_confirmed_only_by_an_entry() {
    let (mut world, _) = start(1, &THREE, Some(2));
    world.ticks(200);
    world.leader.handle_gateway(GATEWAY, ToLeader::ConfirmNetwork(1));
    let mut is_answered = Vec::new();
    for _ in 0..2 {
        world.leader.advance();
        let outputs = Vec::from_iter(std::iter::from_fn(|| world.leader.poll_output()));
        let is_answer = |it: &Output| matches!(it, Output::Gateway(_, ToGateway::Barrier { .. }));
        is_answered.push(outputs.iter().any(is_answer));
        let entries = outputs.iter().filter(|it| matches!(it, Output::Propose(_)));
        entries.for_each(|_| world.leader.handle_committed());
    }
    assert_eq!(is_answered, [false, true]);
}

#[test]
fn a_dry_run_is_refused_for_a_name_only_after_an_entry() {
    let (mut world, _) = start(1, &THREE, Some(2));
    let removed = world.change("s2", "", &[]);
    world.edit(None, &[r#"{"edits": [{"op": "remove_switch", "switch": "s2"}]}"#]);
    world.ticks(200);
    world.log_is_stalled = true;
    let changes = vec![((0, 0), removed.clone())];
    let (mode, attempt) = (GateMode::DryRun, Default::default());
    let dry_run = hopcheck_cluster::message::Gate { mode, atomic: false, attempt, changes };
    world.sent.push((removed, Vec::new()));
    world.leader.handle_gateway(GATEWAY, ToLeader::Gate(dry_run));
    let lines = vec![(1, r#"{"edits": [{"op": "remove_switch", "switch": "new"}]}"#.into())];
    let file = EditFile { mode: Some(mode), attempt: 1, lines, sender: None, intents: None };
    let edit = world.leader.edit(file);
    world.ticks(200);
    assert!(world.sent[0].1.is_empty() && edit.outcome().is_none());
    world.log_is_stalled = false;
    world.run_until("both are refused", |it| it.is_answered() && edit.outcome().is_some());
}
