//! The model gives a tunnel's packets one source port and one DSCP, where a VXLAN device uses many.
//!
//! So each tunnel's end declares what it uses, and a switch whose rules tell those apart doubts the one.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use hopcheck_model::{Action, Hook, Interval, Match, Tables, Unmodelled};

use super::{Surroundings, add_unmodelled};
use crate::device::{Tunnel, host};
use crate::policy::list::{self, ListEntry, Outcomes};
use crate::policy::{Condition, TooMany};

const WHY: &str = "it tells a tunnel's packets apart by a source port or a DSCP that varies";
const UDP: u16 = 17;

/// Those that a tunnel's end sends. The model has the first of each interval.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct OuterHeaders {
    src: Option<IpAddr>,
    dport: u16,
    sport: Interval,
    dscp: Interval,
}

impl OuterHeaders {
    /// `None` if the dumps show no more than one.
    pub fn of(tunnel: &Tunnel) -> Option<Self> {
        let sport = Interval::new(tunnel.sport, tunnel.last_sport.max(tunnel.sport));
        let dscp = if tunnel.inherits_dscp {
            Interval::ANY_DSCP
        } else {
            Interval::only(tunnel.dscp.into())
        };
        let all = OuterHeaders { src: tunnel.address, dport: tunnel.udp_port?, sport, dscp };
        (all.real() != all.modelled()).then_some(all)
    }

    /// As a switch declares it.
    pub fn remark(&self) -> String {
        let OuterHeaders { src, dport, sport, dscp } = self;
        let src = src.map_or("any".into(), |it| it.to_string());
        let [sport, dscp] = [sport, dscp].map(|it| format!("{}-{}", it.first, it.last));
        format!("{src} (sends to port {dport} from {sport} with DSCP {dscp})")
    }

    pub fn parse(remark: &str) -> Option<Self> {
        let (src, rest) = remark.strip_suffix(')')?.split_once(" (sends to port ")?;
        let [dport, "from", sport, "with", "DSCP", dscp] = Vec::from_iter(rest.split(' '))[..]
        else {
            return None;
        };
        let interval = |text: &str| {
            let (first, last) = text.split_once('-')?;
            let (first, last) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then(|| Interval::new(first, last))
        };
        let (sport, dscp) = (interval(sport)?, interval(dscp)?);
        Some(OuterHeaders { src: src.parse().ok(), dport: dport.parse().ok()?, sport, dscp })
    }

    fn real(&self) -> Match {
        Match {
            src: self.src.map(|it| host(it).into()),
            proto: Interval::only(UDP),
            sport: self.sport,
            dport: Interval::only(self.dport),
            dscp: self.dscp,
            ..Match::ANY
        }
    }

    fn modelled(&self) -> Match {
        self.as_modelled(self.real())
    }

    fn as_modelled(&self, packets: Match) -> Match {
        let [sport, dscp] = [self.sport, self.dscp].map(|it| Interval::only(it.first));
        Match { sport, dscp, ..packets }
    }

    fn is_split_by(&self, rule: &Match) -> bool {
        let real = self.real();
        rule.overlaps(&real) && !rule.covers(&Match { sport: real.sport, dscp: real.dscp, ..*rule })
    }

    /// For each other header that the list may treat differently, what it does then. Each doubt comes
    /// after the index of the first entry that takes either header.
    fn doubts(&self, list: &Outcomes) -> Result<BTreeMap<usize, Outcomes>, TooMany> {
        let rules = list.iter().map(|it| &it.condition.matching);
        let splitting = Vec::from_iter(rules.filter(|it| self.is_split_by(it)));
        if splitting.is_empty() {
            return Ok(BTreeMap::new());
        }
        let values = |all: Interval, field: fn(&Match) -> Interval| {
            let edges = splitting.iter().map(|it| field(it));
            let edges = edges.flat_map(|it| [it.first, it.last.saturating_add(1)]);
            BTreeSet::from_iter(edges.filter(|&it| all.holds(it)).chain([all.first]))
        };
        let mut list = list.clone();
        list.push(ListEntry::new("", Condition::default(), Some(Action::Permit)));
        let seen_by = |sport, dscp| {
            let (sport, dscp) = (Interval::only(sport), Interval::only(dscp));
            let mut own = list::within(&list, &Match { sport, dscp, ..self.real() }.into());
            own.iter_mut()
                .for_each(|it| it.condition.matching = self.as_modelled(it.condition.matching));
            own
        };
        let mut taking = Vec::<(usize, ListEntry<_>)>::new();
        for (index, entry) in list.iter().enumerate().filter(|it| it.1.doubt.is_none()) {
            let own = entry.condition.and(&self.modelled().into());
            let nearest = || taking.iter().rev().take(list::FURTHEST);
            let own = own.filter(|own| !nearest().any(|it| it.1.condition.covers(own)));
            taking.extend(own.map(|condition| (index, ListEntry { condition, ..entry.clone() })));
        }
        let mut all = BTreeMap::<usize, Outcomes>::new();
        let modelled = seen_by(self.sport.first, self.dscp.first);
        for sport in values(self.sport, |it| it.sport) {
            for dscp in values(self.dscp, |it| it.dscp) {
                let other = seen_by(sport, dscp);
                if list::are_alike(&modelled, &other) {
                    continue;
                }
                let splits = |it: &ListEntry<_>| {
                    let rule = &it.condition.matching;
                    self.is_split_by(rule) && rule.sport.holds(sport) && rule.dscp.holds(dscp)
                };
                let first = list.iter().position(splits).unwrap_or(list.len());
                for (index, entry) in &taking {
                    let mut doubts = list::differences(&vec![entry.clone()], &other, WHY)?;
                    let own = all.entry(first.min(*index)).or_default();
                    doubts.retain(|it| !own.contains(it));
                    own.extend(doubts);
                }
            }
        }
        Ok(all)
    }
}

/// Puts each doubt just above the filters that it is about, so that earlier ones shield it.
pub(super) fn doubt_filters(around: &Surroundings, list: Outcomes) -> Result<Outcomes, TooMany> {
    let mut all = Vec::new();
    for headers in &around.directory.outer_headers {
        for (index, doubts) in headers.doubts(&list)? {
            all.extend(doubts.into_iter().map(|it| (index, it)));
        }
    }
    all.extend(list.into_iter().enumerate());
    all.sort_by_key(|it| it.0);
    Ok(all.into_iter().map(|it| it.1).collect())
}

/// A route for one TOS is unmodelled, and a tunnel's packets may have that.
pub(super) fn doubt_routes(around: &Surroundings, tables: &mut Tables) {
    let routes =
        tables.unmodelled.values().filter(|it| matches!(it.hook, Some(Hook::Route { .. })));
    let mut more = Vec::new();
    for rule in routes.filter(|it| it.matching.dscp != Interval::ANY_DSCP) {
        for headers in
            around.directory.outer_headers.iter().filter(|it| it.is_split_by(&rule.matching))
        {
            let packets = Condition::from(rule.matching).and(&headers.real().into());
            let widened = |it: Condition| Unmodelled {
                matching: headers.as_modelled(it.matching),
                ..(**rule).clone()
            };
            more.extend(packets.map(widened).filter(|it| !more.contains(it)));
        }
    }
    more.into_iter().for_each(|rule| add_unmodelled(tables, rule));
}
