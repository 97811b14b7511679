//! Which defects bear on a change at a switch.
//!
//! A chart makes three claims, and each defect says which it breaks. Paths that meet no defect of
//! one sort have no fault of that kind, whatever other defects they meet.

use hopcheck_model::{Match, SwitchId};
use smallvec::{SmallVec, smallvec};

use super::distances::{Distances, MOST_TABLES};
use super::marks::{Chart, Defect};
use super::within::{MOST_MATCHES, Within};
use crate::kinds::Kinds;
use crate::store::{Dest, View};

bitflags::bitflags! {
    #[derive(Clone, Copy, Default, PartialEq, Eq)]
    pub(super) struct Harm: u8 {
        /// It leads to a switch of no lower rank.
        const LOOP = Kinds::LOOP.bits();
        const LOSS = Kinds::BLACK_HOLE.bits();
        /// Its paths may pay other tolls than the chart says, or end otherwise.
        const MIXED = Kinds::INCONSISTENT.bits();
        const ALL_KINDS = Kinds::all().bits();
        /// It delivers, which makes losses anywhere in the network count.
        const DELIVERS = 1 << 3;
        /// An origin's links all have another toll than they had. That is `MIXED` once a path enters it.
        const RETOLLED = 1 << 4;
        /// The same goes only for those that the head's route takes.
        const BY_HEAD_ALONE = 1 << 5;
        /// Too much to go through. The chart is given up.
        const UNCHARTED = 1 << 6;
    }
}

impl Harm {
    /// Whether it can make a finding of some kind.
    pub fn is_harmful(self) -> bool {
        self.intersects(Self::ALL_KINDS)
    }

    pub fn is_some(self) -> bool {
        !self.is_empty()
    }

    pub fn when(self, holds: bool) -> Self {
        if holds { self } else { Self::empty() }
    }

    pub fn kinds(self) -> Kinds {
        Kinds::from_bits_truncate(self.bits())
    }
}

/// What some defects come to.
#[derive(Clone)]
pub(super) struct Risk {
    /// For any header.
    pub anywhere: Harm,
    /// For those `within`, which holds all that the other defects matter to.
    pub in_all: Harm,
    pub within: Within,
}

impl Risk {
    pub const NONE: Self = Self::of(Harm::empty());

    pub const fn of(harm: Harm) -> Self {
        Self { anywhere: harm, in_all: harm, within: Within::NOWHERE }
    }

    fn add(&mut self, harm: Harm, within: &Within) {
        self.in_all |= harm;
        match within {
            Within::Anywhere => self.anywhere |= harm,
            _ => self.within.add(within),
        }
        if self.within == Within::Anywhere {
            *self = Self::of(self.in_all);
        }
    }

    /// For the headers of one prefix.
    pub fn at(&self, dest: Dest) -> Harm {
        if self.within.may_name(dest) { self.in_all } else { self.anywhere }
    }

    pub fn join(&mut self, other: &Self) {
        self.anywhere |= other.anywhere;
        self.add(other.in_all, &other.within);
    }
}

pub(super) struct Reach<'a> {
    pub view: View<'a>,
    distances: &'a mut Distances,
    /// If the step changes only these headers, the defects for others don't count.
    among: Option<&'a [Match]>,
}

impl<'a> Reach<'a> {
    pub fn new(view: View<'a>, distances: &'a mut Distances) -> Self {
        let delta = &view.plane.delta;
        let only_filters =
            delta.routes.is_empty() && delta.replugged.is_empty() && !delta.everywhere;
        let among = Some(&delta.matches[..]).filter(|it| only_filters && it.len() <= MOST_MATCHES);
        Self { view, distances, among }
    }

    /// Leaves out the defects for other headers than these.
    pub fn among<'b>(&'b mut self, within: &'b Within) -> Reach<'b> {
        let among =
            if let Within::Matches(matches) = within { Some(&matches[..]) } else { self.among };
        Reach { view: self.view, distances: self.distances, among }
    }

    /// Of the defects that a path from the switch may meet.
    #[inline]
    pub fn below(&mut self, chart: &Chart, switch: SwitchId) -> Risk {
        self.below_by(chart, switch, Self::may_reach)
    }

    /// Likewise, for a class that has no paths of its own.
    pub fn straight_below(&mut self, chart: &Chart, switch: SwitchId) -> Risk {
        self.below_by(chart, switch, Self::may_descend)
    }

    #[inline]
    fn below_by(
        &mut self,
        chart: &Chart,
        switch: SwitchId,
        leads: impl Fn(&mut Self, &Chart, SwitchId, SwitchId, SwitchId) -> bool,
    ) -> Risk {
        if chart.inner_defects == 0 && !chart.has_defect(switch) {
            return Risk::NONE;
        }
        // Measuring from a few defects serves every later step too.
        let are_few = chart.inner_defects <= MOST_TABLES / 4;
        gather(chart, switch, self.among, |point, defect| {
            let centre = if are_few { defect.switch } else { point };
            leads(self, chart, point, defect.switch, centre)
        })
    }

    /// Of those that a path may meet from anywhere upstream of the switch.
    pub fn around(&mut self, chart: &Chart, switch: SwitchId) -> Risk {
        let are_few = chart.defects.len() <= MOST_TABLES / 4;
        gather(chart, switch, self.among, |point, defect| {
            let mut others = defect.climbs.iter().chain([&defect.switch]);
            others.any(|&other| match are_few {
                true => self.may_share_a_start(chart, other, point),
                false => self.may_share_a_start(chart, point, other),
            })
        })
    }

    /// A cycle comes to each of its switches from a climb, by actions that fit, and goes on to one.
    pub fn may_be_on_a_cycle(&mut self, chart: &Chart, switch: SwitchId) -> bool {
        let mut climbed = chart.defects.iter().flat_map(|defect| &defect.climbs);
        self.straight_below(chart, switch).in_all.contains(Harm::LOOP)
            && climbed.any(|&top| self.may_descend(chart, top, switch, top))
    }

    /// By actions that fit, which go down a rank with each link, and then by a leaf's own paths.
    /// `centre` is the one of the two to measure from.
    fn may_reach(&mut self, chart: &Chart, from: SwitchId, to: SwitchId, centre: SwitchId) -> bool {
        chart.is_on_own_path(to) && (chart.style(from).rank > 0 || chart.is_on_own_path(from))
            || self.may_descend(chart, from, to, centre)
    }

    /// Likewise, by actions that fit alone.
    pub fn may_descend(
        &mut self,
        chart: &Chart,
        from: SwitchId,
        to: SwitchId,
        centre: SwitchId,
    ) -> bool {
        let (high, low) = (chart.style(from), chart.style(to));
        let (other, links) =
            (if centre == from { to } else { from }, high.rank.saturating_sub(low.rank));
        from == to
            || !low.is_origin && links > 0 && {
                let links = usize::from(high.rank - low.rank);
                let is_near = links > 2 && self.is_below_origins_alone(chart, to);
                self.distances.are_within(self.view, centre, other, if is_near { 1 } else { links })
            }
    }

    /// Whether nothing comes down to the switch from further away than its peers.
    fn is_below_origins_alone(&self, chart: &Chart, switch: SwitchId) -> bool {
        let (rank, peers) = (chart.style(switch).rank, &self.view.config(switch).peers);
        peers.iter().map(|&peer| chart.style(peer)).all(|peer| peer.rank <= rank || peer.is_origin)
    }

    /// It measures from `a`.
    fn may_share_a_start(&mut self, chart: &Chart, a: SwitchId, b: SwitchId) -> bool {
        let styles = [a, b].map(|switch| chart.style(switch));
        if a != b && (chart.is_on_own_path(a) || chart.is_on_own_path(b)) {
            return [a, b].into_iter().zip(styles).all(|(switch, style)| {
                !style.is_origin || style.rank > 0 || chart.is_on_own_path(switch)
            });
        }
        if styles.iter().any(|style| style.is_origin) {
            return self.may_reach(chart, a, b, a) || self.may_reach(chart, b, a, a);
        }
        if a != b && styles.iter().all(|style| chart.top_rank - style.rank == 1) {
            let [near, far] = [a, b].map(|switch| &self.view.config(switch).peers);
            let is_above = |peer: &&SwitchId| chart.style(**peer).rank == chart.top_rank;
            return near.iter().filter(is_above).any(|peer| far.binary_search(peer).is_ok());
        }
        let links = styles.iter().map(|style| usize::from(chart.top_rank - style.rank)).sum();
        a == b || self.distances.are_within(self.view, a, b, links)
    }
}

/// Of the defects that bear on the switch, or on either end of a climb of one that does.
fn gather(
    chart: &Chart,
    start: SwitchId,
    among: Option<&[Match]>,
    mut bears: impl FnMut(SwitchId, &Defect) -> bool,
) -> Risk {
    let mut points: SmallVec<[SwitchId; 8]> = smallvec![start];
    let (mut risk, mut next, mut has_climbs) = (Risk::NONE, 0, false);
    let mut retolled = Within::NOWHERE;
    while let Some(&point) = points.get(next).filter(|_| !risk.anywhere.contains(Harm::ALL_KINDS)) {
        next += 1;
        for defect @ &Defect { switch, mut harm, .. } in &chart.defects {
            if harm.contains(Harm::RETOLLED) {
                let has_others =
                    harm.contains(Harm::BY_HEAD_ALONE) && chart.has_longer_route(switch);
                harm |= Harm::MIXED.when(has_others || chart.is_on_own_path(switch));
            } else if risk.anywhere.contains(harm) && defect.climbs.is_empty() {
                continue;
            }
            if among.is_some_and(|among| !defect.within.overlaps(among)) || !bears(point, defect) {
                continue;
            }
            if harm.contains(Harm::RETOLLED) {
                retolled.add(&defect.within);
            }
            for &climbed in &defect.climbs {
                has_climbs = true;
                // A leaf may have another colour there than the chart.
                harm |= Harm::MIXED.when(chart.is_on_own_path(climbed));
                for end in [climbed, switch] {
                    if !points.contains(&end) {
                        points.push(end);
                    }
                }
            }
            risk.add(harm, &defect.within);
            if points.len() > MOST_TABLES / 4 {
                return Risk::of(Harm::ALL_KINDS);
            }
        }
    }
    if has_climbs && !retolled.is_nowhere() {
        risk.add(Harm::MIXED, &retolled);
    }
    risk
}
