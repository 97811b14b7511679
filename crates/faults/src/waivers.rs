//! What waivers silence. A change's own `expect` holds for good, but a waiver only while it lasts.
//!
//! A verdict's `expected` is exact. Of a fault only some headers and destinations are known, so it is
//! waived only if those leave no room for more. In doubt, it pages.

use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{Expect, Header, Kind, Match, Name, Prefix, Waiver};

use crate::probes::listed_prefixes;
use crate::register::{Record, Register, STORED_ADDRESSES};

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
        for waiver in hopcheck_cluster::waivers_in(&ledger.head()) {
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

impl Register {
    /// Looks up which of the faults that opened as expected did so under waivers.
    pub(crate) fn note_waivers(&mut self, ledger: &Ledger) -> Result<(), Error> {
        let network = crate::network_of(ledger)?;
        let unknown =
            self.open.values_mut().filter(|it| it.tracked.expected && it.waived.is_none());
        for Record { tracked, waived, .. } in unknown {
            let (position, witness) = (tracked.opened.position, &tracked.fault.witness);
            let mut given = match position > ledger.oldest() {
                true => Given::to(ledger, &crate::step_at(ledger, position)?)?,
                false => Given::default(),
            };
            let header = witness.header.resolve(&network);
            let is_meant = crate::alarms::covers(given.own.iter(), witness, header);
            given.waived.retain(|it| it.kind == witness.kind && !is_meant);
            *waived = Some(given.waived);
        }
        Ok(())
    }
}

impl Record {
    /// Whether it opened as expected, but only because of waivers.
    pub fn is_deferred(&self) -> bool {
        self.tracked.expected && self.waived.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Whether it is expected, and no waiver that made it so has ended.
    pub fn is_expected(&self, in_force: &[Waiver]) -> bool {
        self.tracked.expected && still_hold(self.waived.as_deref().unwrap_or_default(), in_force)
    }

    /// One of the waivers that between them cover it.
    pub fn waiver(&self, waivers: &[Waiver]) -> Option<Name> {
        let (fault, witness) = (&self.tracked.fault, &self.tracked.fault.witness);
        let own = waivers.iter().filter(|Waiver { expect, .. }| {
            expect.kind == witness.kind
                && (expect.intent.is_none() || expect.intent == witness.intent)
        });
        if let Some(whole) = own.clone().find(|it| it.expect.matching == Match::ANY) {
            return Some(whole.id.clone());
        }
        // A broken intent lists one destination, however many it has.
        let prefixes: Vec<Prefix> = listed_prefixes(witness).take(STORED_ADDRESSES).collect();
        if witness.kind == Kind::Intent || prefixes.len() as u64 != fault.prefix_count() {
            return None;
        }
        let by_destination = own.filter(|it| names_only_destinations(&it.expect.matching));
        let holding =
            |probe: &Header| by_destination.clone().find(|it| it.expect.matching.holds(probe));
        let holders: Vec<&Waiver> = self.probes.iter().map(holding).collect::<Option<_>>()?;
        let vrf = self.probes.first()?.vrf;
        let is_covered = |&prefix: &Prefix| {
            by_destination.clone().any(|it| it.expect.matching.covers(&Match::route(vrf, prefix)))
        };
        prefixes.iter().all(is_covered).then(|| holders[0].id.clone())
    }
}

/// Not even a VRF, since a fault may have the same prefix in several, and its list doesn't say.
fn names_only_destinations(matching: &Match) -> bool {
    matching.dst.is_some() && Match { dst: None, ..*matching } == Match::ANY
}

#[cfg(test)]
mod tests {
    use hopcheck_model::{Expect, Interval, Position, VrfId};

    use super::*;
    use crate::register::Register;
    use crate::register::tests::{a_loop, at};

    fn is_waived(listed: &[&str], count: Option<u64>, matches: &[Match]) -> bool {
        let (mut fault, mut register) = (a_loop(), Register::default());
        fault.witness.addresses = listed.iter().map(ToString::to_string).collect();
        fault.prefixes = count;
        let first = listed_prefixes(&fault.witness).next().unwrap();
        let record = register.sight(&fault, &at(1), None).unwrap();
        record.probes.insert(Header::to(VrfId(0), first.family(), first.bits()));
        let waiver = |&matching: &Match| Waiver {
            id: "w".into(),
            expect: Expect { kind: Kind::Loop, intent: None, matching },
            reason: String::new(),
            after: Position(0),
            granted_us: 0,
            expires_us: 1,
            granted_by: None,
            withdrawn_by: None,
        };
        let waivers: Vec<Waiver> = matches.iter().map(waiver).collect();
        let stored: Register = crate::stored::decode(&register.encode()).unwrap();
        let [own, stored] =
            [register, stored].map(|it| it.open_faults(&waivers)[0].waiver.is_some());
        assert_eq!(own, stored, "a new leader disagrees");
        own
    }

    fn to(prefix: &str) -> Match {
        Match { dst: Some(prefix.parse::<Prefix>().unwrap().into()), ..Match::ANY }
    }

    #[test]
    fn waivers_must_cover_every_destination_and_not_only_the_probes() {
        let (both, first) = (["10.1.0.0/24", "10.2.0.0/24"], to("10.1.0.0/16"));
        assert!(!is_waived(&both, None, &[first]));
        assert!(is_waived(&both, None, &[first, to("10.2.0.0/16")]));
        assert!(!is_waived(&["10.1.0.0/16 less its longer routes"], None, &[to("10.1.0.0/24")]));
        assert!(!is_waived(&both[..1], None, &[Match { dport: Interval::new(0, 1023), ..first }]));
        assert!(!is_waived(&both[..1], None, &[Match { vrf: Some(VrfId(0)), ..first }]));
    }

    #[test]
    fn only_a_waiver_for_all_headers_covers_destinations_that_are_not_listed() {
        assert!(!is_waived(&["10.1.0.0/24"], Some(500), &[to("10.0.0.0/8")]));
        assert!(is_waived(&["10.1.0.0/24"], Some(500), &[Match::ANY]));
        for count in [STORED_ADDRESSES, STORED_ADDRESSES + 1] {
            let listed: Vec<String> = (0..count).map(|it| format!("10.1.{it}.0/24")).collect();
            let listed: Vec<&str> = listed.iter().map(String::as_str).collect();
            assert_eq!(is_waived(&listed, None, &[to("10.0.0.0/8")]), count == STORED_ADDRESSES);
        }
    }
}
