//! What becomes of gated values.

use hopcheck_model::{Action, Claim, Origin, Premise};

use super::*;

fn null(number: u32) -> Op {
    route(number, Some(Action::Discard))
}

fn denies(scene: &Scene) -> Vec<String> {
    let filters = scene.record().filters.into_values();
    let acting = filters.filter(|it| it.ports.as_ref().is_none_or(|ports| !ports.is_empty()));
    acting.map(|it| it.id.to_string()).collect()
}

fn is_used(scene: &Scene, id: &str) -> bool {
    scene.record().premises.by_id().contains_key(id)
}

#[test]
fn an_install_confirms_its_key_and_takes_no_seq() {
    let mut scene = Scene::new();
    let seq = scene.gate(&[added(1), port(false)]);
    scene.write(added(1));
    assert!(scene.settle().is_empty() && scene.reporter.installed() < seq);
    scene.write(port(false));
    assert!(scene.settle().is_empty() && scene.reporter.installed() == seq);
    assert!(scene.wait().is_empty());
}

#[test]
fn a_value_that_the_router_has_already_is_never_pending() {
    let mut scene = Scene::new();
    let seq = scene.gate(&[added(0), deleted(1), port(true)]);
    assert!(scene.settle().is_empty() && scene.reporter.installed() == seq);
}

/// The cluster holds it for as long as its sender may be installing it.
#[test]
fn but_the_agent_confirms_no_change_that_has_one() {
    for (restarts, rest) in [(false, &[][..]), (true, &[]), (false, &[added(1)])] {
        let mut scene = Scene::new();
        let seq = scene.gate(&[&[added(0)], rest].concat());
        rest.iter().for_each(|it| scene.write(it.clone()));
        restarts.then(|| scene.restart());
        assert!(scene.settle().is_empty() && scene.wait().is_empty());
        assert!(
            scene.reporter.installed() >= seq && scene.reporter.poll_confirmations().is_empty()
        );
    }
}

#[test]
fn nor_one_whose_port_only_loses_its_carrier() {
    for has_lost_carrier in [false, true] {
        let mut scene = Scene::new();
        let seq = scene.gate(&[port(false)]);
        let (time_us, ops) = (scene.now_us + 1, vec![port(false)]);
        scene.reporter.handle_observed(Observed {
            time_us,
            ops,
            has_lost_carrier,
            ..Observed::default()
        });
        assert!(scene.settle().is_empty());
        let confirmed = Vec::from_iter((!has_lost_carrier).then_some(seq));
        assert_eq!(scene.reporter.poll_confirmations(), confirmed);
    }
}

#[test]
fn an_install_keeps_its_date_however_late_the_cluster_hears_of_it() {
    let mut scene = Scene::new();
    let seq = scene.gate(&[added(1)]);
    scene.settle();
    scene.write(added(1));
    let installed_us = scene.now_us;
    (2..9).for_each(|it| scene.write(added(it)));
    scene.wait();
    assert!(scene.reporter.installed() > seq);
    assert_eq!(scene.reporter.installed_us(), installed_us);
}

/// The agent reads the inverse before it takes in what the router did.
fn undone_unseen(is_pending: bool) -> (Scene, Seq) {
    let mut scene = Scene::new();
    scene.gate(&[null(0)]);
    scene.settle();
    let inverse = scene.undo(&[added(0)]);
    scene.rollbacks.extend(is_pending.then_some(inverse));
    scene.reporter.handle_last_seq(inverse);
    assert!(scene.sent().is_empty() && scene.reporter.installed() < inverse);
    (scene, inverse)
}

#[test]
fn an_inverse_awaits_its_install_although_it_is_read_before_that_of_its_change_is_seen() {
    let (mut scene, inverse) = undone_unseen(true);
    scene.write(null(0));
    assert!(scene.settle().is_empty() && scene.reporter.installed() < inverse);
    scene.write(added(0));
    assert!(scene.settle().is_empty() && scene.reporter.installed() == inverse);
}

#[test]
fn but_that_install_is_reported_if_the_cluster_awaits_no_inverse_or_if_it_comes_later() {
    for is_later in [false, true] {
        let (mut scene, inverse) = undone_unseen(is_later);
        if is_later {
            scene.observe(Vec::new(), false);
            scene.observe(Vec::new(), false);
            assert!(scene.settle().is_empty() && scene.wait().is_empty());
            assert_eq!(scene.reporter.installed(), inverse);
        }
        scene.write(null(0));
        assert_eq!(scene.settle(), [[null(0)]]);
    }
}

/// Inverses of route 0. The last brings back what the router has, and the first is being installed.
fn rolling_back(values: &[Op]) -> (Scene, Vec<Seq>) {
    let mut scene = Scene::new();
    for value in values {
        let seq = scene.undo(std::slice::from_ref(value));
        scene.rollbacks.push(seq);
        scene.awaited.extend((scene.awaited.is_empty()).then_some(seq));
        assert!(scene.settle().is_empty());
    }
    let seqs = scene.rollbacks.clone();
    (scene, seqs)
}

#[test]
fn an_inverse_that_is_being_installed_is_not_confirmed_because_a_later_one_replaces_it() {
    for values in [&[null(0), added(0)][..], &[null(0), deleted(0), added(0)]] {
        let (mut scene, seqs) = rolling_back(values);
        scene.awaited.clone_from(&seqs);
        for (value, seq) in values.iter().zip(seqs) {
            assert!(scene.wait().is_empty() && scene.reporter.installed() < seq);
            scene.write(value.clone());
            assert!(scene.settle().is_empty());
            assert_eq!(scene.reporter.installed(), seq);
        }
    }
}

#[test]
fn nor_is_the_later_one_until_the_router_is_known_up_to_the_end_of_the_first() {
    for lands in [false, true] {
        let (mut scene, seqs) = rolling_back(&[null(0), added(0)]);
        scene.awaited.clear();
        scene.reporter.handle_reading_due();
        assert!(scene.sent().is_empty() && scene.reporter.installed() < seqs[0]);
        lands.then(|| scene.write(null(0)));
        scene.awaited.extend(lands.then_some(seqs[1]));
        assert!(scene.wait().is_empty() && scene.wait().is_empty());
        assert_eq!(scene.reporter.installed(), seqs[usize::from(!lands)]);
    }
}

#[test]
fn nor_does_a_new_agent_confirm_the_first() {
    let (mut scene, seqs) = rolling_back(&[null(0), added(0)]);
    scene.restart();
    assert!(scene.wait().is_empty() && scene.reporter.installed() < seqs[0]);
    scene.awaited.clear();
    scene.wait();
    assert_eq!(scene.reporter.installed(), scene.last_seq());
}

#[test]
fn an_install_that_is_read_late_takes_no_seq_unless_its_pieces_are_for_the_same_packets() {
    for (rest, reports) in [(&[][..], 0), (&[added(2)], 0), (&[port(false)], 2)] {
        let mut scene = Scene::new();
        let ops = [&[added(1)], rest].concat();
        let (seq, since_us) = (scene.gate(&ops), scene.now_us);
        scene.now_us += 300_000;
        let observed = Observed { time_us: scene.now_us, ops, ..Observed::default() };
        scene.reporter.handle_undated(since_us, observed);
        let read_us = scene.now_us;
        assert_eq!(scene.settle().len(), reports);
        // It may have been installed just now, so the cluster mustn't date it earlier.
        assert!(scene.reporter.installed_us() >= read_us);
        assert!(scene.wait().is_empty() && scene.reporter.installed() >= seq);
    }
}

#[test]
fn no_value_outlasts_a_restore_although_its_seq_is_used_again() {
    let mut scene = Scene::new();
    scene.gate(&[added(1)]);
    scene.settle();
    scene.log.pop();
    let other = scene.gate(&[added(2)]);
    scene.reporter.handle_new_log();
    assert!(scene.reporter.installed() < other);
    scene.reporter.handle_resync_needed();
    scene.settle();
    assert_eq!(scene.record(), scene.router);
}

#[test]
fn a_value_that_a_restore_has_lost_is_not_pending_any_more() {
    let mut scene = Scene::new();
    scene.gate(&[added(1)]);
    scene.gate(&[added(2)]);
    scene.settle();
    scene.log.pop();
    scene.reporter.handle_log_lost();
    scene.settle();
    let routes = scene.record().routes.into_keys().map(|it| it.1);
    assert_eq!(Vec::from_iter(routes), [prefix(0), prefix(1)]);
}

#[test]
fn any_other_write_ends_the_wait_and_is_reported_at_once() {
    let mut scene = Scene::new();
    let seq = scene.gate(&[added(1)]);
    [null(1), added(1)].into_iter().for_each(|it| scene.write(it));
    assert_eq!(scene.settle(), [[null(1)], [added(1)]]);
    assert!(scene.reporter.installed() > seq && scene.wait().is_empty() && scene.flagged() == 0);
}

#[test]
fn a_links_failure_is_reported_at_once_whatever_has_been_gated() {
    let mut scene = Scene::new();
    for step in [port(false), port(true)] {
        scene.gate(std::slice::from_ref(&step));
        scene.write(step);
        assert!(scene.settle().is_empty());
    }
    scene.gate(&[route(1, Some(Action::Ports(["p"].into_iter().collect())))]);
    scene.write(port(false));
    assert_eq!(scene.settle(), [[port(false)]]);
}

#[test]
fn every_value_that_never_shows_is_corrected_and_flagged_at_its_deadline() {
    let mut scene = Scene::new();
    scene.write_rules(&[deny("nft 2", -1, 1)]);
    scene.settle();
    // This one alters no packet's fate.
    for op in [deny("idle", 5, 1), deny("ban", 5, 2), added(1), deleted(0), port(false)] {
        let flagged = scene.flagged();
        let seq = scene.gate(&[op]);
        assert!(scene.settle().is_empty() && scene.reporter.installed() < seq);
        assert_eq!((scene.wait().len(), scene.flagged()), (1, flagged + 1));
        assert_eq!(scene.reporter.installed(), scene.last_seq());
    }
    let record = scene.record();
    assert_eq!((record.routes, record.down), (scene.router.routes.clone(), [].into()));
    assert_eq!(denies(&scene), ["nft 2"]);
}

#[test]
fn an_undo_replaces_the_pending_value() {
    let mut scene = Scene::new();
    scene.gate(&[added(1), deny("ban", 5, 1)]);
    let undo = scene.gate(&[deleted(1), Op::DeleteFilter { id: "ban".into() }]);
    assert!(scene.settle().is_empty() && scene.reporter.installed() == undo);
    scene.write(added(1));
    assert_eq!(scene.settle(), [[added(1)]]);
}

#[test]
fn the_routers_filters_take_a_gated_denys_place_and_its_id_stays_used() {
    let mut scene = Scene::new();
    let seq = scene.gate(&[deny("ban", 5, 1)]);
    scene.write_rules(&[deny("nft 2", -1, 1)]);
    assert_eq!(scene.settle().len(), 1, "no cut has both, or neither");
    assert!(scene.reporter.installed() > seq && scene.flagged() == 0);
    for restarts in 0..3 {
        assert_eq!(denies(&scene), ["nft 2"]);
        assert!(is_used(&scene, "ban"), "after {restarts} restarts");
        scene.restart();
        scene.reporter.handle_resync_needed();
        scene.wait();
    }
    scene.write_rules(&[]);
    scene.settle();
    assert_eq!(scene.record(), scene.router);
}

#[test]
fn denies_that_are_installed_one_by_one_each_leave_their_ids_used() {
    let mut scene = Scene::new();
    scene.gate(&[deny("first", 5, 1), deny("second", 5, 2)]);
    scene.write_rules(&[deny("nft 2", -1, 1)]);
    scene.settle();
    assert_eq!(denies(&scene), ["nft 2"]);
    scene.write_rules(&[deny("nft 2", -1, 1), deny("nft 3", -2, 2)]);
    scene.settle();
    assert!(is_used(&scene, "first") && is_used(&scene, "second"));
}

#[test]
fn a_change_of_the_rules_ends_the_wait_although_no_filter_changes() {
    let mut scene = Scene::new();
    scene.gate(&[deny("idle", 5, 1)]);
    scene.write_rules(&[]);
    assert_eq!(scene.settle(), [[Op::DeleteFilter { id: "idle".into() }]]);
}

#[test]
fn filters_that_move_with_the_routes_end_a_proposal_and_spare_a_deny_on_top() {
    for is_proposed in [false, true] {
        let mut scene = Scene::new();
        let ops =
            if is_proposed { scene.lower(&[deny("ban", -1, 1)]) } else { vec![deny("ban", 5, 1)] };
        scene.gate(&ops);
        let moved = scene.lower(&[deny("rp_filter", -1, 2)]);
        scene.observe(moved, false);
        scene.settle();
        assert_eq!(denies(&scene), ["ban", "rp_filter"][usize::from(is_proposed)..]);
    }
}

#[test]
fn a_proposal_that_is_installed_gives_way_to_the_routers_ids() {
    for own_id in ["nft 2", "nft 7"] {
        let mut scene = Scene::new();
        let seq = scene.gate(&scene.lower(&[deny("nft 2", -1, 1)]));
        scene.write_rules(&[deny(own_id, -1, 1)]);
        let [report] = scene.settle().try_into().unwrap();
        assert_eq!(report.is_empty(), own_id == "nft 2");
        assert!(scene.reporter.installed() >= seq && scene.record() == scene.router);
    }
}

#[test]
fn a_gated_premise_stays_for_as_long_as_its_route_is_pending() {
    let claim = Claim::Port { port: "p".into(), up: true };
    let premise = Op::SetPremise(Premise { id: "p".into(), claim, why: String::new() }.into());
    let mut scene = Scene::new();
    scene.gate(&[added(1), premise.clone()]);
    assert!(scene.settle().is_empty() && is_used(&scene, "p"));
    scene.write(added(1));
    scene.settle();
    assert!(!is_used(&scene, "p"));

    scene.gate(&[premise]);
    scene.settle();
    scene.observe(Vec::new(), false);
    scene.settle();
    assert!(!is_used(&scene, "p") && scene.flagged() == 0);
}

#[test]
fn after_a_restart_a_value_that_does_not_show_is_unmodelled_until_it_does() {
    let mut scene = Scene::new();
    let seq = scene.gate(&[added(1), deleted(0), added(2)]);
    scene.router.apply(&added(2));
    for _ in 0..2 {
        scene.restart();
        let Tables { routes, unmodelled, .. } = scene.record();
        assert_eq!(Vec::from_iter(routes.keys().map(|it| it.1)), [prefix(1), prefix(2)]);
        let doubted = unmodelled.values().map(|it| it.matching.dst.unwrap().as_prefix().unwrap());
        assert_eq!(Vec::from_iter(doubted), [prefix(0), prefix(1)]);
        assert!(scene.reporter.installed() < seq);
    }
    scene.write(added(1));
    let [end] = &scene.settle()[..] else { panic!("the install itself is no news") };
    assert!(Op::only_end_unmodelled(end));
    scene.write(null(0));
    let [end, write] = &scene.settle()[..] else { panic!("the write has no verdict of its own") };
    assert!(Op::only_end_unmodelled(end) && *write == [null(0)]);
    assert_eq!(scene.record(), scene.router);
}

#[test]
fn an_installed_route_that_goes_while_no_agent_runs_is_never_taken_to_stand() {
    let mut scene = Scene::new();
    scene.gate(&[added(1)]);
    scene.write(added(1));
    scene.settle();
    scene.router.apply(&deleted(1));
    scene.restart();
    assert_eq!(scene.record().unmodelled.len(), 1);
    assert_eq!(scene.wait()[1], [deleted(1)]);
    assert_eq!(scene.record(), scene.router);
}

#[test]
fn a_restart_brings_back_no_value_that_a_report_or_a_resync_has_replaced() {
    let mut scene = Scene::new();
    scene.gate(&[added(1), added(2)]);
    scene.write(null(1));
    scene.settle();
    scene.router.apply(&added(2));
    scene.restart();
    scene.write(deleted(2));
    scene.settle();
    scene.gate(&[added(3)]);
    scene.log.push(Change { seq: scene.last_seq().next(), ..scene.log[0].clone() });
    scene.restart();
    assert_eq!(scene.record(), scene.router);
}

#[test]
fn a_deny_that_was_installed_while_no_agent_ran_is_in_doubt_and_then_not_flagged() {
    let mut scene = Scene::new();
    scene.gate(&[deny("ban", 5, 1)]);
    scene.lower(&[deny("nft 2", -1, 1)]).iter().for_each(|op| scene.router.apply(op));
    scene.restart();
    assert_eq!(scene.record().unmodelled.len(), 1);
    scene.wait();
    assert_eq!(denies(&scene), ["nft 2"]);
    assert!(is_used(&scene, "ban") && scene.record().unmodelled.is_empty() && scene.flagged() == 0);
}

#[test]
fn a_new_agent_confirms_nothing_before_its_resync_is_recorded() {
    let mut scene = Scene::new();
    let seq = scene.gate(&[added(1)]);
    scene.reporter = reporter(seq, Mirror::new(scene.record(), WITHIN_US), 64);
    assert!(scene.reporter.installed() < seq);
    scene.observe(scene.router.to_ops(), true);
    let [resync] = scene.sent().try_into().unwrap();
    assert!(scene.reporter.installed() < seq && scene.deliver(resync));
    assert!(scene.reporter.installed() > seq);
}

#[test]
fn a_value_stays_for_as_long_as_the_cluster_gives_its_sender_time() {
    let mut scene = Scene::new();
    let seq = scene.gate(&[added(1)]);
    scene.gate(&[added(2)]);
    scene.settle();
    scene.awaited = vec![seq];
    assert_eq!(scene.wait(), [[deleted(2)]]);
    assert!(scene.wait().is_empty() && scene.reporter.installed() < seq);
    scene.awaited.clear();
    assert_eq!(scene.wait(), [[deleted(1)]]);
}

#[test]
fn every_change_of_the_rules_takes_a_seq_and_so_outdates_proposals() {
    let mut scene = Scene::new();
    scene.write_rules(&[]);
    assert_eq!(scene.settle(), [[]]);
}

#[test]
fn a_proposal_that_alters_no_filter_is_pending_until_the_rules_change() {
    let mut scene = Scene::new();
    let seq = scene.gate(&[crate::propose::placeholder()]);
    scene.settle();
    scene.write(added(1));
    assert!(scene.settle() == [[added(1)]] && scene.reporter.installed() < seq);
    scene.write_rules(&[]);
    scene.settle();
    assert!(scene.reporter.installed() > seq && scene.record() == scene.router);
}

#[test]
fn the_addresses_that_go_with_a_shut_port_are_expected_as_the_shut_was_and_nothing_else_is() {
    use hopcheck_model::{Expect, Kind, Match, VrfId};

    let mut scene = Scene::new();
    let interfaces =
        serde_json::from_str(r#"[{"name": "p", "addresses": ["0.0.0.9/29"]}]"#).unwrap();
    scene.write(Op::SetInterfaces(interfaces));
    [9, 10, 11, 20].into_iter().for_each(|it| scene.write(added(it)));
    scene.settle();
    let expect = |matching| Expect { kind: Kind::BlackHole, matching, intent: None };
    scene.gate(&[port(false)]);
    scene.log.last_mut().unwrap().expect.push(expect(Match::ANY));
    let before = scene.log.len();
    [deleted(9), port(false), deleted(10), deleted(20)].into_iter().for_each(|it| scene.write(it));
    scene.wait();
    scene.write(deleted(11));
    scene.settle();
    let expected = Vec::from_iter(scene.log[before..].iter().flat_map(|it| it.expect.clone()));
    assert_eq!(expected, [9, 10].map(|it| expect(Match::route(VrfId(0), prefix(it)))));
}

#[test]
fn only_a_value_that_the_agent_has_watched_throughout_is_said_to_be_never_installed() {
    for restarts in [false, true] {
        let mut scene = Scene::new();
        scene.gate(&[added(1)]);
        _ = if restarts { scene.restart() } else { scene.settle() };
        scene.wait();
        let meta = scene.log.last().unwrap().meta.clone().unwrap();
        assert_eq!(meta.json().contains("never_installed"), !restarts);
        assert_eq!(scene.log.last().unwrap().origin == Origin::Correction, !restarts);
    }
}

#[test]
fn a_change_that_is_installed_ahead_of_an_earlier_one_is_confirmed_by_itself() {
    let mut scene = Scene::new();
    let [_, installed, _] = [1, 2, 3].map(|it| scene.gate(&[added(it)]));
    [added(2), null(3)].into_iter().for_each(|it| scene.write(it));
    scene.settle();
    assert_eq!(scene.reporter.poll_confirmations(), [installed]);
}

#[test]
fn a_pause_between_the_pieces_of_a_change_is_unchecked_if_they_are_for_the_same_packets() {
    for (second, pause_us, has_gap) in
        [(port(false), 9000, true), (port(false), 0, false), (added(2), 9000, false)]
    {
        let mut scene = Scene::new();
        scene.gate(&[added(1), second.clone()]);
        scene.write(added(1));
        scene.now_us += pause_us;
        scene.write(second);
        assert_eq!(scene.settle(), if has_gap { unchecked().into() } else { Vec::new() });
    }
}
