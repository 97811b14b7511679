//! Looks for another witness among a step's own routes, when the shards' retrials can't tell of one.
//!
//! No audit lists a prefix that is lost everywhere, so its alarm mustn't be left to audits. Nor does
//! a retrial find the other prefixes of a loop, once null routes have stopped that.

use std::collections::BTreeSet;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{End, Header, Kind, Position, Prefix, Row, Step, SwitchId, Violation, Waiver};
use serde::{Deserialize, Serialize};

use super::alarm::{Alarm, Phase};
use crate::cuts::{Cut, Cuts};
use crate::network_of;
use crate::probes::spread_over;
use crate::waivers::covers;

/// One look tries so many headers, times the network's switches.
const MOST_WORK: usize = 100_000;
/// It follows them from so many switches.
const MOST_STARTS: usize = 8;

/// How far the search has got since the alarm last stood.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Search {
    /// The routes are tried in order, each with a few headers.
    tried: Option<(Prefix, Header)>,
    has_met_a_waiver: bool,
    is_done: bool,
}

impl Alarm {
    pub(super) fn is_searching(&self) -> bool {
        self.phase == Phase::Unsettled
            && (self.witness.kind == Kind::BlackHole || self.may_leave_losses())
            && self.kept.is_some()
            && !self.is_guess
            && self.search.as_ref().is_none_or(|it| !it.is_done)
    }

    /// Whether it is a loop that has mattered, whose step may have cut off other prefixes too.
    pub(super) fn may_leave_losses(&self) -> bool {
        self.witness.kind == Kind::Loop
            && (self.alert.is_some() || self.has_an_aftermath)
            && self
                .kept
                .as_ref()
                .is_some_and(|it| it.undo().ops().nth(1).is_some() || !self.has_an_aftermath)
            && !self.is_guess
    }

    /// Tries the next routes that are left of its step and its sequel. One that the step cut off, and
    /// that still is, becomes its witness. A loop returns a guess for each, whose aftermath then pages.
    pub(super) fn search_routes(
        &mut self,
        ledger: &Ledger,
        now: Position,
        waivers: &[Waiver],
    ) -> Result<Vec<Alarm>, Error> {
        let (network, mut search) = (network_of(ledger)?, self.search.take().unwrap_or_default());
        let kept = self.kept.clone().expect("only then it searches");
        let undos = [kept.undo(), self.sequel.as_ref().map(|it| it.undo()).unwrap_or_default()];
        let own = self.header().resolve(&network);
        let routes = undos.iter().flat_map(Step::ops).filter_map(|(_, op)| op.route());
        let all = routes.flat_map(|(vrf, dst)| {
            let like = own.filter(|it| it.family == dst.family());
            let like = like.unwrap_or(Header::to(vrf, dst.family(), 0));
            let first = Header { vrf, dst: dst.bits(), ..like };
            spread_over(first, &dst.to_string()).map(move |header| (dst, header))
        });
        let untried = BTreeSet::from_iter(all.filter(|&it| Some(it) > search.tried));
        let most = MOST_WORK / network.switch_slots().clamp(400, MOST_WORK);
        let next = Vec::from_iter(untried.into_iter().take(most));

        let is_dropped = self.before() < ledger.oldest();
        let around = [self.before(), self.opened.position].into_iter().filter(|_| !is_dropped);
        let headers = next.iter().map(|it| it.1).collect();
        let cuts = Cuts::read(ledger, &around.chain([now]).collect(), headers, undos.iter())?;
        let now = &cuts.at[&now];
        let stand_in = is_dropped.then(|| kept.around(now).1.after(&undos[1]));
        let before = stand_in.as_ref().unwrap_or_else(|| &cuts.at[&self.before()]);
        let after = if is_dropped { now } else { &cuts.at[&self.opened.position] };
        let changed = undos.iter().flat_map(|it| &it.changes).map(|it| it.switch);
        let starts = self.starts.iter().filter_map(|it| network.switch_id(it)).chain(changed);
        let starts = BTreeSet::from_iter(starts.take(MOST_STARTS));
        let cut_off = |cut: &Cut, header: &Header, start| {
            let all = cut.oracle.findings_from(header, &[start]).unwrap_or_default().into_iter();
            Vec::from_iter(all.filter(|it| it.row == Row::CutsOff).map(|it| it.kind))
        };
        let loss = Violation { finding: Some(Row::CutsOff), blame: None, ..self.witness.clone() };
        let kind = if is_dropped { Kind::BlackHole } else { self.witness.kind };
        search.is_done = next.len() < most;
        let (mut guesses, mut guessed) = (Vec::new(), None);
        for &(dst, header) in &next {
            search.tried = Some((dst, header));
            let is_meant = covers(kept.expect.iter(), &loss, Some(header))
                || self.retired.iter().any(|it| it.matching.holds(&header));
            let is_its_doing = |&&start: &&SwitchId| {
                cut_off(now, &header, start).contains(&Kind::BlackHole)
                    && cut_off(after, &header, start).contains(&kind)
                    && before
                        .oracle
                        .ends_from(&header, &[start])
                        .iter()
                        .any(|it| it.1 == End::Delivered)
            };
            let mut starts = starts.iter().filter(|_| !is_meant && guessed != Some(dst));
            let Some(&start) = starts.find(is_its_doing) else { continue };
            let (named, addresses) = (header.named(&network), vec![dst.to_string()]);
            let witness = Violation { header: named, addresses, ..loss.clone() };
            let starts = vec![network.switch_name(start).clone()];
            if self.witness.kind == Kind::Loop {
                let mut guess = Alarm::new(self.opened.clone(), &witness, false);
                (guess.starts, guess.kept, guess.is_guess) = (starts, Some(kept.clone()), true);
                let is_followed =
                    self.has_an_aftermath && own.is_some_and(|it| dst.holds(it.family, it.dst));
                guesses.extend((!is_followed).then_some(guess));
                guessed = Some(dst);
            } else if covers(waivers.iter().map(|it| &it.expect), &loss, Some(header)) {
                search.has_met_a_waiver = true;
            } else {
                (self.witness, self.starts) = (witness, starts);
                (self.phase, self.findings) = (Phase::Due, Vec::new());
                self.search = Some(Search { is_done: false, ..search });
                return Ok(guesses);
            }
        }
        if search.is_done && search.has_met_a_waiver {
            self.findings.clear();
            self.excuse(waivers);
        } else {
            self.search = Some(search);
        }
        Ok(guesses)
    }
}
