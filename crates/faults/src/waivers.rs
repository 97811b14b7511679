//! What is expected of a step. Its own `expect` holds for good, but a waiver only while it lasts.

use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{
    Expect, Family, Fault, Footprint, Header, Judgement, Match, Network, Position, Prefix, Step,
    Violation, Waiver,
};

use crate::probes::listed_prefixes;
use crate::register::Record;

/// An entry is narrowed to its step's routes if those are no more than this.
const MOST_ROUTES: usize = 64;
/// A cause keeps so many matches that are meant.
const MOST_MEANT: usize = 1024;
/// And so many steps that meant more.
const MOST_NARROWED: usize = 8;
/// A step that was placed under a waiver is logged no later than this after its end.
const LOGGING_US: u64 = 1_000_000;

/// What is expected of a step.
#[derive(Default)]
pub(crate) struct Given {
    pub own: Vec<Expect>,
    pub waived: Vec<Expect>,
}

impl Given {
    pub fn to(ledger: &Ledger, Placed { position, step, .. }: &Placed) -> Result<Self, Error> {
        let mut own = Vec::from_iter(step.changes.iter().flat_map(|it| it.expect.iter().cloned()));
        if step.edits.is_empty() {
            return Ok(Self { own, waived: step.expect.clone() });
        }
        // An edit has its own entries there too.
        let (mut rest, mut waived) = (step.expect.clone(), Vec::new());
        let waivers = hopcheck_cluster::waivers_in(&ledger.head());
        for waiver in waivers.into_iter().filter(|it| !it.is_for_unmodelled) {
            let at = rest.iter().rposition(|it| *it == waiver.expect);
            let Some(at) = at.filter(|_| waiver.after < *position) else { continue };
            match ledger.position_at(waiver.expires_us + LOGGING_US) {
                Ok(last) if last >= *position => waived.push(rest.remove(at)),
                Ok(_) | Err(Error::TimeNotRetained { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        own.append(&mut rest);
        Ok(Self { own, waived })
    }
}

/// Whether a waiver in force has each of these entries.
pub(crate) fn still_hold(entries: &[Expect], in_force: &[Waiver]) -> bool {
    entries.iter().all(|entry| in_force.iter().any(|it| it.expect == *entry))
}

pub(crate) fn is_about(expect: &Expect, witness: &Violation) -> bool {
    expect.kind == witness.kind && (expect.intent.is_none() || expect.intent == witness.intent)
}

pub(crate) fn covers<'a>(
    mut excuses: impl Iterator<Item = &'a Expect>,
    witness: &Violation,
    header: Option<Header>,
) -> bool {
    header
        .is_some_and(|header| excuses.any(|it| is_about(it, witness) && it.matching.holds(&header)))
}

/// A step at which faults are seen.
pub(crate) struct Occasion<'a> {
    pub position: Position,
    pub step: &'a Step,
    pub judgement: &'a Judgement,
    pub given: Given,
    /// After the step.
    pub network: &'a Network,
}

impl Occasion<'_> {
    /// Whether the step expected the witness, and if only waivers made it so, their entries.
    pub fn expects(&self, witness: &Violation) -> (bool, Vec<Expect>) {
        let (Given { own, waived }, header) = (&self.given, witness.header.resolve(self.network));
        if covers(own.iter(), witness, header) {
            return (true, Vec::new());
        }
        let is_waived = covers(waived.iter(), witness, header);
        (
            is_waived,
            waived.iter().filter(|it| is_waived && is_about(it, witness)).cloned().collect(),
        )
    }

    /// The headers for which its own `expect` excuses the witness's topic, as far as it can alter them.
    pub fn meant_for(&self, witness: &Violation) -> Vec<Match> {
        let own = self.given.own.iter().filter(|it| is_about(it, witness)).map(|it| it.matching);
        let routes = match self.step.footprint() {
            Footprint::Routes(routes) if routes.len() <= MOST_ROUTES => routes,
            _ => return own.collect(),
        };
        let routes = Vec::from_iter(routes.into_iter().map(|(vrf, dst)| Match::route(vrf, dst)));
        own.flat_map(|entry| routes.iter().filter_map(move |route| within(entry, route))).collect()
    }
}

/// A part of the entry that holds all that it shares with a route's headers.
pub(crate) fn within(entry: Match, route: &Match) -> Option<Match> {
    let part = Match { vrf: route.vrf, dst: route.dst, ..entry };
    entry.overlaps(route).then(|| if entry.covers(&part) { part } else { entry })
}

/// The fewest prefixes that hold all of `whole` but the `holes`.
fn outside(whole: Prefix, holes: &[Prefix]) -> Vec<Prefix> {
    if holes.iter().all(|it| !it.overlaps(whole)) {
        return vec![whole];
    }
    if holes.iter().any(|it| it.covers(whole)) {
        return Vec::new();
    }
    let half = |bits| Prefix::new(whole.family(), bits, whole.length() + 1);
    [whole.bits(), whole.last()].into_iter().flat_map(|it| outside(half(it), holes)).collect()
}

impl Record {
    /// Takes in a step that has added to it. `before` and `after` are the fault around the step.
    pub fn note_meant(&mut self, occasion: &Occasion, before: Option<&Fault>, after: &Fault) {
        let entries = occasion.meant_for(&after.witness);
        self.excuse(entries.clone(), before, after, occasion.network);
        let is_kept = |entry: &Match| self.meant.iter().flatten().any(|it| it.covers(entry));
        if !entries.iter().all(is_kept) && self.narrowed.last() != Some(&occasion.position) {
            self.narrowed.push(occasion.position);
            self.narrowed.drain(..self.narrowed.len().saturating_sub(MOST_NARROWED));
        }
    }

    /// Keeps the entries, as far as they hold nothing that it had `before` and that wasn't meant.
    pub fn excuse(
        &mut self,
        entries: Vec<Match>,
        before: Option<&Fault>,
        after: &Fault,
        network: &Network,
    ) {
        let Some(header) = after.witness.header.resolve(network) else { return };
        let listed = |fault: &Fault| {
            Vec::from_iter(listed_prefixes(&fault.witness).map(|it| Match::route(header.vrf, it)))
        };
        let meant = self.meant.get_or_insert_default();
        let is_among = |all: &[Match], own: &Match| all.iter().any(|it| it.covers(own));
        let old = before.map(listed).unwrap_or_default();
        let unmeant = Vec::from_iter(old.iter().filter(|it| !is_among(meant, it)));
        let new = Vec::from_iter(listed(after).into_iter().filter(|it| !old.contains(it)));
        // The new list may be a sample, so it takes all other destinations, if the old one isn't.
        let others = |entry: Match| {
            let is_whole = before.is_some_and(|it| it.prefix_count() == old.len() as u64);
            let holes = Vec::from_iter(unmeant.iter().filter_map(|it| Some(it.dst?.enclosing())));
            let families = Family::ALL.into_iter().filter(|_| is_whole);
            let rest = families.flat_map(|it| outside(Prefix::all(it), &holes));
            let rest = rest.map(|it| Match { dst: Some(it.into()), ..entry });
            Vec::from_iter(rest.filter(|it| !it.is_empty() && entry.covers(it)))
        };
        for entry in entries {
            // It mustn't excuse what stood before it.
            let parts = match unmeant.iter().any(|it| entry.covers(it)) {
                true => {
                    let listed = new.iter().filter_map(|route| within(entry, route));
                    listed.chain(others(entry)).collect()
                }
                false => vec![entry],
            };
            for part in parts {
                if !is_among(meant, &part) {
                    meant.push(part);
                }
            }
        }
        if meant.len() > MOST_MEANT && unmeant.is_empty() {
            // Alarms still follow whatever a verdict finds unexpected.
            *meant = vec![Match::ANY];
        }
        meant.truncate(MOST_MEANT);
    }

    /// Whether it is expected, and no waiver that made it so has ended.
    pub fn is_expected(&self, in_force: &[Waiver]) -> bool {
        self.tracked.expected
            && still_hold(self.waived.as_deref().unwrap_or_default(), in_force)
            && !matches!(self.cover(in_force), crate::cover::Cover::Partial(..))
    }
}
