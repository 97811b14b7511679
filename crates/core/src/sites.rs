//! Shows that a node reaches no site: forward from the node, or backward from the sites.
//!
//! Paths fan out, and longer prefixes lead everywhere, so a change far from a fault is best shown to be
//! so by the few nodes that lead to the fault.

use hopcheck_tables::Side;
use smallvec::SmallVec;

use crate::argument::{Claim, Role};
use crate::examine::{Examiner, MOST_SITES, kinds_of};
use crate::graph::NodeId;
use crate::reach::{Goal, Seen};
use crate::upstream::Region;
use crate::{Kinds, Site};

/// A node of a narrow cube that leads over no more links than this is followed forward.
const MOST_LINKS_AHEAD: usize = 48;
/// How many links the nodes that lead to the sites may have, for a narrow cube and for a broad one.
const MOST_LINKS_BEHIND: [usize; 2] = [1_500, 12_000];
/// Up to so many sites are each shown to be harmless, sooner than all that lies upstream of a change.
const MOST_SITES_TO_CLEAR: usize = 64;

/// The regions that have been sought, by their side and their sites' kinds.
pub(crate) type Regions = SmallVec<[(Side, Kinds, Option<Region>); 2]>;

impl Examiner<'_, '_> {
    /// The place of the region of all that lead to a site of these kinds, if it is small.
    pub(crate) fn region(&mut self, side: Side, kinds: Kinds) -> Option<usize> {
        self.region_of(self.given.sites, side, kinds)
    }

    /// Likewise for other sites. All of one cube's calls must name the same, or none.
    pub(crate) fn region_of(
        &mut self,
        sites: Option<&[Site]>,
        side: Side,
        kinds: Kinds,
    ) -> Option<usize> {
        let sites = sites.filter(|_| !self.changed.has_rewrites)?;
        let sites = sites.iter().filter(|site| site.kinds.intersects(kinds));
        let kinds = sites.clone().fold(Kinds::empty(), |all, site| all | site.kinds) & kinds;
        let known = self.regions.iter().position(|it| (it.0, it.1) == (side, kinds));
        let place = known.unwrap_or_else(|| {
            let most = self.given.scaled(MOST_LINKS_BEHIND[usize::from(self.given.is_broad)]);
            let region = (sites.clone().count() * 16 <= most).then(|| {
                let seeds = sites.flat_map(|site| self.reach.graph.nodes_at(site.switch));
                let seeds: SmallVec<[NodeId; 8]> = seeds.collect();
                Region::before(self.reach, side, &seeds, most)
            });
            self.regions.push((side, kinds, region.flatten()));
            self.regions.len() - 1
        });
        self.regions[place].2.is_some().then_some(place)
    }

    /// The nodes of a region, with the claim that no others lead into it.
    pub(crate) fn claim_region(&mut self, place: usize) -> &Region {
        let region = self.regions[place].2.as_mut().expect("it was found to be small");
        region.claim(&mut self.reach.graph, self.argument);
        region
    }

    /// Whether a node reaches no site of these kinds, where that is best shown from the sites. If so,
    /// that is claimed.
    pub(crate) fn is_outside(&mut self, side: Side, node: NodeId, kinds: Kinds) -> bool {
        if self.given.sites.is_none() || !self.given.is_broad && self.leads_to_few(side, node) {
            return false;
        }
        let Some(place) = self.region(side, kinds) else { return false };
        let is_outside = self.regions[place].2.as_ref().is_some_and(|it| !it.has(node));
        if is_outside {
            self.claim_region(place);
        }
        is_outside
    }

    /// Whether a changed node is at no site and has no arc to a node that leads to one, on either side. If
    /// so, that is claimed. It may be one that no packet comes to, and so that no region holds.
    pub(crate) fn leads_away_from_the_sites(&mut self, node: NodeId) -> bool {
        if self.reach.is_site(self.reach.graph.node(node).switch) {
            return false;
        }
        let mut avoided = |side| {
            let place = self.region(side, Kinds::all())?;
            let (region, arcs) =
                (self.regions[place].2.as_ref()?, self.reach.graph.arcs(side, node));
            arcs.iter().all(|arc| !region.has(arc.to)).then_some((side, place))
        };
        let Some(before) = avoided(Side::Before) else { return false };
        let Some(after) = avoided(Side::After) else { return false };
        for (side, place) in [before, after] {
            self.claim_region(place);
            self.argument.claim_as(side, node, Claim::Misses(Goal::Site), Role::Root);
        }
        true
    }

    /// Whether the sites of a fault are few, and no entry's path has it at any. If so, that is claimed.
    /// A mark is often a false alarm, and the whole network may lie upstream of it.
    pub(crate) fn are_sites_harmless(&mut self, fault: Goal) -> bool {
        let Some(sites) = self.given.sites.filter(|_| !self.changed.has_rewrites) else {
            return false;
        };
        let sites = sites.iter().filter(|site| site.kinds.contains(kinds_of(fault)));
        let are_harmless =
            |own: &mut Self| {
                sites.clone().all(|site| match fault {
                    Goal::Loop => own.reach.graph.nodes_at(site.switch).into_iter().all(|node| {
                        !own.argument.rely(own.reach, Side::After, node, fault, Role::Any)
                    }),
                    _ => own.loss_at(Side::After, site.switch, fault).is_none(),
                })
            };
        sites.clone().count() <= MOST_SITES_TO_CLEAR
            && self.without_claims(are_harmless)
            && are_harmless(self)
    }

    /// Whether the sites of a fault are few, and plainly none has it, as where they deny the packet. If so,
    /// that is claimed.
    pub(crate) fn sites_miss(&mut self, fault: Goal) -> bool {
        let is_moot = self.changed.gaining.is_empty() && self.changed.losing.is_empty();
        let sites = self
            .given
            .sites
            .filter(|_| !self.changed.has_rewrites && !is_moot && self.given.is_part);
        let Some(sites) = sites else { return false };
        let sites = sites.iter().filter(|site| site.kinds.contains(kinds_of(fault)));
        if sites.clone().count() > MOST_SITES {
            return false;
        }
        let nodes = sites.flat_map(|site| self.reach.graph.nodes_at(site.switch));
        let nodes: SmallVec<[NodeId; 8]> = nodes.collect();
        nodes.iter().all(|&node| {
            self.leads_to_few(Side::After, node) && !self.reach.ask(Side::After, node, fault)
        }) && nodes
            .iter()
            .all(|&node| !self.argument.rely(self.reach, Side::After, node, fault, Role::Any))
    }

    /// Whether a node reaches no site at all. If so, that is claimed.
    pub(crate) fn misses_the_sites(&mut self, side: Side, node: NodeId, role: Role) -> bool {
        self.is_outside(side, node, Kinds::all())
            || !self.reach.ask(side, node, Goal::Site)
                && !self.argument.rely(self.reach, side, node, Goal::Site, role)
    }

    pub(crate) fn leads_to_few(&mut self, side: Side, root: NodeId) -> bool {
        let (graph, mut seen) = (&mut self.reach.graph, Seen::default());
        let (mut open, mut links) = (SmallVec::<[NodeId; 16]>::new(), 0);
        let mut met = SmallVec::<[NodeId; 8]>::from_slice(&[root]);
        loop {
            for node in met.drain(..).filter(|&it| seen.insert(it)) {
                links += graph.legs(side, node).iter().map(|leg| leg.onward.len()).sum::<usize>();
                if links > self.given.scaled(MOST_LINKS_AHEAD) {
                    return false;
                }
                open.push(node);
            }
            let Some(node) = open.pop() else { return true };
            met.extend(graph.arcs(side, node).iter().map(|it| it.to));
        }
    }
}
