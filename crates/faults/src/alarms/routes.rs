//! Looks for another witness among a step's own routes, when the shards' retrials can't tell of one.
//!
//! No audit lists a prefix that is lost everywhere, so its alarm mustn't be left to audits.

use std::collections::BTreeSet;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Header, Kind, Position, Prefix, Row, Step, Violation, Waiver};
use serde::{Deserialize, Serialize};

use super::alarm::{Alarm, Phase};
use crate::cuts::{Cut, Cuts};
use crate::network_of;
use crate::probes::spread_over;
use crate::waivers::covers;

/// One look tries so many routes, times the network's switches.
const MOST_WORK: usize = 100_000;
/// It follows them from so many switches.
const MOST_STARTS: usize = 8;

/// How far the search has got since the alarm last stood.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Search {
    /// The routes are tried in order, each by its first header and its prefix.
    tried: Option<(Header, Prefix)>,
    has_met_a_waiver: bool,
    is_done: bool,
}

impl Alarm {
    pub(super) fn is_searching(&self) -> bool {
        self.phase == Phase::Unsettled
            && self.witness.kind == Kind::BlackHole
            && self.kept.is_some()
            && !self.is_guess
            && self.search.as_ref().is_none_or(|it| !it.is_done)
    }

    /// Tries the next routes that are left of its step and its sequel. One that the step cut off, and
    /// that still is, becomes its witness.
    pub(super) fn search_routes(
        &mut self,
        ledger: &Ledger,
        now: Position,
        waivers: &[Waiver],
    ) -> Result<(), Error> {
        let (network, mut search) = (network_of(ledger)?, self.search.take().unwrap_or_default());
        let kept = self.kept.clone().expect("only then it searches");
        let undos = [kept.undo(), self.sequel.as_ref().map(|it| it.undo()).unwrap_or_default()];
        let own = self.header().resolve(&network);
        let routes = undos.iter().flat_map(Step::ops).filter_map(|(_, op)| {
            let (vrf, dst) = op.route()?;
            let like = own.filter(|it| it.family == dst.family());
            let like = like.unwrap_or(Header::to(vrf, dst.family(), 0));
            Some((Header { vrf, dst: dst.bits(), ..like }, dst))
        });
        let routes = BTreeSet::from_iter(routes.filter(|&it| Some(it) > search.tried));
        let most = MOST_WORK / network.switch_slots().clamp(400, MOST_WORK);
        let routes = Vec::from_iter(routes.into_iter().take(most));
        let spread = |&(header, dst): &(Header, Prefix)| spread_over(header, &dst.to_string());

        let is_dropped = self.before() < ledger.oldest();
        let around = [self.before(), self.opened.position].into_iter().filter(|_| !is_dropped);
        let headers = routes.iter().flat_map(spread).collect();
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
        search.is_done = routes.len() < most;
        for route in &routes {
            search.tried = Some(*route);
            for header in spread(route) {
                let meant = kept.expect.iter().chain(&self.retired);
                if covers(meant, &loss, Some(header)) {
                    continue;
                }
                let is_lost = |cut, start| cut_off(cut, &header, start).contains(&Kind::BlackHole);
                let Some(&start) = starts.iter().find(|&&it| {
                    is_lost(now, it)
                        && is_lost(after, it)
                        && cut_off(before, &header, it).is_empty()
                }) else {
                    continue;
                };
                if covers(waivers.iter().map(|it| &it.expect), &loss, Some(header)) {
                    search.has_met_a_waiver = true;
                    continue;
                }
                let addresses = vec![route.1.to_string()];
                self.witness = Violation { header: header.named(&network), addresses, ..loss };
                self.starts = vec![network.switch_name(start).clone()];
                (self.phase, self.findings) = (Phase::Due, Vec::new());
                self.search = Some(Search { is_done: false, ..search });
                return Ok(());
            }
        }
        if search.is_done && search.has_met_a_waiver {
            self.findings.clear();
            self.excuse(waivers);
        } else {
            self.search = Some(search);
        }
        Ok(())
    }
}
