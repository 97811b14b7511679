//! How the paths from a state end on the two sides of a step.

use std::collections::BTreeSet;

use hopcheck_model::{End, Reachability, SwitchId};

use crate::sets::{Bdd, Set};
use crate::store::{Side, Sided};
use crate::walk::{Analysis, Fate, VertexId};

/// A destination that more switches deliver is anycast, and has no place to move from.
const MOST_DELIVERERS: usize = 32;

pub(super) struct Ends<'a> {
    sides: &'a Sided<Analysis<'a>>,
    /// If several switches deliver: for each, by vertex, the headers with a path to it.
    deliveries: Vec<(SwitchId, Sided<Vec<Set>>)>,
}

impl<'a> Ends<'a> {
    pub fn new(bdd: &mut Bdd, sides: &'a Sided<Analysis<'a>>) -> Self {
        let endings = Side::BOTH.into_iter().flat_map(|side| sides[side].graph.endings());
        let delivering = endings.filter(|it| it.end == End::Delivered).map(|it| it.switch);
        let switches = BTreeSet::from_iter(delivering);
        let may_move = (2..=MOST_DELIVERERS).contains(&switches.len());
        let deliveries = switches.into_iter().filter(|_| may_move).map(|switch| {
            let sets = Sided::from_fn(|side| {
                sides[side]
                    .graph
                    .ending_in(bdd, |it| it.end == End::Delivered && it.switch == switch)
            });
            (switch, sets)
        });
        Self { sides, deliveries: deliveries.collect() }
    }

    /// The headers that shift in this way for an entry, which may exist on only one side.
    pub fn shifted(&self, bdd: &mut Bdd, way: Reachability, at: Sided<Option<VertexId>>) -> Set {
        let Sided { before, after } =
            Sided::from_fn(|side| at[side].map_or(Fate::default(), |it| self.sides[side].fate(it)));
        let set = match (way, at.before.zip(at.after)) {
            (Reachability::Lost, _) => return bdd.minus(before.delivered, after.delivered),
            (Reachability::Gained, _) => return bdd.minus(after.delivered, before.delivered),
            (_, None) => return Set::NONE,
            (Reachability::Degraded, _) => newly_failing(bdd, before, after),
            (Reachability::Moved, Some((before, after))) => {
                let sets = self.new_deliveries(bdd, Sided { before, after });
                bdd.union(&Vec::from_iter(sets.into_iter().map(|it| it.1)))
            }
        };
        let kept = bdd.and(before.delivered, after.delivered);
        bdd.and(set, kept)
    }

    /// Whether an entry whose packets come to this state may shift by that.
    pub fn may_shift(&self, bdd: &mut Bdd, at: Sided<VertexId>) -> bool {
        let Sided { before, after } = Sided::from_fn(|side| self.sides[side].fate(at[side]));
        before.delivered != after.delivered
            || !newly_failing(bdd, before, after).is_empty()
            || self.new_deliveries(bdd, at).iter().any(|it| !it.1.is_empty())
    }

    /// Each switch, with the headers that it delivers from a state and didn't before.
    pub fn new_deliveries(&self, bdd: &mut Bdd, at: Sided<VertexId>) -> Vec<(SwitchId, Set)> {
        let all = self.deliveries.iter();
        all.map(|(switch, it)| (*switch, bdd.minus(it.after[at.after], it.before[at.before])))
            .collect()
    }
}

fn newly_failing(bdd: &mut Bdd, before: Fate, after: Fate) -> Set {
    let [before, after] = [before, after].map(|it| bdd.union(&[it.denied, it.lost, it.looping]));
    bdd.minus(after, before)
}
