//! `hopcheck replay`.

mod processes;
mod waits;

use super::{Server, locate};
use crate::output::{Printer, progress};
use anyhow::Context;
use hopcheck_client::replay::{Replay, ReplayOptions, Share, Trace};
use hopcheck_model::input::Input;
use hopcheck_model::{Verdict, json};
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;
use waits::Waits;

/// The start is this far ahead of the moment when all switches are connected.
const LEAD_US: i64 = 100_000;
/// Answers are printed this often, by a thread of their own, so that printing adds to no wait.
const PRINT_EVERY: Duration = Duration::from_millis(5);

/// A report in a message of its own costs sender and gateway about 30 microseconds together.
const LONE_REPORTS_A_CORE: usize = 10_000;

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Send a trace as simulated switches would: each change at its at_us, each switch on its own connection
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: Server,
    /// How many processes the switches are dealt among [default: by the trace's size and the cores]
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u16).range(1..))]
    processes: Option<u16>,
    /// Answer `unknown` for a change that has no verdict after this long
    #[arg(long, value_name = "MS")]
    deadline_ms: Option<u64>,
    /// Answer `unknown` (`owed`) for a recorded change that has no verdict after this long, so that its
    /// switch's later verdicts needn't wait. Its own follows, in a line that `settles` it
    #[arg(long, value_name = "MS")]
    release_ms: Option<u64>,
    /// Record each change only if it is safe or expected
    #[arg(long)]
    if_safe: bool,
    /// In a timed trace, how often each switch reports its progress
    #[arg(long, value_name = "MS", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    report_every_ms: u32,
    /// If a process has more progress reports a second than this, it sends them together on one connection [default: 10,000 for each of its cores]
    #[arg(long, value_name = "COUNT")]
    most_lone_reports: Option<u64>,
    /// On several machines: replay only part I, from 0, of N parts of the switches
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    share: Share,
    /// On several machines: start at this time, in microseconds since 1970 by the first gateway's clock
    #[arg(long, value_name = "US", value_parser = clap::value_parser!(i64).range(0..1 << 62))]
    start_at_us: Option<i64>,
    /// Run as one of a parent's processes, which calls the trace by this name
    #[arg(long, hide = true)]
    child_of: Option<String>,
    /// A change file whose lines have at_us, or - for standard input
    trace: PathBuf,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let mut waits = Waits::default();
        match self.processes.map_or_else(|| self.fitting_processes(), usize::from) {
            1 => self.run_here(printer, &mut waits)?,
            count => processes::run(&self, count, printer, &mut waits)?,
        }
        printer.summary()?;
        if !waits.is_empty() {
            printer.text(waits)?;
        }
        Ok(())
    }

    fn fitting_processes(&self) -> usize {
        let is_large = self.trace.metadata().is_ok_and(|file| file.len() > 1 << 20);
        if is_large { (cores() / 4).clamp(1, 8) } else { 1 }
    }

    fn most_lone_reports(&self, processes: usize) -> u64 {
        self.most_lone_reports.unwrap_or((LONE_REPORTS_A_CORE * cores() / processes) as u64)
    }

    fn run_here(&self, printer: &mut Printer, waits: &mut Waits) -> anyhow::Result<()> {
        let parent = self.child_of.is_some().then(processes::Parent::follow);
        let input = Input::open(&self.trace)?;
        let file = self.child_of.clone().unwrap_or_else(|| input.name().into());
        let trace = self.read(input, &file)?;
        let bar = (self.child_of.is_none() && printer.is_json())
            .then(|| progress::bar("replaying", trace.len() as u64));
        let (tell, answers) = mpsc::channel();
        std::thread::scope(|scope| {
            let switches = scope.spawn(|| {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                let ended = runtime.block_on(self.replay(trace, parent, tell));
                runtime.shutdown_background();
                ended
            });
            let answers = answers;
            while let Ok(first) = answers.recv() {
                for news in [first].into_iter().chain(answers.try_iter()) {
                    let Some((line, verdict)) = news else {
                        printer.flush()?;
                        processes::say_all_is_sent()?;
                        continue;
                    };
                    waits.add(&verdict);
                    let is_owed = verdict.is_owed();
                    printer.verdict(&locate(verdict, &file, line))?;
                    bar.iter().for_each(|bar| bar.inc(u64::from(!is_owed)));
                }
                printer.flush()?;
                std::thread::sleep(PRINT_EVERY);
            }
            switches.join().expect("a panic stops the process")
        })
    }

    fn read(&self, input: Input, file: &str) -> anyhow::Result<Trace> {
        let _bar = self.child_of.is_none().then(|| progress::reading("reading the trace", &input));
        let mut trace = Trace::new(self.share);
        for line in input {
            let line = line?;
            let pushed = trace.push(line.number, line.bytes.into());
            pushed.with_context(|| json::place(file, line.number))?;
        }
        Ok(trace)
    }

    /// Tells each line's verdict, and `None` once a child has only held lines left.
    async fn replay(
        &self,
        trace: Trace,
        mut parent: Option<processes::Parent>,
        tell: mpsc::Sender<Option<(u64, Verdict)>>,
    ) -> anyhow::Result<()> {
        let options = ReplayOptions {
            deadline: self.deadline_ms.map(Duration::from_millis),
            release: self.release_ms.map(Duration::from_millis),
            report_every: Duration::from_millis(self.report_every_ms.into()),
            most_lone_reports: self.most_lone_reports(1),
            if_safe: self.if_safe,
            ..ReplayOptions::default()
        };
        let mut replay = Replay::connect(&self.server.connect()?, trace, options).await?;
        if replay.pools_reports() && (parent.is_none() || self.share.index == 0) {
            eprintln!("note: progress reports share one connection, to spare this machine's cores");
        }
        if let Some(warning) = replay.clock_offset().warning() {
            eprintln!("warning: {warning}");
        }
        let soonest_us = replay.service_time_us() + LEAD_US;
        let start_us = match (self.start_at_us, &mut parent) {
            (Some(start_us), _) => {
                let hopcheck_client::ClockOffset { offset_us, error_us, .. } =
                    replay.clock_offset();
                eprintln!("clock offset to the service: {offset_us} us, to within {error_us} us");
                if start_us < soonest_us - LEAD_US {
                    eprintln!("warning: the start has passed, so the first changes are late");
                }
                start_us
            }
            (None, Some(parent)) => parent.agree_on_start(soonest_us).await?,
            (None, None) => soonest_us,
        };
        if let Some(mut parent) = parent {
            let tell = tell.clone();
            replay = replay.beside(async move {
                drop(tell.send(None));
                parent.next_word().await;
            });
        }
        let report =
            |line, verdict| tell.send(Some((line, verdict))).map_err(std::io::Error::other);
        Ok(replay.run(start_us, report).await?)
    }
}
