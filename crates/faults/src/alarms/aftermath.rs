//! An outage goes on when its loop becomes a black hole, or its black hole a loop.
//!
//! A prefix that is cut off everywhere is delivered nowhere, so a change that drops it is safe, and no
//! audit lists that. The outage is still the doing of the step that cut it off.

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{End, Kind, Moment, Row, Violation};
use hopcheck_oracle::Finding;

use super::alarm::{Alarm, Evidence, Phase};
use super::due::Due;
use super::later::Heard;
use super::retirements::{narrowest, routes_alone};
use crate::cuts::Cut;
use crate::waivers::covers;

impl Alarm {
    /// The alarm of the other kind, if an entry that it cut off has been so ever since, and now is by
    /// that kind. It has no step of its own, like a late finding.
    pub(super) fn aftermath(
        &self,
        ledger: &Ledger,
        due: &Due,
        evidence: &Evidence,
    ) -> Result<Option<Alarm>, Error> {
        let (at, now) = (&evidence.cuts.at, evidence.now);
        let kind = match self.witness.kind {
            Kind::Loop => Kind::BlackHole,
            Kind::BlackHole => Kind::Loop,
            _ => return Ok(None),
        };
        let is_own = (self.is_aftermath || !self.is_late) && self.findings.is_empty();
        let header = self.header().resolve(now.oracle.network());
        let Some(header) = header.filter(|_| is_own) else { return Ok(None) };
        // Once its step has been dropped, the latest cut stands in for those around that.
        let kept = self.kept.as_ref().filter(|_| self.is_dropped(evidence.oldest));
        let sequel = self.sequel.as_ref().map(|it| it.undo()).unwrap_or_default();
        let stand_in = kept.map(|it| it.around(now).1.after(&sequel));
        let Some(before) = stand_in.as_ref().or(at.get(&self.before())) else { return Ok(None) };
        let after = if kept.is_some() { now } else { &at[&self.opened.position] };
        let cuts_off = |it: &Finding| it.row == Row::CutsOff;
        let is_cut_off = |cut: &Cut| self.is_cut_off(cut);
        let mut lulls = due.lulls.iter().map(|it| &at[it]).chain([after]);
        // A stand-in has what other switches have done since, so the step's own may deliver it alone.
        let began_it = || {
            let own = Vec::from_iter(due.step.changes.iter().map(|it| it.switch));
            let delivers =
                || before.oracle.ends_from(&header, &own).iter().any(|it| it.1 == End::Delivered);
            let was_reached = self.was_reached.as_ref() == Some(self.header());
            !is_cut_off(before) || kept.is_some() && (was_reached || delivers())
        };
        let standing = self.all_findings_at(now);
        let is_by = |kind| standing.iter().any(|it| cuts_off(it) && it.kind == kind);
        if !is_by(kind)
            || is_by(self.witness.kind)
            || !self.is_aftermath && (!began_it() || self.has_a_home(before, after) == Some(true))
            || !lulls.all(is_cut_off)
        {
            return Ok(None);
        }
        let loss = Violation {
            kind: Kind::BlackHole,
            finding: Some(Row::CutsOff),
            blame: None,
            ..self.witness.clone()
        };
        let ended = evidence.cuts.ended_links(self.before()).cloned();
        if covers(self.rightful_links(ended, before, evidence).iter(), &loss, Some(header)) {
            return Ok(None);
        }
        let Heard::Unexpected { is_told } = self.hear_later_steps(ledger, after, evidence)? else {
            return Ok(None);
        };
        // The last step that bears on the loss has an alarm of its own for it.
        if is_told && kind == Kind::BlackHole
            || kept.is_some_and(|it| covers(it.expect.iter(), &loss, Some(header)))
        {
            return Ok(None);
        }
        let opened = Moment { position: evidence.at, or_before: true, ..self.opened.clone() };
        let mut alarm = Alarm::new(opened, &Violation { kind, ..loss }, true);
        alarm.starts.clone_from(&self.starts);
        alarm.retired.extend(self.retired.iter().filter(|it| it.matching.holds(&header)).cloned());
        alarm.route = self.route.or_else(|| narrowest(routes_alone(&due.step), &header));
        (alarm.is_aftermath, alarm.is_silent) = (true, kind == Kind::Loop);
        Ok(Some(alarm))
    }

    /// Whether its witness's header has no way through from where its paths began.
    pub(super) fn is_cut_off(&self, cut: &Cut) -> bool {
        self.all_findings_at(cut).iter().any(|it| it.row == Row::CutsOff)
    }

    pub(super) fn all_findings_at(&self, Cut { oracle, .. }: &Cut) -> Vec<Finding> {
        let network = oracle.network();
        let starts = Vec::from_iter(self.starts.iter().filter_map(|it| network.switch_id(it)));
        let all = self.header().resolve(network).and_then(|it| oracle.findings_from(&it, &starts));
        all.into_iter().flatten().collect()
    }

    pub(super) fn is_same_aftermath(&self, other: &Alarm) -> bool {
        self.is_aftermath
            && self.phase != Phase::Over
            && (self.opened.position == other.opened.position || self.phase != Phase::Due)
            && (self.witness.kind, self.header(), &self.starts)
                == (other.witness.kind, other.header(), &other.starts)
    }
}
