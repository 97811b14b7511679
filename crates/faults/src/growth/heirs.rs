//! A finding that was expected stays so while it stands, under whichever root cause, and also through
//! a time in which nothing delivered its header, so that it had none.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{
    Fault, Footprint, Header, Judgement, Kind, Match, Name, Position, Row, Violation,
};
use hopcheck_oracle::{Finding, Site};

use super::{Gain, Listing};
use crate::cuts::{Cut, Cuts, MOST_REPLAYED};
use crate::probes::{listed_prefixes, meets};
use crate::register::{Record, Register};
use crate::waivers::{Given, Occasion};
use crate::{network_of, step_at};

/// A finding is looked for around so many of the last steps that touch its header, around as many that
/// are near it, and then at as many places between two looks, until they are a step apart.
const MOST_LOOKS: usize = 16;

/// A finding that no root cause has had is traced so far back, for an `expect`.
const RECENT_STEPS: u64 = 20_000;

/// What the latest steps expect, waivers and all, and those whose `expect` an open cause has narrowed.
#[derive(Default)]
pub(super) struct Lately {
    pub is_read: bool,
    after: Position,
    entries: foldhash::HashSet<(Kind, Match)>,
}

impl Lately {
    pub fn read(ledger: &Ledger, register: &Register, since: Position) -> Result<Self, Error> {
        let now = register.through;
        let count = (now.0 - since.0).clamp(RECENT_STEPS, MOST_REPLAYED);
        let mut own = Self {
            is_read: true,
            after: Position(now.0.saturating_sub(count)).max(ledger.oldest()),
            ..Self::default()
        };
        for placed in ledger.steps(own.after).take((now.0 - own.after.0) as usize) {
            own.entries.extend(placed?.step.expectations().map(|it| (it.kind, it.matching)));
        }
        let narrowed = BTreeSet::from_iter(register.open.values().flat_map(|it| &it.narrowed));
        for &position in narrowed.into_iter().filter(|&&it| ledger.oldest() < it && it <= own.after)
        {
            let step = step_at(ledger, position)?.step;
            own.entries.extend(step.expectations().map(|it| (it.kind, it.matching)));
        }
        Ok(own)
    }

    /// Whether one of them, or of the records, holds the header for the witness's kind.
    pub fn may_mean(&self, records: &[&Record], witness: &Violation, header: &Header) -> bool {
        records.iter().any(|it| it.means(witness, header))
            || self.entries.iter().any(|it| it.0 == witness.kind && it.1.holds(header))
    }
}

/// The records that excuse anything: the open ones, and then those of this base that cleared last.
pub(super) fn excusing(register: &Register) -> Vec<&Record> {
    let all = register.open.values().chain(register.cleared.iter().rev());
    all.filter(|it| it.meant.iter().flatten().next().is_some() && !it.is_of_another_base())
        .collect()
}

impl Record {
    pub(super) fn means(&self, witness: &Violation, header: &Header) -> bool {
        self.tracked.fault.witness.topic() == witness.topic()
            && self.meant.iter().flatten().any(|it| it.holds(header))
    }
}

/// How a gain may be excused.
struct Claim {
    gain: Gain,
    /// The excuses of the record that had it.
    bequest: Option<Vec<Match>>,
    /// Where that had it.
    from: Position,
    /// The last steps since then that touch its header: those far from its witness, and those near.
    steps: [VecDeque<Position>; 2],
    /// Where to look next. At last, those on either side of the step that brought it, if any did.
    looks: BTreeSet<Position>,
    /// The first looks, until it has been asked whether another entry had the finding earlier.
    first_looks: BTreeSet<Position>,
    /// One had, so the paths from every switch count.
    is_wide: bool,
}

impl Listing {
    /// Gives the open faults the excuses that their gains bring along, and returns the other gains.
    pub(super) fn inherit(
        &self,
        ledger: &Ledger,
        register: &mut Register,
        (since, lately): (Position, &Lately),
        gains: Vec<Gain>,
    ) -> Result<Vec<Gain>, Error> {
        let (now, excusing) = (register.through, excusing(register));
        let (claimed, mut others): (Vec<_>, Vec<_>) =
            (gains.into_iter()).partition(|it| lately.may_mean(&excusing, &it.witness, &it.header));
        let claims = claimed.into_iter().map(|gain| {
            let donor = excusing.iter().find(|it| self.had(it, &gain));
            let cleared = donor.and_then(|it| it.tracked.cleared.as_ref());
            let from = match cleared {
                Some(at) => Position(at.position.0 - 1).max(ledger.oldest()),
                None if donor.is_some() => since,
                None => lately.after,
            };
            let (bequest, (steps, first_looks, is_wide)) =
                (donor.and_then(|it| it.meant.clone()), Default::default());
            let narrowed = register.open[&gain.id].narrowed.iter();
            let narrowed = narrowed.filter(|&&it| donor.is_none() && it > ledger.oldest());
            let looks = narrowed.flat_map(|&it| [Position(it.0 - 1), it]).collect();
            Claim { gain, bequest, from, steps, looks, first_looks, is_wide }
        });
        let mut claims = Vec::from_iter(claims);
        let Some(first) = claims.iter().map(|it| it.from).min() else { return Ok(others) };
        let first = first.max(Position(now.0.saturating_sub(MOST_REPLAYED)));
        let network = network_of(ledger)?;
        for placed in ledger.steps(first).take((now.0 - first.0) as usize) {
            let placed = placed?;
            let footprint = placed.step.footprint();
            let switches = placed.step.changes.iter().map(|it| network.switch_name(it.switch));
            for Claim { gain, from, steps, .. } in &mut claims {
                if *from < placed.position && meets(&footprint, &gain.header) {
                    let is_near = footprint != Footprint::Everything
                        || gain
                            .witness
                            .hops()
                            .any(|hop| switches.clone().any(|it| *it == hop.switch));
                    let last = &mut steps[usize::from(is_near)];
                    last.push_back(placed.position);
                    last.drain(..last.len().saturating_sub(MOST_LOOKS));
                }
            }
        }
        for Claim { from, steps, looks, first_looks, .. } in &mut claims {
            let around = steps.iter().flatten().flat_map(|&it| [Position(it.0 - 1), it]);
            looks.extend(around.chain([*from, now]));
            first_looks.clone_from(looks);
        }
        let headers = Vec::from_iter(claims.iter().map(|it| it.gain.header));
        let cuts = loop {
            let positions = claims.iter().flat_map(|it| it.looks.iter().copied()).chain([now]);
            let cuts =
                Cuts::read(ledger, &positions.collect(), headers.clone(), std::iter::empty())?;
            claims.iter_mut().for_each(|it| it.close_in(&cuts, now));
            let mut is_done = claims.iter().all(|it| it.looks.len() <= 2);
            if is_done {
                claims.iter_mut().for_each(|it| is_done &= !it.widen(&cuts, now));
            }
            if is_done {
                break cuts;
            }
        };
        let mut heirs = BTreeMap::<Name, (Vec<Match>, Vec<String>)>::new();
        for claim in claims {
            match claim.excuses(ledger, &cuts, now)? {
                Some(excuses) => {
                    let (entries, listed) = heirs.entry(claim.gain.id).or_default();
                    if !entries.iter().any(|it| it.holds(&claim.gain.header)) {
                        entries.extend(excuses);
                    }
                    listed.push(claim.gain.listed);
                }
                None => others.push(claim.gain),
            }
        }
        for (id, (entries, listed)) in heirs {
            let record = register.open.get_mut(&id).expect("it has gained");
            let (whole, mut rest) = (record.tracked.fault.clone(), record.tracked.fault.clone());
            let old = self.before(record).map_or(&[][..], |it| &it.witness.addresses);
            let is_all = whole.witness.addresses.iter().all(|it| listed.contains(it));
            rest.witness.addresses.retain(|own| {
                old.contains(own) || others.iter().any(|it| it.id == id && it.listed == *own)
            });
            record.excuse(entries, Some(&rest), &whole, &network);
            let opened = record.tracked.opened.position;
            if is_all && opened > since {
                let verdicts = ledger.exceptions(opened..=now)?;
                record.tracked.expected |= verdicts.values().all(|it| !it.unexpected);
            }
        }
        Ok(others)
    }

    /// Whether a record excused the gain's finding. A loss that counts by its place stays there.
    fn had(&self, record: &Record, Gain { id, header, witness, .. }: &Gain) -> bool {
        let tracked = &record.tracked;
        let lists =
            |it: &Fault| listed_prefixes(&it.witness).any(|it| it.holds(header.family, header.dst));
        let place = witness.hops().last().filter(|_| witness.finding == Some(Row::At));
        let is_there =
            place.is_none_or(|it| tracked.fault.cause.starts_with(&format!("{} ", it.switch)));
        let is_recent = tracked.cleared.as_ref().is_none_or(|at| at.position > self.through);
        let earlier = self.before(record).filter(|it| is_recent && lists(it));
        record.means(witness, header)
            && is_there
            && (lists(&tracked.fault)
                || earlier.is_some()
                || record.is_sampled() && tracked.id == *id)
    }
}

impl Claim {
    fn findings(&self, cuts: &Cuts, now: Position) -> BTreeSet<Finding> {
        let (witness, network) = (&self.gain.witness, cuts.at[&now].oracle.network());
        let end = witness.hops().last().and_then(|it| network.switch_id(&it.switch));
        let is_own = |it: &Finding| match witness.finding.filter(|_| it.kind == Kind::BlackHole) {
            Some(Row::DeadEnd) => it.row == Row::DeadEnd,
            Some(_) => Some(&it.site) == end.map(Site::Switch).as_ref(),
            None => true,
        };
        self.gain.findings(&cuts.at[&now]).into_iter().filter(is_own).collect()
    }

    fn findings_at(&self, cut: &Cut) -> BTreeSet<Finding> {
        let all = cut.oracle.network().switches().map(|it| it.0);
        match self.is_wide {
            true => self.gain.findings_from(cut, &Vec::from_iter(all)),
            false => self.gain.findings(cut),
        }
    }

    /// Begins again if the step that it has found only led the witness's entry to a loss that stood.
    fn widen(&mut self, cuts: &Cuts, now: Position) -> bool {
        let (own, first_looks) = (self.findings(cuts, now), std::mem::take(&mut self.first_looks));
        let is_placed = !first_looks.is_empty() && own.iter().all(|it| it.row == Row::At);
        let Some(before) = self.looks.first().filter(|_| is_placed) else { return false };
        self.is_wide = true;
        let has_stood = own.is_subset(&self.findings_at(&cuts.at[before]));
        self.is_wide = has_stood;
        self.looks.extend(first_looks.into_iter().filter(|_| has_stood));
        has_stood
    }

    /// Spreads its looks from the last one that lacks its findings to the next.
    fn close_in(&mut self, cuts: &Cuts, now: Position) {
        let (own, looks) = (self.findings(cuts, now), std::mem::take(&mut self.looks));
        let mut pairs = looks.iter().rev().skip(1).zip(looks.iter().rev());
        let last = pairs.find(|it| !own.is_subset(&self.findings_at(&cuts.at[it.0])));
        if let Some((from, &to)) = last {
            let stride = ((to.0 - from.0) as usize).div_ceil(MOST_LOOKS);
            self.looks = (from.0..to.0).step_by(stride).map(Position).chain([to]).collect();
        }
    }

    /// Those of the step that brought the finding, or the bequest if it has stood throughout.
    fn excuses(
        &self,
        ledger: &Ledger,
        cuts: &Cuts,
        now: Position,
    ) -> Result<Option<Vec<Match>>, Error> {
        let Gain { header, witness, .. } = &self.gain;
        let network = cuts.at[&now].oracle.network();
        let Some(&brought) = self.looks.last() else {
            return Ok(self.bequest.clone().filter(|_| !self.findings(cuts, now).is_empty()));
        };
        let (placed, judgement) = (step_at(ledger, brought)?, &Judgement::default());
        let given = Given::to(ledger, &placed)?;
        let meant = Occasion { position: brought, step: &placed.step, judgement, given, network }
            .meant_for(witness);
        Ok(Some(meant).filter(|all| all.iter().any(|it| it.holds(header))))
    }
}
