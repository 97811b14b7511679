//! The router, a gate that keeps its side of the bargain, and the network between take steps in any order.

use std::collections::VecDeque;

use hopcheck_model::Action;
use rand::prelude::*;

use super::*;

fn draw(rng: &mut StdRng) -> Op {
    let action = [None, Some(Action::Deliver), Some(Action::Discard)].choose(rng).unwrap().clone();
    if rng.random_ratio(1, 6) { port(rng.random()) } else { route(rng.random_range(0..5), action) }
}

/// Returns how many changes passed the gate, and how many reports met one.
fn try_seed(seed: u64) -> (usize, usize) {
    let (mut scene, rng) = (Scene::new(), &mut StdRng::seed_from_u64(seed));
    let (mut wire, mut gated) = (VecDeque::new(), Vec::<(Seq, Op)>::new());
    // The latest that the leader has heard, which is true however long ago it was said.
    let (mut quiet_at, mut installed, mut refusals) = (Seq(0), Seq(0), 0);
    let mut rules = Vec::new();
    for step in 0..300 {
        let reported = scene.log.iter().rfind(|it| it.time_us.is_some()).unwrap().seq;
        match rng.random_range(0..12) {
            0 | 1 => {
                let op = if rng.random_ratio(1, 5) {
                    deny(&format!("ban {step}"), 5, rng.random_range(0..5))
                } else {
                    draw(rng)
                };
                let key = |op| Key::of(op).map(Key::widened);
                let is_free = gated.iter().all(|it| it.0 <= installed || key(&it.1) != key(&op));
                if reported <= quiet_at && is_free {
                    gated.push((scene.gate(std::slice::from_ref(&op)), op));
                }
            }
            2 | 3 => {
                let install = gated.last().map(|it| it.1.clone()).filter(|_| rng.random());
                match install.unwrap_or_else(|| draw(rng)) {
                    Op::SetFilter(_) => {
                        rules.push(deny(&format!("nft {step}"), -1 - step, rng.random_range(0..5)));
                        scene.write_rules(&rules);
                    }
                    op if Key::of(&op).unwrap().value_in(&scene.router) != op => scene.write(op),
                    _ => {}
                }
            }
            4 | 5 => {
                scene.now_us += rng.random_range(0..WITHIN_US / 5);
                scene.observe(Vec::new(), false);
            }
            6 | 7 => _ = scene.read(),
            8 => scene.reporter.handle_last_seq(scene.last_seq()),
            9 => {
                installed = installed.max(scene.reporter.installed());
                let progress = scene.reporter.progress().filter(|_| scene.reporter.is_quiet());
                quiet_at = progress.map_or(quiet_at, |it| it.seq);
            }
            _ => {
                if wire.pop_front().is_some_and(|it| !scene.deliver(it)) {
                    assert!(wire.is_empty(), "seed {seed}: a report overtakes a refused one");
                    refusals += 1;
                }
            }
        }
        while let Some((id, change)) = scene.reporter.poll_change() {
            wire.push_back((id, change.clone()));
        }
        if scene.reporter.is_quiet() && !scene.reporter.backlog.has_a_change() {
            let pending = gated.iter().filter(|it| it.0 > scene.reporter.installed());
            must_differ_only_by(&scene, pending.map(|it| &it.1).collect(), seed);
        }
    }
    wire.into_iter().for_each(|it| _ = scene.deliver(it));
    scene.settle();
    scene.wait();
    must_differ_only_by(&scene, Vec::new(), seed);
    assert_eq!(scene.reporter.installed(), scene.last_seq(), "seed {seed}");
    (gated.len(), refusals)
}

fn must_differ_only_by(scene: &Scene, pending: Vec<&Op>, seed: u64) {
    for op in scene.router.ops_to_reach(&scene.record()) {
        let is_a_used_id = match &op {
            Op::SetFilter(it) => it.ports.is_some(),
            op => matches!(op, Op::SetPremise(it) if it.id.starts_with("ban")),
        };
        assert!(is_a_used_id || pending.contains(&&op), "seed {seed}: {op:?}");
    }
}

#[test]
fn a_quiet_agents_record_is_its_routers_tables_but_for_what_is_not_yet_installed() {
    let (gated, refusals) = (0..200).map(try_seed).fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    assert!(gated > 1000 && refusals > 100, "{gated} changes passed, and {refusals} met a report");
}
