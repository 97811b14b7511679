//! A run: what a stretch of the log did to the tables, with the last write to each key, in order.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Action, Name, Op, SwitchId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::rules::{Cell, Dst, Renumbering};
use crate::{Rules, Settings};

/// What a run removes of everything before it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Erasure {
    /// A load began.
    pub everything: bool,
    /// The switches that had a `clear`, which spares port states, local prefixes and interfaces.
    pub cleared: Vec<SwitchId>,
}

/// The tables of a switch other than its routes, in stored order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Table {
    Groups,
    Filters,
    Ports,
    Unmodelled,
    Local,
    Interfaces,
    Premises,
    Owned,
}

impl Table {
    pub fn outlasts_a_clear(self) -> bool {
        matches!(self, Table::Ports | Table::Local | Table::Interfaces | Table::Owned)
    }
}

/// The one key of a table that is set as a whole.
static WHOLE_LIST: Name = Name::new_static("");

/// The key that an operation other than a route or `clear` writes.
pub(crate) struct Named<'a> {
    pub table: Table,
    pub name: &'a Name,
    /// The operation leaves the key as it is on an empty switch.
    pub removes: bool,
}

impl<'a> Named<'a> {
    pub fn of(op: &'a Op) -> Option<Self> {
        let (table, name, removes) = match op {
            Op::SetGroup { id, .. } => (Table::Groups, id, false),
            Op::DeleteGroup { id } => (Table::Groups, id, true),
            Op::SetFilter(filter) => (Table::Filters, &filter.id, false),
            Op::DeleteFilter { id } => (Table::Filters, id, true),
            Op::SetPort { port, up } => (Table::Ports, port, *up),
            Op::SetUnmodelled(rule) => (Table::Unmodelled, &rule.id, false),
            Op::DeleteUnmodelled { id } => (Table::Unmodelled, id, true),
            Op::SetLocal(local) => (Table::Local, &local.id, false),
            Op::DeleteLocal { id } => (Table::Local, id, true),
            Op::SetInterfaces(all) => (Table::Interfaces, &WHOLE_LIST, all.is_empty()),
            Op::SetPremise(premise) => (Table::Premises, &premise.id, false),
            Op::DeletePremise { id } => (Table::Premises, id, true),
            Op::SetOwned(owned) => (Table::Owned, &owned.id, false),
            Op::DeleteOwned { id } => (Table::Owned, id, true),
            Op::SetRoute { .. } | Op::DeleteRoute { .. } | Op::Clear => return None,
        };
        Some(Self { table, name, removes })
    }
}

/// Operations in the order of the log, not yet sorted into a run.
#[derive(Default)]
pub(crate) struct Writes {
    /// In pieces, so that no push copies them all.
    pieces: Vec<Rules>,
    erases_everything: bool,
}

impl Writes {
    const PIECE_LEN: usize = 1 << 14;

    /// The writes of a load that begins here.
    pub fn from_empty_tables() -> Self {
        Self { pieces: Vec::new(), erases_everything: true }
    }

    pub fn push(&mut self, switch: SwitchId, op: &Op) {
        if let Some(implied) = op.implied() {
            self.push(switch, &implied);
        }
        match self.pieces.last_mut() {
            Some(piece) if piece.len() < Self::PIECE_LEN => piece.push(switch, op),
            _ => self.pieces.push(Rules::from_iter([(switch, op)])),
        }
    }

    pub fn append(&mut self, rules: Rules) {
        self.pieces.push(rules);
    }

    pub fn sort(self, settings: &Settings) -> Run {
        // Going from the newest operation back, a `clear` voids what is yet to come.
        let mut cleared = HashSet::default();
        let mut named = BTreeMap::new();
        let mut actions: Vec<&Action> = Vec::new();
        let mut routes = Vec::with_capacity(self.pieces.iter().map(Rules::len).sum());
        for piece in self.pieces.iter().rev() {
            // For each switch that this piece clears, how many of its cells come before that.
            let mut void_cells = HashMap::default();
            for &(cells, switch, ref op) in piece.others.iter().rev() {
                let void = cleared.contains(&switch) || void_cells.contains_key(&switch);
                match Named::of(op) {
                    Some(key) if void && !key.table.outlasts_a_clear() => {}
                    Some(key) => _ = named.entry((switch, key.table, key.name)).or_insert(op),
                    None => _ = void_cells.entry(switch).or_insert(cells),
                }
            }
            let (first_action, first_route) = (actions.len() as u32, routes.len());
            actions.extend(&piece.actions);
            for (place, (dst, cell)) in (0..).zip(piece.routes()) {
                if !cleared.contains(&cell.switch)
                    && void_cells.get(&cell.switch).is_none_or(|&void| void <= place)
                {
                    let action = cell.action().map(|action| first_action + action);
                    routes.push((dst, Cell::new(cell.switch, action)));
                }
            }
            routes[first_route..].reverse();
            cleared.extend(void_cells.into_keys());
        }
        routes.reverse();

        let mut run = Run::default();
        run.erasure.everything = self.erases_everything;
        run.erasure.cleared = cleared.into_iter().sorted_unstable().collect();
        for ((switch, ..), op) in named {
            with_room(&mut run.named, settings.block_bytes).push(switch, op);
        }
        run.routes = sort_routes(routes, &actions, settings.routes_block_bytes());
        run
    }
}

/// Takes routes in the order of the log.
fn sort_routes(mut routes: Vec<(Dst, Cell)>, actions: &[&Action], bytes: usize) -> Vec<Rules> {
    routes.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.switch.cmp(&b.1.switch)));
    let (mut blocks, mut numbers) = (Vec::new(), Renumbering::default());
    for row in routes.chunk_by(|a, b| a.0 == b.0) {
        let block = with_room(&mut blocks, bytes);
        if block.is_empty() {
            numbers.reset(actions.len());
        }
        block.push_row(row[0].0, row.chunk_by(|a, b| a.1.switch == b.1.switch), |block, writes| {
            numbers.translate(writes[writes.len() - 1].1, |old| block.number(actions[old]))
        });
    }
    blocks
}

fn with_room(blocks: &mut Vec<Rules>, bytes: usize) -> &mut Rules {
    if blocks.last().is_none_or(|block| block.pushed_bytes() >= bytes) {
        blocks.push(Rules::default());
    }
    blocks.last_mut().expect("there is a block")
}

#[derive(Default)]
pub(crate) struct Run {
    pub erasure: Erasure,
    /// By switch, table and name.
    pub named: Vec<Rules>,
    /// By prefix and switch. A *row*, the routes of one prefix, never spans two blocks.
    pub routes: Vec<Rules>,
}
