//! What one chart holds.

use std::collections::BTreeSet;

use hopcheck_model::SwitchId;
use smallvec::SmallVec;

use super::colours::Colour;
use super::harm::Harm;
use super::paint::Draft;
use super::ported::Ported;
use super::tolls::Toll;
use super::within::Within;
use crate::store::{Dest, Door, Plane};
use crate::walk::Class;

/// With more misfits than this, sketching the whole family is cheaper than judging each.
const MOST_MISFITS_APART: usize = 32;
/// Unless there are no more than this for each of its blocks of leaves.
const MISFITS_APART_PER_BLOCK: usize = 4;
/// With more than this, the chart isn't worth their upkeep.
const MOST_MISFITS: usize = 2048;

/// How the paths end. What a class's last switch does to it is its *tail*.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ending {
    /// At one switch. All paths of a class have the same tail then, whatever it is.
    Home,
    /// At any of several, whose `out` filters therefore count as tolls.
    Anycast,
    /// In null routes and denies, which raise no alarm as long as nothing delivers the class.
    Nowhere,
}

/// A switch's place in a chart. It never changes: a switch that no longer suits it has a defect.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Style {
    pub rank: u8,
    pub is_end: bool,
    /// No action fits that leads here.
    pub is_origin: bool,
    /// Whether only the tail is left after its `in` filters.
    pub is_last: bool,
    /// The head's route led to several colours, so any route may. It has that defect for good.
    pub is_mixed: bool,
    /// If its links have different tolls, the place of what holds for each instead of the next four.
    pub ported: Option<u16>,
    /// Its colour as seen from the near end of a link.
    pub inward: Colour,
    /// The colour that its actions must lead to.
    pub onward: Colour,
    /// Of the `in` filters on its links, the `out` filters on them, and those on its edge ports.
    pub arriving: Toll,
    pub leaving: Toll,
    pub delivering: Toll,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    /// The route that the head has, or inherits.
    Route,
    Filters,
    /// Any route, for good: the switch is mixed, or its doors are no longer those of its style.
    Style,
}

/// Something at one switch that doesn't fit, and that any class of the region may meet.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Defect {
    pub switch: SwitchId,
    pub part: Part,
    pub harm: Harm,
    /// The switches that it leads to against the ranks.
    pub climbs: SmallVec<[SwitchId; 2]>,
    /// Other headers find the switch as charted.
    pub within: Within,
}

impl Defect {
    pub fn new(switch: SwitchId, part: Part, harm: Harm) -> Self {
        let within = if part == Part::Filters { Within::NOWHERE } else { Within::Anywhere };
        Self { switch, part, harm, climbs: SmallVec::new(), within }
    }
}

/// A switch's mark is the place of its style, and these flags.
const HAS_DEFECT: u16 = 1 << 15;
const ON_OWN_PATH: u16 = 1 << 14;
const HAS_LONGER_ROUTE: u16 = 1 << 13;
pub(super) const MOST_STYLES: usize = 1 << 13;

pub(super) struct Chart {
    /// By switch.
    marks: Box<[u16]>,
    styles: Box<[Style]>,
    ported: Box<[Ported]>,
    pub ending: Ending,
    pub ends: Box<[SwitchId]>,
    /// Whether every tail denies all that is fenced, so that other denies inside the fence are moot.
    pub is_fenced: bool,
    pub top_rank: u8,
    /// Sorted by switch and part.
    pub defects: Vec<Defect>,
    /// How many of them a path may come to from another switch, without passing one.
    pub inner_defects: usize,
    pub has_stray_delivery: bool,
    /// The longer prefixes that don't fit. The chart says nothing of what is inside them.
    pub misfits: BTreeSet<Dest>,
    /// Those that fit only as long as no link denies any of them inside the fence.
    pub unfenced: BTreeSet<Dest>,
    is_riddled: bool,
    /// Whether a leaf that another prefix can come to lie inside has had paths of its own.
    pub has_wide_own_paths: bool,
    /// When it was drawn: the sum over the defects for all headers of their switch and harm, and the
    /// number of misfits.
    as_drawn: (u64, usize),
}

impl Chart {
    pub fn new(
        marks: Box<[u16]>,
        styles: Box<[Style]>,
        ported: Box<[Ported]>,
        draft: &Draft,
    ) -> Self {
        Self {
            marks,
            top_rank: styles.iter().map(|style| style.rank).max().unwrap_or(0),
            styles,
            ported,
            ending: draft.ending,
            ends: draft.ends.clone(),
            is_fenced: draft.is_fenced,
            defects: Vec::new(),
            inner_defects: 0,
            has_stray_delivery: false,
            misfits: BTreeSet::new(),
            unfenced: BTreeSet::new(),
            is_riddled: false,
            has_wide_own_paths: false,
            as_drawn: (0, 0),
        }
    }

    #[inline]
    pub fn style(&self, switch: SwitchId) -> &Style {
        &self.styles[usize::from(self.marks[switch.index()]) % MOST_STYLES]
    }

    #[inline]
    pub fn ported(&self, style: &Style) -> Option<&Ported> {
        style.ported.map(|place| &self.ported[usize::from(place)])
    }

    /// As seen from the near end of a link to the door.
    #[inline]
    pub fn colour(&self, door: Door) -> Colour {
        let style = self.style(door.switch);
        self.ported(style).map_or(style.inward, |ported| ported.colour(door))
    }

    pub fn has_defect(&self, switch: SwitchId) -> bool {
        self.marks[switch.index()] & HAS_DEFECT != 0
    }

    /// Whether some leaf's own paths pass the switch, or once did.
    pub fn is_on_own_path(&self, switch: SwitchId) -> bool {
        self.marks[switch.index()] & ON_OWN_PATH != 0
    }

    /// Whether a longer prefix in the region has a route at the switch, or once had.
    pub fn has_longer_route(&self, switch: SwitchId) -> bool {
        self.marks[switch.index()] & HAS_LONGER_ROUTE != 0
    }

    pub fn note_longer_route(&mut self, switch: SwitchId) {
        self.marks[switch.index()] |= HAS_LONGER_ROUTE;
    }

    pub fn put_on_own_path(&mut self, switch: SwitchId) {
        let is_news = !self.is_on_own_path(switch) && self.has_defect(switch);
        self.marks[switch.index()] |= ON_OWN_PATH;
        if is_news {
            self.sum_up_defects();
        }
    }

    /// Sets what one part of a switch does wrong, which may be nothing.
    #[inline]
    pub fn note(&mut self, defect: Defect) {
        if defect.harm.is_some() || self.has_defect(defect.switch) {
            self.replace(defect);
        }
    }

    fn replace(&mut self, defect: Defect) {
        let (switch, key) = (defect.switch, |defect: &Defect| (defect.switch, defect.part));
        match self.defects.binary_search_by_key(&key(&defect), key) {
            Ok(place) if self.defects[place] == defect => return,
            Ok(place) if defect.harm.is_some() => self.defects[place] = defect,
            Ok(place) => drop(self.defects.remove(place)),
            Err(place) if defect.harm.is_some() => self.defects.insert(place, defect),
            Err(_) => return,
        }
        self.marks[switch.index()] &= !HAS_DEFECT;
        self.sum_up_defects();
    }

    /// Call it after changing `defects`.
    pub fn sum_up_defects(&mut self) {
        self.defects.iter().for_each(|defect| self.marks[defect.switch.index()] |= HAS_DEFECT);
        let is_inner = |switch| !self.style(switch).is_origin || self.is_on_own_path(switch);
        let inner_defects = self.defects.iter().filter(|it| is_inner(it.switch)).count();
        let broad = self.defects.iter().filter(|it| it.within == Within::Anywhere);
        self.is_riddled = self.defects.len() > (self.marks.len() / 8).max(64)
            || broad.filter(|it| is_inner(it.switch)).count() > (self.marks.len() / 32).max(16)
            || self.defects.iter().any(|defect| defect.harm.contains(Harm::UNCHARTED));
        self.inner_defects = inner_defects;
        self.has_stray_delivery =
            self.defects.iter().any(|defect| defect.harm.contains(Harm::DELIVERS));
    }

    fn wear(&self) -> (u64, usize) {
        let weight = |it: &Defect| (u64::from(it.switch.0) + 1) * u64::from(it.harm.bits());
        let broad =
            self.defects.iter().filter(|it| it.harm.is_harmful() && it.within == Within::Anywhere);
        (broad.map(weight).sum(), self.misfits.len())
    }

    pub fn finish(&mut self) {
        self.as_drawn = self.wear();
    }

    /// Whether drawing it again may clear more. It needn't be right.
    pub fn has_drifted(&self) -> bool {
        let (defects, misfits) = self.wear();
        defects != self.as_drawn.0 || misfits > self.as_drawn.1 + MOST_MISFITS_APART
    }

    /// Whether so little fits that the chart isn't worth its upkeep.
    pub fn is_overrun(&self) -> bool {
        self.has_too_many_misfits() || self.is_riddled
    }

    pub fn has_too_many_misfits(&self) -> bool {
        self.misfits.len() > MOST_MISFITS
    }

    pub fn has_many_misfits(&self) -> bool {
        self.misfits.len() > MOST_MISFITS_APART
    }

    /// Disjoint parts of a prefix that hold all of it that is in a misfit. `None` if they are many.
    pub fn few_misfits(&self, plane: &Plane, dest: Dest) -> Option<Vec<Dest>> {
        if self.misfits.is_empty() {
            return Some(Vec::new());
        }
        // A misfit sorts before what is inside it, so most prefixes need no look at their classes.
        let mut earlier = self.misfits.range(..=dest).rev().enumerate();
        if earlier.any(|(count, misfit)| count == MOST_MISFITS_APART || misfit.contains(dest))
            && Class::over(plane, dest)
                .levels
                .iter()
                .any(|level| self.misfits.contains(&level.dest))
        {
            return Some(vec![dest]);
        }
        let inside = self.misfits.range(dest..).take_while(|&&misfit| dest.contains(misfit));
        // A family can cost a sketch for each of its leaves, as when a pod's switch loses all uplinks.
        let blocks = plane.routes.leaves().ranks_between(dest.first(), dest.last()).len();
        let most = MOST_MISFITS_APART.max(MISFITS_APART_PER_BLOCK * blocks);
        let mut inside: Vec<Dest> = inside.copied().take(most + 1).collect();
        (inside.len() <= most).then(|| {
            inside.dedup_by(|inner, around| around.contains(*inner));
            inside
        })
    }
}
