//! The prefixes that have charts.

use std::collections::BTreeMap;

use hopcheck_model::SwitchId;

use crate::store::{ClassId, Dest, Plane, Rules, Trunk, TrunkId, ones};

pub(super) type ChartId = usize;

/// A chart takes two bytes for each switch, which these routes must be enough to pay for. A full
/// table has too many prefixes for a step to ask a chart of each.
pub(super) fn is_widely_routed(plane: &Plane, rules: &Rules) -> bool {
    rules.is_many()
        && rules.len() * 16 >= plane.network().switch_slots()
        && !plane.routes.is_full_table(&plane.settings)
}

/// Whether so many classes follow the trunk's few routes that it needs a chart if they don't fit.
fn is_crowded(plane: &Plane, trunk: &Trunk) -> bool {
    let switches = plane.network().switch_slots();
    let fewest = plane.settings.fewest_together.max(switches / 64);
    let cells = plane.routes.leaves().between(trunk.dest.first(), trunk.dest.last());
    // Where a few dozen routers all have every prefix, the classes inside follow nothing.
    trunk.inner
        && !plane.routes.is_full_table(&plane.settings)
        && (trunk.rules.is_many() || trunk.rules.len() * 2 <= switches)
        && cells.flat_map(|cell| cell.leaves()).nth(fewest - 1).is_some()
}

pub(super) fn is_worth_keeping(plane: &Plane, trunk: &Trunk) -> bool {
    trunk.rules.is_many() && !plane.routes.is_full_table(&plane.settings)
        || !trunk.rules.is_empty() && is_crowded(plane, trunk)
}

struct Head {
    dest: Dest,
    /// `None` for a /0.
    around: Option<ChartId>,
    /// Its trunk when last asked. Ids are reused.
    trunk: Option<TrunkId>,
}

#[derive(Default)]
pub(super) struct Heads {
    order: BTreeMap<Dest, ChartId>,
    heads: Vec<Head>,
    free: Vec<ChartId>,
    /// For each 64 heads, by switch, those that have no route of their own there.
    heirs: Vec<Box<[u64]>>,
}

impl Heads {
    pub fn dest(&self, id: ChartId) -> Dest {
        self.heads[id].dest
    }

    pub fn find(&self, dest: Dest) -> Option<ChartId> {
        self.order.get(&dest).copied()
    }

    /// Whether a trunk that doesn't fit the chart around it should have its own, as a pod's aggregate
    /// in a large network does. Such charts may take a few times what the routes do, but no more.
    pub fn deserves_a_chart(&self, plane: &Plane, trunk: &Trunk, coming: usize) -> bool {
        let marks = (self.order.len() + coming) * plane.network().switch_slots();
        is_crowded(plane, trunk)
            || is_worth_keeping(plane, trunk) && marks <= 8 * plane.routes.rule_count()
    }

    /// In address order.
    pub fn all(&self) -> impl Iterator<Item = ChartId> {
        self.order.values().copied()
    }

    /// The longest head that holds the whole prefix.
    pub fn over(&self, dest: Dest) -> ChartId {
        let (_, &(mut id)) = self.order.range(..=dest).next_back().expect("every /0 is a head");
        while !self.heads[id].dest.contains(dest) {
            id = self.heads[id].around.expect("a /0 holds every address");
        }
        id
    }

    /// The heads strictly inside a prefix, in address order.
    pub fn inside(&self, dest: Dest) -> impl Iterator<Item = ChartId> {
        let rest = (!dest.is_host()).then(|| self.order.range(dest..)).into_iter().flatten();
        rest.take_while(move |&(&head, _)| dest.contains(head))
            .filter(move |&(&head, _)| head != dest)
            .map(|(_, &id)| id)
    }

    /// Those of them that have no route of their own at a switch, in no order.
    pub fn heirs(&self, dest: Dest, switch: SwitchId) -> impl Iterator<Item = ChartId> {
        let words = self.inside(dest).next().map_or(&[][..], |_| &self.heirs);
        let ids = words.iter().enumerate().flat_map(move |(word, heirs)| {
            ones(heirs[switch.index()]).map(move |bit| word * 64 + bit as usize)
        });
        ids.filter(move |&id| dest.contains(self.dest(id)) && dest != self.dest(id))
    }

    pub fn note_route(&mut self, id: ChartId, switch: SwitchId, is_own: bool) {
        let heirs = &mut self.heirs[id / 64][switch.index()];
        *heirs = *heirs & !(1 << (id % 64)) | u64::from(!is_own) << (id % 64);
    }

    /// `None` if the head is no longer a trunk.
    pub fn trunk(&mut self, plane: &Plane, id: ChartId) -> Option<TrunkId> {
        let Head { dest, trunk, .. } = &mut self.heads[id];
        let is_own = |&id: &TrunkId| plane.routes.trunk(id).dest == *dest;
        *trunk = trunk.filter(is_own).or_else(|| match plane.routes.class_over(*dest).0 {
            ClassId::Trunk(id) => Some(id).filter(is_own),
            ClassId::Leaf(_) => None,
        });
        *trunk
    }

    /// Returns its id, and that of the head around it.
    pub fn insert(&mut self, plane: &Plane, dest: Dest) -> (ChartId, Option<ChartId>) {
        let around = (!dest.is_root()).then(|| self.over(dest));
        let (id, head) = (self.free.pop(), Head { dest, around, trunk: None });
        let id = id.unwrap_or(self.heads.len());
        match self.heads.get_mut(id) {
            Some(free) => *free = head,
            None => self.heads.push(head),
        }
        self.hand_over(dest, around, id);
        self.order.insert(dest, id);
        if id / 64 == self.heirs.len() {
            self.heirs.push(vec![0; plane.network().switch_slots()].into());
        }
        self.heirs[id / 64].iter_mut().for_each(|heirs| *heirs |= 1 << (id % 64));
        let (_, rules) = plane.routes.dest_and_rules(plane.routes.class_over(dest).0);
        rules.iter().for_each(|rule| self.note_route(id, rule.switch, true));
        (id, around)
    }

    /// Returns the head around it.
    pub fn remove(&mut self, id: ChartId) -> ChartId {
        let Head { dest, around, .. } = self.heads[id];
        let around = around.expect("a /0 stays a head");
        self.order.remove(&dest);
        self.hand_over(dest, Some(id), around);
        self.free.push(id);
        self.heirs[id / 64].iter_mut().for_each(|heirs| *heirs &= !(1 << (id % 64)));
        around
    }

    fn hand_over(&mut self, within: Dest, from: Option<ChartId>, to: ChartId) {
        for inner in self.inside(within).collect::<Vec<_>>() {
            if self.heads[inner].around == from {
                self.heads[inner].around = Some(to);
            }
        }
    }
}
