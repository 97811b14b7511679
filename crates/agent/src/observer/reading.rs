//! Reads the whole router.
//!
//! A reading takes tens of milliseconds or more. It counts only if nothing but routes changed
//! meanwhile, and says nothing certain of those routes: each may be there as it was before any of
//! its messages, or after.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use hopcheck_model::{Family, Prefix};

use super::{Batch, ObservationGap, ObservedEvent, Observer};
use crate::doubts::Doubt;
use crate::dumps::Dumps;
use crate::events::{How, KernelEvent};
use crate::inputs::InputQueue;
use crate::ipv6_dumps::Ipv6Routes;
use crate::netlink::{self, Dump};
use crate::route::KernelRoute;
use crate::router::Router;
use crate::routes::KernelRoutes;

/// After so many spoiled readings, what waits to be told is given up for a gap.
const MOST_SPOILED: usize = 6;
/// Readings that no event calls for take no more than one part in this many of a core.
const REST: u32 = 10;
/// For a hundredth of a second at either side of its end, a lifetime is listed as none.
const AFTER_EXPIRY: Duration = Duration::from_millis(30);
/// A route that has expired comes back with no message if it is renewed before it is collected.
const WHILE_EXPIRED: Duration = Duration::from_secs(1);
/// The pause after a dump that has failed doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(30)];

/// What the commands and the kernel have listed.
struct Dumped {
    began: Instant,
    expiry: Option<Instant>,
    /// With no routes yet.
    router: Router,
    ipv4: Dump,
    ipv6_began: Instant,
    ipv6: Dump,
}

pub(super) struct RouterReading {
    pub router: Router,
    /// What the kernel announced meanwhile.
    pub meanwhile: Vec<KernelEvent>,
    /// Deletions have torn IPv6's list, and further dumps haven't covered every seam.
    pub may_lack_ipv6: bool,
    pub ended: Instant,
}

/// Tries until it works. The observer tells nothing meanwhile, not even that time has passed, so the
/// switch goes stale. Its events wait.
pub(super) fn until_read<T>(attempt: impl Fn() -> anyhow::Result<T>) -> T {
    let [mut pause, longest] = PAUSES;
    loop {
        match attempt() {
            Ok(dumped) => return dumped,
            Err(error) => {
                tracing::error!("{error:#}; the switch is a blind spot until it can be read")
            }
        }
        std::thread::sleep(pause);
        pause = longest.min(pause * 2);
    }
}

pub(super) fn earliest(a: Option<Instant>, b: Option<Instant>) -> Option<Instant> {
    a.into_iter().chain(b).min()
}

/// When to look whether the route has expired.
pub(super) fn look_after(route: &KernelRoute) -> Option<Instant> {
    route.expiry.0.map(|it| it + AFTER_EXPIRY)
}

/// The earliest at which something may have expired that is looked into at this time.
pub(super) fn expired_since(due: Instant) -> Instant {
    due.checked_sub(2 * AFTER_EXPIRY).unwrap_or(due)
}

impl RouterReading {
    pub fn changed_meanwhile(&self) -> BTreeSet<Prefix> {
        let dst =
            |it: &KernelEvent| if let KernelEvent::Route(it) = it { Some(it.dst) } else { None };
        self.meanwhile.iter().filter_map(dst).collect()
    }

    /// Takes from `known` what the dump may have passed over. Says whether there was any.
    pub fn make_whole(&mut self, known: &KernelRoutes) -> bool {
        let mut has_added = false;
        let all = self.may_lack_ipv6.then(|| known.iter()).into_iter().flatten();
        for (dst, route) in all.filter(|it| it.0.family() == Family::V6 && !it.1.has_expired()) {
            if !self.router.routes.get(dst).iter().any(|it| it.key() == route.key()) {
                let rivals = known.get(dst).iter().filter(|it| it.key() == route.key());
                self.router.routes.edit(dst, |routes| routes.extend(rivals.cloned()));
                has_added = true;
            }
        }
        has_added
    }
}

impl Observer {
    /// Reads until all of `batch` has been told, and there is no gap.
    pub(super) fn read(&mut self, mut batch: Batch, queue: &mut InputQueue) -> anyhow::Result<()> {
        for count in 1.. {
            batch.append(&mut self.events_of(queue.drain()?)?);
            self.apply_what_needs_no_reading(&mut batch)?;
            let earlier = batch.len();
            let reading = self.take_reading(&mut batch, queue)?;
            self.find_used_next_hops(&mut batch);
            let is_spoiled = batch.range(earlier..).any(|it| it.1.spoils_a_reading());
            let is_comparison = self.gap.is_none() && earlier == 0 && !is_spoiled;
            if is_comparison {
                self.compare(reading, std::mem::take(&mut batch))?;
            } else {
                self.apply_what_needs_no_reading(&mut batch)?;
                let bystanders = self.bystanders(&batch, &reading.router);
                let restless =
                    (is_spoiled && count >= MOST_SPOILED).then_some("the router keeps changing");
                if let Some(why) = self.why_unclear(&batch, &bystanders).or(restless) {
                    let at = batch.front().map_or(reading.ended, |it| it.0);
                    self.open_gap(at, ObservationGap::OfStates, why);
                    self.apply_what_needs_no_reading(&mut batch)?;
                }
                match self.gap {
                    Some(gap) => {
                        self.try_to_end(gap, reading, is_spoiled, count >= MOST_SPOILED)?
                    }
                    None if is_spoiled => continue,
                    None => {
                        self.splice(reading, std::mem::take(&mut batch), earlier, &bystanders)?
                    }
                }
            }
            if self.gap.is_none() {
                break;
            }
            // The gap's rule covers the rest, however long that takes.
            self.end_undated();
        }
        Ok(())
    }

    fn dump(&self) -> anyhow::Result<Dumped> {
        let began = Instant::now();
        let mut dumps = Dumps::of_announced()?;
        dumps.extend(&self.polled);
        let expiry = dumps.shortest_lifetime().map(|it| began + it);
        let router = Router::new(dumps, self.zebra.is_none())?;
        let ipv4 = Dump::of_routes(Family::V4)?;
        let (ipv6_began, ipv6) = (Instant::now(), Dump::of_routes(Family::V6)?);
        Ok(Dumped { began, expiry, router, ipv4, ipv6_began, ipv6 })
    }

    /// Adds the events that came meanwhile to `batch`.
    fn take_reading(
        &mut self,
        batch: &mut Batch,
        queue: &mut InputQueue,
    ) -> anyhow::Result<RouterReading> {
        let Dumped { began, mut expiry, mut router, ipv4, ipv6_began, ipv6 } =
            until_read(|| self.dump());
        self.is_unsure = false;
        let mut events = self.events_of(queue.drain()?)?;
        let deletes_ipv6 = |(at, event): &(Instant, ObservedEvent)| {
            let route = event.route().filter(|_| *at >= ipv6_began);
            route.is_some_and(|it| it.how == How::Deleted && it.dst.family() == Family::V6)
        };
        let is_torn = !ipv6.is_in_one_piece() && events.iter().any(deletes_ipv6);
        let completed = is_torn.then(|| until_read(|| Ipv6Routes::completing(&ipv6)));
        if is_torn {
            events.append(&mut self.events_of(queue.drain()?)?);
        }
        let may_lack_ipv6 = completed.as_ref().is_some_and(|it| !it.is_whole());
        let ended = Instant::now();

        self.has_advertised_routes = false;
        // A kernel without IPv6 lists every family instead.
        let mut add = |family, dst: Prefix, route: KernelRoute| {
            self.has_advertised_routes |= route.may_be_advertised();
            if route.has_expired() {
                expiry = earliest(expiry, Some(ended + WHILE_EXPIRED));
            } else if dst.family() == family {
                expiry = earliest(expiry, look_after(&route));
                router.add_dumped(dst, route);
            }
        };
        let whole =
            [(Family::V4, &ipv4)].into_iter().chain((!is_torn).then_some((Family::V6, &ipv6)));
        for (family, dump) in whole {
            for message in dump.messages() {
                let Some((dst, route)) = netlink::route(&message)? else { continue };
                add(family, dst, KernelRoute::new(&route));
            }
        }
        let completed = completed.into_iter().flat_map(|it| it.routes);
        completed.for_each(|(dst, route)| add(Family::V6, dst, route));
        let known = self.router.routes.iter().filter_map(|it| look_after(it.1));
        self.expiry = earliest(expiry, known.filter(|it| *it > began).min());
        self.rested_at = Instant::now() + began.elapsed() * REST;

        let kernels = |it: &(_, ObservedEvent)| {
            if let ObservedEvent::Kernel(it) = &it.1 { Some(it.clone()) } else { None }
        };
        let meanwhile = events.iter().filter_map(kernels).collect();
        batch.append(&mut events);
        Ok(RouterReading { router, meanwhile, may_lack_ipv6, ended })
    }

    /// Of the routes that have messages in the batch, this is found as those are applied.
    fn find_used_next_hops(&self, batch: &mut Batch) {
        if self.gap.is_none() {
            let named = BTreeSet::from_iter(batch.iter().filter_map(|it| Some(it.1.route()?.dst)));
            let count = self.router.routes.count_uses(named.into_iter());
            batch.iter_mut().for_each(|it| it.1.reconfigure_if(|it| count(it) > 0));
        }
    }

    /// Nothing called for the reading, so the messages have the last word on their prefixes.
    fn compare(&mut self, mut reading: RouterReading, batch: Batch) -> anyhow::Result<()> {
        let mut unconfirmed = reading.changed_meanwhile();
        unconfirmed.retain(|&dst| self.router.routes.get(dst) != reading.router.routes.get(dst));
        batch.into_iter().try_for_each(|it| self.apply(it))?;
        if self.gap.is_some() {
            return Ok(());
        }
        for dst in reading.changed_meanwhile() {
            let known = self.router.routes.get(dst);
            let read = reading.router.routes.replace(dst, known.to_vec());
            self.is_unsure |= read != known && unconfirmed.contains(&dst);
        }
        self.is_unsure |= reading.make_whole(&self.router.routes);
        self.adopt(reading.router);
        self.tell_everything(reading.ended)
    }

    /// Every event has been applied to the old state. The new one is the reading, after its messages.
    fn try_to_end(
        &mut self,
        gap: ObservationGap,
        mut reading: RouterReading,
        is_spoiled: bool,
        is_overdue: bool,
    ) -> anyhow::Result<()> {
        let mut is_whole =
            !(is_spoiled || reading.may_lack_ipv6 && gap == ObservationGap::OfRoutes);
        let (changed, routes) = (reading.changed_meanwhile(), &mut reading.router.routes);
        let read = Vec::from_iter(changed.into_iter().map(|dst| (dst, routes.get(dst).to_vec())));
        for event in std::mem::take(&mut reading.meanwhile) {
            is_whole &= match event {
                KernelEvent::Route(event) => routes.apply_kernels(event, true),
                KernelEvent::NextHopDeleted(all) => {
                    all.iter().all(|it| routes.count_uses(std::iter::empty())(it) == 0)
                }
                KernelEvent::Reconfigured(_) => false,
            };
        }
        let is_known = |dst| self.router.routes.get(dst) == routes.get(dst);
        self.is_unsure |=
            read.iter().any(|(dst, read)| routes.get(*dst) != read && !is_known(*dst));
        let at = reading.ended;
        if is_whole {
            self.is_unsure |= reading.make_whole(&self.router.routes);
            self.adopt(reading.router);
            self.gap = None;
            self.end_doubt(at, Doubt::Reading);
            self.tell_everything(at)?;
        } else if self.knows_routes() && self.has_told_tables() {
            self.tell(at, Vec::new());
        } else if self.knows_routes() && is_overdue {
            tracing::warn!("the router keeps changing while it is read");
            self.adopt(reading.router);
            let ops = [self.news()?, vec![Doubt::Reading.begin()]].concat();
            self.tell(at, ops);
        }
        Ok(())
    }

    pub(super) fn adopt(&mut self, mut fresh: Router) {
        if self.zebra.is_some() {
            fresh.routes = std::mem::take(&mut self.router.routes);
        }
        fresh.gateways = std::mem::take(&mut self.router.gateways);
        self.router = fresh;
    }
}
