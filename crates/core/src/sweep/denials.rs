//! The switches whose denies may be root causes for a cube.
//!
//! An ACL that lies on every path by which an entry delivers can't deny what that entry delivers. One
//! pass over the network shows that for nearly all ACLs, where the search would take each entry of each.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;
use hopcheck_model::{Scope, Stage, SwitchId};
use hopcheck_tables::{Budget, Cube, Dest, LayerId, Side::After, Spent, Tables};
use smallvec::{SmallVec, smallvec};

use super::block::{Arc, Block, DENIED, ENDS, NONE, NodeId};
use super::scan::{Classes, MOST_CLASSES, Scan, WORDS, scanned};
use super::values::{End, Guard, Lanes, OPEN, SHUT};
use super::{GaveUp, Proved, Store};
use crate::Sweeping;
use crate::audit::Denier;

/// About the work that one block takes for each switch.
const WORK_PER_SWITCH: usize = 16;

/// Some headers of one VRF and family.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct SweptClasses {
    /// They have the same destinations, and are all inside the fence or all taken to be outside it.
    pub cubes: Vec<Cube>,
    pub is_fenced: bool,
    pub classes: Classes,
    /// Whether every link's ACL is taken to be like its zone's.
    pub trusts_zones: bool,
}

/// The rules of one switch that deny at one stage.
pub(crate) type DenySite = (SwitchId, Denier);

#[derive(Default)]
pub(crate) struct Denials {
    blocks: Vec<Deniers>,
    /// The classes that it says nothing of.
    unknown: BTreeSet<LayerId>,
    /// By class, the blocks that it is in.
    places: HashMap<LayerId, SmallVec<[Lane; 1]>>,
}

struct Lane {
    block: usize,
    lane: usize,
}

struct Deniers {
    layers: Vec<LayerId>,
    by_site: HashMap<DenySite, Lanes<WORDS>>,
}

impl Denials {
    /// The switches whose denies may be causes in one class. `None` if any's may.
    pub fn within(&self, class: LayerId) -> Option<impl Iterator<Item = SwitchId>> {
        let switches =
            self.places.get(&class).into_iter().flatten().flat_map(|&Lane { block, lane }| {
                self.blocks[block]
                    .by_site
                    .iter()
                    .filter(move |it| it.1.has(lane))
                    .map(|(&(switch, _), _)| switch)
            });
        (!self.unknown.contains(&class)).then_some(switches)
    }

    /// The classes of a prefix in which a site's denies may be causes. One may come twice.
    pub fn at(&self, site: DenySite, tables: &Tables, dest: Dest) -> impl Iterator<Item = LayerId> {
        let (layers, over) = (&tables.layers, tables.layers.over(dest));
        let is_near = move |it: &&Deniers| {
            let [first, last] =
                [it.layers[0], it.layers[it.layers.len() - 1]].map(|id| layers[id].dest);
            first.first() <= dest.last() && layers[over].dest <= last
        };
        let blocks = self
            .blocks
            .iter()
            .filter(is_near)
            .filter_map(move |it| Some((it, it.by_site.get(&site)?)));
        let own = blocks.flat_map(|(block, lanes)| {
            block.layers.iter().enumerate().filter(|it| lanes.has(it.0)).map(|it| it.1)
        });
        own.chain(&self.unknown)
            .copied()
            .filter(move |&it| it == over || dest.contains(layers[it].dest))
    }
}

impl SweptClasses {
    /// About what a sweep costs.
    pub fn work(&self, tables: &Tables) -> u64 {
        let blocks =
            self.cubes.iter().map(|it| self.classes.count(tables, it).div_ceil(MOST_CLASSES));
        (blocks.sum::<usize>() * tables.switch_ids().len() * WORK_PER_SWITCH) as u64
    }

    /// No step may be open.
    pub fn denials(
        &self,
        (tables, scope, proved, sweeping): (&Tables, &Scope, &dyn Proved, Sweeping),
        store: &mut Store,
        budget: &mut Budget,
    ) -> Result<Denials, Spent> {
        let (&Self { is_fenced, ref classes, .. }, mut denials) = (self, Denials::default());
        for &cube in &self.cubes {
            let unlike =
                if self.trusts_zones { Vec::new() } else { proved.unlike_their_zones(&cube) };
            let suspect =
                &scanned(cube, (!is_fenced).then(|| unlike.iter().map(|it| it.0).collect()));
            let (proved, most_lanes) = (Some(proved), sweeping.most_lanes);
            let scan = Scan { tables, scope, suspect, classes, proved, is_fenced, most_lanes };
            let mut whole = None;
            denials.unknown.extend(scan.run(store, budget, |block| {
                let whole = *whole.get_or_insert_with(|| block.gates.store.guards.new_symbol());
                let by_site = Mixed::of(block, whole)?.deniers(block)?;
                if !by_site.is_empty() {
                    for (lane, &class) in block.store.layers.iter().enumerate() {
                        let place = Lane { block: denials.blocks.len(), lane };
                        denials.places.entry(class).or_default().push(place);
                    }
                    denials.blocks.push(Deniers { layers: block.store.layers.clone(), by_site });
                }
                Ok(())
            })?);
        }
        Ok(denials)
    }
}

/// The lanes in which one header of an entry may be both delivered and denied.
struct Mixed {
    entries: Vec<(NodeId, Lanes<WORDS>)>,
    /// By the ACL that may deny it.
    by_acl: HashMap<Guard, Lanes<WORDS>>,
    /// Stands for every rule that denies all of the cube. With no symbol, those would hide the others.
    whole: Guard,
}

impl Mixed {
    fn of(block: &mut Block<WORDS>, whole: Guard) -> Result<Self, GaveUp> {
        let tables = block.tables;
        let mut mixed = Self { entries: Vec::new(), by_acl: HashMap::default(), whole };
        block.store.values.omit(&[End::Lost, End::Loops]);
        block.store.values.name_whole_denials(whole);
        // The denies beyond a rewrite have an inquiry of their own.
        block.store.rewrites_deliver = true;
        let mut by_value = HashMap::default();
        for id in tables.switch_ids().filter(|&it| tables.switch(it).wiring(After).has_entries()) {
            for state in block.states(id)?.into_iter().filter(|it| it.is_entry) {
                let node = state.ways.after.1;
                let value = block.value(After, node)?;
                let lanes = *by_value.entry(value).or_insert_with(|| mixed.add(block, value));
                mixed.entries.extend(lanes.any().then_some((node, lanes)));
            }
        }
        Ok(mixed)
    }

    /// Takes in an entry's value, and returns its lanes.
    fn add(&mut self, block: &Block<WORDS>, value: u32) -> Lanes<WORDS> {
        let (items, guards) = (block.store.values.get(value), &block.gates.store.guards);
        let mut all = Lanes::NONE;
        for denied in items.iter().filter(|it| it.end == End::Denied) {
            let mut acls = guards.symbols(denied.guard).iter().filter(|&&it| !guards.is_case(it));
            let acl = acls.next().expect("each denial has a symbol");
            let delivered = items.iter().filter(|it| it.end == End::Delivered);
            for past in delivered.filter(|it| !guards.symbols(it.guard).contains(acl)) {
                *self.by_acl.entry(*acl).or_insert(Lanes::NONE) |= denied.lanes & past.lanes;
                all |= denied.lanes & past.lanes;
            }
        }
        all
    }

    /// The switches that those entries come to, and that have such a deny.
    fn deniers(self, block: &mut Block<WORDS>) -> Result<HashMap<DenySite, Lanes<WORDS>>, GaveUp> {
        let mut deniers = HashMap::default();
        // By node, the lanes that come to it, and those of them that are yet to be sent on.
        let mut reached =
            vec![Lanes::NONE; if self.entries.is_empty() { 0 } else { block.store.nodes.len() }];
        self.entries.iter().for_each(|&(node, lanes)| reached[node as usize] |= lanes);
        let (mut fresh, mut queue) =
            (reached.clone(), VecDeque::from_iter(self.entries.iter().map(|it| it.0)));
        while let Some(node) = queue.pop_front() {
            let own = std::mem::replace(&mut fresh[node as usize], Lanes::NONE);
            let (switch, arcs) =
                (block.store.nodes[node as usize].switch, block.arcs(After, node)?);
            block.gates.work += arcs.len() / 2;
            for place in arcs {
                let arc = block.store.arcs[place];
                let (lanes, to) =
                    (own & block.store.groups[arc.group as usize].lanes, arc.to as usize);
                if arc.to == DENIED || (lanes & self.denied_by(block, arc.acls)).any() {
                    for (end, gate) in gates_of(block, switch, arc) {
                        let denied = lanes & self.denied_by(block, gate);
                        if denied.any() {
                            *deniers.entry(end).or_insert(Lanes::NONE) |= denied;
                        }
                    }
                }
                if arc.to >= ENDS && (lanes - reached[to]).any() {
                    queue.extend((!fresh[to].any()).then_some(arc.to));
                    fresh[to] |= lanes - reached[to];
                    reached[to] |= lanes;
                }
            }
        }
        Ok(deniers)
    }

    /// The lanes in which one of a gate's ACLs may deny what is delivered.
    fn denied_by(&self, block: &Block<WORDS>, gate: Guard) -> Lanes<WORDS> {
        let acls = block.gates.store.guards.symbols(if gate == SHUT { self.whole } else { gate });
        acls.iter().filter_map(|it| self.by_acl.get(it)).fold(Lanes::NONE, |all, &it| all | it)
    }
}

/// What a packet must pass at each end of an arc.
fn gates_of(block: &mut Block<WORDS>, id: SwitchId, arc: Arc) -> SmallVec<[(DenySite, Guard); 2]> {
    let wiring = block.tables.switch(id).wiring(After);
    if arc.port == NONE {
        return smallvec![((id, Denier::Route), SHUT)];
    }
    let leaving = (id, Denier::OutFilter);
    let Some((peer, far)) = wiring.face(arc.port).peer() else {
        return smallvec![(leaving, if arc.to == DENIED { SHUT } else { arc.acls })];
    };
    match block.gates.gate(After, id, Stage::Out, Some(arc.port)) {
        SHUT => smallvec![(leaving, SHUT)],
        // No value has the symbol of an ACL whose link is shut at the far end.
        out if out != OPEN && arc.to == DENIED => {
            smallvec![(leaving, SHUT), ((peer, Denier::InFilter), SHUT)]
        }
        out => smallvec![
            (leaving, out),
            ((peer, Denier::InFilter), block.gates.gate(After, peer, Stage::In, Some(far)))
        ],
    }
}
