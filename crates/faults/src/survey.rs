//! Gives each cause the history that an audit of all tables after every step would.
//!
//! The destinations are cut into [`Part`]s, which follow the steps independently, a few at a time.
//! They stay loaded from round to round, if there is room.
//! A cause opens when it comes to its first part, and clears when it goes from its last.

use std::collections::BTreeMap;

use hopcheck_cluster::reads;
use hopcheck_engine::Audit;
use hopcheck_ledger::{Error, Head, Ledger, Placed};
use hopcheck_model::{
    Blast, Fault, Judgement, KeyRange, Moment, Name, Network, Position, Scope, Targets,
};

use crate::moments::moment_of;
use crate::part::{Event, Part, Stand, Stretch, Trail};
use crate::probes::PROBES_PER_FAULT;
use crate::register::{Register, id_of};

const MOST_PARTS: usize = 16;
/// A survey runs all through a wave, and a low priority doesn't keep it from delaying verdicts once no
/// core is free. So it takes one core in this many.
const CORE_SHARE: usize = 4;

#[derive(Clone, Copy)]
pub struct Limits {
    /// Tables with more rules are large, and are surveyed in parts.
    pub whole: usize,
    /// Every part mirrors the tables that rewrites send packets to. With more rules there, none is surveyed.
    pub mirrored: usize,
    /// Tables with more rules are loaded again for each round, a few parts at a time.
    pub loaded: usize,
    /// After this many looks at probes a round only applies steps, and looks again at its end. On a small
    /// network nearly every step is near every probe.
    pub looks: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Limits { whole: 250_000, mirrored: 3_000_000, loaded: usize::MAX, looks: 100_000 }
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
#[derive(Default)]
pub(crate) struct Survey {
    /// Empty if that isn't known.
    parts: Vec<Part>,
    /// How many rules there were when the parts were cut.
    rules: usize,
    /// Those that the parts mirror.
    targets: Targets,
}

/// Freeing large tables takes too long for a thread that has other work.
impl Drop for Survey {
    fn drop(&mut self) {
        if self.parts.len() > 1 {
            let parts = std::mem::take(&mut self.parts);
            drop(std::thread::Builder::new().spawn(move || drop(parts)));
        }
    }
}

/// What a survey saw of some steps.
pub(crate) struct Report {
    /// What stood before them.
    pub start: Audit,
    steps: Vec<(Placed, Judgement)>,
    trails: Vec<Trail>,
}

impl Survey {
    /// Whether the next step needs no tables to be loaded.
    pub fn is_loaded(&self, limits: Limits) -> bool {
        !self.parts.is_empty() && self.rules <= limits.loaded
    }

    pub fn is_uncounted(&self) -> bool {
        self.parts.iter().any(|part| part.is_uncounted)
    }

    /// Follows the steps from the register's position until it `is_over`. `None` if that was at once,
    /// or if too much would have to be mirrored.
    pub fn run(
        &mut self,
        ledger: &Ledger,
        register: &Register,
        to: Position,
        (limits, is_idle): (Limits, bool),
        is_over: &(dyn Fn() -> bool + Sync),
    ) -> Result<Option<Report>, Error> {
        let from = register.through;
        let Head { targets, setup, .. } = ledger.head();
        let mirrored = targets.scope(setup.ok_or(Error::NoNetwork)?.network.vrf_slots());
        let is_known = targets.is_empty() || targets == self.targets;
        if !is_known && !has_at_most(ledger, &mirrored, from, limits.mirrored)? {
            return Ok(None);
        }
        let steps = ledger.verdicts(from).take((to.0 - from.0) as usize);
        let mut steps: Vec<_> = steps.collect::<Result<_, _>>()?;
        let footprints: Vec<_> = steps.iter().map(|it| it.0.step.footprint()).collect();
        let most = 2 * self.rules.max(limits.whole);
        if self.parts.is_empty()
            || self.parts.iter().map(Part::growth).sum::<usize>() + self.rules > most
        {
            *self = Self::cut(ledger, from, limits)?;
        }
        self.targets = targets;
        let (counts, stays) = (is_idle || self.parts.len() == 1, self.is_loaded(limits));
        let expects =
            register.has_expected() || steps.iter().any(|(_, judgement)| judgement.is_expected());
        let stretch = Stretch {
            expects,
            from,
            steps: &steps,
            footprints: &footprints,
            counts,
            stays,
            is_over,
        };
        let mut trails =
            reads::side_by_side(&mut self.parts, CORE_SHARE, |it| it.follow(ledger, &stretch))?;

        let followed = trails.iter().map(|trail| trail.followed).min().unwrap_or(0);
        if followed < steps.len() || trails.iter().any(|trail| trail.start.is_none()) {
            *self = Self::default();
        }
        steps.truncate(followed);
        let mut start = Audit::default();
        for trail in &mut trails {
            let Some(own) = trail.start.take() else { return Ok(None) };
            start.faults.extend(own.faults);
            start.too_complex.extend(own.too_complex);
        }
        Ok(Some(Report { start, steps, trails }))
    }

    /// Gives the open faults the witnesses, probes and blast radius that the parts have for them.
    pub fn describe(&self, register: &mut Register, network: &Network) {
        let mut stands = BTreeMap::<&Name, Vec<&Stand>>::new();
        for (id, stand) in self.parts.iter().flat_map(Part::stands) {
            stands.entry(id).or_default().push(stand);
        }
        for (id, stands) in stands {
            let Some(record) = register.open.get_mut(id) else { continue };
            let fault = Fault::merge(stands.iter().map(|it| it.fault.clone())).remove(0);
            let prefixes = fault.prefix_count();
            record.tracked.blast = stands[0].blast.map(|blast| Blast { prefixes, ..blast });
            record.tracked.fault = fault;
            let nth = |place| stands.iter().filter_map(move |it| it.probes.get(place).copied());
            let own = record.tracked.fault.witness.header.resolve(network);
            let others = (0..PROBES_PER_FAULT).flat_map(nth).filter(|&it| Some(it) != own);
            record.probes = own.into_iter().chain(others).take(PROBES_PER_FAULT).collect();
        }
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
        Ok(Self { parts, rules, targets: Targets::default() })
    }
}

impl Report {
    /// Takes a register that agrees with `start` through the steps.
    pub fn enter(self, register: &mut Register, network: &Network, now_ms: u64) {
        let mut parts = BTreeMap::<Name, usize>::new();
        self.start.faults.iter().for_each(|fault| *parts.entry(id_of(fault)).or_default() += 1);
        let mut events: Vec<_> = self.trails.into_iter().flat_map(|it| it.events).collect();
        events.retain(|(number, _)| *number < self.steps.len());
        // A cause that moves from one part to another in one step has stood throughout.
        events.sort_by_key(|(number, event)| (*number, !matches!(event, Event::Came(..))));
        for (number, event) in events {
            let (placed, judgement) = &self.steps[number];
            let moment =
                |is_sure: bool| Moment { unsure: !is_sure, ..moment_of(placed, network, now_ms) };
            match event {
                Event::Came(fault, is_sure) => {
                    *parts.entry(id_of(&fault)).or_default() += 1;
                    register.sight(&fault, &moment(is_sure), judgement.is_expected());
                }
                Event::Went(id, is_sure) => {
                    let count = parts.get_mut(&id).expect("it came before it went");
                    *count -= 1;
                    if *count == 0 {
                        register.clear(&id, &moment(is_sure));
                    }
                }
                Event::Alarmed(id) => register.alarm(&id),
            }
        }
        register.through = self.steps.last().map_or(register.through, |it| it.0.position);
        register.audited = Some(register.through);
    }
}
