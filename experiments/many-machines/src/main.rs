//! Plays one machine's share of the switches through waves at rising rates, and checks each answer
//! against its label. One `hopcheck bench` can't offer what 32 verifier machines can take.
//!
//! ```sh
//! many-machines - - SHAPE SCALE network
//! many-machines SERVER CREDENTIAL SHAPE SCALE load
//! many-machines SERVER CREDENTIAL SHAPE SCALE I N THREADS START_UNIX_S BROAD RATE:SECONDS...
//! ```
//!
//! Each switch has a connection, or with `POOLED=1` each thread has one for all its switches.
//! `BROAD` is a share of the changes, or from 1 up a number a second. With `KEEP=FILE` the waves are
//! kept there, for later runs with the same arguments, and a start of 0 only makes them.
//! It prints a line of JSON for each second, with histograms that can be added up over machines.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use hopcheck_client::replay::{Replay, Trace};
use hopcheck_client::{Client, Event, SessionOptions, Target};
use hopcheck_model::input::Input;
use hopcheck_model::json::Json;
use hopcheck_model::{Kind, Outcome, Verdict};
use hopcheck_workload::{Scenario, Shape, Spec, Workload};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PATIENCE_US: i64 = 8_000_000;

/// One thread's lines.
type Share = (Vec<Bytes>, Vec<Label>);

#[derive(Serialize, Deserialize)]
struct Label {
    at_us: u64,
    kinds: Vec<Kind>,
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
        if verdict.result != result || verdict.kinds() != label.kinds {
            self.wrong += 1;
            let Verdict { switch, seq, result, reason, .. } = verdict;
            eprintln!("wrong: {switch:?} {seq:?} is {result:?} {reason:?}, not {:?}", label.kinds);
        }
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
    let target = match credential.as_str() {
        "-" => Target::new(server)?,
        file => Target::new(server)?.with_credential(file.as_ref())?,
    };
    let [index, count, threads, start_s, broad, stages @ ..] = rest else {
        return load(&target, workload);
    };
    let (index, count, threads): (usize, usize, usize) =
        (index.parse()?, count.parse()?, threads.parse()?);
    let keep = std::env::var_os("KEEP");
    let shares: Vec<Share> = match keep.as_ref().and_then(|file| std::fs::read(file).ok()) {
        Some(kept) => postcard::from_bytes(&kept)?,
        None => {
            let shares = make(&workload, [index, count, threads], broad.parse()?, stages)?;
            keep.map(|file| std::fs::write(file, postcard::to_stdvec(&shares).unwrap()))
                .transpose()?;
            shares
        }
    };
    if start_s == "0" {
        return Ok(());
    }
    let length_us =
        shares.iter().filter_map(|it| it.1.last()).map(|it| it.at_us).max().unwrap_or(0);
    let start_us = start_s.parse::<i64>()? * 1_000_000;
    let end_us = start_us + length_us as i64 + PATIENCE_US;
    std::thread::scope(|scope| {
        let play = |(thread, (lines, labels))| {
            let target = &target;
            let home = std::env::var_os("POOLED").map(|_| index * threads + thread);
            scope.spawn(move || play(target, lines, labels, home, start_us..end_us))
        };
        let playing: Vec<_> = shares.into_iter().enumerate().map(play).collect();
        playing.into_iter().try_for_each(|it| it.join().unwrap())
    })
}

fn make(
    workload: &Workload,
    [index, count, threads]: [usize; 3],
    broad: f64,
    stages: &[String],
) -> anyhow::Result<Vec<Share>> {
    let mut shares: Vec<Share> = (0..threads).map(|_| Default::default()).collect();
    let (mut wave, mut offset_us) = (workload.wave(), 0);
    for stage in stages {
        let (rate, seconds) = stage.split_once(':').context("a stage is RATE:SECONDS")?;
        let rate: f64 = rate.parse()?;
        let broad = if broad < 1.0 { broad } else { broad / rate };
        for _ in 0..seconds.parse()? {
            let second = Scenario { rate: rate as _, broad, ..Scenario::wave(1.0) };
            for mut event in wave.run(&second) {
                let switch = event.change.switch.index();
                if switch % count == index {
                    let (lines, labels) = &mut shares[switch / count % threads];
                    event.change.at_us = event.change.at_us.map(|at_us| at_us + offset_us);
                    let line = Json(workload.network(), &event.change).to_string();
                    lines.push(line.into_bytes().into_boxed_slice().into());
                    let at_us = event.change.at_us.unwrap_or_default();
                    labels.push(Label {
                        at_us,
                        kinds: event.kinds.to_vec(),
                        is_broad: event.broad,
                    });
                }
            }
            offset_us += 1_000_000;
        }
    }
    Ok(shares)
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

/// `home` is the gateway for a pooled connection.
fn play(
    target: &Target,
    lines: Vec<Bytes>,
    labels: Vec<Label>,
    home: Option<usize>,
    span_us: Range<i64>,
) -> anyhow::Result<()> {
    let mut seconds = BTreeMap::<u64, Second>::new();
    labels.iter().for_each(|label| seconds.entry(label.at_us / 1_000_000).or_default().sent += 1);
    let mut note = |id: u64, verdict: Verdict| {
        let label = &labels[id as usize];
        seconds.entry(label.at_us / 1_000_000).or_default().note(label, &verdict);
    };
    let check_early = |now_us: i64| {
        ensure!(now_us < span_us.start, "ready {} ms late", (now_us - span_us.start) / 1000);
        Ok(Duration::from_micros((span_us.end - now_us) as u64))
    };
    // The busiest switch has a tenth of all changes, which is too much for one thread.
    let mut pooled = tokio::runtime::Builder::new_multi_thread();
    let runtime =
        if home.is_some() { pooled.worker_threads(2).enable_all().build()? } else { runtime()? };
    runtime.block_on(async {
        let client = Client::new(target);
        if let Some(home) = home {
            let now_us = client.clock_offset_us().await?.0 + hopcheck_api::unix_us();
            let limit = check_early(now_us)?;
            let start = Instant::now() + Duration::from_micros((span_us.start - now_us) as u64);
            let running = pool(&client, home, lines, &labels, start, note);
            return anyhow::Ok(timeout(limit, running).await.unwrap_or(()));
        }
        let mut trace = Trace::default();
        (0..).zip(lines).try_for_each(|(id, line)| trace.push(id, line))?;
        let replay = Replay::connect(&client, trace, Default::default()).await?;
        let limit = check_early(replay.service_time_us())?;
        let running = replay.run(span_us.start, |id, verdict| Ok(note(id, verdict)));
        Ok(timeout(limit, running).await.unwrap_or(Ok(()))?)
    })?;
    for second in seconds {
        println!("{}", serde_json::to_string(&second)?);
    }
    Ok(())
}

/// Sends what is due every millisecond or so.
async fn pool(
    client: &Client,
    home: usize,
    lines: Vec<Bytes>,
    labels: &[Label],
    start: Instant,
    mut note: impl FnMut(u64, Verdict),
) {
    let (tell, mut events) = tokio::sync::mpsc::unbounded_channel();
    let options = SessionOptions { acks: true, own_connection: Some(home), ..Default::default() };
    let (session, driver) = client.session(options, move |event| drop(tell.send(event)));
    tokio::spawn(driver);
    session.sync().await;
    let now_us = || start.elapsed().as_micros() as u64;
    let send = async {
        let mut lines = (0..).zip(lines).peekable();
        while let Some(&(next, _)) = lines.peek() {
            sleep_until(start + Duration::from_micros(labels[next as usize].at_us)).await;
            let now_us = now_us();
            let is_due = |(id, _): &(u64, Bytes)| labels[*id as usize].at_us <= now_us;
            session.send_all(std::iter::from_fn(|| lines.next_if(is_due)));
        }
    };
    let receive = async {
        let (mut acked_us, mut left) = (vec![None; labels.len()], labels.len());
        while left > 0 {
            match events.recv().await.expect("the session lasts") {
                Event::Held { .. } => {}
                Event::Acked { id, .. } => acked_us[id as usize] = Some(now_us()),
                Event::Answered { id, mut verdict } => {
                    verdict.at_us = Some(labels[id as usize].at_us);
                    verdict.answered_us = Some(now_us());
                    verdict.acked_us = acked_us[id as usize].or(verdict.answered_us);
                    note(id, verdict);
                    left -= 1;
                }
            }
        }
    };
    tokio::join!(send, receive);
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
