//! `hopcheck submit`.

mod steps;

use super::{Server, locate};
use crate::output::{Escaped, Printer, ReportFiles, progress};
use hopcheck_client::{Client, Event, Key, Proposal, Session, SessionOptions};
use hopcheck_model::input::{Input, ReadError};
use hopcheck_model::json;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

/// A held line is mentioned once nothing has happened for this long.
const QUIET_HOLD: Duration = Duration::from_secs(2);

/// Record changes on a cluster, and print their verdicts
///
/// Without --deadline-ms it waits through any outage. Sending a change again is safe, and gives
/// the same answer.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: Server,
    /// Answer `unknown` for a change that has no verdict this long after it was read
    #[arg(long, value_name = "MS")]
    deadline_ms: Option<u64>,
    /// Answer `unknown` (`owed`) for a recorded change that has no verdict after this long, so that its
    /// switch's later verdicts needn't wait. Its own follows, in a line that `settles` it
    #[arg(long, value_name = "MS")]
    release_ms: Option<u64>,
    /// Judge the changes, in order, on top of the latest cut, and record nothing
    #[arg(long)]
    dry_run: bool,
    /// Record a change only if it is safe, or expected, at its own position
    #[arg(long)]
    if_safe: bool,
    /// You will confirm or undo each change that is recorded, so none counts as installed because its
    /// time is over. Give this if you wait. --if-safe with a lineage implies it
    #[arg(long)]
    will_confirm: bool,
    /// The whole file is one step
    #[arg(long)]
    atomic: bool,
    /// With --if-safe: any text that is unique to this submission. Lines with no seq get their
    /// switch's next, and running the command again with the same key and file records nothing twice
    #[arg(long, requires = "if_safe", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    key: Option<String>,
    #[command(flatten)]
    log: super::installs::Lineage,
    #[command(flatten)]
    reports: ReportFiles,
    /// The changes, one JSON object a line, or - for standard input
    changes: PathBuf,
}

impl Args {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let client = self.server.connect()?;
        let mut input = Input::open(&self.changes)?;
        printer.report_to(&self.reports)?;
        let deadline = self.deadline_ms.map(Duration::from_millis);
        let release = self.release_ms.map(Duration::from_millis);
        let Self { dry_run, if_safe, atomic, .. } = self;
        // A pipe's status is its last command's, so this would pass for one that had failed.
        let is_empty_pipe = if_safe && self.changes.as_os_str() == "-" && input.peek()?.is_none();
        anyhow::ensure!(!is_empty_pipe, "standard input has no changes, so nothing has passed");
        let key = self.key.as_deref().map(Key::new);
        let log = self.log.lineage;
        // A gated change's lineage is for the `wait`, `confirm` and `undo` that follow.
        let will_confirm = self.will_confirm || if_safe && log.is_some();
        if dry_run || atomic || steps::begin(&mut input)? {
            let ungated = !if_safe;
            let proposal =
                Proposal { dry_run, atomic, ungated, deadline, release, key, will_confirm, log };
            steps::submit(&client, proposal, input, printer).await?;
        } else {
            let options = SessionOptions {
                if_safe,
                will_confirm,
                deadline,
                release,
                key,
                log,
                keeps_resyncs_to_their_log: true,
                ..SessionOptions::default()
            };
            stream(&client, options, input, printer).await?;
        }
        Ok(printer.summary()?)
    }
}

async fn stream(
    client: &Client,
    options: SessionOptions,
    input: Input,
    printer: &mut Printer,
) -> anyhow::Result<()> {
    let file = input.name().to_owned();
    let _bar = progress::reading_while_printing("submitting", &input);
    // The session runs in this task, so while printing blocks, nothing more is received.
    let (tell, mut events) = mpsc::unbounded_channel();
    let (session, driver) = client.session(options, move |event| drop(tell.send(event)));
    let (runtime, (done, read)) = (Handle::current(), oneshot::channel());
    std::thread::spawn(move || {
        let result = feed(input, &session, &runtime);
        session.finish(result.is_err());
        done.send(result)
    });
    let (mut driver, mut ended) = (pin!(driver), None);
    let (mut batch, mut held, mut is_mentioned) = (Vec::new(), BTreeMap::new(), false);
    while ended.is_none() || !events.is_empty() {
        tokio::select! {
            biased;
            1.. = events.recv_many(&mut batch, usize::MAX) => is_mentioned = false,
            result = &mut driver, if ended.is_none() => ended = Some(result),
            () = tokio::time::sleep(QUIET_HOLD), if !is_mentioned && !held.is_empty() => {
                is_mentioned = true;
                if let Some((&line, why)) = held.first_key_value() {
                    eprintln!("{} is held: it {}", json::place(&file, line), Escaped(why));
                }
            }
        }
        for event in batch.drain(..) {
            match event {
                Event::Held { id, waits_for } => drop(held.insert(id, waits_for)),
                Event::Acked { id, .. } => drop(held.remove(&id)),
                Event::Answered { id, verdict } | Event::Settled { id, verdict } => {
                    held.remove(&id);
                    printer.verdict(&locate(verdict, &file, id))?;
                }
            }
        }
        printer.flush()?;
    }
    ended.transpose()?;
    Ok(read.await??)
}

fn feed(mut input: Input, session: &Session, runtime: &Handle) -> Result<(), ReadError> {
    while let Some(batch) = input.next_batch() {
        runtime.block_on(session.room());
        session.send_all(batch?.into_iter().map(|line| (line.number, line.bytes.into())));
    }
    Ok(())
}
