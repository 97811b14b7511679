//! The alarms that have been raised about recent steps, so that none is raised twice, and one that a
//! later report puts in question can be withdrawn.

use std::collections::BTreeMap;
use std::ops::Range;

use hopcheck_model::{Footprint, Kind, Name, Network, Position, Violation};

use super::Trail;
use crate::Timing;

/// What a verdict needs one witness of: a kind, and for an intent its id.
pub type Topic = (Kind, Option<Name>);

pub(super) fn topic(witness: &Violation) -> Topic {
    (witness.kind, witness.intent.clone())
}

#[derive(Debug)]
struct Alarm {
    /// `None` if its step can't be judged again.
    trail: Option<Trail>,
    is_rewritten: bool,
    is_questioned: bool,
    is_expected: bool,
    /// It is the verdict of an untimed step, which no other that takes a later position can alter.
    is_untimed: bool,
}

#[derive(Debug, Default)]
pub(super) struct Alarms(BTreeMap<Position, BTreeMap<Topic, Alarm>>);

impl Alarms {
    /// Returns the witnesses that are news. An unexpected one is, after an expected one of its topic.
    pub fn raise(
        &mut self,
        step: Position,
        witnesses: &[Violation],
        is_expected: bool,
        can_rewind: bool,
    ) -> Vec<Violation> {
        let is_news = |witness: &&Violation| {
            let alarm = Alarm {
                trail: can_rewind.then(|| Trail::of(witness)),
                is_rewritten: witness.hops().any(|hop| !hop.headers.is_empty()),
                is_questioned: false,
                is_expected,
                is_untimed: false,
            };
            let known = self.0.entry(step).or_default();
            let is_news =
                known.get(&topic(witness)).is_none_or(|it| it.is_expected && !is_expected);
            if is_news {
                known.remove(&topic(witness));
            }
            known.entry(topic(witness)).or_insert(alarm).is_questioned = false;
            is_news
        };
        witnesses.iter().filter(is_news).cloned().collect()
    }

    pub fn note_untimed(&mut self, step: Position) {
        let all = self.0.get_mut(&step).into_iter().flat_map(BTreeMap::values_mut);
        all.for_each(|it| it.is_untimed = true);
    }

    pub fn stands(&self, step: Position, topic: &Topic) -> bool {
        self.0.get(&step).and_then(|all| all.get(topic)).is_some_and(|it| !it.is_questioned)
    }

    /// Whether an alarm stands that says all that a finding of the topic would.
    pub fn tells_of(&self, step: Position, topic: &Topic, is_expected: bool) -> bool {
        let known = self.0.get(&step).and_then(|all| all.get(topic));
        known.is_some_and(|it| !it.is_questioned && (is_expected || !it.is_expected))
    }

    /// Those that stand, of the steps from here on.
    pub fn since(&self, first: Position) -> Vec<(Position, Kind, Option<Name>)> {
        let all = self.0.range(first..).flat_map(|(&at, all)| all.iter().map(move |it| (at, it)));
        all.filter(|(_, it)| !it.1.is_questioned)
            .map(|(at, (it, _))| (at, it.0, it.1.clone()))
            .collect()
    }

    /// Puts in question the alarms of these steps whose witnesses the footprint touches.
    pub fn question(
        &mut self,
        steps: Range<Position>,
        (footprint, timing): (&Footprint, Timing),
        network: &Network,
    ) -> Vec<(Position, Vec<(Topic, Trail)>)> {
        let is_touched = |alarm: &Alarm| {
            let header = alarm.trail.as_ref().and_then(|it| it.header.resolve(network));
            header.is_some_and(|it| match footprint {
                _ if alarm.is_untimed && timing == Timing::Held => false,
                Footprint::Routes(routes) if !alarm.is_rewritten => {
                    routes.iter().any(|&(vrf, dst)| vrf == it.vrf && dst.holds(it.family, it.dst))
                }
                _ => true,
            })
        };
        let mut questioned = Vec::new();
        for (&step, all) in self.0.range_mut(steps) {
            let mut topics = Vec::new();
            for (topic, alarm) in all.iter_mut().filter(|it| is_touched(it.1)) {
                alarm.is_questioned = true;
                topics.extend(alarm.trail.clone().map(|trail| (topic.clone(), trail)));
            }
            questioned.extend((!topics.is_empty()).then_some((step, topics)));
        }
        questioned
    }

    /// The step's alarms stand, since nothing has shown them to be wrong.
    pub fn uphold(&mut self, step: Position) {
        let all = self.0.get_mut(&step).into_iter().flat_map(BTreeMap::values_mut);
        all.for_each(|it| it.is_questioned = false);
    }

    /// A withdrawal names no intent, so this may drop too many. Those are then only told again.
    pub fn withdraw(&mut self, step: Position, kinds: &[Kind]) {
        self.0.entry(step).and_modify(|all| all.retain(|it, _| !kinds.contains(&it.0)));
    }

    pub fn drop_questioned(&mut self, step: Position) {
        self.0.entry(step).and_modify(|all| all.retain(|_, it| !it.is_questioned));
    }

    pub fn absorb(&mut self, mut earlier: Alarms) {
        self.0.append(&mut earlier.0);
    }

    pub fn trim(&mut self, floor: Position) {
        self.0 = self.0.split_off(&floor);
    }
}
