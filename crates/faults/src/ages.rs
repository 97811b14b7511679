//! Since when a root cause has had one and the same destination. The cause may be older, as when brief
//! findings overlap.

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Header, Match, Name, Network, Position, Prefix, Row, Violation};
use serde::{Deserialize, Serialize};

use crate::network_of;
use crate::probes::{listed_prefixes, most_probes};
use crate::register::{Record, Register, STORED_ADDRESSES, id_of};
use crate::sieve::engine_for;

/// A position, and its Unix time in milliseconds.
type Since = (Position, u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Age {
    first: Header,
    /// As it was listed.
    #[serde(default)]
    prefix: Option<Prefix>,
    /// It was a dead end, so it may be a link's address, whose age says nothing of any other.
    #[serde(default)]
    is_dead_end: bool,
    /// That of the latest witness.
    pub latest: Header,
    pub position: Position,
    pub unix_ms: u64,
}

/// Since when a cause has listed each of its prefixes. Its witness may move from one to another, and
/// that mustn't put its page off.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Listed(Vec<(Prefix, Since)>);

impl Age {
    /// It goes on from the `earlier` one while the fault lists that one's destination.
    pub fn of(witness: &Violation, latest: Header, earlier: Option<&Age>, since: Since) -> Age {
        let holding = listed_prefixes(witness).filter(|it| it.holds(latest.family, latest.dst));
        let prefix = holding.max_by_key(|it| it.length());
        let (is_dead_end, (position, unix_ms)) = (witness.finding == Some(Row::DeadEnd), since);
        let fresh = Age { first: latest, prefix, is_dead_end, latest, position, unix_ms };
        match earlier {
            Some(it) if it.first == latest => {
                Age { position: it.position, unix_ms: it.unix_ms, ..fresh }
            }
            Some(it) if !it.is_dead_end && it.is_listed_by(witness) => Age { latest, ..*it },
            _ => fresh,
        }
    }

    fn is_listed_by(&self, witness: &Violation) -> bool {
        listed_prefixes(witness).any(|own| Some(own) == self.prefix)
    }

    pub fn is_excused_by(&self, excuses: &[Match]) -> bool {
        excuses.iter().any(|it| it.holds(&self.first) || it.holds(&self.latest))
    }
}

impl Listed {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `None` if an excuse holds a part of the header's prefix, which may be all that is so old.
    pub fn since(&self, header: &Header, excuses: &[Match]) -> Option<Since> {
        let holding = self.0.iter().filter(|it| it.0.holds(header.family, header.dst));
        let &(prefix, since) = holding.max_by_key(|it| it.0.length())?;
        let own = Match::route(header.vrf, prefix);
        excuses.iter().all(|it| !it.overlaps(&own)).then_some(since)
    }

    fn note(&mut self, witness: &Violation, now: Since) {
        let since = |prefix| self.0.iter().find(|it| it.0 == prefix).map_or(now, |it| it.1);
        let listed = listed_prefixes(witness).take(STORED_ADDRESSES);
        self.0 = listed.map(|prefix| (prefix, since(prefix))).collect();
    }
}

impl Register {
    /// What a clock that was ahead has dated after this time counts from now.
    pub(crate) fn take_back(&mut self, now_ms: u64) {
        for record in self.open.values_mut() {
            record.answer.take_if(|it| it.unix_ms > now_ms);
            let ages = record.age.iter_mut().map(|it| &mut it.unix_ms);
            let listed = record.listed.0.iter_mut().map(|it| &mut it.1.1);
            let added = record.additions.iter_mut().map(|it| &mut it.opened.unix_ms);
            let delivered = record.delivered.iter_mut().map(|it| &mut it.unix_ms);
            let all = ages.chain(listed).chain(added).chain(delivered);
            all.for_each(|it| *it = now_ms.min(*it));
        }
    }

    /// Brings the open faults' ages up to their witnesses. Returns those whose destination has left the list.
    pub(crate) fn note_ages(&mut self, network: &Network) -> Vec<(Name, Age)> {
        let mut unlisted = Vec::new();
        for (id, Record { tracked, age, listed, meant, .. }) in &mut self.open {
            let witness = &tracked.fault.witness;
            let Some(header) = witness.header.resolve(network) else { continue };
            let now = match age {
                Some(_) => (self.through, self.through_ms),
                None => (tracked.opened.position, tracked.opened.unix_ms.min(self.through_ms)),
            };
            listed.note(witness, now);
            let since = listed.since(&header, meant.as_deref().unwrap_or_default());
            let next = Age::of(witness, header, age.as_ref(), since.unwrap_or(now));
            let earlier = age.take().filter(|it| !it.is_dead_end && it.position < next.position);
            unlisted
                .extend(earlier.map(|it| (id.clone(), Age { latest: header, prefix: None, ..it })));
            *age = Some(next);
        }
        unlisted
    }

    /// The same, but a list needn't have every destination, so an age goes on while its own has the fault.
    pub(crate) fn review_ages(&mut self, ledger: &Ledger) -> Result<(), Error> {
        let network = network_of(ledger)?;
        let mut unlisted = self.note_ages(&network);
        unlisted.truncate(most_probes(&network));
        if unlisted.is_empty() {
            return Ok(());
        }
        let headers = unlisted.iter().map(|it| it.1.first).collect();
        let mut engine = engine_for(ledger, self.through, headers)?.0;
        for (id, age) in unlisted {
            if engine.faults_of(&age.first).iter().flatten().any(|it| id_of(it) == id) {
                self.open.entry(id).and_modify(|it| it.age = Some(age));
            }
        }
        Ok(())
    }
}
