//! Takes routes from zebra's stream. Until it has sent them all, they lie under an unmodelled rule.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::{Observer, TICK};
use crate::doubts::Doubt;
use crate::events::{How, RouteEvent};
use crate::netlink::{self, DELETE_NEXT_HOP, DELETE_ROUTE, NEW_NEXT_HOP, NEW_ROUTE};
use crate::next_hops::NextHops;
use crate::route::Route;

/// Zebra doesn't mark the end of the routes that it sends on connecting, and rests for a second
/// whenever its buffer is full. They have ended when the table has grown by few prefixes in this long.
const SETTLED: Duration = Duration::from_secs(3);
const FEW_PREFIXES: usize = 100;

#[derive(Default)]
pub(super) struct Zebra {
    stage: Stage,
    next_hops: NextHops,
}

#[derive(Default)]
enum Stage {
    #[default]
    Away,
    /// The table has had about so many prefixes for this long, as of then.
    Sending {
        prefixes: usize,
        calm: Duration,
        at: Instant,
    },
    Whole,
}

impl Zebra {
    pub fn has_sent_all(&self) -> bool {
        matches!(self.stage, Stage::Whole)
    }
}

impl Observer {
    pub(super) fn handle_zebra(&mut self, at: Instant, is_connected: bool) {
        let stage = match is_connected {
            true => Stage::Sending { prefixes: 0, calm: Duration::ZERO, at },
            false => Stage::Away,
        };
        self.zebra = Some(Zebra { stage, ..Zebra::default() });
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
        let Stage::Sending { prefixes, calm, at } = stage else { return Ok(()) };
        let (now, count) = (Instant::now(), self.router.routes.prefixes().len());
        // A time in which the agent was held up says nothing of zebra.
        *calm += (now - std::mem::replace(at, now)).min(10 * TICK);
        if count > *prefixes + FEW_PREFIXES {
            (*prefixes, *calm) = (count, Duration::ZERO);
        } else if *calm >= SETTLED {
            *stage = Stage::Whole;
            self.end_doubt(now, Doubt::Zebra);
            self.tell_everything(now)?;
        }
        Ok(())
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
        let again = |(dst, route): (_, &Route)| RouteEvent {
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
