//! Sets of the headers in one block.
//!
//! A set is a Boolean formula. Its first variables number the block's *slices*: the stretches of
//! destinations between the ends of prefixes. Each later variable stands for one list of
//! matches, such as "this ACL denies". Union, intersection and complement don't need to know what
//! those variables mean, so an ACL is compiled only if a finding turns out to depend on it.
//!
//! A formula that is false is the empty set. One that isn't may still be empty, because lists aren't
//! independent. Only [`Sets::example`] can tell, and it is exact.

use crate::bdd::{Bdd, Diagrams, Field, Node};
use crate::blocks::Block;
use crate::exact::{Exact, List};
use crate::limits::Meter;
use foldhash::HashMap;
use hopcheck_model::{Header, Key, Masked, Match, Prefix};
use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;

pub(crate) struct Sets {
    pub block: Block,
    diagrams: Diagrams,
    /// The first destination of each slice.
    slices: Vec<u128>,
    slice_number: Field,
    lists: Vec<List>,
    list_sets: HashMap<List, Bdd>,
    stretches: HashMap<Vec<(u128, u128)>, Bdd>,
    widened: HashMap<Bdd, Bdd>,
    compiled: HashMap<Bdd, Bdd>,
    examples: HashMap<Bdd, Option<Header>>,
}

impl Deref for Sets {
    type Target = Diagrams;

    fn deref(&self) -> &Diagrams {
        &self.diagrams
    }
}

impl DerefMut for Sets {
    fn deref_mut(&mut self) -> &mut Diagrams {
        &mut self.diagrams
    }
}

impl Sets {
    pub fn of_one(header: &Header) -> Sets {
        Sets::new(Block::of_one(header), vec![header.dst])
    }

    pub fn new(block: Block, slices: Vec<u128>) -> Sets {
        Sets {
            block,
            diagrams: Diagrams::default(),
            slice_number: Field { first_var: 0, bits: slices.len().next_power_of_two().ilog2() },
            slices,
            lists: Vec::new(),
            list_sets: HashMap::default(),
            stretches: HashMap::default(),
            widened: HashMap::default(),
            compiled: HashMap::default(),
            examples: HashMap::default(),
        }
    }

    /// Its work, and that on its graphs, counts on this meter.
    pub fn on(mut self, meter: &Rc<Meter>) -> Sets {
        self.diagrams.meter = meter.clone();
        self
    }

    /// For each label, the headers whose longest prefix has it. `routes` overlap the block, and each
    /// comes before those inside it.
    pub fn longest_match<L: Copy + Ord>(
        &mut self,
        routes: impl Iterator<Item = (Prefix, L)>,
    ) -> Vec<(Bdd, Option<L>)> {
        let all = 1 << self.slice_number.bits;
        let mut stretches = Vec::new();
        let mut open = vec![(all, None)];
        let mut done = 0;
        let numbered = routes.map(|(dst, label)| (self.numbers(dst), Some(label)));
        for ((start, end), label) in numbered.chain([((all, all), None)]) {
            while done < start {
                let &(open_end, open_label) = open.last().expect("the first entry holds all");
                let until = open_end.min(start);
                if done < until {
                    stretches.push((open_label, (done as u128, until as u128 - 1)));
                    done = until;
                } else {
                    open.pop();
                }
            }
            open.push((end, label));
        }
        stretches.sort_by_key(|&(label, _)| label);
        let alike = stretches.chunk_by(|a, b| a.0 == b.0).map(|alike| {
            let ranges: Vec<_> = alike.iter().map(|&(_, range)| range).collect();
            let set = self.stretches.entry(ranges);
            (*set.or_insert_with_key(|it| self.diagrams.within(self.slice_number, it)), alike[0].0)
        });
        alike.collect()
    }

    /// The headers whose first matching entry says `true`.
    pub fn first_match(&mut self, entries: impl IntoIterator<Item = (Match, bool)>) -> Bdd {
        let mut list = Vec::new();
        let mut otherwise = false;
        for (matching, value) in entries.into_iter().filter(|(it, _)| self.block.may_meet(it)) {
            if self.block.surely_meets(&matching) {
                otherwise = value;
                break;
            }
            list.push((matching, value));
        }
        while list.pop_if(|(_, value)| *value == otherwise).is_some() {}
        let slices: Vec<Bdd> = list.iter().map(|(matching, _)| self.around(matching)).collect();
        if list.iter().all(|(matching, _)| self.tells_only_slices_apart(matching)) {
            let entries = list.iter().zip(slices).rev();
            return entries.fold(Bdd::constant(otherwise), |later, (&(_, value), test)| {
                self.choose(test, Bdd::constant(value), later)
            });
        }
        // In most slices only the entries for any destination count, and many lists share those.
        let wide = list.iter().zip(&slices).filter(|(_, slices)| **slices == Bdd::TRUE);
        let wide = self.variable(wide.map(|(entry, _)| *entry).collect(), otherwise);
        let special = self.any(slices.into_iter().filter(|&slices| slices != Bdd::TRUE));
        let whole = if special.is_empty() { wide } else { self.variable(list, otherwise) };
        self.choose(special, whole, wide)
    }

    fn variable(&mut self, mut list: Vec<(Match, bool)>, otherwise: bool) -> Bdd {
        while list.pop_if(|(_, value)| *value == otherwise).is_some() {}
        if list.is_empty() {
            return Bdd::constant(otherwise);
        }
        list.push((Match::ANY, otherwise));
        *self.list_sets.entry(list.into()).or_insert_with_key(|list| {
            let var = self.slice_number.end() + self.lists.len() as u32;
            self.diagrams.meter.make(list.len() * 4);
            self.lists.push(list.clone());
            self.diagrams.branch(var, Bdd::FALSE, Bdd::TRUE)
        })
    }

    /// Slices that hold all of a match's destinations in the block.
    pub fn around(&mut self, matching: &Match) -> Bdd {
        let Some(dst) = matching.dst.map(Masked::enclosing) else { return Bdd::TRUE };
        let start = self.slices.partition_point(|&first| first <= dst.bits()).saturating_sub(1);
        self.diagrams.within(self.slice_number, &[(start as u128, self.numbers(dst).1 as u128 - 1)])
    }

    /// All headers of the slices in which a set may have one.
    pub fn whole_slices(&mut self, set: Bdd) -> Bdd {
        let Node { var, low, high } = self.node(set);
        if var >= self.slice_number.end() {
            return Bdd::constant(!set.is_empty());
        }
        if let Some(&known) = self.widened.get(&set) {
            return known;
        }
        let (low, high) = (self.whole_slices(low), self.whole_slices(high));
        *self.widened.entry(set).or_insert(self.diagrams.branch(var, low, high))
    }

    /// Whether the match holds all headers of the slices [`Self::around`] it.
    fn tells_only_slices_apart(&self, matching: &Match) -> bool {
        let (first, last) = (self.block.range.first.dst, self.block.range.last.dst);
        let is_edge =
            |dst: u128| dst <= first || dst > last || self.slices.binary_search(&dst).is_ok();
        let dst = matching.dst.and_then(Masked::as_prefix);
        dst.is_some_and(|dst| is_edge(dst.bits()) && is_edge(dst.last().wrapping_add(1)))
            && self.block.surely_meets(&Match { dst: None, ..*matching })
    }

    /// The numbers of a prefix's slices, end excluded. Those past the last slice count as that slice.
    fn numbers(&self, dst: Prefix) -> (usize, usize) {
        let start = self.slices.partition_point(|&first| first < dst.bits());
        let end = self.slices.partition_point(|&first| first <= dst.last());
        (start, if end == self.slices.len() { 1 << self.slice_number.bits } else { end })
    }

    /// A header of the set, or `None` if it has none. Pass the same `exact` each time.
    pub fn example(&mut self, set: Bdd, exact: &mut Exact) -> Option<Header> {
        if let Some(&known) = self.examples.get(&set) {
            return known;
        }
        let example = self.example_in_slices(set, 0, 0, exact);
        self.examples.insert(set, example);
        example
    }

    /// The set's first destination in each slice, and after each of the `cuts`.
    pub fn destinations(&mut self, set: Bdd, cuts: &BTreeSet<Key>, exact: &mut Exact) -> Vec<Key> {
        let (range, mut keys) = (self.block.range, Vec::new());
        for slice in 0..self.slices.len() {
            let mut own = set;
            while self.node(own).var < self.slice_number.end() {
                let Node { var, low, high } = self.node(own);
                own = if slice >> (self.slice_number.bits - 1 - var) & 1 == 0 { low } else { high };
            }
            let headers = self.compile(own, exact);
            let last = self.slices.get(slice + 1).map_or(range.last.dst, |next| next - 1);
            let mut from = Some(Key { dst: self.slices[slice], ..range.first });
            while !headers.is_empty()
                && let Some(header) = from.and_then(|it| exact.example(headers, it, last))
            {
                let key = Key::of(&header);
                from = cuts.range(key..=Key { dst: last, ..key }).find(|&&it| it > key).copied();
                keys.push(key);
            }
        }
        keys
    }

    /// Searches the slices whose numbers agree with `start` on the variables before `var`.
    fn example_in_slices(
        &mut self,
        set: Bdd,
        var: u32,
        start: usize,
        exact: &mut Exact,
    ) -> Option<Header> {
        let dst =
            *self.slices.get(start).filter(|_| !set.is_empty() && !self.meter.has_run_out())?;
        let count = 1 << (self.slice_number.bits - var);
        let node = self.node(set);
        if node.var >= self.slice_number.end() {
            let headers = Some(self.compile(set, exact)).filter(|it| !it.is_empty())?;
            let range = self.block.range;
            let last = self.slices.get(start + count).map_or(range.last.dst, |next| next - 1);
            return exact.example(headers, Key { dst, ..range.first }, last);
        }
        let (low, high) = if node.var == var { (node.low, node.high) } else { (set, set) };
        self.example_in_slices(low, var + 1, start, exact)
            .or_else(|| self.example_in_slices(high, var + 1, start + count / 2, exact))
    }

    /// Puts each list in the place of its variable, in a formula that has no other variables.
    fn compile(&mut self, set: Bdd, exact: &mut Exact) -> Bdd {
        if let Some(&known) = self.compiled.get(&set) {
            return known;
        }
        let headers = match set {
            Bdd::FALSE => Bdd::FALSE,
            Bdd::TRUE => exact.matching(&self.block.bounds),
            _ => {
                let node = self.node(set);
                let test = exact.list(&self.lists[(node.var - self.slice_number.end()) as usize]);
                let (low, high) = (self.compile(node.low, exact), self.compile(node.high, exact));
                exact.diagrams.choose(test, high, low)
            }
        };
        self.compiled.insert(set, headers);
        headers
    }
}
