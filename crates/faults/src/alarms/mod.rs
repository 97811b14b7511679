//! Follows each unexpected finding of a verdict, or late finding, for as long as it stands.
//!
//! Young ones wait in the ledger and cost nothing. Once one is old enough to page, its witness is
//! held against the latest tables. A verdict has one witness of each kind, so if that is gone while
//! some of the step is left, a [`Retrial`] on the shards looks for another. One that waivers
//! cover is followed too, and pages when they end.

mod aftermath;
mod alarm;
mod arrears;
mod deferred;
mod due;
mod guesses;
mod heirs;
mod late;
mod later;
mod links;
mod lulls;
mod naming;
mod orphans;
mod repeats;
mod retirements;
mod retrial;
mod routes;
mod second_breaks;
mod sequel;
mod withdrawals;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hopcheck_ledger::{Base, Error, Head, Ledger};
use hopcheck_model::{Judgement, Kind, Name, Network, Position, Reason, Waiver};
use serde::{Deserialize, Serialize};

use self::alarm::{Alarm, Evidence, Phase};
use self::arrears::Arrears;
use self::deferred::{Deferred, MOST_DEFERRED, ROUND_DEFERRED};
use self::due::ROUND_OLDEST;
pub use self::retrial::Retrial;
use crate::alerts::Alert;
use crate::cuts::Cuts;
use crate::moments::moment_of;
use crate::register::Register;
use crate::{network_of, step_at};

/// With this many alarms, further ones wait in the ledger.
const MOST_ALARMS: usize = 10_000;
/// So many of those places are only for verdicts that have just come of age.
const FRESH_ALARMS: usize = 1000;
/// A round looks at this many alarms that are due, and as many that stand.
const ROUND_ALARMS: usize = 250;
/// It reads the verdicts of this many steps at a time.
const STRETCH: u64 = 4096;
/// Each of a round's four parts stops after this much processor time, and leaves the rest to the next.
const PART: Duration = Duration::from_millis(500);
/// Alarms keep so many operations between them, to take their steps back.
const MOST_KEPT: usize = 50_000;
const MOST_MARKS: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Alarms {
    /// The base that they are about. `None` before the first round.
    base: Option<Base>,
    /// Alerts were last turned on here.
    began: Position,
    /// The verdicts through here have been taken in, or are in arrears.
    through: Position,
    arrears: Arrears,
    /// There were last arrears, or a slow retrial, when `through` was this. Audits don't wait for the verdicts up to it.
    overdue: Position,
    /// How many notices have been taken in, and up to where the others are old enough.
    notices: u64,
    unread_notices: Option<Mark>,
    /// When the service had the verdicts and notices that haven't, oldest first.
    marks: VecDeque<Mark>,
    deferred: Deferred,
    /// By number.
    alarms: BTreeMap<u64, Alarm>,
    count: u64,
    /// The steps whose findings the shards couldn't tell, until an audit has been searched for them.
    unsettled: BTreeSet<Position>,
    /// Alerts are off, so no alarm has one.
    is_off: bool,
    /// See [`Self::adopted`].
    adopted: u64,
    /// Where the last round looked, and with which waivers.
    #[serde(skip)]
    looked: (Position, Vec<Waiver>),
    /// The standing alarms that have yet to be looked at since then.
    #[serde(skip)]
    unseen: Vec<u64>,
    /// This leader has dated its marks by the register.
    #[serde(skip)]
    is_dated: bool,
    /// When the service had the first of the verdicts that stand, but are too young to page.
    #[serde(skip)]
    young_ms: Option<u64>,
    /// Verdicts up to this time are taken in even if they are too young to page.
    #[serde(skip)]
    early_ms: u64,
    #[serde(skip)]
    retrials: BTreeMap<u64, Arc<Retrial>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Mark {
    stored: Position,
    notices: u64,
    unix_ms: u64,
}

impl Alarms {
    /// Findings may not be followed meanwhile, so each must be looked at again before it fires.
    pub fn handle_off(&mut self) {
        self.is_off = self.base.is_some();
        self.alarms.values_mut().for_each(|it| it.alert = None);
        self.unseen = self.alarms.keys().copied().collect();
    }

    /// Notes the time of the verdicts so far.
    pub fn handle_progress(&mut self, head: &Head, now_ms: u64) {
        self.mark(head, now_ms);
        if std::mem::take(&mut self.is_off) {
            self.unseen = self.alarms.keys().copied().collect();
        }
    }

    /// The same, to follow verdicts that may be dropped before alerts are turned on.
    pub fn handle_progress_while_off(&mut self, head: &Head, now_ms: u64) {
        if !self.is_off {
            self.handle_off();
        }
        self.mark(head, now_ms);
    }

    /// Retention may drop a verdict before it is old enough to page, so those up to this time are followed.
    pub fn handle_short_history(&mut self, early_ms: u64) {
        self.early_ms = early_ms;
    }

    fn mark(&mut self, head: &Head, now_ms: u64) {
        if self.base != Some(head.base) || self.through > head.stored {
            *self = Self {
                base: Some(head.base),
                notices: head.notices,
                is_off: true,
                ..Self::default()
            };
        }
        // A later time is by a clock that was ahead of this one, and would hold up all that follows.
        let marks = self.marks.iter_mut().chain(&mut self.unread_notices);
        marks.for_each(|it| it.unix_ms = it.unix_ms.min(now_ms));
        self.arrears.take_back(now_ms);
        self.alarms.values_mut().for_each(|it| it.opened.unix_ms = it.opened.unix_ms.min(now_ms));
        self.young_ms = self.young_ms.map(|it| it.min(now_ms));
        if self.is_off {
            self.began = head.stored;
        }
        let last =
            self.marks.back().map_or((self.through, self.notices), |it| (it.stored, it.notices));
        if last != (head.stored, head.notices) {
            self.marks.push_back(Mark {
                stored: head.stored,
                notices: head.notices,
                unix_ms: now_ms,
            });
        }
        if self.marks.len() > MOST_MARKS {
            // Dropping a mark makes its verdicts seem younger, so the one that costs least goes.
            let gap =
                |&at: &usize| self.marks[at + 1].unix_ms.saturating_sub(self.marks[at - 1].unix_ms);
            self.marks.remove((1..MOST_MARKS).min_by_key(gap).expect("there are many"));
        }
    }

    /// A new leader lacks the last marks, and would have their verdicts wait all over again. But the
    /// register says when the service had those that opened a fault.
    pub fn handle_dates(&mut self, register: &Register) {
        if self.base != Some(register.base) || std::mem::replace(&mut self.is_dated, true) {
            return;
        }
        let opened = register.open.values().map(|it| &it.tracked.opened);
        let opened = opened.filter(|it| it.position > self.through);
        let dates = BTreeSet::from_iter(opened.map(|it| (it.position, it.unix_ms)));
        for (stored, unix_ms) in dates.into_iter().take(MOST_MARKS.saturating_sub(self.marks.len()))
        {
            let at = self.marks.partition_point(|it| it.stored < stored);
            let earlier = at.checked_sub(1).map(|it| self.marks[it]);
            if self.marks.get(at).is_some_and(|it| it.unix_ms > unix_ms)
                && earlier.is_none_or(|it| it.unix_ms <= unix_ms)
            {
                let notices = earlier.or(self.unread_notices).map_or(self.notices, |it| it.notices);
                self.marks.insert(at, Mark { stored, notices, unix_ms });
            }
        }
    }

    /// Whether a round would do anything. Verdicts up to `old_ms` are old enough to page.
    pub fn has_work(&self, head: &Head, waivers: &[Waiver], old_ms: u64) -> bool {
        let has_moved = self.looked.0 != head.stored || self.looked.1 != waivers;
        self.marks.front().is_some_and(|it| it.unix_ms <= old_ms.max(self.early_ms))
            || self.young_ms.is_some_and(|it| it <= old_ms)
            || self.unread_notices.is_some()
            || !self.arrears.is_empty() && self.room_for_arrears() > 0
            || self.deferred.through < self.through && self.deferred_room() > 0
            || !self.unseen.is_empty()
            || self.alarms.iter().any(|(&number, it)| has_moved || self.is_due(number, it))
            || self.alarms.values().any(Alarm::is_searching)
    }

    /// Takes in the verdicts that are old enough, and looks at a bounded number of alarms for a bounded
    /// time. `spent` tells its processor time so far. After an error it is in no known state.
    pub fn round(
        &mut self,
        ledger: &Ledger,
        (waivers, old_ms): (&[Waiver], u64),
        spent: &dyn Fn() -> Duration,
    ) -> Result<(), Error> {
        self.take_deferred(ledger, waivers, old_ms.max(self.early_ms))?;
        self.take_verdicts(ledger, old_ms)?;
        let (now, network, oldest) = (ledger.head().stored, network_of(ledger)?, ledger.oldest());
        let retired = BTreeSet::from_iter(self.retirements());
        if self.unseen.is_empty() && (self.looked.0 != now || self.looked.1 != waivers) {
            self.note_retirements(ledger, (self.looked.0, now))?;
            self.unseen = self.alarms.keys().copied().collect();
            self.looked = (now, waivers.to_vec());
        }
        self.note_retirements_of_loops(ledger, now)?;
        for (number, _) in &retired ^ &self.retirements().collect() {
            self.alarm(number).write_undo(&network);
        }
        let mut standing = self.unseen.split_off(self.unseen.len().saturating_sub(ROUND_ALARMS));
        let stands = |it: &Alarm| matches!(it.phase, Phase::Standing | Phase::Waived(_));
        standing.retain(|number| self.alarms.get(number).is_some_and(stands));
        let due = self.due(ledger, now, oldest)?;
        let numbers = standing.iter().chain(due.iter().map(|it| &it.number));
        let headers = numbers.filter_map(|it| self.alarms[it].header().resolve(&network));
        let headers: BTreeSet<_> = headers.collect();
        if !(standing.is_empty() && due.is_empty()) {
            let around = due.iter().map(|it| &self.alarms[&it.number]);
            let around = around
                .filter(|it| !it.is_dropped(oldest))
                .flat_map(|it| [it.before(), it.opened.position]);
            let lulls = due.iter().flat_map(|it| it.lulls.iter().copied());
            let sequels = || due.iter().filter_map(|it| it.sequel.as_ref());
            let positions = around.chain(lulls).chain(sequels().map(|it| it.1.after));
            let positions = positions.chain([now.max(oldest)]).collect();
            let later = Vec::from_iter(sequels().flat_map(|it| [it.0.undo(), it.1.step()]));
            let steps = due.iter().map(|it| &*it.step).chain(&later);
            let cuts = Cuts::read(ledger, &positions, headers.into_iter().collect(), steps)?;
            let now = (now.max(oldest), &cuts.at[&now.max(oldest)]);
            let evidence = Evidence { cuts: &cuts, now: now.1, at: now.0, waivers, oldest, spent };
            for number in in_time(std::iter::from_fn(|| standing.pop()), spent) {
                self.alarm(number).retire_in_part(waivers, &network);
                self.alarm(number).look_again(&evidence);
            }
            self.unseen.splice(..0, standing);
            let mut kept: usize = self.alarms.values().map(Alarm::size).sum();
            for due in in_time(due.iter(), spent) {
                self.unseen.retain(|&number| number != due.number);
                if let Some(next) = self.alarms[&due.number].aftermath(ledger, due, &evidence)? {
                    self.alarm(due.number).has_an_aftermath = true;
                    if !self.alarms.values().any(|it| it.is_same_aftermath(&next)) {
                        self.add(next);
                    }
                }
                if let Some(mut copy) =
                    self.alarm(due.number).heed_later_steps(ledger, &evidence)?
                {
                    copy.write_undo(&network);
                    kept += copy.size();
                    self.add(copy);
                    self.unseen.push(self.count);
                }
                let alarm = self.alarm(due.number);
                kept -= alarm.size();
                let retrial = alarm.examine(due, &evidence);
                alarm.sequel.take_if(|it| kept + it.size() > MOST_KEPT / 2);
                if kept + alarm.size() > MOST_KEPT {
                    alarm.kept = None;
                }
                kept += alarm.size();
                alarm.write_undo(&network);
                self.retrials.extend(retrial.map(|it| (due.number, it.into())));
            }
        }
        let searching = self.alarms.values_mut().rev().filter(|it| it.is_searching());
        for alarm in in_time(searching, spent) {
            alarm.search_routes(ledger, now.max(oldest), waivers, spent)?;
        }
        let ended = self.alarms.values().filter(|it| it.has_ended() && !it.is_late);
        let unsettled = ended.filter(|it| it.phase == Phase::Unsettled);
        self.unsettled.extend(unsettled.map(|it| it.opened.position));
        self.look_behind_second_breaks(ledger, now)?;
        self.alarms.values_mut().for_each(|it| it.turn_to_the_other_kind(&network, now));
        self.young_ms = None;
        if !self.is_off {
            // What was taken in early, or while alerts were off, hasn't waited for the time that they ask.
            let young = self
                .alarms
                .iter()
                .filter(|(_, it)| it.alert.is_none() && it.opened.unix_ms > old_ms);
            let (young, times): (Vec<u64>, Vec<u64>) =
                young.map(|(&number, it)| (number, it.opened.unix_ms)).unzip();
            self.young_ms = times.into_iter().min();
            naming::name(
                ledger,
                (now, spent),
                &mut self.alarms,
                (&mut self.unseen, &young),
                waivers,
            )?;
        }
        self.alarms.retain(|_, it| !it.has_ended());
        while self.unsettled.len() > MOST_ALARMS {
            self.unsettled.pop_first();
        }
        Ok(())
    }

    /// The most urgent retrial that is wanted, with the number under which to hand in its judgement.
    pub fn poll_retrial(&self) -> Option<(u64, Arc<Retrial>)> {
        let all = self.retrials.iter();
        let first = all.max_by_key(|(number, _)| self.alarms.get(number).map(Alarm::turn));
        first.map(|(&number, retrial)| (number, retrial.clone()))
    }

    /// Whether that one is still wanted.
    pub fn awaits(&self, number: u64, retrial: &Arc<Retrial>) -> bool {
        self.retrials.get(&number).is_some_and(|it| Arc::ptr_eq(it, retrial))
    }

    /// A retrial has been kept waiting, so root causes no longer wait for the verdicts so far.
    pub fn handle_slow_retrial(&mut self) {
        self.overdue = self.through;
    }

    pub fn handle_retried(&mut self, number: u64, judgement: &Judgement, network: &Network) {
        if let Some((retrial, alarm)) =
            self.retrials.remove(&number).zip(self.alarms.get_mut(&number))
        {
            alarm.handle_retried(&retrial, judgement, network);
            self.unseen.push(number);
        }
    }

    /// Whether a new leader would tell the webhook anything else than by the older copy, or have much
    /// to do again.
    pub fn has_news_for(&self, older: &Self) -> bool {
        const STEPS: u64 = 200_000;
        const WAIT_MS: u64 = 10_000;
        let unstored = self
            .marks
            .iter()
            .find(|it| older.marks.back().is_none_or(|last| it.unix_ms > last.unix_ms));
        let has_waited =
            unstored.zip(self.marks.back()).is_some_and(|(a, b)| a.unix_ms + WAIT_MS <= b.unix_ms);
        (self.base, self.is_off, self.adopted) != (older.base, older.is_off, older.adopted)
            || !self.alerts().eq(older.alerts())
            || !self.unheard().eq(older.unheard())
            || self.unsettled != older.unsettled
            || self.arrears.is_empty() != older.arrears.is_empty()
            || !self.sequels().eq(older.sequels())
            || !self.retirements().eq(older.retirements())
            || self.deferred.through.0 >= older.deferred.through.0 + STEPS
            || self.through.0 >= older.through.0 + STEPS
            || has_waited
    }

    /// Those that wait for a waiver to end, to come of age, or for alerts to be turned on. Their steps may be gone from
    /// the ledger by the time that a new leader would read them again.
    fn unheard(&self) -> impl Iterator<Item = &u64> {
        let waits = |it: &Alarm| match it.phase {
            Phase::Waived(_) => true,
            _ => it.alert.is_none() && !it.findings.is_empty(),
        };
        self.alarms.iter().filter(move |(_, it)| waits(it)).map(|it| it.0)
    }

    fn sequels(&self) -> impl Iterator<Item = usize> {
        let lasting = self.alarms.values().filter(|it| it.alert.is_some() || self.is_off);
        lasting.filter_map(|it| Some(it.sequel.as_ref()?.size()))
    }

    /// One for each alarm that fires. Several may be the same.
    pub(crate) fn alerts(&self) -> impl Iterator<Item = &Alert> {
        let unwaived = self.alarms.values().filter(|it| !it.is_waived);
        unwaived.filter_map(|it| it.alert.as_ref())
    }

    /// Whether each finding of the verdicts up to a position fires, is waived, is no longer followed or
    /// is overdue.
    pub(crate) fn settled(&self, waivers: &[Waiver]) -> impl Fn(Position) -> bool + use<> {
        let open = self.alarms.values().filter(|it| !it.is_settled(waivers));
        let open = open.map(|it| it.opened.position).filter(|&it| it > self.overdue);
        let is_awaited = self.deferred_room() > 0 && self.deferred.through >= self.overdue;
        let deferred = if is_awaited { self.deferred.through } else { self.through };
        let read = self.base.map_or(Position(0), |_| self.through.min(deferred).next());
        let first = open.fold(read, Position::min);
        move |position| position < first
    }

    /// The steps and topics of those that fire.
    pub(crate) fn firing_steps(&self) -> BTreeSet<(Position, (Kind, Option<&Name>))> {
        let firing = self.alarms.values().filter(|it| !it.is_waived && it.alert.is_some());
        firing.map(|it| (it.opened.position, it.witness.topic())).collect()
    }

    /// When the service had the oldest verdict that has yet to be taken in.
    pub(crate) fn waiting_since_ms(&self) -> Option<u64> {
        let marks = self.marks.front().into_iter().chain(&self.unread_notices);
        marks.map(|it| it.unix_ms).chain(self.arrears.waiting_since_ms()).min()
    }

    fn alarm(&mut self, number: u64) -> &mut Alarm {
        self.alarms.get_mut(&number).expect("alarms go only at the end of a round")
    }

    /// A new leader doesn't have the retrials that the last one wanted.
    fn is_due(&self, number: u64, alarm: &Alarm) -> bool {
        matches!(alarm.phase, Phase::Due | Phase::Retried { .. })
            && !self.retrials.contains_key(&number)
    }

    fn take_deferred(
        &mut self,
        ledger: &Ledger,
        waivers: &[Waiver],
        old_ms: u64,
    ) -> Result<(), Error> {
        let due =
            self.alarms.iter().filter(|&(&number, it)| it.is_deferred && self.is_due(number, it));
        let wanted = ROUND_DEFERRED.saturating_sub(due.count()).min(self.deferred_room());
        let taken = self.deferred.take(ledger, (self.through, waivers), wanted, old_ms)?;
        taken.into_iter().for_each(|alarm| self.add(alarm));
        Ok(())
    }

    fn deferred_room(&self) -> usize {
        let waiting =
            self.alarms.values().filter(|it| it.is_deferred && it.phase != Phase::Standing);
        MOST_DEFERRED
            .saturating_sub(waiting.count())
            .min(MOST_ALARMS.saturating_sub(self.alarms.len()))
    }

    /// Arrears wait while there are others to examine, so that few are ever ahead of a fresh verdict.
    fn room_for_arrears(&self) -> usize {
        let is_open = |it: &&Alarm| matches!(it.phase, Phase::Due | Phase::Retried { .. });
        let places = (MOST_ALARMS - FRESH_ALARMS).saturating_sub(self.alarms.len());
        ROUND_ALARMS.saturating_sub(self.alarms.values().filter(is_open).count()).min(places)
    }

    fn take_verdicts(&mut self, ledger: &Ledger, old_ms: u64) -> Result<(), Error> {
        let (network, earlier) = (network_of(ledger)?, self.through);
        let taken_ms = old_ms.max(self.early_ms);
        while let Some(mark) = self.marks.front().copied().filter(|it| it.unix_ms <= taken_ms) {
            self.arrears.push(self.through, mark.stored.min(self.began), None);
            self.arrears.push(self.through.max(self.began), mark.stored, Some(mark.unix_ms));
            self.through = self.through.max(mark.stored);
            let unix_ms = self.unread_notices.unwrap_or(mark).unix_ms;
            self.unread_notices = Some(Mark { unix_ms, ..mark });
            self.marks.pop_front();
        }
        let room = MOST_ALARMS.saturating_sub(self.alarms.len()).min(ROUND_ALARMS);
        let mut taken = self.arrears.take(ledger, earlier, room)?;
        let room = (MOST_ALARMS - FRESH_ALARMS).saturating_sub(self.alarms.len() + taken.len());
        taken.append(&mut self.arrears.take_lasting(ledger, earlier, room.min(ROUND_OLDEST))?);
        let room = self.room_for_arrears().saturating_sub(taken.len());
        taken.append(&mut self.arrears.take(ledger, Position(0), room)?);
        for (position, judgement, unix_ms) in taken.into_iter().rev() {
            self.take_verdict(ledger, (position, unix_ms.unwrap_or(old_ms)), &judgement, &network)?;
        }
        if !self.arrears.is_empty() {
            self.overdue = self.through;
        }
        self.take_notices(ledger)
    }

    fn take_notices(&mut self, ledger: &Ledger) -> Result<(), Error> {
        let most = MOST_ALARMS.min(self.alarms.len() + ROUND_ALARMS);
        while let Some(mark) = self.unread_notices.filter(|it| self.notices < it.notices) {
            if self.alarms.len() >= most {
                return Ok(());
            }
            let wanted = ((mark.notices - self.notices) as usize).min(ROUND_ALARMS);
            let noted = ledger.notices(ledger.oldest().next(), self.notices, wanted)?;
            self.notices = noted.last().map_or(mark.notices, |it| it.number);
            for notice in noted.into_iter().map(|it| it.notice).filter(|it| it.late) {
                let alarms = late::alarms_of(ledger, &notice, (mark.stored, mark.unix_ms))?;
                let has_room = !notice.expected || self.deferred_room() > 0;
                alarms.into_iter().filter(|_| has_room).for_each(|it| self.add(it));
            }
        }
        self.unread_notices = None;
        Ok(())
    }

    /// A suspected finding stands on its cut too. If it never existed, it won't last.
    fn take_verdict(
        &mut self,
        ledger: &Ledger,
        (position, unix_ms): (Position, u64),
        judgement: &Judgement,
        network: &Network,
    ) -> Result<(), Error> {
        let unexpected = judgement.violations.iter().filter(|_| judgement.unexpected);
        for witness in unexpected.chain(&judgement.suspected) {
            let placed = step_at(ledger, position)?;
            self.add(Alarm::new(moment_of(&placed, network, unix_ms), witness, false));
        }
        self.unsettled.extend((judgement.doubt == Some(Reason::TooComplex)).then_some(position));
        Ok(())
    }

    fn add(&mut self, alarm: Alarm) {
        self.count += 1;
        self.alarms.insert(self.count, alarm);
    }
}

/// The first of the items, and the others until one part of a round has had its time.
fn in_time<T>(
    mut items: impl Iterator<Item = T>,
    spent: &dyn Fn() -> Duration,
) -> impl Iterator<Item = T> {
    let (end, mut is_first) = (spent() + PART, true);
    std::iter::from_fn(move || {
        (std::mem::take(&mut is_first) || spent() < end).then(|| items.next())?
    })
}
