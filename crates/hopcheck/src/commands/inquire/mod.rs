//! The commands about intents, faults and waivers, and questions about any cut.

mod diff;
mod faults;
mod intents;
mod source;
mod suggest;
mod tables;
mod trace;
mod waivers;

pub use source::Source;

use super::block_on;
use crate::output::{Exit, Printer};
use serde::de::DeserializeOwned;

#[derive(clap::Subcommand)]
pub enum Command {
    Intents(intents::Args),
    Faults(faults::Args),
    Alerts(faults::AlertsArgs),
    Waive(waivers::GrantArgs),
    Waivers(waivers::ListArgs),
    Trace(trace::Args),
    Diff(diff::Args),
    Show(tables::ShowArgs),
    Export(tables::ExportArgs),
}

impl Command {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        match self {
            Command::Intents(args) => args.run(printer),
            Command::Faults(args) => block_on(args.run(printer)),
            Command::Alerts(args) => block_on(args.run(printer)),
            Command::Waive(args) => block_on(args.run(printer)),
            Command::Waivers(args) => block_on(args.run(printer)),
            Command::Trace(args) => args.run(printer),
            Command::Diff(args) => args.run(printer),
            Command::Show(args) => block_on(args.run(printer)),
            Command::Export(args) => block_on(args.run(printer)),
        }
    }
}

/// Parses an answer, and says whether it is complete: its last lines tell what it lacks. If that is an
/// account of unmodelled rules, it says so itself.
pub fn parse_lines<T: DeserializeOwned>(
    mut lines: Vec<String>,
    printer: &mut Printer,
) -> anyhow::Result<(Vec<T>, bool)> {
    let mut is_complete = true;
    while let Some(gap) = lines.pop_if(|line| hopcheck_api::tells_of_a_gap(line)) {
        match gap.parse::<serde_json::Value>()?["unmodelled_switches"].as_u64() {
            Some(switches) => printer.admit_unmodelled(switches as usize),
            None => is_complete = false,
        }
    }
    let parsed = lines.iter().map(|line| serde_json::from_str(line));
    Ok((parsed.collect::<Result<_, _>>()?, is_complete))
}

fn admit_incomplete(printer: &mut Printer, why: &str) {
    eprintln!("unknown: the list is incomplete: {why}");
    printer.raise(Exit::Unknown);
}
