//! Files that are read whole: dry runs, atomic steps, and those whose lines are marked with a `step`.

use super::locate;
use crate::output::{Printer, progress};
use bytes::Bytes;
use hopcheck_client::{Client, MeantLog, Proposal};
use hopcheck_model::input::{Input, ReadError};
use hopcheck_model::{Reason, Verdict, json};
use std::collections::VecDeque;
use std::time::Duration;

/// Stands for the lines that couldn't be read. It is refused, and the step that they may belong to with it.
const UNREAD: &str = "the rest of the file can't be read";

/// Goes by the first line, since any other input may be a stream that never ends.
pub(super) fn begin(input: &mut Input) -> Result<bool, ReadError> {
    Ok(input.peek()?.is_some_and(|it| json::step_of(&it.bytes).is_some()))
}

pub(super) async fn submit(
    client: &Client,
    mut proposal: Proposal,
    mut input: Input,
    printer: &mut Printer,
) -> anyhow::Result<()> {
    let (file, has_steps) = (input.name().to_owned(), !proposal.atomic && begin(&mut input)?);
    let (mut lines, mut failure) = (Vec::<(u64, Bytes)>::new(), None::<anyhow::Error>);
    for line in input {
        match line {
            Ok(line) => lines.push((line.number, line.bytes.into())),
            // Their switches have the reports that were read, so the cluster must hear of those.
            Err(error) if proposal.ungated && !proposal.dry_run && !lines.is_empty() => {
                failure = Some(error.into())
            }
            Err(error) => return Err(error.into()),
        }
    }
    let last = lines.last().map_or(0, |it| it.0);
    lines.extend(failure.is_some().then(|| (last + 1, UNREAD.into())));
    // The gate takes a file's steps in one call, as one submission.
    let mut calls = vec![&lines[..]];
    if has_steps && (proposal.ungated || proposal.dry_run) {
        (calls, proposal.atomic) = (json::split_into_steps(&lines, |it| &it.1), true);
    }
    anyhow::ensure!(
        !proposal.dry_run || calls.len() == 1,
        "{file} has several steps, and a dry run takes one; use `check`, or import two folders"
    );
    // A step that is owed is asked for again once all have been sent, and only of the log that has it.
    let mut calls = VecDeque::from_iter(calls.into_iter().map(|lines| (lines, None)));
    while let Some((lines, owed_by)) = calls.pop_front() {
        let (settles, mut own) = (owed_by.is_some(), proposal.clone());
        own.log = owed_by.or(own.log).or_else(|| own.release.map(|_| MeantLog::default()));
        own.release.take_if(|_| settles);
        let (spinner, log) = (progress::spinner("judging"), own.log.clone());
        let verdicts = client.propose_lazily(own, lines).await;
        drop(spinner);
        // A step that is too large must not keep the later reports from the cluster.
        let Ok(verdicts) = verdicts.map_err(|it| failure.get_or_insert(it.into())) else {
            continue;
        };
        let mut is_owed = false;
        for (line, verdict) in verdicts.filter(|it| it.0 <= last) {
            if verdict.unknown_reason() == Some(Reason::Deadline) {
                proposal.deadline = Some(Duration::ZERO);
            }
            is_owed |= verdict.is_owed();
            if !settles || verdict.is_final() {
                printer.verdict(&locate(Verdict { settles, ..verdict }, &file, line))?;
            }
        }
        calls.extend(is_owed.then_some((lines, log)));
        printer.flush()?;
    }
    failure.map_or(Ok(()), Err)
}
