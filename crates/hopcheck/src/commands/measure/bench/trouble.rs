//! Trouble that passes, for any nodes or for all the switches, and the time that recovery takes.

use super::background::{Victim, choose};
use super::firewall;
use crate::commands::measure::local::Process;
use crate::commands::measure::waits::{Wait, Waits};
use anyhow::{Context, ensure};
use hopcheck_client::Client;
use nix::errno::Errno;
use nix::sys::signal::Signal;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};
use tokio::time::sleep_until;

const START_S: f64 = 3.0;
/// What is starved runs for a tenth of each such turn.
const TURN: Duration = Duration::from_millis(100);
/// Waits are back once the changes due in each such window have this p99.
const WINDOW_US: u64 = 250_000;
const WINDOWS_A_ROW: u64 = 8;
const RECOVERED: Wait = Wait::from_us(100_000);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Trouble {
    /// They don't run at all
    Freeze,
    /// Their packets are dropped. It needs what --cut-off needs
    CutOff,
    /// They run for 10 ms in every 100
    Starve,
    /// Changes come at five times the rate
    Overload,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Whom {
    Leader,
    Follower,
    Verifier,
    Gateway,
    Logs,
    Verifiers,
    Gateways,
    /// Every node of the cluster
    Nodes,
    /// Every simulated switch
    Switches,
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Trouble")]
pub struct TroubleOptions {
    /// Make trouble 3 s into the wave, and measure the recovery
    #[arg(long, value_enum, conflicts_with_all = ["job", "cut_off", "answers"])]
    pub trouble: Option<Trouble>,
    /// Whom it hits
    #[arg(long, value_enum, value_delimiter = ',', default_value = "nodes", requires = "trouble")]
    of: Vec<Whom>,
    /// How long it lasts
    #[arg(long, default_value_t = 10.0, value_name = "S", value_parser = crate::commands::measure::options::positive, requires = "trouble")]
    trouble_s: f64,
}

/// How long a recovery may take.
fn allowance_s(trouble_s: f64) -> f64 {
    3.0 + trouble_s / 5.0
}

impl TroubleOptions {
    pub fn span_s(&self) -> Option<Range<f64>> {
        self.trouble.map(|_| START_S..START_S + self.trouble_s)
    }

    /// A wave this long shows a relapse too.
    pub fn wave_s(&self) -> Option<f64> {
        self.span_s().map(|span| (span.end + 2.0 * allowance_s(self.trouble_s) + 2.0).ceil())
    }

    pub fn hits_nodes(&self) -> bool {
        self.trouble.is_some_and(|it| it != Trouble::Overload) && self.of != [Whom::Switches]
    }

    /// When those that it hits don't run, from the start of the wave.
    fn halts(&self) -> Vec<Range<Duration>> {
        let [start, end] = [START_S, START_S + self.trouble_s].map(Duration::from_secs_f64);
        match self.trouble {
            Some(Trouble::Freeze) => std::iter::once(start..end).collect(),
            Some(Trouble::Starve) => {
                let turns = (0..).map(|turn| start + TURN * turn).take_while(|&it| it < end);
                turns.map(|from| from..end.min(from + TURN * 9 / 10)).collect()
            }
            _ => Vec::new(),
        }
    }

    pub fn halts_of_switches(&self) -> Vec<Range<Duration>> {
        if self.of.contains(&Whom::Switches) { self.halts() } else { Vec::new() }
    }

    /// Does what the simulated switches don't do themselves, in a wave that begins at `start`.
    pub async fn cause(
        &self,
        client: &Client,
        all: &[Process],
        start: Instant,
    ) -> anyhow::Result<()> {
        let Some(span) = self.span_s().filter(|_| self.trouble != Some(Trouble::Overload)) else {
            return Ok(());
        };
        let mut victims = Vec::new();
        for &whom in &self.of {
            let role = |role: &str| all.iter().filter(|it| it.role == role).cloned().collect();
            victims.extend(match whom {
                Whom::Leader => vec![choose(Victim::Leader, client, all).await?],
                Whom::Follower => vec![choose(Victim::Follower, client, all).await?],
                Whom::Verifier => vec![choose(Victim::Verifier, client, all).await?],
                Whom::Gateway => vec![choose(Victim::Gateway, client, all).await?],
                Whom::Logs => role("log"),
                Whom::Verifiers => role("verifier"),
                Whom::Gateways => role("gateway"),
                Whom::Nodes => all.to_vec(),
                Whom::Switches => Vec::new(),
            });
        }
        if self.trouble == Some(Trouble::CutOff) {
            let gids: Option<Vec<_>> = victims.iter().map(|it| it.gid).collect();
            let mut gids = gids.context("a node has no group id")?;
            if self.of.contains(&Whom::Switches) {
                gids.push(std::fs::metadata("/proc/self")?.gid());
            }
            sleep_until((start + Duration::from_secs_f64(span.start)).into()).await;
            firewall::cut_off(&gids)?;
            sleep_until((start + Duration::from_secs_f64(span.end)).into()).await;
            return firewall::heal();
        }
        for halt in self.halts() {
            for (after, signal) in [(halt.start, Signal::SIGSTOP), (halt.end, Signal::SIGCONT)] {
                sleep_until((start + after).into()).await;
                for sent in victims.iter().map(|victim| victim.signal(signal)) {
                    // One may have been killed meanwhile.
                    ensure!(
                        matches!(sent, Ok(()) | Err(Errno::ESRCH)),
                        "a node can't be signalled"
                    );
                }
            }
        }
        Ok(())
    }
}

#[derive(Serialize)]
pub struct Recovery {
    /// When the trouble or the incident was, in the wave.
    pub from_s: f64,
    pub until_s: f64,
    /// From its end until waits were back for good. `None` if they weren't by the end of the wave.
    pub recovered_after_s: Option<f64>,
    pub allowed_s: f64,
    /// Of the changes due in each 250 ms from its end on.
    pub p99_by_window_ms: Vec<Wait>,
}

impl Recovery {
    /// From each change's due time and wait.
    pub fn new(span_s: Range<f64>, waits: impl Iterator<Item = (u64, Wait)>) -> Recovery {
        let end_us = (span_s.end * 1e6) as u64;
        let mut windows = BTreeMap::<u64, Vec<Wait>>::new();
        for (due_us, wait) in waits.filter(|it| it.0 >= end_us) {
            windows.entry((due_us - end_us) / WINDOW_US).or_default().push(wait);
        }
        let p99 = |waits: &Vec<Wait>| waits.iter().copied().collect::<Waits>().p99_ms;
        let is_back = |waits| p99(waits) <= RECOVERED;
        let all = 0..windows.keys().next_back().map_or(0, |last| last + 1);
        let back = windows.iter().rev().take_while(|it| is_back(it.1)).map(|it| *it.0).last();
        Recovery {
            from_s: span_s.start,
            until_s: span_s.end,
            recovered_after_s: back.map(|window| (window * WINDOW_US) as f64 / 1e6),
            allowed_s: allowance_s(span_s.end - span_s.start),
            p99_by_window_ms: all.map(|it| windows.get(&it).map(p99).unwrap_or_default()).collect(),
        }
    }
}

impl Display for Recovery {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Recovery { from_s, until_s, allowed_s, .. } = self;
        write!(f, "after the trouble from {from_s:.1} s to {until_s:.1} s, the p99 was ")?;
        match self.recovered_after_s {
            Some(after_s) => {
                write!(f, "back within 100 ms in {after_s:.2} s, of {allowed_s:.1} allowed")
            }
            None => write!(f, "never back within 100 ms"),
        }?;
        for (row, windows) in (0..).zip(self.p99_by_window_ms.chunks(WINDOWS_A_ROW as usize)) {
            let after_s = row * WINDOWS_A_ROW * WINDOW_US / 1_000_000;
            write!(f, "\n  {:<15}", format!("p99 from +{after_s} s"))?;
            windows.iter().try_for_each(|p99| write!(f, " {p99:>9}"))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relapse_counts_as_part_of_the_recovery() {
        let after_s = |slow_ms: &[Range<u64>]| {
            let wait = |ms| {
                if slow_ms.iter().any(|it| it.contains(&ms)) { Wait::ENDLESS } else { RECOVERED }
            };
            Recovery::new(1.0..2.0, (0..5000).map(|ms| (ms * 1000, wait(ms)))).recovered_after_s
        };
        assert_eq!(after_s(&[0..500, 1000..2000]), Some(0.0));
        assert_eq!(after_s(&[1000..2200, 3400..3450]), Some(1.5));
        assert_eq!(after_s(&[1000..2200, 4900..5000]), None);
    }
}
