//! Lets the line overtake a step that is slow to judge.
//!
//! A shard leaves a wide step that it can't judge quickly. That one is then judged beside the line,
//! on the cut that it would have followed, while narrow steps are placed. If it passes, it comes back
//! to the head of the line, and is judged again for the destinations that those reach. Every other
//! header is handled as on the earlier cut, before the step and after it, and so has the same new
//! findings. Together the two make the verdict of its own position.
//!
//! Steps that reach nearly everything would leave nothing of the first judgement, so they yield to it.

use hopcheck_model::{Judgement, Key, KeyRange, Kind, Network, Scope, Violation};

use crate::candidate::Candidate;
use crate::footprints::is_vast;
use crate::line::LineEntry;
use crate::{Gate, View};

/// One slow step is out at a time. With more waiting than this, the line gets through them sooner.
const MOST_YIELDING: usize = 32;

/// Whether a wide entry waits while a slow step is out. A busy prefix can have classes enough to be
/// wide, but holding its changes would soon hold every busy switch.
pub fn must_yield<T>(entry: &LineEntry<T>) -> bool {
    entry.is_wide && (entry.is_suspect || entry.ranges().any(is_vast))
}

/// What happens while a slow step is out.
pub struct Overtaking<T> {
    pub overtaken: Overtaken,
    /// The wide candidates that wait for it.
    pub yielding: Vec<Candidate<T>>,
}

/// What the steps that have overtaken a slow one may bear on.
#[derive(Default)]
pub struct Overtaken(Vec<KeyRange>);

impl Overtaken {
    pub fn add(&mut self, ranges: impl Iterator<Item = KeyRange>) {
        self.0.extend(ranges);
    }

    pub fn to_scope(&self) -> Scope {
        self.0.iter().copied().collect()
    }
}

/// What a step that passes had new on an earlier cut.
pub struct Proof {
    /// Each with where its header is.
    witnesses: Vec<(Option<Key>, Violation)>,
    was_near_a_limit: bool,
    pub overtaken: Overtaken,
}

impl Proof {
    fn new(judgement: Judgement, overtaken: Overtaken, network: &Network) -> Self {
        let key = |witness: &Violation| witness.header.resolve(network).map(|it| Key::of(&it));
        let witnesses = judgement.violations.into_iter().map(|it| (key(&it), it)).collect();
        Self { witnesses, was_near_a_limit: judgement.was_near_a_limit, overtaken }
    }

    /// Whether the header is handled as it was then.
    fn lasts(&self, key: Option<Key>) -> bool {
        key.is_some_and(|key| !self.overtaken.0.iter().any(|range| range.holds(key)))
    }

    /// Shards needn't look for these again. Where a kind is absent, that can take a search of each class.
    pub fn lasting_kinds(&self) -> Vec<Kind> {
        self.witnesses.iter().filter(|(key, _)| self.lasts(*key)).map(|(_, it)| it.kind).collect()
    }

    /// The whole judgement, given the one for what was overtaken. There is none if a kind had its
    /// witness there and has lost it, since it may have another elsewhere.
    pub fn updated(&self, mut latest: Judgement) -> Option<Judgement> {
        let mut kept =
            Judgement { was_near_a_limit: self.was_near_a_limit, ..Judgement::default() };
        for (key, witness) in &self.witnesses {
            if latest.violations.iter().all(|it| it.topic() != witness.topic()) {
                kept.violations.push(self.lasts(*key).then(|| witness.clone())?);
            }
        }
        latest.merge(kept);
        Some(latest)
    }
}

impl<T: Clone> Gate<T> {
    /// Whether shards may leave slow steps. A rewrite ties destinations together, and a report that
    /// gets in the way has no known reach.
    pub(crate) fn may_hurry(&self, view: &View<T>) -> bool {
        view.targets.is_empty()
            && !self.reservation.is_wanted(view.now_us)
            && self.overtaking.as_ref().is_none_or(|it| it.yielding.len() < MOST_YIELDING)
    }

    /// The slow step has its judgement, so those that yielded to it are next.
    pub(crate) fn end_overtaking(&mut self) -> Overtaken {
        let Overtaking { overtaken, mut yielding } =
            self.overtaking.take().expect("a slow step was out");
        if yielding.len() >= MOST_YIELDING {
            yielding.iter_mut().for_each(|it| it.may_be_left = false);
        }
        self.queue.put_back(yielding);
        overtaken
    }

    /// For a slow step that has passed, or whose judgement a failure has lost.
    pub(crate) fn bring_back(
        &mut self,
        candidate: Candidate<T>,
        judgement: Option<Judgement>,
        overtaken: Overtaken,
        view: &View<T>,
    ) {
        let candidate = candidate.made_thorough();
        let is_current = view.targets.is_empty()
            && !self.line.is_closed
            && !overtaken.0.contains(&KeyRange::ALL)
            && candidate.has_current_waivers(view);
        match judgement.filter(|it| is_current && it.doubt.is_none() && it.suspected.is_empty()) {
            Some(judgement) => {
                self.queue.put_back(self.line.dissolve());
                self.line.begin_with(candidate, Proof::new(judgement, overtaken, view.network));
                self.drop_misfits(view);
            }
            None => self.queue.put_back(vec![candidate]),
        }
    }
}

#[cfg(test)]
mod tests {
    use hopcheck_model::{Change, Op, Position, Seq, Step, SwitchId};

    use super::*;
    use crate::Asker;
    use crate::line::Line;
    use crate::trial::{Outcomes, Role, Trial};

    fn candidate(switch: u32) -> Candidate<()> {
        let ops = vec![Op::DeleteFilter { id: "f".into() }];
        Candidate {
            step: Step::from(Change::new(SwitchId(switch), Seq(1), ops)).into(),
            asker: Asker::Changes(Default::default()),
            attempt: switch.into(),
            fate: Default::default(),
            origin: Default::default(),
            unknown_ports: None,
            arrival: switch.into(),
            came_at: Position(0),
            asked: Default::default(),
            hold: None,
            is_withdrawn: false,
            edit: None,
            turn: None,
            is_thorough: false,
            may_be_left: false,
            is_walked: false,
        }
    }

    /// A shard in which nothing overtook the step only applies it, and says nothing of its reach.
    #[test]
    fn those_behind_a_step_that_came_back_are_judged_again_if_it_drops_out() {
        let (mut line, mut trial) = (Line::new(), Trial::default());
        let proof = Proof {
            witnesses: Vec::new(),
            was_near_a_limit: false,
            overtaken: Overtaken::default(),
        };
        line.begin_with(candidate(0), proof);
        line.push(candidate(1));
        trial.wants_reaches = true;
        line.cast(1, false, &mut trial);
        let [(_, Role::Updated(_)), (_, Role::Screened(behind))] = trial.steps[..] else {
            panic!("{:?}", trial.steps);
        };
        let reaches = [(behind, vec![KeyRange::ALL])].into();
        line.handle_round(1, Some(Outcomes { reaches, ..Outcomes::default() }));
        assert!(line.first_judged().is_some());
        line.pop(false);
        assert!(line.first_judged().is_none() && line.needs_round());
    }
}
