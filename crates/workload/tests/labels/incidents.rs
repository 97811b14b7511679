//! Incidents, on a fixed shape and on draws.

use super::{assert_labels, loaded, seeds};
use clap::ValueEnum;
use hopcheck_model::{Step, Tables};
use hopcheck_workload::{Event, Incident, Scenario, Shape, Spec, Workload, labels};
use rayon::prelude::*;

fn each_incident(test: impl Fn(&Workload, Spec, &Scenario) + Sync) {
    let each = (0..).zip(Incident::value_variants()).flat_map(|(number, &incident)| {
        (1..=seeds()).flat_map(move |seed| {
            [(Shape::Larkspur, seed), (Shape::Family, 100 * seed + number)]
                .map(|(shape, seed)| (Spec { shape, scale: 0.0, seed }, incident))
        })
    });
    each.collect::<Vec<_>>().into_par_iter().for_each(|(spec, incident)| {
        let (workload, incident) = (Workload::new(spec), Some(incident));
        let scenario =
            Scenario { rate: 50.0, broad: 0.1, faults: 0.1, incident, ..Scenario::wave(2.0) };
        if incident.is_some_and(|it| workload.can_have(it)) {
            test(&workload, spec, &scenario);
        }
    });
}

#[test]
fn labels_hold_before_an_incident_and_after_it() {
    each_incident(|workload, spec, scenario| {
        let events = workload.wave().run(scenario);
        assert_eq!(
            events.iter().any(|it| it.incident),
            scenario.incident != Some(Incident::Cables)
        );
        assert!(labels(&events, |it| Some(it as u64)).iter().any(|it| !it.kinds.is_empty()));
        assert_labels(workload, 0, &events, spec);
    });
}

#[test]
fn a_rebooted_switch_ends_with_the_tables_that_the_wave_gave_it() {
    let workload = Workload::new(Spec { shape: Shape::Larkspur, scale: 0.0, seed: 1 });
    let scenario =
        Scenario { incident: Some(Incident::Reboots), broad: 0.0, ..Scenario::wave(1.0) };
    let events = workload.wave().run(&scenario);
    let end = |keep: fn(&&Event) -> bool| {
        let mut all = vec![Tables::default(); workload.network().switch_slots()];
        for change in workload.base().chain(events.iter().filter(keep).map(|it| it.change.clone()))
        {
            change.ops.iter().for_each(|op| all[change.switch.index()].apply(op));
        }
        all
    };
    assert!(end(|_| true) == end(|it| !it.incident));
    assert!(end(|_| true) != end(|it| !it.incident || it.installed_us < 600_000));
}

#[test]
fn a_new_link_is_safe_and_a_new_rack_is_a_black_hole() {
    each_incident(|workload, _, scenario| {
        let mut oracle = loaded(workload);
        for cabling in workload.wave().cablings(scenario).into_iter().take(4) {
            let step = Step { edits: cabling.edits, ..Step::default() };
            assert_eq!(oracle.judge(&step).kinds(), cabling.kinds);
        }
    });
}
