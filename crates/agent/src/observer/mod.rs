//! Follows the router, and says what each event does to its tables.
//!
//! A route message is applied as it is. Everything else makes it read the whole state again: the
//! kernel removes routes with no message when a link or a next hop goes, and drops messages when it
//! has too many. Route and link messages that come during a reading are still told one by one, each
//! at its own time. Where a state may have gone unseen even so, that is told too.

mod reading;

use std::collections::BTreeSet;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use hopcheck_model::{Op, Prefix, Tables};
use netlink_packet_route::route::RouteType;
use tokio::sync::mpsc::Sender;

use crate::dumps::Dumps;
use crate::events::{Events, RouteEvent};
use crate::fpm::NextHops;
use crate::inputs::{Input, Timed};
use crate::neighbours::Neighbours;
use crate::netlink::{self, DELETE_NEXT_HOP, DELETE_ROUTE, NEW_NEXT_HOP, NEW_ROUTE};
use crate::reporter::{unchecked, unknown_tables};
use crate::router::{Route, Router};

const TICK: Duration = Duration::from_millis(10);
/// Zebra doesn't mark the end of the routes that it sends on connecting. This much quiet does.
const SETTLED: Duration = Duration::from_millis(500);
const ZEBRA: &str = "zebra";

/// The first has the whole tables. One with no operations says that nothing happened until then.
pub struct Observation {
    pub at: Instant,
    pub ops: Vec<Op>,
}

pub type Observations = Sender<Observation>;

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Kernel,
    ZebraGone,
    /// Zebra is sending its routes, and last did at this time.
    ZebraSettling(Instant),
    Zebra,
}

/// An input, with the kernel's datagram parsed.
enum Event {
    Kernel(Events),
    Other(Input),
}

pub struct Observer {
    source: Source,
    router: Router,
    polled: Dumps,
    next_hops: NextHops,
    listener: Option<(Neighbours, Observations)>,
    /// As the listener has been told.
    tables: Tables,
    /// When a message came whose effect only a reading can tell.
    unclear: Option<Instant>,
    /// Routes changed during the last reading, so another is due once they stand still.
    is_unsure: bool,
    /// The settings that changed during the last reading, which may not have seen that.
    unread: Vec<Vec<u8>>,
}

impl Observer {
    /// Fails if the router can't be read.
    pub fn new(has_fpm: bool, polled: Dumps) -> anyhow::Result<Observer> {
        let source = if has_fpm { Source::ZebraGone } else { Source::Kernel };
        let (router, next_hops, tables) =
            (Router::read(false, &polled)?.0, Default::default(), Default::default());
        Ok(Observer {
            source,
            router,
            polled,
            next_hops,
            listener: None,
            tables,
            unclear: None,
            is_unsure: false,
            unread: Vec::new(),
        })
    }

    pub fn must_have(&self, port: &str) -> anyhow::Result<()> {
        let is_there = self.router.interfaces().interfaces.contains_key(port);
        anyhow::ensure!(is_there, "this router has no port {port:?}; use a name from `ip link`");
        Ok(())
    }

    pub fn addresses(&self) -> BTreeSet<std::net::IpAddr> {
        let interfaces = self.router.interfaces().interfaces.values();
        interfaces.flat_map(|it| &it.addresses).map(|it| it.ip).collect()
    }

    pub fn run(mut self, inputs: &Receiver<Timed>) -> anyhow::Result<()> {
        loop {
            let quiet = Instant::now();
            match inputs.recv_timeout(TICK) {
                Ok(input) => self.handle(input, inputs),
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                Err(RecvTimeoutError::Timeout) if self.is_unsure => {
                    self.handle((quiet, Input::Compare), inputs)
                }
                Err(RecvTimeoutError::Timeout) => self.handle_quiet(quiet),
            }?;
        }
    }

    /// Without zebra it says nothing, not even that time has passed, so the switch goes stale.
    fn handle_quiet(&mut self, quiet: Instant) -> anyhow::Result<()> {
        match self.source {
            Source::ZebraSettling(last) if quiet > last + SETTLED => {
                self.source = Source::Zebra;
                return self.tell_everything(quiet);
            }
            Source::Kernel | Source::Zebra => self.tell(quiet, Vec::new()),
            _ => {}
        }
        Ok(())
    }

    fn handle(&mut self, (at, input): Timed, inputs: &Receiver<Timed>) -> anyhow::Result<()> {
        let event = self.event_of(input)?;
        let is_comparison = matches!(event, Event::Other(Input::Compare));
        let mut batch = vec![(at, event)];
        if !batch[0].1.reconfigures() && !is_comparison {
            self.apply(batch.remove(0))?;
            if self.unclear.is_none() {
                return Ok(());
            }
        }
        while self.read(std::mem::take(&mut batch), inputs)? {}
        Ok(())
    }

    fn event_of(&mut self, input: Input) -> anyhow::Result<Event> {
        Ok(match input {
            Input::Kernel(datagram) => {
                let mut events = Events::parse(&datagram)?;
                if self.source != Source::Kernel {
                    events.reconfigures |= events.routes.drain(..).any(|it| it.route.is_own());
                }
                Event::Kernel(events)
            }
            Input::Polled(dumps) => {
                self.polled = dumps;
                Event::Other(Input::Changed("what is polled"))
            }
            other => Event::Other(other),
        })
    }

    /// Does what can be done with no reading.
    fn apply(&mut self, (at, event): (Instant, Event)) -> anyhow::Result<()> {
        match event {
            Event::Kernel(Events { routes, links, .. }) => {
                for (index, is_up) in links {
                    if self.router.hold(index, is_up) {
                        self.tell_everything(at)?;
                    }
                }
                self.change_routes(at, routes)?;
            }
            Event::Other(Input::Zebra(frame)) => self.handle_frame(at, &frame)?,
            Event::Other(Input::Begin(neighbours, observations)) => {
                self.listener = Some((neighbours, observations));
                self.tables = Tables::default();
            }
            Event::Other(Input::Neighbours(news)) => {
                if self.listener.as_mut().is_some_and(|it| it.0.handle_news(news)) {
                    self.tell_everything(at)?;
                }
            }
            Event::Other(Input::ZebraConnected) => {
                (self.router.routes, self.next_hops) = Default::default();
                self.source = Source::ZebraSettling(at);
            }
            // The routes are then neither gone nor unchanged: they aren't known.
            Event::Other(Input::ZebraGone) => {
                self.source = Source::ZebraGone;
                if self.tables != Tables::default() && !self.tables.unmodelled.contains_key(ZEBRA) {
                    self.tell(
                        at,
                        vec![unknown_tables(ZEBRA, "the agent has lost zebra's stream of routes")],
                    );
                }
            }
            Event::Other(_) => {}
        }
        Ok(())
    }

    /// One frame is one change: zebra replaces a route by deleting and adding it.
    fn handle_frame(&mut self, at: Instant, frame: &[u8]) -> anyhow::Result<()> {
        let (mut routes, mut moved) = (Vec::new(), BTreeSet::new());
        for message in netlink::split(frame) {
            match message.message_type() {
                NEW_ROUTE | DELETE_ROUTE => routes.extend(RouteEvent::parse(&message)?),
                kind @ (NEW_NEXT_HOP | DELETE_NEXT_HOP) => {
                    moved.extend(self.next_hops.handle(message.payload(), kind == NEW_NEXT_HOP)?);
                }
                _ => {}
            }
        }
        for (&dst, known) in self.router.routes.iter().take_while(|_| !moved.is_empty()) {
            let users =
                known.iter().filter(|it| it.next_hop_id.is_some_and(|id| moved.contains(&id)));
            let again = |route: &Route| RouteEvent {
                dst,
                route: route.clone(),
                is_new: true,
                is_alone: true,
                was_absent: false,
            };
            routes.splice(0..0, users.map(again));
        }
        for RouteEvent { route, .. } in &mut routes {
            match route.next_hop_id.map(|id| self.next_hops.resolve(id)) {
                Some(Some(hops)) => route.hops = hops,
                Some(None) if route.kind == RouteType::Unicast => route.kind = RouteType::BlackHole,
                _ => {}
            }
        }
        if let Source::ZebraSettling(last) = &mut self.source {
            *last = at;
        }
        self.change_routes(at, routes)
    }

    fn change_routes(&mut self, at: Instant, events: Vec<RouteEvent>) -> anyhow::Result<()> {
        let is_told = self.knows_routes() && !events.is_empty();
        let prefixes: BTreeSet<Prefix> = events.iter().map(|it| it.dst).collect();
        let before =
            (is_told && self.router.can_lower_apart(&events)).then(|| self.lower(&prefixes));
        for event in events {
            if self.source != Source::Kernel {
                self.router.apply_zebras(event);
            } else if !self.router.apply_kernels(event) {
                self.unclear.get_or_insert(at);
            }
        }
        match before.map(|before| (before, self.lower(&prefixes))) {
            // The filters make way for an unmodelled route.
            Some((before, after))
                if before.unmodelled == after.unmodelled || self.tables.filters.is_empty() =>
            {
                self.tell(at, before.ops_to_reach(&after))
            }
            _ if is_told => self.tell_everything(at)?,
            _ => {}
        }
        Ok(())
    }

    fn knows_routes(&self) -> bool {
        matches!(self.source, Source::Kernel | Source::Zebra)
    }

    fn lower(&self, prefixes: &BTreeSet<Prefix>) -> Tables {
        let around = self.listener.as_ref().and_then(|it| it.0.surroundings());
        around.map(|it| self.router.route_tables(prefixes, it)).unwrap_or_default()
    }

    fn tell_everything(&mut self, at: Instant) -> anyhow::Result<()> {
        let knows_routes = self.knows_routes();
        let Some((neighbours, _)) = self.listener.as_mut().filter(|_| knows_routes) else {
            return Ok(());
        };
        let (interfaces, around) = neighbours.declare(self.router.interfaces());
        let (mut tables, local) = self.router.tables(around)?;
        // A link that is shut loses its IPv6 addresses, and they must stay a link's.
        (tables.local, tables.interfaces) = (self.tables.local.clone(), interfaces);
        local.iter().filter(|op| !neighbours.has_settled(op)).for_each(|op| tables.apply(op));
        // Those that `import` or an earlier agent declared are in neither of these tables.
        let mut removals = neighbours.take_removals();
        removals.iter().for_each(|op| tables.apply(op));
        let mut ops = self.tables.ops_to_reach(&tables);
        removals.retain(|op| !ops.contains(op));
        ops.append(&mut removals);
        self.tell(at, ops);
        Ok(())
    }

    fn tell_of_a_gap(&mut self, at: Instant, why: &str) {
        if self.knows_routes() && self.tables != Tables::default() {
            tracing::warn!(why, "a state may have gone unseen while the tables were read");
            unchecked().into_iter().for_each(|op| self.tell(at, vec![op]));
        }
    }

    fn tell(&mut self, at: Instant, ops: Vec<Op>) {
        ops.iter().for_each(|op| self.tables.apply(op));
        if let Some((_, observations)) = &self.listener {
            drop(observations.blocking_send(Observation { at, ops }));
        }
    }
}

impl Event {
    fn of_kernel(&self) -> Option<&Events> {
        if let Self::Kernel(events) = self { Some(events) } else { None }
    }

    /// Names those that it changes, and that only a reading can see.
    fn settings(&self) -> Vec<Vec<u8>> {
        match self {
            Self::Kernel(events) => events.settings.clone(),
            Self::Other(Input::Changed(name)) => vec![name.as_bytes().into()],
            Self::Other(_) => Vec::new(),
        }
    }

    fn reconfigures(&self) -> bool {
        match self {
            Self::Kernel(events) => events.reconfigures,
            Self::Other(input) => {
                matches!(input, Input::Begin(..) | Input::Changed(_) | Input::Lost)
            }
        }
    }
}
