//! One replica of one shard: an engine, kept in step with the log.
//!
//! A replica is built from the tables at a position whose verdicts are all stored, and judges every
//! later step that isn't stored yet. It keeps those answers until they are. So any one replica,
//! however it came to be, can tell a new leader all that it needs to know about the shard. That
//! holds when replicas share the work too, since it can go back for the steps that it left.

mod backlog;
mod decisions;
mod heat;
mod mirror;
mod rewinds;
mod trial;

use std::collections::VecDeque;

use hopcheck_engine::Engine;
use hopcheck_ledger::Placed;
use hopcheck_model::{Judgement, Key, Op, Position, Prefix, Step, Targets};
use hopcheck_rewind::{History, Rewind};

use self::backlog::Backlog;
use self::decisions::Decisions;
pub use self::decisions::{Clock, Totals};
use self::heat::Heat;
pub use self::mirror::Lack;
use self::trial::Ahead;
use crate::leader::weight;
use crate::message::{Feed, FromReplica, Judged, Question, Response, Share, Usage};

/// A step with a prefix this short, or with more operations than this, may be slow to judge.
const WIDE_BITS: u8 = 8;
const MANY_OPS: usize = 64;
/// Into how many stretches of equal weight the leader is told to cut the shard.
const STRETCHES: usize = 16;

pub struct Replica {
    engine: Engine,
    ahead: Ahead,
    history: History,
    /// Those under way, each with the id of its question.
    rewinds: VecDeque<(u64, Rewind)>,
    /// Every step through here that touches the scope has been applied.
    through: Position,
    /// Every step through here has a stored verdict, and every later one is judged or left.
    stored: Position,
    /// The answers after `stored` that aren't plainly safe.
    exceptions: VecDeque<(Position, Judgement)>,
    backlog: Backlog,
    /// How far the leader has been told.
    told: Position,
    lack: Option<Lack>,
    /// While it mirrors more for a trial, what it mirrored before.
    lasting_mirrors: Option<Targets>,
    /// The last step for which it has seen to it that it follows the right switches.
    followed_for: Position,
    heat: Heat,
    decisions: Decisions,
    /// Since the last [`Usage`].
    effort: u64,
    /// The cuts for that, and the weight at which they were worked out.
    cuts: (Vec<Key>, u64),
}

impl Replica {
    /// `engine` holds the tables at `position`, through which all verdicts are stored. `clock`
    /// only times steps, for operators.
    pub fn new(engine: Engine, position: Position, clock: Clock) -> Self {
        Self {
            engine,
            ahead: Ahead::default(),
            history: History::default(),
            rewinds: VecDeque::new(),
            through: position,
            stored: position,
            exceptions: VecDeque::new(),
            backlog: Backlog::default(),
            told: position,
            lack: None,
            lasting_mirrors: None,
            followed_for: position,
            heat: Heat::default(),
            decisions: Decisions::new(clock),
            effort: 0,
            cuts: (Vec::new(), 0),
        }
    }

    pub fn through(&self) -> Position {
        self.through
    }

    /// What to send to a leader that isn't feeding this replica, so that it starts to.
    pub fn follow(&mut self) -> FromReplica {
        // The leader asks again, and a new one has other questions under the same ids.
        self.rewinds.clear();
        self.told = self.stored.min(self.through);
        FromReplica::Follow(self.untold())
    }

    /// Applies and judges a feed from the leader or a log node, unless that would leave a gap.
    /// Answers go to `send` as they are ready. It stops early if it comes to have a [`Lack`].
    pub fn handle_feed(&mut self, feed: &Feed, mut send: impl FnMut(FromReplica)) {
        if feed.after > self.through {
            return;
        }
        self.stored = self.stored.max(feed.stored);
        self.history.trim(feed.floor);
        while self.exceptions.pop_front_if(|(position, _)| *position <= self.stored).is_some() {}
        self.backlog.forget_through(self.stored);
        if feed.share == Share::All && self.backlog.has_left_after(feed.after) {
            self.judge_backlog(|left| feed.after < left && left <= feed.through, &mut send);
        }
        let (mut rest, mut has_untold) = (&feed.steps[..], false);
        while !rest.is_empty() {
            let (placed, later): (Placed, _) =
                postcard::take_from_bytes(rest).expect("a feed holds whole steps");
            let encoded = &rest[..rest.len() - later.len()];
            rest = later;
            if placed.position <= self.through {
                continue;
            }
            if self.stops_before(&placed) {
                // Steps can't be taken back past the point at which new tables come in.
                self.judge_backlog(|_| true, &mut send);
                let lacking = self.lack.iter().flat_map(|it| &it.switches);
                lacking.for_each(|&it| self.engine.follow(it));
                return send(FromReplica::Judged(self.untold()));
            }
            let footprint = placed.step.footprint();
            // Only changes to tables are ever taken back.
            let is_final = !placed.step.edits.is_empty() || placed.step.intents.is_some();
            let share = match feed.share {
                _ if is_final => Share::All,
                // What a judged step leaves in the history saves reviews much work.
                Share::Nothing if placed.stamp.is_some() => Share::Quick,
                share => share,
            };
            self.heat.note(&footprint);
            self.effort += 1 + u64::from(share == Share::All);
            if is_final {
                self.judge_backlog(|_| true, &mut send);
            }
            self.take_step(&placed, encoded, share, has_untold.then_some(&mut send));
            has_untold = true;
        }
        self.through = self.through.max(feed.through);
        send(FromReplica::Judged(self.untold()));
    }

    pub fn go_back(&mut self, positions: &[Position], mut send: impl FnMut(FromReplica)) {
        self.judge_backlog(|left| positions.binary_search(&left).is_ok(), &mut send);
    }

    pub fn handle_question(&mut self, id: u64, at: Position, question: &Question) -> FromReplica {
        let is_there =
            at == self.through || (at < self.through && matches!(question, Question::Review(_)));
        if question.trial().is_none() {
            self.ahead.take_back(&mut self.engine);
        }
        let response = is_there.then(|| match question {
            Question::Review(review) => {
                Response::Review(self.history.review(&mut self.engine, review))
            }
            Question::AuditIntents => Response::Audit(self.engine.audit_intents()),
            Question::Try(trial) => self.ahead.run(&mut self.engine, trial, &mut self.decisions),
            Question::Plan(script) => Response::Planned(script.run(&mut self.engine)),
            Question::Audit => Response::Audit(self.engine.audit()),
            Question::AuditBeyond(excuses) => Response::Audit(self.engine.audit_beyond(excuses)),
            Question::Sweep(_) => Response::Failed("a replica has no history to sweep".into()),
        });
        self.drop_mirrors_of_trial();
        FromReplica::Respond { id, response }
    }

    /// `load` is the share of the `seconds` since the last call for which the replica was busy.
    pub fn usage(&mut self, load: f32, seconds: f32) -> FromReplica {
        self.ahead.take_back(&mut self.engine);
        let stats = self.engine.stats();
        let (rules, classes) = (stats.routes + stats.filters, stats.classes);
        let size = weight(rules, classes);
        // Finding the cuts reads every class, so it is done only as the shard grows or shrinks.
        if size.abs_diff(self.cuts.1) > self.cuts.1 / 4 {
            self.cuts = (self.engine.split_keys(STRETCHES), size);
        }
        let spread = self.heat.spread();
        let unmodelled_switches = self.engine.unmodelled_switches() as u64;
        FromReplica::Usage(Usage {
            rules,
            classes,
            unmodelled_switches,
            cuts: self.cuts.0.clone(),
            effort: std::mem::take(&mut self.effort) as f32 / seconds,
            load,
            spread,
            decided: self.decisions.totals().by_method(),
            slowest: self.decisions.slowest(self.engine.network()),
        })
    }

    /// What has been decided since the last call.
    pub fn take_decided(&mut self) -> Totals {
        self.decisions.take_new()
    }

    /// If the step may be slow to judge, the answers so far first go to `send`.
    fn take_step(
        &mut self,
        placed: &Placed,
        encoded: &[u8],
        share: Share,
        send: Option<&mut impl FnMut(FromReplica)>,
    ) {
        let Placed { position, ref step, stamp } = *placed;
        // A history has to see the tables from before each stamped step.
        let needs_no_look = share == Share::Nothing && stamp.is_none() && self.history.is_empty();
        if needs_no_look && let Some(undo) = self.ahead.confirm(step) {
            self.backlog.push(position, encoded, &undo, position > self.stored);
            self.through = position;
            return;
        }
        self.ahead.take_back(&mut self.engine);
        let judgement = if position <= self.stored {
            match stamp {
                Some(_) => _ = self.history.judge_if_quick(&mut self.engine, position, step, stamp),
                None => self.history.apply(&mut self.engine, position, step, stamp),
            }
            None
        } else {
            let may_go_back = share != Share::All || !self.backlog.is_empty();
            let undo = may_go_back.then(|| self.engine.inverse(step));
            let is_slow = || share == Share::All && may_be_slow(step, undo.as_ref());
            if let Some(send) = send.filter(|_| is_slow()) {
                send(FromReplica::Judged(self.untold()));
            }
            let (history, engine) = (&mut self.history, &mut self.engine);
            let judge = |engine: &mut Engine| match share {
                Share::All => Some(history.judge(engine, position, step, stamp)),
                Share::Quick => history.judge_if_quick(engine, position, step, stamp),
                Share::Nothing => {
                    history.apply(engine, position, step, stamp);
                    None
                }
            };
            let judgement = self.decisions.watch(engine, (Some(position), step), judge);
            if let Some(undo) = &undo {
                self.backlog.push(position, encoded, undo, judgement.is_none());
            }
            judgement
        };
        self.exceptions.extend(judgement.filter(is_exception).map(|it| (position, it)));
        self.through = position;
    }

    fn judge_backlog(
        &mut self,
        is_wanted: impl Fn(Position) -> bool,
        send: &mut impl FnMut(FromReplica),
    ) {
        self.ahead.take_back(&mut self.engine);
        let judged = self.backlog.judge(&mut self.engine, &mut self.decisions, is_wanted);
        let Some(&(first, _)) = judged.first() else { return };
        self.exceptions.extend(judged.into_iter().filter(|(_, it)| is_exception(it)));
        self.exceptions.make_contiguous().sort_by_key(|(position, _)| *position);
        self.told = self.told.min(Position(first.0 - 1));
        send(FromReplica::Judged(self.untold()));
    }

    fn untold(&mut self) -> Judged {
        let told = std::mem::replace(&mut self.told, self.through);
        // Nothing may be claimed of steps that were only applied.
        let after = told.max(self.stored).min(self.through);
        let first = self.exceptions.partition_point(|(position, _)| *position <= after);
        let exceptions = self.exceptions.range(first..).cloned().collect();
        Judged { after, through: self.through, exceptions, left: self.backlog.left_after(after) }
    }
}

fn is_exception(judgement: &Judgement) -> bool {
    *judgement != Judgement::default()
}

/// A guess, which decides only whether earlier answers are sent before the step is judged. Many of
/// a shard's steps are other shards' groups and filters, and a message for each would swamp the leader.
fn may_be_slow(step: &Step, undo: Option<&Step>) -> bool {
    let is_wide = |prefix: Prefix| prefix.length() <= WIDE_BITS;
    // A group that comes or goes with a route is most likely that route's own.
    let has_route = step.ops().any(|(_, op)| op.route().is_some());
    let is_broad = |(_, op): (_, &Op)| match op {
        Op::SetRoute { dst, .. } | Op::DeleteRoute { dst, .. } => is_wide(*dst),
        Op::SetFilter(filter) => filter.matching.dst.is_none_or(|dst| is_wide(dst.enclosing())),
        // Only the inverse says what it matched.
        Op::DeleteFilter { .. } => undo.is_none(),
        Op::SetGroup { .. } | Op::DeleteGroup { .. } => !has_route,
        _ => true,
    };
    step.entangled
        || !step.edits.is_empty()
        || step.intents.is_some()
        || step.ops().nth(MANY_OPS).is_some()
        || step.ops().chain(undo.into_iter().flat_map(Step::ops)).any(is_broad)
}
