//! What operators have said of lost destinations since a restore.
//!
//! The debts of the lost log are older than every step after the restore, but they are taken over
//! later: when a copy turns up, and anew while the restored tables may still claim them. So whatever
//! would have retired them is noted here, and holds for them whenever they come.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_cluster::message::Restore;
use hopcheck_model::{KeyRange, Match, Name, Position, Scope, SwitchId};
use serde::{Deserialize, Serialize};

use super::headers::Headers;
use super::owed::{Owed, Retirement};
use super::owing::Occasion;
use super::ranges::{as_prefixes, difference, intersection};

/// So many entries are kept for debts that have yet to turn up.
const MOST_SPARE: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SinceRestore {
    pub unix_s: u64,
    pub kept_through: Position,
    resynced: BTreeSet<SwitchId>,
    #[serde(default)]
    pub first_resyncs: BTreeSet<Position>,
    /// Those of their first resyncs that made debts. The losses may be the lost log's.
    pub losing_resyncs: BTreeSet<Position>,
    /// What a lost log is known to have owed.
    #[serde(with = "as_prefixes")]
    pub inherited: Scope,
    /// By switch. Each lasts until its change is put back.
    pub withdrawals: BTreeMap<Name, Vec<Withdrawal>>,
    /// What a switch has stopped claiming on purpose.
    pub given_up: Vec<Headers>,
    /// The black holes that were waived after they had paged.
    pub waived: Vec<Match>,
}

/// An expected change that took a route away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Withdrawal {
    /// Of that route.
    pub length: u8,
    pub expected: Headers,
}

impl SinceRestore {
    pub fn new(Restore { unix_s, kept_through, .. }: Restore) -> Self {
        let (resynced, losing_resyncs, inherited, withdrawals, given_up, waived) =
            Default::default();
        Self {
            unix_s,
            kept_through,
            resynced,
            first_resyncs: BTreeSet::new(),
            losing_resyncs,
            inherited,
            withdrawals,
            given_up,
            waived,
        }
    }

    /// Says whether the step only brings the restored tables up to date.
    pub fn note_resyncs(&mut self, Occasion { step, moment, .. }: &Occasion) -> bool {
        let first =
            step.changes.iter().filter(|it| it.may_skip() && self.resynced.insert(it.switch));
        let first = first.count();
        self.first_resyncs.extend((first > 0).then_some(moment.position));
        first == step.changes.len() && step.edits.is_empty()
    }

    /// Ends the withdrawals in a range whose route, by its length, `is_back`.
    pub fn put_back(&mut self, switch: &Name, range: KeyRange, is_back: impl Fn(u8) -> bool) {
        let own = self.withdrawals.get_mut(switch).into_iter().flatten();
        for Withdrawal { expected, .. } in own.filter(|it| is_back(it.length)) {
            if expected.within.within(range).next().is_some() {
                expected.within = difference(&expected.within, &range.into());
            }
        }
    }

    /// Whether a debt has this retirement from after the restore.
    pub fn has(&self, retirement: &Retirement, owed: &Owed) -> bool {
        let mut own = self.withdrawals.get(&retirement.switch).into_iter().flatten();
        let scope = owed.scope();
        own.any(|it| it.length == retirement.length && meets(&it.expected, &scope))
    }

    /// The destinations that have been withdrawn on purpose.
    pub fn withdrawn(&self) -> Scope {
        let all = self.withdrawals.values().flatten().map(|it| &it.expected).chain(&self.given_up);
        all.flat_map(|it| it.within.ranges()).copied().collect()
    }

    /// One shard's part. [`Self::merge`] joins them again.
    pub fn within(&self, scope: &Scope) -> Self {
        let mut own = self.clone();
        own.retain(|it| {
            it.within = intersection(&it.within, scope);
            !it.within.ranges().is_empty()
        });
        own
    }

    /// Every shard sees all resyncs and waivers.
    pub fn merge(&mut self, other: Self) {
        for (switch, withdrawals) in other.withdrawals {
            self.withdrawals.entry(switch).or_default().extend(withdrawals);
        }
        self.given_up.extend(other.given_up);
        self.losing_resyncs.extend(other.losing_resyncs);
    }

    /// Bounds what has no bearing on the inherited destinations.
    pub fn trim(&mut self) {
        let (inherited, mut room) = (self.inherited.clone(), 0..MOST_SPARE);
        self.retain(|it| meets(it, &inherited) || room.next().is_some());
    }

    fn retain(&mut self, mut keeps: impl FnMut(&mut Headers) -> bool) {
        self.withdrawals.retain(|_, own| {
            own.retain_mut(|it| keeps(&mut it.expected));
            !own.is_empty()
        });
        self.given_up.retain_mut(keeps);
    }
}

fn meets(headers: &Headers, scope: &Scope) -> bool {
    !intersection(&headers.within, scope).ranges().is_empty()
}
