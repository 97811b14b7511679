//! Unsafe steps that wait to be weighed.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use hopcheck_model::{Footprint, Judgement, Network, Position, Prefix, Reason, Step, SwitchId};

use super::Found;
use crate::{Sequencer, Settings, Stamp};

/// Each stage has this many. More would only queue up in
/// the shards, where each would rewind on its own.
const MOST_IN_FLIGHT: usize = 4;
/// A question is answered whole or not at all, and a new leader asks again. So a leader begins a backlog
/// with so few of its oldest steps, and adds one to a question for every few that it has ruled on.
const FIRST_BATCH: usize = 64;

/// What is asked next about a step. Until a search, only the shards of its first witnesses are asked,
/// about those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// Whether they are firm even if the switches that report no progress have changes on their way.
    Wary,
    First,
    /// They have proved doubtful, so others are sought.
    Search,
}

#[derive(Debug)]
struct Accused {
    stamp: Stamp,
    switch: Option<SwitchId>,
    footprint: Footprint,
    judgement: Judgement,
    /// On the steady clock. It isn't delayed past this for reports that may never come.
    deadline_us: u64,
    stage: Stage,
    /// It may rest on a switch that reports no progress, so it waits until its deadline.
    must_wait: bool,
}

/// Steps that are ready, to be asked about together.
pub(super) struct Batch {
    pub steps: Vec<(Position, Option<Judgement>)>,
    pub footprint: Footprint,
    pub latest_us: u64,
    /// Switches to doubt, besides the stale ones.
    pub doubted: Vec<SwitchId>,
    /// Switches' clocks date all the steps, or else none.
    pub has_clocks: bool,
}

#[derive(Debug, Default)]
pub(super) struct Weighing {
    waiting: BTreeMap<Position, Accused>,
    asked: BTreeMap<u64, BTreeMap<Position, Accused>>,
    /// How many steps have had their rulings since none was waiting.
    ruled: usize,
}

impl Weighing {
    pub fn insert(
        &mut self,
        position: Position,
        step: &Step,
        stamp: Stamp,
        judgement: Judgement,
        deadline_us: u64,
    ) {
        let switch = step.changes.first().map(|change| change.switch);
        let stage = if stamp.has_clock() { Stage::Wary } else { Stage::First };
        let (footprint, must_wait) = (step.footprint(), false);
        let accused =
            Accused { stamp, switch, footprint, judgement, deadline_us, stage, must_wait };
        self.waiting.insert(position, accused);
    }

    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn has(&self, position: Position) -> bool {
        self.asked.values().chain([&self.waiting]).any(|steps| steps.contains_key(&position))
    }

    /// The first step that has no ruling yet.
    pub fn first(&self) -> Option<Position> {
        self.asked
            .values()
            .chain([&self.waiting])
            .filter_map(|steps| steps.keys().next().copied())
            .min()
    }

    /// Takes the steps whose neighbours in time are known, as the question `id`.
    pub fn take_ready<T>(
        &mut self,
        (id, is_recalled): (u64, bool),
        sequencer: &Sequencer<T>,
        settings: &Settings,
        network: &Network,
    ) -> Option<Batch> {
        let has_room = |stage| {
            let firsts = self.asked.values().filter_map(|steps| steps.values().next());
            firsts.filter(|it| it.stage == stage).count() < MOST_IN_FLIGHT
        };
        let is_ready = |accused: &Accused| {
            let as_of_us = accused.stamp.shown_us();
            // The switch that sent a late report is likely to be catching up right now.
            let own_us = accused
                .switch
                .filter(|_| accused.stamp.is_late())
                .and_then(|it| sequencer.known_until_us(it));
            let has_waited = accused.deadline_us <= sequencer.steady_us()
                || (!accused.must_wait
                    && sequencer.is_settled(as_of_us + settings.near_us())
                    && own_us.is_none_or(|own_us| own_us >= as_of_us));
            has_waited && (is_recalled || !sequencer.may_lack_a_gap_at(accused.stamp.at_us))
        };
        let silent = LazyCell::new(|| {
            let all = network.switches().map(|it| it.0);
            // A refused report may be about to come again.
            let owing = sequencer.late_refusals().map(|it| it.switch);
            let owing =
                owing.filter(|&it| network.has_switch(it) && sequencer.reports_progress(it));
            Vec::from_iter(all.filter(|&it| !sequencer.reports_progress(it)).chain(owing))
        });
        for accused in self.waiting.values_mut().filter(|it| it.stage == Stage::Wary) {
            let is_over = accused.deadline_us <= sequencer.steady_us();
            // Where most switches report none, the question would be dear and the answer is plain.
            if is_over
                || is_ready(accused) && !(1..=network.switch_slots() / 2).contains(&silent.len())
            {
                (accused.stage, accused.must_wait) = (Stage::First, is_over || !silent.is_empty());
            }
        }
        // A search may be long, so the others don't go with it.
        let room = [Stage::Wary, Stage::First, Stage::Search].map(has_room);
        let first = self.waiting.values().find(|it| room[it.stage as usize] && is_ready(it))?;
        let (stage, has_clocks) = (first.stage, first.stamp.has_clock());
        let is_taken = |_: &_, it: &mut Accused| {
            (it.stage, it.stamp.has_clock()) == (stage, has_clocks) && is_ready(it)
        };
        let most = FIRST_BATCH + self.ruled / MOST_IN_FLIGHT;
        let ready: BTreeMap<_, _> = self.waiting.extract_if(.., is_taken).take(most).collect();
        let latest_us = ready.values().map(|accused| accused.stamp.shown_us()).max()?;
        let routes = ready.values().map(|accused| match &accused.footprint {
            _ if stage != Stage::Search => {
                let headers =
                    accused.judgement.violations.iter().map(|it| it.header.resolve(network));
                headers.map(|it| it.map(|it| (it.vrf, Prefix::host(it.family, it.dst)))).collect()
            }
            Footprint::Routes(routes) => Some(routes.to_vec()),
            Footprint::Everything => None,
        });
        let routes: Option<Vec<Vec<_>>> = routes.collect();
        let footprint = routes.map_or(Footprint::Everything, |all| {
            Footprint::Routes(all.into_iter().flatten().collect())
        });
        let known = |it: &Accused| (stage != Stage::Search).then(|| it.judgement.clone());
        let steps = ready.iter().map(|(&position, accused)| (position, known(accused))).collect();
        self.asked.insert(id, ready);
        let doubted = if stage == Stage::Wary { silent.clone() } else { Vec::new() };
        Some(Batch { steps, footprint, latest_us, doubted, has_clocks })
    }

    /// The final judgements of the steps in question `id`, if that was a weighing.
    pub fn rule(&mut self, id: u64, found: &mut Vec<Found>) -> Option<Vec<(Stamp, Found)>> {
        let asked = self.asked.remove(&id)?;
        let mut found: BTreeMap<_, _> = found.drain(..).map(|it| (it.position, it)).collect();
        let rule = |(position, accused): (Position, Accused)| {
            let mut ruling =
                found.remove(&position).unwrap_or(Found::new(position, Judgement::default()));
            let is_firm = ruling.judgement.violations.len() >= accused.judgement.violations.len();
            if !is_firm && accused.stage != Stage::Search {
                let must_wait = accused.stage == Stage::Wary;
                let stage = if must_wait { Stage::First } else { Stage::Search };
                self.waiting.insert(position, Accused { stage, must_wait, ..accused });
                return None;
            }
            // Whatever no shard could weigh stays a suspicion. No kind is ever dropped here.
            let Judgement { violations, unexpected, mut suspected, doubt, .. } = accused.judgement;
            suspected.extend(violations);
            ruling.judgement.merge(Judgement { suspected, doubt, ..Judgement::default() });
            ruling.judgement.unexpected = unexpected;
            if !ruling.judgement.suspected.is_empty() {
                ruling.judgement.doubt.get_or_insert(Reason::Stale);
            }
            Some((accused.stamp, ruling))
        };
        let rulings = Vec::from_iter(asked.into_iter().filter_map(rule));
        self.ruled = if self.first().is_some() { self.ruled + rulings.len() } else { 0 };
        Some(rulings)
    }
}
