//! `hopcheck audit`.

use super::History;
use super::checker::Method;
use crate::commands::inquire::Source;
use crate::commands::{block_on, forged, remote};
use crate::output::{Exit, Plain, Printer, progress};
use hopcheck_model::input::Input;
use hopcheck_model::{Judgement, Outcome};
use std::path::PathBuf;

/// List the faults that stand, by root cause, in files or on a cluster
#[derive(clap::Args)]
#[command(mut_arg("from_scratch", |it| it.requires("network")))]
pub struct Args {
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    method: Method,
    /// Changes to apply to the base first
    #[arg(requires = "network")]
    changes: Option<PathBuf>,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        if let Some(server) = self.source.server() {
            return block_on(remote::audit(&server, printer));
        }
        let state = self.source.files();
        let network = state.read_network()?;
        let changes = self.changes.as_ref().map(Input::open).transpose()?;
        let checker = self.method.checker(&network);
        forged::admit(&state.load(&network, checker)?, printer);
        let mut cut = foldhash::HashMap::default();
        if let Some(input) = changes {
            let mut history = History::new(input.name(), network, |step| {
                checker.apply(step);
                Judgement::default()
            });
            history.read(input, |answers| {
                for left_out in answers.iter().filter(|answer| answer.result != Outcome::Safe) {
                    eprintln!("{}", Plain(left_out));
                    printer.raise(Exit::of(left_out));
                }
                Ok(())
            })?;
            cut = history.into_cut();
        }
        let spinner = progress::spinner("auditing");
        let mut audit = checker.audit();
        drop(spinner);
        for fault in &mut audit.faults {
            fault.witness.fill_seqs(|switch| cut.get(switch).copied().unwrap_or_default());
        }
        printer.admit_too_complex(&audit.too_complex);
        printer.admit_unmodelled(checker.unmodelled_switches());
        Ok(printer.faults(&audit.faults)?)
    }
}
