//! The commands that run nodes.

mod layout;
pub mod node;
mod strays;
mod supervisor;
mod up;

use crate::output::Printer;

#[derive(clap::Subcommand)]
pub enum Command {
    Up(up::Args),
    Node(node::Args),
}

impl Command {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        match self {
            Command::Up(args) => super::block_on(args.run(printer)),
            Command::Node(args) => args.run(),
        }
    }
}
