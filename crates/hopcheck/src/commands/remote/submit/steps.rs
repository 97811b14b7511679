//! Files whose lines are marked with a `step`, as `import` writes them.
//!
//! Only the gate can give several switches' changes one position. So each step is offered to it first,
//! even where the user has asked for no gate.

use super::{locate, stream};
use crate::output::Printer;
use hopcheck_client::{Client, Key, Proposal, SessionOptions};
use hopcheck_model::input::{Input, Line, ReadError};
use hopcheck_model::{Outcome, Verdict, json};

/// Goes by the first line, since any other input may be a stream that never ends.
pub(super) fn begin(input: &mut Input) -> Result<bool, ReadError> {
    Ok(input.peek()?.is_some_and(|it| json::step_of(&it.bytes).is_some()))
}

pub(super) async fn submit(
    client: &Client,
    proposal: Proposal,
    if_safe: bool,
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
        if is_recorded || if_safe || proposal.dry_run {
            for (line, verdict) in verdicts {
                printer.verdict(&locate(verdict, &file, line))?;
            }
            if !is_recorded && index + 1 < steps.len() {
                eprintln!("note: the later steps rest on that one, and were not sent");
                break;
            }
            continue;
        }
        eprintln!(
            "warning: the gate doesn't pass the step at {}, so its lines are recorded one by one. \
             Only the last leaves a state that was dumped. For the step's own verdict, use `check`",
            json::place(&file, lines[0].0)
        );
        let options = SessionOptions { deadline: proposal.deadline, ..SessionOptions::default() };
        stream(client, options, input_of(&file, step.iter().map(|it| &it.1))?, printer).await?;
    }
    Ok(())
}

fn is_recorded(verdict: &Verdict) -> bool {
    matches!(verdict.result, Outcome::Safe | Outcome::Unsafe) && verdict.recorded != Some(false)
}

/// Blank lines keep the others' numbers.
fn input_of<'a>(file: &str, lines: impl Iterator<Item = &'a Line>) -> Result<Input, ReadError> {
    let (mut text, mut number) = (Vec::new(), 1);
    for line in lines {
        text.resize(text.len() + (line.number - number) as usize, b'\n');
        text.extend(&line.bytes);
        number = line.number;
    }
    Input::new(file, std::io::Cursor::new(text))
}
