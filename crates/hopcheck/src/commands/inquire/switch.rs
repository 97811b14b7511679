//! `hopcheck switch`.

use crate::commands::remote::Server;
use crate::output::{Agentless, Plain, Printer};
use hopcheck_api::TrustRequest;
use hopcheck_api::trust_request::Term;
use hopcheck_order::TrustedSwitch;
use std::time::Duration;

/// Have the tables of stale or blind switches taken as they were last reported
#[derive(clap::Subcommand)]
pub enum Command {
    /// They are out of service: nothing waits for them, until they report again
    Retire {
        #[command(flatten)]
        which: Which,
        /// Why, for whoever reads `status`
        #[arg(long)]
        reason: String,
    },
    /// For a while, their tables are as reported
    Vouch {
        #[command(flatten)]
        which: Which,
        /// Why, for whoever reads `status`
        #[arg(long)]
        reason: String,
        /// How long it lasts, like 30m or 2days
        #[arg(long = "for", value_name = "DURATION", value_parser = humantime::parse_duration)]
        length: Duration,
    },
    /// They need no agent, although other switches have one
    Agentless {
        #[command(flatten)]
        which: Which,
        /// Why, for whoever reads `status`
        #[arg(long)]
        reason: String,
    },
    /// Stop vouching for them, and take back `agentless`
    Unvouch(Which),
}

#[derive(clap::Args)]
pub struct Which {
    #[command(flatten)]
    server: Server,
    #[arg(value_name = "SWITCH", required = true)]
    switches: Vec<String>,
}

impl Command {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let is_agentless = matches!(self, Self::Agentless { .. });
        let (Which { server, switches }, reason, term) = match self {
            Self::Retire { which, reason } => (which, reason, Term::Retire(true)),
            Self::Vouch { which, reason, length } => {
                (which, reason, Term::Seconds(length.as_secs()))
            }
            Self::Agentless { which, reason } => (which, reason, Term::Agentless(true)),
            Self::Unvouch(which) => (which, String::new(), Term::Withdraw(true)),
        };
        let request = TrustRequest { switches, reason, term: Some(term), attempt: rand::random() };
        for line in
            server.connect()?.alter(request, async |mut stub, it| stub.trust(it).await).await?
        {
            let trusted: TrustedSwitch = serde_json::from_str(&line)?;
            match is_agentless {
                true => printer.either(&trusted, Agentless(&trusted))?,
                false => printer.either(&trusted, Plain(&trusted))?,
            }
        }
        Ok(())
    }
}
