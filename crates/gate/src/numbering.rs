//! Gives `seq`s to changes that come without, and keeps a switch's in the order that they came.
//!
//! Such a step has a **turn** on each of its switches. It may be in the line only behind all that have
//! earlier turns there, and is numbered on from whatever is ahead of it. If one of those is held, so is it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use hopcheck_model::{Seq, Step, SwitchId};
use hopcheck_order::{Sequencer, Wait};

use crate::candidate::Candidate;

/// Held by a candidate until it is decided, whatever becomes of it.
pub type Turn = Arc<()>;

/// What is to be placed ahead of a candidate, if it all passes.
#[derive(Default)]
pub struct Ahead {
    /// Each switch's last `seq`.
    pub seqs: BTreeMap<SwitchId, Seq>,
    /// Each switch's last turn, by its arrival.
    turns: BTreeMap<SwitchId, u64>,
}

/// An earlier turn that isn't among those ahead.
pub enum Earlier {
    /// It is on this switch, and will be decided without any other change.
    Undecided(SwitchId),
    /// All such turns are held. `seqs` are the last of theirs.
    Held { wait: Wait, seqs: BTreeMap<SwitchId, Seq> },
}

pub struct Turns<T>(BTreeMap<SwitchId, Lane<T>>);

/// One switch's turns, by arrival.
struct Lane<T> {
    /// Those that aren't known to be decided.
    turns: BTreeMap<u64, Standing>,
    /// The candidates that wait for an [`Earlier::Undecided`] here.
    waiting: BTreeMap<u64, Candidate<T>>,
}

struct Standing {
    turn: Weak<()>,
    /// While it is held, what for, and its last `seq` on the switch.
    hold: Option<(Wait, Seq)>,
}

impl Ahead {
    pub fn push<T>(&mut self, candidate: &Candidate<T>) {
        self.seqs.extend(candidate.seqs());
        self.turns.extend(candidate.turns().map(|switch| (switch, candidate.arrival)));
    }

    pub fn seq_of<T>(&self, switch: SwitchId, sequencer: &Sequencer<T>) -> Seq {
        self.seqs.get(&switch).copied().unwrap_or_else(|| sequencer.placed_seq(switch))
    }
}

impl<T> Lane<T> {
    /// The undecided turn just before this one, unless it is `ahead`.
    fn before(&mut self, arrival: u64, ahead: Option<&u64>) -> Option<(u64, Option<(Wait, Seq)>)> {
        loop {
            let (&earlier, standing) = self.turns.range(..arrival).next_back()?;
            if standing.turn.strong_count() > 0 {
                return (ahead != Some(&earlier)).then_some((earlier, standing.hold));
            }
            self.turns.remove(&earlier);
        }
    }

    fn take_due(&mut self, ahead: Option<&u64>) -> Option<Candidate<T>> {
        let first = *self.waiting.first_key_value()?.0;
        let is_due = self.before(first, ahead).is_none_or(|(_, hold)| hold.is_some());
        is_due.then(|| self.waiting.remove(&first))?
    }
}

impl<T> Turns<T> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// For one that has just come.
    pub fn give(&mut self, candidate: &mut Candidate<T>) {
        let turn = Arc::downgrade(candidate.turn.insert(Turn::default()));
        for switch in candidate.turns() {
            let new = || Lane { turns: BTreeMap::new(), waiting: BTreeMap::new() };
            let standing = Standing { turn: turn.clone(), hold: None };
            self.0.entry(switch).or_insert_with(new).turns.insert(candidate.arrival, standing);
        }
    }

    pub fn set_hold(&mut self, candidate: &Candidate<T>, wait: Option<Wait>) {
        for (switch, seq) in candidate.seqs().filter(|_| candidate.turn.is_some()) {
            let standing = self.lane(switch).turns.get_mut(&candidate.arrival);
            standing.expect("it is undecided").hold = wait.map(|wait| (wait, seq));
        }
    }

    /// What keeps the candidate from following those `ahead`. Of several undecided turns it names the
    /// latest, so that a step of many switches isn't woken for each.
    pub fn earlier(&mut self, candidate: &Candidate<T>, ahead: &Ahead) -> Option<Earlier> {
        let (mut undecided, mut held, mut seqs) = (None, None, BTreeMap::new());
        for switch in candidate.turns() {
            match self.lane(switch).before(candidate.arrival, ahead.turns.get(&switch)) {
                Some((arrival, None)) => undecided = undecided.max(Some((arrival, switch))),
                Some((_, Some((wait, seq)))) => {
                    held.get_or_insert(wait);
                    seqs.insert(switch, seq);
                }
                None => {}
            }
        }
        let undecided = undecided.map(|(_, switch)| Earlier::Undecided(switch));
        undecided.or(held.map(|wait| Earlier::Held { wait, seqs }))
    }

    pub fn wait(&mut self, candidate: Candidate<T>, switch: SwitchId) {
        self.lane(switch).waiting.insert(candidate.arrival, candidate);
    }

    /// Those that waited on these switches, and whose turn before is now decided, held or ahead.
    pub fn take_due_on(&mut self, switches: &[SwitchId], ahead: &Ahead) -> Vec<Candidate<T>> {
        let due = |switch| self.0.get_mut(switch)?.take_due(ahead.turns.get(switch));
        switches.iter().filter_map(due).collect()
    }

    /// The same, on any switch.
    pub fn take_due(&mut self, ahead: &Ahead) -> Vec<Candidate<T>> {
        let mut due = Vec::new();
        self.0.retain(|switch, lane| {
            while let Some(first) = lane.turns.first_entry()
                && first.get().turn.strong_count() == 0
            {
                first.remove();
            }
            due.extend(lane.take_due(ahead.turns.get(switch)));
            !lane.turns.is_empty()
        });
        due
    }

    pub fn waiting_mut(&mut self) -> impl Iterator<Item = &mut Candidate<T>> {
        self.0.values_mut().flat_map(|lane| lane.waiting.values_mut())
    }

    fn lane(&mut self, switch: SwitchId) -> &mut Lane<T> {
        self.0.get_mut(&switch).expect("a switch has its lane while a turn on it is undecided")
    }
}

/// Numbers each switch's changes on from the `seq` before them, and says whether that alters any.
pub fn number(step: &mut Arc<Step>, before: impl Fn(SwitchId) -> Seq) -> bool {
    let (mut last, mut is_altered) = (BTreeMap::new(), false);
    for index in 0..step.changes.len() {
        let switch = step.changes[index].switch;
        let last = last.entry(switch).or_insert_with(|| before(switch));
        *last = last.next();
        if step.changes[index].seq != *last {
            (Arc::make_mut(step).changes[index].seq, is_altered) = (*last, true);
        }
    }
    is_altered
}

/// The `seq` before each switch's changes, from which [`number`] gives the same again.
pub fn seqs_before(step: &Step) -> BTreeMap<SwitchId, Seq> {
    step.changes.iter().rev().map(|it| (it.switch, Seq(it.seq.0 - 1))).collect()
}
