//! Follows a few headers through the log, on an engine that holds only their rules.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use hopcheck_engine::Engine;
use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{Fault, Header, Judgement, Moment, Name, Op, Port, Position, Step};

use super::{PROBES_PER_FAULT, causes_behind, meets};
use crate::moments::{before, moment_of};
use crate::register::{Register, id_of};
use crate::sieve::{Sieve, engine_for, unsifted};
use crate::waivers::{Given, Occasion};

/// Looks at probes, times the network's switches, after which a replay stops being thorough.
const THOROUGH_WORK: usize = 600_000;
/// And after which it only applies steps, and looks again at its end: some seconds.
const MOST_WORK: usize = 20_000_000;
/// A fault is young for this many steps. Most that clear do so soon, so their probes come first.
const YOUNG_STEPS: u64 = 50_000;
/// Seeing whether a step is near this many probes costs about one look.
const SCANS_PER_LOOK: usize = 1024;

/// What each probe was last seen to have. `None` if it has yet to be looked at.
pub(super) type Seen = BTreeMap<Header, Option<Vec<Fault>>>;

pub(super) struct Replay<'a> {
    engine: Engine,
    register: &'a mut Register,
    seen: &'a mut Seen,
    sieve: Sieve,
    /// Probes that are kept although they have no fault, since they will.
    pub awaited: BTreeSet<Header>,
    /// The probes of young faults, and since when.
    young: BTreeMap<Header, Position>,
    /// Probes that steps have touched since they were looked at.
    stale: BTreeSet<Header>,
    /// Faults that gained or lost a probe, or whose probes were looked at again.
    pub touched: BTreeSet<Name>,
    /// Those that have lost one since the last step was settled.
    shrunk: Vec<Name>,
    work: usize,
    looks: usize,
    /// See [`Limits::looks`](crate::Limits).
    pub most_looks: usize,
}

impl<'a> Replay<'a> {
    /// Starts at a position, with the probes in `seen`. `later` ones may join.
    pub fn new(
        ledger: &Ledger,
        position: Position,
        (register, seen): (&'a mut Register, &'a mut Seen),
        later: impl Iterator<Item = Header>,
    ) -> Result<Self, Error> {
        let headers: Vec<Header> = seen.keys().copied().chain(later).collect();
        let (engine, sieve) = engine_for(ledger, position, headers)?;
        let dated = register.open.values().filter(|it| it.tracked.opened.switch.is_some());
        let young =
            dated.flat_map(|it| it.probes.iter().map(|&own| (own, it.tracked.opened.position)));
        let young = young.collect();
        let (awaited, stale, touched, shrunk, work, looks) = Default::default();
        Ok(Self {
            engine,
            register,
            seen,
            sieve,
            awaited,
            young,
            stale,
            touched,
            shrunk,
            work,
            looks,
            most_looks: usize::MAX,
        })
    }

    /// Looks at the probes that have yet to be.
    pub fn look_at_new(&mut self, moment: &Moment) {
        let unseen = self.seen.iter().filter(|(_, faults)| faults.is_none());
        for header in unseen.map(|(&header, _)| header).collect::<Vec<_>>() {
            self.look(header, moment, None);
        }
    }

    /// Follows the steps after `from`, through `to`. `joining` has the probes that join at some.
    pub fn run(
        &mut self,
        ledger: &Ledger,
        (from, to): (Position, Position),
        joining: &BTreeMap<Position, Vec<Header>>,
        now_ms: u64,
    ) -> Result<(), Error> {
        self.look_at_new(&before(from, now_ms));
        for verdict in ledger.verdicts(from).take((to.0 - from.0) as usize) {
            let (placed, judgement) = verdict?;
            if self.sieve.is_spoilt_by(&placed.step) {
                let earlier = Position(placed.position.0 - 1);
                (self.engine, self.sieve) = unsifted(ledger, earlier, self.engine.scope())?;
            }
            let joining = joining.get(&placed.position).map_or(&[][..], Vec::as_slice);
            self.follow(&placed, (&judgement, Given::to(ledger, &placed)?), joining, now_ms);
        }
        self.catch_up(&before(to, now_ms));
        Ok(())
    }

    /// Applies a step. `joining` become probes, and are looked at on both sides of it.
    fn follow(
        &mut self,
        placed: &Placed,
        (judgement, given): (&Judgement, Given),
        joining: &[Header],
        now_ms: u64,
    ) {
        let footprint = placed.step.footprint();
        if !footprint.touches(self.engine.scope())
            && !self.engine.mirrored().is_written_by(&placed.step)
        {
            return;
        }
        if self.looks > self.most_looks || self.work > MOST_WORK {
            if self.stale.len() < self.seen.len() {
                self.stale.extend(self.seen.keys());
            }
            self.engine.apply(&self.sieve.trimmed(&placed.step));
            let network = &self.engine.network().clone();
            let occasion = Occasion { judgement, given, network };
            return self.take_witnesses(&occasion, joining);
        }
        let is_thorough = self.work < THOROUGH_WORK;
        self.young.retain(|_, since| since.0 + YOUNG_STEPS > placed.position.0);
        self.young.extend(joining.iter().map(|&header| (header, placed.position)));
        self.looks += self.seen.len() / SCANS_PER_LOOK;
        let earlier = before(Position(placed.position.0 - 1), now_ms);
        for &header in joining {
            if self.stale.contains(&header) || !self.seen.contains_key(&header) {
                self.look(header, &earlier, None);
            }
        }
        self.settle(&earlier);
        let step = self.sieve.trimmed(&placed.step);
        self.engine.apply(&step);
        // The fault may have stood before, or stand still, for a header that is no probe.
        let moment = Moment { unsure: true, ..moment_of(placed, self.engine.network(), now_ms) };
        let network = &self.engine.network().clone();
        let occasion = Occasion { judgement, given, network };
        let changed = self.changed_switches(&step);
        let mut due: BTreeSet<Header> = joining.iter().copied().collect();
        for (&header, faults) in self.seen.iter().filter(|(header, _)| meets(&footprint, header)) {
            // A step off its witnesses' paths seldom ends a fault, and is seen when the replay ends.
            let mut hops = faults.iter().flatten().flat_map(|fault| fault.witness.hops());
            let is_awaited = self.awaited.contains(&header);
            let mut is_near =
                || changed.as_ref().is_none_or(|it| hops.any(|hop| it.contains(&hop.switch)));
            let is_due = is_thorough
                || is_awaited && !judgement.is_safe()
                || (is_awaited || self.young.contains_key(&header)) && is_near();
            let set = if is_due { &mut due } else { &mut self.stale };
            set.insert(header);
        }
        for header in due {
            self.look(header, &moment, Some(&occasion));
            let is_clean = self.seen[&header].as_ref().is_some_and(Vec::is_empty);
            if is_clean && !self.awaited.contains(&header) {
                self.seen.remove(&header);
            }
        }
        self.take_witnesses(&occasion, joining);
        self.settle(&moment);
    }

    /// Looks at every probe that a step may have affected unseen.
    fn catch_up(&mut self, moment: &Moment) {
        while let Some(&header) = self.stale.first() {
            self.look(header, moment, None);
        }
        self.settle(moment);
    }

    /// `headers` are those of the witnesses of the step that was just applied.
    fn take_witnesses(&mut self, occasion: &Occasion, headers: &[Header]) {
        let judgement = occasion.judgement;
        if judgement.unexpected && self.register.has_expected() {
            let kinds = judgement.kinds();
            let ids = headers.iter().flat_map(|it| causes_behind(&mut self.engine, it, &kinds));
            ids.for_each(|id| self.register.alarm(&id));
        }
    }

    /// Gives a fault the witness and destinations of its probes.
    pub fn refresh(&mut self, id: &Name) {
        let Some(record) = self.register.open.get_mut(id) else { return };
        let seen = record.probes.iter().filter_map(|header| self.seen.get(header)?.as_ref());
        let own = seen.flatten().filter(|fault| id_of(fault) == *id).cloned();
        if let Some(fault) = Fault::merge(own).pop() {
            // Probes say nothing of the destinations that an audit counted.
            let counted = Some(record.tracked.fault.prefix_count());
            let prefixes = counted.filter(|&it| it > PROBES_PER_FAULT as u64);
            record.tracked.fault = Fault { prefixes, ..fault };
        }
    }

    /// Works out a fault's blast radius. Its witness's header must be a probe.
    pub fn measure(&mut self, id: &Name) {
        if let Some(record) = self.register.open.get_mut(id) {
            record.tracked.blast = self.engine.blast(&record.tracked.fault);
        }
    }

    fn look(&mut self, header: Header, moment: &Moment, occasion: Option<&Occasion>) {
        self.work += self.engine.network().switch_slots();
        self.looks += 1;
        self.stale.remove(&header);
        // A header that is too complex ends no fault, and takes the work of a whole replay.
        let Some(faults) = self.engine.faults_of(&header) else {
            self.work += MOST_WORK;
            self.seen.entry(header).or_default();
            return;
        };
        let ids: Vec<Name> = faults.iter().map(id_of).collect();
        for (id, record) in self.register.open.iter_mut().filter(|(id, _)| !ids.contains(id)) {
            if record.probes.remove(&header) {
                self.shrunk.push(id.clone());
            }
        }
        let is_alarm = occasion.is_some_and(|it| it.judgement.unexpected);
        for fault in &faults {
            if let Some(record) = self.register.sight(fault, moment, occasion) {
                record.tracked.expected &= !(record.probes.insert(header) && is_alarm);
            }
        }
        self.touched.extend(ids);
        self.seen.insert(header, Some(faults));
    }

    fn settle(&mut self, moment: &Moment) {
        for id in std::mem::take(&mut self.shrunk) {
            if self.register.open.get(&id).is_some_and(|record| record.probes.is_empty()) {
                self.register.clear(&id, moment);
            }
            self.touched.insert(id);
        }
    }

    /// `None` if it may be any.
    fn changed_switches(&self, step: &Step) -> Option<HashSet<Name>> {
        let network = self.engine.network();
        let peers = step.ops().filter_map(|(switch, op)| match op {
            Op::SetPort { port, .. } => match network.switch(switch).ports.get(port)? {
                Port::Link { peer, .. } => Some(*peer),
                Port::Edge => None,
            },
            _ => None,
        });
        let switches = step.changes.iter().map(|change| change.switch).chain(peers);
        let names = || switches.map(|switch| network.switch_name(switch).clone()).collect();
        (step.edits.is_empty() && step.intents.is_none()).then(names)
    }
}
