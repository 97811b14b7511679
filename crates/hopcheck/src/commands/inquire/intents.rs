//! `hopcheck intents`.

use super::suggest;
use crate::commands::answers::parse_faults;
use crate::commands::remote::Server;
use crate::commands::{block_on, forged};
use crate::output::{Plain, Printer, progress};
use hopcheck_api::IntentsRequest;
use hopcheck_client::Stub;
use hopcheck_model::input::Input;
use hopcheck_model::{Fault, json};
use serde_json::value::RawValue;
use std::path::{Path, PathBuf};

const MOST_BYTES: usize = 32 << 20;

/// Print a cluster's intents, or replace them and print those that are already broken
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<IntentsAction>,
    #[command(flatten)]
    server: Option<Server>,
    /// Let an empty file remove all the intents
    #[arg(long, requires = "file")]
    allow_empty: bool,
    /// The new set, one JSON object a line
    file: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum IntentsAction {
    Suggest(suggest::Args),
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        if let Some(IntentsAction::Suggest(args)) = self.action {
            return args.run(printer);
        }
        let server = self.server.expect("it is required without a subcommand");
        match self.file {
            Some(file) => block_on(replace(&server, &file, self.allow_empty, printer)),
            None => block_on(list(&server, printer)),
        }
    }
}

async fn list(server: &Server, printer: &mut Printer) -> anyhow::Result<()> {
    let call = async |mut stub: Stub| stub.intents(IntentsRequest::default()).await;
    for line in server.connect()?.lines(call).await? {
        let intent = RawValue::from_string(line)?;
        printer.either(&intent, &intent)?;
    }
    Ok(())
}

async fn replace(
    server: &Server,
    path: &Path,
    allow_empty: bool,
    printer: &mut Printer,
) -> anyhow::Result<()> {
    let input = Input::open(path)?;
    let (name, text) = (input.name().to_owned(), input.read_all()?);
    anyhow::ensure!(
        text.len() <= MOST_BYTES,
        "{name} is over {} MiB; use patterns to shorten it",
        MOST_BYTES >> 20
    );
    let client = server.connect()?;
    // The cluster reads it too, but couldn't name the file in an error.
    let network = json::parse_network(client.network().await?.as_bytes())?;
    let count =
        json::read_intents(&network, Input::new(&name, std::io::Cursor::new(text.clone()))?)?.len();
    anyhow::ensure!(
        count > 0 || allow_empty,
        "{name} has no intents; to remove them all, give --allow-empty"
    );
    let request = IntentsRequest { file: Some(text.into()), attempt: rand::random(), allow_empty };
    let spinner = progress::spinner("checking the intents");
    let lines = client.alter(request, async |mut stub, it| stub.intents(it).await).await?;
    drop(spinner);
    forged::admit_on(&client, printer).await?;
    let broken: Vec<Fault> = parse_faults(lines, printer)?;
    broken.iter().try_for_each(|fault| printer.either(fault, Plain(fault)))?;
    Ok(printer
        .text(format_args!("Intents in force: {count}. Already broken: {}.", broken.len()))?)
}
