use openraft::alias::LeaderIdOf;

use super::*;
use crate::addresses::{Addresses, Place};
use crate::raft::{GENERATION_SHIFT, Member, Types};

const REAL: History = History { generation: 0, began_us: 10, is_recovery: false, author: 1 };
const SECOND: History = History { generation: 0, began_us: 500, is_recovery: false, author: 1 };
const RESTORED: History = History { generation: 7, began_us: 300, is_recovery: false, author: 1 };
const RESTORED_TERM: u64 = 7 << GENERATION_SHIFT;

fn members(ids: &[NodeId]) -> Members {
    let member = |id: &NodeId| (*id, Member { name: format!("n{id}"), address: String::new() });
    Members { voters: vec![ids.iter().copied().collect()], nodes: ids.iter().map(member).collect() }
}

fn id(term: u64, index: u64) -> Option<LogId> {
    Some(LogId::new(LeaderIdOf::<Types> { term, node_id: 1 }, index))
}

fn whole(term: u64, index: u64) -> Report {
    Report {
        history: Some(REAL),
        vote: Some(Vote::new_committed(term, 1)),
        stored_term: term,
        last: id(term, index),
        promised: id(term, index),
        members: Some(members(&[1, 2, 3])),
        condition: Condition::Whole,
        ..Report::default()
    }
}

fn empty() -> Report {
    Report::default()
}

fn of_second_founding() -> Report {
    Report { history: Some(SECOND), ..whole(9, 3) }
}

fn chosen() -> Report {
    Report { history: Some(RESTORED), condition: Condition::Chosen, ..whole(RESTORED_TERM, 5) }
}

fn step(me: NodeId, reports: &[(NodeId, Report)]) -> Step {
    let reports = reports.iter().cloned().collect();
    Heard { me, reports, listed: members(&[1, 2, 3]), raised: None }.next_step()
}

/// The step of node 1 of five. The reports are of the first few.
fn step_of_five(reports: &[Report], raised: Option<u64>) -> Step {
    let listed = members(&[1, 2, 3, 4, 5]);
    let of_five =
        |it: &Report| Report { members: it.members.as_ref().map(|_| listed.clone()), ..it.clone() };
    let reports = (1..).zip(reports.iter().map(of_five)).collect();
    let raised = raised.map(|term| LeastTerm { history: REAL, term });
    Heard { me: 1, reports, listed, raised }.next_step()
}

fn join_in(history: History, term: u64, index: u64) -> Step {
    Step::Join(history, Promises { vote: Some(Vote::new(term, 1)), floor: id(term, index) })
}

fn join(term: u64, index: u64) -> Step {
    join_in(REAL, term, index)
}

const NOTHING: Promises = Promises { vote: None, floor: None };

fn names(names: &str) -> Vec<String> {
    names.split(' ').map(ToString::to_string).collect()
}

fn silent(list: &str) -> Step {
    Step::Wait(Obstacle::Silent(names(list)))
}

fn is_divided(step: Step) -> bool {
    matches!(step, Step::Wait(Obstacle::Divided(_)))
}

#[test]
fn a_lagging_peer_is_not_enough() {
    assert_eq!(step(2, &[(2, whole(1, 5)), (3, whole(1, 5))]), silent("n1"));
    assert_eq!(step(2, &[(1, whole(4, 55)), (2, whole(1, 5)), (3, whole(1, 5))]), join(4, 55));
}

#[test]
fn three_empty_disks_are_a_new_cluster_but_two_are_a_loss() {
    assert_eq!(step(1, &[(1, empty()), (2, empty()), (3, empty())]), Step::Found(None, NOTHING));
    let lost = Step::Wait(Obstacle::Lost(names("n2 n3")));
    assert_eq!(step(2, &[(1, whole(1, 5)), (2, empty()), (3, empty())]), lost);
    assert_eq!(step(2, &[(1, whole(1, 5)), (2, empty()), (3, whole(1, 4))]), join(1, 5));
}

#[test]
fn one_node_begins_a_history_and_the_others_adopt_it() {
    let waits = Step::Wait(Obstacle::Founder(names("n1")));
    assert_eq!(step(2, &[(1, empty()), (2, empty()), (3, empty())]), waits);
    let promises = Promises { vote: Some(Vote::new(1, 1)), floor: id(1, 0) };
    for me in [1, 3] {
        let found = step(me, &[(1, empty()), (2, whole(1, 0)), (3, empty())]);
        assert_eq!(found, Step::Found(Some(REAL), promises));
    }
    // This disk had yet to copy a log, which the other disks have since lost.
    let late = Report { history: Some(REAL), ..empty() };
    assert_eq!(step(1, &[(1, late), (2, empty()), (3, empty())]), Step::Found(None, NOTHING));
}

#[test]
fn of_five_nodes_one_may_be_silent_except_at_the_founding() {
    assert_eq!(step_of_five(&vec![whole(1, 5); 5], None), join(1, 5));
    assert_eq!(step_of_five(&vec![whole(3, 5); 4], Some(3)), join(3, 5));
    assert_eq!(step_of_five(&vec![whole(1, 5); 3], None), silent("n4 n5"));
    assert_eq!(step_of_five(&vec![empty(); 4], None), silent("n5"));
    assert_eq!(step_of_five(&vec![empty(); 5], None), Step::Found(None, NOTHING));
}

#[test]
fn with_one_silent_the_floor_is_taken_once_the_others_have_stored_a_term_beyond_its_reach() {
    let raise = Step::RaiseTerm(LeastTerm { history: REAL, term: 6 });
    // An old copy looks like any whole disk.
    for own in [empty(), whole(1, 5)] {
        let mut reports = [own, whole(4, 9), whole(1, 5), whole(1, 5)];
        assert_eq!(step_of_five(&reports, None), raise);
        reports[1..].fill(whole(6, 12));
        reports[3].stored_term = 1;
        assert_eq!(step_of_five(&reports, Some(6)), Step::Wait(Obstacle::OldTerm(names("n4 n5"))));
        reports[3].stored_term = 6;
        assert_eq!(step_of_five(&reports, Some(6)), join(6, 12));
    }
}

#[test]
fn a_leader_that_is_no_voter_is_treated_like_a_silent_one() {
    let follower = Report { vote: Some(Vote::new_committed(4, 9)), ..whole(4, 5) };
    let raise = Step::RaiseTerm(LeastTerm { history: REAL, term: 6 });
    assert_eq!(step(1, &[(1, empty()), (2, follower), (3, whole(1, 5))]), raise);
}

#[test]
fn two_empty_disks_and_a_silent_one_may_have_been_a_quorum() {
    assert_eq!(step_of_five(&[empty(), empty(), whole(3, 5), whole(3, 5)], Some(3)), silent("n5"));
}

#[test]
fn three_damaged_disks_are_not_a_new_cluster() {
    let damaged = |id| (id, Report { condition: Condition::Damaged, ..empty() });
    let lost = Step::Wait(Obstacle::Lost(names("n1 n2 n3")));
    assert_eq!(step(1, &[damaged(1), damaged(2), damaged(3)]), lost);
}

#[test]
fn entries_of_no_known_history_are_set_aside_only_for_a_log_that_can_be_joined() {
    let unknown = Report { last: id(1, 90), ..empty() };
    let with = |peer: Report| step(1, &[(1, unknown.clone()), (2, peer), (3, whole(1, 5))]);
    assert_eq!(with(whole(1, 5)), Step::StartOver);
    assert_eq!(with(empty()), Step::Wait(Obstacle::Lost(names("n1 n2"))));
}

#[test]
fn members_that_the_disk_has_not_heard_of_are_asked_too() {
    let moved = Report { members: Some(members(&[2, 3, 4])), ..whole(2, 9) };
    assert_eq!(step(2, &[(1, whole(1, 5)), (2, whole(1, 5)), (3, moved)]), silent("n4"));
}

#[test]
fn an_entry_that_only_a_learner_has_is_not_waited_for() {
    let joining = Members { nodes: members(&[1, 2, 3, 4]).nodes, ..members(&[1, 2, 3]) };
    let mut reports = [1, 2, 3, 4].map(|id| (id, whole(1, 5)));
    reports[3].1 = Report { members: Some(joining), ..whole(1, 6) };
    assert_eq!(step(2, &reports), join(1, 5));
    reports[3].1.members = Some(members(&[1, 2, 3, 4]));
    assert_eq!(step(2, &reports), join(1, 6));
}

#[test]
fn a_disk_of_another_founding_counts_as_lost_and_is_never_given_up() {
    let mut reports = [(1, whole(1, 50)), (2, of_second_founding()), (3, of_second_founding())];
    assert!(is_divided(step(1, &reports)));
    assert_eq!(step(2, &reports), join_in(SECOND, 9, 3));
    reports[1].1 = empty();
    assert!((1..=3).all(|me| is_divided(step(me, &reports))));
    reports[1].1 = whole(1, 49);
    assert_eq!(step(2, &reports), join(1, 50));
    assert!(is_divided(step(3, &reports)));
}

#[test]
fn a_chosen_node_overrides_longer_logs_and_silence() {
    let joins = join_in(RESTORED, RESTORED_TERM, 5);
    assert_eq!(step(2, &[(1, chosen()), (2, whole(3, 50)), (3, empty())]), Step::StartOver);
    let recovered = Report { history: Some(History { is_recovery: true, ..RESTORED }), ..chosen() };
    assert_eq!(step(2, &[(1, recovered), (2, whole(3, 50))]), Step::StartOver);
    for me in [1, 2] {
        assert_eq!(step(me, &[(1, chosen()), (2, empty())]), joins);
        assert!(is_divided(step(me, &[(1, chosen()), (2, empty()), (3, whole(3, 50))])));
    }
    assert_eq!(step(1, &[(1, chosen())]), silent("n2 n3"));
}

#[test]
fn an_empty_disk_does_not_join_a_history_that_its_holders_are_about_to_give_up() {
    let reports = [empty(), chosen(), whole(3, 50), whole(3, 50), whole(3, 50)];
    assert!(is_divided(step_of_five(&reports, None)));
}

#[test]
fn an_old_copy_of_a_chosen_disk_must_hear_its_peers() {
    let lagging = Report { history: Some(RESTORED), ..whole(RESTORED_TERM, 6) };
    assert_eq!(step(1, &[(1, chosen()), (2, lagging)]), silent("n3"));
}

#[test]
fn a_restore_replaces_nothing_that_is_newer_than_it_or_at_other_addresses() {
    let changed = Report { changed_at_us: RESTORED.began_us, ..whole(3, 50) };
    let mut drill = chosen();
    drill.members.iter_mut().for_each(|it| it.nodes.get_mut(&2).unwrap().address = "spare".into());
    let torn = Report { vote: None, ..chosen() };
    for (restored, other) in [(chosen(), changed), (drill, whole(3, 50)), (torn, whole(3, 50))] {
        let reports = [(1, restored), (2, whole(3, 49)), (3, other)];
        assert_eq!(step(2, &reports), join(3, 50));
        assert!(is_divided(step(1, &reports)));
    }
    let reports = [(1, chosen()), (2, of_second_founding()), (3, of_second_founding())];
    assert_eq!(step(2, &reports), join_in(SECOND, 9, 3));
}

#[test]
fn nodes_that_a_peer_has_given_up_wait_unless_that_was_a_drill_or_they_have_gone_on() {
    let without = || Report { members: Some(members(&[1, 4, 5])), ..chosen() };
    let with = |first, third| step(2, &[(1, first), (2, whole(3, 50)), (3, third)]);
    assert_eq!(with(without(), whole(3, 50)), Step::Wait(Obstacle::GivenUp(names("n1"))));
    let changed = Report { changed_at_us: RESTORED.began_us, ..whole(3, 50) };
    assert_eq!(with(without(), changed), join(3, 50));
    let mut drill = without();
    drill.members.iter_mut().for_each(|it| it.nodes.get_mut(&1).unwrap().address = "spare".into());
    assert_eq!(with(drill, whole(3, 50)), join(3, 50));
}

#[test]
fn a_node_whose_name_a_restore_has_given_to_another_is_given_up() {
    let at = |address: &str| {
        Addresses([(2, Place { dialled: address.into(), own: Some(address.into()) })].into())
    };
    let with = |logged: &str, dialled| {
        let mut restored = Report { addresses: at(dialled), ..chosen() };
        restored.members.as_mut().unwrap().nodes.get_mut(&2).unwrap().address = logged.into();
        let own = Report { addresses: at(""), ..whole(3, 50) };
        step(2, &[(1, restored), (2, own), (3, whole(3, 50))])
    };
    assert_eq!(with("new", "new"), Step::Wait(Obstacle::GivenUp(names("n1"))));
    assert_eq!(with("spare", ""), join(3, 50));
    assert!(matches!(with("", "new"), Step::Wait(Obstacle::Disputed(_))));
}

#[test]
fn of_two_restores_in_one_second_the_later_wins() {
    let later = Report { history: Some(History { began_us: 301, ..RESTORED }), ..chosen() };
    let reports = [(1, chosen()), (2, later)];
    assert_eq!(step(1, &reports), Step::StartOver);
    assert!(is_divided(step(2, &reports)));
}

#[test]
fn a_restore_replaces_nothing_while_a_later_change_may_be_on_a_silent_disk() {
    for me in [1, 2] {
        assert!(is_divided(step(me, &[(1, chosen()), (2, whole(3, 50))])));
    }
    let of_second = Report { history: Some(History { author: 2, ..RESTORED }), ..chosen() };
    let reports = [whole(3, 50), of_second, whole(3, 50), whole(3, 50)];
    assert!(is_divided(step_of_five(&reports[..3], None)));
    assert_eq!(step_of_five(&reports, None), Step::StartOver);
}

#[test]
fn a_majority_is_enough_for_a_restore_in_place_until_it_has_run() {
    let in_place = Report { is_restored_in_place: true, ..chosen() };
    assert_eq!(step(2, &[(1, in_place.clone()), (2, whole(3, 50))]), Step::StartOver);
    let of_second = Report { history: Some(History { author: 2, ..RESTORED }), ..in_place.clone() };
    assert_eq!(step_of_five(&[whole(3, 50), of_second, whole(3, 50)], None), Step::StartOver);
    let changed = Report { changed_at_us: RESTORED.began_us, ..whole(3, 50) };
    assert!(is_divided(step(2, &[(1, in_place.clone()), (2, changed)])));
    // It has had a quorum, and not with this node: that was a drill's.
    let has_run = Report { condition: Condition::Whole, ..in_place };
    assert!(is_divided(step(2, &[(1, has_run), (2, whole(3, 50))])));
}

#[test]
fn every_holder_of_a_restore_may_have_taken_the_place_of_a_later_change() {
    let follower = Report { condition: Condition::Whole, ..chosen() };
    assert!(is_divided(step(3, &[(2, follower.clone()), (3, whole(3, 50))])));
    let mut reports = [whole(3, 50), follower.clone(), follower.clone(), whole(3, 50)];
    assert!(is_divided(step_of_five(&reports, None)));
    reports[3] = follower;
    assert_eq!(step_of_five(&reports, None), Step::StartOver);
}

#[test]
fn a_peer_that_has_a_member_at_another_address_counts_as_silent() {
    let with = |id, address: &str| Report {
        addresses: Addresses([(id, Place { dialled: address.into(), own: None })].into()),
        ..whole(3, 5)
    };
    let is_disputed = |step| matches!(step, Step::Wait(Obstacle::Disputed(_)));
    let (old, new) = (|| with(3, "old"), || with(3, "new"));
    for me in [1, 3] {
        assert!(is_disputed(step(me, &[(1, new()), (2, old()), (3, new())])));
        assert_eq!(step(me, &[(1, new()), (2, new()), (3, new())]), join(3, 5));
    }
    assert!(is_disputed(step_of_five(&[new(), new(), new(), old(), old()], Some(3))));
    assert_eq!(step_of_five(&[new(), new(), new(), new(), old()], Some(3)), join(3, 5));
    // A node that is only in the files is in no quorum.
    assert_eq!(step(1, &[(1, with(4, "new")), (2, with(4, "old")), (3, old())]), join(3, 5));
}

#[test]
fn a_sole_voter_first_hears_the_other_nodes_of_its_cluster_file() {
    let alone = |report| Report { members: Some(members(&[1])), ..report };
    let waits = Step::Wait(Obstacle::MayHaveGrown(names("n2 n3")));
    assert_eq!(step(1, &[(1, alone(whole(1, 5)))]), waits);
    assert_eq!(step(1, &[(1, alone(whole(1, 5))), (2, empty()), (3, empty())]), join(1, 5));
    assert_eq!(step(1, &[(1, alone(whole(1, 5))), (2, whole(2, 9)), (3, whole(2, 9))]), join(2, 9));
    assert!(is_divided(step(1, &[(1, alone(chosen())), (2, whole(2, 9)), (3, whole(2, 9))])));
    let reports = [(1, alone(whole(1, 5)))].into();
    let heard = Heard { me: 1, reports, listed: members(&[1]), raised: None };
    assert_eq!(heard.next_step(), join(1, 5));
}

#[test]
fn five_nodes_do_without_an_entry_that_only_a_full_disk_has_but_three_cannot() {
    let full = Report { has_disk_trouble: true, ..whole(1, 6) };
    assert_eq!(step(1, &[(1, whole(1, 5)), (2, whole(1, 5)), (3, full.clone())]), join(1, 6));
    let mut reports = [whole(1, 5), whole(1, 5), whole(1, 5), whole(1, 5), full];
    assert_eq!(step_of_five(&reports, None), Step::RaiseTerm(LeastTerm { history: REAL, term: 3 }));
    reports[1..4].iter_mut().for_each(|report| report.stored_term = 3);
    assert_eq!(step_of_five(&reports, Some(3)), join(1, 5));
}
