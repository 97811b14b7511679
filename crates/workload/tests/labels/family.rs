//! Draws of the family, and the shapes that are built like them.

use super::{assert_labels, loaded, seeds, shuffled};
use clap::ValueEnum;
use hopcheck_model::{Header, Op};
use hopcheck_workload::{Scenario, Shape, Spec, Timing, Workload};
use rayon::prelude::*;

/// The larger counts take in each operator's shape too.
fn each_draw(count: u64, test: impl Fn(Spec) + Sync) {
    let of = |shape, count| (1..=count * seeds()).map(move |seed| Spec { shape, scale: 0.0, seed });
    let others = Shape::value_variants().iter().filter(|&&it| it != Shape::Family && count > 6);
    let mut all: Vec<_> =
        of(Shape::Family, count).chain(others.flat_map(|&it| of(it, 1))).collect();
    all.retain(Spec::is_drawn);
    all.into_par_iter().for_each(&test);
}

/// Slow enough that scripts end, and their addresses are used again.
fn dense() -> Scenario {
    Scenario { rate: 80.0, broad: 0.1, faults: 0.1, ..Scenario::wave(2.0) }
}

#[test]
fn labels_hold_in_any_order() {
    each_draw(8, |spec| {
        let workload = Workload::new(spec);
        let mut events = workload.wave().run(&dense());
        // Shuffled, a broad fault would stand for most of the wave, and void its labels.
        for event in events.iter_mut().filter(|event| event.upset.is_some()) {
            (event.change.ops, event.change.expect) = Default::default();
            (event.upset, event.kinds) = (None, &[]);
        }
        let events = shuffled(events, workload.network().switch_slots(), spec.seed);
        assert!(events.iter().any(|event| !event.kinds.is_empty()));
        assert!(assert_labels(&workload, 0, &events, spec) > events.len() * 2 / 3);
    });
}

#[test]
fn labels_hold_around_broad_faults_in_true_order() {
    each_draw(6, |spec| {
        let workload = Workload::new(spec);
        let scenario = Scenario { broad: 0.25, timing: Some(Timing::default()), ..dense() };
        let mut events = workload.wave().run(&scenario);
        events.sort_by_key(|event| (event.installed_us, event.change.seq));
        assert!(assert_labels(&workload, 0, &events, spec) > events.len() / 3);
    });
}

#[test]
fn a_deny_that_is_lifted_in_front_of_a_firewall_may_open_a_dead_end() {
    let dead_ends = |seed| {
        let spec = Spec { shape: Shape::Firewalled, scale: 0.0, seed };
        let workload = Workload::new(spec);
        let (mut oracle, mut count) = (loaded(&workload), 0);
        let events = workload.wave().run(&Scenario { broad: 0.5, faults: 0.0, ..dense() });
        for event in events.into_iter().filter(|it| it.broad && it.upset.is_none()) {
            let is_lift = matches!(event.change.ops[..], [Op::DeleteFilter { .. }]);
            let step = event.change.into();
            if is_lift && event.open.len() < 3 {
                let kinds = oracle.judge(&step).kinds();
                assert!(kinds.iter().all(|it| event.open.contains(it)), "{spec:?}: {step:?}");
                count += kinds.len();
            } else {
                oracle.apply(&step);
            }
        }
        count
    };
    assert!((1..=12 * seeds()).into_par_iter().map(dead_ends).sum::<usize>() > 0);
}

#[test]
fn a_respelled_draw_forwards_alike() {
    each_draw(6, |spec| {
        let [plain, respelled] = [Workload::new(spec), Workload::respelled(spec)];
        let changes = |it: &Workload| it.wave().run(&dense()).into_iter().map(|it| it.change);
        assert!(changes(&plain).eq(changes(&respelled)));
        let has_lists = !plain.describe().unwrap().contains("no ACLs");
        assert_eq!(has_lists, !plain.base().eq(respelled.base()));

        // Both must end each entry's corner cases alike.
        let oracles = [loaded(&plain), loaded(&respelled)];
        let lines = plain.base().chain(respelled.base());
        for line in lines.filter(|line| !plain.network().switch(line.switch).transit).step_by(3) {
            for op in line.ops.iter() {
                let Op::SetFilter(filter) = op else { continue };
                let it = filter.matching;
                let (vrf, dst) = plain.blocks().next().unwrap();
                let family = it.family().unwrap_or(dst.family());
                for dport in [it.dport.first, it.dport.last, it.dport.last.wrapping_add(1)] {
                    let header = Header {
                        src: it.src.map_or(0, |src| src.bits),
                        proto: it.proto.first as u8,
                        sport: it.sport.first,
                        dscp: it.dscp.first as u8,
                        dport,
                        ..Header::to(it.vrf.unwrap_or(vrf), family, it.dst.map_or(0, |it| it.bits))
                    };
                    let ends = oracles.each_ref().map(|oracle| {
                        let trace = oracle.trace(&header, (line.switch, Some("h1".into())), 4).0;
                        trace.paths.iter().map(|it| (it.end, it.hops.len())).collect::<Vec<_>>()
                    });
                    assert_eq!(ends[0], ends[1], "{spec:?}: {header:?}");
                }
            }
        }
    });
}
