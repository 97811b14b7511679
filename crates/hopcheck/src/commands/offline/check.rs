//! `hopcheck check`.

use super::by_hand::ByHand;
use super::checker::Method;
use super::{Checker, History, StateFiles};
use crate::commands::forged;
use crate::output::{Plain, Printer, ReportFiles, progress};
use hopcheck_model::input::Input;
use hopcheck_model::{Judgement, Network, Outcome, Position, Step, Verdict};
use std::path::PathBuf;
use std::sync::Arc;

/// Judge a file of changes in this process, with no cluster
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    state: StateFiles,
    /// Judge the whole file as one step, and give each line that step's verdict
    #[arg(long)]
    atomic: bool,
    #[command(flatten)]
    method: Method,
    #[command(flatten)]
    reports: ReportFiles,
    /// The changes, one JSON object a line
    changes: PathBuf,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let network = self.state.read_network()?;
        let input = Input::open(&self.changes)?;
        printer.report_to(&self.reports)?;
        let checker = &mut ByHand::new(self.method.checker(&network), network.clone());
        forged::admit(&self.state.load(&network, checker)?, printer);
        if self.state.intents.is_some() {
            name_broken_intents(checker);
        }
        let at_first = checker.unmodelled_switches();
        if self.atomic {
            check_atomic(network, input, checker, printer)?;
        } else {
            let mut history = History::new(input.name(), network, |step| checker.judge(step));
            history.read(input, |verdicts| {
                verdicts.iter().try_for_each(|verdict| printer.verdict(verdict))?;
                printer.flush()
            })?;
        }
        if self.method.from_scratch {
            printer.admit_unmodelled(at_first.max(checker.unmodelled_switches()));
        }
        Ok(printer.summary()?)
    }
}

/// What stands raises no alarm, so without this an intent that was never met would stay silent.
fn name_broken_intents(checker: &mut dyn Checker) {
    let _spinner = progress::spinner("checking the intents on the base");
    for fault in checker.audit_intents().faults {
        eprintln!("warning: the base already has a {}", Plain(&fault.witness));
    }
}

fn check_atomic(
    network: Arc<Network>,
    input: Input,
    checker: &mut dyn Checker,
    printer: &mut Printer,
) -> anyhow::Result<()> {
    let (mut whole, mut answers) = (Step::default(), Vec::new());
    let mut history = History::new(input.name(), network, |step: &Step| {
        whole.edits.extend(step.edits.iter().cloned());
        whole.changes.extend(step.changes.iter().cloned());
        whole.expect.extend(step.expect.iter().cloned());
        Judgement::default()
    });
    history.read(input, |verdicts| {
        answers.extend_from_slice(verdicts);
        Ok(())
    })?;
    let cut = history.into_cut();
    let verdict = if answers.iter().all(|answer| answer.result == Outcome::Safe) {
        let mut judgement = checker.judge(&whole);
        judgement.fill_seqs(|switch| cut.get(switch).copied().unwrap_or_default());
        Verdict::of_step(Position(1), judgement)
    } else {
        Verdict::refused(
            None,
            None,
            "another line of this atomic step is refused or held; mend that one",
        )
    };
    for answer in answers {
        let Verdict { switch, seq, meta, .. } = answer.clone();
        let placed = answer.result == Outcome::Safe;
        printer.verdict(&if placed {
            Verdict { switch, seq, meta, ..verdict.clone() }
        } else {
            answer
        })?;
    }
    Ok(())
}
