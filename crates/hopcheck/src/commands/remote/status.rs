//! `hopcheck status`.

use super::Server;
use crate::output::{Escaped, Plain, Printer};
use comfy_table::{Table, presets};
use hopcheck_cluster::message::{
    BaseStatus, BlindCause, HeldStatus, NodeStatus, OwedStatus, ReplicaStatus, Restore, Status,
};
use hopcheck_model::{Name, Seq};
use indicatif::{HumanBytes, HumanCount};
use serde_json::value::RawValue;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};
use std::time::{Duration, UNIX_EPOCH};

/// Longer lists are cut short for people. `--json` has more.
const LISTED: usize = 5;

/// Show a cluster's nodes, shards, lag, slowest changes, stale switches and held changes
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: Server,
    /// Print only the log's name, which a restore changes, for `wait`, `confirm` and `undo`
    #[arg(long)]
    lineage: bool,
}

impl Args {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        if self.lineage {
            let name = self.server.connect()?.lineage().await?;
            return Ok(printer.either(&name, &name)?);
        }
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
            status if !status.has_base() => "Not ready: no base has been loaded.",
            Status { ready: false, .. } => {
                "Not ready: some shard has no replica that has caught up."
            }
            Status { redundant: false, .. } => "Ready, but a log node or a replica is missing.",
            Status { nodes, .. } if nodes.iter().any(|it| !it.up) => "Ready, but a node is down.",
            status if status.has_failing_webhook() => "Ready, but a webhook isn't taking alerts.",
            _ => "Ready.",
        };
        writeln!(f, "{health} The leader is {leader}.")?;
        writeln!(f, "Position {position}, lag {lag}, retained from {retained_from}.")?;
        self.owed(f)?;
        self.releases(f)?;
        if self.0.history_cut_short {
            writeln!(f, "The history is shorter than `[retention]` asks; `max_mib` limits it.")?;
        }
        if let Some(Restore { unix_s, kept_through, lost_through }) = self.0.restores.last() {
            let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(*unix_s));
            let lost = match lost_through {
                Some(last) => format!("positions {} to {last}", kept_through.next()),
                None => format!("any positions after {kept_through}"),
            };
            writeln!(f, "The log was restored or recovered at {time}, and lost {lost}.")?;
        }
        if let Some(branch) = self.0.lost_branch {
            let (first, last) = (branch.after.next(), branch.through);
            writeln!(
                f,
                "It replaced another restored log, whose positions {first} to {last} are lost."
            )?;
        }
        // Only the replicas count them.
        if self.0.ready {
            let (rules, classes) = (HumanCount(self.0.rules), HumanCount(self.0.classes));
            writeln!(f, "{rules} rules, {classes} classes.")?;
        }
        let nodes = self.0.nodes.iter().map(node_row);
        writeln!(f, "\n{}", table(["node", "role", "address", "state", "memory", ""], nodes))?;
        let shards = self.0.shards.iter().map(|shard| {
            let replicas: Vec<String> = shard.replicas.iter().map(replica).collect();
            let is_known = shard.replicas.iter().any(|it| it.caught_up);
            let count = |it| if is_known { HumanCount(it).to_string() } else { "?".into() };
            [
                shard.id.to_string(),
                format!("{} to {}", Escaped(&shard.first), Escaped(&shard.last)),
                shard.state.clone(),
                count(shard.rules),
                count(shard.classes),
                replicas.join(", "),
            ]
        });
        let columns = ["shard", "destinations", "state", "rules", "classes", "replicas"];
        writeln!(f, "\n{}", table(columns, shards))?;
        super::decisions::write(f, self.0)?;
        self.alerts(f)?;
        self.clocks(f)?;
        self.switches(f)
    }
}

impl Overview<'_> {
    /// Says nothing unless an upgrade is under way.
    fn owed(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(OwedStatus { steps, first, age_us, done_in_us }) = self.0.owed else {
            return Ok(());
        };
        let age_s = age_us / 1_000_000;
        write!(f, "Verdicts owed: {steps}. The first, at position {first}, is {age_s} s old. ")?;
        match done_in_us {
            Some(us) => writeln!(f, "All should be settled in {} s.", us.div_ceil(1_000_000)),
            None => writeln!(f, "Their number isn't falling."),
        }
    }

    fn releases(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Status { nodes, format, .. }, mut names) = (self.0, BTreeMap::<_, Vec<_>>::new());
        for NodeStatus { name, release, .. } in nodes {
            release.iter().for_each(|it| names.entry(it).or_default().push(name.as_str()));
        }
        for (release, its) in names.iter().filter(|_| names.len() > 1) {
            writeln!(f, "Release {} runs on {}.", Escaped(release), Escaped(&its.join(", ")))?;
        }
        if let Some(Some(known)) = nodes.iter().map(|it| it.newest_format).min()
            && known > *format
        {
            writeln!(
                f,
                "Every node knows format {known}. To finish the upgrade, run `hopcheck log raise-format`."
            )?;
        }
        Ok(())
    }

    fn alerts(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_on = self.0.webhooks.iter().any(|it| !it.former);
        write!(f, "\nAlerts are {}.", if is_on { "on" } else { "off" })?;
        let mut troubled =
            (1..).zip(&self.0.webhooks).filter(|(_, it)| it.failure.is_some() || it.unproved);
        troubled.try_for_each(|(number, it)| write!(f, "\n  webhook {number} {}", Plain(it)))
    }

    fn clocks(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (time, seconds) = (self.0.time, |us: u64| us as f64 / 1e6);
        for NodeStatus { name, clock_ahead_us, .. } in &self.0.nodes {
            let Some(ahead_us) = clock_ahead_us else { continue };
            let (name, by_s) = (Escaped(name), seconds(ahead_us.unsigned_abs()));
            let way = if *ahead_us > 0 { "ahead" } else { "behind" };
            write!(f, "\nThe clock of {name} is {by_s:.3} s {way}. It is corrected for.")?;
        }
        if time.kept_us != 0 {
            let by_s = seconds(time.kept_us.unsigned_abs());
            let way = if time.kept_us > 0 { "back" } else { "forward" };
            write!(f, "\nThe nodes' clocks were set {way} by {by_s:.3} s. ")?;
            write!(f, "The cluster keeps its time while any source measures it.")?;
        }
        if time.lead_us > 0 {
            let lead_s = seconds(time.lead_us);
            write!(f, "\nThe time is that of most sources, {lead_s:.3} s ahead of the nodes.")?;
        }
        if time.lag_us > 0 {
            let cause = match time.may_be_fast {
                true => "Their reports are late, or their clocks are behind the nodes'.",
                false => "Their reports are late.",
            };
            write!(f, "\nMost sources are {:.3} s behind. {cause}", seconds(time.lag_us))?;
        }
        Ok(())
    }

    fn switches(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Status { sources, stale, wrong_clocks, late_reports, suspicions, .. } = self.0;
        write!(f, "\nStale switches: {} of {sources} sources.", stale.len())?;
        let behind = stale.iter().map(|it| match it.behind_us {
            Some(us) => format!("{} is {:.3} s behind", Escaped(&it.switch), us as f64 / 1e6),
            None => format!("{} hasn't reported to this leader", Escaped(&it.switch)),
        });
        list(f, behind)?;
        if !self.0.trusted.is_empty() {
            write!(f, "\nTrusted on an administrator's word: {}.", self.0.trusted.len())?;
        }
        list(f, self.0.trusted.iter().map(Plain))?;
        if let count @ 1.. = self.0.overdue_count {
            write!(
                f,
                "\nOverdue installs, which hold back others until confirmed or undone: {count}."
            )?;
        }
        list(
            f,
            self.0.overdue.iter().map(|(switch, seq)| format!("{} seq {seq}", Escaped(switch))),
        )?;
        if !self.0.agentless.is_empty() {
            write!(f, "\nSwitches that need no agent: {}.", self.0.agentless.len())?;
        }
        list(f, self.0.agentless.iter().map(crate::output::Agentless))?;
        // Those that somebody has to mend come first.
        let mut blind =
            Vec::from_iter(self.0.blind_spots.iter().filter(|it| it.cause != BlindCause::Stale));
        blind.sort_by_key(|it| (it.cause, it.since_us));
        if !blind.is_empty() {
            write!(f, "\nBlind spots besides those, which close the gate: {}.", blind.len())?;
        }
        list(f, blind.iter().map(|it| format!("{}: {}", Escaped(&it.switch), it.why)))?;
        if let count @ 1.. = self.0.unmodelled_switches {
            write!(f, "\nSwitches with unmodelled rules: {count}.")?;
        }
        if !wrong_clocks.is_empty() {
            write!(f, "\nWrong clocks: {}.", wrong_clocks.len())?;
        }
        list(
            f,
            wrong_clocks
                .iter()
                .map(|it| format!("the clock of {} {}", Escaped(&it.switch), it.fault)),
        )?;
        if *late_reports > 0 || *suspicions > 0 {
            write!(f, "\nUnder review: {late_reports} late reports, {suspicions} suspicions.")?;
            if let Some(oldest) = self.0.oldest_case {
                let (position, age_s) = (oldest.position, oldest.age_us as f64 / 1e6);
                write!(f, " The oldest is at position {position}, from {age_s:.1} s ago.")?;
            }
        }
        if let crowded @ 1.. = self.0.crowded_changes {
            write!(f, "\nChanges whose past couldn't be judged in full: {crowded}.")?;
        }
        write!(f, "\nHeld changes: {}.", self.0.held_count)?;
        list(f, held_by_cause(&self.0.held).into_iter())
    }
}

/// The first few, a line each, and how many more there are.
fn list(f: &mut fmt::Formatter<'_>, all: impl ExactSizeIterator<Item: Display>) -> fmt::Result {
    let more = all.len().saturating_sub(LISTED);
    all.take(LISTED).try_for_each(|item| write!(f, "\n  {item}"))?;
    if more > 0 { write!(f, "\n  and {more} more") } else { Ok(()) }
}

/// A line for each change that hasn't come, with the held ones that wait for it, most first.
fn held_by_cause(held: &[HeldStatus]) -> Vec<String> {
    let waits =
        held.iter().filter_map(|it| Some(((it.switch.clone(), it.seq), it.waits_for.first()?)));
    let waits: BTreeMap<(Name, Seq), _> = waits.collect();
    let mut by_cause: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for change in waits.keys() {
        let chain = std::iter::successors(Some(change), |&it| waits.get(it).copied());
        by_cause
            .entry(chain.take(waits.len() + 1).last().unwrap_or(change))
            .or_default()
            .push(change);
    }
    let mut by_cause = Vec::from_iter(by_cause);
    by_cause.sort_by_key(|(_, held)| Reverse(held.len()));
    let line = |((name, seq), held): (&(Name, Seq), Vec<&(Name, Seq)>)| {
        let (name, (first, first_seq)) = (Escaped(name), held[0]);
        let switches = BTreeSet::from_iter(held.iter().map(|(switch, _)| switch)).len();
        let who = match (held.len(), switches) {
            (1, _) => format!("{} seq {first_seq} waits", Escaped(first)),
            (count, 1) => format!("{count} of {} wait", Escaped(first)),
            (count, _) => format!("{count} of {switches} switches wait"),
        };
        format!("{who} for {name} seq {seq}")
    };
    by_cause.into_iter().map(line).collect()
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

pub(super) fn table<const N: usize>(
    columns: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    Table::new().load_preset(presets::NOTHING).set_header(columns).add_rows(rows).trim_fmt()
}
