//! The prefixes that a changed switch has to do with.
//!
//! A change of filters or ports names whole VRFs, but most switches handle few of a tenant's prefixes,
//! and few tunnels pass a rack. These lists come from the routes of the switch and of its peers.

use foldhash::HashMap;
use hopcheck_model::{Action, SwitchId};

use crate::chart::steering;
use crate::store::{ActionId, ClassId, Dest, Plane, Rule, Side};
use crate::walk::{Class, Fans, Target};

/// With more switches than this that steer to one another, all prefixes are taken to be in use.
const MOST_STEERING: usize = 16;

/// Parts of one prefix. Each method gives `None` once that would be all of it.
pub(super) struct Usage<'a> {
    plane: &'a Plane,
    within: Dest,
    parts: Vec<Dest>,
    /// Whether filters steer the other destinations at or to a changed switch.
    pub is_steered: bool,
    /// Whether they may start at one that has no route for them.
    pub is_unrouted: bool,
}

impl<'a> Usage<'a> {
    pub fn new(plane: &'a Plane, within: Dest) -> Self {
        Self { plane, within, parts: Vec::new(), is_steered: false, is_unrouted: false }
    }

    /// The prefixes that the step wrote, and those for which a switch with other filters or ports than
    /// it had sends packets on, or is sent them.
    ///
    /// For any other destination such a switch ends every path itself, or steers it to one that does.
    /// Only packets that start there meet its `in` filters, so no route that rewrites has a part in that.
    pub fn of_step(plane: &'a Plane, fans: &mut Fans, within: Dest) -> Option<Self> {
        let (delta, mut usage) = (&plane.delta, Self::new(plane, within));
        delta.routes.iter().try_for_each(|edit| usage.add(edit.dest))?;
        for &switch in &delta.replugged {
            match usage.add_steered(switch) {
                Some(()) => usage.add_replugged(switch)?,
                None => usage.add_handled(fans, switch)?,
            }
        }
        delta.refiltered.iter().try_for_each(|&switch| usage.add_handled(fans, switch))?;
        Some(usage)
    }

    /// Parts, and some sorted switches. Packets for other destinations meet a change only at one of those,
    /// and no route or filter of a peer sends them there.
    pub fn arriving(
        plane: &'a Plane,
        fans: &mut Fans,
        within: Dest,
    ) -> Option<(Self, Vec<SwitchId>)> {
        let (delta, mut usage) = (&plane.delta, Self::new(plane, within));
        let mut changed = delta.refiltered.clone();
        let written = delta.routes.iter().filter(|edit| usage.add(edit.dest).is_none());
        changed.extend(written.map(|edit| edit.switch));
        for &switch in &delta.replugged {
            // A link matters to few routes at its upper end, and few packets pass its lower one.
            let mut own = Self::new(plane, within);
            let is_listed = own.add_steered(switch).and_then(|()| own.add_replugged(switch));
            match is_listed.filter(|()| own.parts.len() <= plane.settings.fewest_together.pow(2)) {
                Some(()) => usage.parts.append(&mut own.parts),
                None => changed.push(switch),
            }
        }
        changed.sort_unstable();
        changed.dedup();
        for &switch in &changed {
            usage.add_sent_to(fans, switch)?;
            let peers = &plane.view(Side::After).config(switch).peers;
            peers.iter().try_for_each(|&peer| usage.add_steered(peer))?;
        }
        Some((usage, changed))
    }

    /// Sorted and disjoint.
    pub fn into_parts(mut self) -> Vec<Dest> {
        self.parts.sort_unstable();
        self.parts.dedup_by(|inside, around| around.contains(*inside));
        self.parts
    }

    pub fn add(&mut self, dest: Dest) -> Option<()> {
        (!dest.contains(self.within)).then_some(())?;
        self.parts.extend(self.within.contains(dest).then_some(dest));
        Some(())
    }

    /// What the switch's filters do more to than permit and deny, on either side.
    fn add_steered(&mut self, switch: SwitchId) -> Option<()> {
        let (plane, within) = (self.plane, self.within);
        let configs = [Side::Before, Side::After].map(|side| plane.view(side).config(switch));
        let steered = configs.into_iter().filter(|config| !config.plain_doors);
        steered
            .flat_map(|config| steering(config, within))
            .try_for_each(|it| self.add(Dest { prefix: it.matching.dst?.enclosing(), ..within }))
    }

    /// What the switch's routes may send out of other ports than they did.
    fn add_replugged(&mut self, switch: SwitchId) -> Option<()> {
        let (plane, mut known) = (self.plane, HashMap::default());
        self.add_routes(&[switch], |Rule { action, .. }| {
            *known.entry(action).or_insert_with(|| is_replugged(plane, switch, action))
        })
    }

    /// What its peers' routes send to the switch.
    fn add_sent_to(&mut self, fans: &mut Fans, switch: SwitchId) -> Option<()> {
        let plane = self.plane;
        let peers = &plane.view(Side::After).config(switch).peers;
        // Most of a peer's routes have the action of the one before.
        let mut last = [None; 64];
        self.add_routes(peers, |rule| {
            let last = &mut last[rule.switch.index() % last.len()];
            *last = last.filter(|&(action, _)| action == rule.action);
            last.get_or_insert_with(|| (rule.action, leads_to(plane, fans, rule, switch))).1
        })
    }

    /// What is sent to the switch or on from it, and likewise for those that it steers to or is steered to by.
    fn add_handled(&mut self, fans: &mut Fans, switch: SwitchId) -> Option<()> {
        let (plane, within) = (self.plane, self.within);
        let (mut linked, mut done) = (vec![switch], 0);
        while let Some(&switch) = linked.get(done) {
            done += 1;
            let peers = &plane.view(Side::After).config(switch).peers;
            let goes_on = |rule: Rule| {
                !matches!(plane.actions.get(rule.action), Action::Deliver | Action::Deny)
            };
            self.add_routes(&[switch], goes_on)?;
            self.add_sent_to(fans, switch)?;
            if self.add_steered(switch).is_none() {
                self.is_steered = true;
                let configs = [Side::Before, Side::After].map(|it| plane.view(it).config(switch));
                let mut filters = configs.into_iter().flat_map(|config| steering(config, within));
                filters.all(|filter| filter.action.rewrite().is_none()).then_some(())?;
                self.add_routes(peers, goes_on)?;
            }
            for &peer in peers.iter() {
                if !linked.contains(&peer) && self.add_steered(peer).is_none() {
                    linked.push(peer);
                }
            }
            (linked.len() <= MOST_STEERING).then_some(())?;
        }
        self.is_unrouted |= !plane.view(Side::After).config(switch).entries.is_empty()
            && Class::over(plane, within).action(Side::After, switch).is_none();
        Some(())
    }

    /// The prefixes of those routes of some switches that pass the test. Shorter ones come first.
    fn add_routes(
        &mut self,
        switches: &[SwitchId],
        mut test: impl FnMut(Rule) -> bool,
    ) -> Option<()> {
        let (routes, within) = (&self.plane.routes, self.within);
        let (first, over) = routes.class_over(within);
        let trunks = routes.outward(Some(over)).chain(routes.trunks_in(within));
        let shared = trunks.map(ClassId::Trunk).chain([first]).map(|id| (id, switches));
        let leaves = switches.chunks(1).flat_map(|switch| {
            let cells = routes.leaves().column_within(switch[0], within);
            cells.flat_map(|cell| cell.leaves()).map(move |leaf| (ClassId::Leaf(leaf), switch))
        });
        for (class, switches) in shared.chain(leaves) {
            let (dest, rules) = routes.dest_and_rules(class);
            let rule = |&switch: &SwitchId| Some(Rule { switch, action: rules.get(switch)? });
            if switches.iter().filter_map(rule).any(&mut test) {
                self.add(dest)?;
            }
        }
        Some(())
    }
}

/// Whether a route may leave by other ports than it did.
pub(super) fn is_replugged(plane: &Plane, switch: SwitchId, action: ActionId) -> bool {
    let (delta, action) = (&plane.delta, plane.actions.get(action).forwarding());
    let is_regrouped = matches!(action, Action::Group(id)
        if delta.regrouped.iter().any(|edit| edit.switch == switch && edit.id == *id));
    is_regrouped
        || plane.view(Side::After).ports_of(switch, action).is_some_and(|named| {
            delta.reported.iter().any(|(own, port)| *own == switch && named.contains(port))
        })
}

/// Whether a route sends packets to a switch after the open step, rewritten or not.
pub(super) fn leads_to(plane: &Plane, fans: &mut Fans, rule: Rule, to: SwitchId) -> bool {
    let view = plane.view(Side::After);
    let fan = match plane.actions.get(rule.action).rewrite().and_then(|it| it.then.as_ref()) {
        Some(then) => fans.of_action(view, rule.switch, then, None),
        None => fans.of_route(view, rule.switch, Some(rule.action)),
    };
    fans.spokes(fan).any(|spoke| matches!(spoke.to, Target::Door(door) if door.switch == to))
}
