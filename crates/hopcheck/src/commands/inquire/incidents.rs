//! `hopcheck incidents`, and the labels that name them.

use crate::commands::answers::parse_faults;
use crate::commands::remote::Server;
use crate::output::{Escaped, Exit, Printer};
use hopcheck_api::{IncidentsRequest, LabelsRequest};
use hopcheck_model::Incident;
use hopcheck_model::input::Input;
use serde_json::value::RawValue;
use std::path::PathBuf;

/// Say in a line each what is cut off or broken, since when, and how much it touches. It waits for no audit
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: Server,
}

/// Print the switches' labels, such as pod, role and site, or replace them
#[derive(clap::Args)]
pub struct LabelsArgs {
    #[command(flatten)]
    server: Server,
    /// Let an empty file remove all the labels
    #[arg(long, requires = "file")]
    allow_empty: bool,
    /// The new set, in lines like {"switch": "pod3-*", "labels": {"pod": "3"}}
    file: Option<PathBuf>,
}

impl Args {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let client = self.server.connect()?;
        let lines =
            client.lines(async |mut stub| stub.incidents(IncidentsRequest {}).await).await?;
        let is_whole = !lines.iter().any(|line| hopcheck_api::tells_of_a_gap(line));
        let incidents: Vec<Incident> = parse_faults(lines, printer)?;
        for it in &incidents {
            let word = if it.pages { "PAGING  " } else { "incident" };
            printer.either(it, format_args!("{word} {}  {}", it.id, Escaped(it.to_string())))?;
            printer.raise(if it.expected { Exit::Safe } else { Exit::Unsafe });
        }
        let known = if is_whole { "" } else { " that are known" };
        Ok(printer.text(format_args!("Incidents{known}: {}.", incidents.len()))?)
    }
}

impl LabelsArgs {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let file = self.file.map(|it| Input::open(it)?.read_all()).transpose()?.map(Into::into);
        let request =
            LabelsRequest { file, allow_empty: self.allow_empty, attempt: rand::random() };
        let client = self.server.connect()?;
        for line in client.lines(async |mut stub| stub.labels(request.clone()).await).await? {
            let line = RawValue::from_string(line)?;
            printer.either(&line, Escaped(line.get()))?;
        }
        Ok(())
    }
}
