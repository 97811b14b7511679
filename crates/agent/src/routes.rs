//! The routes of all tables, and what each message does to them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use hopcheck_model::{Family, Prefix};

use crate::events::{How, RouteEvent};
use crate::route::{KernelHop, KernelRoute, NextHopUse};

#[derive(Default)]
pub struct KernelRoutes {
    /// Rivals are in the kernel's order.
    by_prefix: BTreeMap<Prefix, Vec<KernelRoute>>,
    uses: HashMap<NextHopUse, usize>,
}

pub fn uses_of(routes: &[KernelRoute]) -> impl Iterator<Item = NextHopUse> {
    let by_id = routes.iter().filter_map(|route| Some((route.next_hop_id?, &route.hops)));
    by_id.flat_map(|(id, hops)| {
        let known = hops.iter().filter(|it| it.interface != 0);
        known.map(|it| NextHopUse::Target(it.target())).chain([NextHopUse::Id(id)])
    })
}

impl KernelRoutes {
    pub fn get(&self, dst: Prefix) -> &[KernelRoute] {
        self.by_prefix.get(&dst).map_or(&[], Vec::as_slice)
    }

    pub fn prefixes(&self) -> impl ExactSizeIterator<Item = &Prefix> {
        self.by_prefix.keys()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Prefix, &KernelRoute)> {
        self.by_prefix.iter().flat_map(|(&dst, all)| all.iter().map(move |it| (dst, it)))
    }

    /// Counts the uses of a next-hop object by the routes outside these prefixes, which must be distinct.
    pub fn count_uses(
        &self,
        outside: impl Iterator<Item = Prefix>,
    ) -> impl Fn(&NextHopUse) -> usize {
        let mut inside: HashMap<NextHopUse, usize> = HashMap::new();
        outside
            .flat_map(|dst| uses_of(self.get(dst)))
            .for_each(|it| *inside.entry(it).or_default() += 1);
        move |it| self.uses.get(it).unwrap_or(&0) - inside.get(it).unwrap_or(&0)
    }

    pub fn edit<T>(&mut self, dst: Prefix, edit: impl FnOnce(&mut Vec<KernelRoute>) -> T) -> T {
        let routes = self.by_prefix.entry(dst).or_insert_with(|| Vec::with_capacity(1));
        for it in uses_of(routes) {
            let count = self.uses.get_mut(&it).expect("it was counted");
            *count -= 1;
            if *count == 0 {
                self.uses.remove(&it);
            }
        }
        let result = edit(routes);
        routes.sort_by_key(|it| (it.table, Reverse(it.tos), it.metric));
        uses_of(routes).for_each(|it| *self.uses.entry(it).or_default() += 1);
        if routes.is_empty() {
            self.by_prefix.remove(&dst);
        }
        result
    }

    /// Returns the prefix's old routes.
    pub fn replace(&mut self, dst: Prefix, routes: Vec<KernelRoute>) -> Vec<KernelRoute> {
        self.edit(dst, |known| std::mem::replace(known, routes))
    }

    /// Zebra has one route for a prefix and a source in each table.
    pub fn apply_zebras(&mut self, RouteEvent { dst, route, how }: RouteEvent) {
        self.edit(dst, |known| {
            known.retain(|it| (it.table, it.from) != (route.table, route.from));
            known.extend((how != How::Deleted).then_some(route));
        });
    }

    /// False if only a reading can tell the outcome. With `may_be_in`, the routes are those of a dump
    /// that may have been taken after the event.
    pub fn apply_kernels(&mut self, event: RouteEvent, may_be_in: bool) -> bool {
        self.edit(event.dst, |known| {
            let key = event.route.key();
            let mut rivals = Vec::from_iter(known.extract_if(.., |it| it.key() == key));
            let is_clear = apply_to_rivals(&mut rivals, event, may_be_in);
            known.append(&mut rivals);
            is_clear
        })
    }
}

fn apply_to_rivals(rivals: &mut Vec<KernelRoute>, event: RouteEvent, may_be_in: bool) -> bool {
    let RouteEvent { dst, route, how } = event;
    let is_named = |hop: &KernelHop| route.hops.iter().any(|it| it.target() == hop.target());
    let is_same = |it: &KernelRoute| {
        (it.kind, it.next_hop_id, it.hops.len())
            == (route.kind, route.next_hop_id, route.hops.len())
            && it.hops.iter().all(is_named)
    };
    // IPv6 adds and deletes the next hops of a multipath route one by one. A message that adds one
    // names the others too.
    let is_sibling = |it: &KernelRoute| {
        let has_gateways = |it: &KernelRoute| {
            it.next_hop_id.is_none() && it.hops.iter().all(|hop| hop.gateway.is_some())
        };
        has_gateways(it) && has_gateways(&route) && it.hops.iter().any(is_named)
    };
    let is_v6 = dst.family() == Family::V6;
    let (same, last_same) = (rivals.iter().position(is_same), rivals.iter().rposition(is_same));
    let sibling = rivals.iter().position(is_sibling).filter(|_| is_v6);
    match (how, same, sibling) {
        (How::First, ..) => *rivals = vec![route],
        (How::Replaced, ..) if rivals.len() <= 1 => *rivals = vec![route],
        (How::Replaced, ..) => return false,
        // IPv4 lets twins differ in what isn't kept here, such as their MTU.
        (_, Some(first), _)
            if !is_v6 && (Some(first) != last_same || how != How::Deleted) && may_be_in =>
        {
            return false;
        }
        (How::Deleted, Some(first), _) => {
            let twins = &rivals[first..=last_same.unwrap_or(first)];
            let is_its =
                |it: &KernelRoute| (it.protocol, it.source) == (route.protocol, route.source);
            let is_clear = twins.iter().all(is_same);
            rivals.remove(first + twins.iter().position(is_its).unwrap_or_default());
            return is_clear;
        }
        (How::Deleted, _, Some(index)) => {
            rivals[index].hops.retain(|hop| !is_named(hop));
            rivals.retain(|it| !it.hops.is_empty());
        }
        // IPv6 collects routes that have expired, and are gone from here.
        (How::Deleted, ..) => return rivals.is_empty() || may_be_in || is_v6,
        (How::Before, ..) if !is_v6 => rivals.insert(0, route),
        (How::After, ..) if !is_v6 => rivals.push(route),
        (_, Some(index), _) => {
            rivals[index] = route;
            return same == last_same;
        }
        (.., Some(index)) => {
            rivals[index].hops.retain(|hop| !is_named(hop));
            rivals[index].hops.extend(route.hops);
        }
        _ if is_v6 || rivals.is_empty() => rivals.push(route),
        _ => return false,
    }
    true
}
