//! `hopcheck faults` and `hopcheck alerts`.

use crate::commands::remote::Server;
use crate::output::{Escaped, Exit, Plain, Printer, progress};
use hopcheck_api::{AlertsRequest, FaultsRequest};
use hopcheck_model::{Moment, TrackedFault};
use serde_json::Value;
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
        let faults: Vec<TrackedFault> = super::parse_faults(lines, printer)?;
        faults.iter().try_for_each(|fault| printer.either(fault, plain(fault)))?;
        if !self.cleared && !faults.is_empty() {
            printer.raise(Exit::Unsafe);
        }
        let state = if self.cleared { "Cleared" } else { "Open" };
        Ok(printer.text(format_args!("{state} faults: {}.", faults.len()))?)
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
    text.extend(tracked.blast.iter().map(|blast| format!("\n  affects: {blast}")));
    format!("{text}\n  {}", Plain(&tracked.fault.witness))
}

/// Show or set where alerts about faults go
#[derive(clap::Args)]
pub struct AlertsArgs {
    #[command(flatten)]
    server: Server,
    /// A receiver of Alertmanager's webhooks, or Alertmanager's own URL ending in /api/v2/alerts
    #[arg(long, value_name = "URL")]
    webhook: Option<String>,
    /// How long a fault must have stood, so that ordinary convergence pages no one
    #[arg(long, value_name = "DURATION", default_value = "10s", requires = "webhook", value_parser = humantime::parse_duration)]
    after: Duration,
    /// Send no more alerts
    #[arg(long, conflicts_with = "webhook")]
    off: bool,
}

impl AlertsArgs {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let webhook = self.webhook.or(self.off.then(String::new));
        let request = AlertsRequest { webhook, after_ms: self.after.as_millis().try_into()? };
        let lines = self
            .server
            .connect()?
            .lines(async |mut stub| stub.alerts(request.clone()).await)
            .await?;
        let settings: Value = lines.concat().parse()?;
        let after = humantime::format_duration(Duration::from_millis(
            settings["after_ms"].as_u64().unwrap_or(0),
        ));
        let mut plain = match settings["webhook"].as_str().unwrap_or_default() {
            "" => "Alerts are off.".to_owned(),
            url => format!("A fault that has stood for {after} is posted to {}", Escaped(url)),
        };
        plain.extend(
            settings["failure"]
                .as_str()
                .map(|it| format!("\nThe last post failed: {}", Escaped(it))),
        );
        Ok(printer.either(&settings, plain)?)
    }
}
