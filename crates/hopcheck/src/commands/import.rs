//! `hopcheck import`.

use crate::output::{Escaped, Folder, Printer, progress};
use hopcheck_feeds::Import;
use hopcheck_model::json::Json;
use hopcheck_model::{Change, Network, Seq};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};

const OPS_PER_LINE: usize = 1000;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// The kernel's routes, as `ip -j` JSON or `ip route` text, and nftables. Also for Cumulus
    #[value(alias = "cumulus")]
    Linux,
    /// FRR's `show ip route json`
    Frr,
    /// Arista EOS's JSON
    Eos,
    /// SONiC's APPL_DB, or its `show ip route json`
    Sonic,
    /// Open vSwitch's flows, groups and ports
    Ovs,
    /// Junos's JSON
    Junos,
    /// SuzieQ's Parquet store, of any of its platforms
    Suzieq,
}

/// Turn dumps of real switches into network.json and base.jsonl
///
/// With several folders, the first is the base, and changes.jsonl leads from each to the next, in one
/// step for each.
#[derive(clap::Args)]
pub struct Args {
    format: Format,
    /// A folder with a folder of dumps for each switch, and perhaps a cabling file. Or SuzieQ's store
    #[arg(value_name = "DIR", required = true)]
    dirs: Vec<PathBuf>,
    /// The folder to write to. An earlier run's files are replaced, unless they were edited
    #[arg(long)]
    out: PathBuf,
    /// The switches in the order in which they change, so that each is judged by itself
    #[arg(long, value_name = "SWITCH,...", value_delimiter = ',')]
    order: Vec<String>,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let format = match self.format {
            Format::Linux => hopcheck_feeds::Format::Linux,
            Format::Frr => hopcheck_feeds::Format::Frr,
            Format::Eos => hopcheck_feeds::Format::Eos,
            Format::Sonic => hopcheck_feeds::Format::Sonic,
            Format::Ovs => hopcheck_feeds::Format::Ovs,
            Format::Junos => hopcheck_feeds::Format::Junos,
            Format::Suzieq => hopcheck_feeds::Format::Suzieq,
        };
        let spinner = progress::spinner("importing");
        let dirs: Vec<&Path> = self.dirs.iter().map(PathBuf::as_path).collect();
        let Import { network, base, changes, step_sizes, notes } =
            hopcheck_feeds::import(format, &dirs)?;
        let changes = change_lines(&network, changes, &step_sizes, &self.order)?;
        let mut lines = Vec::new();
        for (&switch, tables) in &base {
            lines.extend(
                tables
                    .to_ops()
                    .chunks(OPS_PER_LINE)
                    .map(|ops| Change::new(switch, Seq(0), ops.into())),
            );
        }
        let line = |change| format!("{}\n", Json(&network, change));
        let mut out = Folder::claim(&self.out, &["network.json", "base.jsonl", "changes.jsonl"])?;
        out.write(
            "network.json",
            [serde_json::to_string_pretty(&Json(&network, &network))? + "\n"],
        )?;
        out.write("base.jsonl", lines.iter().map(line))?;
        if dirs.len() > 1 {
            out.write("changes.jsonl", changes.iter().map(|it| format!("{it}\n")))?;
        }
        drop(spinner);
        notes.iter().for_each(|note| eprintln!("note: {}", Escaped(note)));
        let (switches, links, changes) = (base.len(), network.links().count(), changes.len());
        let rules: usize = base.values().map(|it| it.routes.len() + it.filters.len()).sum();
        let unmodelled: usize = base.values().map(|it| it.unmodelled.len()).sum();
        let json = serde_json::json!({"switches": switches, "links": links, "rules": rules, "unmodelled": unmodelled, "changes": changes});
        let out = self.out.display();
        let plain = format!(
            "Wrote {out}: {switches} switches, {links} links, {rules} rules, {unmodelled} unmodelled, {changes} changes."
        );
        Ok(printer.either(&json, plain)?)
    }
}

/// Two dumps don't show in which order the switches changed, and a guess would make states that never
/// stood. So unless the user gives an `order`, the lines of each difference are marked as one step.
fn change_lines(
    network: &Network,
    mut changes: Vec<Change>,
    step_sizes: &[usize],
    order: &[String],
) -> anyhow::Result<Vec<String>> {
    if let Some(name) = order.iter().find(|it| network.switch_id(it).is_none()) {
        anyhow::bail!("--order names {name:?}, which has no dumps");
    }
    let name = |change: &Change| network.switch_name(change.switch);
    let rank = |change: &Change| order.iter().position(|it| name(change) == it.as_str());
    if let Some(change) = changes.iter().find(|it| !order.is_empty() && rank(it).is_none()) {
        anyhow::bail!("{} has changed too; add it to --order", name(change));
    }
    let has_steps = order.is_empty() && step_sizes.iter().any(|&it| it > 1);
    let (mut rest, mut lines) = (&mut changes[..], Vec::new());
    for &size in step_sizes {
        let step = rest.split_off_mut(..size).expect("the sizes add up");
        step.sort_by_key(rank);
        // A count would merge the steps of two imports whose files are joined.
        let texts = Vec::from_iter(step.iter().map(|change| Json(network, change).to_string()));
        let number = BuildHasherDefault::<DefaultHasher>::new().hash_one(&texts) as u32;
        lines.extend(texts.into_iter().map(|line| {
            if has_steps { line.replacen('{', &format!(r#"{{"step":{number},"#), 1) } else { line }
        }));
    }
    Ok(lines)
}
