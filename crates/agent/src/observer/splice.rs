//! Tells a reading at the time of what called for it, and then the route messages that came after.
//!
//! That can be done if it has one cause: a single message, or those about one interface with nothing
//! between them but the routes that the kernel adds and deletes for it. The state after the cause is
//! the reading, less what the later messages did.

use std::collections::{BTreeMap, HashMap, HashSet};

use hopcheck_model::{Family, Prefix};

use super::bystanders::Bystanders;
use super::reading::RouterReading;
use super::{Batch, ObservedEvent, Observer};
use crate::events::{How, LinkState, RouteEvent};
use crate::inputs::Input;
use crate::route::{DEAD, KernelRoute, LINK_DOWN, RouteIdentity};
use crate::routes::KernelRoutes;

impl Observer {
    /// Why the states that these events led through can't be told. The first is a reconfiguration.
    pub(super) fn why_unclear(
        &self,
        batch: &Batch,
        bystanders: &Bystanders,
    ) -> Option<&'static str> {
        batch.front()?.1.reconfiguration()?;
        let (first, interface) = bystanders.cause(batch);
        let last = batch.iter().rposition(|(_, event)| event.spoils_a_reading())?;
        let mut settings = HashMap::new();
        for (place, (_, event)) in batch.range(..=last).enumerate() {
            let is_part = match (event, event.reconfiguration(), event.route()) {
                (_, Some(it), _) => {
                    (place == first
                        || bystanders.have(it)
                        || interface.is_some() && it.interface == interface)
                        && it
                            .setting
                            .as_ref()
                            .and_then(|own| settings.insert(own, it.may_repeat))
                            .is_none_or(|last| last && it.may_repeat)
                }
                (.., Some(route)) => route.may_follow_from(interface) || route.is_link_local(),
                (ObservedEvent::Other(input), ..) => {
                    !matches!(input, Input::Lost | Input::Zebra(_))
                }
                _ => true,
            };
            if !is_part {
                return Some("several things changed at once");
            }
        }
        match self.turns(batch, bystanders)[..] {
            [] | [_] => None,
            // What it takes along when it is shut stays gone, so the reading still shows that.
            [(0, LinkState::Shut), _] => None,
            _ => Some("a link went down and up"),
        }
    }

    /// The messages with which the link stops or starts working.
    fn turns(&self, batch: &Batch, bystanders: &Bystanders) -> Vec<(usize, LinkState)> {
        let (_, interface) = bystanders.cause(batch);
        let mut is_up = interface.is_some_and(|it| self.router.is_up(it));
        let turns = |&(_, link): &(_, LinkState)| {
            std::mem::replace(&mut is_up, link == LinkState::Up) != is_up
        };
        bystanders.links(batch).filter(turns).collect()
    }

    /// The first `earlier` events came before the reading began.
    pub(super) fn splice(
        &mut self,
        mut reading: RouterReading,
        mut batch: Batch,
        earlier: usize,
        bystanders: &Bystanders,
    ) -> anyhow::Result<()> {
        let (first, interface) = bystanders.cause(&batch);
        let last = batch
            .iter()
            .rposition(|(_, event)| event.reconfiguration().is_some())
            .unwrap_or_default();
        let follows = |(_, event): &&(_, ObservedEvent)| {
            event.route().is_some_and(|it| it.may_follow_from(interface))
        };
        let whole = last + 1 + batch.range(last + 1..earlier).take_while(follows).count();
        let turns = self.turns(&batch, bystanders);
        let time_of =
            |turn: Option<&(usize, LinkState)>| batch[turn.map_or(first, |&(place, _)| place)].0;
        let (first_at, last_at) = (time_of(turns.first()), time_of(turns.last()));
        let reopened = bystanders
            .links(&batch)
            .find(|&(_, link)| turns.len() == 2 && link != LinkState::Shut)
            .map(|(place, _)| place);
        let link = interface.zip(bystanders.links(&batch).last().map(|(_, state)| state));

        let first_part = reopened.unwrap_or(whole);
        self.gather(&mut batch, first_part)?;
        self.is_unsure |= reading.make_whole(&self.router.routes);
        let (changed, may_lack) = (reading.changed_meanwhile(), reading.may_lack_ipv6);
        let read = take_back(&mut reading.router.routes, &self.router.routes, &batch, link);
        let is_doubtful = |dst: &Prefix| read[dst] != reading.router.routes.get(*dst);
        let unconfirmed = HashSet::<Prefix>::from_iter(read.keys().copied().filter(is_doubtful));
        self.adopt(reading.router);
        if reopened.is_some() {
            self.router.held_down = interface;
            self.tell_everything(first_at)?;
            self.gather(&mut batch, whole - first_part)?;
            self.router.held_down = None;
        }
        self.tell_everything(last_at)?;
        batch.into_iter().try_for_each(|it| self.apply(it))?;

        // The reading has the last word on all that had stopped changing when it began.
        let mut has_news = false;
        for (dst, routes) in read {
            if self.router.routes.get(dst) == routes {
                continue;
            } else if changed.contains(&dst) || may_lack {
                self.is_unsure |= unconfirmed.contains(&dst);
            } else {
                self.router.routes.replace(dst, routes);
                has_news = true;
            }
        }
        if has_news {
            self.tell_everything(reading.ended)?;
        }
        Ok(())
    }

    /// Applies so many events, and tells of none.
    fn gather(&mut self, batch: &mut Batch, count: usize) -> anyhow::Result<()> {
        self.is_gathering = true;
        batch.drain(..count).try_for_each(|it| self.apply(it))?;
        self.is_gathering = false;
        Ok(())
    }
}

/// Takes out of a dump what these events did. Returns what it had for their prefixes.
///
/// A route that they name was as `known` has it, unless the kernel had flushed it. `link` is an
/// interface whose state has changed, and with it the flags of its next hops.
fn take_back(
    dump: &mut KernelRoutes,
    known: &KernelRoutes,
    events: &Batch,
    link: Option<(u32, LinkState)>,
) -> BTreeMap<Prefix, Vec<KernelRoute>> {
    let mut firsts: BTreeMap<Prefix, HashMap<RouteIdentity, How>> = BTreeMap::new();
    // The route for a new address is announced after it, and is part of the same change.
    let is_an_addresses =
        |it: &RouteEvent| it.how != How::Deleted && it.route.is_own() && it.route.is_the_kernels();
    for event in
        events.iter().filter_map(|(_, event)| event.route()).filter(|it| !is_an_addresses(it))
    {
        firsts.entry(event.dst).or_default().entry(event.route.key()).or_insert(event.how);
    }
    // Whether a next hop with no carrier is dead is a setting, which the other routes show.
    let flags_in = |family| {
        let (interface, _) =
            link.filter(|&(_, state)| state == LinkState::NoCarrier && !firsts.is_empty())?;
        let mut hops = dump
            .iter()
            .filter(|(dst, _)| dst.family() == family)
            .flat_map(|(_, route)| &route.hops);
        hops.find(|it| it.interface == interface && it.flags & LINK_DOWN != 0)
            .map(|it| it.flags & DEAD)
    };
    let dead = [Family::V4, Family::V6].map(flags_in);
    let reflag = |dst: Prefix, mut route: KernelRoute| {
        let flags = match link.map(|(_, state)| state) {
            Some(LinkState::Up) => 0,
            Some(LinkState::NoCarrier) if route.next_hop_id.is_none() => {
                LINK_DOWN | dead[usize::from(dst.family() == Family::V6)].unwrap_or_default()
            }
            _ => LINK_DOWN | DEAD,
        };
        let changed = link.map(|(interface, _)| interface);
        for hop in route.hops.iter_mut().filter(|hop| Some(hop.interface) == changed) {
            hop.flags = hop.flags & !(LINK_DOWN | DEAD) | flags;
        }
        route
    };
    let take_back = |(dst, firsts): (Prefix, HashMap<RouteIdentity, How>)| {
        let was_there =
            |it: &&KernelRoute| firsts.get(&it.key()).is_some_and(|&how| how != How::First);
        let named = known.get(dst).iter().filter(was_there).map(|it| reflag(dst, it.clone()));
        let others = dump.get(dst).iter().filter(|it| !firsts.contains_key(&it.key())).cloned();
        let routes = others.chain(named).collect();
        (dst, dump.replace(dst, routes))
    };
    firsts.into_iter().map(take_back).collect()
}
