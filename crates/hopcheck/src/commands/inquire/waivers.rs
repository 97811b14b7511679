//! `hopcheck waive`, `hopcheck maintenance` and `hopcheck waivers`.

use crate::commands::remote::Server;
use crate::output::{Escaped, Printer};
use hopcheck_api::{Grant, WaiversRequest};
use serde_json::{Value, json};
use std::time::Duration;

/// Expect some findings of every change for a while. They stay `unsafe`, but stop nothing
#[derive(clap::Args)]
pub struct GrantArgs {
    #[command(flatten)]
    server: Server,
    /// `unmodelled` covers no finding, but ends the alert for the unmodelled rules inside the match
    #[arg(long, value_parser = ["loop", "black_hole", "inconsistent", "intent", "unmodelled"])]
    kind: String,
    /// The headers, like '{"dst": "10.1.0.0/24"}' [default: all]
    #[arg(long = "match", value_name = "JSON", value_parser = |text: &str| text.parse::<Value>())]
    matching: Option<Value>,
    /// With --kind intent, only this one
    #[arg(long, value_name = "ID")]
    intent: Option<String>,
    /// Why, for whoever reads the list
    #[arg(long)]
    reason: String,
    /// How long it lasts, like 30m or 2days
    #[arg(long = "for", value_name = "DURATION", value_parser = humantime::parse_duration)]
    length: Duration,
}

impl GrantArgs {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let mut expect = json!({"kind": self.kind, "match": self.matching.unwrap_or(json!({}))});
        if let Some(intent) = self.intent {
            expect["intent"] = intent.into();
        }
        let (expect, seconds) = (expect.to_string(), self.length.as_secs());
        let grant = Grant {
            expect,
            reason: self.reason,
            seconds,
            attempt: rand::random(),
            switches: Vec::new(),
        };
        call(&self.server, WaiversRequest { grant: Some(grant), ..<_>::default() }, printer).await
    }
}

/// Open a maintenance window: for a while, no alert begins for these switches
///
/// That goes for their blind spots and unmodelled rules, the faults that their changes open, and the
/// loss of their own subnets. Verdicts and the gate stay as they are. Whatever still stands when the
/// window ends pages then. `hopcheck waivers` lists the windows, and ends one early.
#[derive(clap::Args)]
pub struct WindowArgs {
    #[command(flatten)]
    server: Server,
    /// `*` matches any text
    #[arg(value_name = "SWITCH", required = true)]
    switches: Vec<String>,
    /// How long it lasts, like 30m or 2days
    #[arg(long = "for", value_name = "DURATION", value_parser = humantime::parse_duration)]
    length: Duration,
    /// Why, for whoever reads the list
    #[arg(long, default_value = "maintenance")]
    reason: String,
}

impl WindowArgs {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let Self { server, switches, length, reason } = self;
        let (seconds, attempt) = (length.as_secs(), rand::random());
        let grant = Grant { switches, reason, seconds, attempt, expect: String::new() };
        call(&server, WaiversRequest { grant: Some(grant), ..<_>::default() }, printer).await
    }
}

/// List the waivers and maintenance windows, or withdraw one
#[derive(clap::Args)]
pub struct ListArgs {
    #[command(flatten)]
    server: Server,
    /// Have this one expire now
    #[arg(long, value_name = "ID")]
    withdraw: Option<String>,
    /// List the faults that don't page because their own changes expected them
    #[arg(long, conflicts_with = "withdraw")]
    expected: bool,
}

impl ListArgs {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        if self.expected {
            return list_expected(&self.server, printer).await;
        }
        let withdraw = self.withdraw.unwrap_or_default();
        call(&self.server, WaiversRequest { withdraw, ..<_>::default() }, printer).await
    }
}

async fn list_expected(server: &Server, printer: &mut Printer) -> anyhow::Result<()> {
    let request = || WaiversRequest { expected: true, ..<_>::default() };
    let lines = server.connect()?.lines(async |mut stub| stub.waivers(request()).await).await?;
    for line in &lines {
        let excuse: Value = line.parse()?;
        let list = |field, between| {
            let all = excuse[field].as_array().into_iter().flatten().filter_map(Value::as_str);
            Vec::from_iter(all.map(|it| Escaped(it).to_string())).join(between)
        };
        let since = excuse["position"].as_u64().map(|it| format!("position {it}"));
        let more = if excuse["has_more"] == true { ", and more" } else { "" };
        let plain = format!(
            "{}  {}: {}{more}",
            since.as_deref().unwrap_or("before an upgrade"),
            list("causes", "; "),
            list("destinations", ", ")
        );
        printer.either(&excuse, plain)?;
    }
    if lines.is_empty() {
        printer.text("No fault is expected.")?;
    }
    Ok(())
}

async fn call(
    server: &Server,
    request: WaiversRequest,
    printer: &mut Printer,
) -> anyhow::Result<()> {
    let lines =
        server.connect()?.alter(request, async |mut stub, it| stub.waivers(it).await).await?;
    for line in &lines {
        let waiver: Value = line.parse()?;
        let text = |field| Escaped(waiver[field].as_str().unwrap_or_default());
        let state = if waiver["active"] == true { "until" } else { "ended" };
        let by = [("granted_by", "granted"), ("withdrawn_by", "withdrawn")].into_iter();
        let by = by.filter(|(field, _)| waiver[field].is_string());
        let by: String = by.map(|(field, deed)| format!("  ({deed} by {})", text(field))).collect();
        let covered = match waiver["switches"].as_array() {
            Some(all) => {
                let names = Vec::from_iter(all.iter().filter_map(Value::as_str));
                format!("window for {}", Escaped(&names.join(", ")))
            }
            None => waiver["expect"].to_string(),
        };
        let plain = format!(
            "{}  {state} {}  {}  {}{by}",
            text("id"),
            text("expires"),
            covered,
            text("reason")
        );
        printer.either(&waiver, plain)?;
    }
    if lines.is_empty() {
        printer.text("No waivers.")?;
    }
    Ok(())
}
