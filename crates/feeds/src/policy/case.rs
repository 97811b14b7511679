//! What a rule asks of a packet.

use std::collections::BTreeSet;
use std::sync::Arc;

use hopcheck_model::{Family, Interval, Masked, Match, Name, Prefix};

use super::MOST_ENTRIES;
use super::ranges::{Ranges, holds};

pub type Ports = Arc<BTreeSet<Name>>;

/// A set of packets, as a filter can name it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Condition {
    pub matching: Match,
    /// `None` is any.
    pub arrivals: Option<Ports>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Case {
    pub condition: Condition,
    /// `None` is any. Before its route is known, a packet leaves by none.
    pub departures: Option<Ports>,
    pub tests: Vec<Test>,
    /// Only some of these packets meet it, for this reason, and the model can't tell which.
    pub doubt: Option<Name>,
}

/// The `mask` bits of a mark or register are in one of the ranges.
#[derive(Clone, Debug, PartialEq)]
pub struct Test {
    pub variable: Name,
    pub mask: u128,
    pub ranges: Ranges,
}

impl From<Match> for Condition {
    fn from(matching: Match) -> Condition {
        Condition { matching, arrivals: None }
    }
}

impl From<Match> for Case {
    fn from(matching: Match) -> Case {
        Case { condition: matching.into(), ..Case::default() }
    }
}

impl From<Family> for Case {
    fn from(family: Family) -> Case {
        Prefix::all(family).into()
    }
}

impl From<Prefix> for Case {
    fn from(dst: Prefix) -> Case {
        Match { dst: Some(dst.into()), ..Match::ANY }.into()
    }
}

impl From<Test> for Case {
    fn from(test: Test) -> Case {
        Case { tests: vec![test], ..Case::default() }
    }
}

impl Test {
    pub fn equals(variable: impl Into<Name>, mask: u128, value: u128) -> Test {
        Test { variable: variable.into(), mask, ranges: vec![(value & mask, value & mask)] }
    }

    /// `None` if it turns on the `unknown` bits.
    pub fn passes(&self, value: u128, unknown: u128) -> Option<bool> {
        const MOST_BITS_TRIED: u32 = 8;
        let (known, unknown) = (value & self.mask & !unknown, unknown & self.mask);
        (unknown.count_ones() <= MOST_BITS_TRIED).then_some(())?;
        let first = holds(&self.ranges, known | unknown);
        let mut all = std::iter::successors(Some(unknown), |it| Some(it.checked_sub(1)? & unknown));
        all.all(|bits| holds(&self.ranges, known | bits) == first).then_some(first)
    }
}

impl Condition {
    /// `None` if no packet meets both.
    pub fn and(&self, other: &Condition) -> Option<Condition> {
        let (a, b) = (&self.matching, &other.matching);
        a.overlaps(b).then_some(())?;
        let masked = |a: Option<Masked>, b: Option<Masked>| {
            let both =
                a.zip(b).map(|(a, b)| Masked::new(a.family, a.bits | b.bits, a.mask | b.mask));
            both.or(a).or(b)
        };
        let interval =
            |a: Interval, b: Interval| Interval::new(a.first.max(b.first), a.last.min(b.last));
        let matching = Match {
            vrf: a.vrf.or(b.vrf),
            dst: masked(a.dst, b.dst),
            src: masked(a.src, b.src),
            proto: interval(a.proto, b.proto),
            sport: interval(a.sport, b.sport),
            dport: interval(a.dport, b.dport),
            dscp: interval(a.dscp, b.dscp),
        };
        Some(Condition { matching, arrivals: common(&self.arrivals, &other.arrivals)? })
    }

    pub fn overlaps(&self, other: &Condition) -> bool {
        let ports = self.arrivals.as_ref().zip(other.arrivals.as_ref());
        self.matching.overlaps(&other.matching) && ports.is_none_or(|(a, b)| !a.is_disjoint(b))
    }

    pub fn covers(&self, other: &Condition) -> bool {
        let has_all = |own: &Ports| {
            other.arrivals.as_ref().is_some_and(|it| Arc::ptr_eq(it, own) || it.is_subset(own))
        };
        self.matching.covers(&other.matching) && self.arrivals.as_ref().is_none_or(has_all)
    }
}

/// `None` if there are none.
fn common(a: &Option<Ports>, b: &Option<Ports>) -> Option<Option<Ports>> {
    let ports = match (a, b) {
        (Some(a), Some(b)) if Arc::ptr_eq(a, b) || a.is_subset(b) => Some(a.clone()),
        (Some(a), Some(b)) if b.is_subset(a) => Some(b.clone()),
        (Some(a), Some(b)) => Some(Arc::new(&**a & &**b)),
        _ => a.clone().or(b.clone()),
    };
    ports.as_ref().is_none_or(|it| !it.is_empty()).then_some(ports)
}

impl Case {
    pub fn maybe(why: impl Into<Name>) -> Case {
        Case { doubt: Some(why.into()), ..Case::default() }
    }

    pub fn arriving(ports: impl IntoIterator<Item = Name>) -> Case {
        let arrivals = Some(Arc::new(ports.into_iter().collect()));
        Case { condition: Condition { matching: Match::ANY, arrivals }, ..Case::default() }
    }

    pub fn leaving(ports: impl IntoIterator<Item = Name>) -> Case {
        Case { departures: Some(Arc::new(ports.into_iter().collect())), ..Case::default() }
    }

    pub fn protocol(number: u16) -> Case {
        Match { proto: Interval::only(number), ..Match::ANY }.into()
    }

    /// `None` if no packet meets both.
    pub fn and(&self, other: &Case) -> Option<Case> {
        let contradict = |a: &Test, b: &Test| {
            let meets = |a: &(u128, u128)| b.ranges.iter().any(|b| a.0 <= b.1 && b.0 <= a.1);
            (&a.variable, a.mask) == (&b.variable, b.mask) && !a.ranges.iter().any(meets)
        };
        (!self.tests.iter().any(|a| other.tests.iter().any(|b| contradict(a, b)))).then_some(())?;
        Some(Case {
            condition: self.condition.and(&other.condition)?,
            departures: common(&self.departures, &other.departures)?,
            tests: [&self.tests[..], &other.tests].concat(),
            doubt: self.doubt.clone().or(other.doubt.clone()),
        })
    }
}

/// The packets that meet one of `a` and one of `b`.
pub fn both(a: &[Case], b: &[Case]) -> Vec<Case> {
    let all = a.iter().flat_map(|a| b.iter().filter_map(|b| a.and(b)));
    let all = Vec::from_iter(all.take(MOST_ENTRIES + 1));
    if all.len() <= MOST_ENTRIES {
        return all;
    }
    let doubt = Some(Name::new("its sets are too large to combine"));
    let fewer = if a.len() < b.len() { a } else { b };
    fewer.iter().map(|it| Case { doubt: doubt.clone(), ..it.clone() }).collect()
}
