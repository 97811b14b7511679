//! What the leader asks a shard about its recent past, and the shard's reply.

use std::ops::Range;

use hopcheck_model::{
    Judgement, Kind, Name, NamedHeader, Position, Reason, Seq, SwitchId, Violation,
};
use serde::{Deserialize, Serialize};

use crate::settings;

/// It can be answered by a replica that has reached `through`, however far past it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Review {
    /// Later steps are left out of account.
    pub through: Position,
    /// The sources that may have changes which aren't placed by `through`, each with the time up to
    /// which it has none. Sorted. Switches that are known for all the times in question are left out.
    pub unsure: Vec<(SwitchId, u64)>,
    pub gaps: Vec<Gap>,
    /// Changes that are this close in time may have been installed in either order.
    pub near_us: u64,
    /// How much earlier than its stamp a change with a guessed time may have been installed.
    pub blur_us: u64,
    /// The kinds and intents that have been reported of the steps in question, sorted.
    pub told: Vec<(Position, Kind, Option<Name>)>,
    /// The witnesses that a rewind may have withdrawn, with their steps.
    pub trails: Vec<(Position, Trail)>,
    pub task: Task,
}

/// The packet of a witness that has been shown, and the switches that it passed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    pub header: NamedHeader,
    pub switches: Vec<Name>,
}

impl Trail {
    pub fn of(witness: &Violation) -> Self {
        let mut switches = Vec::from_iter(witness.hops().map(|it| it.switch.clone()));
        switches.sort_unstable();
        switches.dedup();
        Self { header: witness.header.clone(), switches }
    }
}

/// A source's tables between these times will never be known. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub switch: SwitchId,
    pub known_us: u64,
    pub until_us: u64,
}

impl Gap {
    /// Whether it casts doubt on the findings of a step from between these times.
    pub fn bears_on(&self, at_us: u64, latest_us: u64, near_us: u64) -> bool {
        self.known_us < latest_us + settings::settled_us(near_us) && self.until_us > at_us
    }
}

impl Review {
    /// The switches whose tables may not be as reported at some moment between these times, each
    /// with the time up to which they are.
    pub fn unknown_in(&self, times_us: Range<u64>) -> impl Iterator<Item = (SwitchId, u64)> {
        let gaps = self.gaps.iter().filter(move |it| it.until_us > times_us.start);
        let all = self.unsure.iter().copied().chain(gaps.map(|it| (it.switch, it.known_us)));
        all.filter(move |it| it.1 < times_us.end)
    }

    /// The switches whose gaps cast doubt on the findings of a step from between these times.
    pub fn gaps_for(&self, at_us: u64, latest_us: u64) -> impl Iterator<Item = SwitchId> {
        self.gaps
            .iter()
            .filter(move |it| it.bears_on(at_us, latest_us, self.near_us))
            .map(|it| it.switch)
    }

    /// How far past a step the others may bear on how long its findings stood.
    pub fn look_ahead_us(&self) -> u64 {
        settings::look_ahead_us(self.near_us)
    }

    /// The switches that cast doubt on the findings of a step of this time.
    pub fn stale_for(&self, at_us: u64) -> Vec<SwitchId> {
        let until_us = at_us + settings::settled_us(self.near_us);
        self.unsure.iter().filter(|it| it.1 < until_us).map(|it| it.0).collect()
    }

    /// Whether the switch is one of those.
    pub fn is_stale_for(&self, switch: SwitchId, at_us: u64) -> bool {
        let index = self.unsure.binary_search_by_key(&switch, |it| it.0);
        index.is_ok_and(|it| self.unsure[it].1 < at_us + settings::settled_us(self.near_us))
    }

    /// How long before a late step the cuts that it bears on may differ.
    pub fn look_back_us(&self) -> u64 {
        settings::look_back_us(self.near_us)
    }

    /// Whether other witnesses of the step are to be tried, if the first are doubtful.
    pub fn searches(&self, step: Position) -> bool {
        match &self.task {
            Task::Rewind { searched, .. } => searched.binary_search(&step).is_ok(),
            Task::Weigh(_) | Task::Audit { .. } | Task::Given { .. } => true,
        }
    }

    /// Whether this is another look at a suspicion of the step.
    pub fn suspects(&self, step: Position) -> bool {
        matches!(&self.task, Task::Rewind { again, .. } if again.binary_search(&step).is_ok())
    }

    /// What has been reported of one step.
    pub fn told_of(&self, step: Position) -> impl Iterator<Item = (Kind, Option<&Name>)> {
        let rest = &self.told[self.told.partition_point(|it| it.0 < step)..];
        rest.iter().take_while(move |it| it.0 == step).map(|it| (it.1, it.2.as_ref()))
    }

    /// Whether the step already has an alarm of the witness's topic.
    pub fn has_told(&self, position: Position, witness: &Violation) -> bool {
        self.told_of(position).any(|topic| topic == witness.topic())
    }
}

/// Each list is in position order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    /// Judge these steps again on their own cuts, and tell firm witnesses from suspected ones. Where
    /// they come with their judgements, only the addresses of those witnesses are looked at.
    Weigh(Vec<(Position, Option<Judgement>)>),
    /// Judge in time order: the `late` steps, whatever overtook them on the same headers, and the
    /// steps in `again`. Judge those, and the `fresh` steps, in every order with close ones too.
    /// For those of `again` that are `searched`, try more witnesses than the first.
    Rewind {
        late: Vec<Position>,
        again: Vec<Position>,
        searched: Vec<Position>,
        fresh: Range<Position>,
        is_quick: bool,
    },
    /// List the faults that stand at `at`, which shows the time `as_of_us`, in what these steps touch.
    Audit { touched: Vec<Position>, at: Position, as_of_us: u64 },
    /// Another task, given that these steps come after these changes, which they don't name. It needs
    /// the second format.
    Given { afters: Vec<(Position, SwitchId, Seq)>, task: Box<Task> },
}

impl Task {
    /// Whether it is a rewind for a few narrow suspicions alone.
    pub fn is_quick(&self) -> bool {
        matches!(self, Self::Rewind { is_quick: true, .. })
    }

    /// Whether it only tries witnesses that are at hand, which takes about a millisecond.
    pub fn is_brief(&self) -> bool {
        matches!(self, Self::Weigh(steps) if steps.iter().all(|(_, known)| known.is_some()))
    }
}

/// A step that isn't safe. The others are left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    pub position: Position,
    pub judgement: Judgement,
    /// It was judged in another order than the clocks give.
    pub swap: Option<Swap>,
    /// It was judged on the cut of its position, since no timed change touches these packets.
    pub is_on_own_cut: bool,
    /// Its past couldn't be judged in full: most often, it has so many close steps on its headers
    /// that some of their orders weren't tried.
    pub is_crowded: bool,
    /// The switches of which one must catch up for a suspected witness to be firm.
    pub blockers: Vec<SwitchId>,
    /// The switches on the step's [trails](Review::trails), or where those packets may have gone
    /// next, whose tables aren't known for its time. While there are any, nothing disproves it.
    pub unheard: Vec<SwitchId>,
    /// It is suspected, and touches so many addresses that judging it again takes whole shards back.
    pub is_wide: bool,
    /// The step's [`Stamp::latest_us`](crate::Stamp::latest_us), if it is suspected.
    pub latest_us: u64,
}

/// The cut of the steps up to `last` in time order, less those `without` and their switches' later ones.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Swap {
    /// A loop lasts, but its cycle passes, and another order may never have it. That is no alarm.
    pub has_unsure_cycle: bool,
    pub last: Position,
    pub without: Vec<Position>,
}

impl Found {
    pub fn new(position: Position, judgement: Judgement) -> Self {
        let (swap, is_crowded, blockers, unheard, is_wide, latest_us) = Default::default();
        let is_on_own_cut = false;
        Self {
            position,
            judgement,
            swap,
            is_on_own_cut,
            is_crowded,
            blockers,
            unheard,
            is_wide,
            latest_us,
        }
    }

    /// Joins the shards' replies into one entry for each position and cut.
    pub fn merge(parts: impl IntoIterator<Item = Found>) -> Vec<Found> {
        let mut found: Vec<Found> = parts.into_iter().collect();
        found.sort_by(|a, b| {
            let [a, b] = [a, b]
                .map(|it| (it.position, &it.swap, it.is_on_own_cut, !it.judgement.unexpected));
            a.cmp(&b)
        });
        found.dedup_by(|later, kept| {
            let same = later.position == kept.position
                && later.swap == kept.swap
                && later.is_on_own_cut == kept.is_on_own_cut;
            if same {
                kept.blockers.append(&mut later.blockers);
                kept.unheard.append(&mut later.unheard);
                kept.is_wide |= later.is_wide;
                kept.latest_us = kept.latest_us.max(later.latest_us);
                kept.is_crowded |= later.is_crowded;
                // Beside a doubt about all that is unexpected, an expected finding would look like an alarm.
                let Judgement { unexpected, violations, doubt, .. } = &kept.judgement;
                let is_open = matches!(doubt, Some(Reason::Stale | Reason::Clock));
                if *unexpected && is_open && violations.is_empty() && !later.judgement.unexpected {
                    later.judgement.suspected.append(&mut later.judgement.violations);
                }
                kept.judgement.merge(std::mem::take(&mut later.judgement));
            }
            same
        });
        found
    }
}
