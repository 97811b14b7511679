//! Accounts for the destinations that a root cause gains with no verdict to show for it.
//!
//! Only a new finding makes a change unsafe. But a finding that stood can come to count, when its
//! header is delivered somewhere, or get another root cause. If it was expected, it still is: see
//! `heirs`. If it is a second outage of a cause that stood, it is an [`Addition`], and pages by itself.

mod heirs;
mod undeclared;
mod unlisted;

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Fault, Header, Kind, Moment, Name, Position, SwitchId, Violation};
use hopcheck_oracle::Finding;
use serde::{Deserialize, Serialize};

use self::heirs::Lately;
pub(crate) use self::undeclared::Delivered;
pub(crate) use self::unlisted::may_deliver;
use crate::cuts::{Cut, Cuts};
use crate::moments::{before, moment_of};
use crate::probes::{listed_headers, spread_over};
use crate::register::{Record, Register, id_of};
use crate::sieve::engine_for;
use crate::{network_of, step_at};

/// Destinations that one review looks at, times the network's switches.
const MOST_WORK: usize = 500_000;
/// A cause has so many additions at once, each with so many destinations.
const MOST_ADDITIONS: usize = 16;
const MOST_HEADERS: usize = crate::alerts::SHOWN_ADDRESSES;

/// Destinations that joined a standing cause together, each as it was listed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Addition {
    pub opened: Moment,
    pub destinations: Vec<(Header, String)>,
}

/// What the open faults listed before a round.
pub(crate) struct Listing {
    through: Position,
    audited: Option<Position>,
    faults: BTreeMap<Name, Fault>,
}

/// A destination that a cause has, and didn't list before.
struct Gain {
    id: Name,
    header: Header,
    listed: String,
    witness: Violation,
}

impl Listing {
    pub fn of(register: &Register) -> Self {
        let faults = register.open.iter().map(|(id, it)| {
            let (fault, witness) = (&it.tracked.fault, &it.tracked.fault.witness);
            let mut bare = Violation::new(witness.kind, witness.header.clone(), Vec::new());
            bare.addresses.clone_from(&witness.addresses);
            (id.clone(), Fault { witness: bare, cause: String::new(), prefixes: fault.prefixes })
        });
        Self { through: register.through, audited: register.audited, faults: faults.collect() }
    }

    /// What a record listed, unless it has opened since.
    fn before(&self, Record { tracked, .. }: &Record) -> Option<&Fault> {
        self.faults.get(&tracked.id).filter(|_| tracked.opened.position <= self.through)
    }

    /// Only a black hole can stand without counting.
    fn may_add_to(&self, record: &Record) -> bool {
        record.tracked.fault.witness.kind == Kind::BlackHole && self.before(record).is_some()
    }

    /// Takes in what the register's faults have gained since, and drops the additions that are gone.
    pub fn review(&self, ledger: &Ledger, register: &mut Register) -> Result<(), Error> {
        let (network, now) = (network_of(ledger)?, register.through);
        let is_audited = register.audited != self.audited;
        let since = self.audited.filter(|_| is_audited).unwrap_or(self.through);
        let since = since.max(ledger.oldest());
        if since >= now {
            return Ok(());
        }
        undeclared::note_delivered(ledger, register, is_audited)?;
        let mut new = Vec::new();
        for (id, record) in &register.open {
            let (witness, old) = (&record.tracked.fault.witness, self.before(record));
            let own = listed_headers(witness, &network).filter(|(header, listed)| {
                !record.means(witness, header)
                    && old.is_none_or(|it| !it.witness.addresses.contains(listed))
            });
            new.extend(own.enumerate().map(|(rank, it)| (rank, id.clone(), it.0, it.1.clone())));
        }
        let mut lately =
            if new.is_empty() { Lately::default() } else { Lately::read(ledger, register, since)? };
        let excusing = heirs::excusing(register);
        new.retain(|(_, id, header, _)| {
            let record = &register.open[id];
            self.may_add_to(record)
                || lately.may_mean(&excusing, &record.tracked.fault.witness, header)
        });
        new.sort_by_key(|it| it.0);
        let most = MOST_WORK / network.switch_slots().max(500);
        new.truncate(most);
        let is_broad = |it: &Record| self.may_add_to(it) && it.is_sampled();
        let unlisted = match register.open.values().any(is_broad) {
            true => unlisted::delivered_anew(ledger, (since, now), most)?,
            false => BTreeSet::new(),
        };
        let added = register.open.values().flat_map(|it| &it.additions);
        let added = added.flat_map(|it| it.destinations.iter().map(|it| it.0));
        let headers = new.iter().flat_map(|it| spread_over(it.2, &it.3));
        let headers = Vec::from_iter(headers.chain(added).chain(unlisted.iter().copied()));
        if headers.is_empty() {
            return Ok(());
        }
        let mut engine = engine_for(ledger, now, headers)?.0;
        // `None` if the header is too complex to tell.
        let mut fault_of = |id: &Name, header: &Header| {
            Some(engine.faults_of(header)?.into_iter().find(|it| id_of(it) == *id))
        };
        for (id, record) in &mut register.open {
            record.additions.retain_mut(|addition| {
                addition
                    .destinations
                    .retain(|it| fault_of(id, &it.0).is_none_or(|it| it.is_some()));
                !addition.destinations.is_empty()
            });
        }
        let gains = new.into_iter().filter_map(|(_, id, header, listed)| {
            let mut own = spread_over(header, &listed);
            let (header, fault) = own.find_map(|it| Some((it, fault_of(&id, &it)??)))?;
            Some(Gain { witness: fault.witness, id, header, listed })
        });
        let mut gains = Vec::from_iter(gains);
        let listed = gains.len();
        for header in unlisted {
            for fault in engine.faults_of(&header).into_iter().flatten() {
                let (id, witness) = (id_of(&fault), fault.witness);
                let Some(record) = register.open.get(&id).filter(|it| is_broad(it)) else {
                    continue;
                };
                let is_listed = |it: &&String| record.tracked.fault.witness.addresses.contains(it);
                if let Some(listed) = witness.addresses.first().filter(|it| !is_listed(it)).cloned()
                {
                    gains.push(Gain { id, header, listed, witness });
                }
            }
        }
        if gains.len() > listed && !lately.is_read {
            lately = Lately::read(ledger, register, since)?;
        }
        gains.retain(|it| !register.open[&it.id].means(&it.witness, &it.header));
        let mut gains = self.inherit(ledger, register, (since, &lately), gains)?;
        gains.retain(|it| self.may_add_to(&register.open[&it.id]));
        add(ledger, register, since, gains)
    }
}

/// Makes additions of the gains whose findings stood at `since`, but didn't count.
fn add(
    ledger: &Ledger,
    register: &mut Register,
    since: Position,
    mut gains: Vec<Gain>,
) -> Result<(), Error> {
    let (now, headers) = (register.through, Vec::from_iter(gains.iter().map(|it| it.header)));
    if gains.is_empty() {
        return Ok(());
    }
    let cuts = Cuts::read(ledger, &[since, now].into(), headers.clone(), std::iter::empty())?;
    gains.retain(|it| it.findings(&cuts.at[&now]).is_subset(&it.findings(&cuts.at[&since])));
    if gains.is_empty() {
        return Ok(());
    }
    let mut earlier = engine_for(ledger, since, headers)?.0;
    let opened = match since.next() == now {
        true => moment_of(&step_at(ledger, now)?, &*network_of(ledger)?, register.through_ms),
        false => before(now, register.through_ms),
    };
    for Gain { id, header, listed, .. } in gains {
        let had_one = earlier
            .faults_of(&header)
            .iter()
            .flatten()
            .any(|it| it.witness.kind == Kind::BlackHole);
        let Some(record) = register.open.get_mut(&id).filter(|_| !had_one) else { continue };
        let all = &mut record.additions;
        if all.iter().flat_map(|it| &it.destinations).any(|it| it.1 == listed) {
            continue;
        }
        if all.last().is_none_or(|it| it.opened != opened) && all.len() < MOST_ADDITIONS {
            all.push(Addition { opened: opened.clone(), destinations: Vec::new() });
        }
        let last = all.last_mut().filter(|it| it.destinations.len() < MOST_HEADERS);
        last.into_iter().for_each(|it| it.destinations.push((header, listed.clone())));
    }
    Ok(())
}

impl Record {
    /// Whether it has more destinations than it lists.
    fn is_sampled(&self) -> bool {
        self.tracked.fault.prefix_count() > self.tracked.fault.witness.addresses.len() as u64
    }
}

impl Gain {
    /// Those of its topic from where its witness starts, whether or not an audit counts them.
    fn findings(&self, cut: &Cut) -> BTreeSet<Finding> {
        let start = self.witness.hops().next();
        let start = start.and_then(|it| cut.oracle.network().switch_id(&it.switch));
        self.findings_from(cut, start.as_slice())
    }

    fn findings_from(&self, Cut { oracle, .. }: &Cut, starts: &[SwitchId]) -> BTreeSet<Finding> {
        let all = oracle.findings_from(&self.header, starts).into_iter().flatten();
        all.filter(|it| (it.kind, it.intent.as_ref()) == self.witness.topic()).collect()
    }
}
