//! Lays runs over each other, to give the rules that stand after the newest.
//!
//! A merge holds one block of each run at a time, and never yields a deletion.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use foldhash::HashMap;
use hopcheck_model::{Name, Op, Scope, SwitchId};

use crate::rules::{Cell, Dst, Renumbering};
use crate::run::{Erasure, Named, Run, Table};
use crate::{Error, Rules};

pub(crate) type Blocks = Box<dyn Iterator<Item = Result<Rules, Error>> + Send>;

/// A run being read, from a file or from memory.
pub(crate) struct Source {
    pub erasure: Erasure,
    pub named: Blocks,
    pub routes: Blocks,
}

impl From<Run> for Source {
    fn from(Run { erasure, named, routes }: Run) -> Self {
        let blocks = |blocks: Vec<Rules>| Box::new(blocks.into_iter().map(Ok));
        Self { erasure, named: blocks(named), routes: blocks(routes) }
    }
}

/// The rules that a reader wants.
#[derive(Clone)]
pub(crate) struct Selection {
    pub scope: Scope,
    pub switch: Option<SwitchId>,
}

impl From<Scope> for Selection {
    fn from(scope: Scope) -> Self {
        Self { scope, switch: None }
    }
}

/// How many runs are newer than this one.
type Age = usize;

type NamedKey = (SwitchId, Table, Name);

struct RouteCursor {
    blocks: Blocks,
    block: Rules,
    next_row: usize,
    /// The current row's.
    cells: Range<usize>,
    numbers: Renumbering,
}

impl RouteCursor {
    fn new(blocks: Blocks) -> Self {
        let (block, numbers) = Default::default();
        Self { blocks, block, next_row: 0, cells: 0..0, numbers }
    }

    /// Moves to the next row that the scope needs.
    fn advance(&mut self, scope: &Scope) -> Result<Option<Dst>, Error> {
        loop {
            while let Some(&((vrf, prefix), len)) = self.block.rows.get(self.next_row) {
                self.next_row += 1;
                self.cells = self.cells.end..self.cells.end + len as usize;
                if scope.touches(vrf, prefix) {
                    return Ok(Some((vrf, prefix)));
                }
            }
            let Some(block) = self.blocks.next().transpose()? else { return Ok(None) };
            self.numbers.reset(block.actions.len());
            (self.block, self.next_row, self.cells) = (block, 0, 0..0);
        }
    }
}

struct NamedCursor {
    blocks: Blocks,
    rest: std::vec::IntoIter<(u32, SwitchId, Op)>,
    current: Option<Op>,
}

impl NamedCursor {
    fn advance(&mut self) -> Result<Option<NamedKey>, Error> {
        loop {
            for (_, switch, op) in &mut self.rest {
                if let Some(key) = Named::of(self.current.insert(op)) {
                    return Ok(Some((switch, key.table, key.name.clone())));
                }
            }
            let Some(block) = self.blocks.next().transpose()? else { return Ok(None) };
            self.rest = block.others.into_iter();
        }
    }
}

/// Decides whether a run's rule for a switch is wanted, and has outlived every `clear`.
#[derive(Clone)]
struct Survival {
    switch: Option<SwitchId>,
    /// The age of the newest run that clears the switch.
    cleared: HashMap<SwitchId, Age>,
}

impl Survival {
    fn wants(&self, switch: SwitchId) -> bool {
        self.switch.is_none_or(|wanted| wanted == switch)
    }

    fn spares(&self, switch: SwitchId, age: Age) -> bool {
        self.cleared.get(&switch).is_none_or(|&clear| age <= clear)
    }
}

/// Merges runs, which are given oldest first.
pub(crate) fn merge(sources: Vec<Source>, selection: Selection) -> (NamedMerge, RouteMerge) {
    let mut survival = Survival { switch: selection.switch, cleared: HashMap::default() };
    let (mut named, mut routes) = (Vec::new(), Vec::new());
    for (age, source) in sources.into_iter().rev().enumerate() {
        for &switch in &source.erasure.cleared {
            survival.cleared.entry(switch).or_insert(age);
        }
        named.push(NamedCursor { blocks: source.named, rest: Default::default(), current: None });
        routes.push(RouteCursor::new(source.routes));
        if source.erasure.everything {
            break;
        }
    }
    let named =
        NamedMerge { heads: Heads::new(named.len()), cursors: named, survival, shard: None };
    let routes = RouteMerge {
        heads: Heads::new(routes.len()),
        cursors: routes,
        survival: named.survival.clone(),
        scope: selection.scope,
        row: Vec::new(),
    };
    (named, routes)
}

/// The key that each run is at.
struct Heads<K> {
    heap: BinaryHeap<Reverse<(K, Age)>>,
    /// The runs that have the current key, newest first.
    current: Vec<Age>,
    /// Empty between calls.
    moved: Vec<(K, Age)>,
}

impl<K: Ord + Clone> Heads<K> {
    fn new(runs: usize) -> Self {
        Self { heap: BinaryHeap::new(), current: (0..runs).collect(), moved: Vec::new() }
    }

    /// Moves the runs of the current key on, and makes the smallest key current.
    fn advance(
        &mut self,
        mut next_key: impl FnMut(Age) -> Result<Option<K>, Error>,
    ) -> Result<Option<K>, Error> {
        for age in self.current.drain(..) {
            self.moved.extend(next_key(age)?.map(|key| (key, age)));
        }
        // The runs that had a key tend to have the next too, and then they bypass the heap.
        let waiting = self.heap.peek().map(|head| &head.0);
        let keys = self.moved.iter().chain(waiting).map(|(key, _)| key);
        let Some(key) = keys.min().cloned() else { return Ok(None) };
        for (own, age) in self.moved.drain(..) {
            if own == key {
                self.current.push(age);
            } else {
                self.heap.push(Reverse((own, age)));
            }
        }
        while let Some(Reverse((_, age))) = self.heap.peek().filter(|head| head.0.0 == key) {
            self.current.push(*age);
            self.heap.pop();
        }
        self.current.sort_unstable();
        Ok(Some(key))
    }
}

/// A filter that can match nothing is no shard's, so each keeps it.
fn is_foreign(op: &Op, shard: &Scope) -> bool {
    matches!(op, Op::SetFilter(it)
        if !shard.can_match(&it.matching) && !it.matching.is_empty() && !it.concerns_every_shard())
}

/// Groups, filters, ports and unmodelled rules.
pub(crate) struct NamedMerge {
    cursors: Vec<NamedCursor>,
    heads: Heads<NamedKey>,
    survival: Survival,
    /// If there is one, the filters that it has no use for are left out.
    pub shard: Option<Scope>,
}

impl NamedMerge {
    pub fn next_block(&mut self, bytes: usize) -> Result<Option<Rules>, Error> {
        let mut block = Rules::default();
        while block.pushed_bytes() < bytes {
            let key = self.heads.advance(|age| self.cursors[age].advance())?;
            let Some((switch, table, _)) = key else { break };
            let age = self.heads.current[0];
            if let Some(op) = &self.cursors[age].current
                && Named::of(op).is_some_and(|key| !key.removes)
                && self.survival.wants(switch)
                && self.shard.as_ref().is_none_or(|it| !is_foreign(op, it))
                && (table.outlasts_a_clear() || self.survival.spares(switch, age))
            {
                block.push(switch, op);
            }
        }
        Ok(Some(block).filter(|block| !block.is_empty()))
    }
}

pub(crate) struct RouteMerge {
    cursors: Vec<RouteCursor>,
    heads: Heads<Dst>,
    survival: Survival,
    scope: Scope,
    /// The current prefix's routes, each with the age of the run that numbers its action.
    row: Vec<(Cell, u32)>,
}

impl RouteMerge {
    /// Moves to the next prefix that has routes, and says how many.
    pub fn next_row(&mut self) -> Result<Option<(Dst, usize)>, Error> {
        while let Some(dst) = self.heads.advance(|age| self.cursors[age].advance(&self.scope))? {
            self.row.clear();
            for &age in &self.heads.current {
                let (cursor, survival) = (&self.cursors[age], &self.survival);
                let cells = cursor.block.cells[cursor.cells.clone()].iter();
                let cells =
                    cells.filter(|it| survival.wants(it.switch) && survival.spares(it.switch, age));
                self.row.extend(cells.map(|cell| (*cell, age as u32)));
            }
            if self.heads.current.len() > 1 {
                // The sort is stable, so a switch's newest route comes first.
                self.row.sort_by_key(|(cell, _)| cell.switch);
                self.row.dedup_by_key(|(cell, _)| cell.switch);
            }
            self.row.retain(|(cell, _)| cell.action().is_some());
            if !self.row.is_empty() {
                return Ok(Some((dst, self.row.len())));
            }
        }
        Ok(None)
    }

    pub fn next_block(&mut self, bytes: usize) -> Result<Option<Rules>, Error> {
        let mut block = Rules::default();
        for cursor in &mut self.cursors {
            cursor.numbers.reset(cursor.block.actions.len());
        }
        while block.pushed_bytes() < bytes {
            let Some((dst, _)) = self.next_row()? else { break };
            block.push_row(dst, &self.row, |block, &(cell, age)| {
                let RouteCursor { block: from, numbers, .. } = &mut self.cursors[age as usize];
                numbers.translate(cell, |old| block.number(&from.actions[old]))
            });
        }
        Ok(Some(block).filter(|block| !block.is_empty()))
    }
}
