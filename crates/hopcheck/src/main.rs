//! The `hopcheck` command.

use hopcheck::{Cli, CountingAllocator, Exit};
use std::io::Write;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn main() -> ExitCode {
    let exit = Cli::from_args().run().unwrap_or_else(|error| {
        // A reader such as `head` has had enough, which needs no message.
        let kind = error.downcast_ref::<std::io::Error>().map(std::io::Error::kind);
        if kind != Some(std::io::ErrorKind::BrokenPipe) {
            _ = writeln!(std::io::stderr(), "error: {error:#}");
        }
        Exit::Failure
    });
    exit.into()
}
