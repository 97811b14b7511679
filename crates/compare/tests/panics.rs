//! After a panic an engine does without its proof for a while, and its answers are right all the same.

#![cfg(debug_assertions)]

use std::collections::BTreeSet;
use std::path::Path;

use hopcheck_compare::{Case, Way};
use hopcheck_engine::{Engine, contain};
use hopcheck_model::{Action, Filter, Kind, Match, Op, Scope, Stage};

/// It alters no path, but makes a debug build panic.
fn planted(place: &str, number: usize) -> Op {
    let (id, priority) = (format!("planted-panic-in-{place}").into(), i64::MIN + number as i64);
    let (stage, matching, action) = (Stage::Out, Match::ANY, Action::Permit);
    Op::SetFilter(Filter { id, stage, priority, ports: None, matching, action }.into())
}

/// The kinds of a case's last step, which has panicked before, and of an audit after it.
fn answers_after_panics(case: &Case) -> Option<[[BTreeSet<Kind>; 2]; 2]> {
    let mut oracle = case.oracle();
    let mut engine = Engine::new(case.network.clone(), Scope::everything());
    case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
    engine.finish_load();
    let (last, earlier) = case.turns.split_last()?;
    for turn in earlier.iter().filter(|it| it.way != Way::DryRun) {
        oracle.apply(&turn.step);
        engine.apply(&turn.step);
    }
    let mut step = last.step.clone();
    step.changes.first_mut()?.ops.extend([planted("upkeep", 0), planted("proving", 1)]);
    contain(|| engine.fork().apply(&step));
    assert!(engine.gives_up(&step));
    let verdicts = [engine.judge(&step), oracle.judge(&step)].map(|it| it.kinds());
    let audit = engine.audit().faults.into_iter().map(|it| it.witness.kind).collect();
    let standing = oracle.standing(&Scope::everything(), |_| true).into_keys().map(|it| it.kind);
    Some([verdicts.map(BTreeSet::from_iter), [audit, standing.collect()]])
}

#[test]
fn the_kept_cases_get_the_same_answers_with_their_proofs_lost() {
    let cases = Case::read_all(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cases")).unwrap();
    let small = cases.iter().filter(|it| it.network.switch_slots() <= 32 && it.intents.is_empty());
    let all = Vec::from_iter(small.filter_map(|it| Some((it, answers_after_panics(it)?))));
    let wrong =
        Vec::from_iter(all.iter().filter(|it| it.1.iter().any(|[own, true_]| own != true_)));
    assert!(wrong.is_empty(), "{} are wrong:\n{}{:?}", wrong.len(), wrong[0].0, wrong[0].1);
    assert!(all.len() > 150);
}
