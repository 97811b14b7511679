//! The commands that work on files, in one process.

mod audit;
mod by_hand;
mod check;
mod checker;
mod history;
mod plan;
mod state;

pub use checker::Checker;
pub use history::History;
pub use state::{StateFiles, read_base};

use crate::output::Printer;

#[derive(clap::Subcommand)]
pub enum Command {
    Check(check::Args),
    Audit(audit::Args),
    Plan(plan::Args),
}

impl Command {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        match self {
            Command::Check(args) => args.run(printer),
            Command::Audit(args) => args.run(printer),
            Command::Plan(args) => args.run(printer),
        }
    }
}
