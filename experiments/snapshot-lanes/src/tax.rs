//! What snapshots cost the in-order thread. The core isn't run.

use std::collections::VecDeque;
use std::sync::mpsc;
use std::time::Instant;

use crate::subject::{Subject, ns, resident_gib};

/// The wave is dealt to the intervals in blocks of this many steps, so that they meet like changes.
const BLOCK: usize = 4000;

#[derive(clap::Args)]
pub struct Args {
    /// Steps between snapshots, where 0 takes none
    #[arg(long, value_delimiter = ',', default_value = "0")]
    every: Vec<usize>,
    /// How many snapshots live at once
    #[arg(long, default_value_t = 8)]
    keep: usize,
    #[arg(long)]
    cue: bool,
}

pub fn run(subject: &Subject, args: &Args) {
    let mut engine = subject.load(subject.scopes(1)).remove(0);
    let (loaded_gib, (bin, dropped)) = (resident_gib(), mpsc::channel());
    std::thread::spawn(move || dropped.into_iter().for_each(drop));
    println!("loaded");
    if args.cue {
        std::io::stdin().read_line(&mut String::new()).unwrap();
    }
    let mut kept = VecDeque::new();
    let mut times = vec![(Vec::new(), Vec::new()); args.every.len()];
    for (index, (event, step)) in subject.events.iter().zip(&subject.steps).enumerate() {
        let turn = index / BLOCK % args.every.len();
        let (every, (narrow, taking)) = (args.every[turn], &mut times[turn]);
        if every == 0 {
            kept.clear();
        }
        let (tables, proof, mut laps) = engine.note_step(step);
        let (proof, begun) = (proof.expect("it has a proof"), Instant::now());
        drop(proof.suspects(tables, &tables.scope));
        laps.sift = ns(begun);
        if every > 0 && index % every == 0 {
            let begun = Instant::now();
            kept.push_back((tables.snapshot(), proof.snapshot()));
            taking.push(ns(begun));
        }
        engine.close_step(step, &mut laps);
        if kept.len() > args.keep {
            bin.send(kept.pop_front()).unwrap();
        }
        narrow.extend((!event.broad).then_some(laps.apply + laps.note + laps.sift + laps.settle));
    }
    for (every, (mut narrow, mut taking)) in args.every.iter().zip(times) {
        narrow.sort_unstable();
        taking.sort_unstable();
        let mean = narrow.iter().sum::<u64>() as f64 / 1e3 / narrow.len() as f64;
        let median = |all: &[u64]| all.get(all.len() / 2).map_or(0.0, |&it| it as f64 / 1e3);
        let (p50, taking) = (median(&narrow), median(&taking));
        println!(
            "every {every}: a narrow change takes {p50:.1} us (mean {mean:.1}), and a snapshot {taking:.1}"
        );
    }
    println!(
        "memory: {loaded_gib:.2} GiB loaded, {:.2} with {} snapshots",
        resident_gib(),
        kept.len()
    );
    std::process::exit(0);
}
