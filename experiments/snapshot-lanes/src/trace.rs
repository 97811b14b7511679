//! Writes down what each step costs, stage by stage, on one thread.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::Instant;

use hopcheck_core::{Core, Kinds, Question, Sweeping};
use hopcheck_engine::Opened;
use hopcheck_model::{Judgement, Step};
use hopcheck_tables::Budget;

use crate::subject::{Subject, ns, resident_gib, thread_ns};

#[derive(clap::Args)]
pub struct Args {
    out: PathBuf,
    /// Work that the core gets in order
    #[arg(long, default_value_t = 16_000)]
    quick: u64,
    /// Work after which a slow step is cut off
    #[arg(long, default_value_t = 200_000_000)]
    cap: u64,
    /// Seconds for all slow steps, spread over the wave. Those that find none left aren't measured
    #[arg(long, default_value_t = 80.0)]
    slow_s: f64,
    /// Hold only one of so many ranges of destinations
    #[arg(long, default_value_t = 1)]
    shards: usize,
    #[arg(long, default_value_t = 0)]
    shard: usize,
    /// Also weigh each verdict against unmodelled rules
    #[arg(long)]
    qualify: bool,
}

pub fn question<'a>(step: &'a Step, opened: Opened<'a>) -> Question<'a> {
    let (scope, fence, none) = (&opened.tables.scope, opened.fence, Kinds::empty());
    let (proved, sweeping) = (opened.proof.map(|it| it as _), Some(Sweeping::default()));
    Question { step, scope, witnessed: none, told: none, fence, fewest_broad: 64, proved, sweeping }
}

pub fn run(subject: &Subject, args: &Args) {
    let begun = Instant::now();
    let mut engine = subject.load(vec![subject.scopes(args.shards).remove(args.shard)]).remove(0);
    println!("loaded in {:.0} s, {:.2} GiB", begun.elapsed().as_secs_f64(), resident_gib());
    println!("unmodelled switches: {}", engine.unmodelled_switches());
    let mut out = BufWriter::new(File::create(&args.out).unwrap());
    let head =
        "at_us switch incident broad ops apply note sift settle quick qualify slow work state tag";
    writeln!(out, "{}", head.replace(' ', "\t")).unwrap();
    let (mut core, mut slow_ns, mut wrong) = (Core::default(), 0, 0);
    for (index, (event, step)) in subject.events.iter().zip(&subject.steps).enumerate() {
        let (cpu, wall) = (thread_ns(), Instant::now());
        let (opened, mut laps) = engine.open_step(step);
        let (mut quick, mut slow, mut work, mut state, mut aside) = (0, 0, 0, "cleared", (0, 0));
        let mut judgement = Judgement::default();
        if !opened.suspects.is_empty() {
            let mut judge = |most| {
                let mut budget = Budget(most);
                let it =
                    core.judge(opened.tables, opened.suspects, question(step, opened), &mut budget);
                (it, most - budget.0)
            };
            let begun = Instant::now();
            ((judgement, work), state) = (judge(args.quick), "quick");
            quick = ns(begun);
            let share = 0.1 + 0.9 * index as f64 / subject.steps.len() as f64;
            if judgement.doubt.is_some() && slow_ns as f64 / 1e9 > args.slow_s * share {
                state = "skipped";
            } else if judgement.doubt.is_some() {
                let (cpu, wall) = (thread_ns(), Instant::now());
                (judgement, work) = judge(args.cap);
                slow = thread_ns() - cpu;
                (slow_ns, aside) = (slow_ns + slow, (slow, ns(wall)));
                state = if judgement.doubt.is_some() { "capped" } else { "slow" };
            }
        }
        wrong += usize::from(subject.is_wrong(index, &judgement));
        let begun = Instant::now();
        if args.qualify {
            engine.qualify_step(step, judgement);
        }
        let qualify = ns(begun);
        engine.close_step(step, &mut laps);
        // Time off the core is taken from the longest stage.
        let off = (ns(wall) - aside.1).saturating_sub(thread_ns() - cpu - aside.0);
        let mut all = [laps.apply, laps.note, laps.sift, laps.settle, quick, qualify];
        all.iter_mut().max().into_iter().for_each(|it| *it = it.saturating_sub(off));
        let (switch, ops) = (event.change.switch.0, event.change.ops.len());
        let (incident, broad) = (u8::from(event.incident), u8::from(event.broad));
        write!(out, "{}\t{switch}\t{incident}\t{broad}\t{ops}", event.installed_us).unwrap();
        all.iter().for_each(|it| write!(out, "\t{it}").unwrap());
        let op = event.change.ops.first().map(|op| format!("{op:?}")).unwrap_or_default();
        let op = op.split([' ', '(']).next().unwrap();
        writeln!(out, "\t{slow}\t{work}\t{state}\t{op}/{}", event.tag).unwrap();
        if all.iter().sum::<u64>() + slow > 50_000_000 {
            out.flush().unwrap();
        }
    }
    out.flush().unwrap();
    println!("done: {} steps, {wrong} wrong, {:.2} GiB", subject.steps.len(), resident_gib());
    std::process::exit(0);
}
