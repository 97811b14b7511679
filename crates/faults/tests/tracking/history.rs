//! The tracker's history against an audit of all tables after every step, on random networks.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_compare::{Features, random_case};
use hopcheck_engine::Audit;
use hopcheck_faults::{Limits, Register, Tracker, stored};
use hopcheck_model::{Moment, Op, Position, TrackedFault};

use crate::{play, store};

/// A cause, and the positions at which it opened and cleared.
type Life = (String, u64, Option<u64>);

fn is_vague(moment: &Moment) -> bool {
    moment.or_before || moment.unsure
}

fn true_lives(audits: &[Audit]) -> BTreeSet<Life> {
    let (mut open, mut lives) = (BTreeMap::<String, u64>::new(), BTreeSet::new());
    for (position, audit) in (0..).zip(audits) {
        let causes: BTreeSet<_> = audit.faults.iter().map(|it| it.cause.clone()).collect();
        let ended = open.extract_if(.., |cause, _| !causes.contains(cause));
        lives.extend(ended.map(|(cause, opened)| (cause, opened, Some(position))));
        causes.into_iter().for_each(|cause| _ = open.entry(cause).or_insert(position));
    }
    lives.extend(open.into_iter().map(|(cause, opened)| (cause, opened, None)));
    lives
}

/// The tracker takes up to three steps a round, and perhaps the shards' audit at the start.
/// It may go to a new leader after each round.
fn check(
    seed: u64,
    only_narrow: bool,
    (limits, is_behind): (Limits, bool),
    features: Features,
) -> usize {
    let mut case = random_case(seed, Features { no_edits: true, ..features });
    // Without broad steps, a part loads only a few of its routes.
    for step in case.turns.iter_mut().map(|turn| &mut turn.step).filter(|_| only_narrow) {
        let is_narrow = |op: &Op| {
            op.route().is_some() || matches!(op, Op::SetFilter(_) | Op::DeleteFilter { .. })
        };
        step.changes.iter_mut().for_each(|change| change.ops.retain(is_narrow));
        step.intents = None;
    }
    let (entries, audits) = play(&case);
    let (_dir, machine) = store(entries);
    let (ledger, last, mut tracker) = (machine.ledger(), audits.len() - 1, Tracker::default());
    tracker.limits = limits;
    for to in (0..last).step_by(seed as usize % 3 + 1).chain([last]) {
        tracker.advance(&ledger, Position(to as u64), 0, &|| is_behind).unwrap();
        if to == 0 && seed.is_multiple_of(2) {
            tracker.reconcile(&ledger, &audits[to], 0).unwrap();
        }
        if seed.is_multiple_of(5) {
            tracker = Tracker::new(stored::decode(&tracker.register.encode()).unwrap(), limits);
        }
    }
    let life = |it: TrackedFault| {
        assert!(
            !it.cleared.iter().chain([&it.opened]).any(is_vague),
            "seed {seed} has a vague date: {it:?}"
        );
        (it.fault.cause, it.opened.position.0, it.cleared.map(|at| at.position.0))
    };
    let faults = [tracker.register.open_faults(&[]), tracker.register.cleared_faults()].concat();
    let (tracked, lives) = (BTreeSet::from_iter(faults.into_iter().map(life)), true_lives(&audits));
    let (extra, missed) = (Vec::from_iter(&tracked - &lives), Vec::from_iter(&lives - &tracked));
    assert!(tracked == lives, "seed {seed}: {extra:?} instead of {missed:?}");
    lives.iter().filter(|life| life.1 > 0 && life.2.is_some()).count()
}

fn check_many(limits: Limits, features: Features) {
    let seeds = std::env::var("HOPCHECK_SEEDS").map_or(150, |it| it.parse().unwrap());
    let both = |seed| {
        [false, true].map(|it| check(seed, it, (limits, false), features)).iter().sum::<usize>()
    };
    assert!((0..seeds).map(both).sum::<usize>() > 50);
}

#[test]
fn small_tables_have_the_history_of_an_audit_after_every_step() {
    check_many(Limits::default(), Features::default());
}

#[test]
fn so_have_fabrics_that_nearly_work() {
    check_many(Limits::default(), Features { tiers: true, ..Features::default() });
}

#[test]
fn so_have_sound_networks_that_drift() {
    check_many(Limits::default(), Features { probing: true, ..Features::default() });
}

#[test]
fn so_have_networks_in_which_an_address_is_handed_over() {
    check_many(Limits::default(), Features { handovers: true, ..Features::default() });
}

/// Expected to fail: large tables are followed by probes, so their history is partly `unsure`.
#[test]
#[should_panic = "has a vague date"]
fn known_issue_so_should_large_tables() {
    check_many(Limits { whole: 0, ..Limits::default() }, Features::default());
}

/// Expected to fail: so are small ones in a round that has run out of time, as under a heavy load.
#[test]
#[should_panic = "has a vague date"]
fn known_issue_so_should_a_tracker_that_is_behind() {
    (0..150)
        .for_each(|seed| _ = check(seed, false, (Limits::default(), true), Features::default()));
}

/// What a tracker of large tables made of the true lives.
#[derive(Debug, Default)]
struct Score {
    /// The true openings and clearings after the base, and how many it put at the right step.
    openings: [usize; 2],
    clearings: [usize; 2],
}

/// The tracker follows probes, and gets the shards' audit only at every `AUDIT_GAP`th position.
fn check_large(seed: u64, features: Features, score: &mut Score) {
    const AUDIT_GAP: usize = 3;
    let (entries, audits) = play(&random_case(seed, features));
    let ((_dir, machine), limits) = (store(entries), Limits { whole: 0, ..Limits::default() });
    let (ledger, mut tracker) = (machine.ledger(), Tracker::new(Register::default(), limits));
    let audits = &audits[..=(audits.len() - 1) / AUDIT_GAP * AUDIT_GAP];
    let causes_at =
        |at: u64| BTreeSet::from_iter(audits[at as usize].faults.iter().map(|it| it.cause.clone()));
    let audited = || (0..audits.len() as u64).step_by(AUDIT_GAP);
    for to in audited() {
        tracker.advance(&ledger, Position(to), 0, &|| false).unwrap();
        tracker.reconcile(&ledger, &audits[to as usize], 0).unwrap();
        let open = tracker.register.open_faults(&[]).into_iter().map(|it| it.fault.cause);
        assert_eq!(BTreeSet::from_iter(open), causes_at(to), "seed {seed}");
    }
    let faults = [tracker.register.open_faults(&[]), tracker.register.cleared_faults()].concat();
    let lives = true_lives(audits);
    for TrackedFault { fault, opened, cleared, .. } in &faults {
        let (cause, from) = (&fault.cause, opened.position.0);
        assert!(causes_at(from).contains(cause), "seed {seed}: {cause} didn't stand at {from}");
        let is_true = |life: &Life| life.0 == *cause && life.1 == from;
        assert!(is_vague(opened) || lives.iter().any(is_true), "seed {seed}: {cause} at {from}");
        let Some(cleared) = cleared else { continue };
        let to = cleared.position.0;
        assert!(from <= to, "seed {seed}: {cause} cleared before it opened");
        let is_true = |life: &Life| life.0 == *cause && life.2 == Some(to);
        assert!(is_vague(cleared) || lives.iter().any(is_true), "seed {seed}: {cause} at {to}");
    }
    // Later steps and audits leave the history true to each earlier audit.
    for at in audited() {
        let stood = faults.iter().filter(|it| {
            it.opened.position.0 <= at && it.cleared.as_ref().is_none_or(|it| it.position.0 > at)
        });
        let mut stood = Vec::from_iter(stood.map(|it| it.fault.cause.clone()));
        stood.sort();
        assert_eq!(stood, Vec::from_iter(causes_at(at)), "seed {seed}, position {at}");
    }
    for (cause, opened, cleared) in &lives {
        let own = || faults.iter().filter(|it| it.fault.cause == *cause);
        let names = |moment: &Moment, at: u64| !moment.or_before && moment.position.0 == at;
        if *opened > 0 {
            score.openings[0] += 1;
            score.openings[1] += usize::from(own().any(|it| names(&it.opened, *opened)));
        }
        if let Some(cleared) = *cleared {
            score.clearings[0] += 1;
            score.clearings[1] +=
                usize::from(own().flat_map(|it| &it.cleared).any(|it| names(it, cleared)));
        }
    }
}

/// Large tables are never loaded whole, so a moment may be vague. It must say so if it is wrong.
fn check_many_large(features: Features) {
    let mut score = Score::default();
    (0..100).for_each(|seed| check_large(seed, features, &mut score));
    for [all, right] in [score.openings, score.clearings] {
        assert!(all > 100 && right > all * 9 / 10, "{score:?}");
    }
}

#[test]
fn in_large_tables_the_history_agrees_with_every_audit_and_mostly_names_the_right_step() {
    check_many_large(Features::default());
}

#[test]
fn so_it_does_in_fabrics_that_nearly_work() {
    check_many_large(Features { tiers: true, ..Features::default() });
}

#[test]
fn so_it_does_in_sound_networks_that_drift() {
    check_many_large(Features { probing: true, ..Features::default() });
}

#[test]
fn so_it_does_where_an_address_is_handed_over() {
    check_many_large(Features { handovers: true, ..Features::default() });
}

/// Follows probes through all steps in one round, and returns the positions of the steps that it names.
fn named_by_probes(seed: u64, looks: usize) -> BTreeSet<Position> {
    let (entries, audits) =
        play(&random_case(seed, Features { no_edits: true, ..Default::default() }));
    let ((_dir, machine), last) = (store(entries), audits.len() - 1);
    let mut tracker = Tracker::new(Register::default(), Limits { looks, ..Limits::default() });
    tracker.advance(&machine.ledger(), Position(last as u64), 0, &|| true).unwrap();
    let (open, cleared) = (tracker.register.open_faults(&[]), tracker.register.cleared_faults());
    let stands =
        |it: &TrackedFault| audits[last].faults.iter().any(|own| own.cause == it.fault.cause);
    assert!(open.iter().all(stands), "seed {seed}: a probe wasn't looked at again");
    let moments = open.iter().chain(&cleared).flat_map(|it| it.cleared.iter().chain([&it.opened]));
    let named = moments.filter(|at| !at.or_before && at.position > Position(0));
    assert!(named.clone().all(|at| at.unsure), "seed {seed}");
    named.map(|at| at.position).collect()
}

#[test]
fn a_round_of_probes_is_never_sure_of_a_step_and_names_none_once_its_looks_are_spent() {
    let most_named = |looks| (0..40).map(|seed| named_by_probes(seed, looks).len()).max();
    assert_eq!(most_named(0), Some(1));
    assert!(most_named(Limits::default().looks) > Some(3));
}

/// By cause and opening position, whether each fault that is open at the end is expected. With `looks`
/// it follows probes.
fn expected_faults(seed: u64, looks: Option<usize>) -> BTreeMap<(String, Position), bool> {
    let (entries, audits) =
        play(&random_case(seed, Features { no_edits: true, ..Default::default() }));
    let ((_dir, machine), mut tracker) = (store(entries), Tracker::default());
    tracker.limits.looks = looks.unwrap_or_default();
    let last = Position(audits.len() as u64 - 1);
    tracker.advance(&machine.ledger(), last, 0, &|| looks.is_some()).unwrap();
    let faults = tracker.register.open_faults(&[]).into_iter();
    faults.map(|it| ((it.fault.cause, it.opened.position), it.expected)).collect()
}

#[test]
fn probes_keep_no_fault_expected_that_an_alarm_has_added_to() {
    let mut compared = 0;
    for seed in (0..200).chain([942, 1012]) {
        let exact = expected_faults(seed, None);
        let probed = [40, usize::MAX].map(|looks| expected_faults(seed, Some(looks)));
        for (fault, _) in probed.into_iter().flatten().filter(|it| it.1) {
            assert_ne!(exact.get(&fault), Some(&false), "seed {seed}: {fault:?}");
            compared += usize::from(exact.contains_key(&fault));
        }
    }
    assert!(compared > 10, "{compared}");
}

#[test]
fn the_next_leader_knows_whether_the_base_was_audited_and_what_that_left_out() {
    let (_dir, machine) = store(play(&random_case(0, Features::default())).0);
    let (ledger, limits) = (machine.ledger(), Limits { whole: 0, ..Limits::default() });
    let (base, mut tracker) = (ledger.head().base, Tracker::new(Register::default(), limits));
    tracker.advance(&ledger, Position(0), 0, &|| false).unwrap();
    assert!(!tracker.register.knows(base));
    for too_complex in [vec![], vec!["::/0 in default".to_owned()]] {
        let (before, audit) = (tracker.register.clone(), Audit { faults: Vec::new(), too_complex });
        tracker.reconcile(&ledger, &audit, 0).unwrap();
        assert!(tracker.register.has_news_for(&before));
        let next: Register = stored::decode(&tracker.register.encode()).unwrap();
        assert!(next.knows(base) && next.too_complex == audit.too_complex);
    }
}

#[test]
fn what_an_earlier_release_audited_is_audited_again() {
    let (entries, audits) = play(&random_case(0, Features::default()));
    let (_dir, machine) = store(entries);
    let ledger = machine.ledger();
    let (head, faults) = (ledger.head(), &audits.last().unwrap().faults);
    let old =
        serde_json::json!({"base": head.base, "through": head.stored, "audited": head.stored});
    let old: Register = serde_json::from_value(old).unwrap();
    assert!(!faults.is_empty() && old.may_lack_a_fault(head.stored, 0));
    let mut tracker = Tracker::new(old, Limits::default());
    tracker.advance(&ledger, head.stored, 0, &|| false).unwrap();
    assert_eq!(tracker.register.open_count(), faults.len());
    let next = Tracker::new(stored::decode(&tracker.register.encode()).unwrap(), Limits::default());
    assert!(!next.is_in_doubt());
}
