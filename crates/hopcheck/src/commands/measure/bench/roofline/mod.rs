//! What a change costs each role, beside the least that this machine allows.
//!
//! The floors are those of a design that works in rounds of [`ROUND_US`]. In each, a switch with
//! changes is read and answered once, each log node syncs once, and each node hears from the leader
//! and answers once. Beyond that, a change costs only the cache misses that it can't avoid.

mod counters;
mod limits;

use crate::commands::measure::local::Process;
use counters::{Counter, Counts};
use foldhash::HashSet;
use hopcheck_workload::Event;
pub use limits::MachineCosts;
use serde::Serialize;
use std::fmt::{self, Display, Formatter};

/// Half of the wait that the usual wave is allowed.
const ROUND_US: u64 = 5000;
/// The promises need this many hops, one after another, and one sync.
const HOPS: f64 = 6.0;
const MISSES_IN_A_GATEWAY: f64 = 2.0;
const MISSES_IN_A_LOG_NODE: f64 = 1.0;
/// Four in each of two replicas.
const MISSES_IN_VERIFIERS: f64 = 8.0;

#[derive(Serialize)]
pub struct Roofline {
    limits: MachineCosts,
    least_wait_ms: f64,
    roles: Vec<RoleCost>,
}

/// For each change, over all nodes of the role.
#[derive(Serialize)]
struct RoleCost {
    role: &'static str,
    floor_us: f64,
    #[serde(flatten)]
    counts: Counts,
}

/// Counts from its start until it is finished.
pub struct Tally(Vec<Counter>);

impl Tally {
    pub fn start(nodes: &[Process]) -> Tally {
        Tally(nodes.iter().map(Counter::start).collect())
    }

    pub fn finish(mut self, limits: MachineCosts, leader: &str, events: &[Event]) -> Roofline {
        let counted: Vec<_> = self.0.iter_mut().map(|it| (it.finish(), &it.node)).collect();
        let changes = events.len() as f64;
        let round = |event: &Event| event.change.at_us.unwrap_or_default() / ROUND_US;
        let rounds = HashSet::from_iter(events.iter().map(round)).len() as f64 / changes;
        let reads = HashSet::from_iter(events.iter().map(|it| (round(it), it.change.switch)));
        let reads_us = reads.len() as f64 / changes * limits.read_and_answer_us;
        let (hop_us, miss_us) = (rounds * limits.hop_us, limits.cache_miss_us);
        let log_us = rounds * limits.sync_us + MISSES_IN_A_LOG_NODE * miss_us;
        let others = counted.len() as f64 - 1.0;
        let cost = |(role, floor_of_each_us, floor_of_all_us): (&'static str, f64, f64)| {
            let of_role = || counted.iter().filter(|(_, node)| role_of(node, leader) == role);
            let add = |sum: Counts, it: &(Counts, _)| sum.combine(it.0, |a, b| a + b / changes);
            let floor_us = floor_of_each_us * of_role().count() as f64 + floor_of_all_us;
            RoleCost { role, floor_us, counts: of_role().fold(Counts::default(), add) }
        };
        let floors = [
            ("gateway", hop_us, reads_us + MISSES_IN_A_GATEWAY * miss_us),
            ("leader", log_us + others * hop_us, 0.0),
            ("follower", log_us + hop_us, 0.0),
            ("verifier", hop_us, MISSES_IN_VERIFIERS * miss_us),
        ];
        let mut roles = Vec::from(floors.map(cost));
        let add = |sum: Counts, it: &RoleCost| sum.combine(it.counts, |a, b| a + b);
        let floor_us = roles.iter().map(|it| it.floor_us).sum();
        let counts = roles.iter().fold(Counts::default(), add);
        roles.push(RoleCost { role: "all", floor_us, counts });
        let least_wait_ms = (HOPS * limits.hop_wait_us + limits.sync_wait_us) / 1000.0;
        Roofline { limits, least_wait_ms, roles }
    }
}

fn role_of<'a>(node: &'a Process, leader: &str) -> &'a str {
    match node.role.as_str() {
        "log" if node.name == leader => "leader",
        "log" => "follower",
        role => role,
    }
}

impl Display for Roofline {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Roofline { limits, least_wait_ms, roles } = self;
        writeln!(f, "{limits}\n  the least wait for a verdict is {least_wait_ms:.2} ms")?;
        write!(f, "  {:<16}", "for each change")?;
        ["floor us", "CPU us", "syscalls", "ctx sw", "allocs", "link B", "disk B"]
            .iter()
            .try_for_each(|heading| write!(f, "{heading:>9} "))?;
        for RoleCost { role, floor_us, counts: it } in roles {
            write!(f, "\n  {role:<16}")?;
            let kernel = [*floor_us, it.cpu_us, it.system_calls, it.context_switches];
            for figure in kernel.into_iter().chain([it.allocations, it.link_bytes, it.disk_bytes]) {
                match figure.is_finite() {
                    true => write!(f, "{figure:>9.2} ")?,
                    false => write!(f, "{:>9} ", "-")?,
                }
            }
        }
        Ok(())
    }
}
