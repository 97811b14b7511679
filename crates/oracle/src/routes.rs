//! One switch's routes, in pages that its copies share.
//!
//! A copy is taken for every verdict that is decided beside others, so a change must not copy a
//! whole table.

use hopcheck_model::{Action, KeyRange, Prefix, VrfId};
use std::sync::Arc;

const ROUTES_PER_PAGE: usize = 128;

type RouteKey = (VrfId, Prefix);
type Page = Vec<(RouteKey, Arc<Action>)>;

#[derive(Clone, Default)]
pub(crate) struct Routes {
    /// In order of key, each with its first. None is empty.
    pages: Vec<(RouteKey, Arc<Page>)>,
}

impl Routes {
    /// The page where a key belongs, and its place there.
    fn find(&self, key: RouteKey) -> (usize, Result<usize, usize>) {
        let number = self.pages.partition_point(|page| page.0 <= key).saturating_sub(1);
        let search = |page: &(_, Arc<Page>)| page.1.binary_search_by_key(&key, |route| route.0);
        (number, self.pages.get(number).map_or(Err(0), search))
    }

    pub fn set(&mut self, vrf: VrfId, dst: Prefix, action: Arc<Action>) {
        let (number, place) = self.find((vrf, dst));
        if self.pages.is_empty() {
            self.pages.push(((vrf, dst), Arc::default()));
        }
        let (first, page) = &mut self.pages[number];
        let page = Arc::make_mut(page);
        match place {
            Ok(place) => page[place].1 = action,
            Err(place) => page.insert(place, ((vrf, dst), action)),
        }
        *first = page[0].0;
        if page.len() == ROUTES_PER_PAGE {
            let upper = page.split_off(ROUTES_PER_PAGE / 2);
            page.shrink_to_fit();
            self.pages.insert(number + 1, (upper[0].0, Arc::new(upper)));
        }
    }

    pub fn delete(&mut self, vrf: VrfId, dst: Prefix) {
        let (number, Ok(place)) = self.find((vrf, dst)) else { return };
        let (first, page) = &mut self.pages[number];
        Arc::make_mut(page).remove(place);
        match page.first() {
            Some(route) => *first = route.0,
            None => drop(self.pages.remove(number)),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (VrfId, Prefix, &Action)> {
        let routes = self.pages.iter().flat_map(|page| page.1.iter());
        routes.map(|&((vrf, dst), ref action)| (vrf, dst, &**action))
    }

    /// The longest route that holds all of a prefix.
    pub fn longest(&self, vrf: VrfId, mut dst: Prefix) -> Option<(Prefix, &Action)> {
        loop {
            // A route that holds the prefix sorts before it, and holds all that sort in between.
            let (number, place) = self.find((vrf, dst));
            let place = place.map_or_else(|after| after.checked_sub(1), Some)?;
            let ((own_vrf, own), action) = &self.pages[number].1[place];
            if (*own_vrf, own.family()) != (vrf, dst.family()) {
                return None;
            }
            if own.covers(dst) {
                return Some((*own, action));
            }
            let shared = (own.bits() ^ dst.bits()).leading_zeros() as u8;
            dst = Prefix::new(dst.family(), dst.bits(), shared);
        }
    }

    /// The routes that overlap a range of one VRF and family, but for those around one that holds
    /// all of it. Each comes before those inside it.
    pub fn overlapping(&self, range: KeyRange) -> impl Iterator<Item = (Prefix, &Action)> {
        let KeyRange { first, last } = range;
        let host = |dst| (first.vrf, Prefix::host(first.family, dst));
        let (end, (number, Ok(place) | Err(place))) = (host(last.dst), self.find(host(first.dst)));
        let later = self.pages[number..].iter().flat_map(|page| page.1.iter()).skip(place);
        let later = later.take_while(move |route| route.0 <= end);
        let later = later.map(|((_, prefix), action)| (*prefix, &**action));
        let innermost = self.longest(first.vrf, host(first.dst).1);
        let over = std::iter::successors(innermost, |(dst, _)| {
            let wider = || Prefix::new(first.family, dst.bits(), dst.length() - 1);
            (dst.last() < last.dst).then(|| self.longest(first.vrf, wider()))?
        });
        over.collect::<Vec<_>>()
            .into_iter()
            .rev()
            .chain(later.filter(move |(prefix, _)| prefix.bits() > first.dst))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hopcheck_model::Family;
    use std::collections::BTreeMap;

    #[test]
    fn many_pages_agree_with_one_map_and_a_copy_stays_as_it_was() {
        let (mut routes, mut map, vrf) = (Routes::default(), BTreeMap::new(), VrfId(0));
        let prefix = |n: u128| Prefix::new(Family::V4, (n * 7919 % 1024) << 96, 32 - (n % 7) as u8);
        let mut copies = Vec::new();
        for n in 0..9000 {
            if n < 3000 || n % 50 == 0 {
                let action = Action::Group(n.to_string().into());
                routes.set(vrf, prefix(n), Arc::new(action.clone()));
                map.insert(prefix(n), action);
            } else {
                routes.delete(vrf, prefix(n));
                map.remove(&prefix(n));
            }
            copies.extend((n % 100 == 0).then(|| (routes.clone(), map.clone())));
        }
        assert!(copies.iter().any(|(routes, _)| routes.pages.len() > 8));
        for (n, (routes, map)) in (0..).zip(copies) {
            let (all, dst) = (|| map.iter().map(|(dst, action)| (*dst, action)), prefix(n));
            assert!(routes.iter().map(|it| (it.1, it.2)).eq(all()));
            let overlapping = routes.overlapping(KeyRange::of(vrf, dst));
            let longest = all().rfind(|it| it.0.covers(dst));
            let inside = all().filter(|it| it.0 != dst && dst.covers(it.0));
            assert_eq!(routes.longest(vrf, dst), longest);
            assert!(overlapping.eq(longest.into_iter().chain(inside)));
        }
    }
}
