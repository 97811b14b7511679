//! What a leader leaves in the log, and how the next one picks up its reviews from there.

use std::collections::BTreeMap;

use hopcheck_model::{Change, Judgement, Network, Notice, Op, Position, Seq, Step, SwitchId};
use serde::{Deserialize, Serialize};

use super::cases::{Cases, dates_of};
use super::timeline::Timeline;
use super::{Found, Gap};
use crate::coverage::{just_before, resynced_us};
use crate::stamper::Recent;
use crate::{Stamp, Timing};

/// An older one is as good as a newer one: it only costs repeated work. This is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    /// The first step that a rewind may reach. `None` if steps aren't stamped.
    pub floor: Option<Position>,
    /// Nothing remains to be done for the steps before this.
    pub resume_from: Position,
}

/// The recent past, read back from the log. It can be built on another thread.
#[derive(Debug)]
pub struct Recall {
    pub(super) timeline: Timeline,
    pub(super) cases: Cases,
    /// The changes that have an `after`, each with it.
    pub(super) afters: BTreeMap<(SwitchId, Seq), Vec<(SwitchId, Seq)>>,
    /// The last step that needs no more review, and the latest time of those.
    pub(super) reviewed: (Position, u64),
    pub(crate) recent: Recent,
    /// Each resync in the place of lost reports, with the gap that it left if its switch was a source.
    pub(crate) gaps: Vec<(Seq, Gap)>,
    /// How far each switch's own timed reports show it to have got.
    pub(crate) reported_us: BTreeMap<SwitchId, u64>,
    pub(crate) resyncs_us: Vec<(SwitchId, u64)>,
    pub(crate) history_begins_us: u64,
    resume_from: Position,
    notices: BTreeMap<Subject, Vec<Notice>>,
}

/// How a notice names its step.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Change(SwitchId, Seq),
    Edit(Position),
}

impl Recall {
    /// `seqs` is the cut just before the first step to be pushed, and `notices` are those that stand
    /// from there on.
    pub fn new(
        resume_from: Position,
        seqs: Vec<Seq>,
        notices: Vec<Notice>,
        network: &Network,
    ) -> Self {
        let mut by_step: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for notice in notices {
            let change = network.past_switch_id(&notice.switch);
            let change = change.map(|it| Subject::Change(it, notice.seq));
            if let Some(subject) = notice.edit.map(Subject::Edit).or(change) {
                by_step.entry(subject).or_default().push(notice);
            }
        }
        Self {
            timeline: Timeline::new(seqs),
            cases: Cases::default(),
            afters: BTreeMap::new(),
            reviewed: (Position(0), 0),
            recent: Recent::default(),
            gaps: Vec::new(),
            reported_us: BTreeMap::new(),
            resyncs_us: Vec::new(),
            history_begins_us: 0,
            resume_from,
            notices: by_step,
        }
    }

    /// Takes the last step that no rewind can take back: the one before the first to be pushed, or a
    /// later one with no stamp.
    pub fn begin_after(&mut self, stamp: Option<Stamp>, logged_us: u64) {
        self.history_begins_us = stamp.map_or(logged_us, |it| it.as_of_us());
    }

    /// Whatever is dated past this time was so by mistake.
    pub(super) fn take_back(&mut self, time_us: u64) {
        if self.timeline.frontier_us() > time_us {
            self.timeline.take_back(time_us);
            self.recent.take_back(time_us);
            self.reported_us.retain(|_, it| *it <= time_us);
            self.cases.take_back(time_us);
            self.reviewed.1 = self.reviewed.1.min(time_us);
        }
    }

    /// Takes the next step, with its judgement if that is stored and not safe.
    pub fn push(
        &mut self,
        position: Position,
        step: &Step,
        stamp: Option<Stamp>,
        judgement: Option<&Judgement>,
    ) {
        stamp.inspect(|it| self.take_back(it.as_of_us()));
        // A lagging stamp has no room to say whether there was a gap.
        let marks = [Timing::AfterGap, Timing::UntimedAfterGap];
        let is_marked = stamp.is_some_and(|it| it.is_lagging() || marks.contains(&it.timing));
        let resyncs = step.changes.iter().filter(|it| it.resync);
        let resyncs = Vec::from_iter(resyncs.filter(|it| is_marked || self.timeline.skips(it)));
        if let Some(stamp) = stamp.filter(|_| position >= self.resume_from) {
            self.cases.note_resyncs(position, step, stamp, &self.timeline);
        }
        self.timeline.push(position, step, stamp);
        let Some(stamp) = stamp else { return };
        for &Change { switch, seq, .. } in resyncs {
            let known_us = self.reported_us.get(&switch).copied().unwrap_or(0);
            self.gaps.push((seq, Gap { switch, known_us, until_us: stamp.at_us }));
        }
        for change in &step.changes {
            self.recent.of(change.switch).push([change.seq.0, stamp.at_us]);
            self.resyncs_us.extend(resynced_us(change, stamp).map(|it| (change.switch, it)));
            if !change.after.is_empty() {
                self.afters.insert((change.switch, change.seq), change.after.clone());
            }
            // The tables that lay under an agent's rule follow its end.
            if matches!(stamp.timing, Timing::Reported | Timing::AfterGap | Timing::Within { .. })
                && !Op::only_end_unmodelled(&change.ops)
                && let Some(time_us) = change.earliest_us()
            {
                self.reported_us.insert(change.switch, just_before(time_us).min(stamp.at_us));
            }
        }
        if position >= self.resume_from {
            self.cases.note_dates(position, dates_of(step), stamp);
            // Which switches were doubted then isn't stored.
            let unforeseen = stamp.is_late().then(|| step.footprint());
            self.cases.handle_step(
                position,
                step.changes.first().map(|it| it.switch),
                stamp,
                unforeseen,
            );
        } else {
            self.reviewed = (position, self.reviewed.1.max(stamp.at_us));
        }
        if let Some(judgement) = judgement {
            self.cases.handle_verdict(stamp, &Found::new(position, judgement.clone()));
        }
        let change = step.changes.last().map(|it| Subject::Change(it.switch, it.seq));
        let notices = self.notices.remove(&change.unwrap_or(Subject::Edit(position)));
        let notices = notices.unwrap_or_default();
        for notice in &notices {
            self.cases.alarms.raise(position, &notice.violations, notice.expected, !notice.audit);
            if !notice.expired {
                self.cases.alarms.withdraw(position, &notice.withdrawn);
            }
        }
        if position >= self.resume_from && notices.iter().any(|it| it.expired) {
            let step = self.timeline.get(position).expect("it has just been pushed");
            self.cases.audit(step, position, stamp.as_of_us());
        }
        if position < self.resume_from || notices.iter().any(|it| !it.withdrawn.is_empty()) {
            self.cases.suspicions.remove(&position);
            self.cases.unprovable.remove(&position);
        }
    }
}
