//! From which switches some headers can come to a step's changes.

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{Cube, Dest, PortId, Probe, Shelf, Side, Switch};

use super::Sifter;
use super::rewritten::outermost;

/// So many longer routes count as one link towards the limit.
const ROUTES_PER_LINK: usize = 8;

/// The prefixes of the routes that leave by a port, unless they are too many. A step asks about the same
/// few ports for each tunnel end that it touches.
pub(super) type RoutesByPort = HashMap<(SwitchId, PortId), Option<Vec<Dest>>>;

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
                    let mut known = self.routes_by_port.borrow_mut();
                    let routes = known
                        .entry((peer, port))
                        .or_insert_with(|| self.routes_by(peer, port))
                        .as_ref()?;
                    links += routes.len() / ROUTES_PER_LINK;
                    (links <= self.proof.limits.approach).then_some(())?;
                    let dests = routes.iter().copied().filter(|&it| dest.contains(it));
                    parts.extend(dests.filter_map(|it| cube.and(&it.into())));
                }
            }
        }
        Some(Approach { switches, parts: outermost(parts) })
    }

    fn routes_by(&self, switch: SwitchId, port: PortId) -> Option<Vec<Dest>> {
        let actions = self.tables.switch(switch).actions.iter();
        let actions = Vec::from_iter(actions.filter(|it| it.1.ports.has(port)));
        let most: usize = actions.iter().map(|it| it.1.user_bound()).sum();
        (most / ROUTES_PER_LINK <= self.proof.limits.approach).then_some(())?;
        let routes = actions.iter().flat_map(|it| self.tables.layers_with(switch, it.0));
        Some(routes.map(|it| self.tables.layers[it].dest).collect())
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
