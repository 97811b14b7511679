//! The engine's diffs against the from-scratch checker's traces.

use hopcheck_compare::{Features, Way, random_case};
use hopcheck_engine::{Diff, Engine, Settings};
use hopcheck_model::{End, KeyRange, Name, Reachability, Scope, Shift, Step, Targets};
use hopcheck_oracle::Oracle;
use rayon::prelude::*;
use std::collections::BTreeSet;

/// The switches that deliver the example of a shift from its entry, and whether any path fails.
fn ends(oracle: &Oracle, shift: &Shift) -> (BTreeSet<Name>, bool) {
    let (network, path) = (oracle.network(), shift.before.as_ref().or(shift.after.as_ref()));
    let first = &path.unwrap().hops[0];
    let start = (network.switch_id(&first.switch).unwrap(), first.arrival.clone());
    let (trace, _) = oracle.trace(&shift.header.resolve(network).unwrap(), start, 10_000);
    let delivered = trace.paths.iter().filter(|path| path.end == End::Delivered);
    let switches = delivered.map(|it| it.hops.last().unwrap().switch.clone()).collect();
    (switches, trace.paths.iter().any(|path| path.end != End::Delivered))
}

/// Diffs the steps singly, and then five at a time. Returns how many shifts were checked singly.
fn check(seed: u64, features: Features) -> usize {
    let [singly, _] = [1, 5].map(|together| check_in_chunks(seed, features, together));
    singly
}

fn check_in_chunks(seed: u64, features: Features, together: usize) -> usize {
    let case = random_case(seed, Features { no_intents: true, no_edits: true, ..features });
    let plain = Settings { shortcuts: false, ..Settings::default() };
    let mut targets = Targets::default();
    targets.note(case.base.iter().flat_map(|line| &line.ops));
    targets.note(case.turns.iter().flat_map(|turn| turn.step.ops()).map(|(_, op)| op));
    let load = |scope, settings| {
        let mut engine = Engine::with_settings(case.network.clone(), scope, settings);
        engine.mirror(&targets);
        case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
        engine.finish_load();
        engine
    };
    let mut engines = [plain, Settings::tiny(), Settings { most_unswept: 0, ..Settings::tiny() }]
        .map(|it| load(Scope::everything(), it));
    let halves = KeyRange::cut_at(engines[0].split_keys(2)).into_iter();
    let mut parts: Vec<Engine> = halves.map(|it| load(it.into(), Settings::tiny())).collect();
    let mut cramped = load(Scope::everything(), Settings { work_limit: 150, ..Settings::tiny() });
    let (mut oracle, mut checked) = (case.oracle(), 0);
    let turns = Vec::from_iter(case.turns.iter().filter(|turn| turn.way != Way::DryRun));
    for turns in turns.chunks(together) {
        let changes = turns.iter().flat_map(|it| it.step.changes.clone()).collect();
        let entangled = turns.iter().any(|it| it.step.entangled);
        let step = Step { changes, entangled, ..Step::default() };
        let [by_class, swept, only_swept] = engines.each_mut().map(|engine| {
            let mut diff = Diff::default();
            engine.diff(&step, &Scope::everything(), &mut diff);
            diff.into_shifts()
        });
        let mut merged = Diff::default();
        for engine in &mut parts {
            let mut diff = Diff::default();
            engine.diff(&step, &engine.scope().clone(), &mut diff);
            merged.merge(diff);
        }
        let groups = |shifts: &[Shift]| {
            let group = |it: &Shift| (it.reachability, it.header.vrf.clone(), it.from.clone());
            let mut groups: Vec<(_, Name, Vec<Name>)> = shifts.iter().map(group).collect();
            groups.sort();
            groups
        };
        // A class that the cut runs through may have other switches on each side of it.
        let switches = |shifts: &[Shift]| -> BTreeSet<_> {
            let own = |(way, vrf, from): (_, Name, Vec<Name>)| {
                from.into_iter().map(move |switch| (way, vrf.clone(), switch))
            };
            groups(shifts).into_iter().flat_map(own).collect()
        };
        assert_eq!(switches(&merged.into_shifts()), switches(&by_class), "seed {seed}");
        assert_eq!(swept, by_class, "seed {seed}: {step:?}");
        // Sweeps alone must find all that is lost or gained.
        let whole = |mut all: Vec<Shift>| {
            all.retain(|it| matches!(it.reachability, Reachability::Lost | Reachability::Gained));
            all
        };
        assert_eq!(whole(only_swept), whole(by_class.clone()), "seed {seed}: {step:?}");
        // It has to cut classes into pieces, and gives up on some.
        let mut diff = Diff::default();
        cramped.diff(&step, &Scope::everything(), &mut diff);
        let (is_complete, found) = (diff.is_complete(), switches(&diff.into_shifts()));
        assert!(found.is_subset(&switches(&by_class)), "seed {seed}");
        assert!(!is_complete || found == switches(&by_class), "seed {seed}");
        let before = oracle.clone();
        oracle.apply(&step);
        for shift in &swept {
            let ((had, failed), (has, fails)) = (ends(&before, shift), ends(&oracle, shift));
            let is_true = match shift.reachability {
                Reachability::Lost => !had.is_empty() && has.is_empty(),
                Reachability::Degraded => !had.is_empty() && !has.is_empty() && fails && !failed,
                Reachability::Moved => !had.is_empty() && !has.is_subset(&had),
                Reachability::Gained => had.is_empty() && !has.is_empty(),
            };
            assert!(is_true, "seed {seed}: {shift:?}");
            checked += 1;
        }
    }
    checked
}

#[test]
fn a_diff_is_the_same_with_and_without_sweeps_and_its_examples_are_true() {
    let checked = (0..400).into_par_iter().map(|seed| check(seed, Features::default()));
    assert!(checked.sum::<usize>() > 1000);
}

#[test]
fn likewise_on_networks_that_nearly_work() {
    let plain = Features { no_rewrites: true, ..Features::default() };
    for features in [
        Features { probing: true, ..plain },
        Features { tiers: true, ..plain },
        Features { rollouts: true, ..plain },
    ] {
        assert!((0..40).into_par_iter().map(|seed| check(seed, features)).sum::<usize>() > 40);
    }
}
