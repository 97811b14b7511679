//! Takes over the alerts that fired in a part of the log which is lost.
//!
//! The restored log may never have seen their prefixes delivered. Then no verdict reports the loss
//! again, and no audit lists it.

use std::collections::BTreeMap;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::json::{Json, parse_proposal};
use hopcheck_model::{Change, Fault, Kind, Moment, Network, Position, Row, Seq, Violation, Waiver};

use super::alarm::{Alarm, Phase};
use super::naming::unlisted_cause;
use super::retrial::Kept;
use super::{Alarms, MOST_ALARMS};
use crate::alerts::{Alert, Loss, Orphans, SHOWN_ADDRESSES};
use crate::cuts::Cuts;
use crate::network_of;
use crate::register::tracked;
use crate::sieve::engine_for;

/// Each line that takes a step back has so many operations. An annotation holds only the first lines.
const LINE_OPS: usize = 64;

impl Alarm {
    /// Puts what it has kept into names, which a restored log may have other ids for.
    pub(super) fn write_undo(&mut self, network: &Network) {
        let may_lose = self.may_cut_off() && !self.is_guess;
        let matters = self.phase == Phase::Standing || self.may_be_unlisted();
        let kept = self.kept.as_ref().filter(|_| may_lose && matters);
        let Some(kept) = kept else { return };
        let later = self.sequel.as_ref().map(|it| it.undo()).unwrap_or_default();
        let mut expect = [&kept.expect[..], &self.retired].concat();
        self.undo.clear();
        for Change { switch, ops, .. } in kept.undo().changes.into_iter().chain(later.changes) {
            for ops in ops.chunks(LINE_OPS) {
                let expect = std::mem::take(&mut expect);
                let own = Change { expect, ..Change::new(switch, Seq(1), ops.to_vec()) };
                self.undo.push(Json(network, &own).to_string());
            }
        }
    }

    /// Whether its step may have left a loss that no audit would find.
    fn may_be_unlisted(&self) -> bool {
        self.is_homeless == Some(true) || self.is_heir || self.is_adopted
    }

    /// Whether only waivers, or an expected dead end, have kept such a loss from paging.
    fn is_an_unheard_loss(&self) -> bool {
        matches!(self.phase, Phase::Waived(_)) && self.alert.is_none() && self.may_be_unlisted()
    }

    /// A witness that is mended or retired has no starts, so that only the rest of its step is followed.
    fn loss(&self) -> Loss {
        let is_over =
            matches!(self.phase, Phase::Waived(_)) && (self.is_meant || self.findings.is_empty());
        let from = if is_over { Vec::new() } else { self.starts.clone() };
        let destinations = self.witness.addresses.clone();
        Loss { header: self.header().clone(), from, destinations, undo: self.undo.clone() }
    }

    /// One that follows all that a lost alert's step cut off. A loop has its alert by an audit.
    fn of_lost_step(alert: &Alert, loss: &Loss, now: Position, network: &Network) -> Option<Self> {
        let changes = loss.undo.iter().map(|it| parse_proposal(network, it.as_bytes()).ok());
        let changes: Vec<Change> = changes.collect::<Option<_>>()?;
        let switch = network.switch_name(changes.first()?.switch).clone();
        let mut alarm = Self::of_loss(alert, loss, now);
        (alarm.opened.switch, alarm.is_late) = (Some(switch), false);
        (alarm.kept, alarm.is_adopted) = (Some(Kept::of_undo(changes).into()), true);
        alarm.is_silent = alarm.witness.kind == Kind::Loop;
        alarm.is_heir = !alarm.is_silent;
        Some(alarm)
    }

    fn of_loss(alert: &Alert, loss: &Loss, now: Position) -> Self {
        let kind = if alert.is_of_a_loop() { Kind::Loop } else { Kind::BlackHole };
        let mut witness = Violation::new(kind, loss.header.clone(), Vec::new());
        (witness.finding, witness.addresses) = (Some(Row::CutsOff), loss.destinations.clone());
        let unix_ms = alert.starts_ms;
        let opened = Moment { position: now, or_before: true, unix_ms, ..Moment::default() };
        let mut alarm = Self::new(opened, &witness, true);
        alarm.starts.clone_from(&loss.from);
        alarm
    }
}

impl Alarms {
    /// The [batch](Orphans::batch) of such alerts that it last took over.
    pub fn adopted(&self) -> u64 {
        self.adopted
    }

    /// Makes an alarm of each loss that still stands, and that nothing else tells of.
    pub fn adopt(&mut self, ledger: &Ledger, orphans: &Orphans) -> Result<(), Error> {
        let (network, now) = (network_of(ledger)?, ledger.head().stored);
        let followed = self.alarms.values().filter(|it| it.witness.kind == Kind::BlackHole);
        let followed = foldhash::HashSet::from_iter(followed.map(|it| it.header().clone()));
        let all = orphans.firing.iter().chain(&orphans.others);
        let all = all.flat_map(|it| it.losses.iter().map(move |own| (it, own)));
        let mut known = foldhash::HashSet::from_iter(self.alarms.values().map(|it| &it.undo));
        let steps = all.clone().filter(|it| known.insert(&it.1.undo));
        let steps = steps.filter_map(|it| Alarm::of_lost_step(it.0, it.1, now, &network));
        let steps = Vec::from_iter(steps.take(MOST_ALARMS.saturating_sub(self.alarms.len())));
        let losses = all.filter(|it| !it.0.is_of_a_loop());
        let losses = losses.filter(|it| !followed.contains(&it.1.header));
        let losses = losses.filter_map(|it| Some((it.1.header.resolve(&network)?, it)));
        let losses = Vec::from_iter(losses.take(MOST_ALARMS.saturating_sub(self.alarms.len())));
        let headers = Vec::from_iter(losses.iter().map(|it| it.0));
        let mut engine = engine_for(ledger, now, headers.clone())?.0;
        let cuts = Cuts::read(ledger, &[now].into(), headers, std::iter::empty())?;
        let mut standing = losses;
        standing.retain(|&(header, (_, Loss { from, .. }))| {
            let starts = Vec::from_iter(from.iter().filter_map(|it| network.switch_id(it)));
            let findings = cuts.at[&now].oracle.findings_from(&header, &starts);
            let is_lost = findings.is_none_or(|all| {
                all.iter().any(|it| (it.kind, it.row) == (Kind::BlackHole, Row::CutsOff))
            });
            let mut listed = engine.faults_of(&header).into_iter().flatten();
            is_lost && !listed.any(|it| it.witness.kind == Kind::BlackHole)
        });
        let mut left = BTreeMap::<_, Vec<&str>>::new();
        for (_, (alert, loss)) in &standing {
            left.entry(&alert.labels)
                .or_default()
                .extend(loss.destinations.iter().map(String::as_str));
        }
        for &(_, (alert, loss)) in &standing {
            let mut alarm = Alarm::of_loss(alert, loss, now);
            let labelled = alert.labels.get("position").and_then(|it| it.parse().ok());
            let position = labelled.or(alert.position).or(Some(now.0));
            let own = Alert { position, losses: Vec::new(), ..alert.clone() };
            let fires = orphans.firing.contains(alert);
            (alarm.alert, alarm.is_aftermath) =
                (fires.then(|| own.naming(&left[&alert.labels])), true);
            self.add(alarm);
        }
        steps.into_iter().for_each(|it| self.add(it));
        self.adopted = orphans.batch;
        Ok(())
    }

    /// Whether it has yet to tell what is left of a lost alert's step.
    pub(crate) fn is_adopting(&self, waivers: &[Waiver]) -> bool {
        self.alarms.values().any(|it| it.is_adopted && !it.is_settled(waivers))
    }

    /// What would have paged for prefixes that are lost everywhere, but for waivers.
    pub(crate) fn unheard_losses(&self) -> impl Iterator<Item = Alert> {
        self.alarms.values().filter(|it| it.is_an_unheard_loss()).map(|alarm| {
            let fault = Fault::new(alarm.witness.clone(), unlisted_cause(alarm));
            let alert = Alert::of_alarm(&tracked(&fault, &alarm.opened, false), false);
            Alert { losses: vec![alarm.loss()], ..alert }
        })
    }

    /// The alerts that fire, or else those that are waived, each with its alarms' witnesses.
    /// One that names what is no longer among those names them instead.
    pub(crate) fn with_losses(
        &self,
        is_waived: bool,
    ) -> BTreeMap<(Option<u64>, Option<&str>), Alert> {
        let (mut all, mut left) = (BTreeMap::<_, Alert>::new(), BTreeMap::<_, Vec<&str>>::new());
        for alarm in self.alarms.values().filter(|it| it.is_waived == is_waived) {
            let Some(alert) = &alarm.alert else { continue };
            let key = (alert.position, alert.fault());
            let mut losses = all.remove(&key).map(|it| it.losses).unwrap_or_default();
            let own = alarm.loss();
            if let Some(known) = losses.iter_mut().find(|it| it.header == own.header) {
                known.undo = own.undo.max(std::mem::take(&mut known.undo));
            } else if losses.len() < SHOWN_ADDRESSES
                && (alarm.witness.kind == Kind::BlackHole || !own.undo.is_empty())
            {
                losses.push(own);
            }
            all.insert(key, Alert { losses, ..alert.clone() });
            let standing = alarm.witness.addresses.iter().filter(|_| !alarm.findings.is_empty());
            left.entry(key).or_default().extend(standing.map(String::as_str));
        }
        for (key, left) in left.into_iter().filter(|it| !it.1.is_empty()) {
            all.entry(key).and_modify(|it| {
                if it.named().any(|own| !left.contains(&own)) {
                    *it = it.clone().naming(&left);
                }
            });
        }
        all
    }
}
