//! A route can break a premise that puts other shards' packets in doubt, as one of `rp_filter` does.
//! So a shard *follows* each switch that has such a premise: it keeps all of its routes.

use hopcheck_model::{Match, Op, Scope, Step, SwitchId};

use crate::Engine;
use crate::store::Dest;

impl Engine {
    /// The switches that have such a premise, and aren't followed yet.
    pub fn unfollowed(&self) -> Vec<SwitchId> {
        let all = (0..self.network().switch_slots() as u32).map(SwitchId);
        let unfollowed = all.filter(|&it| !self.is_following(it) && self.reaches_far(it));
        if self.holds_everything() { Vec::new() } else { unfollowed.collect() }
    }

    /// The switches to which the step gives their first such premise. The engine may have missed
    /// any of their routes until then, even if it has once followed them.
    pub fn to_follow_for(&self, step: &Step) -> Vec<SwitchId> {
        let far = step.changes.iter().filter(|it| it.ops.iter().any(Op::reaches_far));
        let first = far.map(|it| it.switch).filter(|&it| !self.reaches_far(it));
        first.filter(|_| !self.holds_everything()).collect()
    }

    pub fn is_following(&self, switch: SwitchId) -> bool {
        self.plane.outdated.followed.has(switch)
    }

    /// Call it while loading, or before the switch's first such premise. The engine must then be
    /// given its present routes, by [`Self::load_followed`], and every later step that writes one.
    pub fn follow(&mut self, switch: SwitchId) {
        self.plane.outdated.followed.begin(switch);
    }

    pub fn load_followed(&mut self, switch: SwitchId, op: &Op) {
        if let Op::SetRoute { vrf, dst, ref action } = *op {
            self.plane.outdated.followed.put(switch, Dest { vrf, prefix: dst }, Some(action));
        }
    }

    /// The packets for other destinations that the last step's routes have put in doubt at a switch (`true`),
    /// or no longer do.
    pub fn far_doubts_moved(&self) -> &[(SwitchId, Match, bool)] {
        &self.plane.outdated.far_moves
    }

    pub(crate) fn reaches_far(&self, switch: SwitchId) -> bool {
        switch.index() < self.network().switch_slots()
            && self.plane.outdated.premises(switch).reach_far()
    }

    fn holds_everything(&self) -> bool {
        *self.scope() == Scope::everything()
    }
}
