//! How far each source has seen its switch, as reviews need to know it, and the next leader.

use std::collections::BTreeMap;

use hopcheck_model::{Change, Footprint, KeyRange, Position, Seq, SwitchId};

use super::Sequencer;
use crate::coverage::{MOST_RANGES, just_before};
use crate::review::Gap;
use crate::{Coverage, GapPage, Reached};

const STORE_EVERY_US: u64 = 250_000;
/// How far progress may be ahead of a report that it counts.
const OVERTAKING_US: u64 = 2_000_000;
/// A hold is followed through so many switches. Past that, an alarm that lacks its change is withdrawn afterwards.
const LONGEST_CHAIN: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Seen {
    /// The reports with used `seq`s that may yet be refused: how many, and their first and last times.
    repeats: BTreeMap<SwitchId, (usize, Option<[i64; 2]>)>,
    /// The destinations of those that are timed.
    repeated: BTreeMap<SwitchId, Vec<KeyRange>>,
    /// When this leader last refused a timed report of a switch that still owes one.
    refused_at_us: BTreeMap<SwitchId, u64>,
    /// Earlier leaders did so before this time.
    took_over_us: u64,
    /// Until each steady time, a report from after the other time may yet come under an undo's `seq`.
    foreseen: BTreeMap<SwitchId, (u64, u64)>,
    /// On the steady clock.
    next_store_us: u64,
    /// What was last stored, and the log's position at each of the last two times.
    stored: (Reached, [Position; 2]),
}

#[derive(PartialEq)]
enum Hold {
    BehindTimed,
    /// It [has to wait](Sequencer::keeps_waiting), or one before it has.
    Kept,
}

impl<T> Sequencer<T> {
    /// Call this after [`Self::resume_time`] and the first [`Self::handle_network`].
    pub fn resume_coverage(&mut self, coverage: Coverage) {
        (self.coverage, self.seen.took_over_us) = (coverage, self.present_us());
        self.coverage.take_back(self.sources.horizon_us());
    }

    /// A page of gaps that has changed. Store it ahead of the steps that have been placed since the last.
    pub fn poll_gaps(&mut self) -> Option<(usize, GapPage)> {
        self.coverage.poll_page()
    }

    /// To be stored after every step so far. There is none while nothing changes, no source is stale, and
    /// the time has no lead, whose end the next leader would have to notice.
    pub fn poll_reached(&mut self) -> Option<&Reached> {
        if self.steady_us() < self.seen.next_store_us || !self.events.is_empty() {
            return None;
        }
        self.seen.next_store_us = self.steady_us() + STORE_EVERY_US;
        let [before, last] = self.seen.stored.1;
        let is_idle = before == self.position && self.sources.clock.lead_us() == 0;
        if self.sources.count() == 0 || is_idle && self.stale().next().is_none() {
            return None;
        }
        let time_us =
            |switch| self.sources.reported_until_us(switch).map(|_| self.heard_until_us(switch));
        let switches = (0..self.sources.slots() as u32).map(SwitchId);
        let reached = Reached::new(&Vec::from_iter(switches.map(|it| time_us(it).unwrap_or(0))));
        let is_news = reached != self.seen.stored.0;
        self.seen.stored = (reached, [last, self.position]);
        is_news.then_some(&self.seen.stored.0)
    }

    /// A report of this time has been refused. Its source's progress may count it all the same, if
    /// another change has its `seq`. So the switch is unknown from then on.
    pub fn handle_refused(&mut self, change: &Change) {
        self.note_refused(change.switch, change.time_us.map(|it| [it; 2]));
        self.coverage.add_owed(change.switch, timed_ranges(change).into_iter());
    }

    /// The same for a malformed one, which may be for any packets.
    pub fn handle_unreadable(&mut self, switch: SwitchId, time_us: Option<i64>) {
        self.note_refused(switch, time_us.map(|it| [it; 2]));
        self.coverage.add_owed(switch, time_us.map(|_| KeyRange::ALL).into_iter());
    }

    fn note_refused(&mut self, switch: SwitchId, between_us: Option<[i64; 2]>) {
        let Some([first_us, last_us]) = between_us.map(|it| it.map(just_before)) else { return };
        let known_us = first_us.min(self.present_us());
        if let Some(until_us) = self.coverage.first_resync_after(switch, last_us) {
            return self.add_gap_past_clock_error(Gap { switch, known_us, until_us });
        }
        self.coverage.add_refusal(switch, known_us);
        self.seen.refused_at_us.insert(switch, self.present_us());
    }

    /// Call this as soon as a change of the switch has been placed, with the earliest time of the refused
    /// reports that it still owes. Those before that were unknown until this change.
    pub fn settle_refusals(&mut self, switch: SwitchId, owed_us: Option<i64>) {
        let Some(&known_us) = self.coverage.refused_us().get(&switch) else { return };
        let next_us = owed_us.map(just_before);
        if next_us.is_none_or(|it| it > known_us) {
            self.coverage.end_refusal(switch, next_us);
            let until_us = self.stamper.at_or_before(switch, self.placed_seq(switch)).unwrap_or(0);
            self.add_gap_past_clock_error(Gap { switch, known_us, until_us });
            if next_us.is_none() {
                self.seen.refused_at_us.remove(&switch);
            }
        }
    }

    /// The same for every switch, since debts also end by retirement, or ended under the last leader.
    pub fn settle_all_refusals(&mut self, owed_us: impl Fn(SwitchId) -> Option<i64>) {
        for switch in Vec::from_iter(self.coverage.refused_us().keys().copied()) {
            self.settle_refusals(switch, owed_us(switch));
        }
    }

    /// Progress may have counted a report from after this time that is going to be refused.
    pub(super) fn foresee_refusal(&mut self, switch: SwitchId, known_us: u64) {
        self.seen.foreseen.insert(switch, (self.steady_us() + OVERTAKING_US, known_us));
    }

    /// The caller is finding out whether a report with a used `seq` is a copy, or is to be refused.
    pub fn begin_repeat(&mut self, change: &Change) {
        let ranges = self.seen.repeated.entry(change.switch).or_default();
        ranges.extend(timed_ranges(change));
        if ranges.len() > MOST_RANGES {
            *ranges = vec![KeyRange::ALL];
        }
        let (count, times_us) = self.seen.repeats.entry(change.switch).or_default();
        let all = times_us.iter().flatten().copied().chain(change.time_us);
        (*count, *times_us) = (*count + 1, all.clone().min().zip(all.max()).map(Into::into));
    }

    pub fn end_repeat(&mut self, switch: SwitchId, is_refused: bool) {
        let (count, times_us) = self.seen.repeats.remove(&switch).expect("it was begun");
        self.seen.repeats.extend((count > 1).then_some((switch, (count - 1, times_us))));
        self.note_refused(switch, times_us.filter(|_| is_refused));
        if is_refused {
            self.coverage.add_owed(switch, self.seen.repeated[&switch].iter().copied());
        }
        if count == 1 {
            self.seen.repeated.remove(&switch);
        }
    }

    /// The switches that have told of a change to these packets which the log lacks, since it was refused. For
    /// those packets they are behind with their timed reports.
    pub(crate) fn clashes_on(
        &self,
        footprint: &Footprint,
    ) -> impl Iterator<Item = (SwitchId, u64)> {
        let touches =
            |it: &Gap| self.coverage.owed(it.switch).is_some_and(|it| footprint.touches(it));
        self.late_refusals().filter(touches).map(|it| (it.switch, it.known_us))
    }

    /// The spans in which refused reports that are still owed were on their way. Their switches were
    /// stale then. Afterwards they are only blind spots, of which a verdict takes no notice.
    pub(crate) fn late_refusals(&self) -> impl Iterator<Item = Gap> {
        let owing = self.coverage.refused_us().iter().filter(|it| !self.is_vouched_for(*it.0));
        owing.map(|(&switch, &known_us)| {
            let until_us = *self.seen.refused_at_us.get(&switch).unwrap_or(&self.seen.took_over_us);
            Gap { switch, known_us, until_us }
        })
    }

    /// How far the log shows a source to have got, unless that was by a wrong clock.
    pub(super) fn logged_us(&self, switch: SwitchId) -> u64 {
        let time_us = self.coverage.reached_us(switch);
        if time_us > self.sources.horizon_us() { 0 } else { time_us }
    }

    /// [`Self::known_until_us`], or as far as the log shows, if this leader has heard less.
    pub(super) fn covered_us(&self, switch: SwitchId) -> Option<u64> {
        Some(self.known_until_us(switch)?.max(self.logged_us(switch)))
    }

    /// The last moment before a report that may be about to be refused.
    fn undecided_us(&self, switch: SwitchId) -> Option<u64> {
        self.seen.repeats.get(&switch)?.1.map(|it| just_before(it[0]))
    }

    /// The same for one that has been, or is foreseen, too.
    pub(super) fn lacked_us(&self, switch: SwitchId) -> Option<u64> {
        let refused_us = self.coverage.refused_us().get(&switch).copied();
        let foreseen = self.seen.foreseen.get(&switch).filter(|it| self.steady_us() < it.0);
        [refused_us, foreseen.map(|it| it.1), self.undecided_us(switch)].into_iter().flatten().min()
    }

    /// The time up to which the log has all that a source saw, but for its gaps.
    pub(crate) fn seen_until_us(&self, switch: SwitchId) -> Option<u64> {
        let lacked_us = self.lacked_us(switch).into_iter().chain(self.kept_us(switch));
        self.covered_before(switch, lacked_us.min())
    }

    /// The same for a verdict, which goes with the [`Self::late_refusals`].
    pub(crate) fn decided_until_us(&self, switch: SwitchId) -> Option<u64> {
        self.covered_before(switch, self.undecided_us(switch))
    }

    /// The switches with an untimed change that waits only for the leader, each with the last moment before it came.
    /// That bears on timed changes alone, since positions put the others in order.
    pub(crate) fn kept(&self) -> Vec<(SwitchId, u64)> {
        let has_any = !self.reserved.untimed.is_empty();
        let holding = has_any.then(|| self.holds.switches()).into_iter().flatten();
        let all = holding.chain(self.reserved.elsewhere.keys().copied());
        let all = all.filter(|&it| !self.is_vouched_for(it));
        all.filter_map(|it| Some((it, self.kept_us(it)?))).collect()
    }

    fn kept_us(&self, switch: SwitchId) -> Option<u64> {
        let held_us = self.untimed_hold(switch).filter(|it| it.0 == Hold::Kept).map(|it| it.1);
        let elsewhere_us = self.reserved.elsewhere.get(&switch).map(|it| it.saturating_sub(1));
        held_us.into_iter().chain(elsewhere_us).min()
    }

    fn covered_before(&self, switch: SwitchId, lacked_us: Option<u64>) -> Option<u64> {
        let held_us = self.untimed_hold(switch).filter(|it| it.0 == Hold::BehindTimed);
        let lacked_us = lacked_us.into_iter().chain(held_us.map(|it| it.1));
        lacked_us.filter(|_| !self.is_vouched_for(switch)).chain(self.covered_us(switch)).min()
    }

    /// Why the switch's next change waits, and the last moment before it came. `None` if it has a time, or waits
    /// for an untimed change that has yet to come, since it will then count from that one.
    fn untimed_hold(&self, switch: SwitchId) -> Option<(Hold, u64)> {
        let first_of = |switch| self.holds.queue(switch).next();
        let own = first_of(switch).filter(|it| it.moment.is_none())?;
        let (mut next, known_us) = (&own.change, own.came_us.saturating_sub(1));
        for _ in 0..LONGEST_CHAIN {
            let previous = (next.switch, Seq(next.seq.0 - 1));
            let all = next.after.iter().copied().chain([previous]);
            let mut awaited = all.filter(|&(it, seq)| seq > self.holds.placed(it)).map(|it| it.0);
            if awaited.clone().any(|it| self.may_be_timed(it)) {
                return Some((Hold::BehindTimed, known_us));
            } else if awaited.clone().next().is_none() {
                return (!self.reserved.untimed.is_empty()).then_some((Hold::Kept, known_us));
            }
            next = &first_of(awaited.find(|&it| it != next.switch)?)?.change;
        }
        None
    }

    /// The switches for which one of those two is before this time, each with it, in order.
    pub(crate) fn unseen_at(
        &self,
        time_us: u64,
        until_us: fn(&Self, SwitchId) -> Option<u64>,
    ) -> Vec<(SwitchId, u64)> {
        let lacking = self.coverage.refused_us().keys().chain(self.seen.repeats.keys());
        let holding = (!self.holds.is_empty()).then(|| self.holds.switches()).into_iter().flatten();
        let lacking =
            lacking.chain(self.seen.foreseen.keys()).chain(self.reserved.elsewhere.keys()).copied();
        let lacking = lacking
            .chain(holding.filter(|&it| self.holds.has_any_of(it)))
            .filter(|it| !self.sources.removed().contains(it));
        let mut switches = Vec::from_iter(self.unsure(time_us).map(|it| it.0).chain(lacking));
        switches.sort_unstable();
        switches.dedup();
        let seen = switches.into_iter().filter_map(|it| Some((it, until_us(self, it)?)));
        seen.filter(|it| it.1 < time_us).collect()
    }
}

/// An untimed change has none.
fn timed_ranges(change: &Change) -> Vec<KeyRange> {
    match Footprint::of(&change.ops) {
        _ if change.time_us.is_none() => Vec::new(),
        Footprint::Routes(routes) => routes.iter().map(|it| KeyRange::of(it.0, it.1)).collect(),
        Footprint::Everything => vec![KeyRange::ALL],
    }
}
