//! The switches whose denies may be root causes for a cube, outside the fence.
//!
//! An ACL that lies on every path by which an entry delivers can't deny what that entry delivers. One
//! pass over the network shows that for nearly all ACLs, where the search would take each entry of each.

use std::collections::VecDeque;

use foldhash::HashMap;
use hopcheck_model::{Scope, SwitchId};
use hopcheck_tables::{Budget, Cube, Dest, Side::After, Spent, Tables};

use super::block::{Block, DENIED, ENDS, NONE, NodeId};
use super::scan::{MOST_CLASSES, Scan, WORDS};
use super::values::{End, Guard, Lanes, having};
use super::{GaveUp, Proved};
use crate::{Bounds, Core, Kinds, Site, Suspect, Sweeping};

/// About the work that one block takes for each switch.
const WORK_PER_SWITCH: usize = 16;

/// What is asked of [`Core::denials`].
#[derive(Clone, Copy)]
pub struct DenialQuestion<'a> {
    /// It has one VRF and one family.
    pub cube: Cube,
    pub scope: &'a Scope,
    pub proved: &'a dyn Proved,
    /// The ACLs of other switches' links are taken to be like their zones'.
    pub unlike: &'a [SwitchId],
    pub sweeping: Sweeping,
}

impl DenialQuestion<'_> {
    /// About what an answer costs.
    pub fn work(&self, tables: &Tables) -> u64 {
        let dest = self.cube.dest().expect("it has one VRF and one family");
        let inner = tables.layers.count_inside(dest, tables.layers.over(dest), usize::MAX);
        ((1 + inner / MOST_CLASSES) * tables.switch_ids().len() * WORK_PER_SWITCH) as u64
    }
}

pub struct Denials {
    /// By switch, the classes in which its denies may be causes. A list ends once it has too many.
    classes: HashMap<SwitchId, Vec<Dest>>,
    /// Those in which any may be.
    unknown: Vec<Dest>,
    most: usize,
}

impl Denials {
    /// Disjoint prefixes that hold all of a switch's. `None` if they are many.
    pub fn at(&self, switch: SwitchId) -> Option<Vec<Dest>> {
        let own = self.classes.get(&switch).map_or(&[][..], Vec::as_slice);
        let mut all =
            (own.len() + self.unknown.len() <= self.most).then(|| [own, &self.unknown].concat())?;
        all.sort_unstable();
        all.dedup_by(|inner, outer| outer.contains(*inner));
        Some(all)
    }
}

impl Core {
    /// No step may be open.
    pub fn denials(
        &mut self,
        tables: &Tables,
        DenialQuestion { cube, scope, proved, unlike, sweeping }: DenialQuestion,
        budget: &mut Budget,
    ) -> Result<Denials, Spent> {
        let site =
            |&switch| Site { switch, kinds: Kinds::INCONSISTENT, is_dead_end: false, length: None };
        let bounds = Bounds { sites: unlike.iter().map(site).collect(), ..Bounds::default() };
        let suspect = &Suspect { bounds: Some(bounds), ..Suspect::whole(cube, Vec::new()) };
        let Sweeping { most_lanes, most_left: most, .. } = sweeping;
        let scan =
            Scan { tables, scope, suspect, proved: Some(proved), is_fenced: false, most_lanes };
        let mut classes = HashMap::<SwitchId, Vec<Dest>>::default();
        let unknown = scan.run(self, budget, |block| {
            for (switch, lanes) in Mixed::of(block)?.deniers(block)? {
                let own = block.store.layers.iter().enumerate().filter(|it| lanes.has(it.0));
                let known = classes.entry(switch).or_default();
                known.extend(own.map(|it| tables.layers[*it.1].dest).take(most + 1 - known.len()));
            }
            Ok(())
        })?;
        Ok(Denials {
            classes,
            unknown: unknown.iter().map(|&it| tables.layers[it].dest).collect(),
            most,
        })
    }
}

/// The lanes in which one header of an entry may be both delivered and denied.
struct Mixed {
    entries: Vec<(NodeId, Lanes<WORDS>)>,
    /// By the ACL that may deny it.
    by_acl: HashMap<Guard, Lanes<WORDS>>,
    /// Those in which a rule denies all of the cube. That hides which ACLs deny a part.
    by_any: Lanes<WORDS>,
}

impl Mixed {
    fn of(block: &mut Block<WORDS>) -> Result<Self, GaveUp> {
        let tables = block.tables;
        let mut mixed =
            Self { entries: Vec::new(), by_acl: HashMap::default(), by_any: Lanes::NONE };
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
            let Some(acl) = guards.symbols(denied.guard).iter().find(|&&it| !guards.is_case(it))
            else {
                self.by_any |= denied.lanes & having(items, End::Delivered);
                all |= denied.lanes & having(items, End::Delivered);
                continue;
            };
            let delivered = items.iter().filter(|it| it.end == End::Delivered);
            for past in delivered.filter(|it| !guards.symbols(it.guard).contains(acl)) {
                *self.by_acl.entry(*acl).or_insert(Lanes::NONE) |= denied.lanes & past.lanes;
                all |= denied.lanes & past.lanes;
            }
        }
        all
    }

    /// The switches at both ends of each arc that those entries come to, and that has such a deny.
    fn deniers(self, block: &mut Block<WORDS>) -> Result<HashMap<SwitchId, Lanes<WORDS>>, GaveUp> {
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
            for arc in &block.store.arcs[arcs] {
                let (lanes, to) =
                    (own & block.store.groups[arc.group as usize].lanes, arc.to as usize);
                let acls = block.gates.store.guards.symbols(arc.acls);
                let any = self.by_any.when(arc.to == DENIED || !acls.is_empty());
                let denied = lanes
                    & acls.iter().filter_map(|it| self.by_acl.get(it)).fold(any, |a, &b| a | b);
                if denied.any() {
                    let wiring = block.tables.switch(switch).wiring(After);
                    let peer = (arc.port != NONE).then(|| wiring.face(arc.port).peer()).flatten();
                    for end in peer.map(|it| it.0).into_iter().chain([switch]) {
                        *deniers.entry(end).or_insert(Lanes::NONE) |= denied;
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
}
