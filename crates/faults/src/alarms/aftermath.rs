//! The loss that a loop leaves behind.
//!
//! A prefix that loops from everywhere is delivered nowhere, so a change that drops it instead is safe,
//! and no audit lists that. The outage is still the doing of the step that made the loop.

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Kind, Moment, Position, Row, Violation};

use super::alarm::{Alarm, Evidence};
use super::due::Due;
use super::retrial::is_undone;
use crate::cuts::{Cut, MOST_REPLAYED};
use crate::probes::meets;
use crate::waivers::{Given, covers};

impl Alarm {
    /// The alarm of a black hole, if an entry that its loop cut off has been so ever since, and now is
    /// by that. It has no step of its own, like a late finding.
    pub(super) fn aftermath(
        &self,
        ledger: &Ledger,
        due: &Due,
        evidence: &Evidence,
    ) -> Result<Option<Alarm>, Error> {
        let (at, now) = (&evidence.cuts.at, evidence.now);
        let is_own = self.witness.kind == Kind::Loop && !self.is_late && self.findings.is_empty();
        let Some(before) = at.get(&self.before()).filter(|_| is_own) else { return Ok(None) };
        let Some(header) = self.header().resolve(now.oracle.network()) else { return Ok(None) };
        if is_undone(&due.step, before, now) {
            return Ok(None);
        }
        let cut_off = |Cut { oracle, .. }: &Cut| {
            let starts =
                Vec::from_iter(self.starts.iter().filter_map(|it| oracle.network().switch_id(it)));
            let all = oracle.findings_from(&header, &starts).into_iter().flatten();
            Vec::from_iter(all.filter(|it| it.row == Row::CutsOff).map(|it| it.kind))
        };
        let lulls = due.lulls.iter().chain([&self.opened.position]).map(|it| &at[it]);
        let kinds = cut_off(now);
        if !kinds.contains(&Kind::BlackHole)
            || kinds.contains(&Kind::Loop)
            || !cut_off(before).is_empty()
            || lulls.into_iter().any(|it| cut_off(it).is_empty())
        {
            return Ok(None);
        }
        let (kind, finding) = (Kind::BlackHole, Some(Row::CutsOff));
        let witness = Violation { kind, finding, blame: None, ..self.witness.clone() };
        let after = self.before().max(Position(evidence.at.0.saturating_sub(MOST_REPLAYED)));
        for verdict in ledger.verdicts(after).take((evidence.at.0 - after.0) as usize) {
            let (placed, judgement) = verdict?;
            let is_told = judgement.violations.iter().any(|it| it.kind == kind);
            if meets(&placed.step.footprint(), &header)
                && (is_told
                    || covers(Given::to(ledger, &placed)?.own.iter(), &witness, Some(header)))
            {
                return Ok(None);
            }
        }
        let opened = Moment { position: evidence.at, or_before: true, ..self.opened.clone() };
        let mut alarm = Alarm::new(opened, &witness, true);
        alarm.starts.clone_from(&self.starts);
        Ok(Some(alarm))
    }
}
