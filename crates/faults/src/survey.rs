//! Gives each cause the history that an audit of all tables after every step would.
//!
//! The destinations are cut into [`Part`]s, which follow the steps independently, a few at a time.
//! A cause opens when it comes to its first part, and clears when it goes from its last.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_cluster::reads;
use hopcheck_engine::Audit;
use hopcheck_ledger::{Error, Head, Ledger, Placed};
use hopcheck_model::{Fault, Judgement, KeyRange, Name, Network, Position, Scope};

use crate::part::{Event, Part, Stretch, Trail};
use crate::register::{Register, id_of};
use crate::tracker::moment_of;

const MOST_PARTS: usize = 16;

#[derive(Clone, Copy)]
pub struct Limits {
    /// Tables with more rules are large, and are surveyed in parts.
    pub whole: usize,
    /// Every part mirrors the tables that rewrites send packets to. With more rules there, none is surveyed.
    pub mirrored: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Limits { whole: 250_000, mirrored: 3_000_000 }
    }
}

pub(crate) fn has_at_most(
    ledger: &Ledger,
    scope: &Scope,
    position: Position,
    most: usize,
) -> Result<bool, Error> {
    let mut count = 0;
    for rules in ledger.tables(scope, position)? {
        count += rules?.len();
        if count > most {
            return Ok(false);
        }
    }
    Ok(true)
}

/// What stands where, at the position that the tracker has reached.
#[derive(Clone, Default)]
pub(crate) struct Survey {
    /// Empty if that isn't known.
    parts: Vec<Part>,
    /// After this many more operations the tables may have doubled, and are cut again.
    ops_left: usize,
}

/// What a survey saw of some steps.
pub(crate) struct Report {
    /// What stood before them.
    pub start: Audit,
    steps: Vec<(Placed, Judgement)>,
    trails: Vec<Trail>,
    /// The faults that stand after them, if it followed all.
    standing: Vec<Fault>,
}

impl Survey {
    /// Follows the steps between two positions until it `is_over`. `None` if that was at once,
    /// or if too much would have to be mirrored.
    pub fn run(
        &mut self,
        ledger: &Ledger,
        (from, to): (Position, Position),
        limits: Limits,
        is_over: &(dyn Fn() -> bool + Sync),
    ) -> Result<Option<Report>, Error> {
        let Head { targets, setup, .. } = ledger.head();
        let mirrored = targets.scope(setup.ok_or(Error::NoNetwork)?.network.vrf_slots());
        if !targets.is_empty() && !has_at_most(ledger, &mirrored, from, limits.mirrored)? {
            return Ok(None);
        }
        let steps = ledger.verdicts(from).take((to.0 - from.0) as usize);
        let mut steps: Vec<_> = steps.collect::<Result<_, _>>()?;
        let touched = reads::touched(ledger, from, steps.iter().map(|it| &*it.0.step))?;
        if self.parts.is_empty() || self.ops_left == 0 {
            *self = Self::cut(ledger, from, limits)?;
        }
        let ops = steps.iter().map(|it| it.0.step.ops().count()).sum();
        self.ops_left = self.ops_left.saturating_sub(ops);
        let stretch = Stretch { from, steps: &steps, touched: &touched, is_over };
        let mut trails = reads::side_by_side(&mut self.parts, |it| it.follow(ledger, &stretch))?;

        let followed = trails.iter().map(|trail| trail.followed).min().unwrap_or(0);
        if followed < steps.len() || trails.iter().any(|trail| trail.start.is_none()) {
            self.parts.clear();
        }
        steps.truncate(followed);
        let mut start = Audit::default();
        for trail in &mut trails {
            let Some(own) = trail.start.take() else { return Ok(None) };
            start.faults.extend(own.faults);
            start.too_complex.extend(own.too_complex);
        }
        let standing = self.parts.iter().flat_map(Part::faults).map(|it| it.1.clone());
        Ok(Some(Report { start, steps, trails, standing: Fault::merge(standing) }))
    }

    fn cut(ledger: &Ledger, position: Position, limits: Limits) -> Result<Self, Error> {
        let buckets = ledger.histogram(&Scope::everything(), position, MOST_PARTS)?;
        let rules = buckets.iter().map(|bucket| bucket.rules as usize).sum::<usize>();
        let mut held = 0;
        let cuts = buckets.iter().filter(|bucket| {
            let is_full = held > 0 && held + bucket.rules as usize > limits.whole;
            held = if is_full { 0 } else { held } + bucket.rules as usize;
            is_full
        });
        let ranges = KeyRange::cut_at(cuts.map(|bucket| bucket.first));
        let parts = ranges.into_iter().map(Part::new).collect();
        Ok(Self { parts, ops_left: rules.max(limits.whole) })
    }
}

impl Report {
    /// Takes a register that agrees with `start` through the steps. Returns the faults that have
    /// new witnesses.
    pub fn enter(self, register: &mut Register, network: &Network, now_ms: u64) -> BTreeSet<Name> {
        let mut parts = BTreeMap::<Name, usize>::new();
        self.start.faults.iter().for_each(|fault| *parts.entry(id_of(fault)).or_default() += 1);
        let mut events: Vec<_> = self.trails.into_iter().flat_map(|it| it.events).collect();
        events.retain(|(number, _)| *number < self.steps.len());
        // A cause that moves from one part to another in one step has stood throughout.
        events.sort_by_key(|(number, event)| (*number, !matches!(event, Event::Came(_))));
        let mut seen = BTreeSet::new();
        for (number, event) in events {
            let (placed, judgement) = &self.steps[number];
            let moment = moment_of(placed, network, now_ms);
            match event {
                Event::Came(fault) => {
                    *parts.entry(id_of(&fault)).or_default() += 1;
                    register.sight(&fault, &moment, judgement.is_expected());
                    seen.insert(id_of(&fault));
                }
                Event::Went(id) => {
                    let count = parts.get_mut(&id).expect("it came before it went");
                    *count -= 1;
                    if *count == 0 {
                        register.clear(&id, &moment);
                    }
                }
                Event::Alarmed(id) => {
                    register.open.entry(id).and_modify(|it| it.tracked.expected = false);
                }
            }
        }
        register.through = self.steps.last().map_or(register.through, |it| it.0.position);
        register.audited = Some(register.through);
        for fault in self.standing.into_iter().filter(|_| !self.steps.is_empty()) {
            let id = id_of(&fault);
            register.open.entry(id.clone()).and_modify(|it| it.tracked.fault = fault);
            seen.insert(id);
        }
        seen
    }
}
