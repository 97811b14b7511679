//! Clears one class by arguments that stay near the change, and read no ACL's entries.
//!
//! A new finding needs a path over a link or to an end that a changed rule has gained, or the loss of a
//! delivery over one that it has lost. Each argument either shows that such a path is harmless, or swaps a
//! part of it for one that the other side has, which leaves it one such link fewer. So each changed switch
//! is cleared by itself.
//!
//! - **Floors by kind.** Only a kind's own sites cause it, and only those of loops lead uphill. So a state
//!   that is no higher than those reaches none, however many other sites there are.
//! - **One clean path.** All of a state's paths that meet no uneven site end alike, or in a fault. So one
//!   that ends in no fault shows what they deliver and deny.
//! - **Detours.** A link leads, at once or by one more switch, to states that the other side leads to, past
//!   the same ACLs. That needs no proof. It says nothing of loops, since a new link on a cycle is a finding.
//!   A switch that lost every packet needs none for links to switches that start all packets themselves.
//!
//! The step edits no filter, its switches make U-turns, and no rewrite or leak bears on the suspect. Each
//! argument reads routes, and leaves [claims](super::claims), which the filters that forward must pass too.

use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{
    ActionId, Chain, Dest, Label, LayerId, List, PortId, PortMask, Shelf, Side, Sided, Tables,
};
use smallvec::SmallVec;

use super::claims::{Change, Claim, Claims, rewrites};
use super::floor::{label, leads_downhill};
use super::gates::has_steers;
use super::{Proved, Sweep};
use crate::{Bounds, Kinds, Suspect};
use Side::{After, Before};

/// How many links a walk may follow, and how many of them in a row.
const MOST_LINKS: usize = 4096;
const DEEPEST: usize = 256;
/// How many next hops the switch on a detour may have.
const WIDEST_DETOUR: usize = 32;
/// For so many links, detours are tried before the sites are read.
const FEW_LINKS: usize = 4;
/// So many sites are read before anything else, since a class may hide all those of a kind.
const FEW_SITES: usize = 32;

const FAULTS: Kinds = Kinds::LOOP.union(Kinds::BLACK_HOLE);

#[derive(Clone, Copy, Default)]
struct Stamps {
    /// The last class in which it was a site, and of which kinds.
    site: (u32, Kinds),
    /// The last walk that came to it.
    walk: u32,
}

#[derive(Clone, Copy)]
struct Shown {
    switch: SwitchId,
    kinds: Kinds,
    /// `None` if its states have several.
    height: Option<u32>,
    is_lasting: bool,
}

#[derive(Default)]
pub(super) struct Store {
    pub claims: Claims,
    /// The longer prefixes of the filters that have failed a claim. Their classes are still to be cleared.
    pub steered: Vec<Dest>,
    stamps: Vec<Stamps>,
    stamp: u32,
    /// The sites that the class doesn't hide.
    sites: Vec<Shown>,
}

pub(super) struct Local<'a, 's> {
    sweep: Sweep<'a>,
    tables: &'a Tables,
    proved: &'a dyn Proved,
    bounds: &'a Bounds,
    store: &'s mut Store,
    chain: Chain,
    /// The stamp of the class's sites, once they have been read.
    class: Option<u32>,
    /// The switches whose route has changed.
    changed: SmallVec<[SwitchId; 2]>,
    pub work: usize,
}

/// What is the same all along a search for a clean path.
#[derive(Clone, Copy)]
struct Path {
    /// It must be there on these.
    sides: Sided<bool>,
    /// Whether it must pass no link that the step has added, even beneath the floor.
    is_old: bool,
    floor: Option<u32>,
    walk: u32,
}

pub(super) fn may_argue(tables: &Tables, suspect: &Suspect) -> bool {
    suspect.bounds.is_some()
        && !suspect.leaks
        && suspect.rewriters.iter().all(|it| it.1.is_empty())
        && tables.delta.filters.is_empty()
        && tables.delta.switches.iter().all(|&it| tables.switch(it).wiring(After).u_turns)
}

impl<'a, 's> Local<'a, 's> {
    /// Only for a sweep that has a proof, and [may argue](may_argue).
    pub fn new(sweep: Sweep<'a>, store: &'s mut Store, layer: LayerId) -> Self {
        let (tables, given) = (sweep.tables, sweep.proved.zip(sweep.suspect.bounds.as_ref()));
        let (proved, bounds) = given.expect("it may argue");
        if store.stamp > u32::MAX / 2 {
            (store.stamp, store.stamps) = (0, Vec::new());
        }
        store.stamps.resize(store.stamps.len().max(tables.switch_ids().len()), Stamps::default());
        let (chain, changed) = (tables.layers.chain(layer), SmallVec::new());
        Self { sweep, tables, proved, bounds, store, chain, class: None, changed, work: 0 }
    }

    /// Returns the kinds that it can't clear in a prefix of the class, and adds the claims of the others.
    pub fn argue(&mut self, dest: Dest, mut kinds: Kinds) -> Kinds {
        let tables = self.tables;
        if self.bounds.sites.len() <= FEW_SITES {
            self.read_sites();
            kinds &= self.store.sites.iter().map(|it| it.kinds).collect::<Kinds>();
            self.store.claims.is_siteless = kinds.is_empty();
        }
        let cube = self.sweep.suspect.cube.and(&dest.into());
        let Some(cube) = cube.filter(|_| !kinds.is_empty()) else { return Kinds::empty() };
        let mut left = Kinds::empty();
        let holds = self.tries(|own| {
            let mut changes = SmallVec::<[(SwitchId, Change); 2]>::new();
            for &id in &tables.delta.switches {
                let actions = own.actions(id);
                if rewrites(tables, id, actions) {
                    return false;
                }
                let change = Change::of(tables, id, actions);
                own.claim(id, Claim::Changes(change.clone()));
                changes.extend((!change.is_within(&Change::default())).then_some((id, change)));
            }
            own.changed.extend(changes.iter().map(|it| it.0));
            changes.iter().for_each(|(id, change)| left |= own.clear(*id, change, kinds - left));
            let Store { claims, steered, .. } = &mut *own.store;
            left != kinds && claims.admit_filters(tables, cube, (steered, &mut own.work))
        });
        if holds { left } else { kinds }
    }

    /// Returns the kinds that one switch's change may have.
    fn clear(&mut self, id: SwitchId, change: &Change, kinds: Kinds) -> Kinds {
        let (Change { gained, lost, .. }, mut left) = (change, Kinds::empty());
        if kinds.contains(Kinds::LOOP) && !self.tries(|it| it.misses(id, gained, Kinds::LOOP)) {
            left |= Kinds::LOOP;
        }
        if kinds.contains(Kinds::BLACK_HOLE) {
            let by_sites = |it: &mut Self| {
                !(change.gains_a_loss && it.kinds_at(id).contains(Kinds::BLACK_HOLE))
                    && it.misses(id, gained, Kinds::BLACK_HOLE)
            };
            // A dead end counts even for a header that is never delivered.
            let Sweep { fence, suspect, .. } = self.sweep;
            let is_fenced = fence.iter().any(|it| it.overlaps(&suspect.cube));
            let detour = (!change.gains_a_loss).then_some((After, gained, is_fenced));
            let is_old = !change.gains_a_loss && self.tries(|it| it.only_joins_others(id, gained))
                || self.either(id, detour, by_sites);
            left |= Kinds::BLACK_HOLE.when(!is_old);
        }
        if !((kinds & FAULTS) - left).is_empty() {
            let detour = Some((Before, lost, false));
            let is_kept = !change.loses_an_exit
                && self.either(id, detour, |it| it.keeps_its_deliveries(id, lost));
            left |= (kinds & FAULTS).when(!is_kept);
        }
        if kinds.contains(Kinds::INCONSISTENT) {
            let detour = (!change.gains_an_end).then_some((After, gained, false));
            let is_old = self.either(id, detour, |it| it.had_its_outcome(id, gained));
            left |= Kinds::INCONSISTENT.when(!is_old);
        }
        left
    }

    /// Tries detours for some links, and an argument from the sites, with the cheaper first.
    fn either(
        &mut self,
        id: SwitchId,
        detour: Option<(Side, &PortMask, bool)>,
        by_sites: impl FnOnce(&mut Self) -> bool,
    ) -> bool {
        let by_detours = |own: &mut Self| detour.is_some_and(|it| own.has_detours(id, it));
        match detour.is_some_and(|it| it.1.len() <= FEW_LINKS) {
            true => self.tries(by_detours) || self.tries(by_sites),
            false => self.tries(by_sites) || self.tries(by_detours),
        }
    }

    /// An argument that fails leaves no claims.
    fn tries(&mut self, argument: impl FnOnce(&mut Self) -> bool) -> bool {
        let known = (self.store.claims.len(), self.store.steered.len());
        let holds = argument(self);
        if !holds {
            self.store.claims.truncate(known.0);
            self.store.steered.truncate(known.1);
        }
        holds
    }

    fn claim(&mut self, id: SwitchId, claim: Claim) {
        self.store.claims.of_rules.push((id, claim));
    }

    /// Makes a claim, and says whether the class's own route passes it.
    fn require(&mut self, id: SwitchId, claim: Claim) -> bool {
        let passes = claim.admits(self.tables, id, self.actions(id));
        self.claim(id, claim);
        passes
    }

    fn actions(&mut self, id: SwitchId) -> Sided<ActionId> {
        let (tables, chain) = (self.tables, &self.chain);
        let action =
            |side| tables.longest(side, chain, id).map_or(ActionId::PLACEHOLDER, |it| it.1);
        self.work += 4;
        let after = action(After);
        Sided { before: if tables.switch(id).is_touched { action(Before) } else { after }, after }
    }

    fn live_links(&mut self, side: Side, id: SwitchId) -> PortMask {
        let (action, tables) = (self.actions(id)[side], self.tables);
        tables.live_ports(side, id, action).and(&tables.switch(id).wiring(side).links)
    }

    fn peer(&self, id: SwitchId, link: PortId) -> (SwitchId, PortId) {
        self.tables.switch(id).wiring(After).peer(link)
    }

    fn new_stamp(&mut self) -> u32 {
        self.store.stamp += 1;
        self.store.stamp
    }

    fn is_new_to(&mut self, walk: u32, id: SwitchId) -> bool {
        std::mem::replace(&mut self.store.stamps[id.index()].walk, walk) != walk
    }
}

/// Detours.
impl Local<'_, '_> {
    /// Whether the other side has a detour for each of some links on one side.
    fn has_detours(
        &mut self,
        id: SwitchId,
        (side, links, is_fenced): (Side, &PortMask, bool),
    ) -> bool {
        if links.is_empty() {
            return true;
        }
        let (filters, other) =
            (&self.tables.switch(id).filters, if side == After { Before } else { After });
        let spare = self.live_links(other, id);
        links.iter().all(|link| {
            let leaves_alike = |&own: &PortId| {
                filters.lists(Stage::Out).all(|it| it.binds(Some(own)) == it.binds(Some(link)))
            };
            let (fit, end) = (spare.iter().filter(leaves_alike), self.peer(id, link));
            self.work += 1 + spare.len() / 4;
            let twin = fit.clone().find(|&it| self.arrive_alike(self.peer(id, it), end));
            let port = twin.or_else(|| {
                let onward = self.live_links(side, end.0);
                (onward.len() <= WIDEST_DETOUR && self.is_open(end.0, is_fenced)).then_some(())?;
                self.require(end.0, Claim::Relays(side, onward.clone())).then_some(())?;
                fit.clone().find(|&it| {
                    let by = self.peer(id, it).0;
                    self.is_open(by, is_fenced)
                        && self.tries(|own| own.leads_alike((other, by), (end.0, &onward)))
                })
            });
            let sides = Sided::from_fn(|it| it == other);
            port.is_some_and(|it| self.require(id, Claim::Has(sides, it)))
        })
    }

    /// Whether a switch lost every packet before, and some links lead only to switches that start every packet
    /// themselves. Its entries then had a loss, and the places beyond were reached anyway.
    fn only_joins_others(&mut self, id: SwitchId, links: &PortMask) -> bool {
        !links.is_empty()
            && self.require(id, Claim::LostAll)
            && links.iter().all(|link| {
                let (peer, tables) = (self.peer(id, link).0, self.tables);
                let (switch, onward) = (tables.switch(peer), self.live_links(After, peer));
                let denies = |list: &List| list.has(Shelf::Deny) || list.has(Shelf::Fenced);
                // A packet that a filter takes must go where the switch's own do.
                let (sides, all) = (Sided { before: false, after: true }, onward.iter());
                let mut needed = all.take_while(|_| has_steers(switch));
                switch.wiring(After).is_source
                    && switch.wiring(After).u_turns
                    && !switch.filters.lists(Stage::In).any(|it| it.ports.is_none() && denies(it))
                    && needed.all(|it| self.require(peer, Claim::Has(sides, it)))
                    // A loss at once would be a dead end only for the packet that has crossed the link.
                    && self.require(peer, Claim::Relays(After, onward.clone()))
            })
    }

    /// Whether a switch sends, on one side, to all the states that some of another's links lead to.
    fn leads_alike(
        &mut self,
        (side, by): (Side, SwitchId),
        (id, links): (SwitchId, &PortMask),
    ) -> bool {
        let (own, sides) = (self.live_links(side, by), Sided::from_fn(|it| it == side));
        links.iter().all(|link| {
            self.work += own.len() / 4;
            let port =
                own.iter().find(|&it| self.arrive_alike(self.peer(by, it), self.peer(id, link)));
            port.is_some_and(|it| self.require(by, Claim::Has(sides, it)))
        })
    }

    fn arrive_alike(&self, own: (SwitchId, PortId), other: (SwitchId, PortId)) -> bool {
        own.0 == other.0 && {
            let switch = self.tables.switch(own.0);
            switch.wiring(After).u_turns && switch.ingress(own.1) == switch.ingress(other.1)
        }
    }

    /// Whether a switch lets every packet by.
    fn is_open(&self, id: SwitchId, is_fenced: bool) -> bool {
        let switch = self.tables.switch(id);
        let has =
            |shelf| [Stage::In, Stage::Out].iter().any(|&it| switch.filters.count(it, shelf) > 0);
        switch.wiring(After).u_turns && !has(Shelf::Deny) && !(is_fenced && has(Shelf::Fenced))
    }
}

/// Floors.
impl Local<'_, '_> {
    fn read_sites(&mut self) -> u32 {
        if let Some(class) = self.class {
            return class;
        }
        let (tables, class) = (self.tables, self.new_stamp());
        self.store.sites.clear();
        self.work += self.bounds.sites.len() * 2;
        for site in self.bounds.sites.iter().filter(|it| !it.is_hidden(tables, &self.chain)) {
            let (switch, kinds, height) = (site.switch, site.kinds, self.height(site.switch));
            let own = &mut self.store.stamps[switch.index()].site;
            *own = (class, kinds | own.1.when(own.0 == class));
            let is_lasting = site.length.is_none() || tables.switch(switch).is_touched;
            self.store.sites.push(Shown { switch, kinds, height, is_lasting });
        }
        *self.class.insert(class)
    }

    /// `None` if it is no site.
    fn site_at(&mut self, id: SwitchId) -> Option<Kinds> {
        let (class, own) = (self.read_sites(), self.store.stamps[id.index()].site);
        (own.0 == class).then_some(own.1)
    }

    fn kinds_at(&mut self, id: SwitchId) -> Kinds {
        self.site_at(id).unwrap_or_default()
    }

    /// `None` if its states have several.
    fn height(&self, id: SwitchId) -> Option<u32> {
        (!self.proved.has_steered_states(id)).then(|| label(self.tables, &self.chain, id).height)
    }

    /// The sites of some kinds, or with all kinds every site.
    fn sites_of(sites: &[Shown], kinds: Kinds) -> impl Iterator<Item = &Shown> {
        sites.iter().filter(move |it| kinds.is_all() || it.kinds.intersects(kinds))
    }

    /// The least height of those, if it is known.
    fn floor(&mut self, kinds: Kinds) -> Option<u32> {
        self.read_sites();
        self.work += self.store.sites.len() / 8;
        let heights = Self::sites_of(&self.store.sites, kinds).map(|it| it.height);
        heights.min().unwrap_or(Some(u32::MAX)).filter(|_| self.sweep.settings.has_floor)
    }

    fn claim_the_floor(&mut self, kinds: Kinds) {
        let lasting = Self::sites_of(&self.store.sites, kinds).filter(|it| it.is_lasting);
        self.store.claims.lasting.extend(lasting.map(|it| it.switch));
    }

    /// Whether a walk can stop at a switch that is none of a floor's sites.
    fn stops_at(&mut self, id: SwitchId, floor: Option<u32>) -> bool {
        let height = label(self.tables, &self.chain, id).height;
        let stops = Some(height) <= floor
            && height != Label::NONE.height
            && leads_downhill(self.tables, self.proved, id);
        self.work += 2;
        self.store.claims.stops.extend(stops.then_some((id, Label { height, colour: 0 })));
        stops
    }

    /// Whether some of a switch's links lead to no site of a kind, after the step.
    fn misses(&mut self, id: SwitchId, links: &PortMask, kind: Kinds) -> bool {
        if links.is_empty() {
            return true;
        } else if !self.bounds.is_downhill {
            return false;
        }
        self.read_sites();
        if Self::sites_of(&self.store.sites, kind).next().is_none() {
            return true;
        }
        let (minded, known) = (kind | Kinds::LOOP, self.store.claims.stops.len());
        let (floor, walk, mut followed) = (self.floor(minded), self.new_stamp(), 0);
        let mut open = Vec::from_iter(links.iter().map(|it| self.peer(id, it).0));
        while let Some(id) = open.pop() {
            let own = self.kinds_at(id);
            if own.intersects(kind) {
                return false;
            } else if !self.is_new_to(walk, id)
                || !own.intersects(minded) && self.stops_at(id, floor)
            {
                continue;
            }
            let onward = self.live_links(After, id);
            (followed, self.work) = (followed + onward.len(), self.work + onward.len() / 4);
            open.extend(onward.iter().map(|it| self.peer(id, it).0));
            if followed > MOST_LINKS || !self.require(id, Claim::Within(onward)) {
                return false;
            }
        }
        if self.store.claims.stops.len() > known {
            self.claim_the_floor(minded);
        }
        true
    }
}

/// One clean path.
impl Local<'_, '_> {
    /// Whether a switch gains no delivery and no denial, by some links or by itself.
    fn had_its_outcome(&mut self, id: SwitchId, gained: &PortMask) -> bool {
        // Unless the step is steady, the proof speaks only of what is there after it.
        let sides = Sided { before: true, after: !self.bounds.is_steady };
        self.is_even(id)
            && self.misses(id, gained, Kinds::INCONSISTENT)
            && self.has_a_clean_path(id, sides)
    }

    /// Whether a switch still delivers all that it did by some links.
    fn keeps_its_deliveries(&mut self, id: SwitchId, lost: &PortMask) -> bool {
        // The proof has checked every port that an action names, whether it is up or not.
        let delta = &self.tables.delta;
        let only_sets_ports = delta.routes.is_empty() && delta.groups.is_empty();
        self.is_even(id)
            && (self.bounds.is_steady || only_sets_ports)
            && self.misses(id, lost, Kinds::INCONSISTENT)
            && self.has_a_clean_path(id, Sided { before: false, after: true })
    }

    fn is_even(&mut self, id: SwitchId) -> bool {
        self.bounds.is_downhill && !self.kinds_at(id).contains(Kinds::INCONSISTENT)
    }

    /// Whether a path that is there on some sides leads from a switch past all uneven sites, and to no fault.
    fn has_a_clean_path(&mut self, id: SwitchId, sides: Sided<bool>) -> bool {
        // A longer prefix may have fewer changed switches, but no more.
        let others =
            SmallVec::<[_; 2]>::from_iter(self.changed.iter().copied().filter(|&it| it != id));
        let is_old = sides.before && sides.after && !others.is_empty();
        let heights = others.iter().filter(|_| is_old).map(|&it| self.height(it));
        let floor = heights.min().unwrap_or(Some(u32::MAX)).min(self.floor(Kinds::all()));
        let (path, known) =
            (Path { sides, is_old, floor, walk: self.new_stamp() }, self.store.claims.stops.len());
        self.is_new_to(path.walk, id);
        let is_found = self.goes_on(id, path, 0);
        if is_found && self.store.claims.stops.len() > known {
            self.claim_the_floor(Kinds::all());
            self.store.claims.lasting.extend(others.into_iter().filter(|_| is_old));
        }
        is_found
    }

    fn goes_on(&mut self, id: SwitchId, path: Path, depth: usize) -> bool {
        let (tables, actions, Path { sides, .. }) = (self.tables, self.actions(id), path);
        // It may pass a site, but not end there.
        let may_end = depth > 0 && self.site_at(id).is_none();
        if may_end && Claim::HasOrEnds(sides, None).admits(tables, id, actions) {
            self.claim(id, Claim::HasOrEnds(sides, None));
            return true;
        }
        let side = if sides.after { After } else { Before };
        let links =
            tables.ports(side, id, actions[side]).and(&tables.switch(id).wiring(side).links);
        let link = links.iter().filter(|_| depth < DEEPEST).find(|&link| {
            let peer = self.peer(id, link).0;
            let site = self.site_at(peer);
            let may_stop = site.is_none() && !(path.is_old && self.changed.contains(&peer));
            !site.is_some_and(|it| it.contains(Kinds::INCONSISTENT))
                && Claim::Has(sides, link).admits(tables, id, actions)
                && self.is_new_to(path.walk, peer)
                && (may_stop && self.stops_at(peer, path.floor)
                    || self.goes_on(peer, path, depth + 1))
        });
        let claim =
            |it| if may_end { Claim::HasOrEnds(sides, Some(it)) } else { Claim::Has(sides, it) };
        link.map(|it| self.claim(id, claim(it))).is_some()
    }
}
