//! `hopcheck wait` and `hopcheck confirm`.

use super::Server;
use crate::output::{Escaped, Exit, Printer};
use hopcheck_api::{Install, InstallResult, InstallState};
use hopcheck_client::MeantLog;
use hopcheck_model::Seq;

/// Wait until a gated change is clear to install
///
/// It is clear once every earlier change that could alter its verdict is installed. Install it only
/// if the exit status is 0, and then confirm or undo it within 30 s. Waiting again gives another 30 s.
#[derive(clap::Args)]
pub struct WaitArgs {
    #[command(flatten)]
    change: GatedChange,
}

/// Say that a gated change is installed, so that those which wait for it can go ahead
#[derive(clap::Args)]
pub struct ConfirmArgs {
    #[command(flatten)]
    change: GatedChange,
}

#[derive(clap::Args)]
pub struct Lineage {
    /// Fail if the log has been restored since `status --lineage` printed this
    #[arg(long, value_name = "NAME", env = "HOPCHECK_LINEAGE")]
    pub lineage: Option<MeantLog>,
}

impl Lineage {
    pub fn meant(self) -> MeantLog {
        self.lineage.unwrap_or_else(MeantLog::existing)
    }
}

#[derive(clap::Args)]
struct GatedChange {
    #[command(flatten)]
    log: Lineage,
    #[command(flatten)]
    server: Server,
    /// The switch that the change is for
    switch: String,
    /// The change's seq, as its verdict has it
    seq: u64,
}

impl WaitArgs {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let GatedChange { log, server, switch, seq } = self.change;
        let result =
            server.connect()?.installer_for(Some(log.meant())).wait(&switch, Seq(seq)).await?;
        print(&Install { id: result.id, switch, seq }, &result, printer)
    }
}

impl ConfirmArgs {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let GatedChange { log, server, switch, seq } = self.change;
        let result =
            server.connect()?.installer_for(Some(log.meant())).confirm(&switch, Seq(seq)).await?;
        print(&Install { id: result.id, switch, seq }, &result, printer)
    }
}

fn print(asked: &Install, result: &InstallResult, printer: &mut Printer) -> anyhow::Result<()> {
    let (exit, text) = match result.state() {
        InstallState::Clear => (Exit::Safe, "is clear to install".into()),
        InstallState::Confirmed => (Exit::Safe, "is confirmed".into()),
        InstallState::GateAgain => {
            let why = Escaped(&result.detail);
            (Exit::Unknown, format!("must not be installed: {why}. Undo it, and gate it again"))
        }
        InstallState::NotPending => {
            let text = "isn't pending: it was confirmed, undone or not gated, or ran out of time. \
                If it is still to be installed, undo it, and gate it again";
            (Exit::Unknown, text.into())
        }
        InstallState::Refused | InstallState::Unspecified => anyhow::bail!("{}", result.detail),
    };
    printer.raise(exit);
    let plain = format!("{} seq {} {text}.", Escaped(&asked.switch), asked.seq);
    Ok(printer.either(&result.line(asked), plain)?)
}
