//! Proves a layer afresh, given the layers around it.
//!
//! Most layers have a few rules that leave the routes around them, and [lowering](super::lower) does for
//! those. One with many gets its longest paths for heights, in a band below those of shorter prefixes.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::{HashMap, HashSet};
use hopcheck_model::SwitchId;
use hopcheck_tables::{Label, LayerId, Side};
use smallvec::SmallVec;

use super::lower::Holder;
use super::{Cause, Prover, View, flag};
use crate::acl::Colour;
use crate::marks::{Flaws, Mark, Owner};

/// How far apart the longest paths' heights are. Lowering goes by ones, so it seldom has to go far.
const LEVEL: u32 = 256;
const BAND_BITS: u32 = 24;
const OPEN: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct Scratch {
    /// While this is set, the layers inside the one at hand are proved afresh next, so need no checks.
    pub is_relabelling: bool,
    /// The length of the longest path from each switch's routes, plus one. 0 is unknown.
    depths: Vec<u32>,
    steer_depths: HashMap<Holder, u32>,
}

impl Scratch {
    #[inline]
    fn depth(&mut self, holder: Holder) -> &mut u32 {
        match holder {
            (switch, None) => &mut self.depths[switch.index()],
            _ => self.steer_depths.entry(holder).or_default(),
        }
    }
}

impl Prover<'_> {
    /// Proves afresh the layers whose marks and ghosts have cost about as much as that does. While a step
    /// is open, that is only for the small ones in which it has made a mark.
    pub fn pay_debts(&mut self, is_in_a_step: bool) {
        let mut layers = std::mem::take(&mut self.routes.marked);
        if !is_in_a_step {
            layers.append(&mut self.routes.indebted);
        }
        layers.sort_unstable();
        layers.dedup();
        for id in layers {
            let layer = &self.tables.layers[id];
            let Some(&debt) = self.routes.debts.get(&id).filter(|_| !layer.is_empty()) else {
                self.routes.debts.remove(&id);
                continue;
            };
            let cost = layer.len() + layer.inner as usize * 8;
            // Ghosts come with a passing fault, and should go with it.
            let rules = || layer.members().filter(|it| it.route().is_some()).count();
            let is_small = cost <= self.limits.small_layer
                || cost <= self.limits.watchers
                    && rules() + layer.inner as usize * 8 <= self.limits.small_layer;
            let is_due =
                is_small && debt.failures == 0 || debt.owed >> debt.failures.min(30) >= cost;
            if is_due && cost <= self.limits.large_layer && (is_small || !is_in_a_step) {
                self.relabel_family(id);
                let is_flawed = |it: hopcheck_tables::Member| {
                    self.marks
                        .flaws(Owner::Member(id, it.switch()))
                        .intersects(Flaws::UPHILL | Flaws::UNEVEN)
                };
                match self.tables.layers[id].members().any(is_flawed) {
                    true => self
                        .routes
                        .debts
                        .insert(id, super::Debt { owed: 0, failures: debt.failures + 1 }),
                    false => self.routes.debts.remove(&id),
                };
            }
        }
        self.routes.marked.clear();
        if !is_in_a_step {
            self.routes.indebted.clear();
        }
    }

    /// Notes that one of a layer's rules has changed, so that its labels may no longer be needed.
    pub fn note_slack(&mut self, id: LayerId, is_deletion: bool) {
        let flags = self.tables.layers[id].notes.flags;
        if flags & flag::MARKS != 0 || is_deletion && flags & flag::LABELS != 0 {
            self.routes.charge(id, 1);
            self.routes.marked.extend((flags & flag::MARKS != 0).then_some(id));
            self.routes
                .debts
                .entry(id)
                .and_modify(|debt| debt.failures = debt.failures.saturating_sub(2));
        }
    }

    /// Proves a layer afresh, and all those inside it.
    fn relabel_family(&mut self, id: LayerId) {
        let layers = &self.tables.layers;
        let inner =
            (layers[id].inner > 0).then(|| layers.inside(layers[id].dest)).into_iter().flatten();
        for layer in [id].into_iter().chain(inner.map(|it| it.1)).collect::<Vec<_>>() {
            let own = &self.tables.layers[layer];
            let labelled: Vec<SwitchId> = own
                .members()
                .filter(|it| it.label() != Label::NONE)
                .map(|it| it.switch())
                .collect();
            // A filter beside a switch may have counted on its label.
            let wirings = labelled.iter().map(|&it| self.tables.switch(it).wiring(Side::After));
            let beside = wirings
                .filter(|_| own.notes.flags & flag::RELIED_ON != 0)
                .flat_map(|it| it.links.iter().map(|link| it.peer(link).0));
            self.routes
                .relabelled
                .extend(labelled.iter().copied().chain(beside).map(|switch| (layer, switch)));
            self.relabel(layer);
            let labelled =
                self.tables.layers[layer].members().filter(|it| it.label() != Label::NONE);
            self.routes.relabelled.extend(labelled.map(|it| (layer, it.switch())));
        }
    }

    /// The layers inside it must be proved afresh next. Says whether it could keep its colours.
    pub fn relabel(&mut self, id: LayerId) -> bool {
        self.routes.scratch.is_relabelling = true;
        self.clear_labels(id);
        let members = self.tables.layers[id].members().map(|it| it.switch());
        let leaving: Vec<SwitchId> = members.filter(|&switch| !self.is_plain(id, switch)).collect();
        let is_root = self.tables.layers[id].parent.is_none();
        if leaving.len() > self.limits.few_rules || is_root {
            let most = if is_root {
                usize::MAX
            } else {
                self.tables.layers[id].len() * 2 + self.limits.lowered
            };
            self.give_longest_paths(id, &leaving, most);
        }
        // Heights come first, since they give the order in which colours are found.
        let has_colours =
            View::new(self.tables, &self.routes.steers, Some(id)).has_colours(self.acls);
        self.tables.layers.notes_mut(id).flags |= if has_colours { flag::NO_COLOURS } else { 0 };
        self.check_all(id, &leaving);
        let keeps_colours = !has_colours || self.colour(id, &leaving);
        self.routes.ends.queue(id);
        self.check_ends();
        self.routes.scratch.is_relabelling = false;
        keeps_colours
    }

    fn check_all(&mut self, id: LayerId, switches: &[SwitchId]) {
        let mut batch = switches.to_vec();
        while !batch.is_empty() || !self.routes.pending.is_empty() {
            batch.extend(self.routes.pending.drain(..).map(|it| it.1));
            batch.sort_unstable();
            batch.dedup();
            batch.drain(..).for_each(|switch| self.check(id, switch, Cause::Label));
        }
    }

    fn clear_labels(&mut self, id: LayerId) {
        self.routes.steers.retain(self.tables, id, |steer| {
            steer.height = Label::NONE.height;
            steer.is_own
        });
        let (layer, mut labelled) = (&self.tables.layers[id], Vec::new());
        for member in layer.members() {
            if layer.notes.flags & flag::MARKS != 0 {
                self.marks.set(Owner::Member(id, member.switch()), &[]);
                self.marks.set_rewrites(
                    Owner::Member(id, member.switch()),
                    &Default::default(),
                    &[],
                );
            }
            labelled.extend((member.label() != Label::NONE).then_some(member.switch()));
        }
        if layer.notes.flags & flag::NO_COLOURS != 0 {
            self.marks.set(Owner::Colours(id), &[]);
        }
        let members = layer.len();
        labelled.into_iter().for_each(|switch| self.tables.set_label(id, switch, Label::NONE));
        self.routes.spare_ghosts += members - self.tables.layers[id].len();
        self.tables.layers.notes_mut(id).flags &= flag::STEERS | flag::RELIED_ON | flag::END_MARKS;
        self.routes.ends.clear(self.tables, id);
        let steering: Vec<_> = self.routes.steers.of(id).iter().map(|it| it.switch).collect();
        steering.into_iter().for_each(|switch| self.watch(id, switch));
    }

    /// Gives heights to all that some switches lead to, unless that is more than `most` states.
    fn give_longest_paths(&mut self, id: LayerId, from: &[SwitchId], most: usize) {
        let (view, scratch) =
            (View::new(self.tables, &self.routes.steers, Some(id)), &mut self.routes.scratch);
        scratch.depths.resize(self.tables.switch_ids().len(), 0);
        let roots = from.iter().flat_map(|&switch| {
            view.parts(switch).into_iter().map(move |part| (switch, part.steer))
        });
        let (mut seen, mut path) =
            (Vec::<Holder>::new(), Vec::<(Holder, SmallVec<[Holder; 8]>, u32)>::new());
        for root in roots {
            let mut entering = Some(root).filter(|&root| *scratch.depth(root) == 0);
            while seen.len() <= most {
                if let Some(holder) = entering.take() {
                    *scratch.depth(holder) = OPEN;
                    seen.push(holder);
                    path.push((holder, view.next_holders(holder), 0));
                }
                let Some((holder, rest, deepest)) = path.last_mut() else { break };
                match rest.last().map(|&next| (next, *scratch.depth(next))) {
                    Some((next, 0)) => entering = Some(next),
                    // An arc that closes a cycle is left uphill.
                    Some((_, depth)) => {
                        *deepest = if depth == OPEN { *deepest } else { depth.max(*deepest) };
                        rest.pop();
                    }
                    None => {
                        *scratch.depth(*holder) = *deepest + 1;
                        path.pop();
                    }
                }
            }
        }
        let band = (129 - u32::from(self.tables.layers[id].dest.prefix.length()) << BAND_BITS)
            + (1 << (BAND_BITS - 1));
        let is_whole = seen.len() <= most;
        let heights: Vec<_> =
            seen.into_iter().map(|it| (it, std::mem::take(scratch.depth(it)))).collect();
        scratch.steer_depths.clear();
        drop((view, path));
        for (holder, depth) in heights.into_iter().filter(|_| is_whole) {
            self.set_height(
                id,
                holder,
                band.saturating_add(depth.saturating_mul(LEVEL)).min(u32::MAX - 2),
            );
            self.routes.queue(id, holder.0, Cause::Label);
        }
    }

    /// Gives each member the colour of its next hops, lowest first. Says whether few forks are uneven.
    fn colour(&mut self, id: LayerId, leaving: &[SwitchId]) -> bool {
        self.tables.layers.notes_mut(id).flags &= !flag::NO_COLOURS;
        let (layer, steers) = (&self.tables.layers[id], &self.routes.steers);
        let view = View::new(self.tables, steers, Some(id));
        let labelled = layer.members().filter(|it| it.label() != Label::NONE).map(|it| it.switch());
        let mut seen: HashSet<SwitchId> = leaving.iter().copied().chain(labelled).collect();
        let mut open: BinaryHeap<_> =
            seen.iter().map(|&it| Reverse((view.label(it).height, it))).collect();
        let spare = if layer.len() > self.limits.few_rules { self.routes.spare_ghosts } else { 0 };
        let (members, is_root, mut to_check) = (layer.len(), layer.parent.is_none(), Vec::new());
        let most = members * 2 + self.limits.watchers + spare;
        drop(view);
        while let Some(Reverse((_, switch))) = open.pop() {
            let view = View::new(self.tables, &self.routes.steers, Some(id));
            let (label, onward) =
                (view.label(switch), view.onward(self.acls, switch, view.route(switch), u32::MAX));
            // Paths through a switch that only relays have its ACL in their colours already.
            let relays = Colour::of(label) == Colour::PLAIN
                && self.tables.switch(switch).wiring(Side::After).edges.is_empty();
            let is_last = onward.highest.is_none()
                && (is_root || !relays)
                && self.acls.zones.has_one_arrival_zone(self.tables, switch);
            // A null route takes the colour that longer routes there are likely to have.
            let colour =
                onward.colour.map_or(Colour::PLAIN, |it| if is_last { Colour::EXIT } else { it });
            let wiring = self.tables.switch(switch).wiring(Side::After);
            let departs =
                colour != Colour::of(label) && (is_root || seen.len() + wiring.links.len() <= most);
            let peers: Vec<SwitchId> =
                wiring.links.iter().filter(|_| departs).map(|link| wiring.peer(link).0).collect();
            open.extend(
                peers
                    .iter()
                    .filter(|&&it| seen.insert(it))
                    .map(|&it| Reverse((view.label(it).height, it))),
            );
            drop(view);
            to_check.push(switch);
            if departs {
                self.set_label(
                    id,
                    switch,
                    Label { colour: colour.0, ..self.tables.label(id, switch) },
                );
                peers.into_iter().for_each(|peer| self.watch(id, peer));
            }
        }
        self.routes.pending.clear();
        self.routes.spare_ghosts =
            self.routes.spare_ghosts.saturating_sub(self.tables.layers[id].len() - members);
        let mut forks = 0;
        for &switch in &to_check {
            self.check(id, switch, Cause::Label);
            let is_marked = self.tables.layers[id].notes.flags & flag::MARKS != 0;
            let flaws = if is_marked {
                self.marks.flaws(Owner::Member(id, switch))
            } else {
                Flaws::empty()
            };
            forks += usize::from(flaws.contains(Flaws::UNEVEN) && !flaws.contains(Flaws::REWRITE));
        }
        if forks > self.limits.uneven_forks {
            self.tables.layers.notes_mut(id).flags |= flag::NO_COLOURS;
            let mark =
                Mark { switch: to_check[0], flaws: Flaws::UNEVEN | Flaws::UNBOUNDED, length: None };
            self.marks.set(Owner::Colours(id), &[(self.tables.layers[id].dest.into(), mark)]);
            self.tables.layers.notes_mut(id).is_pinned = true;
            self.check_all(id, &to_check);
        }
        self.check_all(id, &[]);
        forks <= self.limits.uneven_forks
    }
}
