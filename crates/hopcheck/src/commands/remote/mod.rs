//! The commands that talk to a running cluster.

#[cfg(target_os = "linux")]
mod agent;
mod amend;
mod decisions;
mod installs;
mod load;
mod login;
mod proxy;
mod read;
mod replay;
mod status;
mod submit;

pub use read::audit;

use super::block_on;
use crate::output::Printer;
use hopcheck_client::{Client, Target};
use hopcheck_cluster::message::Status;
use hopcheck_model::{Outcome, Verdict, json};
use std::path::PathBuf;
use std::time::Duration;

/// An outage shorter than this goes unmentioned.
const QUIET_OUTAGE: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Command {
    Login(login::Args),
    /// Forget your sign-in to a cluster
    Logout(login::Cluster),
    /// Print a fresh token of your sign-in, for curl or another program
    Token(login::Cluster),
    Load(load::Args),
    Submit(submit::Args),
    Wait(installs::WaitArgs),
    Confirm(installs::ConfirmArgs),
    Edit(amend::EditArgs),
    Undo(amend::UndoArgs),
    Replay(replay::Args),
    Cut(read::CutArgs),
    Watch(read::WatchArgs),
    Status(status::Args),
    Proxy(proxy::Args),
    #[cfg(target_os = "linux")]
    Agent(agent::Args),
}

impl Command {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        match self {
            Command::Login(args) => block_on(args.run(printer)),
            Command::Logout(cluster) => cluster.log_out(printer),
            Command::Token(cluster) => cluster.print_token(printer),
            Command::Load(args) => block_on(args.run(printer)),
            Command::Submit(args) => block_on(args.run(printer)),
            Command::Wait(args) => block_on(args.run(printer)),
            Command::Confirm(args) => block_on(args.run(printer)),
            Command::Edit(args) => block_on(args.run(printer)),
            Command::Undo(args) => block_on(args.run(printer)),
            #[cfg(target_os = "linux")]
            Command::Agent(args) => block_on(args.run(printer)),
            Command::Proxy(args) => tokio::runtime::Runtime::new()?.block_on(args.run(printer)),
            Command::Replay(args) => args.run(printer),
            Command::Cut(args) => block_on(args.run(printer)),
            Command::Watch(args) => block_on(args.run(printer)),
            Command::Status(args) => block_on(args.run(printer)),
        }
    }
}

/// Where the cluster is.
#[derive(Clone, clap::Args)]
pub struct Server {
    /// The cluster's gateways, as host:port with commas between
    #[arg(long, value_name = "ADDRESSES", env = "HOPCHECK_SERVER")]
    pub server: String,
    /// For a cluster with TLS: a file made by `hopcheck certs` [default: your `hopcheck login`]
    #[arg(long, value_name = "FILE", env = "HOPCHECK_CREDENTIAL")]
    pub credential: Option<PathBuf>,
}

impl Server {
    /// A client that says on standard error when it has been waiting for the cluster for a while.
    pub fn connect(&self) -> anyhow::Result<Client> {
        let target = Target::new(&self.server)?;
        let target = match &self.credential {
            Some(path) => target.with_credential(path)?,
            None => login::with_any_token(target)?,
        };
        let client = Client::new(&target);
        let watched = client.clone();
        tokio::spawn(async move {
            loop {
                let why = watched.outage_lasting(QUIET_OUTAGE).await;
                eprintln!("waiting for the cluster ({why})");
                if watched.working().await.is_err() {
                    return;
                }
            }
        });
        Ok(client)
    }
}

pub async fn status_of(client: &Client) -> anyhow::Result<Status> {
    Ok(serde_json::from_str(&client.status().await?)?)
}

/// Says in a refusal which line it was.
fn locate(mut verdict: Verdict, file: &str, line: u64) -> Verdict {
    if let (Outcome::Refused, Some(reason)) = (verdict.result, &mut verdict.reason) {
        *reason = format!("{}: {reason}", json::place(file, line));
    }
    verdict
}

/// Unwraps a failure to print, so that a closed pipe is seen for what it is.
fn plain_error(error: hopcheck_client::Error) -> anyhow::Error {
    match error {
        hopcheck_client::Error::Io(error) => error.into(),
        error => error.into(),
    }
}
