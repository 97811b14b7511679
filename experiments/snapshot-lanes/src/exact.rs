//! Holds verdicts that are all reached off-line, in the smallest parts, against the from-scratch checker.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use hopcheck_compare::{Case, Features, Way, random_case};
use hopcheck_core::{Core, Inquest, Question, Suspect, Sweeping};
use hopcheck_engine::{Engine, Opened, Settings};
use hopcheck_model::{Judgement, Scope};
use hopcheck_tables::{Budget, Cube, Tables};

use crate::pool::{self, Pool, Task};
use crate::trace::question;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 0)]
    from: u64,
    #[arg(long, default_value_t = 4)]
    threads: u64,
    /// Compare the case in this file instead, under each of the set-ups
    #[arg(long)]
    case: Option<PathBuf>,
    #[command(flatten)]
    features: Features,
    #[command(flatten)]
    pool: pool::Settings,
}

#[derive(Debug, Default)]
struct Tally {
    networks: AtomicU64,
    steps: AtomicU64,
    sifted_later: AtomicU64,
    searched: AtomicU64,
    parts: AtomicU64,
    witnesses: AtomicU64,
    /// Where one thread, on the engine's own tables, is right.
    wrong: AtomicU64,
    wrong_in_order_too: AtomicU64,
}

pub fn run(args: &Args, seconds: f64) {
    let (tally, begun) = (&Tally::default(), Instant::now());
    if let Some(path) = &args.case {
        let (case, pool) =
            (std::fs::read_to_string(path).unwrap().parse().unwrap(), Pool::start(args.pool));
        (0..12).for_each(|seed| compare(seed, &case, false, &pool, tally));
    }
    std::thread::scope(|scope| {
        for first in (0..args.threads).filter(|_| args.case.is_none()).map(|it| args.from + it) {
            scope.spawn(move || {
                let (pool, seeds) = (Pool::start(args.pool), Range { start: first, end: u64::MAX });
                let seeds = seeds.step_by(args.threads as usize);
                let seeds = seeds.take_while(|_| begun.elapsed().as_secs_f64() < seconds);
                for seed in seeds {
                    let case = random_case(seed, Features { no_intents: true, ..args.features });
                    compare(seed, &case, args.features.large, &pool, tally);
                }
            });
        }
    });
    println!("{tally:?}");
    std::process::exit(i32::from(tally.wrong.load(Relaxed) > 0));
}

/// Half of the networks have their steps searched while later ones are applied, and half after the last.
fn compare(seed: u64, case: &Case, is_large: bool, pool: &Pool, tally: &Tally) {
    let (default, tiny) = (Settings::default(), Settings::tiny());
    let sweeping = default.sweeping.map(|it| Sweeping { first_work: 0, ..it });
    let settings = match seed / 2 % 6 {
        _ if is_large => default,
        0 => Settings { proof: None, ..default },
        1 => default,
        2 => Settings { sweeping, ..default },
        3 => Settings { fewest_broad: 1, sweeping, ..default },
        4 => Settings { fewest_broad: 4, ..tiny },
        _ => tiny,
    };
    let mut engine = Engine::with_settings(case.network.clone(), Scope::everything(), settings);
    case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
    engine.finish_load();
    let ((tell, told), mut core) = (mpsc::channel(), Core::default());
    let (mut held, mut in_order) = (std::collections::VecDeque::new(), Vec::new());
    for (number, turn) in case.turns.iter().enumerate() {
        let (step, tell) = (&turn.step, tell.clone());
        let inverse = (turn.way == Way::DryRun).then(|| engine.inverse(step));
        let (tables, proof, mut laps) = engine.note_step(step);
        let fence = proof.map_or(&[][..], |it| it.fence());
        let suspects =
            proof.map_or_else(|| everything(tables), |it| it.suspects(tables, &tables.scope).all);
        let opened = Opened { tables, suspects: &suspects, fence, proof };
        let Settings { fewest_broad, sweeping, .. } = settings;
        let asked = Question { fewest_broad, sweeping, ..question(step, opened) };
        in_order.push(core.judge(tables, &suspects, asked, &mut Budget(1 << 30)));
        let done = Box::new(move |judgement, cost| tell.send((number, judgement, cost)).unwrap());
        // Most suspects are named on the snapshots, and some in a hurry that may just suffice.
        let most = [1, 1, 20, 200][(number + seed as usize / 12) % 4];
        let named = match proof {
            Some(_) if (number + seed as usize / 12).is_multiple_of(4) => None,
            Some(proof) => proof.suspects_within(tables, &tables.scope, most).map(|it| it.all),
            None => Some(suspects),
        };
        tally.sifted_later.fetch_add(u64::from(named.is_none()), Relaxed);
        let (tables, proof) =
            (Arc::new(tables.snapshot()), proof.map(|it| Arc::new(it.snapshot())));
        held.push_back(move || {
            let suspects = named
                .unwrap_or_else(|| proof.as_ref().unwrap().suspects(&tables, &tables.scope).all);
            let fence = proof.as_ref().map_or(&[][..], |it| it.fence());
            let inquest = Inquest::new(step, (&suspects, fence), fewest_broad, 1 << 30);
            let inquest = inquest.sweeping(sweeping, proof.map(|it| it as _));
            pool.add(Task { tables, inquest, weight: 1, done });
        });
        if seed.is_multiple_of(2) && held.len() > 3 {
            held.pop_front().unwrap()();
        }
        engine.close_step(step, &mut laps);
        inverse.inspect(|it| engine.apply(it));
    }
    held.into_iter().rev().for_each(|it| it());
    drop(tell);
    let mut answers: Vec<(usize, Judgement, pool::Cost)> = told.into_iter().collect();
    answers.sort_by_key(|it| it.0);
    assert_eq!(answers.len(), case.turns.len());
    let mut oracle = case.oracle();
    for ((number, answer, cost), turn) in answers.into_iter().zip(&case.turns) {
        let gist = |it: &Judgement| (it.kinds(), it.is_expected(), it.doubt);
        let truth = gist(&oracle.clone().judge(&turn.step));
        let confirmed = oracle.confirm(&turn.step, &answer.violations);
        if gist(&answer) != truth || confirmed.is_err() {
            let is_old = confirmed.is_ok() && gist(&in_order[number]) == gist(&answer);
            let count = if is_old { &tally.wrong_in_order_too } else { &tally.wrong };
            if count.fetch_add(1, Relaxed) < 3 {
                println!(
                    "seed {seed} turn {number}: {:?}, not {truth:?}; {confirmed:?}",
                    gist(&answer)
                );
            }
        }
        tally.steps.fetch_add(1, Relaxed);
        tally.searched.fetch_add(u64::from(cost.parts > 0), Relaxed);
        tally.parts.fetch_add(cost.parts, Relaxed);
        tally.witnesses.fetch_add(answer.violations.len() as u64, Relaxed);
        if turn.way != Way::DryRun {
            oracle.apply(&turn.step);
        }
    }
    tally.networks.fetch_add(1, Relaxed);
}

/// The suspects of an engine that has no proof.
fn everything(tables: &Tables) -> Vec<Suspect> {
    let rewrites = |&id: &_| tables.switch(id).actions.rewrites().next().is_some();
    let rewriters = Vec::from_iter(tables.switch_ids().filter(rewrites));
    let roots = Cube::ALL.dests(tables.layers.vrf_slots());
    roots.map(|root| Suspect::whole(root.into(), rewriters.clone())).collect()
}
