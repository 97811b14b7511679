//! From which switches some headers can come to a step's changes.

use foldhash::HashSet;
use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{Cube, PortId, Probe, Shelf, Side, Switch};

use super::Sifter;
use super::rewritten::outermost;

/// So many longer routes count as one link towards the limit.
const ROUTES_PER_LINK: usize = 8;

/// A path is the same on both sides up to the first switch that has changed.
#[derive(Default)]
pub(super) struct Approach {
    /// From these, any of the headers may come to one.
    pub switches: HashSet<SwitchId>,
    /// From the others, only those of these longer prefixes.
    pub parts: Vec<Cube>,
}

impl Sifter<'_> {
    /// Goes back from the changed switches. `None` if that leads far, or the headers may be rewritten again.
    pub(super) fn approach(&self, cube: &Cube) -> Option<Approach> {
        let (tables, dest) = (self.tables, cube.dest()?);
        (!self.proof.marks.rewrites.carries(cube) && !tables.delta.edited).then_some(())?;
        let (over, probe) = (tables.layers.over(dest), Probe::from(*cube));
        let (chain, has_inner) =
            (tables.layers.chain(over), tables.layers.count_inside(dest, over, 1) > 0);
        let (mut open, mut parts) = (tables.delta.switches.to_vec(), Vec::new());
        let (mut switches, mut links) = (HashSet::from_iter(open.iter().copied()), 0);
        while let Some(id) = open.pop() {
            let wiring = tables.switch(id).wiring(Side::After);
            links += wiring.links.len();
            (links <= self.proof.limits.approach).then_some(())?;
            for (peer, port) in wiring.links.iter().map(|link| wiring.peer(link)) {
                if switches.contains(&peer) {
                    continue;
                }
                let (switch, route) =
                    (tables.switch(peer), tables.longest(Side::After, &chain, peer));
                if route.is_some_and(|it| switch.actions.get(it.1).ports.has(port))
                    || steers(switch, &probe, port)
                {
                    switches.insert(peer);
                    open.push(peer);
                } else if has_inner {
                    let actions = switch.actions.iter().filter(|it| it.1.ports.has(port));
                    let actions = Vec::from_iter(actions);
                    links +=
                        actions.iter().map(|it| it.1.user_bound()).sum::<usize>() / ROUTES_PER_LINK;
                    (links <= self.proof.limits.approach).then_some(())?;
                    let routes = actions.iter().flat_map(|it| tables.layers_with(peer, it.0));
                    let dests =
                        routes.map(|it| tables.layers[it].dest).filter(|&it| dest.contains(it));
                    parts.extend(dests.filter_map(|it| cube.and(&it.into())));
                }
            }
        }
        Some(Approach { switches, parts: outermost(parts) })
    }
}

/// Whether a filter may send some of a cube to a port.
fn steers(switch: &Switch, probe: &Probe, port: PortId) -> bool {
    let (filters, mut sends) = (&switch.filters, false);
    for shelf in
        [Shelf::Steer, Shelf::Closed].into_iter().filter(|&it| filters.count(Stage::In, it) > 0)
    {
        for list in filters.lists(Stage::In) {
            filters.overlapping((list, shelf), probe, |slot, _| {
                sends |= switch.actions.get(filters.entry(slot).action).ports.has(port);
            });
        }
    }
    sends
}
