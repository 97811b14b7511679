//! Makes a whole list of IPv6 routes from dumps that deletions have torn.
//!
//! The kernel walks its routes in a fixed order, and fills each datagram in one pass. After a change it
//! finds its place again by counting, so a deletion makes it pass over routes, but only between two
//! datagrams. Dumps that are cut at other places cover those seams: datagrams that share a route overlap,
//! and a chain of them from the start to the end lacks nothing.

use std::collections::{BTreeSet, HashMap};

use hopcheck_model::{Family, Prefix};

use crate::netlink::{self, Dump};
use crate::route::{KernelRoute, RouteIdentity};

/// How long the first datagram is in each further dump.
const FIRST_KIB: [usize; 5] = [16, 24, 8, 20, 12];

#[derive(Default)]
pub struct Ipv6Routes {
    /// Each as the first dump that had it gave it.
    pub routes: Vec<(Prefix, KernelRoute)>,
    /// The number of the first datagram that had each.
    places: HashMap<(Prefix, RouteIdentity), usize>,
    /// Those that share a route with each datagram.
    overlaps: Vec<BTreeSet<usize>>,
    starts: Vec<usize>,
    ends: Vec<usize>,
}

impl Ipv6Routes {
    /// With as many further dumps as it takes, if a few will do.
    pub fn completing(torn: &Dump) -> anyhow::Result<Self> {
        let mut all = Self::default();
        all.add(torn)?;
        for kib in FIRST_KIB {
            all.add(&Dump::of_routes_cut_at(Family::V6, kib << 10)?)?;
            if all.is_whole() {
                break;
            }
        }
        Ok(all)
    }

    fn add(&mut self, dump: &Dump) -> anyhow::Result<()> {
        let (start, mut end) = (self.overlaps.len(), None);
        for datagram in dump.by_datagram() {
            let number = self.overlaps.len();
            self.overlaps.push(BTreeSet::new());
            for message in datagram {
                let Some((dst, route)) = netlink::route(&message)? else { continue };
                let route = KernelRoute::new(&route);
                let first = *self.places.entry((dst, route.key())).or_insert(number);
                self.overlaps[first].insert(number);
                self.overlaps[number].insert(first);
                self.routes.extend((first >= start).then_some((dst, route)));
                end = Some(number);
            }
        }
        self.starts.push(start);
        self.ends.extend(end);
        Ok(())
    }

    pub fn is_whole(&self) -> bool {
        let (mut reached, mut next) = (BTreeSet::new(), self.starts.clone());
        while let Some(number) = next.pop() {
            if reached.insert(number) {
                next.extend(&self.overlaps[number]);
            }
        }
        self.ends.iter().all(|it| reached.contains(it))
    }
}
