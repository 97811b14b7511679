//! Follows a few headers through the log, on an engine that holds only their rules.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use hopcheck_cluster::reads;
use hopcheck_engine::Engine;
use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{
    Fault, Footprint, Header, Judgement, Key, KeyRange, Match, Moment, Name, Network, Op, Port,
    Position, Prefix, Step, Violation,
};

use crate::register::{Register, id_of};
use crate::tracker::{before, moment_of};

/// Looks at probes, times the network's switches, after which a replay stops being thorough.
const THOROUGH_WORK: usize = 600_000;
/// Seeing whether a step is near this many probes costs about one look.
const SCANS_PER_LOOK: usize = 64;
pub(crate) const PROBES_PER_FAULT: usize = 8;

/// What each probe was last seen to have. `None` if it has yet to be looked at.
pub(crate) type Seen = BTreeMap<Header, Option<Vec<Fault>>>;

pub(crate) struct Replay<'a> {
    pub engine: Engine,
    register: &'a mut Register,
    seen: &'a mut Seen,
    sieve: Sieve,
    /// Probes that are kept although they have no fault, since they will.
    pub awaited: BTreeSet<Header>,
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
        let scope = headers
            .iter()
            .map(|it| KeyRange::of(it.vrf, Prefix::host(it.family, it.dst)))
            .collect();
        let targets = ledger.head().targets;
        let mut sieve =
            Sieve { headers: targets.is_empty().then_some(headers), known: HashMap::default() };
        let engine = reads::engine_at(ledger, position, &scope, &targets, |op| sieve.keeps(op))?;
        let (awaited, stale, touched, shrunk, work, looks) = Default::default();
        Ok(Self {
            engine,
            register,
            seen,
            sieve,
            awaited,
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

    /// Applies a step. `joining` become probes, and are looked at on both sides of it.
    pub fn follow(
        &mut self,
        placed: &Placed,
        judgement: &Judgement,
        joining: &[Header],
        now_ms: u64,
    ) {
        let footprint = placed.step.footprint();
        if !footprint.touches(self.engine.scope())
            && !self.engine.mirrored().is_written_by(&placed.step)
        {
            return;
        }
        if self.looks > self.most_looks {
            if self.stale.len() < self.seen.len() {
                self.stale.extend(self.seen.keys());
            }
            return self.engine.apply(&self.sieve.trimmed(&placed.step));
        }
        self.looks += self.seen.len() / SCANS_PER_LOOK;
        for &header in joining {
            if self.stale.contains(&header) || !self.seen.contains_key(&header) {
                self.look(header, &before(Position(placed.position.0 - 1), now_ms), None);
            }
        }
        self.settle(&before(Position(placed.position.0 - 1), now_ms));
        let step = self.sieve.trimmed(&placed.step);
        self.engine.apply(&step);
        // The fault may have stood before, or stand still, for a header that is no probe.
        let moment = Moment { unsure: true, ..moment_of(placed, self.engine.network(), now_ms) };
        let changed = self.changed_switches(&step);
        let mut due: BTreeSet<Header> = joining.iter().copied().collect();
        for (&header, faults) in self.seen.iter().filter(|(header, _)| meets(&footprint, header)) {
            // A step off its witnesses' paths seldom ends a fault, and is seen when the replay ends.
            let mut hops = faults.iter().flatten().flat_map(|fault| fault.witness.hops());
            let is_near =
                changed.as_ref().is_none_or(|it| hops.any(|hop| it.contains(&hop.switch)));
            let is_due = is_near
                || self.work < THOROUGH_WORK
                || self.awaited.contains(&header) && !judgement.is_safe();
            let set = if is_due { &mut due } else { &mut self.stale };
            set.insert(header);
        }
        for header in due {
            self.look(header, &moment, Some(judgement));
            let is_clean = self.seen[&header].as_ref().is_some_and(Vec::is_empty);
            if is_clean && !self.awaited.contains(&header) {
                self.seen.remove(&header);
            }
        }
        self.settle(&moment);
    }

    /// Looks at every probe that a step may have affected unseen.
    pub fn catch_up(&mut self, moment: &Moment) {
        while let Some(&header) = self.stale.first() {
            self.look(header, moment, None);
        }
        self.settle(moment);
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

    fn look(&mut self, header: Header, moment: &Moment, judgement: Option<&Judgement>) {
        self.work += self.engine.network().switch_slots();
        self.looks += 1;
        self.stale.remove(&header);
        let faults = self.engine.faults_of(&header);
        let ids: Vec<Name> = faults.iter().map(id_of).collect();
        for (id, record) in self.register.open.iter_mut().filter(|(id, _)| !ids.contains(id)) {
            if record.probes.remove(&header) {
                self.shrunk.push(id.clone());
            }
        }
        let expected = judgement.is_some_and(Judgement::is_expected);
        let is_alarm = judgement.is_some_and(|judgement| judgement.unexpected);
        for fault in &faults {
            if let Some(record) = self.register.sight(fault, moment, expected) {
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

fn meets(footprint: &Footprint, header: &Header) -> bool {
    let Footprint::Routes(routes) = footprint else { return true };
    routes.iter().any(|&(vrf, dst)| KeyRange::of(vrf, dst).holds(Key::of(header)))
}

/// Keeps the engine's filter lists short.
struct Sieve {
    /// Every header that is a probe at some time. `None` if rewrites may turn them into others.
    headers: Option<Vec<Header>>,
    /// Whether a match holds any of them.
    known: HashMap<Match, bool>,
}

impl Sieve {
    /// False for a filter that matches no probe.
    fn keeps(&mut self, op: &Op) -> bool {
        let (Op::SetFilter(filter), Some(headers)) = (op, &self.headers) else { return true };
        let holds_any = |matching: &Match| headers.iter().any(|header| matching.holds(header));
        *self.known.entry(filter.matching).or_insert_with_key(holds_any)
    }

    fn trimmed(&mut self, step: &Step) -> Step {
        let mut step = step.clone();
        for op in step.changes.iter_mut().flat_map(|change| &mut change.ops) {
            if let (false, Op::SetFilter(filter)) = (self.keeps(op), &*op) {
                *op = Op::DeleteFilter { id: filter.id.clone() };
            }
        }
        step
    }
}

/// Each of a witness's addresses begins with a prefix that holds it.
pub(crate) fn listed_prefixes(witness: &Violation) -> impl Iterator<Item = Prefix> {
    witness.addresses.iter().filter_map(|it| it.split(' ').next()?.parse().ok())
}

/// The witness's header, and the same for the first address of some other destinations that it lists.
pub(crate) fn headers_like(
    witness: &Violation,
    network: &Network,
) -> impl Iterator<Item = Header> + use<> {
    let own = witness.header.resolve(network);
    let others = listed_prefixes(witness).filter_map(|prefix| {
        let own = own.filter(|own| !prefix.holds(own.family, own.dst))?;
        let src = if own.family == prefix.family() { own.src } else { 0 };
        Some(Header { family: prefix.family(), dst: prefix.bits(), src, ..own })
    });
    own.into_iter().chain(others).take(PROBES_PER_FAULT).collect::<Vec<_>>().into_iter()
}
