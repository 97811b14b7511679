//! `hopcheck status`.

use super::Server;
use crate::output::{Escaped, Plain, Printer};
use comfy_table::{Table, presets};
use hopcheck_cluster::message::{BaseStatus, NodeStatus, ReplicaStatus, Status};
use hopcheck_model::Position;
use indicatif::{HumanBytes, HumanCount};
use serde_json::value::RawValue;
use std::fmt::{self, Display};

/// Longer lists are cut short for people. `--json` has more.
const LISTED: usize = 20;

/// Show a cluster's nodes, shards, lag, stale switches and held changes
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: Server,
}

impl Args {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let text = RawValue::from_string(self.server.connect()?.status().await?)?;
        let status = serde_json::from_str(text.get())?;
        Ok(printer.either(&text, Overview(&status))?)
    }
}

struct Overview<'a>(&'a Status);

impl Display for Overview<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Status { leader, position, lag, retained_from, .. } = self.0;
        let health = match self.0 {
            Status { base: BaseStatus::Loading, .. } => {
                "Not ready: a base is being loaded, or its load failed."
            }
            Status { ready: false, .. } => {
                "Not ready: some shard has no replica that has caught up."
            }
            Status { redundant: false, .. } => "Ready, but a log node or a replica is missing.",
            Status { nodes, .. } if nodes.iter().any(|it| !it.up) => "Ready, but a node is down.",
            Status { base: BaseStatus::Empty, position: Position(0), .. } => {
                "Ready, but no base has been loaded."
            }
            _ => "Ready.",
        };
        writeln!(f, "{health} The leader is {leader}.")?;
        writeln!(f, "Position {position}, lag {lag}, retained from {retained_from}.")?;
        writeln!(f, "{} rules, {} classes.", HumanCount(self.0.rules), HumanCount(self.0.classes))?;
        let nodes = self.0.nodes.iter().map(node_row);
        writeln!(f, "\n{}", table(["node", "role", "address", "state", "memory", ""], nodes))?;
        let shards = self.0.shards.iter().map(|shard| {
            let replicas: Vec<String> = shard.replicas.iter().map(replica).collect();
            [
                shard.id.to_string(),
                format!("{} to {}", Escaped(&shard.first), Escaped(&shard.last)),
                shard.state.clone(),
                HumanCount(shard.rules).to_string(),
                HumanCount(shard.classes).to_string(),
                replicas.join(", "),
            ]
        });
        let columns = ["shard", "destinations", "state", "rules", "classes", "replicas"];
        writeln!(f, "\n{}", table(columns, shards))?;
        self.switches(f)
    }
}

impl Overview<'_> {
    fn switches(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Status { sources, stale, wrong_clocks, late_reports, suspicions, .. } = self.0;
        write!(f, "\nStale switches: {} of {sources} sources.", stale.len())?;
        for it in stale.iter().take(LISTED) {
            write!(f, "\n  {} ", Escaped(&it.switch))?;
            match it.behind_us {
                Some(us) => write!(f, "is {:.3} s behind", us as f64 / 1e6)?,
                None => f.write_str("hasn't reported to this leader")?,
            }
        }
        if !self.0.trusted.is_empty() {
            write!(f, "\nTrusted on an administrator's word: {}.", self.0.trusted.len())?;
        }
        for it in self.0.trusted.iter().take(LISTED) {
            write!(f, "\n  {}", Plain(it))?;
        }
        if !self.0.blind_spots.is_empty() {
            write!(f, "\nBlind spots, which close the gate: {}.", self.0.blind_spots.len())?;
        }
        for it in self.0.blind_spots.iter().take(LISTED) {
            write!(f, "\n  {}: {}", Escaped(&it.switch), it.why)?;
        }
        if let count @ 1.. = self.0.unmodelled_switches {
            write!(f, "\nSwitches with unmodelled rules: {count}.")?;
        }
        if !wrong_clocks.is_empty() {
            write!(f, "\nWrong clocks: {}.", wrong_clocks.len())?;
        }
        for it in wrong_clocks.iter().take(LISTED) {
            write!(f, "\n  the clock of {} {}", Escaped(&it.switch), it.fault)?;
        }
        if *late_reports > 0 || *suspicions > 0 {
            write!(f, "\nUnder review: {late_reports} late reports, {suspicions} suspicions.")?;
        }
        if let crowded @ 1.. = self.0.crowded_changes {
            write!(f, "\nChanges with too many close ones to try every order: {crowded}.")?;
        }
        write!(f, "\nHeld changes: {}.", self.0.held_count)?;
        for held in self.0.held.iter().take(LISTED) {
            let waits = held.waits_for.iter().map(|(name, seq)| format!("{name} seq {seq}"));
            let waits = Escaped(waits.collect::<Vec<_>>().join(", "));
            write!(f, "\n  {} seq {} waits for {waits}", Escaped(&held.switch), held.seq)?;
        }
        Ok(())
    }
}

fn node_row(node: &NodeStatus) -> [String; 6] {
    let state = match (node.up, node.caught_up) {
        (false, _) => "down",
        (true, false) => "catching up",
        (true, true) => "caught up",
    };
    [
        node.name.clone(),
        node.role.clone(),
        node.address.clone().unwrap_or_default(),
        state.into(),
        node.memory_bytes.map(|bytes| HumanBytes(bytes).to_string()).unwrap_or_default(),
        node.note.clone().unwrap_or_default(),
    ]
}

fn replica(replica: &ReplicaStatus) -> String {
    let ReplicaStatus { verifier, lag, load, .. } = replica;
    match lag {
        Some(lag) => format!("{verifier} (lag {lag}, {:.0}% busy)", load * 100.0),
        None => format!("{verifier} (not serving)"),
    }
}

fn table<const N: usize>(columns: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    Table::new().load_preset(presets::NOTHING).set_header(columns).add_rows(rows).trim_fmt()
}
