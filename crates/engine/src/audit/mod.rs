//! The faults that stand, by root cause.
//!
//! Sketches say which causes may stand in which classes, a family at a time. The exact core is run
//! only to witness a cause that isn't known yet, or to name a few more of its addresses.

mod causes;
mod deniers;
mod excuses;
mod family;
mod header;
mod local;
mod single;
mod survey;
mod tally;

use std::collections::BTreeMap;

use hopcheck_model::{Fault, Match, SwitchId, Violation};
use serde::{Deserialize, Serialize};

use crate::budget::Job;
use crate::judge::{Area, clip};
use crate::overlay::rewriters;
use crate::sets::Set;
use crate::store::{Dest, Plane};
use crate::walk::{Class, Walker};
pub(crate) use causes::{Cause, Denier, Standing};
use deniers::Deniers;
pub use excuses::Excuses;

/// A fault lists at most this many of its prefixes.
const MOST_ADDRESSES: usize = 32;
/// Each address costs a pass over the network. No more are looked for once the passes for one cause
/// have come to this many switches.
const SWITCH_VISITS_FOR_ADDRESSES: usize = 8_000;
/// An area with more classes than this that are too complex is listed as a whole.
const MOST_UNFINISHED: usize = 64;

/// What stands in a scope.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// One for each root cause, in the order of [`Fault::merge`].
    pub faults: Vec<Fault>,
    /// The destinations that were past the work limit, and may have faults that aren't listed.
    pub too_complex: Vec<String>,
}

pub(crate) fn audit(plane: &Plane, walker: &mut Walker) -> Audit {
    audit_with(plane, walker, None)
}

fn audit_with(plane: &Plane, walker: &mut Walker, excuses: Option<&Excuses>) -> Audit {
    let mut audit = Job::Audit.run(plane, walker, |plane, walker| causes(plane, walker, excuses));
    crate::intents::audit(plane, walker, excuses, &mut audit);
    audit
}

/// All but the broken intents.
fn causes(plane: &Plane, walker: &mut Walker, excuses: Option<&Excuses>) -> Audit {
    let mut auditor = Auditor { excuses, ..Auditor::new(plane, walker) };
    let areas = clip(plane, Area::of(plane, &Match::ANY).collect());
    let shares = plane.budget.shares(areas.len());
    for area in areas {
        let known = auditor.too_complex.len();
        let is_whole = shares.spend(|| auditor.area(&area));
        if !is_whole || auditor.too_complex.len() - known > MOST_UNFINISHED {
            auditor.too_complex.truncate(known);
            auditor.too_complex.push(unfinished(plane, area.dest));
        }
    }
    auditor.finish()
}

/// An item of [`Audit::too_complex`].
pub(crate) fn unfinished(plane: &Plane, dest: Dest) -> String {
    format!("{} in {}", dest.prefix, plane.network().vrf_name(dest.vrf))
}

#[derive(Clone, Copy)]
enum Sought<'a> {
    Everything,
    /// The cycles that the starts of these switches lead to.
    CyclesFrom(&'a [SwitchId]),
}

struct Auditor<'a> {
    plane: &'a Plane,
    walker: &'a mut Walker,
    witnesses: BTreeMap<Cause, Violation>,
    enough_addresses: usize,
    deniers: Option<Deniers>,
    /// Whether the last class to be surveyed both ways had fewer leads without the known deniers.
    omits_deniers: bool,
    excuses: Option<&'a Excuses>,
    tally: tally::Tally,
    too_complex: Vec<String>,
    /// The last part in which even one header was too complex. It isn't tried again.
    hopeless: Option<single::Part>,
}

impl<'a> Auditor<'a> {
    fn new(plane: &'a Plane, walker: &'a mut Walker) -> Self {
        let affordable = SWITCH_VISITS_FOR_ADDRESSES / plane.network().switch_slots().max(1);
        Self {
            plane,
            walker,
            witnesses: BTreeMap::new(),
            enough_addresses: affordable.clamp(1, MOST_ADDRESSES),
            deniers: None,
            omits_deniers: false,
            excuses: None,
            tally: Default::default(),
            too_complex: Vec::new(),
            hopeless: None,
        }
    }

    fn area(&mut self, area: &Area) {
        let plane = self.plane;
        if plane.settings.shortcuts {
            self.family(&area.first_class(plane));
        }
        if !plane.settings.shortcuts || plane.rewrites.meets(area.dest) {
            let unsketched = area
                .classes(plane)
                .take_while(|_| !plane.budget.is_spent())
                .filter(|class| !plane.settings.shortcuts || !rewriters(class).is_empty());
            unsketched.for_each(|class| self.counting(&class, |it| it.exactly(&class)));
        }
    }

    fn finish(self) -> Audit {
        let Auditor { plane, witnesses, enough_addresses, tally, too_complex, .. } = self;
        let faults = witnesses.into_iter().map(|(cause, witness)| {
            // A cycle is witnessed once for all the classes that have it alike.
            let is_cycle = matches!(cause, Cause::Cycle(_));
            let listed = witness.addresses.len();
            let is_cut_short =
                (is_cycle || listed >= enough_addresses) && tally.of(&cause) > listed as u64;
            let prefixes = is_cut_short.then(|| tally.of(&cause));
            Fault { prefixes, ..Fault::new(witness, cause.describe(plane.network())) }
        });
        Audit { faults: Fault::merge(faults), too_complex }
    }

    fn addresses_of(&self, cause: &Cause) -> usize {
        self.witnesses.get(cause).map_or(0, |known| known.addresses.len())
    }

    /// Records every cause that stands in the class.
    fn exactly(&mut self, class: &Class) {
        self.look_for(class, Sought::Everything);
    }

    /// A cause stands in a class just if it does in one of its pieces. Sets get only half of an area's
    /// budget. The rest is for single headers, so that a few dear classes hide no plain fault.
    fn look_for(&mut self, class: &Class, sought: Sought) {
        if self.is_hopeless(class) {
            return;
        }
        let omissions = self.walker.nesting.omissions;
        let (budget, mut is_cut_short) = (&self.plane.budget, false);
        let cuts = class.in_pieces(1, |piece, steps| {
            is_cut_short |= budget.is_half_spent();
            is_cut_short || self.attempt(piece, sought, steps)
        });
        let cuts = cuts.filter(|_| !is_cut_short);
        if cuts.is_none() {
            self.probe(class);
        }
        match cuts.filter(|_| self.walker.nesting.omissions == omissions) {
            Some(cuts) => self.walker.hits.audited_in_halves += cuts as u64,
            None => self.give_up_on(class),
        }
    }

    fn is_hopeless(&self, class: &Class) -> bool {
        self.hopeless == Some((class.dest, class.focus))
    }

    fn give_up_on(&mut self, class: &Class) {
        let own = unfinished(self.plane, class.dest);
        self.too_complex.extend((self.too_complex.last() != Some(&own)).then_some(own));
    }

    /// Records what is sought, and says whether that took no more than these steps.
    fn attempt(&mut self, class: &Class, sought: Sought, steps: u64) -> bool {
        self.begin();
        self.walker.bdd.allow(steps);
        let standing = match sought {
            Sought::Everything => Standing::new(self.walker, class),
            Sought::CyclesFrom(switches) => Standing::of_switches(self.walker, class, switches),
        };
        let causes = match sought {
            _ if self.walker.bdd.exhausted() => return false,
            Sought::Everything => standing.causes(self.walker),
            Sought::CyclesFrom(_) => standing.cycles(&mut self.walker.bdd),
        };
        self.record(&standing, causes, None);
        !self.walker.bdd.exhausted()
    }

    fn begin(&mut self) {
        self.plane.forget_many_stacks();
        self.walker.tidy(&self.plane.settings);
        self.walker.bdd.allow(self.plane.settings.work_limit);
    }

    /// `shown` are the addresses to name, if the class is one header that stands for more.
    fn record(&mut self, standing: &Standing, causes: BTreeMap<Cause, Set>, shown: Option<&str>) {
        let class = standing.analysis.class;
        for (cause, whole) in causes {
            self.walker.bdd.spend(1);
            let Some(first) = class.pick(&mut self.walker.bdd, whole) else { continue };
            self.tally.own.insert(cause.clone());
            let set = self.unexcused(standing, &cause, whole);
            let bdd = &mut self.walker.bdd;
            let header = if set == whole { Some(first) } else { class.pick(bdd, set) };
            // Past the work limit a set means nothing, and the class is tried again in pieces.
            let Some(header) = header.filter(|_| set == whole || !bdd.exhausted()) else {
                continue;
            };
            if self.witnesses.get(&cause).is_some_and(|it| it.addresses.len() >= MOST_ADDRESSES) {
                continue;
            }
            let witness = self
                .witnesses
                .entry(cause)
                .or_insert_with_key(|cause| standing.witness(bdd, cause, header));
            let addresses = shown.map_or_else(|| class.addresses(bdd, set, &header), str::to_owned);
            if !witness.addresses.contains(&addresses) {
                witness.addresses.push(addresses);
            }
        }
    }
}
