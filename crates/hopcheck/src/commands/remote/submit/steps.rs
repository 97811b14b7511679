//! Files whose lines are marked with a `step`, as `import` writes them. Each step is sent by itself.

use super::locate;
use crate::output::Printer;
use hopcheck_client::{Client, Key, Proposal};
use hopcheck_model::input::{Input, ReadError};
use hopcheck_model::{Outcome, Verdict, json};

/// Goes by the first line, since any other input may be a stream that never ends.
pub(super) fn begin(input: &mut Input) -> Result<bool, ReadError> {
    Ok(input.peek()?.is_some_and(|it| json::step_of(&it.bytes).is_some()))
}

pub(super) async fn submit(
    client: &Client,
    proposal: Proposal,
    input: Input,
    printer: &mut Printer,
) -> anyhow::Result<()> {
    let file = input.name().to_owned();
    let lines = input.map(|line| line.map(|it| (json::step_of(&it.bytes), it)));
    let lines: Vec<_> = lines.collect::<Result<_, _>>()?;
    let steps = Vec::from_iter(lines.chunk_by(|a, b| a.0.is_some() && a.0 == b.0));
    anyhow::ensure!(
        !proposal.dry_run || steps.len() == 1,
        "{file} has several steps, and a dry run takes one; use `check`, or import two folders"
    );
    for (index, step) in steps.iter().enumerate() {
        let lines = Vec::from_iter(step.iter().map(|(_, it)| (it.number, it.bytes.clone().into())));
        let key = proposal.key.clone().map(|it| Key::new(&format!("{} {index}", String::from(it))));
        let verdicts = client.propose(Proposal { key, ..proposal.clone() }, &lines).await?;
        let is_recorded = verdicts.iter().all(|it| is_recorded(&it.1));
        for (line, verdict) in verdicts {
            printer.verdict(&locate(verdict, &file, line))?;
        }
        if !is_recorded && index + 1 < steps.len() {
            eprintln!("note: the later steps rest on that one, and were not sent");
            break;
        }
    }
    Ok(())
}

fn is_recorded(verdict: &Verdict) -> bool {
    verdict.result != Outcome::Refused
        && verdict.position.is_some()
        && verdict.recorded != Some(false)
}
