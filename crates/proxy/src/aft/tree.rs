//! The part of a switch's OpenConfig tree that bears on forwarding, as list entries and their leaves.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Name, Prefix};

use crate::gnmi::{Edit, Path, PathElem};

const MOST_ENTRIES: usize = 4_000_000;
const MOST_LEAVES: usize = 4096;
/// Under `afts`, these alter no IP packet's path. One gets a label only from a next hop, which is unmodelled.
const HARMLESS_TABLES: [&str; 5] =
    ["aft-summaries", "counters", "ethernet", "mpls", "nexthop-ecmp-counters"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Route4,
    Route6,
    NextHop,
    Group,
    BackupActivation,
    Instance,
    Synced,
    // Each from here on casts doubt on a whole port or switch.
    IngressAcl,
    EgressAcl,
    InterfacePolicy,
    InstancePolicy,
    OtherTable,
}

/// Where each kind is. A `[]` marks a list, and `*` is any table that no earlier line has.
const PLACES: [(Kind, &str); 12] = [
    (Kind::Route4, "network-instances/network-instance[]/afts/ipv4-unicast/ipv4-entry[]"),
    (Kind::Route6, "network-instances/network-instance[]/afts/ipv6-unicast/ipv6-entry[]"),
    (Kind::NextHop, "network-instances/network-instance[]/afts/next-hops/next-hop[]"),
    (Kind::Group, "network-instances/network-instance[]/afts/next-hop-groups/next-hop-group[]"),
    (
        Kind::BackupActivation,
        "network-instances/network-instance[]/afts/backup-activations/backup-activation[]",
    ),
    (Kind::Instance, "network-instances/network-instance[]/state/type"),
    (Kind::Synced, "network-instances/network-instance[]/afts/state-synced"),
    (Kind::OtherTable, "network-instances/network-instance[]/afts/*"),
    (
        Kind::InterfacePolicy,
        "network-instances/network-instance[]/policy-forwarding/interfaces/interface[]",
    ),
    (
        Kind::InstancePolicy,
        "network-instances/network-instance[]/policy-forwarding/state/global-decap-policy",
    ),
    (Kind::IngressAcl, "acl/interfaces/interface[]/ingress-acl-sets/ingress-acl-set[]"),
    (Kind::EgressAcl, "acl/interfaces/interface[]/egress-acl-sets/egress-acl-set[]"),
];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub kind: Kind,
    /// Its network instance, or an ACL's interface.
    pub owner: Name,
    pub id: Name,
}

#[derive(Default)]
pub struct ListEntry {
    /// By their paths from the entry, as in `next-hops/next-hop[7]/state/weight`.
    pub leaves: BTreeMap<Name, Name>,
    is_atomic: bool,
}

#[derive(Default)]
pub struct Tree {
    pub entries: BTreeMap<Key, ListEntry>,
    /// Those that have been written or deleted, until somebody takes these.
    pub touched: BTreeSet<Key>,
    /// Likewise, those that have been written while they didn't exist.
    pub added: BTreeSet<Key>,
    /// The network instances that have had an entry of a kind, since that table was last deleted as a whole.
    streamed: BTreeSet<(Kind, Name)>,
}

/// A path, held against the place of one kind.
struct Located<'a> {
    /// The owner and the id, as far as the path names them.
    keys: [Option<Name>; 2],
    /// `None` if the path ends above the entries.
    rest: Option<&'a [PathElem]>,
}

impl ListEntry {
    pub fn get(&self, leaf: &str) -> Option<&Name> {
        self.leaves.get(leaf)
    }
}

impl Tree {
    /// The entries of this kind and of all later ones.
    pub fn beginning_with(&self, kind: Kind) -> impl Iterator<Item = (&Key, &ListEntry)> {
        self.entries.range(Key { kind, owner: Name::default(), id: Name::default() }..)
    }

    /// The network instances for which the switch has shown that it tells of this kind.
    pub fn streaming(&self, kind: Kind) -> impl Iterator<Item = &Name> {
        let from = self.streamed.range((kind, Name::default())..);
        from.take_while(move |it| it.0 == kind).map(|it| &it.1)
    }

    pub fn streams(&self, kind: Kind, instance: &Name) -> bool {
        self.streamed.contains(&(kind, instance.clone()))
    }

    pub fn is_new(&self, key: &Key) -> bool {
        !self.entries.contains_key(key) || self.added.contains(key)
    }

    /// Says whether the path bears on forwarding.
    pub fn handle(&mut self, path: &Path, edit: &Edit) -> Result<bool, &'static str> {
        if is_of_counters(path) {
            return Ok(false);
        }
        let mut places = places_of(path);
        if matches!(edit, Edit::Replace) && is_above_entries(path) {
            return match places.any(|(kind, it)| self.keys_at(kind, &it).next().is_some()) {
                true => Err("an atomic notification for a whole table leaves out some entries"),
                false => Ok(false),
            };
        }
        let Edit::Set { value, is_atomic, .. } = edit else {
            return Ok(places.map(|(kind, located)| self.delete(kind, &located)).count() > 0);
        };
        let Some((kind, located)) = places.next() else { return Ok(false) };
        let (key, rest) =
            located.within(kind).ok_or("it sends whole subtrees, and not single leaves")?;
        let is_full = self.entries.len() >= MOST_ENTRIES;
        let entry = self.entries.entry(key.clone()).or_default();
        if is_full || entry.leaves.len() >= MOST_LEAVES {
            return Err("it has over 4 million entries, or one with over 4,096 leaves");
        }
        if entry.leaves.is_empty() {
            self.added.insert(key.clone());
            self.streamed.insert((kind, key.owner.clone()));
        }
        entry.leaves.insert(leaf_name(rest), value.as_deref().unwrap_or("?").into());
        entry.is_atomic = *is_atomic;
        self.touched.insert(key);
        Ok(true)
    }

    fn keys_at(&self, kind: Kind, located: &Located) -> impl Iterator<Item = &Key> {
        let [owner, id] = located.keys.clone();
        let [first_owner, first_id] = located.keys.clone().map(Option::unwrap_or_default);
        let fits = |wanted: &Option<Name>, own: &Name| wanted.as_ref().is_none_or(|it| it == own);
        let only_id = owner.as_ref().and(id.clone());
        let id_from = if owner.is_some() { first_id } else { Name::default() };
        let from = self.entries.range(Key { kind, owner: first_owner, id: id_from }..);
        (from.map(|(key, _)| key))
            .take_while(move |it| {
                it.kind == kind && fits(&owner, &it.owner) && fits(&only_id, &it.id)
            })
            .filter(move |it| fits(&id, &it.id))
    }

    fn delete(&mut self, kind: Kind, located: &Located) {
        let keys = Vec::from_iter(self.keys_at(kind, located).cloned());
        if located.rest.is_none() {
            let is_within = |own: &Name| located.keys[0].as_ref().is_none_or(|it| it == own);
            self.streamed.retain(|(own, owner)| *own != kind || !is_within(owner));
        }
        let rest = located.rest.unwrap_or_default();
        for key in keys {
            let Some(entry) = self.entries.get_mut(&key) else { continue };
            let before = entry.leaves.len();
            entry.leaves.retain(|leaf, _| !is_under(leaf, rest));
            // To delete a part of what came atomically deletes it all.
            if entry.leaves.is_empty() || entry.is_atomic && entry.leaves.len() < before {
                self.entries.remove(&key);
            }
            self.touched.insert(key);
        }
    }
}

impl<'a> Located<'a> {
    /// The one entry that the path lies in, and the rest of the path.
    fn within(self, kind: Kind) -> Option<(Key, &'a [PathElem])> {
        let [owner, id] = self.keys;
        Some((Key { kind, owner: owner?, id: id.unwrap_or_default() }, self.rest?))
    }
}

pub fn entry_at(path: &Path) -> Option<Key> {
    let (kind, located) = places_of(path).next()?;
    Some(located.within(kind)?.0)
}

/// How many of the path's steps lead to the entry that it lies in.
pub fn depth_of_entry(path: &Path) -> Option<usize> {
    let (kind, located) = places_of(path).next()?;
    Some(path.elems.len() - located.within(kind)?.1.len())
}

pub fn is_of_counters(path: &Path) -> bool {
    path.elems.iter().any(|it| it.name == "counters")
}

pub fn is_above_entries(path: &Path) -> bool {
    places_of(path).next().is_some_and(|(_, it)| it.rest.is_none())
}

fn places_of(path: &Path) -> impl Iterator<Item = (Kind, Located<'_>)> {
    PLACES.iter().filter_map(|&(kind, place)| Some((kind, locate(path, kind, place)?)))
}

fn locate<'a>(path: &'a Path, kind: Kind, place: &str) -> Option<Located<'a>> {
    let (mut keys, mut elems) = (Vec::new(), path.elems.iter());
    let mut is_above = false;
    for wanted in place.split('/') {
        let Some(elem) = elems.next() else {
            is_above = true;
            break;
        };
        match wanted.strip_suffix("[]") {
            Some(list) if list == elem.name => keys.push(elem.key()),
            None if wanted == elem.name => {}
            None if wanted == "*" && !HARMLESS_TABLES.contains(&&*elem.name) => {
                keys.push(Some(elem.name.clone()))
            }
            _ => return None,
        }
    }
    let [owner, mut id] = [0, 1].map(|at| keys.get(at).cloned().flatten());
    // An IPv6 prefix has many spellings.
    if kind == Kind::Route6
        && let Some(Ok(prefix)) = id.as_deref().map(str::parse::<Prefix>)
    {
        id = Some(prefix.to_string());
    }
    Some(Located {
        keys: [owner, id].map(|it| it.map(Name::from)),
        rest: (!is_above).then_some(elems.as_slice()),
    })
}

fn leaf_name(elems: &[PathElem]) -> Name {
    let step = |it: &PathElem| {
        it.key().map_or_else(|| it.name.clone(), |key| format!("{}[{key}]", it.name))
    };
    Vec::from_iter(elems.iter().map(step)).join("/").into()
}

fn is_under(leaf: &str, subtree: &[PathElem]) -> bool {
    let rest = leaf.strip_prefix(leaf_name(subtree).as_str());
    subtree.is_empty() || rest.is_some_and(|it| it.is_empty() || it.starts_with(['/', '[']))
}
