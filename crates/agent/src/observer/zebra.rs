//! Takes routes from zebra's stream. Until it has sent them all, they lie under an unmodelled rule.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use hopcheck_feeds::is_forwarded;
use hopcheck_model::{Family, Prefix, Tables};

use super::reading::until_read;
use super::{Observer, TICK};
use crate::doubts::Doubt;
use crate::events::{How, RouteEvent};
use crate::fpm::ZebraProbes;
use crate::netlink::{self, DELETE_NEXT_HOP, DELETE_ROUTE, Dump, NEW_NEXT_HOP, NEW_ROUTE};
use crate::next_hops::{NextHops, UNSENT};
use crate::route::KernelRoute;
use crate::router::Router;
use crate::vty;

/// Zebra doesn't mark the end of the routes that it sends on connecting, and rests for a second
/// whenever its buffer is full. They have ended when the table has grown by few prefixes in this long.
/// Only the time counts in which zebra has nothing else to do, answers questions, and doesn't rest.
const SETTLED: Duration = Duration::from_secs(3);
const FEW_PREFIXES: usize = 100;
/// It has only stalled if the kernel has routes of FRR's that it hasn't sent. Another may have put
/// those there, so they are given up after this long.
const LONGEST_STALL: Duration = Duration::from_secs(120);
/// The kernel's numbers for the protocols of FRR's daemons.
const FRR_PROTOCOLS: [RangeInclusive<u8>; 3] = [11..=11, 42..=42, 186..=198];
/// Zebra's thread that writes the stream.
const WRITER: &str = "dplane_fpm_nl";
/// Zebra must answer once in each such part of the calm, which is as long as one of its rests.
const ASK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Zebra {
    stage: ZebraState,
    next_hops: NextHops,
}

#[derive(Default)]
enum ZebraState {
    #[default]
    Away,
    Sending(Sending),
    Whole,
}

struct Sending {
    peer: ZebraProbes,
    /// The table has had about so many prefixes for this long, as of then.
    prefixes: usize,
    calm: Duration,
    at: Instant,
    /// How often zebra has answered in that time, with this count of its rests.
    answers: u32,
    rests: Option<u64>,
    has_warned: bool,
    /// The prefixes, with their tables, that it has lacked at every look into the kernel.
    lacking: Option<Lacking>,
    looks: u32,
}

type Lacking = BTreeSet<(u32, Prefix)>;

/// What FRR has put into the kernel's VRFs, and zebra hasn't sent.
fn unsent_routes(router: &Router) -> anyhow::Result<Lacking> {
    let mut all = Lacking::new();
    for family in Family::ALL {
        for message in Dump::of_routes(family)?.messages() {
            let Some((dst, route)) = netlink::route(&message)? else { continue };
            let route = KernelRoute::new(&route);
            if FRR_PROTOCOLS.iter().any(|it| it.contains(&route.protocol))
                && is_forwarded(dst)
                && !router.may_be_for_rules(dst, &route)
                && !router.routes.get(dst).iter().any(|it| it.table == route.table)
            {
                all.insert((route.table, dst));
            }
        }
    }
    Ok(all)
}

impl Sending {
    fn new(peer: ZebraProbes, at: Instant) -> Sending {
        let (prefixes, calm, answers, rests, has_warned, lacking, looks) = Default::default();
        Sending { peer, prefixes, calm, at, answers, rests, has_warned, lacking, looks }
    }

    fn begin_calm(&mut self) {
        (self.calm, self.answers, self.looks) = (Duration::ZERO, 0, 0);
    }

    /// Whether zebra has sent all, now that the router has these routes of its.
    fn has_ended(&mut self, router: &Router, now: Instant) -> bool {
        if now - self.at >= TICK {
            // A time in which the agent was held up says nothing of zebra.
            let time = (now - std::mem::replace(&mut self.at, now)).min(10 * TICK);
            if !self.peer.process.as_ref().is_some_and(|it| it.is_occupied(WRITER)) {
                self.calm += time;
            }
        }
        let prefixes = router.routes.prefixes().len();
        if prefixes > self.prefixes + FEW_PREFIXES {
            self.prefixes = prefixes;
            self.begin_calm();
        }
        if self.calm >= ASK_EVERY * (self.answers + 1) {
            self.ask();
        }
        self.calm >= SETTLED * (self.looks + 1) && self.has_the_kernels_routes(router)
    }

    fn ask(&mut self) {
        self.answers += 1;
        let Some(path) = &self.peer.vty else { return };
        let rests = vty::buffer_full_hits(path).inspect_err(|error| {
            if !std::mem::replace(&mut self.has_warned, true) {
                let path = path.display();
                tracing::warn!(%path, %error, "zebra's routes count only once it answers; see --fpm-vty");
            }
        });
        let earlier = std::mem::replace(&mut self.rests, rests.ok());
        if self.rests.is_none() || self.rests != earlier {
            self.begin_calm();
        }
    }

    fn has_the_kernels_routes(&mut self, router: &Router) -> bool {
        // A route that has come since the first look is news on its way, and no part of the table.
        let mut unsent = until_read(|| unsent_routes(router));
        unsent.retain(|it| self.lacking.as_ref().is_none_or(|all| all.contains(it)));
        self.looks += 1;
        let Some((_, dst)) = self.lacking.insert(unsent).first() else { return true };
        let is_overdue = self.calm >= LONGEST_STALL;
        if is_overdue {
            tracing::warn!(%dst, "zebra hasn't sent all that the kernel has of FRR's");
        }
        is_overdue
    }
}

impl Zebra {
    pub fn has_sent_all(&self) -> bool {
        matches!(self.stage, ZebraState::Whole)
    }
}

impl Observer {
    pub(super) fn handle_zebra_connected(&mut self, at: Instant, peer: ZebraProbes) {
        let stage = ZebraState::Sending(Sending::new(peer, at));
        self.forget_zebras_routes(at, Zebra { stage, ..Zebra::default() });
    }

    pub(super) fn handle_zebra_gone(&mut self, at: Instant) {
        self.forget_zebras_routes(at, Zebra::default());
    }

    fn forget_zebras_routes(&mut self, at: Instant, next: Zebra) {
        self.zebra = Some(next);
        self.router.routes = Default::default();
        self.doubt_without_zebra(at);
    }

    /// The routes are then neither gone nor unchanged: they aren't known.
    pub(super) fn doubt_without_zebra(&mut self, at: Instant) {
        if !self.knows_routes() && !Doubt::Zebra.is_in(&self.tables) {
            self.tell(at, vec![Doubt::Zebra.begin()]);
        }
    }

    pub(super) fn see_if_zebra_has_settled(&mut self) -> anyhow::Result<()> {
        let Some(Zebra { stage, .. }) = &mut self.zebra else { return Ok(()) };
        let now = Instant::now();
        if let ZebraState::Sending(sending) = stage
            && sending.has_ended(&self.router, now)
        {
            *stage = ZebraState::Whole;
            self.end_doubt(now, Doubt::Zebra);
            self.tell_everything(now)?;
        }
        Ok(())
    }

    /// A route whose next hops have yet to come stays as it was told, under its rule. Were it taken to
    /// deliver meanwhile, the addresses in it that lead nowhere would seem to be lost when they came.
    pub(super) fn with_routes_as_told(&self, mut tables: Tables) -> Tables {
        let waiting =
            tables.unmodelled.values().filter(|it| it.why == UNSENT && self.has_told_tables());
        for key in waiting.filter_map(|it| Some((it.matching.vrf?, it.matching.dst?.as_prefix()?)))
        {
            match self.tables.routes.get(&key) {
                Some(action) => tables.routes.insert(key, action.clone()),
                None => tables.routes.remove(&key),
            };
        }
        tables
    }

    /// One frame is one change: zebra replaces a route by deleting and adding it.
    pub(super) fn handle_frame(&mut self, at: Instant, frame: &[u8]) -> anyhow::Result<()> {
        let Some(Zebra { next_hops, .. }) = &mut self.zebra else { return Ok(()) };
        let (mut events, mut moved) = (Vec::new(), BTreeSet::new());
        for message in netlink::split(frame) {
            match message.message_type() {
                NEW_ROUTE | DELETE_ROUTE => events.extend(RouteEvent::parse(&message)?),
                kind @ (NEW_NEXT_HOP | DELETE_NEXT_HOP) => {
                    moved.extend(next_hops.handle(message.payload(), kind == NEW_NEXT_HOP)?);
                }
                _ => {}
            }
        }
        let all = self.router.routes.iter().take_while(|_| !moved.is_empty());
        let users = all.filter(|it| it.1.next_hop_id.is_some_and(|id| moved.contains(&id)));
        let again = |(dst, route): (_, &KernelRoute)| RouteEvent {
            dst,
            route: route.clone(),
            how: How::Replaced,
        };
        events.splice(0..0, users.map(again));
        for RouteEvent { route, .. } in &mut events {
            if let Some(id) = route.next_hop_id {
                route.hops = next_hops.resolve(id);
            }
        }
        self.change_routes(at, events)
    }
}
