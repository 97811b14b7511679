//! What a step's switches have done since, that may keep up a loss which the step began.
//!
//! While nothing delivers a header, a change that would lose it is safe, and no audit lists the loss
//! afterwards. So if a port goes down, its route is withdrawn and the port comes back, only the first
//! step's alarm can know of the outage. A step leaves a header with no delivery at all only on the
//! switch that delivered it, or on the way to a transit switch that did. Other switches' later changes
//! have verdicts of their own.

use std::collections::BTreeMap;

use foldhash::HashSet;
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{
    Action, Change, Edit, Footprint, Header, Kind, Match, Network, Op, Port, Position, Seq, Step,
    SwitchId,
};
use serde::{Deserialize, Serialize};

use super::repeats::Repeats;
use crate::cuts::{Cut, Cuts};

/// One look reads so many steps, and takes so many operations from them.
const MOST_STEPS: u64 = 2_000_000;
const MOST_OPS: usize = 5000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Sequel {
    /// The steps through here have been read.
    pub through: Position,
    /// What takes them back.
    undo: BTreeMap<SwitchId, Vec<Op>>,
    /// It has other switches too, and the ports of links.
    #[serde(default)]
    pub is_wide: bool,
}

/// How much of a sequel a retrial takes back. A port or a group may have lost any number of other
/// destinations, whose witnesses then hide the step's own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Reach {
    #[default]
    Whole,
    Routes,
    Nothing,
}

impl Reach {
    /// The widest that takes back less than these changes.
    pub fn short_of(changes: &[Change]) -> Self {
        let mut ops = changes.iter().flat_map(|it| &it.ops);
        if ops.all(|it| it.route().is_some()) { Self::Nothing } else { Self::Routes }
    }

    fn has(self, op: &Op) -> bool {
        self == Self::Whole || self == Self::Routes && op.route().is_some()
    }
}

/// The operations that a sequel has yet to take in.
pub(super) struct Unread {
    pub after: Position,
    footprint: Footprint,
    is_wide: bool,
    ops: BTreeMap<SwitchId, HashSet<Op>>,
    /// The routes that were lost on purpose, which a resync would otherwise bring into it.
    meant: HashSet<(SwitchId, Match)>,
    /// Those that were lost by mistake, before any change expected that.
    unmeant: HashSet<(SwitchId, Match)>,
}

impl Sequel {
    pub fn new(step: &Step, position: Position, network: &Network) -> Self {
        let edited = step.edits.iter().filter_map(|edit| match edit {
            Edit::RemoveEdgePort(switch, _) => Some(*switch),
            _ => None,
        });
        let peers = step.ops().filter_map(|(switch, op)| match op {
            Op::SetPort { port, up: false } => match network.switch(switch).ports.get(port)? {
                Port::Link { peer, .. } => Some(*peer).filter(|&it| network.switch(it).transit),
                Port::Edge => None,
            },
            _ => None,
        });
        let switches = step.changes.iter().map(|it| it.switch).chain(edited).chain(peers);
        Self {
            through: position,
            undo: switches.map(|it| (it, Vec::new())).collect(),
            is_wide: false,
        }
    }

    /// One that begins again at the step, if there are any later switches.
    pub fn widened(
        &self,
        position: Position,
        later: impl Iterator<Item = SwitchId>,
    ) -> Option<Self> {
        let mut later = later.peekable();
        later.peek()?;
        let undo = later.chain(self.undo.keys().copied()).map(|it| (it, Vec::new())).collect();
        Some(Self { through: position, undo, is_wide: true })
    }

    pub fn has(&self, switch: SwitchId) -> bool {
        self.undo.contains_key(&switch)
    }

    pub fn size(&self) -> usize {
        self.undo.values().map(Vec::len).sum()
    }

    /// Whether the steps that it hasn't read may soon be dropped, or be too many.
    pub fn is_behind(&self, oldest: Position, now: Position) -> bool {
        now.0.saturating_sub(self.through.0) > now.0.saturating_sub(oldest.0).min(MOST_STEPS) / 2
    }

    pub fn unread(&self, step: &Step, oldest: Position) -> Unread {
        let ops = self.undo.keys().map(|&switch| (switch, HashSet::default())).collect();
        let (after, (meant, unmeant)) = (self.through.max(oldest), Default::default());
        Unread { after, footprint: step.footprint(), is_wide: self.is_wide, ops, meant, unmeant }
    }

    /// It writes the same keys as the later steps.
    pub fn undo(&self) -> Step {
        step_of(self.undo.iter().map(|(&switch, ops)| (switch, ops.clone())))
    }

    /// Brings it up to the last of the cuts. The keys of the step itself aren't its own.
    pub fn after(&self, step: &Step, unread: &Unread, cuts: &Cuts) -> Self {
        let (&through, now) = cuts.at.last_key_value().expect("the latest is always read");
        let (known, mut undo) = (self.undo(), self.undo.clone());
        let taken = step.ops().chain(known.ops()).map(|(switch, op)| (switch, op.written()));
        let taken = HashSet::from_iter(taken);
        for Change { switch, ops, .. } in now.changes_to(&cuts.at[&unread.after], &unread.step()) {
            let is_new =
                |op: &Op| [None, op.written()].iter().all(|&it| !taken.contains(&(switch, it)));
            let ops = ops.into_iter().filter(|op| is_new(op) && !unread.is_meant(switch, op));
            undo.entry(switch).or_default().extend(ops);
        }
        Self { through, undo, ..*self }
    }

    /// The changes that take back what is left of it, and those that make that again.
    pub fn left(&self, now: &Cut, reach: Reach) -> [Vec<Change>; 2] {
        let within = |ops: &[Op]| ops.iter().filter(|it| reach.has(it)).cloned().collect();
        let undo = step_of(self.undo.iter().map(|(&switch, ops)| (switch, within(ops))));
        if undo.changes.is_empty() {
            return Default::default();
        }
        let before = now.after(&undo);
        [now.changes_to(&before, &undo), before.changes_to(now, &undo)]
    }
}

impl Unread {
    pub fn step(&self) -> Step {
        step_of(self.ops.iter().map(|(&switch, ops)| (switch, ops.iter().cloned().collect())))
    }

    /// Reads the steps through `now`, each once for all of them.
    pub fn read(ledger: &Ledger, mut all: Vec<&mut Self>, now: Position) -> Result<(), Error> {
        all.sort_by_key(|it| it.after);
        let (network, mut read) = (crate::network_of(ledger)?, Position(0));
        let mut by_switch = BTreeMap::<SwitchId, Vec<usize>>::new();
        for (index, unread) in all.iter().enumerate() {
            unread.ops.keys().for_each(|&it| by_switch.entry(it).or_default().push(index));
        }
        let (afters, mut repeats) =
            (Vec::from_iter(all.iter().map(|it| it.after)), Repeats::default());
        let mut note = |(position, change): (Position, Change)| {
            for &index in &by_switch[&change.switch] {
                if all[index].after < position {
                    all[index].note(&change, &network);
                }
            }
        };
        for after in afters {
            let (from, to) = (after.max(read), now.0.min(after.0 + MOST_STEPS));
            for placed in ledger.steps(from).take(to.saturating_sub(from.0) as usize) {
                let placed = placed?;
                for change in
                    placed.step.changes.iter().filter(|it| by_switch.contains_key(&it.switch))
                {
                    repeats.push(placed.position, change).into_iter().for_each(&mut note);
                }
            }
            read = from.max(Position(to));
        }
        repeats.take_all().into_iter().for_each(note);
        Ok(())
    }

    /// Whether a change expected the loss of a route that holds the header.
    pub fn retires(&self, header: &Header) -> bool {
        let holds = |all: &HashSet<(SwitchId, Match)>| all.iter().any(|it| it.1.holds(header));
        holds(&self.meant) && !holds(&self.unmeant)
    }

    fn is_meant(&self, switch: SwitchId, op: &Op) -> bool {
        let Some(own) = op.route().map(|(vrf, dst)| Match::route(vrf, dst)) else { return false };
        !self.unmeant.contains(&(switch, own))
            && self.meant.iter().any(|it| it.0 == switch && it.1.covers(&own))
    }

    /// A loss that the change expects is no part of the outage.
    fn note(&mut self, change: &Change, network: &Network) {
        let meant = || change.expect.iter().filter(|it| it.kind == Kind::BlackHole);
        let may_lose = |op: &&Op| match (op, op.route(), &self.footprint) {
            (_, Some((vrf, dst)), footprint) => {
                let is_near = match footprint {
                    Footprint::Routes(all) => {
                        all.iter().any(|it| it.0 == vrf && it.1.overlaps(dst))
                    }
                    Footprint::Everything => true,
                };
                is_near && !meant().any(|it| it.matching.covers(&Match::route(vrf, dst)))
            }
            _ if meant().any(|it| it.matching == Match::ANY) => false,
            (Op::SetPort { port, up }, ..) => {
                !up && (self.is_wide
                    || network.switch(change.switch).edge_ports().any(|it| it == port))
            }
            (Op::SetFilter(filter), ..) => !matches!(filter.action, Action::Permit | Action::Deny),
            _ => matches!(
                op,
                Op::DeleteFilter { .. } | Op::SetGroup { .. } | Op::DeleteGroup { .. } | Op::Clear
            ),
        };
        let routes = change.ops.iter().filter_map(Op::route).map(|it| Match::route(it.0, it.1));
        let routes = routes.filter(|own| meant().any(|it| it.matching.covers(own)));
        let cleared = meant().filter(|_| change.ops.contains(&Op::Clear)).map(|it| it.matching);
        let room = MOST_OPS.saturating_sub(self.meant.len());
        self.meant.extend(cleared.chain(routes).take(room).map(|it| (change.switch, it)));
        let room = MOST_OPS.saturating_sub(self.ops.get(&change.switch).map_or(0, HashSet::len));
        for op in Vec::from_iter(change.ops.iter().filter(may_lose).take(room)) {
            self.ops.entry(change.switch).or_default().insert(op.clone());
            let Some((vrf, dst)) = op.route() else { continue };
            let key = (change.switch, Match::route(vrf, dst));
            match op {
                Op::SetRoute { action, .. } if *action != Action::Discard => {
                    self.unmeant.remove(&key);
                }
                _ if self.is_meant(change.switch, op) => {}
                _ => _ = self.unmeant.insert(key),
            }
        }
    }
}

fn step_of(ops: impl Iterator<Item = (SwitchId, Vec<Op>)>) -> Step {
    let changes = ops.filter(|it| !it.1.is_empty()).map(|it| Change::new(it.0, Seq(0), it.1));
    Step { changes: changes.collect(), ..Step::default() }
}
