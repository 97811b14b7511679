//! Decides what to ask the shards about the past, and what to tell `watch` of their replies.

use std::collections::{BTreeSet, VecDeque};

use hopcheck_model::{
    Footprint, Judgement, Network, Notice, Outcome, Position, Seq, Step, SwitchId,
};

use super::cases::{Cases, Content, Draft, Suspicion};
use super::timeline::Timeline;
use super::weighing::Weighing;
use super::{Found, Memory, Recall, Review, Task};
use crate::{Sequencer, Settings, Stamp};

/// Rewinds start no more often than this, so that each serves many late reports.
const REWIND_EVERY_US: u64 = 200_000;
/// Audits get one part in this many of the time.
const AUDIT_SHARE: u64 = 20;
/// A late finding spells out a whole cut, so a flood of them is spread out.
const NOTICE_EVERY_US: u64 = 1000;
const REMEMBER_EVERY_US: u64 = 500_000;
/// The past is kept this much longer than the rewind window, by when a silent switch is no source.
const MARGIN_US: u64 = 1_000_000;
const TICK_US: u64 = 1000;

/// What the leader is to do. It puts those that go in the log there in this order.
#[derive(Debug)]
pub enum Action {
    /// Have each shard that `footprint` touches answer, and pass all their replies to
    /// [`Reviewer::handle_reply`]. A weighing is brief and holds up a verdict. The other tasks may
    /// be long, and one replica can hide them from the other's clients.
    Ask { id: u64, review: Review, footprint: Footprint },
    /// The final judgement of a step, to be logged before it is answered. Its hops lack their `seq`.
    Rule { position: Position, judgement: Judgement },
    /// To be logged after the step at its position.
    Publish(Notice),
    /// To be logged for the next leader.
    Remember(Memory),
}

/// A rewind or an audit. There is one at a time.
#[derive(Debug)]
struct Pass {
    id: u64,
    review: Review,
    /// The first position and the earliest time that it is about.
    needs: (Position, u64),
    began_us: u64,
    reply: Option<Vec<Found>>,
}

/// See the module's description. Tell it of every step as it is placed.
#[derive(Debug)]
pub struct Reviewer {
    settings: Settings,
    timeline: Timeline,
    /// False until the steps of earlier leaders are in `timeline` and `cases`.
    recalled: bool,
    cases: Cases,
    weighing: Weighing,
    pass: Option<Pass>,
    /// The last step that the last rewind knew of, and the latest time that any was about.
    reviewed: (Position, u64),
    /// The cut for the next audit, and the steady time by which to ask even if it isn't settled.
    audit_cut: Option<(Position, u64, u64)>,
    drafts: VecDeque<Draft>,
    actions: VecDeque<Action>,
    questions: u64,
    crowded: u64,
    /// On the steady clock, when each may next be done.
    next_rewind_us: u64,
    next_audit_us: u64,
    next_notice_us: u64,
    next_memory_us: u64,
    memory: Memory,
    sources_generation: u64,
    /// The floor in the memory before this one, which is surely in the log.
    history_floor: Option<Position>,
}

impl Reviewer {
    /// Starts at the cut `seqs`. If the last leader's `memory` has a floor, the steps from there on
    /// must be given to [`Reviewer::handle_recall`]. Only rewinds wait for that.
    pub fn new(settings: Settings, seqs: Vec<Seq>, memory: Memory) -> Self {
        Self {
            settings,
            timeline: Timeline::new(seqs),
            recalled: memory.floor.is_none(),
            cases: Cases::default(),
            weighing: Weighing::default(),
            pass: None,
            reviewed: (Position(0), 0),
            audit_cut: None,
            drafts: VecDeque::new(),
            actions: VecDeque::new(),
            questions: 0,
            crowded: 0,
            next_rewind_us: 0,
            next_audit_us: 0,
            next_notice_us: 0,
            next_memory_us: 0,
            history_floor: memory.floor,
            memory,
            sources_generation: 0,
        }
    }

    pub fn handle_recall(&mut self, recall: Recall) {
        self.timeline.prepend(recall.timeline);
        self.cases.absorb(recall.cases);
        self.reviewed = recall.reviewed;
        self.recalled = true;
    }

    pub fn handle_step(&mut self, position: Position, step: &Step, stamp: Option<Stamp>) {
        self.timeline.push(position, step, stamp);
        if let Some(stamp) = stamp {
            self.cases.handle_step(
                position,
                step.changes.first().map(|change| change.switch),
                stamp,
            );
        }
    }

    /// Whether a stamped step's judgement has to be weighed before it is final.
    pub fn must_weigh(judgement: &Judgement) -> bool {
        judgement.outcome() == Outcome::Unsafe
    }

    /// Takes the shards' joined judgement of such a step. An [`Action::Rule`] follows.
    pub fn handle_judgement<T>(
        &mut self,
        position: Position,
        step: &Step,
        stamp: Stamp,
        judgement: Judgement,
        sequencer: &Sequencer<T>,
    ) {
        self.weighing.insert(position, step, stamp, judgement, self.deadline_us(sequencer));
    }

    pub fn handle_reply(&mut self, id: u64, replies: impl IntoIterator<Item = Found>) {
        let mut found = Found::merge(replies);
        if let Some(rulings) = self.weighing.rule(id, &mut found) {
            for (stamp, Found { position, judgement, .. }) in rulings {
                self.cases.handle_verdict(position, stamp, &judgement);
                self.actions.push_back(Action::Rule { position, judgement });
            }
        } else if let Some(pass) = self.pass.as_mut().filter(|pass| pass.id == id) {
            pass.reply = Some(found);
        }
    }

    /// The next thing to do. Poll the sequencer until `None` first. Every step up to `judged` is
    /// final or has been given to [`Reviewer::handle_judgement`].
    pub fn poll<T>(
        &mut self,
        sequencer: &Sequencer<T>,
        network: &Network,
        judged: Position,
    ) -> Option<Action> {
        if self.actions.is_empty() && !self.is_idle(sequencer) {
            self.ask_to_weigh(sequencer, network);
            if self.recalled {
                // A step's verdict must be known before anything more is said about it.
                let unruled =
                    self.weighing.first().map_or(judged.next(), |first| first.min(judged.next()));
                self.finish_pass(sequencer, unruled);
                self.begin_pass(sequencer);
                self.publish(sequencer, network);
                self.remember(sequencer, unruled);
            }
        }
        self.actions.pop_front()
    }

    /// When to poll again, if that is sooner than the sequencer asks for.
    pub fn next_wake_us(&self, now_us: u64) -> Option<u64> {
        (self.weighing.is_waiting() || !self.drafts.is_empty()).then_some(now_us + TICK_US)
    }

    /// The first step that shards must be able to take back. A new replica starts before it.
    pub fn history_floor(&self) -> Option<Position> {
        self.history_floor
    }

    /// How many late reports, and how many suspected steps, have yet to be settled.
    pub fn backlog(&self) -> (usize, usize) {
        let in_pass = match self.pass.as_ref().map(|pass| &pass.review.task) {
            Some(Task::Rewind { late: steps, .. } | Task::Audit { touched: steps, .. }) => {
                steps.len()
            }
            _ => 0,
        };
        (
            self.cases.late.len() + self.cases.unchecked.len() + in_pass,
            self.cases.suspicions.len() + self.drafts.len(),
        )
    }

    /// How often, under this leader, a step had too many close ones to try it in every order.
    pub fn crowded(&self) -> u64 {
        self.crowded
    }

    fn is_idle<T>(&self, sequencer: &Sequencer<T>) -> bool {
        !sequencer.is_stamping() && self.memory.floor.is_none() && self.weighing.first().is_none()
    }

    fn deadline_us<T>(&self, sequencer: &Sequencer<T>) -> u64 {
        sequencer.steady_us() + self.settings.patience_us() + self.settings.near_us()
    }

    /// `latest_us` is the latest time in question.
    fn review<T>(&self, sequencer: &Sequencer<T>, task: Task, latest_us: u64) -> Review {
        let (near_us, blur_us) = (self.settings.near_us(), self.settings.max_wait_us);
        let unsure = sequencer.unsure(latest_us + near_us).collect();
        Review { through: sequencer.position(), unsure, near_us, blur_us, told: Vec::new(), task }
    }

    fn ask(&mut self, review: Review, footprint: Footprint) -> u64 {
        self.questions += 1;
        self.actions.push_back(Action::Ask { id: self.questions, review, footprint });
        self.questions
    }

    fn ask_to_weigh<T>(&mut self, sequencer: &Sequencer<T>, network: &Network) {
        if let Some(batch) =
            self.weighing.take_ready(self.questions + 1, sequencer, &self.settings, network)
        {
            self.ask(
                self.review(sequencer, Task::Weigh(batch.steps), batch.latest_us),
                batch.footprint,
            );
        }
    }

    fn begin_pass<T>(&mut self, sequencer: &Sequencer<T>) {
        let began_us = sequencer.steady_us();
        if self.pass.is_some() || began_us < self.next_rewind_us {
            return;
        }
        let plan = self.plan_audit(sequencer).or_else(|| self.plan_rewind(sequencer));
        self.next_rewind_us =
            began_us + if plan.is_some() { REWIND_EVERY_US } else { REWIND_EVERY_US / 10 };
        if let Some((task, needs, latest_us)) = plan {
            let mut review = self.review(sequencer, task, latest_us);
            let since_us = needs.1.saturating_sub(review.look_ahead_us());
            review.told = self.cases.told_since(self.timeline.first_at(since_us));
            let id = self.ask(review.clone(), Footprint::Everything);
            self.pass = Some(Pass { id, review, needs, began_us, reply: None });
        }
    }

    /// The task, what it needs, and the latest time in question.
    fn plan_rewind<T>(&mut self, sequencer: &Sequencer<T>) -> Option<(Task, (Position, u64), u64)> {
        let (near_us, ahead_us) = (self.settings.near_us(), self.settings.look_ahead_us());
        // Sources that have all gone quiet never settle a time. They are then stale for it.
        let overdue_us =
            sequencer.now_us().saturating_sub(2 * self.settings.patience_us() + ahead_us);
        let is_past =
            |time_us: u64| sequencer.is_settled(time_us + ahead_us) || time_us < overdue_us;
        self.cases.note_stragglers(self.reviewed.0, self.reviewed.1 + ahead_us);
        let late: Vec<_> =
            self.cases.late.extract_if(.., |_, stamp| is_past(stamp.as_of_us())).collect();
        let mut spans: Vec<_> = late
            .iter()
            .map(|&(position, stamp)| (position, stamp.at_us, stamp.as_of_us()))
            .collect();
        let mut again = Vec::new();
        for (&position, suspicion) in &mut self.cases.suspicions {
            let at_us = suspicion.at_us;
            let is_known = |&switch: &SwitchId| {
                sequencer.known_until_us(switch).is_none_or(|known| known >= at_us + 2 * near_us)
            };
            let has_news = suspicion.awaited.is_empty() || suspicion.awaited.iter().any(is_known);
            if is_past(at_us) && (has_news || has_expired(&self.settings, at_us, sequencer)) {
                suspicion.awaited.clear();
                again.push(position);
                spans.push((suspicion.origin, at_us, at_us));
            }
        }
        let mut fresh = Position(0)..Position(0);
        // A time that the leader had wrong may never come.
        let is_due = |at_us| is_past(at_us) || at_us > sequencer.now_us() + self.settings.rewind_us;
        while let Some((position, stamp)) = self.cases.fresh.pop_front_if(|it| is_due(it.1.at_us)) {
            fresh = if fresh.is_empty() { position } else { fresh.start }..position.next();
            spans.push((position, stamp.at_us, stamp.at_us));
        }
        let (first, earliest_us, latest_us) =
            spans.into_iter().reduce(|a, b| (a.0.min(b.0), a.1.min(b.1), a.2.max(b.2)))?;
        self.reviewed =
            (sequencer.position(), self.reviewed.1.max(latest_us).min(sequencer.now_us()));
        let late = late.into_iter().map(|(position, _)| position).collect();
        Some((Task::Rewind { late, again, fresh }, (first, earliest_us), latest_us + near_us))
    }

    fn plan_audit<T>(&mut self, sequencer: &Sequencer<T>) -> Option<(Task, (Position, u64), u64)> {
        let (near_us, rewind_us) = (self.settings.near_us(), self.settings.rewind_us);
        // Until its switch has caught up, a stale switch would bear on whatever the audit found.
        let is_due = |&(switch, stamp): &(SwitchId, Stamp)| {
            sequencer.stale().all(|(stale, _)| stale != switch)
                || stamp.as_of_us() + rewind_us < sequencer.now_us()
        };
        let Some((at, as_of_us, deadline_us)) = self.audit_cut else {
            let mut ends = self
                .cases
                .unchecked
                .values()
                .take(1)
                .chain(self.cases.unchecked.values().next_back());
            if sequencer.steady_us() >= self.next_audit_us && ends.any(is_due) {
                self.audit_cut = Some((
                    sequencer.position(),
                    self.timeline.frontier_us(),
                    self.deadline_us(sequencer),
                ));
            }
            return None;
        };
        if !sequencer.is_settled(as_of_us + near_us) && sequencer.steady_us() < deadline_us {
            return None;
        }
        self.audit_cut = None;
        let stale: BTreeSet<_> = sequencer.stale().map(|(switch, _)| switch).collect();
        let is_due = |_: &Position, &mut (switch, stamp): &mut (SwitchId, Stamp)| {
            !stale.contains(&switch) || stamp.as_of_us() + rewind_us < sequencer.now_us()
        };
        let touched: Vec<_> =
            self.cases.unchecked.extract_if(..=at, is_due).map(|(position, _)| position).collect();
        let first = *touched.first()?;
        Some((Task::Audit { touched, at, as_of_us }, (first, as_of_us), as_of_us))
    }

    fn finish_pass<T>(&mut self, sequencer: &Sequencer<T>, unruled: Position) {
        let Some(Pass { review, needs: (origin, _), began_us, reply: Some(found), .. }) =
            self.pass.take_if(|pass| pass.reply.is_some() && pass.review.through < unruled)
        else {
            return;
        };
        let Review { through, unsure, task, .. } = review;
        match task {
            Task::Rewind { again, .. } => {
                for found in &found {
                    self.crowded += u64::from(found.is_crowded);
                    let Some(step) = self.timeline.get(found.position) else { continue };
                    let last = found.swap.as_ref().map_or(found.position, |swap| swap.last);
                    let Some(last) = self.timeline.get(last) else { continue };
                    let cut = (through, (last.at_us, last.position));
                    let without = found.swap.iter().flat_map(|swap| swap.without.clone()).collect();
                    let late = self.cases.handle_found(found, || {
                        let until_us = step.at_us + 2 * self.settings.near_us();
                        let awaited =
                            unsure.iter().filter(|it| it.1 < until_us).map(|it| it.0).collect();
                        Suspicion { at_us: step.at_us, awaited, shown: BTreeSet::new(), origin }
                    });
                    self.drafts.extend(late.map(|content| Draft {
                        position: step.position,
                        cut,
                        without,
                        origin,
                        content,
                    }));
                }
                for position in again {
                    let suspicion = &self.cases.suspicions[&position];
                    let is_open = !suspicion.awaited.is_empty();
                    if !is_open || has_expired(&self.settings, suspicion.at_us, sequencer) {
                        let (cut, withdrawal) =
                            ((through, (u64::MAX, position)), self.cases.close(position, is_open));
                        self.drafts.extend(withdrawal.map(|content| Draft {
                            position,
                            cut,
                            without: Vec::new(),
                            origin,
                            content,
                        }));
                    }
                }
            }
            Task::Audit { at, .. } => {
                self.next_audit_us = began_us + (sequencer.steady_us() - began_us) * AUDIT_SHARE;
                for Found { position, judgement, .. } in found {
                    let violations = self.cases.report(position, &judgement.violations);
                    if !violations.is_empty() {
                        let content = Content::Late { violations, expected: false, audit: true };
                        self.drafts.push_back(Draft {
                            position,
                            cut: (at, (u64::MAX, at)),
                            without: Vec::new(),
                            origin,
                            content,
                        });
                    }
                }
            }
            Task::Weigh(_) => unreachable!("a weighing is no pass"),
        }
    }

    fn publish<T>(&mut self, sequencer: &Sequencer<T>, network: &Network) {
        if sequencer.steady_us() < self.next_notice_us {
            return;
        }
        let Some(Draft { position, cut: (through, last), without, content, .. }) =
            self.drafts.pop_front()
        else {
            return;
        };
        self.next_notice_us = sequencer.steady_us() + NOTICE_EVERY_US;
        let mut notice = Notice { position: sequencer.position(), ..Notice::default() };
        if let Some((switch, seq)) = self.timeline.get(position).and_then(|step| step.change) {
            (notice.switch, notice.seq) = (network.switch_name(switch).clone(), seq);
        }
        match content {
            Content::Withdrawn { kinds, expired } => {
                (notice.withdrawn, notice.expired) = (kinds, expired)
            }
            Content::Late { mut violations, expected, audit } => {
                let mut seqs = self.timeline.cut(through, last);
                for step in without.iter().filter_map(|&it| self.timeline.get(it)) {
                    if let Some((switch, _)) = step.change {
                        seqs[switch.index()] = seqs[switch.index()].min(step.previous);
                    }
                }
                // A step that was moved later has passed those of its switch on other headers.
                let own = self.timeline.get(position).and_then(|step| step.change);
                if let Some((switch, seq)) = own.filter(|_| !audit) {
                    seqs[switch.index()] = seq;
                }
                let cut = (0..).map(SwitchId).zip(seqs).filter(|&(_, seq)| seq > Seq(0));
                notice.seqs =
                    cut.map(|(switch, seq)| (network.switch_name(switch).clone(), seq)).collect();
                for witness in &mut violations {
                    witness
                        .fill_seqs(|switch| notice.seqs.get(switch).copied().unwrap_or_default());
                }
                notice = Notice { late: true, violations, expected, audit, ..notice };
            }
        }
        self.actions.push_back(Action::Publish(notice));
    }

    fn remember<T>(&mut self, sequencer: &Sequencer<T>, unruled: Position) {
        let has_news = self.sources_generation != sequencer.sources_generation()
            || self.memory.floor.is_none();
        if !has_news && sequencer.steady_us() < self.next_memory_us {
            return;
        }
        self.sources_generation = sequencer.sources_generation();
        self.next_memory_us = sequencer.steady_us() + REMEMBER_EVERY_US;
        let drafts =
            self.drafts.iter().map(|draft| (draft.origin.min(draft.position), draft.cut.1.0));
        let needs =
            self.cases.needs().chain(drafts).chain(self.pass.as_ref().map(|pass| pass.needs));
        let (resume_from, earliest_us) =
            needs.fold((unruled, u64::MAX), |a, b| (a.0.min(b.0), a.1.min(b.1)));
        let window_us = sequencer.now_us().saturating_sub(self.settings.rewind_us + MARGIN_US);
        let Settings { max_wait_us, .. } = self.settings;
        let look_back_us = self.settings.look_ahead_us() + self.settings.near_us() + max_wait_us;
        self.timeline.trim(earliest_us.min(window_us).saturating_sub(look_back_us), resume_from);
        let floor =
            self.timeline.first_position().unwrap_or(sequencer.position().next()).min(resume_from);
        self.cases.reported = self.cases.reported.split_off(&floor);
        let is_over =
            !sequencer.is_stamping() && self.backlog() == (0, 0) && self.weighing.first().is_none();
        let memory = Memory {
            sources: sequencer.sources(),
            floor: (!is_over).then_some(floor),
            resume_from,
        };
        self.history_floor = self.memory.floor.or(memory.floor).filter(|_| !is_over);
        if memory != self.memory {
            self.memory = memory.clone();
            self.actions.push_back(Action::Remember(memory));
        }
    }
}

/// Whether the reports that could still change what happened at this time would come too late.
fn has_expired<T>(settings: &Settings, at_us: u64, sequencer: &Sequencer<T>) -> bool {
    at_us + settings.rewind_us + MARGIN_US < sequencer.now_us()
}
