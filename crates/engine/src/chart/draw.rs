//! Makes a chart from the tables. Any ranks and colours would be sound, since all is then tried
//! against them. These are the ones that the head's own routes fit best.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use hopcheck_model::{End, SwitchId};

use super::fit::{Fit, Fitting};
use super::gates::Lists;
use super::harm::Harm;
use super::heads::is_crowded;
use super::marks::{Chart, Colour, Defect, Ending, MOST_STYLES, Part, Style};
use super::tolls::{Term, Toll, Tolls};
use super::within::MOST_MATCHES;
use crate::Hits;
use crate::store::{ClassId, Dest};
use crate::walk::{FanId, Fans, Target};

/// What is known of a switch before it has a colour.
#[derive(Clone, Copy)]
struct Place {
    fan: FanId,
    is_seen: bool,
    /// The most links on a path from it. `None` while the walk is inside it.
    rank: Option<u8>,
    is_entered: bool,
    /// The next switch on such a path.
    next: Option<SwitchId>,
}

struct Ranking<'a> {
    fans: &'a Fans,
    places: Vec<Place>,
    /// Each switch comes after those that it leads down to.
    order: Vec<SwitchId>,
    /// Neighbours in numbering often share their fan.
    last: Option<Place>,
}

impl Ranking<'_> {
    fn rank(&mut self, switch: SwitchId, depth: u8) -> Option<u8> {
        let mut place = self.places[switch.index()];
        if place.is_seen || depth == u8::MAX {
            return place.rank;
        }
        self.places[switch.index()].is_seen = true;
        let (mut rank, mut next) = (0, None);
        if let Some(last) = self.last.filter(|last| last.fan == place.fan) {
            (rank, next) = (last.rank?, last.next);
        } else {
            for spoke in self.fans.spokes(place.fan) {
                let Target::Door(door) = spoke.to else { continue };
                let Some(lower) = self.rank(door.switch, depth + 1) else { continue };
                self.places[door.switch.index()].is_entered = true;
                if lower >= rank {
                    (rank, next) = (lower.saturating_add(1), Some(door.switch));
                }
            }
        }
        place = Place { rank: Some(rank), next, ..self.places[switch.index()] };
        (self.places[switch.index()], self.last) = (place, Some(place));
        self.order.push(switch);
        place.rank
    }
}

/// Each but the tail's is a toll, and then a colour.
#[derive(Default)]
struct Colours(indexmap::IndexSet<(Toll, Colour), foldhash::fast::RandomState>);

impl Colours {
    fn paying(&mut self, toll: Toll, then: Colour) -> Colour {
        if toll == Toll::FREE {
            then
        } else {
            Colour(self.0.insert_full((toll, then)).0 as u32 + 1)
        }
    }

    fn denies(&self, colour: Colour, tolls: &Tolls) -> BTreeSet<Term> {
        let step = |colour: Colour| self.0.get_index((colour.0 as usize).wrapping_sub(1));
        let steps = std::iter::successors(step(colour), |&&(_, then)| step(then));
        steps.flat_map(|&(toll, _)| tolls.denies_of(toll)).collect()
    }
}

impl Fitting<'_> {
    /// `None` if too little would fit. `new_heads` gets the prefixes that need charts of their own.
    pub fn draw(&mut self, new_heads: &mut Vec<Dest>, hits: &mut Hits) -> Option<Chart> {
        let network = self.view.network;
        let switches = || (0..network.switch_slots() as u32).map(SwitchId);
        let fans: Vec<FanId> = switches()
            .map(|switch| {
                let route = self.head_route(switch).filter(|_| network.has_switch(switch));
                self.fans.of_route(self.view, switch, route)
            })
            .collect();
        // A few denies that only some parallel paths have are better left out of the colours. They are
        // then defects for their own headers alone.
        let (mut chart, odd) = self.mark(&fans, &[])?;
        if (1..=MOST_MATCHES).contains(&odd.len()) {
            hits.charted_odd_denies += 1;
            chart = self.mark(&fans, &odd)?.0;
        }
        let mut fitted = None;
        for (switch, _) in network.switches() {
            let style = chart.style(switch);
            let key = Some((
                fans[switch.index()],
                style.rank,
                style.onward,
                style.is_end,
                style.is_mixed,
            ));
            if fitted != key {
                let defect = self.route_defect(&chart, switch, fans[switch.index()]);
                fitted = key.filter(|_| !defect.harm.is_some() && !style.is_end);
                chart.defects.extend(defect.harm.is_some().then_some(defect));
            }
            if !self.gates.is_plain(switch) || chart.style(switch).is_end {
                let defect = self.filter_defect(&chart, switch);
                chart.defects.extend(defect.harm.is_some().then_some(defect));
            }
            if chart.style(switch).is_mixed {
                chart.defects.push(Defect::new(switch, Part::Style, Harm::MIXED));
            }
        }
        chart.sum_up_defects();
        (!chart.is_overrun()).then_some(())?;
        self.fit_region(&mut chart, new_heads, hits)?;
        chart.finish();
        Some(chart)
    }

    /// The switches at which the head's paths are meant to end.
    fn ends(&self, fans: &[FanId]) -> (Ending, Box<[SwitchId]>) {
        let those = |is_end: &dyn Fn(FanId) -> bool| -> Box<[SwitchId]> {
            (0..).zip(fans).filter(|it| is_end(*it.1)).map(|it| SwitchId(it.0)).collect()
        };
        let delivering = those(&|fan| {
            self.fans.delivers(fan)
                && self.fans.spokes(fan).all(|spoke| matches!(spoke.to, Target::Edge(_)))
        });
        match delivering.len() {
            0 => {
                (Ending::Nowhere, those(&|it| matches!(it.end(), Some(End::Discard | End::Denied))))
            }
            1 if self.fans.spokes(fans[delivering[0].index()]).len() <= 1 => {
                (Ending::Home, delivering)
            }
            _ => (Ending::Anycast, delivering),
        }
    }

    /// Also returns the denies that set parallel paths apart. Those in `struck` are left out.
    fn mark(&mut self, fans: &[FanId], struck: &[Term]) -> Option<(Chart, Vec<Term>)> {
        let place = |&fan| Place { fan, is_seen: false, rank: None, is_entered: false, next: None };
        let places = fans.iter().map(place).collect();
        let mut ranking = Ranking { fans: self.fans, places, order: Vec::new(), last: None };
        (0..fans.len() as u32).for_each(|switch| _ = ranking.rank(SwitchId(switch), 0));
        let Ranking { places, order, .. } = ranking;

        let (ending, ends) = self.ends(fans);
        let denies_the_fence =
            |end: &SwitchId| fans[end.index()].end().is_none() && self.gates.get(*end).is_fenced;
        let is_fenced = !self.fence.is_empty()
            && (ending == Ending::Nowhere || ends.iter().all(denies_the_fence));
        let (mut colours, mut ids) = (Colours::default(), HashMap::<Style, u16>::default());
        let (mut marks, mut styles) = (vec![0; fans.len()], Vec::<Style>::new());
        let (mut last, mut blend, mut clashes) = (None, None, HashSet::default());
        for switch in order {
            let Place { rank, is_entered, next, .. } = places[switch.index()];
            let mut style = Style {
                rank: rank?,
                is_source: !is_entered,
                is_end: rank == Some(0) && ends.binary_search(&switch).is_ok(),
                ..Style::default()
            };
            let is_home = style.is_end && ending == Ending::Home;
            let (gates, gate) = (self.gates, self.gates.get(switch));
            let mut toll = |lists: &Lists| {
                let toll = lists.first().map_or(Toll::FREE, |acl| self.toll(acl, is_fenced));
                self.tolls.without(toll, struck)
            };
            if style.is_end && ending == Ending::Anycast {
                style.delivering = toll(&gate.delivering);
            }
            if !gates.is_plain(switch) {
                (style.arriving, style.leaving) = (toll(&gate.arriving), toll(&gate.leaving));
            }
            if style.arriving != Toll::FREE && (style.is_source || is_home) {
                style.arriving = Toll::UNTOLD;
            }
            let mark_of = |next: SwitchId| usize::from(marks[next.index()]);
            style.onward = next.map_or(Colour::TAIL, |next| styles[mark_of(next)].colour);
            match blend {
                Some((fan, is_mixed)) if fan == fans[switch.index()] => style.is_mixed = is_mixed,
                _ => self.fans.spokes(fans[switch.index()]).for_each(|spoke| {
                    if let Target::Door(door) = spoke.to
                        && places[door.switch.index()].rank < rank
                        && let Some(other) = styles.get(mark_of(door.switch))
                        && other.colour != style.onward
                    {
                        style.is_mixed = true;
                        clashes.insert((style.onward, other.colour));
                    }
                }),
            }
            blend = Some((fans[switch.index()], style.is_mixed));
            let leaving = if style.is_end { style.delivering } else { style.leaving };
            let inner = colours.paying(leaving, style.onward);
            style.is_last = inner == Colour::TAIL;
            // All paths pass the home's `in` filters, so they count as part of the tail.
            style.colour = if is_home { inner } else { colours.paying(style.arriving, inner) };
            let known = last.filter(|&last| styles[usize::from(last)] == style);
            let mark = known.unwrap_or_else(|| {
                *ids.entry(style).or_insert_with(|| {
                    styles.push(style);
                    styles.len() as u16 - 1
                })
            });
            (styles.len() <= MOST_STYLES).then_some(())?;
            (marks[switch.index()], last) = (mark, Some(mark));
        }
        let mut chart = Chart::new(marks.into(), styles.into(), (ending, ends));
        chart.is_fenced = is_fenced;
        let mut odd = BTreeSet::new();
        for pair in clashes {
            let [a, b] = <[Colour; 2]>::from(pair).map(|it| colours.denies(it, self.tolls));
            odd.extend(a.symmetric_difference(&b));
            if odd.len() > MOST_MATCHES {
                break;
            }
        }
        Some((chart, odd.into_iter().collect()))
    }

    /// Tries every longer prefix of the region.
    fn fit_region(
        &mut self,
        chart: &mut Chart,
        new_heads: &mut Vec<Dest>,
        hits: &mut Hits,
    ) -> Option<()> {
        let (plane, head) = (self.view.plane, self.head);
        let mut holes = Vec::new();
        plane.routes.visit_trunks_inside(head, |id| {
            let trunk = plane.routes.trunk(id);
            if self.heads.find(trunk.dest).is_none() {
                if chart.is_overrun() || self.prefix(chart, ClassId::Trunk(id)) != Fit::Misfit {
                    return true;
                }
                if !is_crowded(plane, trunk) {
                    return chart.misfits.insert(trunk.dest);
                }
                new_heads.push(trunk.dest);
            }
            holes.push(trunk.dest);
            false
        });
        for leaf in plane.routes.leaves_between(head, &holes).flat_map(|cell| cell.leaves()) {
            (!chart.is_overrun()).then_some(())?;
            match self.prefix(chart, ClassId::Leaf(leaf)) {
                Fit::Plain => {}
                Fit::ByOwnPaths => hits.charted_own_paths += 1,
                Fit::Misfit => _ = chart.misfits.insert(plane.routes.leaves().get(leaf).dest),
            }
        }
        (!chart.is_overrun()).then_some(())
    }
}
