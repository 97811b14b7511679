use hopcheck_model::{Change, Family, Op, Position, Prefix, Seq, Step, SwitchId, VrfId};

use super::change::Setback;
use super::overlaps::ChangeId;
use super::state::{Before, Stage, State};
use super::steps::StepKind;
use super::stored::{Checkpoint, take_new_states};
use super::table::{Clearance, INSTALL_WITHIN_US, InstallTable, MOST_OPS};

fn withdrawal(at: u64, hosts: std::ops::Range<u64>) -> Change {
    let host = |it: u64| Prefix::host(Family::V4, u128::from(it.wrapping_mul(0x9e37_79b9)) << 96);
    let ops = hosts.map(|it| Op::DeleteRoute { vrf: VrfId(0), dst: host(it) }).collect();
    Change::new(SwitchId(at as u32 % 6000), Seq(at), ops)
}

fn gate(table: &mut InstallTable, at: u64, hosts: std::ops::Range<u64>) -> ChangeId {
    table.handle_step(Position(at), &withdrawal(at, hosts).into(), None, StepKind::Gated);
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
            take_new_states(&mut table).iter().flat_map(|it| &it.1).map(|it| it.len()).sum();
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
    assert!(table.get(id).1.state.stage == Stage::Overwritten);
}

#[test]
fn the_states_that_0_8_0_stored_are_read_and_then_replaced() {
    use hopcheck_model::Footprint;
    let name = |at: u64| (SwitchId(at as u32), Seq(at), Footprint::Everything);
    // `is_awaited`, `was_clear`, `is_overwritten`, `is_rollback` and `follows_a_rollback`.
    let facts =
        [[1, 1, 0, 0, 0], [1, 0, 0, 0, 0], [0, 0, 0, 1, 0], [0, 0, 0, 1, 1], [1, 1, 1, 0, 0]];
    let facts =
        (1..).zip(facts).map(|(at, it): (u64, [u8; 5])| (at, 0, it, (at == 5).then(|| name(at))));
    let (names, none) = (Vec::from_iter((1..5).map(name)), Vec::<usize>::new());
    let page = (Vec::from_iter(facts), (names, none), vec![2_usize]);
    for was_0_7_0_last in [false, true] {
        let mut table = InstallTable::default();
        let ids = [1, 2, 3, 4, 5].map(|at| gate(&mut table, at, 0..1));
        let (checkpoint, mut logged) = Checkpoint::take(&mut table, Position(9));
        logged.push(crate::blobs::write("gate.install-facts.0.0", &page));
        logged.extend(
            (!was_0_7_0_last).then(|| crate::blobs::write("gate.installs", &(checkpoint, true))),
        );
        let anew = Checkpoint::take(&mut inherited(logged.clone()), Position(9)).1;
        assert!(anew.contains(&("gate.install-facts.0.0".into(), None)));
        let table = inherited(anew);
        let states = ids.map(|id| table.get(id).1.state);
        let state = |stage, before, is_rollback, needs_evidence| State {
            stage,
            before,
            is_rollback,
            needs_evidence,
        };
        let (held_back, before) = match was_0_7_0_last {
            true => (Stage::Recorded, Before::Unknown),
            false => (Stage::HeldBack, Before::AsRecorded),
        };
        let due = [
            state(Stage::Clear, Before::AsRecorded, false, true),
            state(held_back, before, false, true),
            state(Stage::Recorded, before, true, false),
            state(Stage::Recorded, Before::Unknown, true, true),
            state(Stage::Overwritten, Before::AsRecorded, false, true),
        ];
        assert_eq!((states, table.overdue.len()), (due, 1));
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

/// Each report overwrites a pending change, which all the later ones on its prefix have counted on.
#[test]
fn a_plain_wave_after_a_gated_one_denies_each_change_once() {
    const COUNT: u64 = 300_000;
    let mut table = InstallTable::default();
    let gated = Vec::from_iter((1..=COUNT).map(|at| gate(&mut table, at, at % 7..at % 7 + 1)));
    for at in 1..=COUNT {
        let report = Change { seq: Seq(COUNT + at), ..withdrawal(at, at % 7..at % 7 + 1) };
        table.handle_step(Position(COUNT + at), &report.into(), None, StepKind::Report);
    }
    assert!(gated.iter().all(|&id| table.get(id).1.setback.is_some()));
    let later = gate(&mut table, 2 * COUNT + 1, 7..8);
    table.wait_for(later);
    assert_eq!(table.ended_waits, [(later, Clearance::Clear)]);
}
