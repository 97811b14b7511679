//! An audit for only some causes, which looks only where the charts leave room for them.

use hopcheck_model::{Kind, Match, SwitchId};
use smallvec::SmallVec;

use super::{Auditor, Cause, Standing};
use crate::judge::{Area, Upstream};
use crate::kinds::Kinds;
use crate::store::{ClassId, Dest, Plane, Side};
use crate::walk::{Class, Walker};

/// A step with more route edits than this is taken to change every class at their switches.
const MOST_EDITS_APART: usize = 64;
/// How many leaves are tried before their family is.
const MOST_TRIED_FIRST: usize = 4;

pub(crate) type Switches = SmallVec<[SwitchId; 4]>;

pub(crate) struct Quest<'a> {
    /// Those of which any cause is sought.
    pub kinds: Kinds,
    pub is_sought: &'a dyn Fn(&Cause) -> bool,
    /// If only those are sought that the last step brought about.
    pub touch: Option<&'a Touch>,
}

/// A part of one chart's region, in which causes of some kinds may stand.
pub(crate) struct Site {
    pub dest: Dest,
    /// Only among the headers that meet this.
    pub named: Option<Match>,
    pub kinds: Kinds,
    /// All those that are sought, if they can be told.
    pub only: Option<Vec<Cause>>,
    /// Only from the starts of these switches.
    pub from: Option<Vec<SwitchId>>,
    /// Only from upstream of these.
    pub changed: Option<Switches>,
}

impl Site {
    /// Of a prefix that no chart speaks for, unless the step left it as it was.
    pub fn whole(plane: &Plane, dest: Dest, quest: &Quest) -> Option<Self> {
        let is_changed = quest.touch.is_none_or(|it| !it.switches_in(plane, dest).is_empty());
        let (named, only, from, changed) = Default::default();
        is_changed.then_some(Self { dest, named, kinds: quest.kinds, only, from, changed })
    }

    /// Leaves out the starts of all other switches.
    pub fn narrow_to(&mut self, mut switches: Vec<SwitchId>) {
        if let Some(from) = &mut self.from {
            from.sort_unstable();
            switches.retain(|it| from.binary_search(it).is_ok());
        }
        self.from = Some(switches);
    }
}

/// Where a step was, kept until after it is closed.
pub(crate) struct Touch {
    pub areas: SmallVec<[Area; 2]>,
    /// The switches that may handle any class otherwise.
    everywhere: Switches,
    routes: SmallVec<[(Dest, SwitchId); 2]>,
    /// Whether it changed a switch of a cycle. What is left of that may lie anywhere.
    pub is_on_a_cycle: bool,
}

impl Touch {
    /// Of the open step.
    pub fn new(plane: &Plane) -> Self {
        let delta = &plane.delta;
        let mut routes: SmallVec<_> = delta.routes.iter().map(|it| (it.dest, it.switch)).collect();
        let mut everywhere: Switches =
            delta.refiltered.iter().chain(&delta.replugged).copied().collect();
        if routes.len() > MOST_EDITS_APART {
            everywhere.extend(routes.drain(..).map(|(_, switch)| switch));
        }
        everywhere.sort_unstable();
        everywhere.dedup();
        Self { areas: crate::judge::areas(plane), everywhere, routes, is_on_a_cycle: false }
    }

    /// Whether a new cause of this kind must be had from upstream of a changed switch. A loss may come to
    /// count far from a change, which made its header wanted.
    pub fn is_behind(&self, kind: Kind) -> bool {
        kind == Kind::Inconsistent || kind == Kind::Loop && !self.is_on_a_cycle
    }

    pub fn switches(&self) -> impl Iterator<Item = SwitchId> {
        self.everywhere.iter().copied().chain(self.routes.iter().map(|it| it.1))
    }

    /// Those that may handle some of a prefix otherwise than they did.
    pub fn switches_in(&self, plane: &Plane, dest: Dest) -> Switches {
        let is_shadowed = |written: Dest, switch| {
            let class = Class::over(plane, dest);
            class.route(Side::After, switch).is_some_and(|(_, level)| level.dest > written)
        };
        let rerouted = self.routes.iter().filter(|&&(written, switch)| {
            dest.contains(written) || written.contains(dest) && !is_shadowed(written, switch)
        });
        let switches = self.everywhere.iter().copied().chain(rerouted.map(|it| it.1));
        switches.filter(|&it| plane.network().has_switch(it)).collect()
    }
}

impl Auditor<'_> {
    /// The sites of an area, or `None` if the charts don't speak for it.
    pub(super) fn sites(
        plane: &Plane,
        walker: &mut Walker,
        area: &Area,
        quest: &Quest,
    ) -> Option<Vec<Site>> {
        let is_charted = plane.settings.shortcuts && !plane.rewrites.meets(area.dest);
        is_charted.then(|| walker.charts.sites(plane, &mut walker.fans, area.dest, quest))
    }

    /// All the causes that the site at hand may have, if they are known.
    pub(super) fn known_causes(&self) -> Option<&[Cause]> {
        let causes = self.site.as_ref()?.only.as_deref()?;
        causes.iter().all(|it| self.addresses_of(it) >= self.enough_addresses).then_some(causes)
    }

    /// Whether the site at hand can tell nothing more.
    pub(super) fn is_done(&self) -> bool {
        !self.counts && self.known_causes().is_some()
    }

    /// The class's graph, from as few starts as the site allows. Whether a loss counts depends on all.
    pub(super) fn standing<'c>(&mut self, class: &'c Class<'c>) -> Standing<'c> {
        match self
            .site
            .as_ref()
            .filter(|it| !it.kinds.has(Kind::BlackHole))
            .and_then(|it| it.from.as_deref())
        {
            Some(from) => Standing::of_switches(self.walker, class, from),
            None => Standing::new(self.walker, class),
        }
    }

    /// Records the causes that the site may have, among the area's headers.
    pub(super) fn site(&mut self, area: &Area, mut site: Site) {
        let first = Area { dest: site.dest, ..*area }.first_class(self.plane);
        let whole = Class { is_whole_prefix: true, ..first };
        let Some(named) = site.named.map_or(Some(whole.clone()), |it| whole.meeting(&it)) else {
            return;
        };
        // Under a focus a sketch forgets the fence, and suspects each class of a family.
        let focus = named.focus.filter(|_| named.dest.is_host());
        let first = Area { dest: named.dest, focus }.first_class(self.plane);
        if let Some(changed) = site.changed.as_ref().filter(|_| first.dest.is_host()) {
            let most = site.from.as_ref().map_or(self.plane.network().switch_slots() / 8, Vec::len);
            let mut upstream = Upstream::of(changed);
            if upstream.extend(self.walker, &first, most) {
                site.narrow_to(upstream.switches);
            }
        }
        let has_entry = |&switch: &SwitchId| self.walker.sketcher.has_entry(switch);
        if site
            .from
            .as_ref()
            .is_some_and(|it| !it.iter().any(|it| site.kinds.has(Kind::Loop) || has_entry(it)))
        {
            return;
        }
        self.site = Some(site);
        // A fault that a chart foresees usually shows in any class.
        if self.is_large(&first) && !self.counts {
            let leaves = self.plane.routes.leaves().between(first.dest.first(), first.dest.last());
            let leaves = leaves.filter_map(|cell| cell.leaves().next()).map(ClassId::Leaf);
            let is_own = |it: &Class| self.walker.charts.is_one_region(it.dest, first.dest);
            let inside =
                leaves.take(MOST_TRIED_FIRST).map(|leaf| first.inside(leaf)).filter(is_own);
            let tried: Vec<Class> = [first.clone()].into_iter().chain(inside).collect();
            tried.iter().for_each(|class| self.single(class));
        }
        self.family(&first);
        self.site = None;
    }
}
