use hopcheck_model::{Change, Family, Op, Position, Prefix, Seq, Step, SwitchId, VrfId};

use super::change::Setback;
use super::overlaps::ChangeId;
use super::steps::StepKind;
use super::stored::{Checkpoint, take_new_facts};
use super::table::{Clearance, INSTALL_WITHIN_US, InstallTable, MOST_OPS};

fn gate(table: &mut InstallTable, at: u64, hosts: std::ops::Range<u64>) -> ChangeId {
    let host = |it: u64| Prefix::host(Family::V4, u128::from(it.wrapping_mul(0x9e37_79b9)) << 96);
    let ops = hosts.map(|it| Op::DeleteRoute { vrf: VrfId(0), dst: host(it) }).collect();
    let change = Change::new(SwitchId(at as u32 % 6000), Seq(at), ops);
    table.handle_step(Position(at), &change.into(), None, StepKind::Gated);
    ChangeId::first_at(Position(at))
}

#[test]
fn a_wave_that_nobody_confirms_keeps_thirty_seconds_of_changes_and_logs_little() {
    const RATE: u64 = 20_000;
    let (mut table, mut logged) = (InstallTable::default(), 0);
    for at in 1..=35 * RATE {
        table.handle_elapsed(1_000_000 / RATE, |_| false);
        gate(&mut table, at, at..at + 1);
        if at % (RATE / 5) == 0 {
            let (_, blobs) = Checkpoint::take(&mut table, Position(at));
            logged += blobs.into_iter().filter_map(|(_, it)| Some(it?.len() as u64)).sum::<u64>();
        }
    }
    assert_eq!(table.changes.range(ChangeId::MIN..ChangeId::MAX).count() as u64, 30 * RATE);
    assert!(logged < 8 * 35 * RATE, "{logged} bytes");
}

#[test]
fn nothing_is_clear_while_a_change_that_had_no_room_may_be_pending() {
    let mut table = InstallTable::default();
    let before = gate(&mut table, 1, 0..1);
    gate(&mut table, 2, 0..MOST_OPS as u64);
    let during = gate(&mut table, 3, 1..2);
    [before, during].into_iter().for_each(|it| table.wait_for(it));
    table.confirm(during);
    table.handle_elapsed(INSTALL_WITHIN_US, |_| false);
    let after = gate(&mut table, 4, 1..2);
    table.wait_for(after);
    let denied = Clearance::Denied(Setback::Untracked);
    let clear = Clearance::Clear;
    assert_eq!(table.ended_waits, [(before, clear), (during, denied), (after, clear)]);
}

#[test]
fn a_wait_logs_little_beside_a_large_step_or_a_large_overdue_change() {
    let mut table = InstallTable::default();
    let large = gate(&mut table, 1, 0..10_000);
    table.wait_for(large);
    table.handle_elapsed(INSTALL_WITHIN_US, |_| false);
    let changes = (1..=5000).map(|seq| Change::new(SwitchId(9), Seq(seq), Vec::new())).collect();
    table.handle_step(Position(2), &Step { changes, ..Step::default() }, None, StepKind::Gated);
    for index in 0..5000 {
        table.wait_for(ChangeId { position: Position(2), index });
        let logged: usize =
            take_new_facts(&mut table).iter().flat_map(|it| &it.1).map(|it| it.len()).sum();
        assert!((1..2000).contains(&logged), "{logged} bytes");
    }
}

#[test]
fn an_overdue_change_outlasts_its_step_but_not_its_place_in_the_pages() {
    let mut table = InstallTable::default();
    let id = gate(&mut table, 1, 0..1);
    table.wait_for(id);
    table.handle_elapsed(INSTALL_WITHIN_US, |_| false);
    let logged = Checkpoint::take(&mut table, Position(9)).1.into_iter();
    let mut blobs = crate::Blobs::from_iter(logged.filter_map(|(name, it)| Some((name, it?))));
    for overdue in [1, 0] {
        let memory = crate::Memory::new(&blobs, Position(9), 0);
        let inherited = super::InheritedInstalls::read(&blobs, &memory, Position(9)).unwrap();
        assert_eq!(
            inherited.rebuild(|_, _| Err("no step is retained")).unwrap().overdue.len(),
            overdue
        );
        // That is all that a leader of 0.7.0 does for a confirmation.
        blobs.remove("gate.installs.0");
    }
}

#[test]
fn a_change_that_is_waited_for_outlasts_its_step_too() {
    let mut table = InstallTable::default();
    let id = gate(&mut table, 1, 0..1);
    table.wait_for(id);
    let mut table = inherited(Checkpoint::take(&mut table, Position(9)).1);
    assert!(table.overdue.is_empty());
    table.handle_elapsed(INSTALL_WITHIN_US, |_| false);
    assert_eq!((table.overdue.len(), table.id_of(SwitchId(1), Seq(1))), (1, Some(id)));
}

#[test]
fn a_change_whose_step_is_gone_is_taken_to_be_overwritten_by_a_report_that_overlaps_it() {
    let mut table = InstallTable::default();
    let id = gate(&mut table, 1, 0..1);
    table.wait_for(id);
    let mut table = inherited(Checkpoint::take(&mut table, Position(9)).1);
    let dst = Prefix::host(Family::V4, 0);
    let report = Change::new(SwitchId(1), Seq(2), vec![Op::DeleteRoute { vrf: VrfId(0), dst }]);
    table.handle_step(Position(10), &report.into(), None, StepKind::Report);
    assert!(table.get(id).1.facts.may_land_unrecorded());
}

#[test]
fn a_leader_of_0_7_0_may_have_cleared_a_change_that_was_held_back() {
    for was_old in [false, true] {
        let mut table = InstallTable::default();
        let [_, id] = [1, 2].map(|at| gate(&mut table, at, 0..1));
        table.wait_for(id);
        let (checkpoint, mut logged) = Checkpoint::take(&mut table, Position(9));
        logged.extend(was_old.then(|| crate::blobs::write("gate.installs", &checkpoint)));
        logged.extend(Checkpoint::take(&mut inherited(logged.clone()), Position(9)).1);
        assert_eq!(inherited(logged).get(id).1.facts.was_held_back(), !was_old);
    }
}

/// By a leader that has none of the steps.
fn inherited(logged: Vec<crate::Blob>) -> InstallTable {
    let blobs =
        crate::Blobs::from_iter(logged.into_iter().filter_map(|(name, it)| Some((name, it?))));
    let memory = crate::Memory::new(&blobs, Position(9), 0);
    let inherited = super::InheritedInstalls::read(&blobs, &memory, Position(9)).unwrap();
    inherited.rebuild(|_, _| Ok::<_, ()>(false)).unwrap()
}
