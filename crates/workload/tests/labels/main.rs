//! The generator's labels against the from-scratch checker, in orders far from the planned one.

mod control;
mod family;
mod incidents;

use hopcheck_model::{Kind, Seq, Step, json::Json};
use hopcheck_oracle::Oracle;
use hopcheck_workload::{Event, Scenario, Shape, Spec, Storm, Timing, Workload, labels};
use rand::{Rng, SeedableRng};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

/// `HOPCHECK_SEEDS=20` tries more workloads than the usual one, with longer waves.
fn seeds() -> u64 {
    std::env::var("HOPCHECK_SEEDS").map_or(1, |count| count.parse().unwrap())
}

/// Thick with faults and broad changes, so that they meet.
fn dense(changes: f64) -> Scenario {
    let rate = changes * seeds().min(4) as f64;
    Scenario { rate, broad: 0.2, faults: 0.06, ..Scenario::wave(1.0) }
}

/// Any order that keeps to `seq` and `after`.
fn shuffled(events: Vec<Event>, switches: usize, seed: u64) -> Vec<Event> {
    let mut rng = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut queues = vec![VecDeque::new(); switches];
    let mut turns = Vec::new();
    for event in events {
        turns.push(event.change.switch.index());
        queues[event.change.switch.index()].push_back(event);
    }
    let (mut cut, mut order) = (vec![Seq(0); switches], Vec::new());
    while !turns.is_empty() {
        let turn = rng.random_range(0..turns.len());
        let is_ready =
            |event: &mut Event| event.change.after.iter().all(|(s, seq)| cut[s.index()] >= *seq);
        if let Some(event) = queues[turns[turn]].pop_front_if(is_ready) {
            cut[turns.swap_remove(turn)] = event.change.seq;
            order.push(event);
        }
    }
    order
}

fn loaded(workload: &Workload) -> Oracle {
    let mut oracle = Oracle::new(Arc::new(workload.network().clone()));
    // Parts may come in any order.
    for line in (0..workload.base_parts()).rev().flat_map(|part| workload.base_part(part)) {
        oracle.load(line.switch, &line.ops);
    }
    oracle
}

/// Returns how many labels left nothing open.
fn assert_labels(workload: &Workload, intents: usize, events: &[Event], spec: Spec) -> usize {
    let (mut oracle, labels) = (loaded(workload), labels(events, |index| Some(index as u64)));
    oracle.apply(&Step { intents: Some(workload.intents(intents).into()), ..Step::default() });
    for (event, label) in events.iter().zip(&labels) {
        if label.kinds.is_empty() && label.open.len() == 3 {
            oracle.apply(&event.change.clone().into());
            continue;
        }
        let judgement = oracle.judge(&event.change.clone().into());
        let change = Json(workload.network(), &event.change);
        let (kinds, found) = (judgement.kinds(), &judgement.violations);
        assert!(label.allows(&kinds), "{spec:?}: {change}\n{label:?}, but {found:?}");
        assert!(event.change.expect.is_empty() || !label.is_settled() || judgement.is_expected());
    }
    labels.iter().filter(|label| label.is_settled()).count()
}

fn check(shape: Shape, intents: usize, scenario: &Scenario) -> BTreeSet<Kind> {
    let mut kinds = BTreeSet::new();
    for seed in 1..=seeds() {
        let spec = Spec { shape, scale: 0.0, seed };
        let workload = Workload::new(spec);
        let mut events = workload.wave().run(scenario);
        if scenario.timing.is_some() {
            events.sort_by_key(|event| (event.installed_us, event.change.seq));
        } else {
            events = shuffled(events, workload.network().switch_slots(), seed);
        }
        assert_eq!(assert_labels(&workload, intents, &events, spec), events.len());
        kinds.extend(events.iter().flat_map(|event| event.kinds));
    }
    kinds
}

#[test]
fn larkspur() {
    assert_eq!(check(Shape::Larkspur, 0, &dense(400.0)).len(), 3);
}

#[test]
fn mesh() {
    assert_eq!(check(Shape::Mesh, 0, &dense(150.0)).len(), 3);
}

#[test]
fn the_overlays_labels_are_right() {
    assert_eq!(check(Shape::Overlay, 0, &dense(300.0)).len(), 3);
}

#[test]
fn peer() {
    assert_eq!(check(Shape::Peer, 0, &dense(300.0)).len(), 2);
}

#[test]
fn the_other_shapes() {
    for shape in [Shape::Wan, Shape::NoAggregates, Shape::Ipv6Only, Shape::ManyVrfs] {
        assert_eq!(check(shape, 0, &dense(60.0)).len(), 3);
    }
}

#[test]
fn five_regions() {
    assert_eq!(check(Shape::FiveRegions, 0, &dense(30.0)).len(), 3);
}

#[test]
fn storms() {
    let storms = [Storm::Drain, Storm::DefaultRoute, Storm::WideAcl, Storm::HotPrefix];
    let scenario = Scenario { storms: storms.map(|storm| (storm, 0.5)).into(), ..dense(50.0) };
    for shape in [Shape::Larkspur, Shape::Mesh].into_iter().take(seeds() as usize) {
        assert_eq!(check(shape, 0, &scenario).len(), 3);
    }
}

#[test]
fn intents_change_no_label() {
    for shape in [Shape::Larkspur, Shape::Mesh] {
        assert_eq!(check(shape, 20, &dense(50.0)).len(), 3);
    }
}

#[test]
fn a_timed_wave_in_true_order() {
    check(Shape::Larkspur, 0, &Scenario { timing: Some(Timing::default()), ..dense(150.0) });
}

#[test]
fn a_wave_without_faults_is_all_safe() {
    assert!(check(Shape::Larkspur, 0, &Scenario { faults: 0.0, ..dense(100.0) }).is_empty());
}
