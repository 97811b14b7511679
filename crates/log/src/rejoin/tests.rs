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

/// As it is once its cluster file names the restored log.
fn told(report: Report) -> Report {
    Report { named: Some(RESTORED.id()), ..report }
}

fn step(me: NodeId, reports: &[(NodeId, Report)]) -> Step {
    let reports = reports.iter().cloned().collect();
    Heard { me, reports, listed: members(&[1, 2, 3]), given_up: BTreeSet::new(), raised: None }
        .next_step()
}

/// The step of node 1 of five. The reports are of the first few.
fn step_of_five(reports: &[Report], raised: Option<u64>) -> Step {
    let listed = members(&[1, 2, 3, 4, 5]);
    let of_five =
        |it: &Report| Report { members: it.members.as_ref().map(|_| listed.clone()), ..it.clone() };
    let reports = (1..).zip(reports.iter().map(of_five)).collect();
    let raised = raised.map(|term| LeastTerm { history: REAL, term });
    Heard { me: 1, reports, listed, given_up: BTreeSet::new(), raised }.next_step()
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
fn the_log_that_the_file_names_overrides_longer_logs() {
    let (joins, old) = (join_in(RESTORED, RESTORED_TERM, 5), || told(whole(3, 50)));
    assert_eq!(step(2, &[(1, told(chosen())), (2, old())]), Step::StartOver);
    for me in [1, 2] {
        let mut reports = vec![(1, told(chosen())), (2, told(empty()))];
        assert_eq!(step(me, &reports), Step::Wait(Obstacle::NotBegun(names("n3"))));
        // Any other log is as good as an empty disk.
        for third in [old(), whole(3, 50), of_second_founding()] {
            reports.push((3, third));
            assert_eq!(step(me, &reports), joins);
        }
    }
}

#[test]
fn a_chosen_disk_stands_only_for_a_minority_that_is_given_up_and_only_until_its_log_begins() {
    let step_without = |given_up: &[NodeId], me, first| {
        let reports = [(1, told(first)), (2, told(empty()))].into();
        let given_up = given_up.iter().copied().collect();
        Heard { me, reports, listed: members(&[1, 2, 3]), given_up, raised: None }.next_step()
    };
    let (joins, waits) =
        (join_in(RESTORED, RESTORED_TERM, 5), Step::Wait(Obstacle::NotBegun(names("n3"))));
    assert_eq!(step(1, &[(1, told(chosen()))]), Step::Wait(Obstacle::NotBegun(names("n2 n3"))));
    assert_eq!(step_without(&[3], 1, chosen()), joins);
    assert_eq!(step_without(&[2], 1, chosen()), waits);
    assert_eq!(step_without(&[2, 3], 1, chosen()), waits);
    let joined = Report { caught_up: true, ..chosen() };
    assert_eq!(step_without(&[], 2, joined.clone()), joins);
    for me in [1, 2] {
        let begun = Report { last: id(RESTORED_TERM + 1, 6), ..joined.clone() };
        assert_eq!(step_without(&[3], me, begun), silent("n3"));
    }
}

#[test]
fn once_it_has_begun_it_stands_for_peers_that_are_copying_it_but_not_for_lost_ones() {
    let begun = told(Report { last: id(RESTORED_TERM + 1, 6), ..chosen() });
    let with = |me, second| step(me, &[(1, begun.clone()), (2, told(second)), (3, told(empty()))]);
    let copying = Report { history: Some(RESTORED), vote: begun.vote, ..empty() };
    let damaged = Report { condition: Condition::Damaged, ..copying.clone() };
    let emptied_again = Report { vote: Some(Vote::new(RESTORED_TERM + 2, 3)), ..copying.clone() };
    for me in 1..=3 {
        assert_eq!(with(me, copying.clone()), join_in(RESTORED, RESTORED_TERM, 5));
        for lost in [empty(), damaged.clone(), emptied_again.clone()] {
            assert_eq!(with(me, lost), Step::Wait(Obstacle::Lost(names("n2 n3"))));
        }
    }
}

#[test]
fn a_node_whose_file_names_another_log_waits_even_with_no_holder_in_reach() {
    for own in [whole(3, 50), empty()] {
        for peer in [whole(3, 50), empty()] {
            let reports = [(1, told(own.clone())), (2, peer.clone()), (3, peer)];
            assert_eq!(step(1, &reports), Step::Wait(Obstacle::NoHolder(RESTORED.id())));
        }
    }
}

#[test]
fn an_old_copy_of_a_chosen_disk_must_hear_its_peers() {
    let lagging = Report { history: Some(RESTORED), ..whole(RESTORED_TERM, 6) };
    assert_eq!(step(1, &[(1, chosen()), (2, lagging)]), silent("n3"));
}

#[test]
fn a_restore_that_no_file_names_displaces_nothing() {
    let reports = [(1, chosen()), (2, whole(3, 49)), (3, whole(3, 50))];
    assert_eq!(step(2, &reports), join(3, 50));
    assert!(is_divided(step(1, &reports)));
    for me in [1, 2] {
        assert!(is_divided(step(me, &reports[..2])));
    }
}

#[test]
fn a_node_waits_for_the_file_that_a_holder_of_a_later_log_has() {
    let waits = Step::Wait(Obstacle::OldFile { peer: "n1".into(), later: RESTORED });
    let of_first_restore = Report { named: Some(REAL.id()), ..whole(3, 50) };
    for own in [whole(3, 50), of_first_restore, empty()] {
        assert_eq!(step(2, &[(1, told(chosen())), (2, own.clone()), (3, own)]), waits);
    }
    // One wrong file stops only its own node, and so does a node that is left from an earlier log.
    let with = |first, rest: Report| step(2, &[(1, first), (2, rest.clone()), (3, rest)]);
    assert_eq!(with(told(whole(3, 50)), whole(3, 50)), join(3, 50));
    assert_eq!(with(told(chosen()), of_second_founding()), join_in(SECOND, 9, 3));
}

#[test]
fn an_old_file_never_displaces_a_later_disk() {
    for began_us in [301, 900] {
        let held = History { began_us, ..RESTORED };
        let later = told(Report { history: Some(held), ..chosen() });
        let reports = [(1, later), (2, told(chosen())), (3, told(chosen()))];
        assert_eq!(
            step(1, &reports),
            Step::Wait(Obstacle::LaterDisk { named: RESTORED.id(), held })
        );
    }
}

#[test]
fn a_node_that_the_named_log_leaves_out_keeps_its_data() {
    let without = told(Report { members: Some(members(&[1, 4, 5])), ..chosen() });
    assert_eq!(step(2, &[(1, without), (2, told(whole(3, 50)))]), Step::Wait(Obstacle::GivenUp));
}

#[test]
fn so_does_one_whose_name_it_has_given_to_another() {
    let at = |address: &str| {
        Addresses([(2, Place { dialled: address.into(), own: Some(address.into()) })].into())
    };
    let restored = told(Report { addresses: at("new"), ..chosen() });
    let own = Report { addresses: at(""), ..whole(3, 50) };
    let with = |own| step(2, &[(1, restored.clone()), (2, own), (3, whole(3, 50))]);
    assert!(matches!(with(own.clone()), Step::Wait(Obstacle::OldFile { .. })));
    assert!(matches!(with(told(own)), Step::Wait(Obstacle::Disputed(_))));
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
    let heard =
        Heard { me: 1, reports, listed: members(&[1]), given_up: BTreeSet::new(), raised: None };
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

fn rolled_back() -> Report {
    Report { condition: Condition::RolledBack, ..whole(9, 7) }
}

#[test]
fn a_rolled_back_disk_counts_as_lost_to_current_ones_and_they_to_it() {
    let reports = [(1, whole(2, 20)), (2, whole(2, 20)), (3, rolled_back())];
    let promises = Promises { vote: Some(Vote::new(2, 1)), floor: id(2, 20) };
    assert_eq!(step(1, &reports), Step::Join(REAL, promises));
    assert_eq!(step(3, &reports), Step::Wait(Obstacle::RolledBack(vec!["n3".into()])));
}

#[test]
fn no_other_disk_joins_a_majority_of_rolled_back_ones() {
    for own in [whole(2, 20), empty()] {
        let step = step(1, &[(1, own), (2, rolled_back()), (3, rolled_back())]);
        assert_eq!(step, Step::Wait(Obstacle::RolledBack(vec!["n2".into(), "n3".into()])));
    }
}

#[test]
fn an_entry_is_committed_if_a_quorum_stores_it_beside_a_vote_for_its_leader() {
    let committed = |second| {
        let reports = [(1, whole(2, 9)), (2, second), (3, whole(3, 8))].into();
        let (listed, given_up) = (members(&[1, 2, 3]), BTreeSet::new());
        Heard { me: 1, reports, listed, given_up, raised: None }.committed()
    };
    assert_eq!(committed(whole(2, 8)), id(2, 8));
    assert_eq!(committed(whole(2, 12)), id(2, 9));
    // It may have had the entry from a later leader, or not have synced it.
    assert_eq!(committed(Report { vote: Some(Vote::new(4, 1)), ..whole(2, 9) }), None);
    assert_eq!(committed(Report { promised: id(2, 7), ..whole(2, 9) }), id(2, 7));
    assert_eq!(committed(Report { stored_term: 0, ..whole(2, 9) }), None);
    assert_eq!(committed(Report { is_forked: true, ..whole(2, 9) }), None);
}

#[test]
fn nor_can_five_do_without_a_full_disk_if_two_others_are_lost() {
    let full = Report { has_disk_trouble: true, ..whole(1, 6) };
    let raised = |report| Report { stored_term: 3, history: Some(REAL), ..report };
    let reports = [empty(), raised(empty()), full, raised(whole(1, 5)), raised(whole(1, 5))];
    assert_eq!(step_of_five(&reports, Some(3)), join(1, 6));
}

#[test]
fn a_drills_file_stops_no_node_of_the_real_log() {
    let drill =
        Report { history: Some(History { author: History::DRILL, ..RESTORED }), ..chosen() };
    let with = |own| step(2, &[(1, told(drill.clone())), (2, own), (3, whole(3, 50))]);
    assert_eq!(with(whole(3, 50)), join(3, 50));
    // Nor does an empty one join the drill.
    assert!(matches!(with(empty()), Step::Wait(_)));
}
