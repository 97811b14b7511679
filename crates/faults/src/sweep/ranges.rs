//! Sets of destinations, and maps from them.

use std::collections::BTreeMap;

use hopcheck_model::{Header, Key, KeyRange, Match, Network, Prefix, Scope, Target, VrfId};

pub(super) fn host_of(header: &Header) -> KeyRange {
    KeyRange::of(header.vrf, Prefix::host(header.family, header.dst))
}

/// The same addresses in another VRF.
pub(super) fn in_vrf(mut range: KeyRange, vrf: VrfId) -> KeyRange {
    (range.first.vrf, range.last.vrf) = (vrf, vrf);
    range
}

/// The fewest prefixes that hold the destinations of a match.
pub(super) fn destinations(matching: &Match, network: &Network) -> Scope {
    let in_each_vrf =
        |it: Target| it.vrfs(network.vrf_slots()).map(move |vrf| KeyRange::of(vrf, it.dst));
    Target::around(matching).flat_map(in_each_vrf).collect()
}

pub(crate) fn union<'a>(scopes: impl IntoIterator<Item = &'a Scope>) -> Scope {
    scopes.into_iter().flat_map(Scope::ranges).copied().collect()
}

pub(crate) fn intersection(a: &Scope, b: &Scope) -> Scope {
    let (few, many) = if a.ranges().len() < b.ranges().len() { (a, b) } else { (b, a) };
    few.ranges().iter().flat_map(|&range| many.within(range)).collect()
}

pub(crate) fn difference(whole: &Scope, holes: &Scope) -> Scope {
    whole.ranges().iter().flat_map(|&range| outside(range, holes)).collect()
}

/// The parts of a range that aren't in the holes.
pub(super) fn outside(range: KeyRange, holes: &Scope) -> Vec<KeyRange> {
    let (mut parts, mut next) = (Vec::new(), Some(range.first));
    for hole in holes.within(range) {
        parts.extend(between(next, hole.first.previous()));
        next = hole.last.next();
    }
    parts.extend(between(next, Some(range.last)));
    parts
}

fn between(first: Option<Key>, last: Option<Key>) -> Option<KeyRange> {
    Some(KeyRange { first: first?, last: last? }).filter(|it| it.first <= it.last)
}

/// The fewest prefixes that make up a range. It mustn't reach past the network's VRFs.
pub(super) fn prefixes(range: KeyRange) -> impl Iterator<Item = (VrfId, Prefix)> {
    let mut next = Some(range.first);
    std::iter::from_fn(move || {
        let Key { vrf, family, dst } = next.filter(|it| *it <= range.last)?;
        let widest_first = (0..=family.width()).map(|length| Prefix::new(family, dst, length));
        let prefix = widest_first
            .skip((128 - dst.trailing_zeros()) as usize)
            .find(|&it| range.covers(&KeyRange::of(vrf, it)))?;
        next = KeyRange::of(vrf, prefix).last.next();
        Some((vrf, prefix))
    })
}

/// Writes a scope as prefixes, which take a fraction of the room.
pub(super) mod as_prefixes {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(scope: &Scope, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(scope.ranges().iter().copied().flat_map(prefixes))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Scope, D::Error> {
        let prefixes = Vec::<(VrfId, Prefix)>::deserialize(deserializer)?;
        Ok(prefixes.into_iter().map(|(vrf, prefix)| KeyRange::of(vrf, prefix)).collect())
    }
}

/// A value for each of some disjoint ranges.
#[derive(Clone)]
pub(super) struct RangeMap<V>(BTreeMap<Key, (KeyRange, V)>);

impl<V> Default for RangeMap<V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<V: Clone> RangeMap<V> {
    pub fn iter(&self) -> impl Iterator<Item = &(KeyRange, V)> {
        self.0.values()
    }

    /// Each is cut down to the range.
    pub fn within(&self, range: KeyRange) -> impl Iterator<Item = (KeyRange, &V)> {
        let before = self.0.range(..range.first).next_back();
        let candidates = before.into_iter().chain(self.0.range(range.first..=range.last));
        candidates.filter_map(move |(_, (own, value))| Some((own.intersection(&range)?, value)))
    }

    pub fn remove(&mut self, range: KeyRange) {
        for part in Vec::from_iter(self.within(range).map(|(part, _)| part)) {
            let (&first, _) = self.0.range(..=part.first).next_back().expect("it holds the part");
            let (whole, value) = self.0.remove(&first).expect("it was just found");
            for rest in outside(whole, &part.into()) {
                self.0.insert(rest.first, (rest, value.clone()));
            }
        }
    }

    pub fn insert(&mut self, range: KeyRange, value: V) {
        self.remove(range);
        self.0.insert(range.first, (range, value));
    }
}

/// Turns one switch's routes into disjoint ranges, each with the value of its longest route.
pub(super) struct LongestMatch<V> {
    /// The routes around `next`, outermost first.
    open: Vec<(KeyRange, V)>,
    /// The first key that hasn't been given out.
    next: Option<Key>,
}

impl<V> Default for LongestMatch<V> {
    fn default() -> Self {
        Self { open: Vec::new(), next: None }
    }
}

impl<V> LongestMatch<V> {
    /// Routes must come in key order.
    pub fn push(&mut self, route: KeyRange, value: V, mut take: impl FnMut(KeyRange, &V)) {
        self.close_while(|open| open.last < route.first, &mut take);
        if let Some((_, around)) = self.open.last()
            && let Some(part) = between(self.next, route.first.previous())
        {
            take(part, around);
        }
        self.next = Some(route.first);
        self.open.push((route, value));
    }

    pub fn finish(mut self, mut take: impl FnMut(KeyRange, &V)) {
        self.close_while(|_| true, &mut take);
    }

    fn close_while(
        &mut self,
        is_over: impl Fn(&KeyRange) -> bool,
        take: &mut impl FnMut(KeyRange, &V),
    ) {
        while let Some((route, value)) = self.open.pop_if(|(route, _)| is_over(route)) {
            between(self.next, Some(route.last)).into_iter().for_each(|part| take(part, &value));
            self.next = route.last.next();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn range(prefix: &str) -> KeyRange {
        KeyRange::of(VrfId(0), prefix.parse().unwrap())
    }

    fn text(scope: &Scope) -> Vec<String> {
        scope.ranges().iter().copied().flat_map(prefixes).map(|it| it.1.to_string()).collect()
    }

    #[test]
    fn a_scope_is_written_as_the_fewest_prefixes_across_families() {
        let both = Scope::from_iter([range("128.0.0.0/1"), range("::/0")]);
        assert_eq!(both.ranges().len(), 1);
        assert_eq!(text(&both), ["128.0.0.0/1", "::/0"]);
        let holed = difference(&range("10.0.0.0/29").into(), &range("10.0.0.2").into());
        assert_eq!(text(&holed), ["10.0.0.0/31", "10.0.0.3/32", "10.0.0.4/30"]);
    }

    #[test]
    fn each_address_gets_the_value_of_its_longest_route() {
        let (mut longest, mut parts) = (LongestMatch::default(), Vec::new());
        let mut take = |part: KeyRange, route: &&str| {
            parts.push(format!("{} by {route}", text(&part.into()).join(" ")))
        };
        for route in ["10.0.0.0/29", "10.0.0.0/31", "10.0.0.4/30", "10.0.0.7/32", "10.0.1.0/24"] {
            longest.push(range(route), route, &mut take);
        }
        longest.finish(take);
        let expected = [
            "10.0.0.0/31 by 10.0.0.0/31",
            "10.0.0.2/31 by 10.0.0.0/29",
            "10.0.0.4/31 10.0.0.6/32 by 10.0.0.4/30",
            "10.0.0.7/32 by 10.0.0.7/32",
            "10.0.1.0/24 by 10.0.1.0/24",
        ];
        assert_eq!(parts, expected);
    }
}
