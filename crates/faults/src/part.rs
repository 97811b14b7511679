//! The causes that stand in one range of destinations, followed exactly from step to step.

use std::collections::BTreeMap;

use hopcheck_cluster::reads;
use hopcheck_engine::{Audit, Engine, Watch};
use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{
    Blast, Fault, Footprint, Header, Judgement, Key, KeyRange, Name, Position, Scope,
};

use crate::probes::{causes_behind, headers_like};
use crate::register::id_of;

/// While the log is busy, a fault's prefixes are counted once it has stood for this many steps.
const UNCOUNTED_STEPS: u64 = 100_000;
/// After a round of fewer steps, even its new faults are measured.
const FEW_STEPS: usize = 1000;

pub(crate) struct Stand {
    pub fault: Fault,
    pub blast: Option<Blast>,
    /// Headers that have it. Empty until they have been chosen, with the blast radius.
    pub probes: Vec<Header>,
    /// Where it came, if its prefixes haven't been counted since.
    uncounted: Option<Position>,
}

pub(crate) struct Part {
    range: KeyRange,
    /// With the tables, if they are loaded.
    watch: Option<Box<Watch>>,
    /// `None` until it has been audited.
    stands: Option<BTreeMap<Name, Stand>>,
    /// Whether a step has touched it since its faults' prefixes were counted.
    pub is_uncounted: bool,
    /// Whether a count has found other causes than stood, so that no step is to blame for them.
    has_drifted: bool,
    /// How many it held at first, and after its last round.
    rules: [usize; 2],
}

/// The steps after a position.
pub(crate) struct Stretch<'a> {
    pub from: Position,
    pub steps: &'a [(Placed, Judgement)],
    pub footprints: &'a [Footprint],
    /// Whether there is time to count the prefixes of all faults.
    pub counts: bool,
    /// Whether a fault that is open, or that one of the steps opens, may be expected.
    pub expects: bool,
    /// Whether the tables stay loaded afterwards.
    pub stays: bool,
    /// Whether to break off.
    pub is_over: &'a (dyn Fn() -> bool + Sync),
}

pub(crate) enum Event {
    /// With whether it is sure to have come by this step.
    Came(Box<Fault>, bool),
    Went(Name, bool),
    /// An unexpected finding has this cause behind it.
    Alarmed(Name),
}

/// What happened in one part.
#[derive(Default)]
pub(crate) struct Trail {
    /// What stood before the first step. `None` if it was broken off before that was known.
    pub start: Option<Audit>,
    /// Each with the number of its step, in order.
    pub events: Vec<(usize, Event)>,
    /// How many steps were followed.
    pub followed: usize,
}

impl Part {
    pub fn new(range: KeyRange) -> Self {
        Self {
            range,
            watch: None,
            stands: None,
            is_uncounted: false,
            has_drifted: false,
            rules: [0; 2],
        }
    }

    /// How many rules it has gained.
    pub fn growth(&self) -> usize {
        self.rules[1].saturating_sub(self.rules[0])
    }

    pub fn stands(&self) -> impl Iterator<Item = (&Name, &Stand)> {
        self.stands.iter().flatten()
    }

    /// The part means nothing afterwards unless it has followed every step.
    pub fn follow(&mut self, ledger: &Ledger, stretch: &Stretch) -> Result<Trail, Error> {
        let (scope, targets) = (Scope::from(self.range), ledger.head().targets);
        let faults = self.stands().map(|(_, stand)| stand.fault.clone()).collect();
        let start = self.stands.is_some().then(|| Audit { faults, ..Audit::default() });
        let mut trail = Trail { start, ..Trail::default() };
        let is_own = |number: usize| {
            stretch.footprints[number].touches(&scope)
                || targets.is_written_by(&stretch.steps[number].0.step)
        };
        self.is_uncounted |= (0..stretch.steps.len()).any(is_own);
        if self.stands.is_some() && !self.is_uncounted {
            return Ok(Trail { followed: stretch.steps.len(), ..trail });
        } else if (stretch.is_over)() {
            return Ok(trail);
        }
        let loaded = self
            .watch
            .take()
            .and_then(|mut watch| (*watch.engine().mirrored() == targets).then_some(watch));
        let mut watch = match loaded {
            Some(watch) => watch,
            None => {
                let engine = reads::engine_at(ledger, stretch.from, &scope, &targets, |_| true)?;
                if self.stands.is_none() {
                    self.rules[0] = rules_of(&engine);
                }
                let mut watch = Box::new(Watch::new(engine));
                let audit = watch.count();
                self.take_count(audit.faults.clone());
                trail.start.get_or_insert(audit);
                watch
            }
        };
        for (number, (placed, judgement)) in stretch.steps.iter().enumerate() {
            if is_own(number) {
                if (stretch.is_over)() {
                    return Ok(trail);
                }
                let mut events = self.follow_step(&mut watch, placed);
                if stretch.expects && judgement.unexpected {
                    events.extend(alarmed(watch.engine(), judgement));
                }
                trail.events.extend(events.into_iter().map(|event| (number, event)));
            }
            trail.followed += 1;
        }
        let to = stretch.steps.last().map_or(stretch.from, |(placed, _)| placed.position);
        let is_old = |since: Position| since.0 + UNCOUNTED_STEPS <= to.0;
        let is_due = self.stands().any(|(_, stand)| stand.uncounted.is_some_and(is_old));
        if self.is_uncounted && (is_due || stretch.counts || !stretch.stays) {
            self.take_count(watch.count().faults);
            self.is_uncounted = false;
        }
        let stands = self.stands.iter_mut().flat_map(BTreeMap::values_mut);
        // In a wave most faults are gone by the next round, and aren't worth a pass over the network.
        let lasts = |it: &Stand| {
            stretch.steps.len() < FEW_STEPS
                || it.uncounted.is_none_or(|since| since <= stretch.from)
        };
        let unmeasured = stands.filter(|it| it.probes.is_empty() && lasts(it));
        unmeasured.for_each(|it| it.measure(watch.engine()));
        self.rules[1] = rules_of(watch.engine());
        self.watch = stretch.stays.then_some(watch);
        Ok(trail)
    }

    fn follow_step(&mut self, watch: &mut Watch, placed: &Placed) -> Vec<Event> {
        let (stands, mut events) = (self.stands.get_or_insert_default(), Vec::new());
        if watch.follow(&placed.step) {
            let is_sure = !std::mem::take(&mut self.has_drifted) && watch.too_complex().is_empty();
            let faults: BTreeMap<Name, Fault> = watch.faults().map(|it| (id_of(&it), it)).collect();
            let gone = stands.extract_if(.., |id, _| !faults.contains_key(id));
            events.extend(gone.map(|(id, _)| Event::Went(id, is_sure)));
            for (id, fault) in faults {
                let stand = stands.entry(id).or_insert_with(|| {
                    events.push(Event::Came(fault.clone().into(), is_sure));
                    Stand { uncounted: Some(placed.position), ..Stand::new(fault.clone()) }
                });
                if stand.fault.witness != fault.witness {
                    stand.fault.witness = fault.witness;
                    stand.probes.clear();
                }
            }
        }
        events
    }

    /// A count lists the causes that stood already, unless something was too complex.
    fn take_count(&mut self, faults: Vec<Fault>) {
        let counted: BTreeMap<Name, Stand> =
            faults.into_iter().map(|fault| (id_of(&fault), Stand::new(fault))).collect();
        let Some(stands) = &mut self.stands else { return self.stands = Some(counted) };
        self.has_drifted = !stands.keys().eq(counted.keys());
        counted.into_iter().for_each(|(id, new)| _ = stands.entry(id).and_modify(|it| *it = new));
    }
}

impl Stand {
    fn new(fault: Fault) -> Self {
        Self { fault, blast: None, probes: Vec::new(), uncounted: None }
    }

    fn measure(&mut self, engine: &mut Engine) {
        let (id, mut like) =
            (id_of(&self.fault), headers_like(&self.fault.witness, engine.network()));
        self.probes.extend(like.next());
        self.probes.extend(like.filter(|header| {
            engine.scope().holds(Key::of(header))
                && engine.faults_of(header).iter().any(|it| id_of(it) == id)
        }));
        self.blast = engine.blast(&self.fault);
    }
}

fn alarmed(engine: &mut Engine, judgement: &Judgement) -> Vec<Event> {
    let (network, scope) = (engine.network().clone(), engine.scope().clone());
    let headers = judgement.violations.iter().filter_map(|it| it.header.resolve(&network));
    let (own, kinds) = (headers.filter(|it| scope.holds(Key::of(it))), judgement.kinds());
    own.flat_map(|it| causes_behind(engine, &it, &kinds)).map(Event::Alarmed).collect()
}

fn rules_of(engine: &Engine) -> usize {
    let stats = engine.stats();
    (stats.routes + stats.filters) as usize
}
