//! What is expected of a step. Its own `expect` holds for good, but a waiver only while it lasts.

use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{Expect, Header, Judgement, Network, Violation, Waiver};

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
        for waiver in waivers.into_iter().filter(|it| it.is_for_findings()) {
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
}
