//! `hopcheck diff`.

use super::source::{Source, Within};
use crate::commands::answers::{admit_incomplete, parse_lines};
use crate::commands::block_on;
use crate::output::{Escaped, Plain, Printer, progress};
use hopcheck_api::{Change, DiffRequest};
use hopcheck_engine::{Diff, Engine};
use hopcheck_model::input::Input;
use hopcheck_model::{At, Reachability, Scope, Shift, json};
use std::collections::BTreeSet;
use std::path::PathBuf;

const SHOWN: usize = 8;

/// Show who gained or lost reachability between two cuts, or would by some changes
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// The cluster's earlier cut [default: the same as --to]
    #[arg(long, value_name = "POSITION|TIME", conflicts_with = "network")]
    from: Option<At>,
    /// Its later cut [default: the latest]
    #[arg(long, value_name = "POSITION|TIME", conflicts_with = "network")]
    to: Option<At>,
    #[command(flatten)]
    within: Within,
    /// Proposed changes and edits, on top of the later cut or of the base. They need no `seq`
    #[arg(required_unless_present = "from")]
    changes: Option<PathBuf>,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let input = self.changes.as_ref().map(Input::open).transpose()?;
        let lines = input.into_iter().flatten().map(|line| line.map(|it| (it.number, it.bytes)));
        let lines: Vec<(u64, Vec<u8>)> = lines.collect::<Result<_, _>>()?;
        let within = self.within.destinations();
        let (shifts, is_complete) = if let Some(server) = self.source.server() {
            let proposed = lines.into_iter().map(|(id, json)| Change { id, json: json.into() });
            let spinner = progress::spinner("comparing");
            let lines = block_on(async {
                let client = server.connect()?;
                let (from, to) = (client.locate(self.from).await?, client.locate(self.to).await?);
                let request = DiffRequest { from, to, proposed: proposed.collect(), within };
                Ok(client.lines(async |mut stub| stub.diff(request.clone()).await).await?)
            })?;
            drop(spinner);
            parse_lines(lines, printer)?
        } else {
            let network = self.source.network()?;
            let (step, edited) = json::parse_step(&network, &lines, json::parse_proposal)
                .map_err(anyhow::Error::msg)?;
            let scope = json::parse_scope(&edited, within.iter().map(|it| (&*it.vrf, &*it.prefix)));
            let scope = scope.map_err(anyhow::Error::msg)?;
            let empty = || Engine::new(network.clone(), Scope::everything());
            let (mut engine, _) = self.source.load(&network, Vec::new(), empty)?;
            let (mut diff, _spinner) = (Diff::default(), progress::spinner("comparing"));
            let mut unmodelled = BTreeSet::from_iter(engine.switches_with_unmodelled());
            engine.diff(&step, &scope, &mut diff);
            unmodelled.extend(engine.switches_with_unmodelled());
            printer.admit_unmodelled(unmodelled.len());
            let is_complete = diff.is_complete();
            (diff.into_shifts(), is_complete)
        };
        shifts.iter().try_for_each(|shift| printer.either(shift, plain(shift)))?;
        if !is_complete {
            admit_incomplete(printer, "too many destinations differ; narrow it with --dst");
        } else if shifts.is_empty() {
            printer.text("No entry gains or loses reachability.")?;
        }
        Ok(())
    }
}

fn plain(shift: &Shift) -> String {
    let word = match shift.reachability {
        Reachability::Lost => "LOST  ",
        Reachability::Degraded => "DEGRADED",
        Reachability::Moved => "MOVED ",
        Reachability::Gained => "gained",
    };
    let mut text = format!(
        "{word}  {}{}\n    from:    {}\n    example: {}",
        if shift.partly { "some traffic to " } else { "" },
        some_of(&shift.addresses, shift.prefixes),
        some_of(&shift.from, shift.switches),
        Plain(&shift.header)
    );
    for (when, path) in [("before", &shift.before), ("after", &shift.after)] {
        text.extend(path.iter().map(|path| format!("\n    {when}, {}", Plain(path))));
    }
    text
}

fn some_of(names: &[impl AsRef<str>], count: u64) -> String {
    let shown: Vec<String> =
        names.iter().take(SHOWN).map(|name| Escaped(name).to_string()).collect();
    match count - shown.len() as u64 {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
