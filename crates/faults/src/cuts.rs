//! The tables at several positions, as far as a few headers and a few steps need them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{
    Change, End, Expect, Header, Key, KeyRange, LocalPrefixes, Op, Position, Prefix, Scope, Seq,
    Step, SwitchId, Tables, Written,
};
use hopcheck_oracle::Oracle;

use crate::sieve::{Sieve, scope_of};

/// Tables are read afresh if that spares a replay of more steps than this.
pub(crate) const MOST_REPLAYED: u64 = 500_000;

#[derive(Clone)]
pub(crate) struct Cut {
    /// Right for the headers.
    pub oracle: Oracle,
    /// Right for the keys that the steps write.
    written: BTreeMap<SwitchId, Arc<Tables>>,
}

pub(crate) struct Cuts {
    pub at: BTreeMap<Position, Cut>,
    /// At the last position.
    pub local: LocalPrefixes,
    /// The declarations of links' subnets that have ended since the first, each with the last position that may have had it.
    ended: Vec<(Position, SwitchId, Expect)>,
    pub has_rewrites: bool,
}

impl Cuts {
    pub fn read<'a>(
        ledger: &Ledger,
        positions: &BTreeSet<Position>,
        headers: Vec<Header>,
        steps: impl Iterator<Item = &'a Step>,
    ) -> Result<Self, Error> {
        let (targets, network) = (ledger.head().targets, crate::network_of(ledger)?);
        let [own, mirrored] = [scope_of(&headers), targets.scope(network.vrf_slots())];
        let routed: Scope = own.ranges().iter().chain(mirrored.ranges()).copied().collect();
        let (mut ranges, mut writers) = (routed.ranges().to_vec(), BTreeSet::new());
        for (switch, op) in steps.flat_map(Step::ops) {
            writers.insert(switch);
            // A route is read with any of its addresses.
            let first = op.route().map(|(vrf, dst)| Key::first_of(vrf, dst));
            ranges.extend(first.map(|first| KeyRange { first, last: first }));
            ranges.extend((*op == Op::Clear).then_some(KeyRange::ALL));
        }
        let mut reader = Reader {
            read: ranges.into_iter().collect(),
            routed,
            sieve: Sieve::new(targets.is_empty().then_some(headers)),
            writers,
            local: LocalPrefixes::default(),
            ended: Vec::new(),
        };
        let mut at = reader.cuts(ledger, positions)?;
        if reader.sieve.has_met_a_rewrite {
            (reader.sieve, reader.ended) = (Sieve::new(None), Vec::new());
            at = reader.cuts(ledger, positions)?;
        }
        Ok(Self { at, local: reader.local, ended: reader.ended, has_rewrites: !targets.is_empty() })
    }

    /// What was excused by the links that were declared at this position or later, and no longer are.
    pub fn ended_links(&self, since: Position) -> impl Iterator<Item = &Expect> {
        self.ended.iter().filter(move |it| it.0 >= since).map(|it| &it.2)
    }

    /// The switches whose declarations excuse such a loss of the header, with those links too.
    pub fn declaring(&self, header: &Header, end: End, since: Position) -> BTreeSet<SwitchId> {
        let local = self.local.declarations(header.vrf, Prefix::host(header.family, header.dst));
        let ended = self.ended.iter().filter(|it| it.0 >= since && it.2.matching.holds(header));
        local.filter(|it| it.1.excuses(end)).map(|it| it.0).chain(ended.map(|it| it.1)).collect()
    }
}

struct Reader {
    /// The routes that are read, and those of them that the headers may meet.
    read: Scope,
    routed: Scope,
    sieve: Sieve,
    writers: BTreeSet<SwitchId>,
    local: LocalPrefixes,
    ended: Vec<(Position, SwitchId, Expect)>,
}

impl Reader {
    fn cuts(
        &mut self,
        ledger: &Ledger,
        positions: &BTreeSet<Position>,
    ) -> Result<BTreeMap<Position, Cut>, Error> {
        let mut at = BTreeMap::<Position, Cut>::new();
        for &position in positions {
            let cut = match at.last_key_value() {
                Some((&last, cut)) if position.0 - last.0 <= MOST_REPLAYED => {
                    self.replay(ledger, cut.clone(), (last, position))?
                }
                earlier => {
                    let last = earlier.map(|it| *it.0);
                    let links =
                        self.local.iter().filter_map(|it| Some((last?, it.0, it.1.expectation()?)));
                    self.ended.extend(links);
                    self.load(ledger, position)?
                }
            };
            at.insert(position, cut);
        }
        Ok(at)
    }

    fn load(&mut self, ledger: &Ledger, position: Position) -> Result<Cut, Error> {
        let tables = ledger.tables(&self.read, position)?;
        let mut oracle = Oracle::new(tables.setup.network.clone());
        oracle.apply(&Step { intents: Some(tables.setup.intents.clone()), ..Step::default() });
        let written = self.writers.iter().map(|&switch| (switch, Arc::default())).collect();
        let mut cut = Cut { oracle, written };
        self.local = LocalPrefixes::default();
        for rules in tables {
            rules?.for_each(|switch, op| self.apply(&mut cut, switch, op));
        }
        Ok(cut)
    }

    fn replay(
        &mut self,
        ledger: &Ledger,
        mut cut: Cut,
        (from, to): (Position, Position),
    ) -> Result<Cut, Error> {
        for (before, placed) in (from.0..to.0).zip(ledger.steps(from)) {
            let step = placed?.step;
            if !step.edits.is_empty() || step.intents.is_some() {
                cut.oracle.apply(&Step { changes: Default::default(), ..Step::clone(&step) });
            }
            for (switch, op) in step.ops() {
                if let Op::DeleteLocal { id } = op
                    && let Op::SetLocal(local) = self.local.restoring(switch, id)
                {
                    self.ended.extend(local.expectation().map(|it| (Position(before), switch, it)));
                }
                self.apply(&mut cut, switch, op);
            }
        }
        Ok(cut)
    }

    fn apply(&mut self, cut: &mut Cut, switch: SwitchId, op: &Op) {
        let is_in = |scope: &Scope| op.route().is_none_or(|(vrf, dst)| scope.touches(vrf, dst));
        if let Some(tables) = cut.written.get_mut(&switch).filter(|_| is_in(&self.read)) {
            Arc::make_mut(tables).apply(op);
        }
        self.local.apply(switch, op);
        if is_in(&self.routed) {
            cut.oracle.load(switch, std::slice::from_ref(&self.sieve.sifted(op)));
        }
    }
}

impl Cut {
    /// The step must write only keys that were read.
    pub fn after(&self, step: &Step) -> Cut {
        let mut cut = self.clone();
        cut.oracle.apply(step);
        for (switch, op) in step.ops() {
            cut.written.entry(switch).and_modify(|it| Arc::make_mut(it).apply(op));
        }
        cut
    }

    /// What gives the keys that a step writes the values that they have at another cut.
    pub fn changes_to(&self, other: &Cut, step: &Step) -> Vec<Change> {
        let mut keys = BTreeMap::<SwitchId, foldhash::HashSet<Option<Written>>>::new();
        step.ops()
            .for_each(|(switch, op)| _ = keys.entry(switch).or_default().insert(op.written()));
        let changes = keys.into_iter().map(|(switch, keys)| {
            let mut ops = self.written[&switch].ops_to_reach(&other.written[&switch]);
            ops.retain(|op| keys.contains(&None) || keys.contains(&op.written()));
            Change::new(switch, Seq(0), ops)
        });
        changes.filter(|change| !change.ops.is_empty()).collect()
    }
}
