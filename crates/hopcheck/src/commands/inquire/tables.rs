//! `hopcheck show` and `hopcheck export`.

use super::source::Within;
use crate::commands::remote::Server;
use crate::output::{Escaped, Folder, Printer, progress};
use hopcheck_api::{TablesRequest, TablesResponse};
use hopcheck_model::json::{self, Json};
use hopcheck_model::{At, Match, Network, Op, Stage};
use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;

/// Print a switch's tables at any retained position. With --json, as lines of a base
#[derive(clap::Args)]
pub struct ShowArgs {
    #[command(flatten)]
    server: Server,
    /// The cut at this position or time [default: the latest]
    #[arg(long, value_name = "POSITION|TIME")]
    at: Option<At>,
    #[command(flatten)]
    within: Within,
    /// The switch's name
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    switch: String,
}

impl ShowArgs {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let client = self.server.connect()?;
        let request = TablesRequest {
            position: client.locate(self.at).await?,
            switch: self.switch.clone(),
            within: self.within.destinations(),
            ..TablesRequest::default()
        };
        let mut tables = TablesResponse::default();
        let take = |response: TablesResponse| {
            match response.position {
                Some(_) => tables = response,
                None => tables.base.extend(response.base),
            }
            Ok(())
        };
        client.tables(request, take).await?;
        let network = json::parse_network(tables.network.as_bytes())?;
        let (seq, position) =
            (tables.seqs.get(&self.switch).unwrap_or(&0), tables.position.unwrap_or(0));
        printer.text(format_args!("{} #{seq} at position {position}", Escaped(&self.switch)))?;
        for line in &tables.base {
            let change = json::parse_base_line(&network, line.as_bytes())?;
            let rules: Vec<String> =
                change.ops.iter().map(|op| format!("  {}", Escaped(plain(&network, op)))).collect();
            printer.either(&Json(&network, &change), rules.join("\n"))?;
        }
        Ok(())
    }
}

fn plain(network: &Network, op: &Op) -> String {
    match op {
        Op::SetRoute { vrf, dst, action } => {
            format!("route {dst} in {}: {action}", network.vrf_name(*vrf))
        }
        Op::SetGroup { id, ports } => {
            format!("group {id}: {}", ports.iter().collect::<Vec<_>>().join(", "))
        }
        Op::SetPort { port, .. } => format!("port {port} is down"),
        Op::SetFilter(filter) => {
            let stage = if filter.stage == Stage::In { "in" } else { "out" };
            let mut text = format!("{stage} filter {}, priority {}", filter.id, filter.priority);
            text.extend(
                filter
                    .ports
                    .iter()
                    .map(|it| format!(", on [{}]", it.iter().collect::<Vec<_>>().join(", "))),
            );
            if filter.matching != Match::ANY {
                text += &format!(", for {}", Json(network, &filter.matching));
            }
            format!("{text}: {}", filter.action)
        }
        op => Json(network, op).to_string(),
    }
}

/// Write a cut as network.json, base.jsonl, intents.jsonl and cut.json, for `check` and `audit`
#[derive(clap::Args)]
pub struct ExportArgs {
    #[command(flatten)]
    server: Server,
    /// The cut at this position or time [default: the latest]
    #[arg(long, value_name = "POSITION|TIME")]
    at: Option<At>,
    #[command(flatten)]
    within: Within,
    /// The folder to write to. An earlier export is replaced, unless it was edited
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl ExportArgs {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let names = ["cut.json", "network.json", "intents.jsonl", "base.jsonl"];
        let mut out = Folder::inspect(&self.out, &names)?;
        let (mut base, mut head) = (out.draft()?, TablesResponse::default());
        let take = |mut response: TablesResponse| {
            let lines = std::mem::take(&mut response.base);
            if response.position.is_some() {
                (base, head) = (out.draft()?, response);
            }
            lines.iter().try_for_each(|line| writeln!(base, "{line}"))
        };
        let client = self.server.connect()?;
        let request = TablesRequest {
            position: client.locate(self.at).await?,
            switch: String::new(),
            within: self.within.destinations(),
            ..TablesRequest::default()
        };
        let spinner = progress::spinner("exporting");
        client.tables(request, take).await?;
        drop(spinner);
        let cut =
            serde_json::json!({"position": head.position, "seqs": BTreeMap::from_iter(head.seqs)});
        out.write("cut.json", [format!("{cut}\n")])?;
        out.write("network.json", [head.network + "\n"])?;
        out.write("intents.jsonl", head.intents.into_iter().map(|line| line + "\n"))?;
        out.finish(base, "base.jsonl")?;
        Ok(printer.either(
            &cut,
            format_args!(
                "Wrote the cut at position {} into {}.",
                cut["position"],
                self.out.display()
            ),
        )?)
    }
}
