//! After each sweep, the root causes that stand unexcused for each header equal the model's: through
//! expects, waivers, flaps, edits, rewrites, failovers, restores, retention and any cut of shards.

use std::collections::BTreeSet;

use hopcheck_faults::stored;
use hopcheck_faults::sweep::{Debts, Found, Origin, Sweep, Swept};
use hopcheck_model::{Expect, Header, Key, KeyRange, Kind, Prefix, Scope, Waiver};
use rand::prelude::*;

use super::alerts::brief;
use super::model::Model;
use super::world::{World, forgetful, headers};

/// How often each thing was so for a header after a sweep.
#[derive(Debug, Default)]
struct Counts {
    paging: usize,
    owed: usize,
    retired: usize,
    meant: usize,
    quiet: usize,
}

fn host(header: Header) -> Scope {
    KeyRange::of(header.vrf, Prefix::host(header.family, header.dst)).into()
}

fn check(seed: u64, counts: &mut Counts) {
    let settings = if seed.is_multiple_of(5) { forgetful() } else { Default::default() };
    let mut world = World::with(seed, settings);
    (world.has_flaps, world.is_varied) = (seed % 2 == 1, seed % 4 > 1);
    let (mut model, mut debts) = (Model::new(&world), Debts::default());
    let (mut retiring, mut now_ms) = (Vec::<Waiver>::new(), 1_000_000);
    world.log(debts.hold());
    let sweep_chance = [1.0, 0.5, 0.15][seed as usize / 4 % 3];
    for turn in 0..40 {
        now_ms += 1000;
        if world.rng.random_ratio(1, 5) {
            let before = world.waivers.len();
            world.toggle_waiver(now_ms);
            if let Some(new) = world.waivers.get(before).filter(|_| world.rng.random_bool(0.5)) {
                println!("retiring {:?}", new.expect.matching.dst);
                model.note_retiring(&new.expect);
                retiring.push(new.clone());
            }
        } else {
            let (step, judgement) = world.step();
            let position = world.ledger().head().position;
            let expects = Vec::from_iter(step.expectations().map(brief));
            println!(
                "{position}: {:?} {:?} {expects:?}: {}",
                Vec::from_iter(step.ops()),
                step.edits,
                judgement.outcome()
            );
            model.note_step(position, &step);
        }
        if !world.rng.random_bool(sweep_chance) {
            continue;
        }
        let mut sweep = Sweep::new(&world.ledger(), debts, now_ms).unwrap();
        sweep.waivers = world.waivers.iter().map(|it| it.expect.clone()).collect();
        sweep.retiring = std::mem::take(&mut retiring);
        sweep.watches = headers().map(host).collect();
        let cuts = Vec::from_iter(
            headers().filter(|_| world.rng.random_ratio(1, 8)).map(|it| Key::of(&it)),
        );
        let swept = sweep.run_on(&world.ledger(), &cuts).unwrap();
        println!("swept: {}", serde_json::to_string(&swept.debts).unwrap());
        model.note_sweep();
        compare(&swept, &model, &sweep.waivers, &format!("seed {seed}, turn {turn}"), counts);
        world.log(swept.debts.hold());
        debts = stored::decode(&stored::encode(&swept.debts)).unwrap();
    }
}

fn compare(swept: &Swept, model: &Model, waivers: &[Expect], place: &str, counts: &mut Counts) {
    assert!(swept.too_complex.is_empty() && !swept.has_gap, "{place}");
    let paging = model.paging(waivers);
    for ((header, expected), faults) in paging.iter().zip(&swept.watched) {
        let listed =
            BTreeSet::from_iter(faults.iter().map(|it| (it.witness.kind, it.cause.clone())));
        assert_eq!(listed, *expected, "{place}: {}", header.family.address(header.dst));
    }
    let standing =
        BTreeSet::from_iter(swept.standing.iter().map(|it| (it.witness.kind, it.cause.clone())));
    assert_eq!(standing, paging.values().flatten().cloned().collect(), "{place}");

    // Each step that owes something is found once for each kind, and so is nothing else that is owed.
    let owing =
        paging.iter().filter_map(|(header, causes)| Some((model.owed_since(header)?, causes)));
    let owing: BTreeSet<(_, Kind)> =
        owing.flat_map(|(since, all)| all.iter().map(move |it| (since, it.0))).collect();
    for &(step, kind) in &owing {
        let is_its = |it: &&_| matches!(it, Found { origin: Origin::Owed(since), fault, .. } if since.position == step && fault.witness.kind == kind);
        assert_eq!(swept.found.iter().filter(is_its).count(), 1, "{place}: {step} {kind}");
    }
    let kinds = BTreeSet::from_iter(swept.found.iter().map(|it| it.fault.witness.kind));
    assert_eq!(kinds, standing.iter().map(|it| it.0).collect(), "{place}");

    let [retired, meant] = model.excused();
    counts.paging += paging.values().filter(|it| !it.is_empty()).count();
    counts.quiet += paging.values().filter(|it| it.is_empty()).count();
    counts.owed += owing.len();
    counts.retired += retired;
    counts.meant += meant;
}

#[test]
fn a_sweep_lists_just_what_the_model_pages() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let mut counts = Counts::default();
    (number("HOPCHECK_FIRST_SEED", 0)..number("HOPCHECK_SEEDS", 120))
        .for_each(|it| check(it, &mut counts));
    let Counts { paging, owed, retired, meant, quiet } = counts;
    assert!([paging, owed, meant, quiet].iter().all(|it| *it > 500) && retired > 25, "{counts:?}");
}
