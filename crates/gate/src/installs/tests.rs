use hopcheck_model::{Change, Family, Op, Position, Prefix, Seq, SwitchId, VrfId};

use super::change::Setback;
use super::overlaps::ChangeId;
use super::steps::StepKind;
use super::stored::Checkpoint;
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
        table.handle_elapsed(1_000_000 / RATE);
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
    table.handle_elapsed(INSTALL_WITHIN_US);
    let after = gate(&mut table, 4, 1..2);
    table.wait_for(after);
    let denied = Clearance::Denied(Setback::Untracked);
    let clear = Clearance::Clear;
    assert_eq!(table.ended_waits, [(before, clear), (during, denied), (after, clear)]);
}
