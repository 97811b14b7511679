//! The command line: one module for each family of commands, and the printing that they share.

/// Takes the place of the standard one in the whole crate. That panics if standard error is closed or
/// full, and a remark that can't be made mustn't end a command.
macro_rules! eprintln {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr(), $($text)*);
    }};
}

mod allocator;
pub mod commands;
pub mod output;

pub use allocator::CountingAllocator;
pub use output::Exit;

use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{CommandFactory, FromArgMatches};
use std::iter::successors;

const EXIT_HELP: &str = "\
Exit status: 2 bad input, a refusal or a failure; 1 something unsafe and not expected, or a \
standing fault; 3 something unknown; 0 otherwise.
A file argument may be `-` for standard input, and may be gzipped.";

/// Checks every forwarding-rule change for loops, black holes and inconsistent handling.
#[derive(clap::Parser)]
#[command(name = "hopcheck", version, after_help = EXIT_HELP)]
pub struct Cli {
    /// Print one JSON object a line on standard output, and nothing else
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: commands::Command,
}

impl Cli {
    /// Reads the command line, or exits.
    pub fn from_args() -> Cli {
        let mut command = Cli::command();
        let matches = command.get_matches_mut();
        let innermost = successors(Some(&matches), |it| Some(it.subcommand()?.1)).last();
        // Clap's own conflicts would count HOPCHECK_SERVER too, over which files win.
        let is_typed = |id: &str| {
            let given = innermost.filter(|it| it.ids().any(|known| known == id));
            given.is_some_and(|it| it.value_source(id) == Some(ValueSource::CommandLine))
        };
        if is_typed("network") && is_typed("server") {
            let problem = "give --network for files, or --server for a cluster, but not both";
            command.error(ErrorKind::ArgumentConflict, problem).exit();
        }
        Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.format(&mut command).exit())
    }

    pub fn run(self) -> anyhow::Result<Exit> {
        let mut printer = output::Printer::new(self.json);
        let finished = self.command.run(&mut printer);
        let flushed = printer.flush();
        finished?;
        flushed?;
        Ok(printer.exit())
    }
}
