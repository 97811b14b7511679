//! `hopcheck cut`, `hopcheck watch` and `hopcheck audit --server`.

use super::{Server, status_of};
use crate::commands::answers::parse_faults;
use crate::output::{Escaped, Printer, progress};
use hopcheck_api::WatchRequest;
use hopcheck_client::{Client, Watched};
use hopcheck_model::{At, Position};
use std::collections::BTreeSet;
use std::time::Duration;

/// So many positions are read at a time, in search of the lines that settle owed verdicts.
const STRETCH: u64 = 100_000;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Print the cut that a position names: each switch's highest seq at or before it
#[derive(clap::Args)]
pub struct CutArgs {
    #[command(flatten)]
    server: Server,
    /// As given in a verdict, or a time [default: the latest]
    #[arg(value_name = "POSITION|TIME")]
    position: Option<At>,
}

impl CutArgs {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let client = self.server.connect()?;
        let position = match client.locate(self.position).await? {
            Some(position) => Position(position),
            None => status_of(&client).await?.position,
        };
        let text = client.cut(position).await?;
        let cut = serde_json::value::RawValue::from_string(text)?;
        Ok(printer.either(&cut, &cut)?)
    }
}

/// Follow verdicts in position order, with late findings and the lines that settle owed verdicts
#[derive(clap::Args)]
pub struct WatchArgs {
    #[command(flatten)]
    server: Server,
    /// Start at this position or time, or with 0, at the oldest that is retained [default: the next]
    #[arg(long, value_name = "POSITION|TIME")]
    from: Option<At>,
    /// Stop after this position, or this past time, once all that is owed through there is settled
    #[arg(long, value_name = "POSITION|TIME")]
    until: Option<At>,
}

impl WatchArgs {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let mut has_printed = false;
        let print = |entries: Vec<Watched>| {
            has_printed |= !entries.is_empty();
            entries.iter().try_for_each(|entry| match entry {
                // Nothing was judged there, so it is no verdict.
                Watched::Settled(it) if it.detail.as_deref() == Some(hopcheck_api::NEW_INTENTS) => {
                    Ok(())
                }
                Watched::Verdict(it) if it.detail.as_deref() == Some(hopcheck_api::NEW_INTENTS) => {
                    let position = it.position.unwrap_or_default();
                    eprintln!("the intents were replaced at position {position}");
                    Ok(())
                }
                Watched::Verdict(verdict) | Watched::Settled(verdict) => printer.verdict(verdict),
                Watched::Notice(notice) => printer.late_finding(notice),
            })?;
            printer.flush()
        };
        let client = self.server.connect()?;
        // The start is about to be looked up, so it is a position of this log.
        let status = match self.from.or(self.until) {
            Some(At::Time(_)) => Some(status_of(&client).await?),
            _ => None,
        };
        let log = status.as_ref().map(|it| it.ancestry().to_string()).unwrap_or_default();
        // A time that is just ahead is waited for, and what comes meanwhile is part of the watch.
        let (from, after) = match self.from.map(At::as_start) {
            Some((at, further)) => (client.locate(Some(at)).await?, further > 0),
            None => (status.as_ref().map(|it| it.position.0), status.is_some()),
        };
        let until = client.locate(self.until).await?;
        let request = WatchRequest { from, until, after, log, ..WatchRequest::default() };
        tokio::select! {
            ended = client.follow(request, print) => ended.map_err(super::plain_error)?,
            never = mention_blind_spots(&client) => match never {},
        }
        if let Some(until) = until {
            await_debts(&client, Position(until), printer).await?;
        }
        if self.from.is_none() && !has_printed {
            eprintln!("note: that position has passed; to see past verdicts, give --from too");
        }
        Ok(())
    }
}

/// Waits for the verdicts that are owed through a position, and prints those that it has printed as `owed`. It gives
/// up once a shard has no replica to work on them.
async fn await_debts(
    client: &Client,
    until: Position,
    printer: &mut Printer,
) -> anyhow::Result<()> {
    let mut from = until;
    loop {
        let status = status_of(client).await?;
        let is_waiting = status.ready && status.owed.is_some_and(|it| it.first <= until);
        while printer.has_debts() && from <= status.position {
            let last = status.position.min(Position(from.0 + STRETCH));
            let print = |entries: Vec<Watched>| {
                for entry in entries {
                    match entry {
                        Watched::Settled(it) if printer.is_owed(&it) => printer.verdict(&it)?,
                        _ => {}
                    }
                }
                printer.flush()
            };
            client.watch(Some(from), Some(last), print).await.map_err(super::plain_error)?;
            // More may yet be settled at the last position.
            from = last;
            if last == status.position {
                break;
            }
        }
        if !is_waiting {
            return Ok(());
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// A blind spot has no position, so it goes to standard error instead of among the verdicts.
async fn mention_blind_spots(client: &Client) -> std::convert::Infallible {
    let mut known = BTreeSet::new();
    loop {
        if let Ok(status) = status_of(client).await {
            for spot in status.blind_spots.iter().filter(|it| !known.contains(&it.switch)) {
                eprintln!(
                    "blind spot: the tables of {} aren't known: {}",
                    Escaped(&spot.switch),
                    spot.why
                );
            }
            let blind: BTreeSet<_> = status.blind_spots.into_iter().map(|it| it.switch).collect();
            for switch in known.difference(&blind) {
                eprintln!("blind spot over: the tables of {} are known again", Escaped(switch));
            }
            known = blind;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

pub async fn audit(server: &Server, printer: &mut Printer) -> anyhow::Result<()> {
    let spinner = progress::spinner("auditing");
    let call =
        async |mut stub: hopcheck_client::Stub| stub.audit(hopcheck_api::AuditRequest {}).await;
    let client = server.connect()?;
    let lines = client.lines(call).await?;
    drop(spinner);
    crate::commands::forged::admit_on(&client, printer).await?;
    let faults = parse_faults(lines, printer)?;
    Ok(printer.faults(&faults)?)
}
