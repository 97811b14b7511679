//! Whether a later step has expected the loss that follows an alarm's loop.
//!
//! A route or a filter shows which headers its `expect` is for. A port, a group, a link or a deleted
//! filter doesn't. Its `expect` speaks for a header only if it names just that prefix, or if the step
//! did lose the header.

use std::collections::{BTreeSet, VecDeque};

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{
    End, Footprint, Header, Kind, Match, Op, Position, Row, Step, SwitchId, Violation,
};
use hopcheck_oracle::Site;

use super::alarm::{Alarm, Evidence};
use super::retirements::{holds_one_of, may_lose_more};
use super::withdrawals::Withdrawal;
use crate::cuts::{Cut, Cuts, MOST_REPLAYED};
use crate::probes::meets;
use crate::waivers::{Given, covers};

/// The tables are read around so many of the last steps that may have lost the header.
const MOST_LOOKS: usize = 16;

pub(super) enum Heard {
    /// By a step that names it.
    Expected,
    /// By a step that lost it, with an entry for this. A dead end is excused only while it lasts.
    Brought { matching: Match, is_a_dead_end: bool },
    /// With whether the last step that bears on the loss showed it in its verdict.
    Unexpected { is_told: bool },
}

impl Alarm {
    /// `after` is the cut after its own step.
    pub(super) fn hear_later_steps(
        &self,
        ledger: &Ledger,
        after: &Cut,
        evidence: &Evidence,
    ) -> Result<Heard, Error> {
        let loss = Violation { kind: Kind::BlackHole, ..self.witness.clone() };
        let Some(header) = self.header().resolve(after.oracle.network()) else {
            return Ok(Heard::Unexpected { is_told: false });
        };
        // What a port or a filter elsewhere expects says nothing of this header.
        let sites = [evidence.now, after].into_iter().flat_map(|it| self.all_findings_at(it));
        let sites = Vec::from_iter(sites.filter_map(|it| match it.site {
            Site::Switch(switch) | Site::Step(switch, _) => Some(switch),
            _ => None,
        }));
        let is_near = |step: &Step| match step.footprint() {
            Footprint::Everything if step.edits.is_empty() => {
                step.changes.iter().any(|it| sites.contains(&it.switch))
            }
            footprint => meets(&footprint, &header),
        };
        let lost = self.lost_routes(after.oracle.network());
        let first = self.before().max(Position(evidence.at.0.saturating_sub(MOST_REPLAYED)));
        let (first, mut is_told) = (first.max(evidence.oldest), false);
        let (mut suspects, mut withdrawn) = (VecDeque::new(), BTreeSet::new());
        for verdict in ledger.verdicts(first).take((evidence.at.0 - first.0) as usize) {
            let (placed, judgement) = verdict?;
            for change in &placed.step.changes {
                if !withdrawn.is_empty() {
                    withdrawn = &withdrawn - &Withdrawal::put_back_by(change, &withdrawn);
                }
            }
            if !is_near(&placed.step) {
                continue;
            }
            let is_own = !self.is_late && placed.position == self.opened.position;
            for entry in Given::to(ledger, &placed)?.own {
                if !covers([&entry].into_iter(), &loss, Some(header)) {
                    continue;
                }
                if let Some(own) = self.withdrawals_by(&placed.step, &header).filter(|_| !is_own) {
                    withdrawn.extend(own);
                    continue;
                }
                if is_own || is_for(&placed.step, &header) || holds_one_of(&lost, &entry.matching) {
                    return Ok(Heard::Expected);
                }
                suspects.push_front((placed.position, entry.matching));
                suspects.truncate(MOST_LOOKS);
            }
            // A dead end's alarm ends with that, however the header is lost then.
            let shows_it = |it: &Violation| {
                (it.kind, &it.header) == (Kind::BlackHole, &loss.header)
                    && it.finding != Some(Row::DeadEnd)
            };
            is_told =
                placed.position > self.opened.position && judgement.violations.iter().any(shows_it);
        }
        if !withdrawn.is_empty() {
            return Ok(Heard::Expected);
        }
        if suspects.is_empty() {
            return Ok(Heard::Unexpected { is_told });
        }
        let around = suspects.iter().flat_map(|it| [Position(it.0.0 - 1), it.0]).collect();
        let at = Cuts::read(ledger, &around, vec![header], std::iter::empty())?.at;
        let standing = self.losses_at(evidence.now);
        let brought = suspects.into_iter().find_map(|(position, matching)| {
            let [old, new] =
                [position.0 - 1, position.0].map(|it| self.losses_at(&at[&Position(it)]));
            let own = new.difference(&old).find(|it| !is_dead(it.1) || standing.contains(it))?;
            Some(Heard::Brought { matching, is_a_dead_end: is_dead(own.1) })
        });
        Ok(brought.unwrap_or(Heard::Unexpected { is_told }))
    }

    /// The step's routes for the header, if it has any, and nothing else that may lose it.
    fn withdrawals_by(&self, step: &Step, header: &Header) -> Option<Vec<Withdrawal>> {
        let is_home = |at| self.kept.as_ref().is_none_or(|it| it.ops_of(at).next().is_some());
        let all = step.ops().filter_map(|(switch, op)| Withdrawal::by(switch, op));
        let own = all.filter(|it| it.matching().holds(header));
        let own = Vec::from_iter(own.map(|it| if is_home(it.switch) { it.at_home() } else { it }));
        (!own.is_empty() && has_only_routes(step)).then_some(own)
    }

    pub(super) fn meets_a_dead_end(&self, cut: &Cut) -> bool {
        self.losses_at(cut).iter().any(|it| is_dead(it.1))
    }

    /// Where and how its witness's header is lost.
    fn losses_at(&self, Cut { oracle, .. }: &Cut) -> BTreeSet<(SwitchId, End)> {
        let network = oracle.network();
        let starts = Vec::from_iter(self.starts.iter().filter_map(|it| network.switch_id(it)));
        let ends = self.header().resolve(network).map(|it| oracle.ends_from(&it, &starts));
        let is_lost = |end| is_dead(end) || matches!(end, End::NoRoute | End::Discard);
        ends.into_iter().flatten().filter(|it| is_lost(it.1)).collect()
    }
}

fn is_dead(end: End) -> bool {
    matches!(end, End::NoLivePort | End::UnlinkedPort)
}

/// Whether the step writes a rule for the header, or nothing but routes, which it may be translated into.
fn is_for(step: &Step, header: &Header) -> bool {
    let holds_it = |op: &Op| match op {
        Op::Clear => true,
        Op::SetFilter(it) => it.matching.holds(header),
        _ => op.route().is_some_and(|it| Match::route(it.0, it.1).holds(header)),
    };
    step.ops().any(|it| holds_it(it.1)) || has_only_routes(step)
}

fn has_only_routes(step: &Step) -> bool {
    step.edits.is_empty() && !step.ops().any(|it| may_lose_more(it.1))
}
