//! Finds heights for a layer: the lengths of its longest paths, in a band below those of shorter prefixes.

use foldhash::HashMap;
use hopcheck_model::SwitchId;
use hopcheck_tables::{Does, Side};

use super::view::Holder;
use super::{View, only_relays};

/// How far apart the heights are. Lowering goes by ones, so it seldom has to go far.
const LEVEL: u32 = 256;
const BAND_BITS: u32 = 24;
const HIGHEST: u32 = u32::MAX - 2;
const OPEN: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub(super) struct State {
    pub holder: Holder,
    pub height: u32,
    /// If so, a check that leaves out colours would find nothing.
    pub only_relays_downhill: bool,
}

/// A state on the path that is being followed.
struct Visit {
    state: State,
    /// Where its next hops begin in [`Paths::unfollowed`].
    first: usize,
    deepest: u32,
}

/// The length of the longest path from each state, plus one. 0 is unknown.
#[derive(Default)]
struct Depths {
    of_routes: Vec<u32>,
    of_steers: HashMap<Holder, u32>,
}

impl Depths {
    #[inline]
    fn of(&mut self, holder: Holder) -> &mut u32 {
        match holder {
            (switch, None) => &mut self.of_routes[switch.index()],
            _ => self.of_steers.entry(holder).or_default(),
        }
    }
}

/// Room that is used again.
#[derive(Default)]
pub(super) struct Paths {
    depths: Depths,
    path: Vec<Visit>,
    unfollowed: Vec<Holder>,
    found: Vec<State>,
}

impl Paths {
    /// All that some switches lead to in a layer of this length, unless that is more than `most` states.
    pub fn find(
        &mut self,
        view: &View,
        length: u8,
        from: &[SwitchId],
        most: usize,
    ) -> Option<&[State]> {
        self.depths.of_routes.resize(view.tables.switch_ids().len(), 0);
        self.found.clear();
        let band = ((129 - u32::from(length)) << BAND_BITS) + (1 << (BAND_BITS - 1));
        let is_whole = from.iter().all(|&switch| match view.has_steers_at(switch) {
            true => view
                .parts(switch)
                .iter()
                .all(|it| self.follow(view, (switch, it.steer), band, most)),
            false => shuns_a_height(view, switch) || self.follow(view, (switch, None), band, most),
        });
        self.unfollowed.clear();
        let open = self.path.drain(..).map(|it| it.state);
        open.chain(self.found.iter().copied()).for_each(|it| *self.depths.of(it.holder) = 0);
        self.depths.of_steers.clear();
        // A state that is lower already stays so, and may then be no higher than its next hops.
        let has_its_height =
            |it: &State| it.height < HIGHEST && view.label(it.holder.0).height >= it.height;
        if view.has_steers() || !self.found.iter().all(has_its_height) {
            self.found.iter_mut().for_each(|it| it.only_relays_downhill = false);
        }
        is_whole.then_some(&self.found)
    }

    /// Says whether no more than `most` states have been found.
    #[inline]
    fn follow(&mut self, view: &View, root: Holder, band: u32, most: usize) -> bool {
        if *self.depths.of(root) == 0 {
            self.enter(view, root);
        }
        while self.found.len() + self.path.len() <= most {
            let Some(visit) = self.path.last_mut() else { return true };
            let Some(&next) = self.unfollowed[visit.first..].last() else {
                let (mut state, depth) = (visit.state, visit.deepest + 1);
                // A second table's rules lie between the routes' levels, so that a route can take up
                // a detour through one at no cost.
                let bias = if state.holder.1.is_some() { LEVEL / 2 } else { 0 };
                state.height = band.saturating_add(depth.saturating_mul(LEVEL) - bias).min(HIGHEST);
                *self.depths.of(state.holder) = depth;
                self.found.push(state);
                self.path.pop();
                continue;
            };
            match *self.depths.of(next) {
                0 => {
                    self.enter(view, next);
                    continue;
                }
                // An arc that closes a cycle is left uphill.
                OPEN => visit.state.only_relays_downhill = false,
                depth => visit.deepest = visit.deepest.max(depth),
            }
            self.unfollowed.pop();
        }
        false
    }

    #[inline]
    fn enter(&mut self, view: &View, holder @ (switch, steer): Holder) {
        *self.depths.of(holder) = OPEN;
        let (action, first) = (view.action(switch, steer), self.unfollowed.len());
        view.visit_next(switch, action, |next| self.unfollowed.push(next));
        let only_relays_downhill = only_relays(view.tables, Side::After, switch, Some(action));
        self.path.push(Visit {
            state: State { holder, height: 0, only_relays_downhill },
            first,
            deepest: 0,
        });
    }
}

/// A route that denies or rewrites costs less with no height, which it keeps unless something leads to it.
pub(super) fn shuns_a_height(view: &View, switch: SwitchId) -> bool {
    let does = view.tables.switch(switch).actions.get(view.route(switch)).does;
    matches!(does, Does::Deny | Does::Rewrite)
}
