//! One sketch for a prefix and for its hosts, wherever those are delivered.
//!
//! A prefix that one switch delivers, its *home*, has a tail just as its leaves do. With the home
//! made an exit, the sketch stands for the prefix itself, for the leaves with an exit at the home, and
//! for those that take over before any path comes to it.

use hopcheck_model::SwitchId;
use smallvec::SmallVec;

use super::digest::Digest;
use super::{Sketch, flag};
use crate::store::{ActionId, Side};
use crate::walk::{FanId, Target};

pub(super) struct Home {
    pub switch: SwitchId,
    /// Of the prefix's own route there.
    fan: FanId,
    /// Whether an answer rests on the outcome of one of its states as such.
    pub is_root: bool,
    /// The visited switches that can send packets to it. `None` if packets may come some other way.
    approaches: Option<SmallVec<[SwitchId; 8]>>,
}

impl Sketch<'_> {
    /// The switch as a home, and whether its tail is fenced, if the class's route there is a tail.
    pub(super) fn try_home(&mut self, switch: SwitchId) -> Option<(Home, bool)> {
        let is_quiet = self.sketcher.flags[switch.index()] & (flag::CHANGED | flag::REROUTED) == 0
            && !self.class.plane.delta.is_rewired(switch)
            && self.views.after.config(switch).u_turns;
        let fan = is_quiet.then(|| self.route_fan(Side::After, switch))?;
        if self.fans.spokes(fan).any(|spoke| !matches!(spoke.to, Target::Edge(_))) {
            return None;
        }
        let value = self.settled(|sketch| sketch.fan(Side::After, switch, fan));
        let fate = self.outcome(value).fate;
        let home = Home { switch, fan, is_root: false, approaches: None };
        (fate.delivered == !fate.denied && fate.lost.is_empty())
            .then(|| (home, self.sketcher.outcomes.denies_the_fence(value.outcome)))
    }

    pub(super) fn is_home(&self, switch: SwitchId) -> bool {
        self.home.as_ref().is_some_and(|home| home.switch == switch)
    }

    /// Whether a route at the home does just what the prefix's own does.
    pub(super) fn is_like_home(&mut self, action: ActionId) -> bool {
        self.home.as_ref().is_some_and(|home| {
            self.fans.of_route(self.views.after, home.switch, Some(action)) == home.fan
        })
    }

    /// Call it whenever more switches have been visited.
    pub(super) fn find_approaches(&mut self) {
        let Some(home) = self.home.as_ref().filter(|home| !home.is_root && !self.is_whole) else {
            return;
        };
        let peers = self.views.after.config(home.switch).peers.iter().copied();
        let approaches: SmallVec<[SwitchId; 8]> =
            peers.filter(|&peer| self.has_visited(peer)).collect();
        let are_all = approaches.iter().all(|&approach| self.has_plain_doors(approach));
        self.home.as_mut().expect("checked").approaches = are_all.then_some(approaches);
    }

    /// The leaves whose packets never come to the home, since they take over at all its approaches.
    pub(super) fn shielded(&self, digest: &Digest) -> u64 {
        let approaches = self.home.as_ref().and_then(|home| home.approaches.as_ref());
        approaches.map_or(0, |approaches| {
            approaches
                .iter()
                .try_fold(u64::MAX, |all, &approach| {
                    Some(all & digest.exits_at(approach)).filter(|&all| all != 0)
                })
                .unwrap_or(0)
        })
    }
}
