//! One switch's abstract forwarding tables (AFT), as gNMI has told them, and the rules that they come to.
//!
//! The rules are a function of the `tree` and of which tables the network uses, whatever order the entries came in.

mod atomic;
mod meaning;
mod order;
#[cfg(test)]
mod tests;
mod tree;
mod unconfirmed;
mod unsent;
mod written;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_model::{Name, Network, Op, Tables};

use self::meaning::{Groups, Meaning, premise_of_port, premises_of_next_hop};
pub use self::order::Held;
use self::tree::{Key, Kind, Tree};
pub use self::unconfirmed::Unconfirmed;
pub use self::written::Written;
use crate::gnmi::{Edit, Notification, Paths};
use crate::names::Names;
use crate::ports::{self, Interfaces};
use crate::used::TablesInUse;

const TABLES: &str = "network-instances/network-instance[name=*]/afts";
const INSTANCES: &str = "network-instances/network-instance[name=*]/state/type";
/// What else may alter a packet's path, each with the name by which an operator can leave it out.
const BINDINGS: [(&str, &str); 3] = [
    ("acl", "acl/interfaces/interface[id=*]/ingress-acl-sets/ingress-acl-set/state/set-name"),
    ("acl", "acl/interfaces/interface[id=*]/egress-acl-sets/egress-acl-set/state/set-name"),
    (
        "policy-forwarding",
        "network-instances/network-instance[name=*]/policy-forwarding/interfaces",
    ),
];
const INSTANCE_POLICY: &str =
    "network-instances/network-instance[name=*]/policy-forwarding/state/global-decap-policy";

pub fn paths(ignored: &BTreeSet<Name>) -> Paths {
    let mut paths = ports::paths();
    let bindings = BINDINGS.iter().filter(|(name, _)| !ignored.contains(*name));
    paths.needed.extend(bindings.map(|it| it.1).chain([TABLES]));
    paths.optional.extend((!ignored.contains("policy-forwarding")).then_some(INSTANCE_POLICY));
    paths.optional.extend(ports::limit_paths().chain([INSTANCES]));
    paths
}

pub struct Aft {
    pub names: Names,
    switch: Name,
    ignored: Arc<BTreeSet<Name>>,
    in_use: Arc<TablesInUse>,
    tree: Tree,
    interfaces: Interfaces,
    routes: BTreeMap<Key, Route>,
    /// The routes that name each group, whether or not it exists.
    users: BTreeMap<Key, BTreeSet<Key>>,
    /// Those that any route names.
    groups: Groups,
    /// Some next hop leads by way of a route.
    resolves_addresses: bool,
    /// The ports' states, the doubts, and the premises of recursive next hops.
    other_rules: Vec<Op>,
    /// What each route and group that has changed since the last [`Self::take_change`] had then.
    taken: BTreeMap<Key, Vec<Op>>,
    /// Those of these routes that refer to a missing entry.
    waiting: BTreeSet<Key>,
    /// Something has changed that waits for nothing.
    has_whole_change: bool,
}

struct Route {
    rule: Op,
    group: Option<Key>,
}

impl Aft {
    pub fn new(
        switch: Name,
        names: Names,
        ignored: Arc<BTreeSet<Name>>,
        in_use: Arc<TablesInUse>,
    ) -> Self {
        let (tree, interfaces, routes, users, groups, other_rules, taken, waiting) =
            Default::default();
        Self {
            names,
            switch,
            ignored,
            in_use,
            tree,
            interfaces,
            routes,
            users,
            groups,
            resolves_addresses: false,
            other_rules,
            taken,
            waiting,
            has_whole_change: false,
        }
    }

    /// Takes these up, and says whether what the switch has told still comes to the same rules.
    pub fn follow(&mut self, network: Arc<Network>, in_use: Arc<TablesInUse>) -> bool {
        let is_alike =
            Arc::ptr_eq(&in_use, &self.in_use) || self.doubts(&in_use) == self.doubts(&self.in_use);
        self.in_use = in_use;
        self.names.follow(&self.switch, network) && is_alike
    }

    /// Says whether the switch has left out states that it had before this.
    pub fn handle(&mut self, notification: Notification) -> Result<bool, &'static str> {
        let mut has_gap = false;
        for (path, edit) in atomic::edits(notification) {
            let is_of_a_port = self.interfaces.handle(&path, &edit);
            let matters = is_of_a_port | self.tree.handle(&path, &edit)?;
            self.has_whole_change |= is_of_a_port;
            has_gap |= matters && matches!(edit, Edit::Set { has_skipped: true, .. });
        }
        Ok(has_gap)
    }

    /// Whether a route that has changed refers to an entry that has yet to come.
    fn is_waiting(&mut self) -> bool {
        self.work_out();
        !self.waiting.is_empty()
    }

    /// Whether each route that has changed lacks a part, and this can only bring such parts. No route that
    /// is whole is then altered by either, so the two make one change.
    pub fn may_be_completed_by(&mut self, next: &Notification) -> bool {
        let is_waiting = self.is_waiting() && !self.has_whole_change;
        let is_a_part = |key: Key| match key.kind {
            Kind::Group | Kind::NextHop => self.tree.is_new(&key),
            _ => self.waiting.contains(&key) && self.tree.is_new(&key) && !next.atomic,
        };
        is_waiting
            && atomic::edits(next.clone())
                .iter()
                .all(|(path, _)| tree::entry_at(path).is_some_and(is_a_part))
    }

    /// The part of [`Self::take_change`] for the routes that still lack a part. It depends on no other.
    pub fn take_waiting(&mut self) -> Vec<Op> {
        self.work_out();
        let (mut before, mut after) = (Vec::new(), Vec::new());
        for key in std::mem::take(&mut self.waiting) {
            before.extend(self.taken.remove(&key).into_iter().flatten());
            after.extend(self.rules_of(&key));
        }
        Tables::from_iter(&before).ops_to_reach(&Tables::from_iter(&after))
    }

    /// The operations that bring the rules up to date since the last call.
    pub fn take_change(&mut self) -> Vec<Op> {
        self.work_out();
        self.waiting.clear();
        self.has_whole_change = false;
        self.tree.added.clear();
        let ports = self.interfaces.rules(&self.switch, &self.names);
        let mut after = self.doubts(&self.in_use);
        after.extend(ports.iter().filter_map(premise_of_port));
        after.extend(ports.into_iter().chain(self.premises()));
        let mut before = std::mem::replace(&mut self.other_rules, after.clone());
        for (key, rules) in std::mem::take(&mut self.taken) {
            before.extend(rules);
            after.extend(self.rules_of(&key));
        }
        Tables::from_iter(&before).ops_to_reach(&Tables::from_iter(&after))
    }

    /// All of them. Call this right after [`Self::take_change`].
    pub fn rules(&self) -> Vec<Op> {
        let own = self.groups.keys().chain(self.routes.keys()).flat_map(|it| self.rules_of(it));
        own.chain(self.other_rules.iter().cloned()).collect()
    }

    fn doubts(&self, in_use: &TablesInUse) -> Vec<Op> {
        let meaning = self.meaning();
        let limits = self.interfaces.limits(&self.switch, &self.names, |it| in_use.has_family(it));
        meaning.doubts().chain(meaning.unsent_tables(in_use)).chain(limits).collect()
    }

    fn premises(&self) -> impl Iterator<Item = Op> {
        let mut resolved = BTreeSet::new();
        for (group, exits) in self.groups.iter().take_while(|_| self.resolves_addresses) {
            for next_hop in exits.iter().flat_map(|it| &it.resolved) {
                let instances = self.instances_using(group).chain([&next_hop.0.owner]);
                resolved.extend(instances.map(|it| (next_hop, it)));
            }
        }
        let premises = |(next_hop, used_by): (&(Key, _), &Name)| {
            let Route { rule, group } = self.routes.get(&next_hop.0)?;
            let exits = self.groups.get(group.as_ref()?)?.as_ref().ok()?;
            premises_of_next_hop(next_hop, self.names.vrf(used_by)?, used_by, rule, exits)
        };
        resolved.into_iter().filter_map(premises).flatten()
    }

    /// The network instances whose routes name a group. It skips over each one's routes, which may be very many.
    fn instances_using(&self, group: &Key) -> impl Iterator<Item = &Name> {
        let all = self.users.get(group);
        let next = move |last: &&Key| {
            let owner = format!("{}\0", last.owner).into();
            all?.range(Key { kind: last.kind, owner, id: Name::default() }..).next()
        };
        std::iter::successors(all.and_then(BTreeSet::first), next).map(|it| &it.owner)
    }

    fn rules_of(&self, key: &Key) -> Vec<Op> {
        let of_group = self.groups.get(key).into_iter().flatten().flat_map(|it| it.rules(key));
        of_group.chain(self.routes.get(key).map(|it| it.rule.clone())).collect()
    }

    fn meaning(&self) -> Meaning<'_> {
        let Self { tree, names, ignored, .. } = self;
        Meaning { tree, names, ports: names.ports_of(&self.switch), ignored }
    }

    fn work_out(&mut self) {
        let is_route = |it: &Key| matches!(it.kind, Kind::Route4 | Kind::Route6);
        let (mut routes, others): (BTreeSet<_>, _) =
            std::mem::take(&mut self.tree.touched).into_iter().partition(is_route);
        if !others.is_empty() {
            self.resolves_addresses = self.meaning().resolves_addresses();
        }
        self.has_whole_change |= others.iter().any(|it| it.kind >= Kind::Instance);
        let may_alter_any = !others.is_empty() || self.resolves_addresses && !routes.is_empty();
        routes.retain(|it| !self.ignored.contains(&it.owner));
        let mut groups =
            BTreeSet::from_iter(routes.iter().flat_map(|it| self.note_user(it)).flatten());
        if may_alter_any {
            groups.extend(self.users.keys().cloned());
        }
        for key in groups {
            if self.work_out_group(&key) {
                routes.extend(self.users.get(&key).into_iter().flatten().cloned());
            }
        }
        routes.into_iter().for_each(|it| self.work_out_route(it));
    }

    /// Returns the group that the route named, and the one that it names now.
    fn note_user(&mut self, route: &Key) -> [Option<Key>; 2] {
        let old = self.routes.get(route).and_then(|it| it.group.clone());
        if let Some(old) = &old
            && self.users.get_mut(old).is_some_and(|all| all.remove(route) && all.is_empty())
        {
            self.users.remove(old);
        }
        let new = self.tree.entries.get(route).and_then(|it| route.group_of(it));
        if let Some(new) = &new {
            self.users.entry(new.clone()).or_default().insert(route.clone());
        }
        [old, new]
    }

    /// Says whether its routes may differ too. They only name it, so mostly they stay as they are.
    fn work_out_group(&mut self, key: &Key) -> bool {
        let new = self.users.contains_key(key).then(|| self.meaning().group(key, 0));
        if self.groups.get(key) == new.as_ref() {
            return false;
        }
        self.note_change(key);
        self.has_whole_change |= matches!(new, Some(Ok(_)));
        let is_alike = match (self.groups.remove(key), &new) {
            (Some(Ok(old)), Some(Ok(new))) => {
                self.meaning().are_edges(&old) == self.meaning().are_edges(new)
            }
            _ => false,
        };
        self.groups.extend(new.map(|it| (key.clone(), it)));
        !is_alike
    }

    fn work_out_route(&mut self, key: Key) {
        self.note_change(&key);
        self.routes.remove(&key);
        self.waiting.remove(&key);
        if let Some(entry) = self.tree.entries.get(&key) {
            let (rule, waits) = self.meaning().route(&key, entry, &self.groups);
            self.waiting.extend(waits.then(|| key.clone()));
            self.routes.insert(key.clone(), Route { rule, group: key.group_of(entry) });
        }
        self.has_whole_change |= !self.waiting.contains(&key);
    }

    fn note_change(&mut self, key: &Key) {
        if !self.taken.contains_key(key) {
            self.taken.insert(key.clone(), self.rules_of(key));
        }
    }
}
