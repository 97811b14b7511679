//! `hopcheck edit` and `hopcheck undo`.

use super::Server;
use crate::output::Printer;
use hopcheck_api::Change;
use hopcheck_client::UndoOptions;
use hopcheck_model::input::Input;
use hopcheck_model::{Seq, UndoNote};
use serde_json::value::RawValue;
use std::path::PathBuf;

/// Add or remove switches, links, edge ports and VRFs on a running cluster
///
/// The whole file is one step, with one verdict. It may have changes too, such as the routes over a
/// new link.
#[derive(clap::Args)]
pub struct EditArgs {
    #[command(flatten)]
    server: Server,
    /// Judge the edits on top of the latest cut, and record nothing
    #[arg(long)]
    dry_run: bool,
    /// Record the edits only if they are safe or expected
    #[arg(long)]
    if_safe: bool,
    /// Lines like {"edits": [{"op": "add_link", "link": ["tor1", "up3", "agg3", "d1"]}]}
    edits: PathBuf,
}

impl EditArgs {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let lines = Input::open(&self.edits)?
            .map(|line| line.map(|it| Change { id: it.number, json: it.bytes.into() }));
        let lines: Vec<Change> = lines.collect::<Result<_, _>>()?;
        anyhow::ensure!(!lines.is_empty(), "{} has no edits", self.edits.display());
        let verdict =
            self.server.connect()?.edit(lines, self.dry_run, self.if_safe && !self.dry_run).await?;
        Ok(printer.verdict(&verdict)?)
    }
}

/// Take back a recorded change, by recording its inverse
///
/// The inverse takes the switch's next seq. Rules that later changes have altered stay as they are.
#[derive(clap::Args)]
pub struct UndoArgs {
    #[command(flatten)]
    server: Server,
    #[command(flatten)]
    log: super::installs::Lineage,
    /// The change is yours, and the switch is as it was. So the inverse needn't be installed
    #[arg(long, conflicts_with = "print")]
    not_installed: bool,
    /// You will confirm the inverse, so time doesn't end it. That goes without saying if it was said of the change
    #[arg(long, conflicts_with = "print")]
    will_confirm: bool,
    /// Print the inverse change instead of recording it
    #[arg(long)]
    print: bool,
    /// The switch that the change was for
    switch: String,
    /// The change's seq
    seq: u64,
}

impl UndoArgs {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let client = self.server.connect()?;
        if self.print {
            let inverse = client.inverse(&self.switch, Seq(self.seq)).await?;
            note_overtaken(inverse.overtaken);
            let change = RawValue::from_string(inverse.change)?;
            return Ok(printer.either(&change, &change)?);
        }
        let options =
            UndoOptions { not_installed: self.not_installed, will_confirm: self.will_confirm };
        let verdict = client.undo(&self.switch, Seq(self.seq), options, self.log.meant()).await?;
        note_overtaken(verdict.meta.as_ref().and_then(UndoNote::of).map_or(0, |it| it.overtaken));
        Ok(printer.verdict(&verdict)?)
    }
}

fn note_overtaken(count: u64) {
    if count > 0 {
        eprintln!("note: later changes have altered {count} of its rules, which stay");
    }
}
