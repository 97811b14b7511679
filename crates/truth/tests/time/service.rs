//! The sequencer, the reviewer and some shards, joined by queues, on a simulated clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hopcheck_engine::Engine;
use hopcheck_model::{
    Change, Intent, Judgement, Key, KeyRange, Network, Notice, Op, Outcome, Position, Seq, Step,
    SwitchId,
};
use hopcheck_oracle::Oracle;
use hopcheck_order::review::{Action, Memory, Recall, Review, Reviewer, Task};
use hopcheck_order::{
    Coverage, Event, GapPage, HandedTime, OpenCase, Progress, Reached, Roster, Sequencer, Settings,
    Stamp, Status,
};
use hopcheck_rewind::History;
use hopcheck_truth::{Alarm, Installed, Tally, may_have_stood};

/// The wall clock when a trace starts.
pub const START_US: u64 = 1_800_000_000_000_000;
/// No trace here has a switch's time step back across more changes than this.
const LOOK_AHEAD: usize = 4;
const TICK_US: u64 = 1000;
const MARK_EVERY_US: u64 = 10_000;
/// After a restart, late reports may wait this long to see whether their sources catch up.
const CATCH_UP_US: u64 = 30_000_000;

#[derive(Clone, Default)]
pub struct Trace {
    pub network: Arc<Network>,
    pub base: Vec<Change>,
    pub intents: Arc<[Intent]>,
    /// Each with its true time, in true order. Times count from the start, as in a trace file.
    pub changes: Vec<(Change, u64)>,
    pub sizes: hopcheck_engine::Settings,
    /// Where the shards are cut.
    pub cuts: Vec<Key>,
    /// How far each switch's progress reports are off, if at all.
    pub skews_us: BTreeMap<SwitchId, i64>,
    /// At each of these times the leader and the shards are replaced, and start from the log.
    pub failovers_us: Vec<u64>,
    /// Each of those is a restart of every log node, so that only the log is left.
    pub restarts: bool,
    /// Rewinds go in pieces of so many steps, on snapshots that wait while more steps come.
    pub piece_steps: Option<usize>,
    /// In this time the shards judge and answer nothing.
    pub away_us: Range<u64>,
    /// A rewind that begins in this time never ends.
    pub stuck_us: Range<u64>,
    /// In this time no more verdicts are stored, as behind a step that takes long to judge.
    pub unstored_us: Range<u64>,
    /// These steps' verdicts are stored as owed, each until its time.
    pub owed_us: Vec<(Position, u64)>,
    /// These switches report no progress, and send each change as a request of its own.
    pub without_progress: Vec<SwitchId>,
    /// As in a wave, no search is taken to be cheap, and every step to have very many after it.
    pub is_busy: bool,
    /// At this time every switch signs off, and the trace goes on until its edits and outage are over.
    pub sign_off_us: Option<u64>,
    /// From this time on, the switch's progress tells of a first report that never comes.
    pub lost_us: BTreeMap<SwitchId, u64>,
    /// Untimed steps that no source reports, each with when it is placed, in that order.
    pub edits: Vec<(Step, u64)>,
    /// In these times, these switches' progress reports are lost.
    pub silences_us: Vec<(SwitchId, Range<u64>)>,
    /// The progress reports are off only between these times.
    pub skews_begin_us: u64,
    pub skews_end_us: Option<u64>,
    /// The first leader's rewind window, if the others have another.
    pub first_rewind_us: Option<u64>,
    /// A new leader takes this long to read its predecessor's steps back.
    pub recall_us: u64,
    /// From each of these times on, the nodes' clocks are so far ahead.
    pub nodes_skews_us: Vec<(u64, i64)>,
    /// The sources have set their clocks by the nodes' at the start, and say so.
    pub measures: bool,
    /// But not these.
    pub unmeasured: Vec<SwitchId>,
    /// No leader learns who measures before this time, so the roster is as earlier releases stored it.
    pub upgrade_us: u64,
    /// When each sets its clock again, by the time that it is then told, if it does.
    pub remeasures_us: BTreeMap<SwitchId, u64>,
    pub backlog: Backlog,
    /// Progress stops only at the end of an unsent change's span, since the source has yet to notice it.
    pub polls: bool,
}

/// From this time on, every progress report is so late.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    pub from_us: i64,
    pub delay_us: u64,
}

pub struct Placed {
    pub position: Position,
    pub placed_us: u64,
    pub step: Step,
    pub stamp: Option<Stamp>,
    /// Its final judgement, and when it was given.
    pub answer: Option<(Judgement, u64)>,
}

/// What outlives a leader.
#[derive(Default)]
pub struct Log {
    /// The first is at position 1. The trace's edits are moved to `edited` at the end.
    pub steps: Vec<Placed>,
    pub edited: Vec<Placed>,
    /// Each with its time.
    pub notices: Vec<(Notice, u64)>,
    memory: Memory,
    roster: Roster,
    reached: Reached,
    gaps: BTreeMap<usize, GapPage>,
    /// The other log nodes hear of it, and hold it against true time.
    time: Option<HandedTime>,
    was_level: bool,
    /// The positions of the trace's edits so far.
    edits: Vec<Position>,
    /// Taken every 100 ms.
    pub statuses: Vec<Status>,
    pub oldest_cases: Vec<Option<OpenCase>>,
    /// In the shards: on judging, on weighing alarms, and on rewinds.
    pub spent: [Duration; 3],
    pub longest_review: Duration,
    pub crowded: u64,
    /// How many steps were judged in the middle of a rewind.
    pub amid_rewinds: usize,
}

impl Log {
    pub fn find(&self, change: &Change) -> &Placed {
        let is_it = |it: &&Placed| {
            (it.step.changes[0].switch, it.step.changes[0].seq) == (change.switch, change.seq)
        };
        self.steps.iter().find(is_it).expect("every change is placed")
    }

    fn network(&self, first: &Network) -> Network {
        let mut network = first.clone();
        self.steps.iter().flat_map(|it| &it.step.edits).for_each(|it| network.apply(it).unwrap());
        network
    }

    fn cut(&self, network: &Network, count: usize) -> Vec<Seq> {
        let mut seqs = vec![Seq(0); network.switch_slots()];
        let changes = self.steps[..count].iter().flat_map(|it| &it.step.changes);
        changes.for_each(|it| seqs[it.switch.index()] = it.seq);
        seqs
    }
}

impl Placed {
    pub fn judgement(&self) -> &Judgement {
        &self.answer.as_ref().expect("every step is answered").0
    }
}

struct Service<'a> {
    trace: &'a Trace,
    /// How far the leader's clock is ahead. It began at the nodes' time.
    skew_us: i64,
    sequencer: Sequencer<()>,
    reviewer: Reviewer,
    shards: Vec<(Engine, History)>,
    /// How many steps the shards have seen.
    fed: usize,
    stored: Position,
    /// The newest goes first, as when another thread takes it.
    rewinding: Vec<Rewinding>,
    unanswered: VecDeque<Action>,
    /// With when it has been read.
    recall: Option<(Recall, u64)>,
}

struct Rewinding {
    id: u64,
    review: Review,
    shards: Vec<(Engine, History)>,
    ticks_left: u64,
}

impl<'a> Service<'a> {
    fn start(trace: &'a Trace, settings: Settings, log: &Log, now_us: u64) -> Self {
        let (seqs, position) =
            (log.cut(&trace.network, log.steps.len()), Position(log.steps.len() as u64));
        let mut sequencer = Sequencer::new(settings, seqs.clone(), position);
        let last = log.steps.last().and_then(|it| it.stamp).filter(|_| log.memory.floor.is_some());
        let skew_us = trace.nodes_skew_us(now_us);
        let wall_us = now_us.saturating_add_signed(skew_us);
        sequencer.resume(log.roster.clone(), last, wall_us);
        let mut time = log.time.filter(|_| !trace.restarts);
        time.iter_mut().for_each(|it| it.told_ahead_us -= skew_us);
        sequencer.resume_time(time, log.was_level);
        sequencer.handle_network(&log.network(&trace.network));
        let mut coverage = Coverage::default();
        coverage.insert_reached(&log.reached);
        log.gaps.values().for_each(|it| coverage.insert_gaps(it));
        sequencer.resume_coverage(coverage);
        let mut reviewer = Reviewer::new(settings, seqs, log.memory.clone());
        if trace.is_busy {
            (reviewer.cheap_steps, reviewer.most_unreviewed) = (0, 0);
        }
        let fed = log.memory.floor.map_or(0, |floor| floor.0 as usize - 1);
        let inherited = (1..).map(Position).zip(&log.steps).skip(fed);
        inherited.for_each(|(position, it)| reviewer.note_timing(position, it.stamp));
        if last.is_none() && position > Position(0) {
            sequencer.resume_unstamped(wall_us);
        }
        let recall = log.memory.floor.map(|_| {
            let notices = log.notices.iter().map(|(notice, _)| notice.clone()).collect();
            let mut recall = Recall::new(
                log.memory.resume_from,
                log.cut(&trace.network, fed),
                notices,
                &trace.network,
            );
            for (position, it) in (1..).map(Position).zip(&log.steps).skip(fed) {
                recall.push(
                    position,
                    &it.step,
                    it.stamp,
                    it.answer.as_ref().map(|answer| &answer.0),
                );
            }
            let unstamped = log.steps[fed..].iter().rfind(|it| it.stamp.is_none());
            if let Some(last) = unstamped.or(log.steps[..fed].last()) {
                recall.begin_after(last.stamp, last.placed_us);
            }
            (recall, now_us + trace.recall_us)
        });
        let shards = KeyRange::cut_at(trace.cuts.iter().copied()).into_iter().map(|range| {
            let mut engine = trace.engine(range);
            log.steps[..fed].iter().for_each(|it| engine.apply(&it.step));
            (engine, History::default())
        });
        let mut service = Self {
            trace,
            skew_us,
            recall,
            sequencer,
            reviewer,
            shards: shards.collect(),
            fed,
            stored: Position(fed as u64),
            unanswered: VecDeque::new(),
            rewinding: Vec::new(),
        };
        service.recall_by(now_us);
        service
    }

    fn wall_us(&self, now_us: u64) -> u64 {
        now_us.saturating_add_signed(self.skew_us)
    }

    fn recall_by(&mut self, now_us: u64) {
        if let Some((mut recall, _)) = self.recall.take_if(|it| it.1 <= now_us) {
            self.sequencer.handle_recall(&mut recall);
            self.reviewer.handle_recall(recall);
        }
    }

    fn advance(&mut self, log: &mut Log, now_us: u64) {
        self.recall_by(now_us);
        let wall_us = self.wall_us(now_us);
        while let Some(event) = self.sequencer.poll(wall_us) {
            if let Event::Placed { position, change, stamp, .. } = event {
                let step = Step::from(change);
                self.reviewer.handle_step(position, &step, stamp, &self.sequencer);
                log.steps.push(Placed { position, placed_us: now_us, step, stamp, answer: None });
            }
        }
        while let Some((step, at_us)) = self.trace.edits.get(log.edits.len())
            && START_US + at_us <= now_us
            && let step = &on_the_wall_clock(step)
            && let Ok((position, stamp)) = self.sequencer.place(&step.changes, wall_us)
        {
            self.reviewer.handle_step(position, step, stamp, &self.sequencer);
            let step = step.clone();
            log.steps.push(Placed { position, placed_us: now_us, step, stamp, answer: None });
            log.edits.push(position);
            self.sequencer.handle_network(&log.network(&self.trace.network));
        }
        let start = Instant::now();
        let is_away = self.trace.away_us.contains(&now_us.wrapping_sub(START_US));
        for placed in log.steps[self.fed..].iter_mut().filter(|_| !is_away) {
            self.fed += 1;
            log.amid_rewinds += usize::from(!self.rewinding.is_empty());
            let (position, mut judgement) = (Position(self.fed as u64), Judgement::default());
            for (engine, history) in
                self.shards.iter_mut().filter(|it| is_sent_to(&it.0, &placed.step))
            {
                match placed.answer {
                    Some(_) => history.apply(engine, position, &placed.step, placed.stamp),
                    None => {
                        judgement.merge(history.judge(engine, position, &placed.step, placed.stamp))
                    }
                }
            }
            match placed.stamp.filter(|_| Reviewer::must_weigh(&judgement)) {
                Some(stamp) => self.reviewer.handle_judgement(
                    position,
                    &placed.step,
                    stamp,
                    judgement,
                    &self.sequencer,
                ),
                None => _ = placed.answer.get_or_insert((judgement, now_us - START_US)),
            }
        }
        log.spent[0] += start.elapsed();
        self.go_on_rewinding();
        if !self.trace.unstored_us.contains(&now_us.wrapping_sub(START_US)) {
            self.stored = Position(self.fed as u64);
        }
        for &(position, until_us) in self.trace.owed_us.iter().filter(|it| it.0 <= self.stored) {
            match now_us < START_US + until_us {
                true => self.reviewer.handle_owed(position),
                false => self.reviewer.handle_settled(position),
            }
        }
        self.reviewer.note_outage(|| !is_away, &self.sequencer);
        let is_stuck = |review: &Review| {
            matches!(review.task, Task::Rewind { .. })
                && self.trace.stuck_us.contains(&now_us.wrapping_sub(START_US))
        };
        while let Some(action) = self
            .unanswered
            .pop_front_if(|_| !is_away)
            .or_else(|| self.reviewer.poll(&mut self.sequencer, &self.trace.network, self.stored))
        {
            match action {
                Action::Ask { review, .. } if is_stuck(&review) => {}
                Action::Ask { .. } if is_away => self.unanswered.push_back(action),
                Action::Ask { id, review, .. }
                    if self.trace.piece_steps.is_some()
                        && matches!(review.task, Task::Rewind { .. }) =>
                {
                    let shards =
                        self.shards.iter().map(|it| (it.0.snapshot(), it.1.clone())).collect();
                    self.rewinding.push(Rewinding { id, review, shards, ticks_left: 1 + id % 16 });
                }
                Action::Ask { id, review, footprint } => {
                    let start = Instant::now();
                    let shards =
                        self.shards.iter_mut().filter(|it| footprint.touches(it.0.scope()));
                    let replies = shards.flat_map(|(engine, history)| {
                        let start = Instant::now();
                        let found = history.review(engine, &review);
                        log.longest_review = log.longest_review.max(start.elapsed());
                        found
                    });
                    self.reviewer.handle_reply(id, replies);
                    log.spent[if matches!(review.task, Task::Weigh(_)) { 1 } else { 2 }] +=
                        start.elapsed();
                }
                Action::Abandon(_) => {}
                Action::Rule { position, judgement } => {
                    log.steps[position.0 as usize - 1].answer =
                        Some((judgement, now_us - START_US));
                }
                Action::Publish(notice) => log.notices.push((notice, now_us - START_US)),
                Action::Recall(last) => {
                    let last = &log.steps[last.0 as usize - 1];
                    let mut recall = Recall::new(Position(0), vec![], vec![], &self.trace.network);
                    recall.begin_after(last.stamp, last.placed_us);
                    self.sequencer.handle_recall(&mut recall);
                }
                Action::Remember(memory) => log.memory = memory,
            }
        }
        while let Some((page, switches)) = self.sequencer.poll_roster() {
            log.roster.insert_page(page, switches);
        }
        log.gaps.extend(std::iter::from_fn(|| self.sequencer.poll_gaps()));
        self.sequencer.poll_reached().inspect(|it| log.reached.clone_from(it));
        log.time.insert(self.sequencer.handed_time()).told_ahead_us += self.skew_us;
        log.was_level = self.sequencer.is_level().unwrap_or(log.was_level);
        log.crowded = log.crowded.max(self.reviewer.crowded());
        let floor = self.reviewer.history_floor().unwrap_or_default();
        self.shards.iter_mut().for_each(|(_, history)| history.trim(floor));
    }

    fn go_on_rewinding(&mut self) {
        self.rewinding.last_mut().into_iter().for_each(|it| it.ticks_left -= 1);
        let Some(Rewinding { id, review, shards, .. }) =
            self.rewinding.pop_if(|it| it.ticks_left == 0)
        else {
            return;
        };
        let steps = self.trace.piece_steps.expect("only then it waits");
        let found =
            shards.iter().flat_map(|(engine, history)| history.rewind(engine, &review, steps));
        self.reviewer.handle_reply(id, found);
    }
}

fn on_the_wall_clock(step: &Step) -> Step {
    let mut step = step.clone();
    let times = step.changes.iter_mut().filter_map(|it| it.time_us.as_mut());
    times.for_each(|it| *it += START_US as i64);
    step
}

/// Like the leader, it spares a shard the filters that can't match there, and replace none that can.
fn is_sent_to(shard: &Engine, step: &Step) -> bool {
    let is_elsewhere = |(_, op): (_, &Op)| match op {
        Op::SetFilter(filter) => {
            let bound = filter.matching.vrf.zip(filter.matching.dst);
            bound.is_some_and(|(vrf, dst)| !shard.scope().touches(vrf, dst.enclosing()))
                && !filter.concerns_every_shard()
                && op.rewrite().is_none()
        }
        op => matches!(op, Op::DeleteFilter { .. }),
    };
    let is_spared = !step.changes.is_empty()
        && !shard.has_rewrites()
        && step.ops().chain(shard.inverse(step).ops()).all(is_elsewhere);
    !is_spared && step.footprint().touches(shard.scope())
}

impl Trace {
    fn nodes_skew_us(&self, now_us: u64) -> i64 {
        let begun = self.nodes_skews_us.iter().rfind(|it| it.0 <= now_us.saturating_sub(START_US));
        begun.map_or(0, |it| it.1)
    }

    /// `told_us` has how far ahead of true time the cluster's was, when each source measured again.
    fn source_time_us(
        &self,
        switch: SwitchId,
        true_us: u64,
        told_us: &BTreeMap<SwitchId, i64>,
    ) -> u64 {
        let again =
            told_us.get(&switch).filter(|_| START_US + self.remeasures_us[&switch] <= true_us);
        let skew_us = again.copied().unwrap_or(self.nodes_skew_us(START_US));
        true_us.saturating_add_signed(if self.is_measured(switch) { skew_us } else { 0 })
    }

    fn is_measured(&self, switch: SwitchId) -> bool {
        self.measures && !self.unmeasured.contains(&switch)
    }

    fn engine(&self, range: KeyRange) -> Engine {
        let mut engine = Engine::with_settings(self.network.clone(), range.into(), self.sizes);
        self.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
        engine.finish_load();
        engine.apply(&Step { intents: Some(self.intents.clone()), ..Step::default() });
        engine
    }

    pub fn oracle(&self) -> Oracle {
        let mut oracle = Oracle::new(self.network.clone());
        self.base.iter().for_each(|line| oracle.load(line.switch, &line.ops));
        oracle.apply(&Step { intents: Some(self.intents.clone()), ..Step::default() });
        oracle
    }

    fn by_arrival(&self) -> Vec<&Change> {
        let mut changes: Vec<&Change> = self.changes.iter().map(|(change, _)| change).collect();
        changes.sort_by_key(|change| change.at_us);
        changes
    }

    /// Plays the switches as `replay` does, until 1.2 s after the last report or paused rewind.
    pub fn run(&self, settings: Settings) -> Log {
        let mut unsent: VecDeque<&Change> = self.by_arrival().into();
        let mut lanes = vec![VecDeque::new(); self.network.switch_slots()];
        unsent.iter().for_each(|&change| lanes[change.switch.index()].push_back(change));
        let mut end_us =
            START_US + unsent.back().and_then(|change| change.at_us).unwrap_or(0) + 1_200_000;
        let ends_us = self
            .silences_us
            .iter()
            .map(|it| it.1.end)
            .chain([self.away_us.end, self.unstored_us.end])
            .chain(self.owed_us.iter().map(|it| it.1));
        end_us = ends_us.fold(end_us, |end_us, it| end_us.max(START_US + it + 1_200_000));
        // The sources must get past the last untimed change.
        let fast_us = self.nodes_skews_us.iter().map(|it| it.1.unsigned_abs()).max().unwrap_or(0);
        end_us += fast_us + self.backlog.delay_us;
        if self.restarts && fast_us > 0 {
            end_us += CATCH_UP_US;
        }
        let sign_off_us = self.sign_off_us.map_or(u64::MAX - MARK_EVERY_US, |it| START_US + it);
        if self.sign_off_us.is_some() {
            end_us = end_us.max(START_US + self.away_us.end + 1_200_000);
        }
        let (mut log, mut sent, mut last_seqs) =
            (Log::default(), Vec::new(), vec![Seq(0); lanes.len()]);
        let (mut told_us, mut sent_us) = (BTreeMap::new(), Vec::new());
        let rewind_us = self.first_rewind_us.unwrap_or(settings.rewind_us);
        let mut service = Service::start(
            self,
            Settings { rewind_us, ..settings },
            &log,
            START_US - 2 * MARK_EVERY_US,
        );
        for now_us in (START_US - 2 * MARK_EVERY_US..).step_by(TICK_US as usize) {
            if !service.rewinding.is_empty() {
                end_us = end_us.max(now_us + 1_200_000);
            } else if now_us >= end_us {
                break;
            }
            let mut first_unheard = sent.len();
            if self.failovers_us.iter().any(|at_us| START_US + at_us / TICK_US * TICK_US == now_us)
            {
                (service, first_unheard) = (Service::start(self, settings, &log, now_us), 0);
            }
            let wall_us = service.wall_us(now_us);
            if self.nodes_skew_us(now_us) != self.nodes_skew_us(now_us - TICK_US) {
                service.sequencer.handle_nodes_time(self.nodes_skew_us(now_us) - service.skew_us);
            }
            for (&switch, _) in self.remeasures_us.iter().filter(|it| START_US + it.1 <= now_us) {
                let told = || service.skew_us + service.sequencer.handed_time().told_ahead_us;
                told_us.entry(switch).or_insert_with(told);
            }
            while let Some(change) =
                unsent.pop_front_if(|change| START_US + change.at_us.unwrap() <= now_us)
            {
                lanes[change.switch.index()].pop_front();
                last_seqs[change.switch.index()] = change.seq;
                sent.push(Change {
                    time_us: change.time_us.map(|it| {
                        self.source_time_us(
                            change.switch,
                            START_US.saturating_add_signed(it),
                            &told_us,
                        ) as i64
                    }),
                    ..change.clone()
                });
            }
            sent_us.resize(sent.len(), now_us);
            for (change, sent_us) in sent.iter().zip(&sent_us).skip(first_unheard) {
                let came_us = service.sequencer.came_at_us(now_us - sent_us, wall_us);
                service.sequencer.handle_waited_change(change.clone(), (), Some(came_us), wall_us);
            }
            for change in
                sent[first_unheard..].iter().filter(|it| self.without_progress.contains(&it.switch))
            {
                let end = Progress::end_of_input(change.switch, change.seq);
                service.sequencer.handle_progress(&[end], wall_us);
            }
            let trace_us = now_us.saturating_sub(START_US);
            let is_silent = |index: usize| {
                self.silences_us.iter().any(|it| it.0.index() == index && it.1.contains(&trace_us))
            };
            // A sign-off that is made in a silence comes at its end.
            let last_us = |index: usize| {
                let own = self.silences_us.iter().filter(|it| it.0.index() == index);
                let begun = own.filter(|it| START_US + it.1.start <= sign_off_us);
                begun.map(|it| START_US + it.1.end).fold(sign_off_us, u64::max)
            };
            let due = (0..lanes.len())
                .filter(|&it| !is_silent(it))
                .filter(|&it| !self.without_progress.contains(&SwitchId(it as u32)))
                .filter(|&index| {
                    (now_us / TICK_US + index as u64).is_multiple_of(MARK_EVERY_US / TICK_US)
                        && now_us < last_us(index) + MARK_EVERY_US
                });
            let mark = |index: usize| {
                let switch = SwitchId(index as u32);
                let is_skewed = (self.skews_begin_us..self.skews_end_us.unwrap_or(u64::MAX))
                    .contains(&trace_us);
                let skew_us = self.skews_us.get(&switch).filter(|_| is_skewed);
                let Backlog { from_us, delay_us } = self.backlog;
                let made_us =
                    START_US.saturating_add_signed(from_us).clamp(now_us - delay_us, now_us);
                let made_us = made_us.min(sign_off_us + MARK_EVERY_US);
                let clock_us = made_us.saturating_add_signed(skew_us.copied().unwrap_or(0));
                let noticed_us =
                    |it: &&Change| if self.polls { it.time_us } else { it.earliest_us() };
                let unsent_us = lanes[index].iter().take(LOOK_AHEAD).filter_map(noticed_us).min();
                let time_us = unsent_us.map_or(clock_us, |unsent_us| {
                    let ahead_us = self.skews_end_us.and(skew_us).copied().unwrap_or(0);
                    clock_us.min(START_US.saturating_add_signed(unsent_us - 1 + ahead_us))
                });
                let time_us = self.source_time_us(switch, time_us, &told_us);
                let has_lost_one = self.lost_us.get(&switch).is_some_and(|&it| it <= trace_us);
                Progress {
                    sign_off: now_us >= sign_off_us,
                    is_measured: self.is_measured(switch) && trace_us >= self.upgrade_us,
                    ..Progress::new(switch, time_us, last_seqs[index].max(Seq(has_lost_one.into())))
                }
            };
            service.sequencer.handle_progress(&due.map(mark).collect::<Vec<_>>(), wall_us);
            service.advance(&mut log, now_us);
            if now_us.is_multiple_of(100_000) {
                log.oldest_cases.push(service.reviewer.oldest_case(&service.sequencer));
                log.statuses.push(service.sequencer.status(&self.network));
            }
        }
        log.edited = log.steps.extract_if(.., |it| log.edits.contains(&it.position)).collect();
        assert_eq!(log.steps.len(), self.changes.len(), "a change is never placed");
        log
    }

    /// What a checker with no clock makes of the same reports.
    pub fn run_in_arrival_order(&self) -> Log {
        let (mut engine, mut log) = (self.engine(KeyRange::ALL), Log::default());
        let mut sequencer = Sequencer::without_clock([], Position(0));
        for change in self.by_arrival() {
            sequencer.handle_change(change.clone(), (), 0);
            while let Some(Event::Placed { position, change, .. }) = sequencer.poll(0) {
                let (at_us, step) = (change.at_us.unwrap(), Step::from(change));
                log.steps.push(Placed {
                    position,
                    placed_us: START_US + at_us,
                    answer: Some((engine.judge(&step), at_us)),
                    step,
                    stamp: None,
                });
            }
        }
        log
    }

    pub fn alarms<'a>(&self, log: &'a Log) -> Vec<Alarm<'a>> {
        let mut alarms = Vec::new();
        for placed in log.steps.iter().filter(|it| it.judgement().outcome() == Outcome::Unsafe) {
            let Change { switch, seq, .. } = placed.step.changes[0];
            alarms.extend(placed.judgement().violations.iter().map(|witness| Alarm {
                switch,
                seq,
                witness,
            }));
        }
        for (notice, _) in &log.notices {
            let (switch, seq) = (self.network.switch_id(&notice.switch).unwrap(), notice.seq);
            alarms.extend(notice.violations.iter().map(|witness| Alarm { switch, seq, witness }));
        }
        alarms
    }

    /// Takes from the phantoms the late findings that are real up to the clock error, and counts them.
    pub fn excuse_late_findings(&self, log: &Log, tally: &mut Tally, clock_error_us: u64) -> usize {
        let (alarms, mut count) = (self.alarms(log), 0);
        tally.phantoms.retain(|&alarm| {
            let witness = alarms[alarm].witness;
            let has_it = |it: &&Notice| it.violations.iter().any(|it| std::ptr::eq(it, witness));
            log.notices.iter().map(|it| &it.0).find(has_it).is_none_or(|notice| {
                let changes = self.changes.iter().map(|it| &it.0);
                let is_excused =
                    may_have_stood(self.oracle(), changes, (notice, witness), clock_error_us);
                count += usize::from(is_excused);
                !is_excused
            })
        });
        count
    }

    /// The longest time from the last report that a late finding may need, or from the end of an
    /// outage, until that finding.
    pub fn longest_delay_us(&self, log: &Log, clock_error_us: u64) -> u64 {
        let mut told = BTreeSet::new();
        let late = log.notices.iter().filter(|it| it.0.late && !it.0.audit);
        let delays = late.filter_map(|(notice, told_us)| {
            let id = (self.network.switch_id(&notice.switch)?, notice.seq);
            let is_news = notice.violations.iter().filter(|it| told.insert((id, it.topic())));
            (is_news.count() > 0).then_some(())?;
            // Its cut may hold a change 2e later, and it has to outlast the next 4e.
            let (_, true_us) = self.changes.iter().find(|it| (it.0.switch, it.0.seq) == id)?;
            let needed = self.changes.iter().filter(|it| it.1 <= true_us + 8 * clock_error_us);
            let failovers = self.failovers_us.iter().copied().filter(|it| it <= told_us);
            let outages = failovers.chain([self.away_us.end]);
            Some(told_us.saturating_sub(needed.filter_map(|it| it.0.at_us).chain(outages).max()?))
        });
        delays.max().unwrap_or(0)
    }

    pub fn tally(&self, log: &Log, clock_error_us: u64) -> Tally {
        let installed = self.changes.iter().map(|(change, true_us)| Installed {
            change,
            true_us: *true_us,
            kinds: None,
        });
        hopcheck_truth::check(
            self.oracle(),
            &installed.collect::<Vec<_>>(),
            &self.alarms(log),
            clock_error_us,
        )
    }
}
