//! All that the clients sent and saw, and the check of the five promises on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use hopcheck_cluster::message::Watched;
use hopcheck_model::json::{parse_base_line, parse_change};
use hopcheck_model::{
    Judgement, Kind, Network, Outcome, Position, Reason, Seq, Step, SwitchId, Verdict, Violation,
};
use hopcheck_oracle::Oracle;

use super::workload;

/// A switch's number and a `seq`.
pub type Key = (u64, u64);

pub struct Sent {
    pub json: String,
    /// The latest position that any client knew of when this was first sent.
    pub floor: Position,
    pub is_gated: bool,
    pub position: Option<Position>,
    /// A client has been told that its verdict is owed.
    pub was_owed: bool,
    /// The first final verdict, and those of repeats.
    pub verdicts: Vec<Verdict>,
}

#[derive(Default)]
pub struct ClientRecord {
    pub is_loaded: bool,
    /// Set when clients are to make no more changes.
    pub is_closed: bool,
    pub sent: BTreeMap<Key, Sent>,
    pub last_position: Position,
    pub watched: Vec<Watched>,
    /// The lines of `watch` that settle owed verdicts, each with where it stands.
    settled: BTreeMap<Position, (Position, Watched)>,
    pub cuts: BTreeMap<Position, Vec<(SwitchId, Seq)>>,
    /// The witnesses of each audit.
    pub audits: BTreeMap<Position, Vec<Violation>>,
    /// The position of the last status in which every shard had all its replicas.
    pub redundant_at: Option<Position>,
    /// The changes that the gate found unsafe, by the cut that it judged them on.
    turned_down: BTreeMap<Position, Vec<(String, Verdict)>>,
    /// Responses that told a client of more held changes than the cluster has room for.
    pub crowds: u64,
    pub notices: u64,
    pub retirements: u64,
}

impl ClientRecord {
    pub fn acknowledge(&mut self, key: Key, position: Position) -> Result<()> {
        let sent = self.sent.get_mut(&key).context("an answer to a change that nobody sent")?;
        let first = *sent.position.get_or_insert(position);
        ensure!(first == position, "{key:?} was acknowledged at {first} and at {position}");
        ensure!(position > sent.floor, "{key:?} went before {}, acknowledged earlier", sent.floor);
        self.last_position = self.last_position.max(position);
        Ok(())
    }

    pub fn turn_down(&mut self, key: Key, verdict: Verdict) -> Result<()> {
        let sent = self.sent.remove(&key).context("an answer to a change that nobody sent")?;
        ensure!(sent.position.is_none(), "{key:?} was acknowledged, and then turned down");
        ensure!(verdict.result != Outcome::Safe, "{key:?} was safe, and turned down");
        if verdict.result == Outcome::Unsafe {
            let position = verdict.position.context("the gate named no cut")?;
            ensure!(position >= sent.floor, "{key:?} was judged on a cut before {}", sent.floor);
            self.turned_down.entry(position).or_default().push((sent.json, verdict));
        }
        Ok(())
    }

    /// A watch that begins again repeats those at its first position.
    pub fn settle(&mut self, stands_at: Position, lines: Vec<Watched>) -> Result<()> {
        ensure!(
            Some(stands_at) == self.watched.last().map(|it| it.position),
            "a notice is misplaced"
        );
        for line in lines {
            let (position, judgement) = (line.position, line.judgement.clone());
            let first = self.watched.iter().rfind(|it| it.position == position);
            ensure!(
                first.is_some_and(|it| is_owed(it) && it.change == line.change),
                "{line:?} wasn't owed"
            );
            let known = self.settled.entry(position).or_insert((stands_at, line));
            ensure!(
                (known.0, &known.1.judgement) == (stands_at, &judgement),
                "{position} is settled twice"
            );
        }
        Ok(())
    }

    /// Whether every change is answered and has come through `watch`, and all replicas are back.
    pub fn is_complete(&self) -> bool {
        self.is_answered() && self.redundant_at >= Some(self.last_position)
    }

    pub fn is_answered(&self) -> bool {
        self.watched.len() >= self.sent.len()
            && self.sent.values().all(|sent| !sent.verdicts.is_empty())
            && !self.sent.is_empty()
            && self.watched.iter().filter(|it| is_owed(it)).count() == self.settled.len()
    }

    /// Decides every verdict again from scratch, in the order of `watch`.
    pub fn check(
        &self,
        network: &Arc<Network>,
        base: &[serde_json::Value],
        is_timed: bool,
    ) -> Result<()> {
        let mut oracle = Oracle::new(network.clone());
        for line in base {
            let change = parse_base_line(network, line.to_string().as_bytes())?;
            oracle.load(change.switch, &change.ops);
        }
        let mut cut = vec![Seq(0); workload::SWITCHES as usize];
        let mut position = Position(0);
        for first in &self.watched {
            let watched = self.settled.get(&first.position).map_or(first, |it| &it.1);
            ensure!(watched.position > position, "watch went back to {}", watched.position);
            self.check_reads(position..watched.position, &cut, &oracle)?;
            position = watched.position;
            let (switch, seq) = watched.change.context("a step with no change")?;
            let key = (u64::from(switch.0), seq.0);
            let checked = self.check_step(watched, key, &mut cut, &mut oracle, is_timed);
            checked.with_context(|| format!("{key:?} at position {position}"))?;
        }
        self.check_reads(position..Position(u64::MAX), &cut, &oracle)?;
        let placed: u64 = cut.iter().map(|seq| seq.0).sum();
        ensure!(placed == self.sent.len() as u64, "an acknowledged change is lost");
        Ok(())
    }

    fn check_step(
        &self,
        watched: &Watched,
        key: Key,
        cut: &mut [Seq],
        oracle: &mut Oracle,
        is_timed: bool,
    ) -> Result<()> {
        let sent = self.sent.get(&key).context("nobody sent it")?;
        ensure!(
            sent.position == Some(watched.position),
            "it was acknowledged at {:?}",
            sent.position
        );
        let step = step_of(oracle.network(), &sent.json)?;
        let change = &step.changes[0];
        ensure!(cut[key.0 as usize].0 + 1 == key.1, "it is out of its switch's order");
        let is_placed = |(switch, seq): &(SwitchId, Seq)| cut[switch.0 as usize] >= *seq;
        ensure!(change.after.iter().all(is_placed), "it went before its `after`");
        cut[key.0 as usize] = change.seq;

        let before = oracle.clone();
        let truth: BTreeSet<Kind> = oracle.judge(&step).kinds().into_iter().collect();
        ensure!(!sent.is_gated || truth.is_empty(), "the gate let it through with {truth:?}");
        let stored: Judgement = watched.judgement.as_deref().cloned().unwrap_or_default();
        let kinds =
            |witnesses: &[Violation]| witnesses.iter().map(|it| it.kind).collect::<BTreeSet<_>>();
        let found = &kinds(&stored.violations) | &kinds(&stored.suspected);
        ensure!(found == truth, "its kinds are {found:?}, and should be {truth:?}");
        match stored.doubt {
            None => ensure!(is_timed || stored.suspected.is_empty(), "it has suspicions"),
            Some(Reason::Stale | Reason::Clock) if is_timed && !truth.is_empty() => {}
            Some(reason) => bail!("it is in doubt: {reason}"),
        }
        for verdict in &sent.verdicts {
            ensure!(
                verdict.result == stored.outcome()
                    && kinds(&verdict.violations) == kinds(&stored.violations)
                    && verdict.position == Some(watched.position),
                "a client was told {verdict:?}, and watch {stored:?}"
            );
        }
        let told = sent.verdicts.iter().map(|verdict| &verdict.violations);
        for witnesses in told.chain([&stored.violations]) {
            before.confirm(&step, witnesses)?;
            for hop in witnesses.iter().flat_map(|it| &it.paths).flat_map(|path| &path.hops) {
                let number: usize = hop.switch[1..].parse()?;
                ensure!(hop.seq == cut[number], "a hop on {} has seq {}", hop.switch, hop.seq);
            }
        }
        Ok(())
    }

    /// Checks the cuts, audits and refusals of the gate that were given for these positions.
    fn check_reads(
        &self,
        at: std::ops::Range<Position>,
        cut: &[Seq],
        oracle: &Oracle,
    ) -> Result<()> {
        let truth: Vec<_> =
            (0..).map(SwitchId).zip(cut.iter().copied()).filter(|it| it.1.0 > 0).collect();
        for (position, seqs) in self.cuts.range(at.clone()) {
            ensure!(*seqs == truth, "the cut at {position} was {seqs:?}, and should be {truth:?}");
        }
        for (json, verdict) in self.turned_down.range(at.clone()).flat_map(|(_, all)| all) {
            let step = step_of(oracle.network(), json)?;
            let truth = oracle.clone().judge(&step).kinds();
            ensure!(verdict.kinds() == truth, "the gate said {verdict:?}, and not {truth:?}");
            oracle.confirm(&step, &verdict.violations)?;
        }
        for (position, witnesses) in self.audits.range(at) {
            let found: BTreeSet<_> = witnesses.iter().map(|it| it.kind).collect();
            let truth: BTreeSet<_> = oracle.audit().iter().map(|it| it.witness.kind).collect();
            ensure!(found == truth, "the audit at {position} had {found:?}, and not {truth:?}");
            for witness in witnesses {
                oracle.confirm_standing(witness).with_context(|| format!("audit at {position}"))?;
            }
        }
        Ok(())
    }

    pub fn counts(&self) -> [(&'static str, u64); 14] {
        let with = |result| {
            let firsts = self.sent.values().filter_map(|sent| sent.verdicts.first());
            firsts.filter(|verdict| verdict.result == result).count() as u64
        };
        [
            ("safe", with(Outcome::Safe)),
            ("unsafe", with(Outcome::Unsafe)),
            ("unknown", with(Outcome::Unknown)),
            ("repeats", self.sent.values().map(|sent| sent.verdicts.len() as u64 - 1).sum()),
            ("gated", self.sent.values().filter(|sent| sent.is_gated).count() as u64),
            ("turned_down", self.turned_down.values().map(|all| all.len() as u64).sum()),
            ("retirements", self.retirements),
            ("cuts", self.cuts.len() as u64),
            ("audits", self.audits.len() as u64),
            ("crowds", self.crowds),
            ("notices", self.notices),
            ("released", self.sent.values().filter(|sent| sent.was_owed).count() as u64),
            ("owed", self.settled.len() as u64),
            (
                "owed_alarms",
                self.settled.values().filter(|it| it.1.judgement.is_some()).count() as u64,
            ),
        ]
    }
}

fn is_owed(line: &Watched) -> bool {
    line.judgement.as_ref().is_some_and(|it| it.is_owed())
}

fn step_of(network: &Network, json: &str) -> Result<Step> {
    let change = parse_change(network, json.as_bytes()).map_err(|it| anyhow::anyhow!("{it:?}"))?;
    Ok(Step { changes: [change].into_iter().collect(), ..Step::default() })
}
