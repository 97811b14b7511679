//! Each tier's ACL template, and how a switch renders it.
//!
//! No entry but the last few matches a packet to a high port from 10.127.255.0/24, which no rack has, and
//! those let it through. It is the witness of every fault.

use super::{INFRASTRUCTURE, Region, SERVERS, Tier, TierRow};
use crate::control::{inside, v4};
use crate::fabric::{Rng, rng_for};
use crate::rule::{TCP, UDP, filter};
use hopcheck_model::{Action, Family, Filter, Interval, Masked, Match};
use rand::Rng as _;
use rand::seq::IndexedRandom;

pub const HIGH_PORTS: Interval = Interval::new(32_768, u16::MAX);
/// Entries have even priorities up to this, and terms odd ones.
pub const TOP_PRIORITY: i64 = 10_000;
const WELL_KNOWN: [u16; 16] =
    [22, 23, 25, 53, 80, 123, 135, 161, 179, 443, 445, 1433, 3306, 3389, 5432, 8080];
const BOGONS: [(usize, u8); 4] =
    [(0, 8), (127 << 24, 8), (169 << 24 | 254 << 16, 16), (224 << 24, 3)];

impl Region {
    /// Some service's packets to `dst`, from anywhere or from some site. They go to low ports.
    pub fn service(&self, dst: Option<Masked>, rng: &mut Rng) -> Match {
        let first = match rng.random() {
            true => *WELL_KNOWN.choose(rng).expect("there are some"),
            false => rng.random_range(1024..30_000),
        };
        let more = if rng.random_bool(0.3) { rng.random_range(1..2000) } else { 0 };
        let sites =
            [None, None, Some(Tier::Rack), Some(Tier::Leaf), Some(Tier::Leaf), Some(Tier::Spine)];
        let src = sites[rng.random_range(0..sites.len())]
            .map(|it| self.some_rack(rng).prefix(SERVERS, it).into());
        let proto = if rng.random_bool(0.75) { TCP } else { UDP };
        Match { dst, src, proto, dport: Interval::new(first, first + more), ..Match::ANY }
    }

    fn entry(&self, TierRow { tier, site, .. }: &TierRow, rng: &mut Rng) -> Match {
        let (space, longer) =
            (if rng.random_bool(0.85) { SERVERS } else { INFRASTRUCTURE }, rng.random_range(0..=8));
        let own = site.prefix(space, *tier);
        let dst = match rng.random_range(0..10) {
            0 => None,
            // The same host of every rack.
            1 => {
                Some(Masked::new(Family::V4, inside(own, 32, rng).bits(), own.mask() | 0xff << 96))
            }
            2..6 if *tier > Tier::Leaf => {
                Some(self.some_rack(rng).prefix(space, Tier::Rack).into())
            }
            _ => Some(inside(own, own.length() + longer, rng).into()),
        };
        if rng.random_bool(0.1) {
            let src = Some(self.some_rack(rng).prefix(SERVERS, Tier::Rack).into());
            return Match { dst, src, ..Match::ANY };
        }
        self.service(dst, rng)
    }

    /// Some platforms cut a range of ports in two. `is_recompiled` swaps the switch's way for the other.
    pub fn template(&self, switch: usize, is_recompiled: bool) -> Vec<Filter> {
        let (row, cuts_ranges) =
            (self.row_of(switch), (self.nodes[switch].plane % 2 == 1) != is_recompiled);
        let (count, rest) = match row.tier {
            Tier::Rack => (200, Action::Deny),
            Tier::Leaf => (1000, Action::Deny),
            Tier::Spine | Tier::Regional => (1500, Action::Permit),
            Tier::Border => (3000, Action::Deny),
        };
        // Each site draws the same numbers, so only its own prefix sets its ACL apart.
        let (rng, count) =
            (&mut rng_for(&[self.seed, u64::MAX - 1, row.tier as u64]), self.size.root(count, 6));
        let bogons = BOGONS.map(|(address, length)| {
            (Match { src: Some(v4(address, length).into()), ..Match::ANY }, Action::Deny)
        });
        let exception = if rest == Action::Deny { Action::Permit } else { Action::Deny };
        let body = (0..count).map(|_| {
            (
                self.entry(row, rng),
                if rng.random_bool(0.75) { exception.clone() } else { rest.clone() },
            )
        });
        let step = TOP_PRIORITY / (count + BOGONS.len()) as i64 / 2 * 2;
        let mut filters = vec![filter("rest", 0, Match::ANY, rest.clone())];
        for (id, proto) in [("high-tcp", TCP), ("high-udp", UDP)] {
            filters.push(filter(
                id,
                2,
                Match { proto, dport: HIGH_PORTS, ..Match::ANY },
                Action::Permit,
            ));
        }
        for (line, (matching, action)) in (0..).zip(bogons.into_iter().chain(body)) {
            let Interval { first, last } = matching.dport;
            let mut add = |id: String, dport| {
                filters.push(filter(
                    id,
                    TOP_PRIORITY - line * step,
                    Match { dport, ..matching },
                    action.clone(),
                ));
            };
            if cuts_ranges && first < last && matching.dport != Interval::ANY_PORT {
                add(format!("line{line}a"), Interval::new(first, first.midpoint(last)));
                add(format!("line{line}b"), Interval::new(first.midpoint(last) + 1, last));
            } else {
                add(format!("line{line}"), matching.dport);
            }
        }
        filters
    }
}
