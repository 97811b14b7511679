//! The trail: a fork that replays the log behind its replica, and begins the steps of the backlog in turn.
//!
//! Its steps come from a log node, so a backlog of any length costs one copy of the tables at most. If the
//! replica has no fork from early enough, the tables come from a log node too. All of its work is done in the
//! pool, a little at a time.

use std::iter::Peekable;
use std::sync::Arc;

use hopcheck_engine::{Ask, Begun, Engine, Settings, contain};
use hopcheck_ledger::{Placed, Setup};
use hopcheck_model::{Intent, Position};
use hopcheck_pool::Class;

use super::host::{Host, Job, Mailbox};
use super::{Builder, Replica};
use crate::message::{Assignment, Feed, Need, Supply};

/// So many steps are replayed in one turn of the pool.
const STRIDE: usize = 256;

/// What a shell is to ask a log node for, in place of whatever it was fetching for the trail.
pub struct TrailNeed {
    pub need: Need,
    /// The last node had nothing of use. Pause, and ask another.
    pub is_retry: bool,
}

pub struct Trail {
    host: Host,
    /// It can begin the steps after this.
    after: Position,
    /// `None` while the pool has it.
    runner: Option<Box<Runner>>,
    job: Option<Job>,
    /// `None` after a panic, or if the runner is too far behind.
    mailbox: Arc<Mailbox<Option<Ran>>>,
    /// What has come for the runner. `None` inside is the end of the link.
    supply: Option<Option<Supply>>,
}

/// A step of the backlog, and what the trail has made of it unless it doesn't touch the shard.
pub type Replayed = (Position, Option<(Placed, Begun)>);

struct Ran {
    runner: Box<Runner>,
    replayed: Vec<Replayed>,
}

struct Runner {
    host: Host,
    tables: Tables,
    next: Next,
    /// Whether anything has come of the last need.
    was_supplied: bool,
}

enum Tables {
    None(Settings),
    Building(Settings, Box<Builder>, Arc<[Intent]>),
    Whole(Box<Replica>),
}

enum Next {
    /// `None` is for the tables if it has none, and otherwise for the next steps.
    Ask(Option<Need>),
    Supply,
    Replay(Feed, Peekable<std::vec::IntoIter<Placed>>),
}

impl Trail {
    pub fn from_fork(host: Host, fork: Replica) -> Self {
        Self::new(host, fork.through, Tables::Whole(fork.into()))
    }

    /// One whose tables have yet to be fetched, as they were at this position or a later one.
    pub fn from_log(host: Host, after: Position, settings: Settings) -> Self {
        Self::new(host, after, Tables::None(settings))
    }

    fn new(host: Host, after: Position, tables: Tables) -> Self {
        let runner =
            Runner { host: host.clone(), tables, next: Next::Ask(None), was_supplied: true };
        let (runner, mailbox) = (Some(runner.into()), Mailbox::new(&host));
        Self { host, after, runner, job: None, mailbox, supply: None }
    }

    pub fn after(&self) -> Position {
        self.after
    }

    pub fn is_at_work(&self) -> bool {
        self.runner.is_none()
    }

    pub fn awaits_supply(&self) -> bool {
        let awaits = |it: &Runner| matches!(it.next, Next::Supply);
        self.supply.is_none() && self.runner.as_deref().is_some_and(awaits)
    }

    pub fn handle_supply(&mut self, supply: Option<Supply>) {
        self.supply = Some(supply);
    }

    /// Whether the steps that it has begun leave memory for another.
    pub fn has_room(&self) -> bool {
        let tables = self.runner.as_ref().map(|it| &it.tables);
        !matches!(tables, Some(Tables::Whole(fork)) if !fork.engine.has_room_for_snapshots())
    }

    /// The steps that it has come to since the last call. `None` if it is of no more use.
    pub fn poll(&mut self) -> Option<Vec<Replayed>> {
        let Some(ran) = self.mailbox.take().pop() else { return Some(Vec::new()) };
        let Ran { runner, replayed } = ran?;
        if let Tables::Whole(fork) = &runner.tables {
            self.after = fork.through;
        }
        (self.runner, self.job) = (Some(runner), None);
        Some(replayed)
    }

    /// Goes on towards the `wanted` steps, which are in order and after [`Self::after`]. It stops once it has
    /// left `room` of them open.
    pub fn advance(
        &mut self,
        assignment: Assignment,
        wanted: impl Iterator<Item = Position>,
        room: usize,
    ) -> Option<TrailNeed> {
        let mut wanted = wanted.peekable();
        let (runner, before) = (self.runner.as_mut()?, Position(wanted.peek()?.0 - 1));
        match &mut runner.next {
            Next::Ask(need) => {
                let need = need.take().unwrap_or_else(|| match &runner.tables {
                    Tables::Whole(fork) => fork.need_of_steps(assignment),
                    _ => {
                        self.after = before;
                        Need::TablesAt(assignment, before)
                    }
                });
                runner.next = Next::Supply;
                return Some(TrailNeed {
                    need,
                    is_retry: !std::mem::take(&mut runner.was_supplied),
                });
            }
            Next::Supply => _ = self.supply.as_ref()?,
            Next::Replay(..) => {}
        }
        let (mut runner, supply) = (self.runner.take()?, self.supply.take());
        let (mailbox, wanted) = (self.mailbox.clone(), Vec::from_iter(wanted));
        let run = move || {
            supply.map_or(Some(()), |it| runner.handle_supply(assignment, it))?;
            let replayed = runner.replay(assignment, &wanted, room);
            Some(Ran { runner, replayed })
        };
        let work = move || mailbox.post(contain(run).flatten());
        self.job = Some(Job(self.host.pool.spawn(Class::Slow, work)));
        None
    }

    /// Its pages may take a while to free.
    pub fn drop_in_the_pool(mut self) {
        if let Some(runner) = self.runner.take() {
            self.host.pool.spawn(Class::Slow, move || drop(runner));
        }
    }
}

impl Runner {
    /// `None` if the steps that it lacks are no longer retained.
    fn handle_supply(&mut self, assignment: Assignment, supply: Option<Supply>) -> Option<()> {
        match (&mut self.tables, supply) {
            (_, Some(Supply::Wait)) => {}
            (&mut Tables::None(settings), Some(Supply::Start(at, setup))) => {
                let Setup { network, intents, .. } = setup;
                let engine = Engine::with_settings(network, assignment.range.into(), settings);
                self.tables = Tables::Building(settings, Builder::new(engine, at).into(), intents);
            }
            (Tables::Building(_, builder, _), Some(Supply::Rules(rules))) => {
                builder.handle_rules(&rules)
            }
            (&mut Tables::Building(settings, ref mut builder, _), Some(Supply::Done)) => {
                let need = builder.next_need(assignment);
                if need.is_none()
                    && let Tables::Building(_, builder, intents) =
                        std::mem::replace(&mut self.tables, Tables::None(settings))
                {
                    self.tables = Tables::Whole(builder.finish(intents, self.host.clone()).into());
                }
                (self.next, self.was_supplied) = (Next::Ask(need), true);
            }
            (&mut (Tables::None(settings) | Tables::Building(settings, ..)), _) => {
                (self.tables, self.next) = (Tables::None(settings), Next::Ask(None));
            }
            (Tables::Whole(_), Some(Supply::Gone)) => return None,
            (Tables::Whole(fork), Some(supply)) if fork.is_lacking() => {
                self.was_supplied |= match &supply {
                    Supply::Feed(feed) => feed.through > feed.after,
                    supply => matches!(supply, Supply::Rules(_)),
                };
                if !fork.handle_supply(supply) {
                    self.next = Next::Ask(fork.need(assignment));
                }
            }
            (Tables::Whole(fork), Some(Supply::Feed(feed))) if feed.after <= fork.through => {
                self.was_supplied |= feed.through > fork.through;
                let steps = Vec::from_iter(feed.placed().filter(|it| it.position > fork.through));
                self.next = Next::Replay(feed, steps.into_iter().peekable());
            }
            (Tables::Whole(fork), _) => self.next = Next::Ask(fork.need(assignment)),
        }
        Some(())
    }

    /// It never passes the last that is wanted, since the next may come right after that.
    fn replay(
        &mut self,
        assignment: Assignment,
        wanted: &[Position],
        room: usize,
    ) -> Vec<Replayed> {
        let (Tables::Whole(fork), Next::Replay(feed, steps)) = (&mut self.tables, &mut self.next)
        else {
            return Vec::new();
        };
        // It holds up no fresh step, and its searches gain more by a good proof than that costs.
        fork.engine.set_postponing(false);
        let (mut replayed, mut opened) = (Vec::new(), 0);
        for _ in 0..STRIDE {
            let Some(&next) = wanted.get(replayed.len()) else { break };
            let last = next.min(feed.through);
            let Some((mut placed, _)) = fork.next_step(steps, last) else {
                fork.through = fork.through.max(last);
                if last == next {
                    replayed.push((next, None));
                    continue;
                }
                self.next = Next::Supply;
                break;
            };
            // A trail is never rewound.
            placed.stamp = None;
            if fork.stops_before(&placed) {
                fork.look_ahead(feed);
                self.next = Next::Ask(fork.need(assignment));
                break;
            }
            if placed.position < next {
                fork.apply(&placed);
                fork.note_applied(&placed);
                continue;
            }
            let begun = fork.engine.begin(&placed.step, Ask::default());
            fork.note_applied(&placed);
            opened += usize::from(matches!(begun, Begun::Deferred(_)));
            replayed.push((next, Some((placed, begun))));
            if opened >= room || opened > 0 && !fork.engine.has_room_for_snapshots() {
                break;
            }
        }
        replayed
    }
}
