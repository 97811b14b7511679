//! The causes that stand in one range of destinations, followed exactly from step to step.
//!
//! A step opens or ends a cause only among the destinations that it touches, so only those are
//! audited after it. A cause whose witness lies elsewhere still stands. One that has lost its witness
//! is looked for in its *extent*, outside which it surely doesn't stand in this part.

use std::collections::BTreeMap;

use hopcheck_cluster::reads;
use hopcheck_engine::{Audit, Engine};
use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{Fault, Judgement, Key, KeyRange, Name, Position, Scope};

use crate::register::id_of;

/// An extent with more ranges becomes the whole part.
const MOST_RANGES: usize = 256;

#[derive(Clone)]
struct Stand {
    fault: Fault,
    /// The destination of its witness.
    key: Key,
    extent: Scope,
}

#[derive(Clone)]
pub(crate) struct Part {
    range: KeyRange,
    /// `None` until it has been audited.
    stands: Option<BTreeMap<Name, Stand>>,
}

/// The steps after a position, each with destinations that hold all that it may alter.
pub(crate) struct Stretch<'a> {
    pub from: Position,
    pub steps: &'a [(Placed, Judgement)],
    pub touched: &'a [Scope],
    /// Whether to break off.
    pub is_over: &'a (dyn Fn() -> bool + Sync),
}

pub(crate) enum Event {
    Came(Box<Fault>),
    Went(Name),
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
        Self { range, stands: None }
    }

    pub fn faults(&self) -> impl Iterator<Item = (&Name, &Fault)> {
        self.stands.iter().flatten().map(|(id, stand)| (id, &stand.fault))
    }

    /// The part means nothing afterwards unless it has followed every step.
    pub fn follow(&mut self, ledger: &Ledger, stretch: &Stretch) -> Result<Trail, Error> {
        let known =
            || Audit { faults: self.faults().map(|it| it.1.clone()).collect(), ..Audit::default() };
        let mut trail = Trail { start: self.stands.is_some().then(known), ..Trail::default() };
        let scope = self.needed_for(stretch.touched);
        if scope.ranges().is_empty() {
            return Ok(Trail { followed: stretch.steps.len(), ..trail });
        } else if (stretch.is_over)() {
            return Ok(trail);
        }
        let targets = ledger.head().targets;
        let engine = reads::engine_at(ledger, stretch.from, &scope, &targets, |_| true)?;
        let stands = self.stands.get_or_insert_default();
        let mut follower = Follower { engine, stands, events: Vec::new() };
        if trail.start.is_none() {
            trail.start = Some(follower.audit(&scope));
            follower.events.clear();
        }
        for (placed, judgement) in stretch.steps.iter().take_while(|_| !(stretch.is_over)()) {
            follower.follow(placed, judgement);
            trail.events.extend(follower.events.drain(..).map(|it| (trail.followed, it)));
            trail.followed += 1;
        }
        if self.range == KeyRange::ALL && trail.followed > 0 {
            // A fault that was last seen after a narrow step lacks its other addresses.
            follower.audit(&scope);
        }
        for stand in stands.values_mut().filter(|it| it.extent.ranges().len() > MOST_RANGES) {
            stand.extent = self.range.into();
        }
        Ok(trail)
    }

    /// The destinations whose tables it takes to follow steps that touch these.
    fn needed_for(&self, touched: &[Scope]) -> Scope {
        let own: Scope = touched.iter().flat_map(|it| it.within(self.range)).collect();
        match &self.stands {
            Some(_) if own.ranges().is_empty() => own,
            Some(stands) if self.range != KeyRange::ALL => {
                let at_risk = stands.values().filter(|stand| own.holds(stand.key));
                union(at_risk.map(|stand| &stand.extent).chain([&own]))
            }
            _ => self.range.into(),
        }
    }
}

struct Follower<'a> {
    engine: Engine,
    stands: &'a mut BTreeMap<Name, Stand>,
    /// Of the latest step.
    events: Vec<Event>,
}

impl Follower<'_> {
    fn follow(&mut self, placed: &Placed, judgement: &Judgement) {
        let touched = self.engine.apply_and_locate(&placed.step);
        if touched.ranges().is_empty() {
            return;
        }
        self.audit(&touched);
        // An alarm about a fault that was expected so far means that it has grown past that.
        for witness in judgement.violations.iter().filter(|_| judgement.unexpected) {
            let header = witness.header.resolve(self.engine.network());
            let header = header.filter(|it| self.engine.scope().holds(Key::of(it)));
            let faults = header.into_iter().flat_map(|it| self.engine.faults_of(&it));
            let grown = faults.filter(|it| judgement.kinds().contains(&it.witness.kind));
            self.events.extend(grown.map(|it| Event::Alarmed(id_of(&it))));
        }
    }

    /// Takes in that causes may have come or gone among these destinations, and nowhere else.
    fn audit(&mut self, touched: &Scope) -> Audit {
        let (audit, lost) = self.look(touched);
        let extents = union(lost.iter().map(|id| &self.stands[id].extent).chain([touched]));
        let (is_sure, gone) = match extents == *touched {
            true => (audit.too_complex.is_empty(), lost),
            false => {
                let extents = union(lost.iter().map(|id| &self.stands[id].extent));
                let wider = self.engine.audit_within(&extents);
                let mut gone = lost;
                for fault in &wider.faults {
                    let Some(place) = gone.iter().position(|id| *id == id_of(fault)) else {
                        continue;
                    };
                    let key = self.key_of(fault);
                    let stand = self.stands.get_mut(&gone.swap_remove(place)).expect("it stood");
                    (stand.fault, stand.key) = (fault.clone(), key);
                }
                (audit.too_complex.is_empty() && wider.too_complex.is_empty(), gone)
            }
        };
        for id in gone.into_iter().filter(|_| is_sure) {
            self.stands.remove(&id);
            self.events.push(Event::Went(id));
        }
        audit
    }

    /// Audits these destinations, and returns the causes that have lost their witnesses there.
    fn look(&mut self, touched: &Scope) -> (Audit, Vec<Name>) {
        let audit = self.engine.audit_within(touched);
        let at_risk = self.stands.iter().filter(|(_, stand)| touched.holds(stand.key));
        let mut lost: Vec<Name> = at_risk.map(|(id, _)| id.clone()).collect();
        for fault in &audit.faults {
            let (id, key) = (id_of(fault), self.key_of(fault));
            let was_at_risk = lost.binary_search(&id).map(|place| lost.remove(place)).is_ok();
            let stand = self.stands.entry(id).or_insert_with(|| {
                self.events.push(Event::Came(fault.clone().into()));
                Stand { fault: fault.clone(), key, extent: Scope::default() }
            });
            stand.extent = union([&stand.extent, touched]);
            if was_at_risk {
                (stand.fault, stand.key) = (fault.clone(), key);
            }
        }
        (audit, lost)
    }

    fn key_of(&self, fault: &Fault) -> Key {
        let header = fault.witness.header.resolve(self.engine.network());
        Key::of(&header.expect("the engine named its VRF"))
    }
}

fn union<'a>(scopes: impl IntoIterator<Item = &'a Scope>) -> Scope {
    scopes.into_iter().flat_map(Scope::ranges).copied().collect()
}
