//! The `hopcheck` command.

use hopcheck::{Cli, CountingAllocator, Exit};
use std::io::Write;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn main() -> ExitCode {
    // A broken invariant stops the whole node: another can take over, a wrong answer can't be undone.
    if !cfg!(debug_assertions) {
        hopcheck_engine::abort_on_other_panics();
    }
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
