//! Says whether a few findings stand, and which step began each, from their headers' rules alone.
//!
//! A black hole counts here even if nothing delivers its header, so a finding goes on through the
//! changes that only take its destination away or bring it back.

use std::collections::BTreeSet;

use foldhash::HashSet;
use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{
    Expect, Header, Kind, LocalPrefixes, Name, NamedHeader, Op, Position, Row, Scope, Step,
    SwitchId, Violation,
};
use hopcheck_oracle::{Finding, Oracle, Site};
use serde::{Deserialize, Serialize};

use crate::network_of;
use crate::probes::meets;
use crate::sieve::{Sieve, scope_of};
use crate::waivers::Given;

/// The findings of one topic that a header has from one switch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Probe {
    pub kind: Kind,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub intent: Option<Name>,
    pub header: NamedHeader,
    /// With none, from every switch.
    pub entry: Option<Name>,
    /// Only those of this row.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub row: Option<Row>,
    /// Only the loss at this switch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_at: Option<Name>,
}

/// How a probe's findings have fared, if one stands at the end. What is too complex counts as standing.
#[derive(Default)]
pub(crate) struct Life {
    /// None stood just before this step, and some have ever since. `None` if no break was seen.
    pub began: Option<Placed>,
    /// A step expected it, or the header is or was a link's. Only a sweep can tell whether that counts.
    pub may_be_meant: bool,
}

impl Probe {
    /// For any finding of the witness's topic, from the switch where its path begins.
    pub fn of(witness: &Violation) -> Self {
        let first = witness.paths.first().and_then(|path| path.hops.first());
        Self {
            kind: witness.kind,
            intent: witness.intent.clone(),
            header: witness.header.clone(),
            // An intent may compare entries, and then none breaks it alone.
            entry: first.filter(|_| witness.intent.is_none()).map(|hop| hop.switch.clone()),
            row: None,
            lost_at: None,
        }
    }

    /// For just the finding that the witness shows, which may be new beside older ones.
    pub fn of_finding(witness: &Violation) -> Self {
        let last = witness.paths.last().and_then(|path| path.hops.last());
        let last = last.filter(|_| witness.finding == Some(Row::At));
        Self {
            row: witness.finding,
            lost_at: last.map(|hop| hop.switch.clone()),
            ..Self::of(witness)
        }
    }

    fn stands(&self, header: &Header, oracle: &Oracle) -> bool {
        let network = oracle.network();
        let entries = match &self.entry {
            Some(name) => Vec::from_iter(network.switch_id(name)),
            None => network.switches().map(|(id, _)| id).collect(),
        };
        let site = self.lost_at.as_ref().map(|name| network.switch_id(name).map(Site::Switch));
        let is_own = |it: &Finding| {
            (it.kind, &it.intent) == (self.kind, &self.intent)
                && self.row.is_none_or(|row| row == it.row)
                && site.as_ref().is_none_or(|site| site.as_ref() == Some(&it.site))
        };
        network.has_vrf(header.vrf)
            && oracle.findings_from(header, &entries).is_none_or(|all| all.iter().any(is_own))
    }
}

/// The life of each probe up to `to`, from the position that it comes with or the oldest that the
/// ledger has. Once it `is_late` it looks at no further step, so a break may be missed.
pub(crate) fn lives(
    ledger: &Ledger,
    probes: &[(Position, &Probe)],
    to: Position,
    is_late: &dyn Fn() -> bool,
) -> Result<Vec<Option<Life>>, Error> {
    let (network, oldest) = (network_of(ledger)?, ledger.oldest().min(to));
    let resolved = probes.iter().enumerate().filter_map(|(index, &(from, probe))| {
        let (header, from) = (probe.header.resolve(&network)?, from.clamp(oldest, to));
        Some(Followed { index, probe, header, from, stands: true, life: Life::default() })
    });
    // Most findings are brief, and cost just this look.
    let mut followed = Vec::from_iter(resolved);
    if !followed.is_empty() {
        let now = Cut::read(ledger, to, &followed)?;
        followed.retain(|it| it.probe.stands(&it.header, &now.oracle));
        followed.iter_mut().for_each(|it| it.note_links(&now));
    }
    if let Some(from) = followed.iter().map(|it| it.from).min().filter(|&it| it < to) {
        follow(ledger, &mut followed, (from, to), is_late)?;
    }
    let mut lives = Vec::from_iter(probes.iter().map(|_| None));
    followed.into_iter().for_each(|it| lives[it.index] = Some(it.life));
    Ok(lives)
}

/// Whether one of the probes has no finding at `to`, but would have one without these steps.
pub(crate) fn is_mended_by(
    ledger: &Ledger,
    probes: &[Probe],
    steps: &BTreeSet<Position>,
    to: Position,
) -> Result<bool, Error> {
    let Some(from) = steps.first().map(|it| Position(it.0 - 1)) else { return Ok(false) };
    let network = network_of(ledger)?;
    let mut mended = Vec::from_iter(probes.iter().enumerate().filter_map(|(index, probe)| {
        let header = probe.header.resolve(&network)?;
        Some(Followed { index, probe, header, from, stands: false, life: Life::default() })
    }));
    let now = Cut::read(ledger, to, &mended)?;
    mended.retain(|it| !it.probe.stands(&it.header, &now.oracle));
    if mended.is_empty() {
        return Ok(false);
    }
    let (mut cut, mut after) = (Cut::read(ledger, from, &mended)?, from);
    while after < to {
        let (page, through) =
            ledger.sift_steps(after, to, |_, vrf, dst| cut.routed.touches(vrf, dst))?;
        after = if through > after { through } else { to };
        for placed in page.iter().filter(|it| !steps.contains(&it.position)) {
            if cut.sieve.is_spoilt_by(&placed.step) {
                (cut, after) = (Cut::read_with(ledger, from, &mended, None)?, from);
                break;
            }
            cut.apply(&placed.step);
        }
    }
    Ok(mended.iter().any(|it| it.probe.stands(&it.header, &cut.oracle)))
}

/// The tables at a position, as far as the probes' headers can meet them.
pub(crate) fn tables_for(ledger: &Ledger, at: Position, probes: &[Probe]) -> Result<Oracle, Error> {
    let network = network_of(ledger)?;
    let all = probes.iter().enumerate().filter_map(|(index, probe)| {
        let header = probe.header.resolve(&network)?;
        Some(Followed { index, probe, header, from: at, stands: true, life: Life::default() })
    });
    Ok(Cut::read(ledger, at, &Vec::from_iter(all))?.oracle)
}

struct Followed<'a> {
    index: usize,
    probe: &'a Probe,
    header: Header,
    from: Position,
    /// At the last look.
    stands: bool,
    life: Life,
}

impl Followed<'_> {
    fn note_links(&mut self, cut: &Cut) {
        let mut declared = cut.local.holding(&self.header);
        self.life.may_be_meant |=
            self.probe.kind == Kind::BlackHole && declared.any(|it| it.is_link);
    }

    /// Takes in a step that may have altered it. `cut` is the one after it.
    fn look(&mut self, cut: &Cut, placed: &Placed, expected: &[Expect]) {
        let stood =
            std::mem::replace(&mut self.stands, self.probe.stands(&self.header, &cut.oracle));
        if self.stands && !stood {
            self.life.began = Some(placed.clone());
        }
        let is_own = |it: &Expect| it.kind == self.probe.kind && it.matching.holds(&self.header);
        self.life.may_be_meant |= expected.iter().any(is_own);
    }
}

fn follow(
    ledger: &Ledger,
    followed: &mut [Followed],
    (from, to): (Position, Position),
    is_late: &dyn Fn() -> bool,
) -> Result<(), Error> {
    followed.sort_by_key(|it| it.from);
    let (mut cut, mut joined) = (Cut::read(ledger, from, followed)?, 0);
    for placed in ledger.steps(from).take((to.0 - from.0) as usize) {
        let placed = placed?;
        if is_late() {
            break;
        }
        while let Some(it) = followed.get_mut(joined).filter(|it| it.from < placed.position) {
            it.stands = it.probe.stands(&it.header, &cut.oracle);
            it.note_links(&cut);
            joined += 1;
        }
        if cut.sieve.is_spoilt_by(&placed.step) {
            cut = Cut::read_with(ledger, Position(placed.position.0 - 1), followed, None)?;
        }
        if !cut.apply(&placed.step) {
            continue;
        }
        let (footprint, given) = (placed.step.footprint(), Given::to(ledger, &placed)?);
        let met = followed[..joined].iter_mut().filter(|it| meets(&footprint, &it.header));
        met.take_while(|_| !is_late()).for_each(|it| it.look(&cut, &placed, &given.own));
    }
    Ok(())
}

/// The tables, as far as some headers can meet them.
struct Cut {
    oracle: Oracle,
    local: LocalPrefixes,
    routed: Scope,
    sieve: Sieve,
    /// The filters that it has. To delete any other does nothing.
    filters: HashSet<(SwitchId, Name)>,
}

impl Cut {
    fn read(ledger: &Ledger, position: Position, all: &[Followed]) -> Result<Self, Error> {
        let headers = || all.iter().map(|it| it.header).collect();
        let unrewritten = ledger.head().targets.is_empty().then(headers);
        let cut = Self::read_with(ledger, position, all, unrewritten)?;
        match cut.sieve.has_met_a_rewrite {
            true => Self::read_with(ledger, position, all, None),
            false => Ok(cut),
        }
    }

    fn read_with(
        ledger: &Ledger,
        position: Position,
        all: &[Followed],
        unrewritten: Option<Vec<Header>>,
    ) -> Result<Self, Error> {
        let own = scope_of(&Vec::from_iter(all.iter().map(|it| it.header)));
        let mirrored = ledger.head().targets.scope(network_of(ledger)?.vrf_slots());
        let routed = own.ranges().iter().chain(mirrored.ranges()).copied().collect();
        let tables = ledger.tables(&routed, position)?;
        let mut oracle = Oracle::new(tables.setup.network.clone());
        oracle.apply(&Step { intents: Some(tables.setup.intents.clone()), ..Step::default() });
        let (sieve, filters) = (Sieve::new(unrewritten), HashSet::default());
        let local = LocalPrefixes::new(tables.setup.network.clone());
        let mut cut = Self { oracle, local, routed, sieve, filters };
        for rules in tables {
            rules?.for_each(|switch, op| _ = cut.load(switch, op));
        }
        Ok(cut)
    }

    /// Says whether the step may have altered how a header fares.
    fn apply(&mut self, step: &Step) -> bool {
        let mut matters = !step.edits.is_empty() || step.intents.is_some();
        if matters {
            self.oracle.apply(&Step { changes: Default::default(), ..step.clone() });
        }
        step.edits.iter().for_each(|edit| self.local.edit(edit));
        step.ops().for_each(|(switch, op)| matters |= self.load(switch, op));
        matters
    }

    fn load(&mut self, switch: SwitchId, op: &Op) -> bool {
        self.local.apply(switch, op);
        self.sieve.note(op);
        let op = self.sieve.sifted(op);
        let matters = match &*op {
            Op::SetRoute { vrf, dst, .. } | Op::DeleteRoute { vrf, dst } => {
                self.routed.touches(*vrf, *dst)
            }
            Op::SetFilter(filter) => {
                self.filters.insert((switch, filter.id.clone()));
                true
            }
            Op::DeleteFilter { id } => self.filters.remove(&(switch, id.clone())),
            Op::SetGroup { .. } | Op::DeleteGroup { .. } | Op::SetPort { .. } | Op::Clear => true,
            Op::SetOwned(_) | Op::DeleteOwned { .. } => true,
            _ => false,
        };
        if matters {
            self.oracle.load(switch, std::slice::from_ref(&op));
        }
        matters
    }
}
