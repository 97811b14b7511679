//! `hopcheck faults`.

use crate::commands::answers::parse_faults;
use crate::commands::remote::Server;
use crate::output::{Escaped, Exit, Plain, Printer, progress};
use hopcheck_api::FaultsRequest;
use hopcheck_model::{Moment, TrackedFault};
use std::time::{Duration, UNIX_EPOCH};

/// List the open faults, the widest first, with when each opened and the change to blame
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: Server,
    /// List the last thousand that cleared instead, with the change that mended each
    #[arg(long)]
    cleared: bool,
    /// Answer from what is tracked, without an audit. It may be some seconds behind, or lack a fault
    #[arg(long)]
    quick: bool,
}

impl Args {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let request = FaultsRequest { cleared: self.cleared, quick: self.quick };
        let spinner = progress::spinner("auditing");
        let lines =
            self.server.connect()?.lines(async |mut stub| stub.faults(request).await).await?;
        drop(spinner);
        let is_whole = !lines.iter().any(|line| hopcheck_api::tells_of_a_gap(line));
        let faults: Vec<TrackedFault> = parse_faults(lines, printer)?;
        faults.iter().try_for_each(|fault| printer.either(fault, plain(fault)))?;
        if !self.cleared && !faults.is_empty() {
            printer.raise(Exit::Unsafe);
        }
        let state = if self.cleared { "Cleared" } else { "Open" };
        let count = match faults.len() {
            count if is_whole => count.to_string(),
            0 => "not known".into(),
            count => format!("at least {count}"),
        };
        Ok(printer.text(format_args!("{state} faults: {count}."))?)
    }
}

fn plain(tracked: &TrackedFault) -> String {
    let when = |moment: &Moment| {
        let time =
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(moment.unix_ms));
        format!("{time}, {}", Escaped(moment.to_string()))
    };
    let word = if tracked.cleared.is_some() { "cleared" } else { "FAULT  " };
    let mut text = format!("{word} {}  {}", tracked.id, Escaped(&tracked.fault.cause));
    text += &format!("\n  opened:  {}", when(&tracked.opened));
    text += if tracked.expected { ", as expected" } else { "" };
    text.extend(tracked.cleared.iter().map(|moment| format!("\n  cleared: {}", when(moment))));
    text.extend(tracked.waiver.iter().map(|id| format!("\n  waiver:  {id}")));
    text += if tracked.pages { "\n  alert:   firing" } else { "" };
    text.extend(tracked.blast.iter().map(|blast| format!("\n  affects: {blast}")));
    format!("{text}\n  {}", Plain(&tracked.fault.witness))
}
