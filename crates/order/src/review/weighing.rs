//! Unsafe steps that wait to be weighed.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use hopcheck_model::{
    Footprint, Judgement, Kind, Network, Position, Prefix, Reason, Row, Step, SwitchId, Violation,
};

use super::Found;
use crate::{Sequencer, Settings, Stamp, Timing};

/// Searches for firm witnesses and other weighings each have this many. More would only queue up in
/// the shards, where each would rewind on its own.
const MOST_IN_FLIGHT: usize = 4;

#[derive(Debug)]
struct Accused {
    stamp: Stamp,
    switch: Option<SwitchId>,
    footprint: Footprint,
    judgement: Judgement,
    /// On the steady clock. It isn't delayed past this for reports that may never come.
    deadline_us: u64,
    /// Its first witnesses have proved doubtful. Until then only their shards are asked, about them.
    needs_search: bool,
}

/// Steps that are ready, to be asked about together.
pub(super) struct Batch {
    pub steps: Vec<(Position, Option<Judgement>)>,
    pub footprint: Footprint,
    pub latest_us: u64,
}

#[derive(Debug, Default)]
pub(super) struct Weighing {
    waiting: BTreeMap<Position, Accused>,
    asked: BTreeMap<u64, BTreeMap<Position, Accused>>,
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
        let (footprint, needs_search) = (step.footprint(), false);
        let accused = Accused { stamp, switch, footprint, judgement, deadline_us, needs_search };
        self.waiting.insert(position, accused);
    }

    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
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
        id: u64,
        sequencer: &Sequencer<T>,
        settings: &Settings,
        network: &Network,
    ) -> Option<Batch> {
        let has_room = |needs_search| {
            let firsts = self.asked.values().filter_map(|steps| steps.values().next());
            firsts.filter(|it| it.needs_search == needs_search).count() < MOST_IN_FLIGHT
        };
        // A switch that reports no progress may have an earlier change on its way.
        let all_report =
            LazyCell::new(|| network.switches().all(|it| sequencer.reports_progress(it.0)));
        let rests_on_reports = |witness: &Violation| {
            if witness.kind != Kind::Loop || witness.finding == Some(Row::CutsOff) {
                return *all_report;
            }
            let mut switches = witness.hops().filter_map(|hop| network.switch_id(&hop.switch));
            switches.all(|switch| sequencer.reports_progress(switch))
        };
        let is_ready = |accused: &Accused| {
            let as_of_us = accused.stamp.as_of_us();
            let is_timed = accused.stamp.timing != Timing::Untimed;
            let near_us = if is_timed { settings.near_us() } else { 0 };
            // The switch that sent a late report is likely to be catching up right now.
            let own_us = accused
                .switch
                .filter(|_| accused.stamp.is_late())
                .and_then(|it| sequencer.known_until_us(it));
            accused.deadline_us <= sequencer.steady_us()
                || (sequencer.is_settled(as_of_us + near_us)
                    && own_us.is_none_or(|own_us| own_us >= as_of_us)
                    && (!is_timed || accused.judgement.violations.iter().all(rests_on_reports)))
        };
        // A search may be long, so the others don't go with it.
        let needs_search = self
            .waiting
            .values()
            .find(|it| has_room(it.needs_search) && is_ready(it))?
            .needs_search;
        let is_taken = |_: &_, it: &mut Accused| it.needs_search == needs_search && is_ready(it);
        let ready: BTreeMap<_, _> = self.waiting.extract_if(.., is_taken).collect();
        let latest_us = ready.values().map(|accused| accused.stamp.as_of_us()).max()?;
        let routes = ready.values().map(|accused| match &accused.footprint {
            _ if !accused.needs_search => {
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
        let known = |it: &Accused| (!it.needs_search).then(|| it.judgement.clone());
        let steps = ready.iter().map(|(&position, accused)| (position, known(accused))).collect();
        self.asked.insert(id, ready);
        Some(Batch { steps, footprint, latest_us })
    }

    /// The final judgements of the steps in question `id`, if that was a weighing.
    pub fn rule(&mut self, id: u64, found: &mut Vec<Found>) -> Option<Vec<(Stamp, Found)>> {
        let asked = self.asked.remove(&id)?;
        let mut found: BTreeMap<_, _> = found.drain(..).map(|it| (it.position, it)).collect();
        let rule = |(position, accused): (Position, Accused)| {
            let mut ruling =
                found.remove(&position).unwrap_or(Found::new(position, Judgement::default()));
            let is_firm = ruling.judgement.violations.len() >= accused.judgement.violations.len();
            if !is_firm && !accused.needs_search {
                self.waiting.insert(position, Accused { needs_search: true, ..accused });
                return None;
            }
            // Whatever no shard could weigh stays a suspicion. No kind is ever dropped here.
            let Judgement { violations, unexpected, mut suspected, doubt } = accused.judgement;
            suspected.extend(violations);
            ruling.judgement.merge(Judgement { suspected, doubt, ..Judgement::default() });
            ruling.judgement.unexpected = unexpected;
            if !ruling.judgement.suspected.is_empty() {
                ruling.judgement.doubt.get_or_insert(Reason::Stale);
            }
            Some((accused.stamp, ruling))
        };
        Some(asked.into_iter().filter_map(rule).collect())
    }
}
