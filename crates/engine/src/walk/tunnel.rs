//! Where a tunnel ends, by a plain search that builds no graph and needs no sets of headers.

use foldhash::HashMap;
use hopcheck_model::{Action, End, Match, Stage, SwitchId};
use smallvec::SmallVec;

use super::{Class, FanId, GuardId, Spoke, Target, Walker};
use crate::judge::hull;
use crate::store::{Acl, ActionId, Dest, Door, Side, View};

/// A search that goes deeper than this has probably met a loop.
const MOST_HOPS: u32 = 200;

/// A rewrite counts as delivering.
pub(crate) type Ends = SmallVec<[(SwitchId, End); 4]>;

#[derive(Default)]
pub(crate) struct Tunnels {
    /// Graphs leave out the switches inside a tunnel where they can. They then have the same
    /// findings of the three kinds, but no witnesses.
    pub abridged: bool,
    /// For the open step.
    known: HashMap<(Side, Dest, FanId), Option<Ends>>,
    /// For each family, the outer headers last asked about. Then by switch and stage, whether all of its
    /// lists pass them to any end, if that is known.
    passing: [(Match, Vec<[Option<bool>; 2]>); 2],
    /// By fan, the search that last went through it.
    visits: Vec<u64>,
    searches: u64,
}

impl Tunnels {
    pub fn forget_filters(&mut self, switches: &[SwitchId]) {
        for (_, known) in self.passing.iter_mut().filter(|it| !it.1.is_empty()) {
            switches.iter().for_each(|it| _ = known.get_mut(it.index()).map(std::mem::take));
        }
    }

    pub fn forget(&mut self) {
        if !self.known.is_empty() {
            self.known = HashMap::default();
        }
    }
}

/// A depth-first search through switches whose filters pass the whole class. It gives up, with
/// `None`, at any other switch and on a loop.
pub(crate) struct Search<'a, 'p> {
    pub view: View<'p>,
    pub class: &'a Class<'p>,
    /// It gives up at these too.
    pub barred: &'a [SwitchId],
    /// It stops once it has all these.
    pub sought: Option<&'a Ends>,
}

impl Walker {
    /// Whether a door lets through all outer headers of a class, whose focus they are.
    pub(crate) fn passes_outer(
        &mut self,
        view: View,
        class: &Class,
        stage: Stage,
        door: Door,
    ) -> bool {
        let (outer, known) = &mut self.tunnels.passing[class.dest.family() as usize];
        if class.focus.as_ref() != Some(outer) || known.len() <= door.switch.index() {
            *outer = class.focus.unwrap_or_default();
            *known = vec![[None; 2]; view.plane.network().switch_slots()];
        }
        let work_out = || {
            let config = view.config(door.switch);
            let doors = if stage == Stage::In { &config.arrivals } else { &config.departures };
            doors.ways.iter().flat_map(|way| &way.acl).all(|acl| passes_to_any_end(acl, outer))
        };
        let is_refiltered = view.plane.delta.refiltered.binary_search(&door.switch).is_ok();
        !is_refiltered && *known[door.switch.index()][stage as usize].get_or_insert_with(work_out)
            || self.guard(view, class, stage, door) == GuardId::PERMIT
    }

    /// The ends of all paths from a fan, for the outer headers in `underlay`.
    pub(crate) fn tunnel_ends(&mut self, view: View, underlay: &Class, fan: FanId) -> Option<Ends> {
        let side = if view.plane.delta.entangled { view.side } else { Side::After };
        let key = (side, underlay.dest, fan);
        self.tunnels.known.get(&key).cloned().unwrap_or_else(|| {
            let spokes = SmallVec::<[Spoke; 64]>::from_iter(self.fans.spokes(fan));
            // The fan may be a rewrite's own, and ends at its switch would pass for those of the route there.
            let only_links = spokes.iter().all(|spoke| matches!(spoke.to, Target::Door(_)));
            let search = Search { view, class: underlay, barred: &[], sought: None };
            let ends = only_links.then(|| search.beyond(self, spokes)).flatten();
            self.tunnels.known.entry(key).or_insert(ends).clone()
        })
    }
}

/// What the route does to an outer header at a switch where its paths end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Landing {
    /// It is no rewrite, so the packet ends with its header.
    Plain,
    /// It takes the header off, and does nothing else.
    Decap(ActionId),
    OtherRewrite,
}

impl Landing {
    pub fn at(underlay: &Class, side: Side, switch: SwitchId) -> Self {
        let route = underlay.action(side, switch);
        match route.and_then(|id| Some((id, underlay.plane.actions.get(id).rewrite()?))) {
            None => Self::Plain,
            Some((id, rewrite)) if rewrite.only_decaps() => Self::Decap(id),
            Some(_) => Self::OtherRewrite,
        }
    }
}

impl Search<'_, '_> {
    pub fn beyond(
        &self,
        walker: &mut Walker,
        spokes: impl IntoIterator<Item = Spoke>,
    ) -> Option<Ends> {
        walker.tunnels.searches += 1;
        let mut ends = Ends::new();
        spokes.into_iter().try_for_each(|spoke| self.spoke(walker, spoke, 0, &mut ends))?;
        Some(ends)
    }

    fn spoke(&self, walker: &mut Walker, spoke: Spoke, hops: u32, ends: &mut Ends) -> Option<()> {
        if self.sought.is_some_and(|sought| sought.iter().all(|it| ends.contains(it))) {
            return Some(());
        }
        let Search { view, class, .. } = *self;
        let leaves = |door| walker.passes_outer(view, class, Stage::Out, door);
        spoke.departure.is_none_or(leaves).then_some(())?;
        let end = match spoke.to {
            Target::Edge(switch) => (switch, End::Delivered),
            Target::Unlinked(switch) => (switch, End::UnlinkedPort),
            Target::Door(door) => {
                let fan = self.behind(walker, door).filter(|_| hops < MOST_HOPS)?;
                let Some(end) = fan.end() else { return self.fan(walker, fan, hops + 1, ends) };
                (door.switch, end)
            }
        };
        ends.extend((!ends.contains(&end)).then_some(end));
        Some(())
    }

    /// Where the route leads behind a door that passes the class.
    #[inline]
    pub fn behind(&self, walker: &mut Walker, door: Door) -> Option<FanId> {
        let Search { view, class, barred, .. } = *self;
        let is_plain = walker.sketcher.is_unguarded(door)
            || walker.passes_outer(view, class, Stage::In, door)
                && view.doorway(door).barred.is_none();
        (is_plain && !barred.contains(&door.switch))
            .then(|| walker.fans.of_route(view, door.switch, class.action(view.side, door.switch)))
    }

    /// A fan is marked only once it is finished, so a loop runs into the limit on hops.
    fn fan(&self, walker: &mut Walker, fan: FanId, hops: u32, ends: &mut Ends) -> Option<()> {
        if walker.tunnels.visits.get(fan.index()) == Some(&walker.tunnels.searches) {
            return Some(());
        }
        self.view.plane.budget.charge(walker.fans.span(fan).len());
        for place in walker.fans.span(fan) {
            self.spoke(walker, walker.fans.spoke(place), hops, ends)?;
        }
        let Tunnels { visits, searches, .. } = &mut walker.tunnels;
        visits.resize(visits.len().max(fan.index() + 1), 0);
        visits[fan.index()] = *searches;
        Some(())
    }
}

/// True only if the list permits all these headers, whatever their VRF and `dst`.
fn passes_to_any_end(acl: &Acl, outer: &Match) -> bool {
    let mut met = acl.filters.iter().filter(|filter| filter.matching.overlaps(outer));
    let decisive =
        met.find(|it| it.action != Action::Permit || hull(&it.matching, outer) == it.matching);
    decisive.is_none_or(|filter| filter.action == Action::Permit)
}
