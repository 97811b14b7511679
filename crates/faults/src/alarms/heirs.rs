//! When an alarm's loops are over it turns to the black holes that are left of its step, and back.
//!
//! A step can take a prefix from the only switch that delivered it. Whatever then stops its loop is
//! safe, and no audit lists the loss. A retrial of the step finds all such headers, one after another.

use std::collections::BTreeSet;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{End, Expect, Kind, Network, Op, Position, Row, Step, Violation};

use super::alarm::{Alarm, Evidence, Place};
use super::later::Heard;
use super::retirements::narrowest;
use super::routes::MOST_STARTS;
use crate::cuts::Cut;
use crate::growth::may_deliver;
use crate::waivers::within;

impl Alarm {
    /// Makes it its own heir of the other kind, if it has ended and its step may have left such.
    pub(super) fn turn_to_the_other_kind(&mut self, network: &Network, now: Position) {
        if !self.has_ended() || self.is_late || self.is_guess {
            return;
        }
        // A wave has very many brief loops, of routes that only led on to other switches.
        let may_have_delivered = |(switch, op): (_, &Op)| match op {
            Op::SetRoute { action, .. } => may_deliver(network, switch, action),
            _ => true,
        };
        let undo = self.kept.as_ref().map(|it| it.undo());
        let has_mattered = self.has_an_aftermath || undo.is_some() && self.alert.is_some();
        let kind = match self.witness.kind {
            Kind::Loop if self.is_heir && !self.has_stood => return,
            Kind::Loop if has_mattered || self.is_heir => Kind::BlackHole,
            Kind::Loop if undo.is_some_and(|it| it.ops().any(may_have_delivered)) => {
                Kind::BlackHole
            }
            Kind::BlackHole if has_mattered => Kind::Loop,
            _ => return,
        };
        let finding = Some(Row::CutsOff);
        let witness = Violation { kind, finding, blame: None, ..self.witness.clone() };
        let mut heir = Alarm::new(self.opened.clone(), &witness, false);
        heir.retired = std::mem::take(&mut self.retired);
        let meant = self.kept.iter().flat_map(|it| &it.expect).filter(|it| it.kind == Kind::Loop);
        for entry in meant.filter(|_| !self.is_heir && kind == Kind::BlackHole) {
            heir.keep_retired(Expect { kind, ..entry.clone() });
        }
        (heir.starts, heir.kept) = (std::mem::take(&mut self.starts), self.kept.take());
        (heir.sequel, heir.is_adopted, heir.is_heir) = (self.sequel.take(), self.is_adopted, true);
        // The change that made the loop pages for that.
        heir.is_silent = kind == Kind::Loop;
        heir.began_as_a_loss = if self.is_heir { self.began_as_a_loss } else { heir.is_silent };
        heir.retired_through = if heir.is_silent { now } else { self.retired_through };
        *self = heir;
    }

    /// How its step cut off the headers that it stands for.
    pub(super) fn first_kind(&self) -> Kind {
        match self.is_heir {
            true if self.began_as_a_loss => Kind::BlackHole,
            true => Kind::Loop,
            false => self.witness.kind,
        }
    }

    /// Excuses an heir's witness by a later `expect` that no route of its own shows: that of a step
    /// which stopped its loop, or of a change to the address that it is translated into. If that
    /// holds only while a dead end lasts, it returns a copy that waits for this to end.
    pub(super) fn heed_later_steps(
        &mut self,
        ledger: &Ledger,
        evidence: &Evidence,
    ) -> Result<Option<Alarm>, Error> {
        let (now, network) = (evidence.now, evidence.now.oracle.network());
        let is_new = self.is_heir
            && !self.is_silent
            && !self.began_as_a_loss
            && self.alert.is_none()
            && self.is_cut_off(now);
        let own = self.header().resolve(network).zip(self.own_destinations(network));
        let Some((header, destinations)) = own.filter(|_| is_new) else { return Ok(None) };
        if self.retired.iter().any(|it| it.matching.holds(&header)) {
            return Ok(None);
        }
        let is_dropped = self.is_dropped(evidence.oldest);
        let after = if is_dropped { now } else { &evidence.cuts.at[&self.opened.position] };
        let undo = self.kept.as_ref().map(|it| it.undo()).unwrap_or_default();
        let own = narrowest(undo.ops().filter_map(|it| it.1.route()), &header);
        let may_be_translated = evidence.cuts.has_rewrites && own.is_none();
        let (matching, is_for_now) = match self.hear_later_steps(ledger, after, evidence)? {
            Heard::Expected if !is_dropped && (may_be_translated || self.meets_a_dead_end(now)) => {
                (destinations, false)
            }
            Heard::Brought { matching, is_a_dead_end } => {
                (within(matching, &destinations).unwrap_or(destinations), is_a_dead_end)
            }
            _ => return Ok(None),
        };
        let copy = (is_for_now && !self.has_a_waiting_copy).then(|| self.waiting_copy());
        self.has_a_waiting_copy |= is_for_now;
        self.keep_retired(Expect { kind: Kind::BlackHole, matching, intent: None });
        Ok(copy)
    }

    /// A retrial's witness may begin at an entry that had lost the header before.
    pub(super) fn start_at_the_switches_of(&mut self, step: &Step, network: &Network) {
        for change in step.changes.iter().take(MOST_STARTS) {
            let name = network.switch_name(change.switch);
            self.starts.extend((!self.starts.contains(name)).then(|| name.clone()));
        }
    }

    /// The entries that its step cut off, unless audits can list their loss.
    pub(super) fn inherited(&self, [before, after]: [&Cut; 2], is_dropped: bool) -> Vec<Place> {
        let is_its_own =
            |it: &_| is_dropped || self.places_cut_off(after, &[self.first_kind()]).contains(it);
        let has_lost_its_home = self.has_a_home(before, after) == Some(false);
        let [old, new] = [before, after].map(|it| self.cut_off_either_way(it));
        new.difference(&old).filter(|it| has_lost_its_home && is_its_own(it)).cloned().collect()
    }

    pub(super) fn cut_off_either_way(&self, cut: &Cut) -> BTreeSet<Place> {
        self.places_cut_off(cut, &[Kind::Loop, Kind::BlackHole])
    }

    /// Whether a switch that delivered its witness's header `before` does so from its own starts
    /// `after`, so that audits count its losses. `None` if none delivered it.
    pub(super) fn has_a_home(&self, before: &Cut, after: &Cut) -> Option<bool> {
        let network = before.oracle.network();
        let header = self.header().resolve(network)?;
        let deliverers = |cut: &Cut, starts: &[_]| {
            let ends = cut.oracle.ends_from(&header, starts).into_iter();
            Vec::from_iter(ends.filter(|it| it.1 == End::Delivered).map(|it| it.0))
        };
        let starts = Vec::from_iter(self.starts.iter().filter_map(|it| network.switch_id(it)));
        let homes = deliverers(before, &starts);
        (!homes.is_empty()).then(|| !deliverers(after, &homes).is_empty())
    }
}
