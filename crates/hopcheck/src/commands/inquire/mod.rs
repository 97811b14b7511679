//! The commands about intents, faults and waivers, and questions about any cut.

mod alerts;
mod diff;
mod faults;
mod history;
mod intents;
mod source;
mod suggest;
mod switch;
mod tables;
mod trace;
mod waivers;

pub use source::Source;

use super::block_on;
use crate::output::Printer;

#[derive(clap::Subcommand)]
pub enum Command {
    Intents(intents::Args),
    Faults(faults::Args),
    Alerts(alerts::Args),
    Waive(waivers::GrantArgs),
    Maintenance(waivers::WindowArgs),
    Waivers(waivers::ListArgs),
    History(history::Args),
    #[command(subcommand)]
    Switch(switch::Command),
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
            Command::Maintenance(args) => block_on(args.run(printer)),
            Command::Waivers(args) => block_on(args.run(printer)),
            Command::History(args) => block_on(args.run(printer)),
            Command::Switch(command) => block_on(command.run(printer)),
            Command::Trace(args) => args.run(printer),
            Command::Diff(args) => args.run(printer),
            Command::Show(args) => block_on(args.run(printer)),
            Command::Export(args) => block_on(args.run(printer)),
        }
    }
}
