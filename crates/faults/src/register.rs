//! The faults that are open, and those that cleared last.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hopcheck_ledger::Base;
use hopcheck_model::{
    Expect, Fault, Header, Kind, Moment, Name, Position, Prefix, TrackedFault, Waiver,
};
use serde::{Deserialize, Serialize};

use crate::blames::Blames;
use crate::moments::before;
use crate::probes::listed_prefixes;
use crate::waivers::{Occasion, still_hold};

const MOST_CLEARED: usize = 1000;
/// Past this many open faults, a further one gets no history, so that the log's entry stays small.
const MOST_OPEN: usize = 10_000;
/// A list that is this far behind the verdicts still counts as whole.
const FRESH_MS: u64 = 2000;
/// Rises with each release whose audit lists other faults for the same tables.
pub(crate) const AUDIT_RULES: u32 = 1;
/// As many as an audit of a small network lists.
const STORED_ADDRESSES: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Register {
    /// The base that it is about.
    pub base: Base,
    /// Every step through here has been followed.
    pub through: Position,
    /// Where it last agreed with an audit.
    pub audited: Option<Position>,
    /// The [`AUDIT_RULES`] of that audit.
    pub(crate) audit_rules: u32,
    /// The destinations that were too complex for the last audit.
    pub too_complex: Vec<String>,
    pub(crate) open: BTreeMap<Name, Record>,
    /// Oldest first.
    pub(crate) cleared: VecDeque<Record>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub tracked: TrackedFault,
    /// Headers that have the fault. With none, only an audit can clear it.
    pub probes: BTreeSet<Header>,
    #[serde(default, skip_serializing_if = "Blames::is_empty")]
    pub blames: Blames,
    /// Up to 0.5.0 a record had one blame, whatever its cycle.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    blame: Option<String>,
    /// If it is expected: the waivers' entries that made it so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waived: Option<Vec<Expect>>,
    /// Only a register from 0.4.0 or before says here that its alert fires.
    #[serde(default)]
    pub firing: bool,
}

pub(crate) fn id_of(fault: &Fault) -> Name {
    let hash =
        xxhash_rust::xxh3::xxh3_64(format!("{} {}", fault.witness.kind, fault.cause).as_bytes());
    format!("{hash:016x}").into()
}

pub(crate) fn tracked(fault: &Fault, opened: &Moment, expected: bool) -> TrackedFault {
    let (id, fault, opened) = (id_of(fault), fault.clone(), opened.clone());
    let (cleared, blast, waiver, pages, beyond_audit) = Default::default();
    TrackedFault { id, fault, opened, cleared, blast, expected, waiver, pages, beyond_audit }
}

/// Leaves out what makes a fault large: its paths, and most of its destinations.
pub(crate) fn abridge(fault: &mut Fault) {
    let count = fault.prefix_count();
    fault.witness.paths.clear();
    fault.witness.addresses.truncate(STORED_ADDRESSES);
    fault.prefixes = Some(count).filter(|&it| it > fault.witness.addresses.len() as u64);
}

/// Whether a fault was last seen for any of a destination, which is worded as an audit does.
pub(crate) fn may_stand_in(fault: &Fault, destination: &str) -> bool {
    let witness = &fault.witness;
    let Some((prefix, vrf)) = destination.split_once(" in ") else { return true };
    let Ok(prefix) = prefix.parse::<Prefix>() else { return true };
    // Its list names no VRFs, and a broken intent lists one destination of many.
    let meets = |own: Prefix| own == prefix || witness.header.vrf == vrf && own.overlaps(prefix);
    witness.kind == Kind::Intent
        || fault.prefix_count() > witness.addresses.len() as u64
        || listed_prefixes(witness).any(meets)
}

impl Register {
    /// Leaves out the witnesses' paths, which a tracker works out again.
    pub fn encode(&self) -> Vec<u8> {
        let mut stored = self.clone();
        for record in stored.open.values_mut().chain(&mut stored.cleared) {
            record.drop_paths();
            abridge(&mut record.tracked.fault);
        }
        crate::stored::encode(&stored)
    }

    /// A register for another base. The open faults seem to clear, until an audit says whether they have.
    pub(crate) fn rebased(mut self, base: Base, now_ms: u64) -> Self {
        let earlier = std::mem::take(&mut self.open).into_values().map(|mut record| {
            record.tracked.cleared = Some(before(Position(0), now_ms));
            record
        });
        let unsure =
            self.cleared.iter().filter(|it| self.is_unconfirmed(it) && it.is_of_another_base());
        Self {
            base,
            cleared: unsure.cloned().chain(earlier).take(MOST_CLEARED).collect(),
            ..Self::default()
        }
    }

    /// Whether the two differ in more than how far they have got.
    pub fn has_news_for(&self, older: &Self) -> bool {
        fn key(Record { tracked, .. }: &Record) -> impl PartialEq {
            (&tracked.opened, &tracked.cleared, tracked.expected)
        }
        let [own, stored] = [self, older].map(|it| it.open.values().chain(&it.cleared).map(key));
        (self.base, self.audited.is_some()) != (older.base, older.audited.is_some())
            || self.audit_rules != older.audit_rules
            || self.too_complex != older.too_complex
            || !own.eq(stored)
    }

    /// Whether this base has been audited. Until then its faults are unknown, however few are open.
    pub fn knows(&self, base: Base) -> bool {
        self.base == base && self.audited.is_some()
    }

    /// Whether some step, or the base, hasn't been looked at in full by this release's rules.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.audited != Some(self.through) || self.audit_rules != AUDIT_RULES
    }

    /// Whether a fault may stand that it doesn't list, with the verdicts stored through `stored`: some
    /// step hasn't been looked at in full, or it is more than a moment behind, or full.
    pub fn may_lack_a_fault(&self, stored: Position, behind_ms: u64) -> bool {
        self.is_in_doubt()
            || self.through < stored && behind_ms > FRESH_MS
            || self.open.len() >= MOST_OPEN
    }

    pub fn open_count(&self) -> usize {
        self.open.len()
    }

    pub fn is_open(&self, id: &Name) -> bool {
        self.open.contains_key(id)
    }

    /// The widest first. None names a waiver: only a sweep can tell that one covers it.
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
            Some(record) => TrackedFault { fault: record.blamed(fault), ..record.shown(waivers) },
            None => tracked(&fault, &by_now, false),
        });
        ranked(annotated.collect())
    }

    /// The latest first.
    pub fn cleared_faults(&self) -> Vec<TrackedFault> {
        let own = self.cleared.iter().rev().filter(|record| !record.is_of_another_base());
        own.map(|record| record.tracked.clone()).collect()
    }

    /// The record of a fault that stands, which opens at this moment unless it is open. `occasion`
    /// is the moment's step.
    pub(crate) fn sight(
        &mut self,
        fault: &Fault,
        moment: &Moment,
        occasion: Option<&Occasion>,
    ) -> Option<&mut Record> {
        let id = id_of(fault);
        if self.open.len() >= MOST_OPEN && !self.open.contains_key(&id) {
            return None;
        }
        let open = || {
            let (expected, waived) =
                occasion.map(|it| it.expects(&fault.witness)).unwrap_or_default();
            Record {
                tracked: tracked(fault, moment, expected),
                probes: BTreeSet::new(),
                blames: Blames::default(),
                blame: None,
                waived: Some(waived).filter(|it| !it.is_empty()),
                firing: false,
            }
        };
        let record = self.open.entry(id.clone()).or_insert_with(open);
        occasion.into_iter().for_each(|it| record.blames.note(fault, moment, it.judgement));
        Some(record)
    }

    pub(crate) fn has_expected(&self) -> bool {
        self.open.values().any(|record| record.tracked.expected)
    }

    /// An alarm about a fault that was expected so far means that it has grown past that.
    pub(crate) fn alarm(&mut self, id: &Name) {
        self.open.get_mut(id).into_iter().for_each(|record| record.tracked.expected = false);
    }

    /// Whether it seemed to clear, but may stand where nothing has looked since.
    fn is_unconfirmed(&self, record: &Record) -> bool {
        record.tracked.cleared.as_ref().is_some_and(|at| Some(at.position) > self.audited)
    }

    pub(crate) fn clear(&mut self, id: &Name, moment: &Moment) {
        let Some(mut record) = self.open.remove(id) else { return };
        record.tracked.cleared = Some(moment.clone());
        record.drop_paths();
        record.blames = Blames::default();
        record.probes.clear();
        self.cleared.push_back(record);
        if self.cleared.len() > MOST_CLEARED {
            self.cleared.pop_front();
        }
    }

    /// Opens and clears faults to agree with an audit. It clears none that may be `too_complex`.
    pub(crate) fn take_audit(
        &mut self,
        faults: &[Fault],
        too_complex: &[String],
        moment: &Moment,
        occasion: Option<&Occasion>,
    ) {
        let was_full = self.open.len() >= MOST_OPEN;
        let standing: BTreeSet<Name> = faults.iter().map(id_of).collect();
        let is_gone = |(id, record): &(&Name, &Record)| {
            let fault = &record.tracked.fault;
            !standing.contains(*id) && !too_complex.iter().any(|it| may_stand_in(fault, it))
        };
        let gone = Vec::from_iter(self.open.iter().filter(is_gone).map(|(id, _)| id.clone()));
        gone.iter().for_each(|id| self.clear(id, moment));
        let by_now = before(moment.position, moment.unix_ms);
        for fault in faults {
            // It may have stood all along, and had no room.
            let may_be_old = was_full && !self.is_open(&id_of(fault));
            let (moment, occasion) = if may_be_old { (&by_now, None) } else { (moment, occasion) };
            if let Some(record) = self.sight(fault, moment, occasion) {
                record.tracked.fault = fault.clone();
            }
        }
    }

    /// Takes in that an open fault has stood since then, whatever its probes seemed to say.
    pub(crate) fn backdate(&mut self, earlier: &Record) {
        let since = &earlier.tracked;
        let Some(record) = self.open.get_mut(&since.id) else { return };
        let opened = &record.tracked.opened;
        if !opened.or_before && opened.position <= since.opened.position {
            return;
        }
        let is_false = |it: &Record| {
            it.tracked.id == since.id
                && it.tracked.cleared.as_ref().is_some_and(|at| at.position > since.opened.position)
        };
        let first = self.cleared.iter().find(|it| is_false(it));
        let first = first.filter(|it| it.tracked.opened.position <= since.opened.position);
        let Record { tracked, waived, .. } = first.unwrap_or(earlier).clone();
        (record.tracked.opened, record.tracked.expected) = (tracked.opened, tracked.expected);
        record.waived = waived;
        record.blames.add_earlier(&earlier.blames);
        self.cleared.retain(|it| !is_false(it));
    }
}

impl Record {
    /// `waivers` are those in force.
    pub fn shown(&self, waivers: &[Waiver]) -> TrackedFault {
        let fault = self.blamed(self.tracked.fault.clone());
        let is_still_waived = still_hold(self.waived.as_deref().unwrap_or_default(), waivers);
        let expected = self.tracked.expected && is_still_waived;
        TrackedFault { fault, expected, ..self.tracked.clone() }
    }

    pub fn blamed(&self, mut fault: Fault) -> Fault {
        if fault.witness.kind == Kind::Loop && self.blame.is_some() {
            fault.witness.blame.clone_from(&self.blame);
        }
        self.blames.given_to(fault)
    }

    fn drop_paths(&mut self) {
        self.tracked.fault = self.blamed(self.tracked.fault.clone());
        self.tracked.fault.witness.paths.clear();
    }

    pub fn is_of_another_base(&self) -> bool {
        self.tracked.cleared.as_ref().is_some_and(|at| at.position == Position(0))
    }
}

fn ranked(mut faults: Vec<TrackedFault>) -> Vec<TrackedFault> {
    faults.sort_by_key(|fault| std::cmp::Reverse(fault.blast.map(|blast| blast.rank())));
    faults
}

#[test]
fn a_fault_that_had_no_room_is_not_blamed_on_the_repair_that_makes_some() {
    let witness = r#"{"kind": "loop", "paths": [], "header": {"vrf": "default", "dst": "10.0.0.1",
        "src": "0.0.0.0", "proto": 0, "sport": 0, "dport": 0, "dscp": 0}}"#;
    let fault = |it: usize| Fault::new(serde_json::from_str(witness).unwrap(), it.to_string());
    let (faults, mut register) = (Vec::from_iter((0..=MOST_OPEN).map(fault)), Register::default());
    let at = |position| Moment { position: Position(position), ..Moment::default() };
    register.take_audit(&faults, &[], &at(1), None);
    register.take_audit(&faults[1..], &[], &at(2), None);
    let opened = |index: usize| register.open[&id_of(&faults[index])].tracked.opened.clone();
    assert_eq!([opened(1), opened(MOST_OPEN)], [at(1), before(Position(2), 0)]);
}
