//! What is kept under endless churn on new keys. Each batch is one second and ten changes.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_ledger::{Entry, Error, Placement, Query, Settings, TurnedDown};
use hopcheck_log::Machine;
use hopcheck_model::{Action, Family, Op, Position, Prefix, Seq, Step, SwitchId, Verdict, VrfId};

use crate::compare;
use crate::generate::Generator;
use crate::node::{Node, tiny};

const BATCHES: u64 = 300;

fn keep_nothing() -> Settings {
    Settings {
        changes: 0,
        time: Duration::ZERO,
        rewind: Duration::ZERO,
        block_bytes: 500,
        ..tiny()
    }
}

/// Returns the node, and how many changes it can still give.
fn churn(settings: Settings, stored_batches: u64) -> (Node, usize) {
    let (mut random, mut node) = (Generator::new(0), Node::new(settings));
    node.apply(&random.start());
    let (vrf, host) = (VrfId(0), |number: u64| Prefix::host(Family::V6, number.into()));
    for batch in 0..BATCHES {
        let steps = (batch * 10..batch * 10 + 10).map(|number| {
            let set = Op::SetRoute { vrf, dst: host(number + 50), action: Action::Deliver };
            random.change(SwitchId(0), vec![set, Op::DeleteRoute { vrf, dst: host(number) }]).into()
        });
        let steps = steps.collect();
        node.apply(&random.batch(steps));
        if batch < stored_batches {
            node.apply(&Entry::Verdicts { through: random.position, exceptions: Vec::new() });
        }
        node.wait_for_files();
    }
    let ledger = node.ledger();
    compare::all(&ledger, &node.plain, &mut random).unwrap();
    let retained = ledger.steps(ledger.oldest()).map(Result::unwrap).count();
    (node, retained)
}

#[test]
fn the_count_is_kept_and_the_rest_is_refused() {
    let (node, retained) = churn(Settings { changes: 500, ..keep_nothing() }, BATCHES);
    assert!((500..600).contains(&retained), "{retained}");
    let ledger = node.ledger();
    assert!(matches!(ledger.cut(Position(1)), Err(Error::NotRetained { .. })));
    assert!(matches!(ledger.verdict(ledger.oldest()), Err(Error::NotRetained { .. })));
    assert!(matches!(ledger.steps(Position(0)).next(), Some(Err(Error::NotRetained { .. }))));
    assert_eq!(ledger.find(SwitchId(0), Seq(1)).unwrap(), Placement::NotRetained);
}

#[test]
fn the_time_is_kept_however_many_changes_it_has() {
    let settings = Settings { changes: 10, time: Duration::from_secs(100), ..keep_nothing() };
    let (_, retained) = churn(settings, BATCHES);
    assert!((1000..1100).contains(&retained), "{retained}");
}

#[test]
fn a_leader_whose_clock_is_a_day_ahead_ages_nothing() {
    let settings = Settings { time: Duration::from_secs(3600), ..keep_nothing() };
    for is_restored in [false, true] {
        let (mut random, mut node) = (Generator::new(0), Node::new(settings));
        node.apply(&random.start());
        for batch in 0..BATCHES {
            if batch == BATCHES / 2 {
                random.unix_us += 86_400_000_000;
                node.machine.begin_term();
                if is_restored {
                    node.take_snapshot();
                    node.restart().unwrap();
                }
            }
            let step = random.change(SwitchId(0), vec![Op::Clear; 100]).into();
            node.apply(&random.batch(vec![step]));
            node.apply(&Entry::Verdicts { through: random.position, exceptions: Vec::new() });
            node.wait_for_files();
        }
        assert_eq!(node.ledger().oldest(), Position(0));
    }
}

#[test]
fn the_size_overrides_count_and_time() {
    let (changes, time) = (u64::MAX, Duration::MAX);
    let (node, retained) =
        churn(Settings { changes, time, max_bytes: 50_000, ..keep_nothing() }, BATCHES);
    let usage = node.ledger().usage();
    assert!((40_000..=50_000).contains(&usage.bytes) && retained < 1000, "{usage:?} {retained}");
    // Files go just after the figures change.
    while node.store().read_dir().unwrap().count() != usage.segments + usage.checkpoints {
        std::thread::yield_now();
    }
}

#[test]
fn the_rewind_window_and_unstored_verdicts_override_the_size() {
    let settings = Settings { max_bytes: 1, ..keep_nothing() };
    let (_, retained) = churn(Settings { rewind: Duration::from_secs(70), ..settings }, BATCHES);
    assert!((700..800).contains(&retained), "{retained}");
    let (_, retained) = churn(settings, 100);
    assert!((2000..2100).contains(&retained), "{retained}");
}

/// A batch a second, with its verdicts or without. Returns where the history then begins.
fn add_batches(node: &mut Node, random: &mut Generator, count: u64, is_judged: bool) -> Position {
    for _ in 0..count {
        let step = random.change(SwitchId(0), vec![Op::Clear; 100]).into();
        node.apply(&random.batch(vec![step]));
        if is_judged {
            node.apply(&Entry::Verdicts { through: random.position, exceptions: Vec::new() });
        }
        node.wait_for_files();
    }
    node.ledger().oldest()
}

#[test]
fn steps_that_are_under_review_override_the_size() {
    let settings = Settings { max_bytes: 1, ..keep_nothing() };
    let (mut random, mut node) = (Generator::new(3), Node::new(settings));
    node.apply(&random.start());
    let reviews = |floor: Option<u64>| Entry::value(hopcheck_ledger::REVIEWS, 1, &(floor, 0u64));
    node.apply(&reviews(Some(100)));
    assert!((1..100).contains(&add_batches(&mut node, &mut random, BATCHES, true).0));
    node.apply(&reviews(None));
    assert!(add_batches(&mut node, &mut random, BATCHES, true).0 > BATCHES);
}

#[test]
fn a_delayed_verdict_is_kept_for_the_rewind_window() {
    let settings = Settings { max_bytes: 1, rewind: Duration::from_secs(100), ..keep_nothing() };
    let (mut random, mut node) = (Generator::new(3), Node::new(settings));
    node.apply(&random.start());
    add_batches(&mut node, &mut random, BATCHES, false);
    assert_eq!(add_batches(&mut node, &mut random, 80, true), Position(0));
    assert!(add_batches(&mut node, &mut random, BATCHES, true).0 > BATCHES);
}

#[test]
fn history_that_is_held_is_dropped_only_afterwards() {
    let (mut random, mut node) = (Generator::new(3), Node::new(keep_nothing()));
    node.apply(&random.start());
    let mut go_on = |node: &mut Node| {
        for _ in 0..BATCHES {
            let step = random.change(SwitchId(0), vec![Op::Clear; 100]).into();
            node.apply(&random.batch(vec![step]));
            node.apply(&Entry::Verdicts { through: random.position, exceptions: Vec::new() });
            node.wait_for_files();
        }
        node.ledger().oldest()
    };
    let held = node.ledger().hold_history();
    assert_eq!(go_on(&mut node), Position(0));
    drop(held);
    let oldest = go_on(&mut node);
    assert!(oldest > Position(0));

    // Holds of the present that overlap keep only what follows the earlier one.
    let mut held = node.ledger().hold_present();
    for _ in 0..2 {
        let (next, from) = (node.ledger().hold_present(), node.ledger().head().stored);
        drop(std::mem::replace(&mut held, next));
        assert!((Position(from.0 - BATCHES)..=from).contains(&go_on(&mut node)));
    }
    assert!(node.ledger().oldest() > oldest);
}

/// Turns down 100 changes a second, and records none. Returns the node, and how many it still has.
fn turn_down(settings: Settings) -> (Node, usize) {
    let (mut random, mut node) = (Generator::new(0), Node::new(settings));
    node.apply(&random.start());
    let step = Arc::new(Step::from(random.change(SwitchId(0), vec![Op::Clear])));
    for second in 0..BATCHES {
        let (unix_us, verdict) = (second * 1_000_000, Verdict::default());
        let one = TurnedDown { unix_us, sender: None, step: step.clone(), verdict };
        node.apply(&Entry::TurnedDown(vec![one; 100]));
        node.wait_for_files();
    }
    let (mut query, mut found) = (Query { turned_down: true, ..Query::default() }, 0);
    let mut count = |_, _| {
        found += 1;
        ControlFlow::Continue(())
    };
    while let Some(reached) = node.ledger().search(&query, &mut count).unwrap() {
        query.positions = Position(0)..=Position(reached.0 - 1);
    }
    (node, found)
}

#[test]
fn turned_down_changes_are_kept_although_none_is_recorded() {
    let (node, found) = turn_down(tiny());
    assert_eq!((found as u64, node.ledger().has_all_turned_down().unwrap()), (BATCHES * 100, true));
}

#[test]
fn turned_down_changes_alone_keep_to_the_size() {
    let rewind = Duration::from_secs(5);
    let (node, found) = turn_down(Settings { max_bytes: 100_000, rewind, ..tiny() });
    let (ledger, usage) = (node.ledger(), node.ledger().usage());
    assert!(usage.bytes <= 100_000 && found >= 500, "{usage:?} {found}");
    assert!(!ledger.has_all_turned_down().unwrap());
}
