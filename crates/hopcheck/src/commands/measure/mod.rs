//! The commands that make workloads and run them: `gen`, `bench`, `draws` and `demo`.

mod bench;
mod cabling;
mod demo;
mod draws;
mod drive;
mod generate;
mod local;
mod options;
mod waits;

use crate::output::Printer;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Args),
    Gen(generate::Args),
    Bench(Box<bench::Args>),
    Draws(draws::Args),
}

impl Command {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        match self {
            Command::Demo(args) => args.run(printer),
            Command::Gen(args) => args.run(printer),
            Command::Draws(args) => args.run(printer),
            Command::Bench(args) => args.run(printer),
        }
    }
}
