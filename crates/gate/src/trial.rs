//! Steps that shards judge before they have a position, for the gate and for dry runs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use hopcheck_model::{Footprint, Judgement, KeyRange, Kind, Scope, Step, SwitchId, Targets};
use serde::{Deserialize, Serialize};

/// A trial spells out the whole state that it is judged on, so a replica needs no earlier one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trial {
    /// They follow the question's position, each on top of those before it whatever their verdicts.
    pub steps: Vec<(Packed, Role)>,
    /// The blind switches in id order, each with the time up to which its tables are known.
    pub blind: Arc<[(SwitchId, u64)]>,
    /// The network has rewrites or a `decap`, so those switches could send packets through tunnels.
    pub may_tunnel: bool,
    /// When the steps from each of these on were asked about.
    pub asked_us: BTreeMap<usize, u64>,
    /// For each blind switch that steps make known, the first and the last that it is known to.
    pub reveals: Vec<(SwitchId, usize, usize)>,
    /// Whether to say what the [`Role::Judged`] steps bear on.
    pub wants_reaches: bool,
    /// For each [`Role::Updated`] step that has any destination to be judged.
    pub updates: BTreeMap<usize, Update>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub scope: Scope,
    /// The kinds that the step is known to have elsewhere.
    pub witnessed: Vec<Kind>,
}

/// The number is the step's name in a [`Tried`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Role {
    /// It is only applied.
    Given,
    Judged(usize),
    /// It is judged only where an earlier judgement is outdated.
    Updated(usize),
}

/// A step that is encoded once, however many replicas and trials it goes to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packed {
    pub bytes: Bytes,
    pub may_need_other_rules: bool,
    /// If it alters nothing but the tables of one.
    pub switch: Option<SwitchId>,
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
            may_need_other_rules: step.may_need_other_rules(),
            switch: sole_switch(step),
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

/// Steps that each have one, and not the same, leave the same tables in either order.
pub fn sole_switch(step: &Step) -> Option<SwitchId> {
    let [change] = &step.changes[..] else { return None };
    (step.edits.is_empty() && step.intents.is_none()).then_some(change.switch)
}

impl Trial {
    /// The part that bears on a shard, if that has anything to judge.
    pub fn within(&self, range: KeyRange) -> Option<Trial> {
        let (mut steps, mut updates, mut count) = (Vec::new(), BTreeMap::new(), 0);
        for (packed, role) in self.steps.iter().filter(|(packed, _)| packed.may_touch(range)) {
            let mut role = *role;
            if let Role::Updated(id) = role {
                let Update { scope, witnessed } = &self.updates[&id];
                let scope: Scope = scope.within(range).collect();
                match scope.ranges() {
                    [] => role = Role::Given,
                    _ => _ = updates.insert(id, Update { scope, witnessed: witnessed.clone() }),
                }
            }
            steps.push((packed, role));
            count = if matches!(role, Role::Given) { count } else { steps.len() };
        }
        (count > 0).then(|| Trial {
            steps: steps[..count].iter().map(|&(packed, role)| (packed.clone(), role)).collect(),
            blind: self.blind.clone(),
            may_tunnel: self.may_tunnel,
            asked_us: self.asked_us.clone(),
            reveals: self.reveals.clone(),
            wants_reaches: self.wants_reaches,
            updates,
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

/// What one shard has found out about a [`Trial`] since it last said. Steps are named as in their [`Role`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tried {
    /// All that it is still judging. Only a round is answered before there are none.
    pub open: Vec<usize>,
    /// Some of what is new in those, which the other shards needn't search for.
    pub shown: Vec<(usize, Judgement)>,
    /// Every other step is safe.
    pub exceptions: Vec<(usize, Judgement)>,
    /// Those of them that have another shard's witnesses.
    pub helped: Vec<usize>,
    /// Steps that alter a path on which this blind switch lies, or whose alarm rests on its port.
    pub blinded: Vec<(usize, SwitchId)>,
    /// What the judged steps bear on, for those whose footprint is everything.
    pub reaches: Vec<(usize, KeyRange)>,
    /// The judged steps that bear on many classes.
    pub wide: Vec<usize>,
}

impl Tried {
    /// Adds what the same shard said next.
    pub fn append(&mut self, later: Tried) {
        let Tried { open, shown, exceptions, helped, blinded, reaches, wide } = later;
        self.open = open;
        self.shown.extend(shown);
        self.exceptions.extend(exceptions);
        self.helped.extend(helped);
        self.blinded.extend(blinded);
        self.reaches.extend(reaches);
        self.wide.extend(wide);
    }

    /// Leaves only what is still open.
    pub fn take(&mut self) -> Tried {
        std::mem::replace(self, Tried { open: self.open.clone(), ..Tried::default() })
    }
}

/// What all the shards have made of a trial's steps so far. One that it lacks is safe.
#[derive(Default)]
pub(crate) struct Outcomes(pub BTreeMap<usize, StepOutcome>);

#[derive(Default)]
pub struct StepOutcome {
    pub judgement: Judgement,
    pub reach: Vec<KeyRange>,
    pub is_wide: bool,
    /// Some shard has an unexpected finding, though others may still be at it.
    pub has_alarm: bool,
    /// A blind switch on its altered paths.
    met: Option<SwitchId>,
    /// One on whose port some shard's alarm rests.
    under_alarm: Option<SwitchId>,
    has_sure_alarm: bool,
}

impl Outcomes {
    pub fn add(&mut self, tried: Tried) {
        let mut blinded = BTreeMap::from_iter(tried.blinded);
        for (id, judgement) in tried.exceptions {
            let outcome = self.0.entry(id).or_default();
            if judgement.unexpected {
                outcome.has_alarm = true;
                match blinded.remove(&id) {
                    Some(switch) => outcome.under_alarm = Some(switch),
                    None => outcome.has_sure_alarm |= !tried.helped.contains(&id),
                }
            }
            outcome.judgement.merge(judgement);
        }
        for (id, shown) in tried.shown {
            self.0.entry(id).or_default().has_alarm |= shown.unexpected;
        }
        blinded.into_iter().for_each(|(id, it)| self.0.entry(id).or_default().met = Some(it));
        tried.reaches.into_iter().for_each(|(id, it)| self.0.entry(id).or_default().reach.push(it));
        tried.wide.into_iter().for_each(|id| self.0.entry(id).or_default().is_wide = true);
    }
}

impl StepOutcome {
    /// A blind switch that its judgement depends on. One shard's alarm stands, whatever another's rests on.
    pub fn blind(&self) -> Option<SwitchId> {
        self.under_alarm.filter(|_| !self.has_sure_alarm).or(self.met)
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
