//! The faults that are open, and those that cleared last.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{BufReader, Write};

use flate2::Compression;
use flate2::bufread::DeflateDecoder;
use flate2::write::DeflateEncoder;
use hopcheck_ledger::Base;
use hopcheck_model::{Fault, Header, Moment, Name, Position, TrackedFault, Waiver};
use serde::{Deserialize, Serialize};

use crate::moments::before;

/// The first byte of a stored register: whether its JSON is plain or deflated.
const PLAIN: u8 = 1;
const DEFLATED: u8 = 2;
const MOST_CLEARED: usize = 1000;
/// Past this many open faults, a further one gets no history, so that the log's entry stays small.
const MOST_OPEN: usize = 10_000;
/// As many as an audit of a small network lists.
pub(crate) const STORED_ADDRESSES: usize = 32;

/// Stored as a version byte and JSON, so fields may be added.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Register {
    /// The base that it is about.
    pub(crate) base: Base,
    /// Every step through here has been followed.
    pub through: Position,
    /// Where it last agreed with an audit.
    pub audited: Option<Position>,
    pub(crate) open: BTreeMap<Name, Record>,
    /// Oldest first.
    pub(crate) cleared: VecDeque<Record>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub tracked: TrackedFault,
    /// Headers that have the fault. With none, only an audit can clear it.
    pub probes: BTreeSet<Header>,
    /// The webhook has been told that it fires, and not yet that it is resolved.
    pub firing: bool,
}

pub(crate) fn id_of(fault: &Fault) -> Name {
    let hash =
        xxhash_rust::xxh3::xxh3_64(format!("{} {}", fault.witness.kind, fault.cause).as_bytes());
    format!("{hash:016x}").into()
}

fn tracked(fault: &Fault, opened: &Moment, expected: bool) -> TrackedFault {
    let (id, fault, opened) = (id_of(fault), fault.clone(), opened.clone());
    TrackedFault { id, fault, opened, cleared: None, blast: None, expected, waiver: None }
}

impl Register {
    /// Leaves out the witnesses' paths, which a tracker works out again.
    pub fn encode(&self) -> Vec<u8> {
        let mut stored = self.clone();
        for record in stored.open.values_mut().chain(&mut stored.cleared) {
            record.tracked.fault.witness.paths.clear();
            let fault = &mut record.tracked.fault;
            let count = fault.prefix_count();
            fault.witness.addresses.truncate(STORED_ADDRESSES);
            fault.prefixes = Some(count).filter(|&it| it > fault.witness.addresses.len() as u64);
        }
        // A wave changes it every round, and each copy holds up the log's entries behind it.
        let json = serde_json::to_vec(&stored).expect("a register is plain data");
        let mut bytes = DeflateEncoder::new(vec![DEFLATED], Compression::new(2));
        bytes.write_all(&json).and_then(|()| bytes.finish()).expect("it writes to memory")
    }

    /// `None` if it is of a later format.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match bytes.split_first()? {
            (&PLAIN, json) => serde_json::from_slice(json).ok(),
            (&DEFLATED, rest) => {
                serde_json::from_reader(BufReader::new(DeflateDecoder::new(rest))).ok()
            }
            _ => None,
        }
    }

    /// A register for another base. It keeps only the alerts that are still to be resolved.
    pub(crate) fn rebased(mut self, base: Base, now_ms: u64) -> Self {
        self.open.retain(|_, record| record.firing);
        self.cleared.retain(|record| record.firing);
        self.clear_unless(|_| false, &before(Position(0), now_ms));
        Self { base, cleared: self.cleared, ..Self::default() }
    }

    /// Whether the two differ in more than how far they have got.
    pub fn has_news_for(&self, older: &Self) -> bool {
        let key = |it: &Record| {
            (it.tracked.opened.clone(), it.tracked.cleared.clone(), it.tracked.expected, it.firing)
        };
        let keys = |it: &Self| it.open.values().chain(&it.cleared).map(key).collect::<Vec<_>>();
        self.base != older.base || keys(self) != keys(older)
    }

    pub fn open_count(&self) -> usize {
        self.open.len()
    }

    /// The widest first.
    pub fn open_faults(&self, waivers: &[Waiver]) -> Vec<TrackedFault> {
        ranked(self.open.values().map(|record| record.shown(waivers)).collect())
    }

    /// Exactly an audit's faults, the widest first, with what is known of each. It was at `through`.
    pub fn annotate(
        &self,
        audit: Vec<Fault>,
        waivers: &[Waiver],
        now_ms: u64,
    ) -> Vec<TrackedFault> {
        let by_now = Moment { or_before: true, ..before(self.through, now_ms) };
        let annotated = audit.into_iter().map(|fault| match self.open.get(&id_of(&fault)) {
            Some(record) => TrackedFault { fault, ..record.shown(waivers) },
            None => tracked(&fault, &by_now, false),
        });
        ranked(annotated.collect())
    }

    /// The latest first.
    pub fn cleared_faults(&self) -> Vec<TrackedFault> {
        self.cleared.iter().rev().map(|record| record.tracked.clone()).collect()
    }

    /// The record of a fault that stands, which opens at this moment unless it is open.
    pub(crate) fn sight(
        &mut self,
        fault: &Fault,
        moment: &Moment,
        expected: bool,
    ) -> Option<&mut Record> {
        let id = id_of(fault);
        if self.open.len() >= MOST_OPEN && !self.open.contains_key(&id) {
            return None;
        }
        let open = || {
            // An alert that is still to be resolved has the same labels, so it goes on as this one's.
            let earlier = self.cleared.iter_mut().filter(|it| it.firing && it.tracked.id == id);
            let firing = earlier.map(|it| it.firing = false).count() > 0;
            Record { tracked: tracked(fault, moment, expected), probes: BTreeSet::new(), firing }
        };
        Some(self.open.entry(id.clone()).or_insert_with(open))
    }

    pub(crate) fn has_expected(&self) -> bool {
        self.open.values().any(|record| record.tracked.expected)
    }

    /// An alarm about a fault that was expected so far means that it has grown past that.
    pub(crate) fn alarm(&mut self, id: &Name) {
        self.open.get_mut(id).into_iter().for_each(|record| record.tracked.expected = false);
    }

    /// Whether it seemed to clear, but may stand where nothing has looked since.
    pub(crate) fn is_unconfirmed(&self, record: &Record) -> bool {
        record.tracked.cleared.as_ref().is_some_and(|at| Some(at.position) > self.audited)
    }

    fn clear_unless(&mut self, stands: impl Fn(&Name) -> bool, moment: &Moment) {
        let gone: Vec<Name> = self.open.keys().filter(|id| !stands(id)).cloned().collect();
        gone.iter().for_each(|id| self.clear(id, moment));
    }

    pub(crate) fn clear(&mut self, id: &Name, moment: &Moment) {
        let Some(mut record) = self.open.remove(id) else { return };
        record.tracked.cleared = Some(moment.clone());
        record.tracked.fault.witness.paths.clear();
        record.probes.clear();
        self.cleared.push_back(record);
        if self.cleared.len() > MOST_CLEARED {
            let told = self.cleared.iter().position(|record| !record.firing);
            self.cleared.remove(told.filter(|&place| place < MOST_CLEARED).unwrap_or(0));
        }
    }

    /// Opens and clears faults to agree with an audit. One that is incomplete clears nothing.
    pub(crate) fn take_audit(&mut self, faults: &[Fault], is_complete: bool, moment: &Moment) {
        let standing: BTreeSet<Name> = faults.iter().map(id_of).collect();
        self.clear_unless(|id| !is_complete || standing.contains(id), moment);
        for fault in faults {
            if let Some(record) = self.sight(fault, moment, false) {
                record.tracked.fault = fault.clone();
            }
        }
    }

    /// Takes in that an open fault has stood since then, whatever its probes seemed to say.
    pub(crate) fn backdate(&mut self, since: &TrackedFault) {
        let Some(record) = self.open.get_mut(&since.id) else { return };
        let opened = &record.tracked.opened;
        if !opened.or_before && opened.position <= since.opened.position {
            return;
        }
        let is_false = |it: &Record| {
            it.tracked.id == since.id
                && it.tracked.cleared.as_ref().is_some_and(|at| at.position > since.opened.position)
        };
        let first = self.cleared.iter().find(|it| is_false(it)).map(|it| &it.tracked);
        let first = first.filter(|it| it.opened.position <= since.opened.position).unwrap_or(since);
        (record.tracked.opened, record.tracked.expected) = (first.opened.clone(), first.expected);
        record.firing |= self.cleared.iter().any(|it| is_false(it) && it.firing);
        self.cleared.retain(|it| !is_false(it));
    }
}

impl Record {
    /// `waivers` are those in force.
    pub fn shown(&self, waivers: &[Waiver]) -> TrackedFault {
        TrackedFault { waiver: self.waiver(waivers), ..self.tracked.clone() }
    }
}

fn ranked(mut faults: Vec<TrackedFault>) -> Vec<TrackedFault> {
    faults.sort_by_key(|fault| std::cmp::Reverse(fault.blast.map(|blast| blast.rank())));
    faults
}

#[cfg(test)]
pub(crate) mod tests {
    use hopcheck_model::{Family, Kind, Network, Violation, VrfId};

    use super::*;

    pub fn a_loop() -> Fault {
        let mut network = Network::default();
        network.add_vrf("default").unwrap();
        let header = Header::to(VrfId(0), Family::V4, 0).named(&network);
        Fault::new(Violation::new(Kind::Loop, header, Vec::new()), "a loop".into())
    }

    pub fn at(position: u64) -> Moment {
        before(Position(position), 0)
    }
}
