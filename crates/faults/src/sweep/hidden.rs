//! What is known of the addresses under each switch's unmodelled routes.
//!
//! Such a route seems to deliver all its addresses. Pages take it at its word, except for the unused part
//! of a *summary*: a prefix in which some switch has a claim. The tables can't tell which part that is,
//! so this remembers what the switch did with each address before. Where it knows nothing, or the
//! network may have begun to use the route since, the word holds.

use std::collections::BTreeMap;

use hopcheck_model::{KeyRange, Name, Network, Prefix, Scope};

use super::claims::{Claims, Handling};
use super::debts::Debts;
use super::moves::{Route, RouteMove, leads_on};
use super::owed::{Names, Part};
use super::ranges::{RangeMap, difference, outside, prefixes, union};

/// A shard remembers so many unused prefixes, the widest. Each route that is set may cut one up.
const MOST_UNUSED: usize = 4096;

type Stored = BTreeMap<Name, Vec<Part>>;

/// By switch. In the names, `claimed` is the former route, and `lost` the unmodelled one.
#[derive(Default)]
struct Record(BTreeMap<Name, RangeMap<Names>>);

#[derive(Default)]
pub(super) struct Hidden {
    claimed: Record,
    /// It overrules `claimed`.
    unused: Record,
    /// Holds all of `unused`, which saves most moves a visit to each switch.
    any_unused: RangeMap<()>,
}

impl Hidden {
    pub fn open(debts: &Debts, scope: &Scope) -> Self {
        let mut own = Self::default();
        for (switch, range, names) in ranges_of(&debts.hidden, scope) {
            own.note_claimed(switch, range, names);
        }
        for (switch, range, names) in ranges_of(&debts.unused, scope) {
            own.note_unused(switch, range, names);
        }
        own
    }

    /// What was claimed, and what is unused.
    pub fn close(self) -> (Stored, Stored) {
        (self.claimed.close(usize::MAX), self.unused.close(MOST_UNUSED))
    }

    pub fn note_claimed(&mut self, switch: &Name, range: KeyRange, names: Names) {
        self.unused.take(switch, range);
        self.claimed.0.entry(switch.clone()).or_default().insert(range, names);
    }

    pub fn note_unused(&mut self, switch: &Name, range: KeyRange, names: Names) {
        self.unused.0.entry(switch.clone()).or_default().insert(range, names);
        self.any_unused.insert(range, ());
    }

    /// Any switch that reroutes addresses may lead them to an unmodelled route, or cut that off. So
    /// they are no longer known to be unused, unless it only clears a longer prefix away.
    pub fn handle_move(&mut self, moved: &RouteMove) {
        let RouteMove { range, before, after, is_rerouted, .. } = *moved;
        let is_modelled = !is_unmodelled(before) && !is_unmodelled(after);
        if !is_modelled || !is_rerouted || self.any_unused.within(range).next().is_none() {
            return;
        }
        let is_cleared = !leads_on(after, before.map_or(0, |it| it.prefix.length()));
        self.any_unused.remove(range);
        for (switch, part, names) in self.unused.within(range) {
            self.unused.take(&switch, part);
            if is_cleared && names.claimed != names.lost {
                self.note_unused(&switch, part, names);
            }
        }
    }

    /// A switch has given up a route. Wider ones don't keep its addresses in use: a claim that fell to
    /// one was lost just then, so this later loss decides.
    pub fn handle_loss(&mut self, range: KeyRange, route: Prefix) {
        let mut fallen = self.claimed.within(range);
        fallen.retain(|(_, _, it)| it.claimed != it.lost);
        for (switch, part, names) in fallen.into_iter().chain(self.unused.within(range)) {
            if !route.covers(names.lost) {
                self.note_unused(&switch, part, Names { claimed: route, ..names });
            }
        }
    }

    /// The same moves, but where one ends an unmodelled route, it starts from what is known of that.
    pub fn reveal(&mut self, moves: &[RouteMove], network: &Network) -> Vec<RouteMove> {
        let mut all = Vec::with_capacity(moves.len());
        for moved in moves {
            let switch = network.switch_name(moved.switch);
            let [claimed, unused] =
                [&mut self.claimed, &mut self.unused].map(|it| it.take(switch, moved.range));
            let Some(before) = moved.before.filter(|_| is_unmodelled(moved.before)) else {
                all.push(*moved);
                continue;
            };
            let mut parts = RangeMap::default();
            parts.insert(moved.range, before);
            for (range, Names { claimed: prefix, .. }) in claimed {
                parts.insert(range, Route { prefix, handling: Handling::Claims, ..before });
            }
            for (range, _) in unused {
                parts.insert(range, Route { handling: Handling::Unused, ..before });
            }
            let revealed = |&(range, it)| RouteMove { range, before: Some(it), ..*moved };
            all.extend(parts.iter().map(revealed));
        }
        all
    }
}

impl Record {
    fn within(&self, range: KeyRange) -> Vec<(Name, KeyRange, Names)> {
        let all = self.0.iter().flat_map(|(switch, own)| {
            own.within(range).map(|(part, &names)| (switch.clone(), part, names))
        });
        all.collect()
    }

    fn take(&mut self, switch: &Name, range: KeyRange) -> Vec<(KeyRange, Names)> {
        let Some(own) = self.0.get_mut(switch) else { return Vec::new() };
        let taken = own.within(range).map(|(part, &names)| (part, names)).collect();
        own.remove(range);
        taken
    }

    fn close(self, most: usize) -> Stored {
        let mut all = Vec::new();
        for (switch, own) in &self.0 {
            for &(range, names) in own.iter() {
                all.extend(prefixes(range).map(|(vrf, dst)| (switch, Part { vrf, dst, names })));
            }
        }
        all.sort_by_key(|(_, part)| part.dst.length());
        let mut stored = Stored::new();
        for (switch, part) in all.into_iter().take(most) {
            stored.entry(switch.clone()).or_default().push(part);
        }
        stored
    }
}

fn ranges_of<'a>(
    stored: &'a Stored,
    scope: &'a Scope,
) -> impl Iterator<Item = (&'a Name, KeyRange, Names)> {
    let all = stored.iter().flat_map(|(switch, parts)| parts.iter().map(move |it| (switch, it)));
    all.flat_map(|(switch, it)| scope.within(it.range()).map(move |own| (switch, own, it.names)))
}

/// All that the unmodelled route over a part has.
pub(super) fn route_over(part: &Part) -> KeyRange {
    KeyRange::of(part.vrf, part.names.lost)
}

/// The unused parts of summaries, as far as nothing else may deliver them and they aren't `wanted`.
/// `claimed` must have a claim in each of those routes that has any.
pub(super) fn unwanted(
    unused: &Stored,
    (claims, claimed): (&Claims, &Scope),
    wanted: &Scope,
    network: &Network,
) -> Vec<Part> {
    if unused.is_empty() {
        return Vec::new();
    }
    let believed = claims.unmodelled.iter().map(|(&switch, all)| {
        let own = unused.get(network.switch_name(switch)).into_iter().flatten();
        difference(all, &own.map(Part::range).collect())
    });
    let believed = Vec::from_iter(believed);
    let used =
        union(believed.iter().chain([claimed, wanted, &claims.rewritten, &claims.diverting]));
    let parts = unused.values().flatten().filter(|it| claimed.touches(it.vrf, it.names.lost));
    let left = parts.flat_map(|part| {
        let all = outside(part.range(), &used).into_iter().flat_map(prefixes);
        all.map(|(vrf, dst)| Part { vrf, dst, ..*part })
    });
    left.collect()
}

pub(super) fn is_unmodelled(route: Option<Route>) -> bool {
    route.is_some_and(|it| matches!(it.handling, Handling::Unmodelled | Handling::Unused))
}
