//! Follows `after` through close changes.
//!
//! A change comes after whatever its predecessors do, by `seq` or by `after`. A shard sees only the steps on
//! its own addresses, so it can't work that out, and would try orders that are forbidden.

use std::collections::BTreeMap;

use hopcheck_model::{Position, Seq, SwitchId};

/// A change inherits no more than this many, the latest first.
const MOST_INHERITED: usize = 64;

type ChangeId = (SwitchId, Seq);

#[derive(Debug, Default)]
pub(super) struct Afters {
    /// What a change comes after, each with the time past which the clocks say so too.
    followed: BTreeMap<ChangeId, Vec<(ChangeId, u64)>>,
    /// The same changes by step, each with those that it doesn't name itself.
    inherited: BTreeMap<(Position, ChangeId), Vec<ChangeId>>,
}

impl Afters {
    /// Takes a stamped change and its own `after`, in position order.
    pub fn push(
        &mut self,
        (position, at_us): (Position, u64),
        own: ChangeId,
        after: &[ChangeId],
        near_us: u64,
    ) {
        if after.is_empty() && self.followed.is_empty() {
            return;
        }
        let last = |&(switch, seq): &ChangeId| {
            self.followed.range((switch, Seq(0))..=(switch, seq)).next_back().map(|it| it.1)
        };
        let earlier = after.iter().chain([&own]).filter_map(last).flatten().copied();
        let named = after.iter().map(|&it| (it, at_us + near_us));
        let mut all =
            Vec::from_iter(named.chain(earlier).filter(|it| it.1 >= at_us && it.0.0 != own.0));
        all.sort_unstable_by(|a, b| b.cmp(a));
        all.dedup_by_key(|it| it.0.0);
        all.sort_by_key(|it| std::cmp::Reverse(it.1));
        all.truncate(MOST_INHERITED);
        if !all.is_empty() {
            let inherited = all.iter().map(|it| it.0).filter(|it| !after.contains(it));
            self.inherited.insert((position, own), inherited.collect());
            self.followed.insert(own, all);
        }
    }

    pub fn has(&self, change: ChangeId) -> bool {
        self.followed.contains_key(&change)
    }

    /// What the steps from here on inherit.
    pub fn since(&self, first: Position) -> Vec<(Position, SwitchId, Seq)> {
        let steps = self.inherited.range((first, ChangeId::default())..);
        steps.flat_map(|(key, all)| all.iter().map(|it| (key.0, it.0, it.1))).collect()
    }

    pub fn trim(&mut self, floor: Position) {
        for ((_, own), _) in self.inherited.extract_if(..(floor, ChangeId::default()), |_, _| true)
        {
            self.followed.remove(&own);
        }
    }
}
