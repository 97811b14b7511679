//! Gives each placed step its stamp, keeping `at_us` in step with `seq` and `after`.

use hopcheck_model::{Change, Seq, SwitchId};

use crate::delta_list::DeltaList;
use crate::sources::{Moment, Sources};
use crate::{Settings, Stamp, TimeBase, Timing};

#[derive(Debug)]
pub(crate) struct Stamper {
    settings: Settings,
    /// The latest `at_us` given out, or the time of a later step that got no stamp.
    frontier_us: u64,
    /// The time of the last step that can't be taken back.
    history_begins_us: u64,
    /// No untimed step is dated later.
    untimed_us: u64,
    /// No span goes past this time.
    spans_end_us: u64,
    recent: Recent,
    /// An earlier leader's frontier, until its recent stamps have been read back.
    unrecalled_us: u64,
}

/// What dates a timed change.
#[derive(Clone, Copy)]
pub(crate) struct Report<'a> {
    pub switch: SwitchId,
    pub seq: Seq,
    pub after: &'a [(SwitchId, Seq)],
    /// The earliest that the switch gave.
    pub time_us: i64,
    pub span_us: u32,
    pub moment: Moment,
}

impl<'a> Report<'a> {
    pub fn of(change: &'a Change, moment: Moment) -> Self {
        let Change { switch, seq, ref after, span_us, .. } = *change;
        let time_us = change.earliest_us().expect("it has a moment");
        Self { switch, seq, after, time_us, span_us, moment }
    }
}

/// For each switch, the `seq` and `at_us` of its changes in the rewind window, and of a few before.
#[derive(Debug, Default)]
pub(crate) struct Recent(Vec<DeltaList<2>>);

impl Recent {
    pub fn of(&mut self, switch: SwitchId) -> &mut DeltaList<2> {
        if self.0.len() <= switch.index() {
            self.0.resize_with(switch.index() + 1, DeltaList::default);
        }
        &mut self.0[switch.index()]
    }

    /// Forgets those past this time, which were wrong.
    pub fn take_back(&mut self, time_us: u64) {
        for stamps in self.0.iter_mut().filter(|it| it.last().is_some_and(|it| it[1] > time_us)) {
            *stamps = stamps.iter().filter(|&[_, at_us]| at_us <= time_us).collect();
        }
    }
}

impl Stamper {
    pub fn new(settings: Settings) -> Self {
        let recent = Recent::default();
        Self {
            settings,
            frontier_us: 0,
            history_begins_us: 0,
            untimed_us: 0,
            spans_end_us: 0,
            recent,
            unrecalled_us: 0,
        }
    }

    /// Carries on after the last stamp of an earlier leader.
    pub fn resume(&mut self, last: Stamp) {
        (self.frontier_us, self.unrecalled_us) = (last.as_of_us(), last.as_of_us());
        self.untimed_us = last.as_of_us();
        self.spans_end_us = last.as_of_us() + self.settings.max_wait_us;
    }

    /// An earlier leader's last step had no stamp, so it may have been as late as this.
    pub fn resume_unstamped(&mut self, now_us: u64) {
        self.unrecalled_us = now_us;
    }

    /// Takes in the stamps that earlier leaders gave, and the time of the last step before those.
    pub fn recall(&mut self, mut earlier: Recent, history_begins_us: u64) {
        self.history_begins_us = self.history_begins_us.max(history_begins_us);
        self.frontier_us = self.frontier_us.max(history_begins_us);
        earlier.take_back(self.frontier_us);
        let own = std::mem::replace(&mut self.recent, earlier);
        for (switch, stamps) in (0..).map(SwitchId).zip(own.0) {
            stamps.iter().for_each(|it| self.recent.of(switch).push(it));
        }
        self.unrecalled_us = 0;
    }

    /// Whether a change of this time may follow one with a later stamp that isn't known yet.
    pub fn awaits_recall(&self, at_us: u64) -> bool {
        at_us < self.unrecalled_us
    }

    /// The same for an untimed one. Within the clocks' error, it goes after them all instead.
    pub fn untimed_awaits_recall(&self, came_us: u64) -> bool {
        self.awaits_recall(came_us.saturating_add(self.settings.near_us()))
    }

    pub fn unrecalled_us(&self) -> Option<u64> {
        (self.unrecalled_us > 0).then_some(self.unrecalled_us)
    }

    /// If we had the time wrong, every change to come would seem late, or wait for a time far off.
    /// Nor can any earlier report be put in order with the steps so far.
    pub fn take_back(&mut self, sources: &Sources) {
        if self.frontier_us > sources.horizon_us() {
            (self.frontier_us, self.history_begins_us) =
                (sources.clock.reached_us(), sources.clock.reached_us());
            self.untimed_us = self.untimed_us.min(self.frontier_us);
            self.spans_end_us = self.spans_end_us.min(self.frontier_us);
            self.recent.take_back(self.frontier_us);
        }
    }

    pub fn frontier_us(&self) -> u64 {
        self.frontier_us
    }

    /// The `at_us` of a released change: its own time, or that of a change that it has to follow.
    pub fn at_us(&self, Report { switch, seq, after, moment, .. }: Report) -> u64 {
        if moment.time_us >= self.frontier_us {
            return moment.time_us;
        }
        moment.time_us.max(self.followed_us(after.iter().copied().chain([(switch, seq)])))
    }

    /// The latest `at_us` of these changes, and of their switches' earlier ones.
    fn followed_us(&self, changes: impl Iterator<Item = (SwitchId, Seq)>) -> u64 {
        let latest_us = changes.filter_map(|(switch, seq)| self.at_or_before(switch, seq)).max();
        latest_us.unwrap_or(0).min(self.frontier_us)
    }

    /// Whether a change of this date may yet have come after an untimed step that is dated later.
    pub fn is_lagging(&self, switch: SwitchId, at_us: u64, sources: &Sources) -> bool {
        at_us < self.untimed_us
            && sources.clock.may_be_ahead_of(
                switch.index(),
                at_us,
                sources.roster.has_signed_off(switch),
            )
    }

    /// A timed change is a step alone.
    pub fn stamp_timed(&mut self, report: Report, sources: &Sources) -> Option<Stamp> {
        self.begin_step(sources)?;
        let (at_us, clock) = (self.at_us(report), &sources.clock);
        let age_us = clock.reached_us().saturating_sub(report.time_us.max(0).unsigned_abs());
        let arrived_us = clock.present_us() + self.settings.near_us();
        let end_us = report.time_us.saturating_add(report.span_us.into()).max(0).unsigned_abs();
        let has_span = report.span_us > 0 && report.moment.timing == Timing::Reported;
        let span_us = if has_span { end_us.min(arrived_us).saturating_sub(at_us) } else { 0 };
        let is_lagging = || self.is_lagging(report.switch, at_us, sources);
        let mut base = clock.doubted_base(report.switch.index(), at_us);
        // Reports on one doubted time are put in order by their dates alone.
        if span_us > 0 && (base.is_some() || is_lagging()) {
            base = Some(TimeBase::Unknown);
        }
        let timing = match base {
            _ if at_us < self.history_begins_us => Timing::BeforeHistory,
            Some(base) => {
                // Whatever is dated before its arrival is then late, so a rewind will see the two.
                self.frontier_us = self.frontier_us.max(arrived_us);
                Timing::Doubted(base)
            }
            None if is_lagging() => Timing::Lagging,
            None if span_us > 0 => Timing::Within { span_us: span_us as u32 },
            None => report.moment.timing,
        };
        // A rewind looks back for spans only by the longest wait. A longer one is found by the log's time.
        let is_long = span_us > self.settings.max_wait_us || timing == Timing::BeforeHistory;
        self.frontier_us = self.frontier_us.max(at_us + if is_long { span_us } else { 0 });
        self.spans_end_us = self.spans_end_us.max(at_us + span_us);
        let behind_us = self.frontier_us - at_us;
        self.remember(report.switch, report.seq, at_us);
        Some(Stamp { at_us, behind_us, timing, unchecked: age_us > self.settings.rewind_us })
    }

    /// An untimed step goes at `time_us`, or after the steps so far.
    pub fn stamp_untimed(
        &mut self,
        changes: impl IntoIterator<Item = (SwitchId, Seq)>,
        time_us: u64,
        sources: &Sources,
    ) -> Option<Stamp> {
        self.begin_step(sources)?;
        let at_us = self.frontier_us.max(time_us);
        (self.untimed_us, self.frontier_us) = (at_us, at_us);
        changes.into_iter().for_each(|(switch, seq)| self.remember(switch, seq, at_us));
        Some(Stamp { at_us, behind_us: 0, timing: Timing::Untimed, unchecked: false })
    }

    /// One that has waited since `came_us` keeps that date, so it is late if others have passed it.
    pub fn stamp_waited(
        &mut self,
        changes: &[Change],
        (came_us, now_us): (u64, u64),
        sources: &Sources,
    ) -> Option<Stamp> {
        self.begin_step(sources)?;
        let came_us =
            came_us.max(self.unrecalled_us.min(came_us.saturating_add(self.settings.near_us())));
        let own = changes.iter().map(|it| (it.switch, it.seq));
        // A report may have come after it, though its span begins earlier.
        let passed_us = self.frontier_us.max(self.spans_end_us.min(now_us));
        if !(self.history_begins_us..passed_us).contains(&came_us) {
            return self.stamp_untimed(own, came_us.min(now_us), sources);
        }
        let named = changes.iter().flat_map(|it| it.after.iter().copied());
        let at_us = came_us.max(self.followed_us(own.clone().chain(named)));
        own.for_each(|(switch, seq)| self.remember(switch, seq, at_us));
        self.untimed_us = self.untimed_us.max(at_us);
        self.frontier_us = self.frontier_us.max(at_us);
        let behind_us = self.frontier_us - at_us;
        let timing = match behind_us {
            0 if at_us >= passed_us => Timing::Untimed,
            _ if now_us.max(self.frontier_us) - at_us > self.settings.rewind_us => {
                Timing::BeforeHistory
            }
            _ => Timing::Held,
        };
        Some(Stamp { at_us, behind_us, timing, unchecked: false })
    }

    /// `None` if the step gets no stamp.
    fn begin_step(&mut self, sources: &Sources) -> Option<()> {
        if !sources.is_active() {
            let now_us = sources.clock.reached_us();
            self.recent.0.clear();
            (self.frontier_us, self.history_begins_us, self.unrecalled_us) = (now_us, now_us, 0);
            return None;
        }
        self.take_back(sources);
        Some(())
    }

    /// The `at_us` of the switch's last change up to this `seq`, if that is recent.
    pub fn at_or_before(&self, switch: SwitchId, seq: Seq) -> Option<u64> {
        let recent = self.recent.0.get(switch.index())?;
        let is_early = |&[placed, _]: &[u64; 2]| placed <= seq.0;
        let [_, at_us] =
            recent.last().filter(is_early).or_else(|| recent.split(is_early).before)?;
        Some(at_us)
    }

    fn remember(&mut self, switch: SwitchId, seq: Seq, at_us: u64) {
        let recent = self.recent.of(switch);
        if recent.is_block_full() {
            recent.trim(|&[_, old_us]| old_us + self.settings.rewind_us < at_us);
        }
        recent.push([seq.0, at_us]);
    }
}
