//! Plays one machine's share of the switches through waves at rising rates, and checks each answer
//! against its label. One `hopcheck bench` can't offer what 32 verifier machines can take.
//!
//! ```sh
//! many-machines - - SHAPE SCALE network
//! many-machines SERVER CREDENTIAL SHAPE SCALE load
//! many-machines SERVER CREDENTIAL SHAPE SCALE I N THREADS START_UNIX_S BROAD RATE:SECONDS...
//! ```
//!
//! It prints a line of JSON for each second, with histograms that can be added up over machines.

use std::collections::BTreeMap;
use std::io::Write;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use hopcheck_client::replay::{Replay, Trace};
use hopcheck_client::{Client, Target};
use hopcheck_model::input::Input;
use hopcheck_model::json::Json;
use hopcheck_model::{Outcome, Verdict};
use hopcheck_workload::{Kinds, Scenario, Shape, Spec, Workload};
use serde::Serialize;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PATIENCE_US: i64 = 8_000_000;

struct Label {
    second: u64,
    kinds: Kinds,
    is_broad: bool,
}

/// Each histogram counts waits by `ceil(100 × ln(µs))`.
#[derive(Default, Serialize)]
struct Second {
    sent: u64,
    wrong: u64,
    waits: BTreeMap<u32, u64>,
    acks: BTreeMap<u32, u64>,
    longest_broad_us: u64,
}

impl Second {
    fn note(&mut self, label: &Label, verdict: &Verdict) {
        let result = if label.kinds.is_empty() { Outcome::Safe } else { Outcome::Unsafe };
        self.wrong += u64::from(verdict.result != result || verdict.kinds() != label.kinds);
        let since = |us: Option<u64>| Some(us?.saturating_sub(verdict.at_us?).max(1));
        let (wait_us, ack_us) = (since(verdict.answered_us), since(verdict.acked_us));
        for (histogram, us) in [(&mut self.waits, wait_us), (&mut self.acks, ack_us)] {
            let bucket = us.map(|us| (100.0 * (us as f64).ln()).ceil() as u32);
            bucket.into_iter().for_each(|bucket| *histogram.entry(bucket).or_default() += 1);
        }
        let broad_us = wait_us.filter(|_| label.is_broad).unwrap_or(0);
        self.longest_broad_us = self.longest_broad_us.max(broad_us);
    }
}

fn main() -> anyhow::Result<()> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [server, credential, shape, scale, rest @ ..] = &words[..] else {
        anyhow::bail!("see the top of main.rs for the arguments");
    };
    let shape = Shape::from_str(shape, false).map_err(anyhow::Error::msg)?;
    let workload = Workload::new(Spec { shape, scale: scale.parse()?, seed: 1 });
    if rest == ["network"] {
        println!("{}", Json(workload.network(), workload.network()));
        return Ok(());
    }
    let target = Target::new(server)?.with_credential(credential.as_ref())?;
    let [index, count, threads, start_s, broad, stages @ ..] = rest else {
        return load(&target, workload);
    };
    let (index, count, threads): (usize, usize, usize) =
        (index.parse()?, count.parse()?, threads.parse()?);
    let mut shares: Vec<(Trace, Vec<Label>)> = (0..threads).map(|_| Default::default()).collect();
    let (mut wave, mut offset_us) = (workload.wave(), 0);
    for stage in stages {
        let (rate, seconds) = stage.split_once(':').context("a stage is RATE:SECONDS")?;
        for _ in 0..seconds.parse()? {
            let second =
                Scenario { rate: rate.parse()?, broad: broad.parse()?, ..Scenario::wave(1.0) };
            for mut event in wave.run(&second) {
                let switch = event.change.switch.index();
                if switch % count == index {
                    let (trace, labels) = &mut shares[switch / count % threads];
                    event.change.at_us = event.change.at_us.map(|at_us| at_us + offset_us);
                    let line = Json(workload.network(), &event.change).to_string();
                    trace.push(labels.len() as u64, line.into_bytes().into_boxed_slice().into())?;
                    let second = offset_us / 1_000_000;
                    labels.push(Label { second, kinds: event.kinds, is_broad: event.broad });
                }
            }
            offset_us += 1_000_000;
        }
    }
    let start_us = start_s.parse::<i64>()? * 1_000_000;
    let end_us = start_us + offset_us as i64 + PATIENCE_US;
    std::thread::scope(|scope| {
        let play = |(trace, labels)| {
            let target = &target;
            scope.spawn(move || play(target, trace, labels, start_us, end_us))
        };
        let playing: Vec<_> = shares.into_iter().map(play).collect();
        playing.into_iter().try_for_each(|it| it.join().unwrap())
    })
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

fn play(
    target: &Target,
    trace: Trace,
    labels: Vec<Label>,
    start_us: i64,
    end_us: i64,
) -> anyhow::Result<()> {
    let mut seconds = BTreeMap::<u64, Second>::new();
    labels.iter().for_each(|label| seconds.entry(label.second).or_default().sent += 1);
    runtime()?.block_on(async {
        let replay = Replay::connect(&Client::new(target), trace, Default::default()).await?;
        let now_us = replay.service_time_us();
        ensure!(now_us < start_us, "ready {} ms after the start", (now_us - start_us) / 1000);
        eprintln!("ready {} s early", (start_us - now_us) / 1_000_000);
        let running = replay.run(start_us, |id, verdict| {
            let label = &labels[id as usize];
            seconds.entry(label.second).or_default().note(label, &verdict);
            Ok(())
        });
        let limit = Duration::from_micros((end_us - now_us) as u64);
        Ok(tokio::time::timeout(limit, running).await.unwrap_or(Ok(()))?)
    })?;
    for second in seconds {
        println!("{}", serde_json::to_string(&second)?);
    }
    Ok(())
}

fn load(target: &Target, workload: Workload) -> anyhow::Result<()> {
    let (reader, mut writer) = std::io::pipe()?;
    std::thread::spawn(move || {
        let text = |change| format!("{}\n", Json(workload.network(), &change));
        let mut parts = workload.map_base(|part| part.into_iter().map(text).collect::<String>());
        parts.try_for_each(|part| writer.write_all(part.as_bytes()))
    });
    let input = Input::new("the base", reader)?;
    let loaded = runtime()?.block_on(async { Client::new(target).load(input, drop).await })?;
    ensure!(loaded.bad_lines == 0, "the cluster refused part of the base");
    println!("loaded {} rules", loaded.operations);
    Ok(())
}
