//! The commands that make workloads and run them: `gen`, `bench`, `scoreboard` and `demo`.

mod bench;
mod cabling;
mod demo;
mod drive;
mod files;
mod generate;
mod local;
mod options;
mod scoreboard;
mod subject;
mod waits;

use crate::output::Printer;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Args),
    Gen(generate::Args),
    Bench(Box<bench::Args>),
    Scoreboard(scoreboard::Args),
}

impl Command {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        match self {
            Command::Demo(args) => args.run(printer),
            Command::Gen(args) => args.run(printer),
            Command::Scoreboard(args) => args.run(printer),
            Command::Bench(args) => args.run(printer),
        }
    }
}
