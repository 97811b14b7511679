//! Steps that shards judge before they have a position, for the gate and for dry runs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use hopcheck_model::{
    Footprint, Judgement, KeyRange, Kind, Position, Scope, Step, SwitchId, Targets,
};
use serde::{Deserialize, Serialize};

use crate::Answered;

/// A trial spells out the whole state that it is judged on, so a replica needs no earlier one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trial {
    /// They follow the question's position, each on top of those before it whatever their verdicts.
    pub steps: Vec<(Packed, Role)>,
    /// What other steps may have altered since the [`Role::Rescreened`] ones were last judged.
    pub intruded: Scope,
    /// The blind switches in id order, each with the time up to which its tables are known.
    pub blind: Arc<[(SwitchId, u64)]>,
    /// The network has rewrites or a `decap`, so those switches could send packets through tunnels.
    pub may_tunnel: bool,
    /// When the steps from each of these on were asked about.
    pub asked_us: BTreeMap<usize, u64>,
    /// For each blind switch that steps make known, the first and the last that it is known to.
    pub reveals: Vec<(SwitchId, usize, usize)>,
    pub wants_reaches: bool,
    /// The steps, in order, that may be left if they are wide and slow.
    pub hurried: Vec<usize>,
    /// Where the [`Role::Updated`] step is to be judged.
    pub overtaken: Scope,
    /// The kinds that it is known to have elsewhere.
    pub witnessed: Vec<Kind>,
}

/// The number is the step's name in a [`Tried`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Role {
    /// It is only applied.
    Given,
    Judged(usize),
    /// It is judged only as far as it takes to tell whether it has an unexpected finding.
    Screened(usize),
    /// The same, but only where others have intruded.
    Rescreened(usize),
    /// It is judged in full, but only where others have overtaken it.
    Updated(usize),
}

/// A step that is encoded once, however many replicas and trials it goes to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packed {
    pub bytes: Bytes,
    pub has_rewrites: bool,
    /// Holds its footprint, if it has one. Only the leader needs it.
    #[serde(skip)]
    hull: Option<KeyRange>,
}

impl Packed {
    pub fn new(step: &Step) -> Self {
        let hull = match step.footprint() {
            Footprint::Everything => Some(KeyRange::ALL),
            Footprint::Routes(routes) => {
                let ranges = routes.iter().map(|&(vrf, dst)| KeyRange::of(vrf, dst));
                ranges.reduce(|a, b| KeyRange {
                    first: a.first.min(b.first),
                    last: a.last.max(b.last),
                })
            }
        };
        Self {
            bytes: postcard::to_stdvec(step).expect("a step is plain data").into(),
            has_rewrites: step.ops().any(|(_, op)| op.rewrite().is_some()),
            hull,
        }
    }

    pub fn unpack(&self) -> Step {
        postcard::from_bytes(&self.bytes).expect("the leader encoded it")
    }

    fn may_touch(&self, range: KeyRange) -> bool {
        self.hull.is_some_and(|hull| hull.first <= range.last && range.first <= hull.last)
    }
}

impl Trial {
    /// The part that bears on a shard, if that has anything to judge.
    pub fn within(&self, range: KeyRange) -> Option<Trial> {
        let intruded: Scope = self.intruded.within(range).collect();
        let own = || self.steps.iter().filter(|(packed, _)| packed.may_touch(range));
        let (is_doubted, mut count) = (!intruded.ranges().is_empty(), 0);
        for ((_, role), so_far) in own().zip(1..) {
            match role {
                Role::Judged(_) | Role::Screened(_) | Role::Updated(_) => count = so_far,
                Role::Rescreened(_) if is_doubted => count = so_far,
                _ => {}
            }
        }
        (count > 0).then(|| Trial {
            steps: own().take(count).cloned().collect(),
            intruded,
            blind: self.blind.clone(),
            may_tunnel: self.may_tunnel,
            asked_us: self.asked_us.clone(),
            reveals: self.reveals.clone(),
            wants_reaches: self.wants_reaches,
            hurried: self.hurried.clone(),
            overtaken: self.overtaken.within(range).collect(),
            witnessed: self.witnessed.clone(),
        })
    }

    /// The switches, in id order, whose tables weren't known when a step was asked about.
    pub fn blind_to(&self, id: usize) -> Vec<SwitchId> {
        let asked_us = self.asked_us.range(..=id).next_back().map_or(u64::MAX, |(_, &it)| it);
        let revealed =
            self.reveals.iter().filter(|(_, first, last)| (*first..=*last).contains(&id));
        let revealed: BTreeSet<_> = revealed.map(|&(switch, ..)| switch).collect();
        let blind = self.blind.iter().filter(|(_, known_us)| *known_us < asked_us);
        blind.map(|&(switch, _)| switch).filter(|it| !revealed.contains(it)).collect()
    }
}

/// One shard's part of the outcome of a [`Trial`]. Steps are named as in their [`Role`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tried {
    /// Every other step is safe.
    pub exceptions: Vec<(usize, Judgement)>,
    /// Steps that alter a path on which this blind switch lies, or whose alarm rests on its port.
    pub blinded: Vec<(usize, SwitchId)>,
    /// What the judged steps bear on, for those whose footprint is everything.
    pub reaches: Vec<(usize, KeyRange)>,
    /// The hurried steps that bear on many classes, and those of them that weren't judged.
    pub wide: Vec<usize>,
    pub left: Vec<usize>,
}

/// What all the shards made of a trial.
#[derive(Default)]
pub(crate) struct Outcomes {
    pub judgements: BTreeMap<usize, Judgement>,
    pub blinded: BTreeMap<usize, SwitchId>,
    /// Those of them whose alarms rest on a port.
    pub unsure_ends: BTreeMap<usize, SwitchId>,
    pub reaches: BTreeMap<usize, Vec<KeyRange>>,
    pub wide: BTreeSet<usize>,
    pub left: BTreeSet<usize>,
}

impl Outcomes {
    pub fn join(parts: Vec<Tried>) -> Self {
        let (mut outcomes, mut sure) = (Self::default(), BTreeSet::new());
        for tried in parts {
            let mut blinded = BTreeMap::from_iter(tried.blinded);
            for (index, judgement) in tried.exceptions {
                if judgement.unexpected {
                    match blinded.remove(&index) {
                        Some(switch) => _ = outcomes.unsure_ends.insert(index, switch),
                        None => _ = sure.insert(index),
                    }
                }
                outcomes.judgements.entry(index).or_default().merge(judgement);
            }
            outcomes.blinded.extend(blinded);
            for (index, range) in tried.reaches {
                outcomes.reaches.entry(index).or_default().push(range);
            }
            outcomes.wide.extend(tried.wide);
            outcomes.left.extend(tried.left);
        }
        // One shard's alarm stands, whatever another's rests on.
        outcomes.unsure_ends.retain(|index, _| !sure.contains(index));
        outcomes.blinded.extend(&outcomes.unsure_ends);
        outcomes
    }

    /// `None` unless it was put on top of `committed`. After a failure it is put again on a later
    /// cut, which may have some of the steps that it was given.
    pub fn on(committed: Position, answered: Answered) -> Option<Self> {
        answered.parts.ok().filter(|_| answered.position == committed).map(Self::join)
    }
}

pub(crate) fn passes(judgement: &Judgement) -> bool {
    judgement.is_safe() || judgement.is_expected()
}

/// Marks those of some steps, to be tried in turn, that bear on packets from other shards. If one
/// brings a new target, shards mirror it before the first, and so must see them all.
pub fn entangle<'a>(targets: &Targets, steps: impl IntoIterator<Item = &'a mut Step>) {
    let steps: Vec<_> = steps.into_iter().collect();
    let is_new = steps.iter().any(|step| targets.lacks_one_of(step));
    steps.into_iter().for_each(|step| step.entangled = is_new || targets.is_written_by(step));
}
