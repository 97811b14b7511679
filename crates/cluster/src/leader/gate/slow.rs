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

use super::Candidate;
use super::line::LineEntry;
use crate::leader::Leader;

/// One slow step is out at a time. With more waiting than this, the line gets through them sooner.
const MOST_YIELDING: usize = 32;

/// A range with a prefix no longer than this is taken for much of a network. It is only a guess at cost.
const VAST_LENGTH: u32 = 8;

/// Whether a wide entry waits while a slow step is out. A busy prefix can have classes enough to be
/// wide, but holding its changes would soon hold every busy switch.
pub fn must_yield(entry: &LineEntry) -> bool {
    let is_vast = |it: KeyRange| (it.first.dst ^ it.last.dst).leading_zeros() <= VAST_LENGTH;
    entry.is_wide && (entry.is_suspect || entry.ranges().any(is_vast))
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
    pub overtaken: Overtaken,
}

impl Proof {
    fn new(judgement: Judgement, overtaken: Overtaken, network: &Network) -> Self {
        let key = |witness: &Violation| witness.header.resolve(network).map(|it| Key::of(&it));
        let witnesses = judgement.violations.into_iter().map(|it| (key(&it), it)).collect();
        Self { witnesses, overtaken }
    }

    /// Whether the header is handled as it was then.
    fn lasts(&self, key: Option<Key>) -> bool {
        key.is_some_and(|key| !self.overtaken.0.iter().any(|range| range.holds(key)))
    }

    /// Shards needn't look for these again. Where a kind is absent, that can take a sketch for each class.
    pub fn lasting_kinds(&self) -> Vec<Kind> {
        self.witnesses.iter().filter(|(key, _)| self.lasts(*key)).map(|(_, it)| it.kind).collect()
    }

    /// The whole judgement, given the one for what was overtaken. There is none if a kind had its
    /// witness there and has lost it, since it may have another elsewhere.
    pub fn updated(&self, mut latest: Judgement) -> Option<Judgement> {
        let mut kept = Judgement::default();
        for (key, witness) in &self.witnesses {
            if latest.violations.iter().all(|it| it.topic() != witness.topic()) {
                kept.violations.push(self.lasts(*key).then(|| witness.clone())?);
            }
        }
        latest.merge(kept);
        Some(latest)
    }
}

impl Leader {
    /// Whether shards may leave slow steps. A rewrite ties destinations together, and a report that
    /// gets in the way has no known reach.
    pub(super) fn may_hurry(&self) -> bool {
        self.targets.is_empty()
            && !self.gate.cordon.is_wanted(self.now_us)
            && self.gate.yielding.len() < MOST_YIELDING
    }

    /// The slow step has its judgement, so those that yielded to it are next.
    pub(super) fn end_overtaking(&mut self) -> Overtaken {
        let mut yielding = std::mem::take(&mut self.gate.yielding);
        if yielding.len() >= MOST_YIELDING {
            yielding.iter_mut().for_each(|it| it.may_be_left = false);
        }
        self.gate.queue.put_back(yielding);
        self.gate.overtaken.take().expect("a slow step was out")
    }

    /// For a slow step that has passed, or whose judgement a failure has lost.
    pub(super) fn bring_back(
        &mut self,
        candidate: Candidate,
        judgement: Option<Judgement>,
        overtaken: Overtaken,
    ) {
        let candidate = Candidate { is_thorough: true, may_be_left: false, ..candidate };
        let is_current = self.targets.is_empty()
            && !self.gate.line.is_closed
            && !overtaken.0.contains(&KeyRange::ALL)
            && self.has_current_waivers(&candidate);
        match judgement.filter(|it| is_current && it.doubt.is_none() && it.suspected.is_empty()) {
            Some(judgement) => {
                self.gate.queue.put_back(self.gate.line.dissolve());
                self.gate
                    .line
                    .begin_with(candidate, Proof::new(judgement, overtaken, &self.network));
            }
            None => self.gate.queue.put_back(vec![candidate]),
        }
    }
}

#[cfg(test)]
mod tests {
    use hopcheck_model::{Change, Op, Position, Seq, Step, SwitchId};

    use super::super::Asker;
    use super::super::decide::Outcomes;
    use super::super::line::Line;
    use super::*;
    use crate::message::{Role, Trial};

    fn candidate(switch: u32) -> Candidate {
        let ops = vec![Op::DeleteFilter { id: "f".into() }];
        Candidate {
            step: Step::from(Change::new(SwitchId(switch), Seq(1), ops)).into(),
            asker: Asker::Gateway(Default::default()),
            attempt: switch.into(),
            arrival: switch.into(),
            came_at: Position(0),
            patient_until_us: None,
            is_thorough: false,
            may_be_left: false,
        }
    }

    /// A shard in which nothing overtook the step only applies it, and says nothing of its reach.
    #[test]
    fn those_behind_a_step_that_came_back_are_judged_again_if_it_drops_out() {
        let (mut line, mut trial) = (Line::default(), Trial::default());
        let proof = Proof { witnesses: Vec::new(), overtaken: Overtaken::default() };
        line.begin_with(candidate(0), proof);
        line.push(candidate(1));
        trial.wants_reaches = true;
        line.cast(1, false, &mut trial);
        let [(_, Role::Updated(_)), (_, Role::Screened(behind))] = trial.steps[..] else {
            panic!("{:?}", trial.steps);
        };
        let reaches = [(behind, vec![KeyRange::ALL])].into();
        line.handle_round(1, Some(Outcomes { reaches, ..Outcomes::default() }));
        let slow = line.pop_judged().unwrap();
        line.note_dropped(&slow);
        assert!(line.pop_judged().is_none() && line.needs_round());
    }
}
