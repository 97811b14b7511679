//! A switch's table entries, and the rules that they come to.
//!
//! The rules are a function of the entries alone, whatever order those came in. Each entry has its own,
//! but for the filters, which are worked out together.

mod filters;
mod forwarding;
mod packets;
mod unmodelled;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_model::{Match, Op, Prefix, Tables, VrfId};

use crate::mapping::{Effect, TableKind};
use crate::names::Names;
use crate::p4::{TableAction, Update, UpdateKind};
use crate::pipeline::{EntryKey, Pipeline};
use crate::profiles;

pub struct Mirror {
    pub pipeline: Arc<Pipeline>,
    pub names: Names,
    entries: BTreeMap<Arc<EntryKey>, TableAction>,
    /// Of those that have any.
    rules: BTreeMap<Arc<EntryKey>, Vec<Op>>,
    /// Those that refer to each entry, whether or not it exists.
    users: BTreeMap<EntryKey, BTreeSet<Arc<EntryKey>>>,
    /// The entries of routes, by the route that each stands for. Several tables may have one.
    routes: BTreeSet<((VrfId, Prefix), Arc<EntryKey>)>,
    filters: Vec<Op>,
}

/// What an update does to the mirror.
#[derive(Clone)]
pub struct EntryWrite {
    pub key: Arc<EntryKey>,
    action: NewAction,
}

#[derive(Clone)]
enum NewAction {
    Set(TableAction),
    /// A `MODIFY` with no action, as of an entry's counter, leaves the entry's.
    Same,
    Deleted,
}

/// Writes of the same sort, but for the last, mean the same in any order if their keys differ.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteSort {
    Route,
    /// No rule comes of it.
    Unused,
    Other,
}

impl EntryWrite {
    /// `None` for a counter, a meter or anything else that is in no table or action profile.
    pub fn of(update: Update) -> Option<Self> {
        let (kind, mut entity) = (update.kind(), update.entity?);
        let (key, action) = match entity.table_entry.take() {
            Some(entry) => (EntryKey::of(&entry), entry.action),
            None => profiles::entry_of(entity).map(|(key, action)| (key, Some(action)))?,
        };
        let action = match (kind, action) {
            (UpdateKind::Delete, _) => NewAction::Deleted,
            (UpdateKind::Modify, None) if !key.is_default => NewAction::Same,
            (_, action) => NewAction::Set(action.unwrap_or_default()),
        };
        Some(Self { key: key.into(), action })
    }
}

impl Mirror {
    pub fn new(pipeline: Arc<Pipeline>, names: Names, entries: Vec<EntryWrite>) -> Self {
        let fixed = pipeline.fixed_defaults().map(|(key, action)| EntryWrite {
            key: key.into(),
            action: NewAction::Set(Some(action).into()),
        });
        let writes = fixed.chain(entries).collect();
        let (entries, rules, users, routes, filters) = Default::default();
        let mut mirror = Self { pipeline, names, entries, rules, users, routes, filters };
        mirror.filters = mirror.all_filters();
        mirror.apply(writes);
        mirror
    }

    pub fn has(&self, key: &EntryKey) -> bool {
        self.entries.contains_key(key)
    }

    pub fn rules(&self) -> impl Iterator<Item = &Op> {
        self.rules.values().flatten().chain(&self.filters)
    }

    pub fn sort_of(&self, key: &Arc<EntryKey>) -> WriteSort {
        let is_unused = || self.with_users(vec![key.clone()]).iter().all(|it| self.is_indirect(it));
        match self.pipeline.kind_of(key) {
            Some(TableKind::Routes { .. }) if !key.is_default => WriteSort::Route,
            _ if is_unused() => WriteSort::Unused,
            _ => WriteSort::Other,
        }
    }

    /// The operations that the writes would come to, and those that would take them back.
    pub fn preview(&mut self, writes: Vec<EntryWrite>) -> [Vec<Op>; 2] {
        let as_it_is = |EntryWrite { key, .. }: &EntryWrite| EntryWrite {
            key: key.clone(),
            action: self.entries.get(key).cloned().map_or(NewAction::Deleted, NewAction::Set),
        };
        let back = writes.iter().map(as_it_is).collect();
        [writes, back].map(|it| self.apply(it))
    }

    /// Returns the operations that the writes come to.
    pub fn apply(&mut self, writes: Vec<EntryWrite>) -> Vec<Op> {
        let written = writes.into_iter().map(|it| self.store(it)).collect();
        let (groups, mut others): (BTreeSet<_>, BTreeSet<_>) =
            (self.with_users(written).into_iter())
                .partition(|it| self.pipeline.kind_of(it) == Some(&TableKind::Groups));
        let (mut before, mut after) = (Vec::new(), Vec::new());
        for group in groups {
            let (old, new) = self.work_out(&group);
            // A route only names its group, so it stays as it is while the group has any ports to name.
            let may_differ = |user: &&Arc<EntryKey>| {
                new.is_empty()
                    || !matches!(
                        self.rules.get(*user).map(|it| &it[..]),
                        Some([Op::SetRoute { .. }])
                    )
            };
            let users = self.users.get(&*group).into_iter().flatten().filter(may_differ);
            others.extend(self.with_users(users.cloned().collect()));
            before.extend(old);
            after.extend(new);
        }
        others.retain(|it| self.pipeline.kind_of(it) != Some(&TableKind::Groups));
        let routes = others.iter().filter_map(|it| self.route_of(it));
        others.extend(Vec::from_iter(routes.flat_map(|it| self.entries_for(it)).cloned()));
        if others.iter().any(|it| self.is_filter(it)) {
            let filters = self.all_filters();
            after.extend(filters.iter().cloned());
            before.extend(std::mem::replace(&mut self.filters, filters));
        }
        for key in others {
            let (old, new) = self.work_out(&key);
            before.extend(old);
            after.extend(new);
        }
        Tables::from_iter(&before).ops_to_reach(&Tables::from_iter(&after))
    }

    fn is_filter(&self, key: &EntryKey) -> bool {
        let kind = self.pipeline.kind_of(key);
        matches!(kind, Some(TableKind::Filters { .. } | TableKind::Vrfs { .. }))
    }

    /// Whether it has no rules of its own, and matters only to the entries that refer to it.
    fn is_indirect(&self, key: &EntryKey) -> bool {
        matches!(self.pipeline.kind_of(key), Some(TableKind::NextHops | TableKind::Harmless))
    }

    fn store(&mut self, EntryWrite { key, action }: EntryWrite) -> Arc<EntryKey> {
        let action = match action {
            NewAction::Set(action) => Some(action),
            NewAction::Same => return key,
            NewAction::Deleted => None,
        };
        match (self.route_of(&key).map(|it| (it, key.clone())), &action) {
            (Some(route), Some(_)) => _ = self.routes.replace(route),
            (Some(route), None) => _ = self.routes.remove(&route),
            (None, _) => {}
        }
        for referent in self.entries.remove(&key).iter().flat_map(|it| self.pipeline.referents(it))
        {
            if self.users.get_mut(&referent).is_some_and(|all| all.remove(&key) && all.is_empty()) {
                self.users.remove(&referent);
            }
        }
        if let Some(action) = action {
            for referent in self.pipeline.referents(&action) {
                self.users.entry(referent).or_default().insert(key.clone());
            }
            self.entries.insert(key.clone(), action);
        }
        key
    }

    /// Adds whatever refers to these by way of indirect entries.
    fn with_users(&self, mut keys: Vec<Arc<EntryKey>>) -> BTreeSet<Arc<EntryKey>> {
        let mut found = BTreeSet::new();
        while let Some(key) = keys.pop() {
            if found.insert(key.clone()) && self.is_indirect(&key) {
                keys.extend(self.users.get(&*key).into_iter().flatten().cloned());
            }
        }
        found
    }

    /// Returns the entry's old rules and its new ones.
    fn work_out(&mut self, key: &Arc<EntryKey>) -> (Vec<Op>, Vec<Op>) {
        let new =
            self.entries.get(key).map(|action| self.rules_of(key, action)).unwrap_or_default();
        let old = match new.is_empty() {
            true => self.rules.remove(key),
            false => self.rules.insert(key.clone(), new.clone()),
        };
        (old.unwrap_or_default(), new)
    }

    fn rules_of(&self, key: &EntryKey, action: &TableAction) -> Vec<Op> {
        let kind = self.pipeline.kind_of(key);
        let effect = action.action.as_ref().and_then(|it| self.pipeline.effect_in(key.table, it));
        let is_as_assumed = match (kind, effect) {
            (Some(TableKind::Vrfs { otherwise }), _) => effect == Some(otherwise),
            (Some(TableKind::Routes { .. }), _) => effect == Some(&Effect::Discard),
            // Whatever refers to a missing entry is unmodelled anyway.
            (Some(TableKind::Groups), _) | (_, Some(Effect::Permit)) => true,
            _ => false,
        };
        match kind {
            Some(TableKind::Harmless | TableKind::NextHops) => Vec::new(),
            _ if key.is_default && self.last_filter(key.table).is_some() => Vec::new(),
            _ if key.is_default && is_as_assumed => Vec::new(),
            _ if key.is_default => {
                vec![self.unmodelled(key, Match::ANY, None, "its action".into())]
            }
            Some(TableKind::Filters { .. } | TableKind::Vrfs { .. }) => Vec::new(),
            Some(TableKind::Routes { .. }) => vec![self.route(key)],
            Some(TableKind::Groups) => self.group(key, action).unwrap_or_default(),
            Some(TableKind::Unmodelled) => {
                let rule = |it: packets::Packets| {
                    self.unmodelled(key, it.matching, None, "its table".into())
                };
                Vec::from_iter(self.packets_of(key, None).map(|(packets, _)| rule(packets)))
            }
            None => vec![self.unmodelled(key, Match::ANY, None, "its table".into())],
        }
    }
}
