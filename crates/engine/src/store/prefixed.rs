//! Values by prefix, in one VRF or in all.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Prefix, Target};
use hopcheck_tables::Shared;
use imbl::OrdMap;

use super::Dest;

#[derive(Clone)]
pub(crate) struct ByPrefix<T> {
    map: OrdMap<Target, Shared<T>>,
    /// Includes the length of every key.
    lengths: BTreeSet<u8>,
}

impl<T> Default for ByPrefix<T> {
    fn default() -> Self {
        Self { map: OrdMap::new(), lengths: BTreeSet::new() }
    }
}

impl<T: Clone + Default + PartialEq> ByPrefix<T> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.map.is_empty()
    }

    pub fn keys(&self) -> impl Iterator<Item = Target> {
        self.map.keys().copied()
    }

    pub fn get(&self, key: Target) -> Option<&T> {
        self.map.get(&key).map(|it| &**it)
    }

    /// A key goes once its value is the default again.
    pub fn edit(&mut self, key: Target, edit: impl FnOnce(&mut T)) {
        self.lengths.insert(key.dst.length());
        let value = &mut **self.map.entry(key).or_default();
        edit(value);
        if *value == T::default() {
            self.map.remove(&key);
        }
    }

    /// Those that hold the destinations or lie inside them.
    pub fn meeting(&self, Dest { vrf, prefix }: Dest) -> impl Iterator<Item = (Prefix, &T)> {
        let has_any_vrf = self.map.get_min().is_some_and(|(key, _)| key.vrf.is_none());
        let vrfs = has_any_vrf.then_some(None).into_iter().chain([Some(vrf)]);
        let found = vrfs.flat_map(move |vrf| {
            let around = self.lengths.range(..prefix.length()).filter_map(move |&length| {
                let dst = Prefix::new(prefix.family(), prefix.bits(), length);
                self.map.get_key_value(&Target { vrf, dst })
            });
            let later = self.map.range(Target { vrf, dst: prefix }..);
            around.chain(later.take_while(move |(it, _)| it.vrf == vrf && prefix.covers(it.dst)))
        });
        found.map(|(key, value)| (key.dst, &**value))
    }
}

/// Counts a key in (1) or out (-1). It goes at zero.
pub(super) fn count<K: Ord + Copy>(counts: &mut BTreeMap<K, u32>, key: K, by: i32) {
    if add(counts.entry(key).or_default(), by) == 0 {
        counts.remove(&key);
    }
}

pub(super) fn add(count: &mut u32, by: i32) -> u32 {
    *count = count.checked_add_signed(by).expect("a rule is counted out once, after it came in");
    *count
}
