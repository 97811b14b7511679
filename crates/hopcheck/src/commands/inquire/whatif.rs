//! `hopcheck whatif`.

use super::source::Source;
use crate::commands::answers::parse_faults;
use crate::commands::block_on;
use crate::output::{Escaped, Exit, Plain, Printer, progress};
use hopcheck_api::WhatIfRequest;
use hopcheck_cluster::reads::STACK_BYTES;
use hopcheck_engine::{Engine, Harms};
use hopcheck_model::{Consequence, Failures, Radius, Scope, Survival};
use indicatif::HumanCount;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

/// People get witnesses for so many failures, and a line for so many. `--json` has all.
const MOST_WITNESSES: usize = 3;
const MOST_LINES: usize = 40;
/// Neighbouring pieces bear out each other's findings, so a thread takes so many at a time.
const PIECES_AT_A_TIME: usize = 16;

/// Say what the failure of each link or switch would do in today's tables, the most harmful first
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Fail each of these by itself. May be repeated
    #[arg(long, value_parser = ["link", "switch"], required_unless_present = "drain")]
    each: Vec<String>,
    /// Fail all the switches that fit this name at once; * matches any text. May be repeated
    #[arg(long, value_name = "PATTERN", conflicts_with = "each")]
    drain: Vec<String>,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let all = match self.source.server() {
            Some(server) => {
                let request = WhatIfRequest { each: self.each, drain: self.drain };
                let spinner = progress::spinner("trying the failures");
                let lines = block_on(async {
                    let client = server.connect()?;
                    Ok(client.lines(async |mut stub| stub.what_if(request.clone()).await).await?)
                })?;
                drop(spinner);
                parse_faults(lines, printer)?
            }
            None => self.on_files(printer)?,
        };
        print(&all, printer)
    }

    fn on_files(&self, printer: &mut Printer) -> anyhow::Result<Vec<Consequence>> {
        let network = self.source.network()?;
        let failures =
            Failures::parse(&network, &self.each, &self.drain).map_err(anyhow::Error::msg)?;
        let empty = || Engine::new(network.clone(), Scope::everything());
        let (mut engine, _) = self.source.load(&network, Vec::new(), empty)?;
        printer.admit_unmodelled(engine.unmodelled_switches());
        let spinner = progress::spinner("sorting the destinations");
        let what_if = engine.what_if(&failures, &[]);
        drop(spinner);
        let (count, next) = (what_if.pieces(), AtomicUsize::new(0));
        let bar = progress::bar("trying the failures", count as u64);
        let work = |mut engine: Engine| {
            let mut harms = Harms::default();
            while let first = next.fetch_add(PIECES_AT_A_TIME, Relaxed)
                && first < count
            {
                for piece in first..count.min(first + PIECES_AT_A_TIME) {
                    what_if.work_on(piece, &mut engine, &mut harms);
                    bar.inc(1);
                }
            }
            harms
        };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let mut harms = Harms::default();
        thread::scope(|scope| {
            let start = |fork| {
                thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, || work(fork))
            };
            let threads =
                (0..cores.min(count.div_ceil(PIECES_AT_A_TIME))).map(|_| start(engine.fork()));
            for thread in threads.collect::<Result<Vec<_>, _>>()? {
                harms.merge(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
            }
            anyhow::Ok(())
        })?;
        Ok(harms.into_consequences(&network, &failures))
    }
}

fn print(all: &[Consequence], printer: &mut Printer) -> anyhow::Result<()> {
    let shown = if printer.is_json() { all.len() } else { MOST_LINES };
    for (index, it) in all.iter().enumerate().take(shown) {
        printer.either(it, plain(it, index < MOST_WITNESSES))?;
    }
    if all.len() > shown {
        printer.text(format_args!(
            "and {} more, which --json lists",
            HumanCount((all.len() - shown) as u64)
        ))?;
    }
    printer.raise(match all.first().map(|it| it.outcome) {
        Some(Survival::CutsOff | Survival::NeedsNewRoutes) => Exit::Unsafe,
        Some(Survival::Unknown) => Exit::Unknown,
        Some(Survival::Survives) | None => Exit::Safe,
    });
    let counts = all.chunk_by(|a, b| word(a) == word(b));
    let counts =
        counts.map(|it| format!("{} {}", HumanCount(it.len() as u64), word(&it[0]).to_lowercase()));
    let counts = Vec::from_iter(counts).join(", ");
    let total = HumanCount(all.len() as u64);
    Ok(printer.text(format_args!(
        "Failures: {total}{}{counts}.",
        if all.is_empty() { "" } else { "; " }
    ))?)
}

fn word(it: &Consequence) -> &'static str {
    match it.outcome {
        Survival::CutsOff => "CUTS OFF",
        Survival::NeedsNewRoutes => "NEEDS NEW ROUTES",
        Survival::Unknown => "unknown",
        Survival::Survives => "survives",
    }
}

fn plain(it: &Consequence, with_witness: bool) -> String {
    let mut text = format!("{:16}  {}", word(it), Escaped(it.fails.to_string()));
    if let Some(Radius { prefixes, entries, .. }) = it.blast {
        text += &format!(" (prefixes: {}, entries: {})", HumanCount(prefixes), HumanCount(entries));
    }
    text.extend(it.reason.iter().map(|it| format!(", since {}", Escaped(it))));
    if it.loses_packets == Some(true) {
        text += ", but loses packets until routing withdraws the dead paths";
    }
    for witness in it.witness.iter().filter(|_| with_witness) {
        text += &format!("\n    example: {}", Plain(&witness.header));
        text.extend(witness.paths.iter().map(|path| format!("\n    today, {}", Plain(path))));
    }
    text
}
