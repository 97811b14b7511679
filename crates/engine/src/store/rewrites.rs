//! An index of the rules that rewrite packets, and of where they send them.
//!
//! While a step is open, it holds the rules of both sides. It leaves out routes that only
//! decapsulate: to the packet as it starts, they are `deliver`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_model::{
    Action, Family, Fields, Filter, Header, Interval, Match, Prefix, Rewrite, SwitchId, Target,
};

use super::Dest;

/// How a rule's packets come to be looked up under a target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tie {
    /// Under an outer header, with the switch's routes acting first.
    Tunnel,
    /// With the `dst` that they had.
    SameAddress,
    Other,
}

/// How many rules tie each prefix to one target.
pub(crate) type Sources = BTreeMap<(Tie, Target), u32>;

#[derive(Default)]
pub(crate) struct Rewrites {
    /// How many rules there are for each prefix.
    prefixes: ByPrefix<u32>,
    ties: ByPrefix<Sources>,
    /// How many rules move packets to each target. A tie may also leave them where they are.
    targets: BTreeMap<Target, u32>,
    pub filters: Vec<(SwitchId, Arc<Filter>)>,
    /// The filters that the open step removed.
    leaving: Vec<(SwitchId, Arc<Filter>)>,
    /// How many rules rewrite and then forward by a group.
    grouped: u32,
    /// How many put on a header and then forward.
    encap_and_forward: u32,
    /// For each family, holds all outer headers so far. It names no VRF or `dst`.
    outer: [Option<Match>; 2],
}

impl From<Dest> for Target {
    fn from(dest: Dest) -> Target {
        Target { vrf: Some(dest.vrf), dst: dest.prefix }
    }
}

impl Rewrites {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.prefixes.map.is_empty()
    }

    pub fn forwards_by_group(&self) -> bool {
        self.grouped > 0
    }

    /// Whether every tunnel begins with a route lookup. If not, its first link is a step of the
    /// inner packet too.
    pub fn tunnels_begin_inside(&self) -> bool {
        self.encap_and_forward == 0
    }

    /// Holds every outer header of the family, in its fields other than the VRF and `dst`.
    pub fn outer_fields(&self, family: Family) -> Option<Match> {
        self.outer[family as usize]
    }

    /// The prefixes of rewrites that hold the destinations or lie inside them.
    pub fn prefixes_meeting(&self, dest: Dest) -> impl Iterator<Item = Prefix> {
        self.prefixes.meeting(dest).map(|(prefix, _)| prefix)
    }

    /// Whether a rewrite may act on one of the destinations.
    pub fn meets(&self, dest: Dest) -> bool {
        !self.is_empty() && self.prefixes_meeting(dest).next().is_some()
    }

    pub fn has_prefix(&self, dest: Dest) -> bool {
        self.prefixes.map.contains_key(&dest.into())
    }

    /// The targets that hold the destinations or lie inside them.
    pub fn ties_meeting(&self, dest: Dest) -> impl Iterator<Item = (Prefix, &Sources)> {
        self.ties.meeting(dest)
    }

    pub fn targets(&self) -> impl Iterator<Item = Target> {
        self.targets.keys().copied()
    }

    pub fn target_count(&self) -> usize {
        self.targets.len()
    }

    /// Counts a route in (1) or out (-1).
    pub fn count_route(&mut self, dest: Dest, action: &Action, by: i32) {
        if let Some(rewrite) = action.rewrite().filter(|it| !it.only_decaps()) {
            self.count(dest.into(), rewrite, by);
        }
    }

    pub fn add_filter(&mut self, switch: SwitchId, filter: &Arc<Filter>) {
        if let Some(rewrite) = filter.action.rewrite() {
            Target::around(&filter.matching).for_each(|source| self.count(source, rewrite, 1));
            self.filters.push((switch, filter.clone()));
        }
    }

    /// It stays until [`Self::close`].
    pub fn remove_filter(&mut self, switch: SwitchId, filter: &Arc<Filter>) {
        self.leaving.extend(filter.action.rewrite().map(|_| (switch, filter.clone())));
    }

    pub fn close(&mut self) {
        while let Some(left) = self.leaving.pop() {
            let rewrite = left.1.action.rewrite().expect("only rewrites are listed");
            Target::around(&left.1.matching).for_each(|source| self.count(source, rewrite, -1));
            let place = self.filters.iter().position(|it| *it == left).expect("it was added");
            self.filters.swap_remove(place);
        }
    }

    fn count(&mut self, source: Target, rewrite: &Rewrite, by: i32) {
        if add(self.prefixes.entry(source), by) == 0 {
            self.prefixes.map.remove(&source);
        }
        if matches!(rewrite.then, Some(Action::Group(_))) {
            add(&mut self.grouped, by);
        }
        if rewrite.then.is_some() && !rewrite.encap.is_empty() {
            add(&mut self.encap_and_forward, by);
        }
        for outer in rewrite.encap.iter().filter(|_| by > 0) {
            let (known, own) = (&mut self.outer[outer.family as usize], fields_of(outer));
            *known = Some(known.map_or(own, |known| crate::judge::hull(&known, &own)));
        }
        for target in rewrite.moves_to(source).chain(rewrite.tunnel_ends()) {
            if add(self.targets.entry(target).or_default(), by) == 0 {
                self.targets.remove(&target);
            }
        }
        for (target, tie) in ties(source, rewrite) {
            let sources = self.ties.entry(target);
            if add(sources.entry((tie, source)).or_default(), by) == 0 {
                sources.remove(&(tie, source));
            }
            if sources.is_empty() {
                self.ties.map.remove(&target);
            }
        }
    }
}

fn add(count: &mut u32, by: i32) -> u32 {
    *count = count.checked_add_signed(by).expect("a rule is counted out once, after it came in");
    *count
}

fn fields_of(header: &Header) -> Match {
    Match {
        src: Some(Prefix::host(header.family, header.src).into()),
        proto: Interval::only(header.proto.into()),
        sport: Interval::only(header.sport),
        dport: Interval::only(header.dport),
        dscp: Interval::only(header.dscp.into()),
        ..Match::ANY
    }
}

/// Every destination under which a packet may be looked up with other headers than it started with.
fn ties(source: Target, rewrite: &Rewrite) -> Vec<(Target, Tie)> {
    let tunnel = if rewrite.then.is_none() { Tie::Tunnel } else { Tie::Other };
    let mut ties: Vec<_> = rewrite.tunnel_ends().map(|end| (end, tunnel)).collect();
    let moved =
        if rewrite.decap || rewrite.set.dst.is_some() { Tie::Other } else { Tie::SameAddress };
    ties.extend(rewrite.moves_to(source).map(|target| (target, moved)));
    if rewrite.set.vrf.is_none() && rewrite.set != Fields::default() {
        // The packet may keep its destination, and differ in another field.
        match rewrite.decap {
            true => ties.extend(Target::around(&Match::ANY).map(|target| (target, Tie::Other))),
            false => ties.push((source, Tie::SameAddress)),
        }
    } else if rewrite.decap && rewrite.then.is_some() {
        // The inner packet leaves past the `out` filters, whatever its destination.
        ties.extend(Target::around(&Match::ANY).map(|target| (target, Tie::Other)));
    }
    ties
}

struct ByPrefix<T> {
    map: BTreeMap<Target, T>,
    /// Includes the length of every key.
    lengths: BTreeSet<u8>,
}

impl<T> Default for ByPrefix<T> {
    fn default() -> Self {
        Self { map: BTreeMap::new(), lengths: BTreeSet::new() }
    }
}

impl<T: Default> ByPrefix<T> {
    fn entry(&mut self, key: Target) -> &mut T {
        self.lengths.insert(key.dst.length());
        self.map.entry(key).or_default()
    }

    fn meeting(&self, Dest { vrf, prefix }: Dest) -> impl Iterator<Item = (Prefix, &T)> {
        let has_any_vrf = self.map.first_key_value().is_some_and(|(key, _)| key.vrf.is_none());
        let vrfs = has_any_vrf.then_some(None).into_iter().chain([Some(vrf)]);
        let found = vrfs.flat_map(move |vrf| {
            let around = self.lengths.range(..prefix.length()).filter_map(move |&length| {
                let dst = Prefix::new(prefix.family(), prefix.bits(), length);
                self.map.get_key_value(&Target { vrf, dst })
            });
            let later = self.map.range(Target { vrf, dst: prefix }..);
            around.chain(later.take_while(move |(it, _)| it.vrf == vrf && prefix.covers(it.dst)))
        });
        found.map(|(key, value)| (key.dst, value))
    }
}
