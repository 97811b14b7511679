//! `hopcheck alerts`.

use crate::commands::remote::Server;
use crate::output::{Escaped, Plain, Printer};
use hopcheck_api::AlertsRequest;
use hopcheck_cluster::message::WebhookStatus;
use serde::Deserialize;
use serde_json::Value;
use std::time::Duration;

/// Show or set where alerts about faults go
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: Server,
    /// A receiver of Alertmanager's webhooks, or Alertmanager's own URL ending in /api/v2/alerts.
    /// Give it once for each instance: all get every alert
    #[arg(long, value_name = "URL")]
    webhook: Vec<String>,
    /// How long a fault must have stood, so that ordinary convergence pages no one
    #[arg(long, value_name = "DURATION", default_value = "10s", requires = "webhook", value_parser = humantime::parse_duration)]
    after: Duration,
    /// Resolve the alerts that fire, and send no more
    #[arg(long, conflicts_with = "webhook")]
    off: bool,
    /// Post the alert HopcheckTest to each webhook, and fail unless all take it
    #[arg(long, conflicts_with_all = ["webhook", "off"])]
    test: bool,
}

#[derive(Deserialize)]
struct Settings {
    after_ms: u64,
    webhooks: Vec<Webhook>,
}

#[derive(Deserialize)]
struct Webhook {
    url: String,
    #[serde(flatten)]
    status: WebhookStatus,
}

impl Args {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        // An unset variable in a script mustn't turn them off.
        anyhow::ensure!(
            !self.webhook.contains(&String::new()),
            "--webhook is empty; --off turns alerts off"
        );
        let mut urls = self.webhook.into_iter();
        let request = AlertsRequest {
            attempt: rand::random(),
            webhook: urls.next().or(self.off.then(String::new)),
            more_webhooks: urls.collect(),
            after_ms: self.after.as_millis().try_into()?,
            test: self.test,
        };
        let lines = self
            .server
            .connect()?
            .alter(request, async |mut stub, it| stub.alerts(it).await)
            .await?;
        let answer: Value = lines.concat().parse()?;
        let Settings { after_ms, webhooks } = Settings::deserialize(&answer)?;
        let after = humantime::format_duration(Duration::from_millis(after_ms));
        let mut plain = match webhooks.iter().any(|it| !it.status.former) {
            true => format!("A fault that has stood for {after} is posted to:"),
            false => "Alerts are off.".to_owned(),
        };
        for Webhook { url, status } in &webhooks {
            plain += &format!("\n  {} {}", Escaped(url), Plain(status));
        }
        printer.either(&answer, plain)?;
        if self.test {
            anyhow::ensure!(answer["failure"].is_null(), "a webhook didn't take the trial");
            printer.text(format_args!("Each has taken the trial."))?;
        }
        Ok(())
    }
}
