//! A compact list of operations, for a base's chunks, for streams of tables, and for files.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::{Action, Op, Prefix, SwitchId, Targets, VrfId};

/// The key of a route.
pub type Dst = (VrfId, Prefix);

/// Operations on any switches, in order.
///
/// Each action is spelled once, and so is a prefix that comes several times in a row, so a route
/// takes about 4 bytes in key order and about 15 otherwise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Rules {
    pub actions: Vec<Action>,
    /// Each key, with how many of the cells are its own.
    pub rows: Vec<(Dst, u32)>,
    pub cells: Vec<Cell>,
    /// The operations other than routes, each with how many cells come before it.
    pub others: Vec<(u32, SwitchId, Op)>,
    #[serde(skip)]
    numbers: HashMap<Action, u32>,
    #[serde(skip)]
    bytes: usize,
}

/// One switch's route in a row.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cell {
    pub switch: SwitchId,
    /// Actions count from 1, and 0 deletes the route.
    action: u32,
}

impl Cell {
    pub fn new(switch: SwitchId, action: Option<u32>) -> Self {
        Self { switch, action: action.map_or(0, |action| action + 1) }
    }

    /// The action's index, unless the route is deleted.
    pub fn action(self) -> Option<u32> {
        self.action.checked_sub(1)
    }
}

impl Rules {
    pub fn push(&mut self, switch: SwitchId, op: &Op) {
        match *op {
            Op::SetRoute { vrf, dst, ref action } => {
                let action = self.number(action);
                self.push_route((vrf, dst), Cell::new(switch, Some(action)));
            }
            Op::DeleteRoute { vrf, dst } => self.push_route((vrf, dst), Cell::new(switch, None)),
            _ => {
                self.bytes += 4 + encoded_size(op);
                self.others.push((self.cells.len() as u32, switch, op.clone()));
            }
        }
    }

    /// The number of operations.
    pub fn len(&self) -> usize {
        self.cells.len() + self.others.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// About how many bytes the operations pushed so far encode to.
    pub fn pushed_bytes(&self) -> usize {
        self.bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = (SwitchId, Op)> {
        let (mut routes, mut others) = (self.routes(), self.others.iter().peekable());
        let mut cells = 0;
        std::iter::from_fn(move || {
            if let Some((_, switch, op)) = others.next_if(|other| other.0 <= cells) {
                return Some((*switch, op.clone()));
            }
            let ((vrf, dst), cell) = routes.next()?;
            cells += 1;
            let op = cell.action().map_or(Op::DeleteRoute { vrf, dst }, |action| Op::SetRoute {
                vrf,
                dst,
                action: self.actions[action as usize].clone(),
            });
            Some((cell.switch, op))
        })
    }

    pub fn routes(&self) -> impl Iterator<Item = (Dst, Cell)> {
        let dsts = self.rows.iter().flat_map(|&(dst, len)| std::iter::repeat_n(dst, len as usize));
        dsts.zip(self.cells.iter().copied())
    }

    /// Just the routes of some switches.
    pub fn routes_of(&self, is_wanted: impl Fn(SwitchId) -> bool) -> Rules {
        let mut own = Rules::default();
        for (dst, cell) in self.routes().filter(|it| is_wanted(it.1.switch)) {
            let action = cell.action().map(|it| own.number(&self.actions[it as usize]));
            own.push_route(dst, Cell::new(cell.switch, action));
        }
        own
    }

    pub fn for_each(&self, mut visit: impl FnMut(SwitchId, &Op)) {
        self.iter().for_each(|(switch, op)| visit(switch, &op));
    }

    pub fn note_targets(&self, targets: &mut Targets) {
        targets.note_followed(self.others.iter().map(|(_, switch, op)| (*switch, op)));
        if self.actions.iter().any(|action| action.rewrite().is_some()) {
            self.for_each(|_, op| _ = targets.note([op]));
        } else {
            targets.note(self.others.iter().map(|(_, _, op)| op));
        }
    }

    pub fn number(&mut self, action: &Action) -> u32 {
        if let Some(&number) = self.numbers.get(action) {
            return number;
        }
        let number = self.actions.len() as u32;
        self.bytes += encoded_size(action);
        self.actions.push(action.clone());
        self.numbers.insert(action.clone(), number);
        number
    }

    fn push_route(&mut self, dst: Dst, cell: Cell) {
        self.cells.push(cell);
        self.end_row(dst, 1);
    }

    /// Adds a row, whose cells may number new actions as they are made.
    pub fn push_row<T>(
        &mut self,
        dst: Dst,
        row: impl IntoIterator<Item = T>,
        mut make: impl FnMut(&mut Self, T) -> Cell,
    ) {
        let before = self.cells.len();
        for item in row {
            let cell = make(self, item);
            self.cells.push(cell);
        }
        self.end_row(dst, self.cells.len() - before);
    }

    fn end_row(&mut self, dst: Dst, cells: usize) {
        self.bytes += 4 * cells;
        match self.rows.last_mut() {
            Some((last, len)) if *last == dst => *len += cells as u32,
            _ => {
                self.bytes += 4 + usize::from(dst.1.length().div_ceil(8));
                self.rows.push((dst, cells as u32));
            }
        }
    }

    /// The first and last key of routes that were pushed in key order.
    pub fn dst_range(&self) -> Option<(Dst, Dst)> {
        Some((self.rows.first()?.0, self.rows.last()?.0))
    }
}

impl<'a> FromIterator<(SwitchId, &'a Op)> for Rules {
    fn from_iter<I: IntoIterator<Item = (SwitchId, &'a Op)>>(ops: I) -> Self {
        let mut rules = Self::default();
        ops.into_iter().for_each(|(switch, op)| rules.push(switch, op));
        rules
    }
}

impl PartialEq for Rules {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Rules {}

fn encoded_size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting can't fail")
}

#[derive(Deserialize)]
struct Unchecked {
    actions: Vec<Action>,
    rows: Vec<(Dst, u32)>,
    cells: Vec<Cell>,
    others: Vec<(u32, SwitchId, Op)>,
}

impl TryFrom<Unchecked> for Rules {
    type Error = &'static str;

    fn try_from(
        Unchecked { actions, rows, cells, others }: Unchecked,
    ) -> Result<Self, Self::Error> {
        if rows.iter().map(|row| u64::from(row.1)).sum::<u64>() != cells.len() as u64 {
            return Err("a route has no prefix");
        }
        if cells.iter().map(|cell| cell.action as usize).max() > Some(actions.len()) {
            return Err("a route has no action");
        }
        let places = others.iter().map(|other| other.0 as usize).chain([cells.len()]);
        if !places.is_sorted() || others.iter().any(|other| other.2.route().is_some()) {
            return Err("an operation is misplaced");
        }
        Ok(Self { actions, rows, cells, others, ..Self::default() })
    }
}

/// Remembers the numbers that one list's actions have in another, to hash each only once.
#[derive(Default)]
pub struct Renumbering {
    /// By old number: the era in which it was last looked up, and the new number then.
    known: Vec<(u64, u32)>,
    era: u64,
}

impl Renumbering {
    /// Call this first, and whenever either list is replaced.
    pub fn reset(&mut self, actions: usize) {
        self.era += 1;
        self.known.resize(actions, (0, 0));
    }

    pub fn translate(&mut self, cell: Cell, look_up: impl FnOnce(usize) -> u32) -> Cell {
        let Some(old) = cell.action() else { return cell };
        let known = &mut self.known[old as usize];
        if known.0 != self.era {
            *known = (self.era, look_up(old as usize));
        }
        Cell::new(cell.switch, Some(known.1))
    }
}
