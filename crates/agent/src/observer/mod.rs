//! Follows the router, and says what each event does to its tables.
//!
//! Every state that it tells of is one that the router had, or lies under an unmodelled rule.
//!
//! A route message is applied as it is. Everything else makes it read the whole state again: the
//! kernel removes routes with no message when a link or a next hop goes, and drops messages when it
//! has too many. `reading` takes that, and `splice` tells it among the messages that came meanwhile.
//! Where the states between can't be told, there is a **gap**: a rule for all headers stands until a
//! whole state is known again, and the difference is then told as one change.

mod bystanders;
mod reading;
mod splice;
mod undated;
mod zebra;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use hopcheck_client::Span;
use hopcheck_feeds::ListedRules;
use hopcheck_model::{Op, Prefix, Tables};
use tokio::sync::mpsc::Sender;

use self::undated::Undated;
use self::zebra::Zebra;
use crate::doubts::Doubt;
use crate::dumps::Dumps;
use crate::events::{KernelEvent, LinkState, Reconfiguration, RouteEvent};
use crate::gateways::{Forget, Neighbour};
use crate::inputs::{Input, InputQueue, Timed};
use crate::neighbours::Neighbours;
use crate::netlink;
use crate::route::NextHopUse;
use crate::router::Router;

const TICK: Duration = Duration::from_millis(10);

/// The first that lists interfaces has the whole tables. One with no operations says that nothing
/// happened until then.
pub struct Observation {
    /// If it stands for changes that may have happened as early as this.
    pub since: Option<Instant>,
    /// When it was made, unless it has that.
    pub span: Span,
    pub ops: Vec<Op>,
    /// The router's rules have changed, even if no filter has.
    pub has_new_rules: bool,
    /// Ports go down in it, and nobody has shut any of those.
    pub has_lost_carrier: bool,
}

pub type Observations = Sender<Observation>;

/// An input, with the kernel's datagram parsed.
enum ObservedEvent {
    Kernel(KernelEvent),
    Other(Input),
}

/// Events that have yet to be applied.
type Batch = VecDeque<(Instant, ObservedEvent)>;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum ObservationGap {
    /// Every route message has been applied.
    OfStates,
    /// Routes may be wrong too.
    OfRoutes,
}

pub struct Observer {
    /// `None` if routes come from the kernel.
    zebra: Option<Zebra>,
    router: Router,
    polled: Dumps,
    /// `None` until it runs.
    forget: Option<mpsc::Sender<Forget>>,
    /// The failed neighbours that have been a route's next hop since they failed. That route may come back.
    dead_gateways: BTreeSet<Neighbour>,
    /// The interfaces whose last message said that they were shut.
    shut: BTreeSet<u32>,
    listener: Option<(Neighbours, Observations)>,
    /// As the listener has been told, and up to when.
    tables: Tables,
    told_at: Instant,
    /// For the inputs that are being handled, by when they were read, the earliest that they may be from.
    earliest: BTreeMap<Instant, Instant>,
    /// The router's rules when it was last lowered, and whether a change of them is yet to be told.
    rules: ListedRules,
    has_new_rules: bool,
    gap: Option<ObservationGap>,
    undated: Option<Undated>,
    /// The events that are being applied are parts of one change, which is told after them.
    is_gathering: bool,
    /// A route may not be as the last reading had it. Another is due when it is quiet.
    is_unsure: bool,
    has_advertised_routes: bool,
    /// When something expires, of which the kernel says nothing, and from when that may be looked into.
    expiry: Option<Instant>,
    rested_at: Instant,
}

impl Observer {
    /// Fails if the router can't be read.
    pub fn new(has_fpm: bool, polled: Dumps) -> anyhow::Result<Observer> {
        Ok(Observer {
            zebra: has_fpm.then(Zebra::default),
            router: Router::new(Dumps::of_announced()?, false)?,
            polled,
            forget: None,
            dead_gateways: BTreeSet::new(),
            shut: BTreeSet::new(),
            listener: None,
            tables: Tables::default(),
            told_at: Instant::now(),
            earliest: BTreeMap::new(),
            rules: ListedRules::default(),
            has_new_rules: false,
            gap: None,
            undated: None,
            is_gathering: false,
            is_unsure: false,
            has_advertised_routes: false,
            expiry: None,
            rested_at: Instant::now(),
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

    pub fn run(mut self, mut queue: InputQueue) -> anyhow::Result<()> {
        self.forget = Some(queue.forget.clone());
        loop {
            let (now, mut read_until) = (Instant::now(), queue.read_until());
            let is_read = |it: &Undated| it.span.until <= read_until;
            if self.undated.as_ref().is_some_and(is_read) {
                self.handle(queue.drain()?, &mut queue)?;
                self.undated.as_ref().is_some_and(is_read).then(|| self.end_undated());
                continue;
            }
            let input = match self.expiry.take_if(|it| now >= self.rested_at.max(*it)) {
                // After what is waiting, which is older.
                Some(due) => {
                    let span = Span { since: reading::expired_since(due), until: now };
                    Ok(queue.drain()?.into_iter().chain([(span, Input::Changed)]).collect())
                }
                None => {
                    let look_again = |_| {
                        read_until = queue.read_until();
                        queue.next(Duration::ZERO)
                    };
                    queue.next(TICK).or_else(look_again).map(|it| vec![it])
                }
            };
            match input {
                Ok(inputs) => self.handle(inputs, &mut queue)?,
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                Err(RecvTimeoutError::Timeout) if self.is_unsure && now >= self.rested_at => {
                    self.handle(vec![(Span::at(now), Input::Compare)], &mut queue)?
                }
                // Without zebra it says nothing, not even that time has passed, so the switch goes stale.
                Err(RecvTimeoutError::Timeout) if self.is_telling() && self.undated.is_none() => {
                    self.tell(now.min(read_until), Vec::new())
                }
                Err(RecvTimeoutError::Timeout) => {}
            }
            self.see_if_zebra_has_settled()?;
        }
    }

    fn handle(&mut self, inputs: Vec<Timed>, queue: &mut InputQueue) -> anyhow::Result<()> {
        let is_comparison = inputs.iter().any(|it| matches!(it.1, Input::Compare));
        let mut batch = self.events_of(inputs)?;
        self.apply_what_needs_no_reading(&mut batch)?;
        if is_comparison || self.gap.is_some() || !batch.is_empty() {
            self.read(batch, queue)?;
        }
        self.earliest.clear();
        Ok(())
    }

    fn events_of(&mut self, inputs: Vec<Timed>) -> anyhow::Result<Batch> {
        let reconfigured = |interface| {
            KernelEvent::Reconfigured(Reconfiguration { interface, ..Reconfiguration::default() })
        };
        let mut batch = Batch::new();
        for (Span { since, until: at }, input) in inputs {
            self.earliest.entry(at).and_modify(|it| *it = since.min(*it)).or_insert(since);
            match input {
                Input::Kernel(datagram) => {
                    for message in netlink::split(&datagram) {
                        let event = match (KernelEvent::parse(&message)?, &self.zebra) {
                            (Some(KernelEvent::Route(RouteEvent { dst, route, .. })), Some(_)) => {
                                // Only an address's route is a part of what happened to its interface.
                                let hop = route.hops.first().filter(|_| route.is_own());
                                // A rule that names its table may be among the events that are yet to be read.
                                let counts =
                                    route.is_own() || self.router.may_be_for_rules(dst, &route);
                                counts.then(|| reconfigured(hop.map(|it| it.interface)))
                            }
                            (Some(KernelEvent::NextHopDeleted(all)), Some(_)) => {
                                let is_used = all.iter().any(|it| self.router.own_routes_use(it));
                                is_used.then(|| reconfigured(None))
                            }
                            (event, _) => event,
                        };
                        if let Some(KernelEvent::Reconfigured(it)) = &event
                            && let (Some(index), Some(link)) = (it.interface, it.link)
                        {
                            self.note_link(index, link);
                        }
                        batch.extend(event.map(|it| (at, ObservedEvent::Kernel(it))));
                    }
                }
                Input::Polled(dumps) => {
                    self.polled = dumps;
                    batch.push_back((at, ObservedEvent::Kernel(reconfigured(None))));
                }
                Input::Undated { since } => self.note_undated(Span { since, until: at }),
                Input::Advertisement => self.is_unsure |= self.has_advertised_routes,
                Input::Changed => batch.push_back((at, ObservedEvent::Kernel(reconfigured(None)))),
                other => batch.push_back((at, ObservedEvent::Other(other))),
            }
        }
        Ok(batch)
    }

    /// Stops at the first event that needs one. In a gap none does, since a reading follows anyway.
    fn apply_what_needs_no_reading(&mut self, batch: &mut Batch) -> anyhow::Result<()> {
        while let Some((_, event)) = batch.front_mut() {
            event.reconfigure_if(|it| self.uses(it));
            if self.gap.is_none() && event.reconfiguration().is_some() {
                break;
            }
            batch.pop_front().into_iter().try_for_each(|it| self.apply(it))?;
        }
        Ok(())
    }

    fn note_link(&mut self, index: u32, link: LinkState) {
        match link {
            LinkState::Shut => self.shut.insert(index),
            _ => self.shut.remove(&index),
        };
        if link != LinkState::Up {
            self.forget(Forget::Link(index));
        }
    }

    fn forget(&self, what: Forget) {
        // The poll lives as long as the process.
        drop(self.forget.as_ref().map(|it| it.send(what)));
    }

    fn forget_departed_hosts(&mut self) {
        let gateways = &self.router.gateways;
        self.dead_gateways.retain(|it| gateways.has_failed(it));
        if gateways.resolutions.keys().any(|it| gateways.has_failed(it)) {
            self.dead_gateways.extend(self.router.next_hops().filter(|it| gateways.has_failed(it)));
        }
        let hosts = gateways.collected.difference(&self.dead_gateways).copied().collect();
        self.forget(Forget::Hosts(hosts));
    }

    fn uses(&self, next_hop: &NextHopUse) -> bool {
        self.router.routes.count_uses(std::iter::empty())(next_hop) > 0
    }

    /// Does what can be done with no reading.
    fn apply(&mut self, (at, event): (Instant, ObservedEvent)) -> anyhow::Result<()> {
        match event {
            ObservedEvent::Kernel(KernelEvent::Route(event)) => {
                self.change_routes(at, vec![event])?
            }
            ObservedEvent::Kernel(KernelEvent::NextHopDeleted(uses)) => {
                if uses.iter().any(|it| self.uses(it)) {
                    self.open_gap(
                        at,
                        ObservationGap::OfStates,
                        "a next hop was deleted during a reading",
                    );
                }
            }
            ObservedEvent::Other(Input::Lost) => {
                self.open_gap(self.told_at, ObservationGap::OfRoutes, "the kernel dropped messages")
            }
            ObservedEvent::Other(Input::Begin(neighbours, observations)) => {
                (self.listener, self.undated) = (Some((*neighbours, observations)), None);
                (self.tables, self.gap) = (Tables::default(), Some(ObservationGap::OfRoutes));
                self.doubt_without_zebra(at);
            }
            ObservedEvent::Other(Input::Neighbours(news)) => {
                if self.listener.as_mut().is_some_and(|it| it.0.handle_news(news)) {
                    self.tell_everything(at)?;
                }
            }
            ObservedEvent::Other(Input::Gateways(gateways)) => {
                let around = self.listener.as_ref().and_then(|it| it.0.surroundings());
                if self.router.replace_gateways(gateways, around) {
                    self.tell_everything(at)?;
                }
                self.forget_departed_hosts();
            }
            ObservedEvent::Other(Input::Zebra(frame)) => self.handle_frame(at, &frame)?,
            ObservedEvent::Other(Input::ZebraConnected(peer)) => {
                self.handle_zebra_connected(at, peer)
            }
            ObservedEvent::Other(Input::ZebraGone) => self.handle_zebra_gone(at),
            ObservedEvent::Kernel(KernelEvent::Reconfigured(_)) | ObservedEvent::Other(_) => {}
        }
        Ok(())
    }

    fn change_routes(&mut self, at: Instant, events: Vec<RouteEvent>) -> anyhow::Result<()> {
        let is_told = self.is_telling() && !events.is_empty();
        let prefixes: BTreeSet<Prefix> = events.iter().map(|it| it.dst).collect();
        self.router.discount_hops(&prefixes);
        let around = self.listener.as_ref().and_then(|it| it.0.surroundings());
        let around = around.filter(|it| is_told && self.router.can_lower_apart(&events, it));
        let before =
            around.map(|it| self.with_routes_as_told(self.router.route_tables(&prefixes, it)));
        let mut is_clear = true;
        for event in events {
            let hops = event.route.hops.iter().filter_map(|it| Some((it.interface, it.gateway?)));
            self.dead_gateways.extend(hops.filter(|it| self.router.gateways.has_failed(it)));
            self.has_advertised_routes |= event.route.may_be_advertised();
            self.expiry = reading::earliest(self.expiry, reading::look_after(&event.route));
            match self.zebra {
                Some(_) => self.router.routes.apply_zebras(event),
                None => is_clear &= self.router.routes.apply_kernels(event, false),
            }
        }
        match before
            .zip(around.map(|it| self.with_routes_as_told(self.router.route_tables(&prefixes, it))))
        {
            _ if !is_clear => self.open_gap(
                at,
                ObservationGap::OfRoutes,
                "one of several routes with the same metric changed",
            ),
            Some((_, after))
                if after.premises.by_id().values().any(|it| hopcheck_feeds::is_of_a_backup(it))
                    || after.routes.keys().any(|it| self.has_lacked(it.0)) =>
            {
                self.tell_everything(at)?
            }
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

    fn has_lacked(&self, vrf: hopcheck_model::VrfId) -> bool {
        self.listener.as_ref().is_some_and(|it| it.0.absent_vrfs.contains(vrf))
    }

    fn knows_routes(&self) -> bool {
        self.zebra.as_ref().is_none_or(Zebra::has_sent_all)
    }

    /// Whether `router` is a state that the router had, and someone is there to be told.
    fn is_telling(&self) -> bool {
        self.knows_routes() && self.gap.is_none() && !self.is_gathering && self.listener.is_some()
    }

    fn has_told_tables(&self) -> bool {
        !self.tables.interfaces.is_empty()
    }

    fn tell_everything(&mut self, at: Instant) -> anyhow::Result<()> {
        if self.is_telling() {
            let ops = self.news()?;
            self.tell(at, ops);
        }
        Ok(())
    }

    /// What takes the listener to `router`.
    fn news(&mut self) -> anyhow::Result<Vec<Op>> {
        let Some((neighbours, _)) = &mut self.listener else { return Ok(Vec::new()) };
        let device = self.router.device()?;
        let containers = neighbours.declare_containers(&device);
        let (interfaces, around) = neighbours.declare(&device);
        let (mut tables, mut local) = self.router.tables(device, around);
        local.extend(containers);
        neighbours.close_absent_vrfs(&mut tables);
        hopcheck_feeds::claim_filters(&mut tables);
        // A link that is shut loses its IPv6 addresses, and they must stay a link's.
        (tables.local, tables.interfaces) = (self.tables.local.clone(), interfaces);
        // A subnet that has gone may be an outage.
        tables.owned = self.tables.owned.clone();
        local.iter().filter(|op| !neighbours.has_settled(op)).for_each(|op| tables.apply(op));
        // Those that `import` or an earlier agent declared are in neither of these tables.
        let mut removals = neighbours.take_removals();
        removals.iter().for_each(|op| tables.apply(op));
        let mut ops = self.tables.ops_to_reach(&self.with_routes_as_told(tables));
        removals.retain(|op| !ops.contains(op));
        ops.append(&mut removals);
        let earlier = std::mem::replace(&mut self.rules, self.router.interfaces().listed_rules());
        self.has_new_rules |= earlier != self.rules;
        Ok(ops)
    }

    fn open_gap(&mut self, at: Instant, gap: ObservationGap, why: &str) {
        if self.gap.is_none() && self.knows_routes() && self.has_told_tables() {
            tracing::warn!(why, "a state may have gone unseen");
            self.tell(at, vec![Doubt::Reading.begin()]);
        }
        self.gap = self.gap.filter(|it| *it > gap).or(Some(gap));
    }

    /// The rule ends in a change of its own, so that what follows gets a firm verdict.
    fn end_doubt(&mut self, at: Instant, doubt: Doubt) {
        if doubt.is_in(&self.tables) {
            self.tell(at, vec![doubt.end()]);
        }
    }

    fn tell(&mut self, at: Instant, ops: Vec<Op>) {
        ops.iter().for_each(|op| self.tables.apply(op));
        self.told_at = self.told_at.max(at);
        let has_new_rules = std::mem::take(&mut self.has_new_rules);
        self.pass_on(self.observation((None, at), ops, has_new_rules));
    }

    fn observation(
        &self,
        (since, at): (Option<Instant>, Instant),
        ops: Vec<Op>,
        has_new_rules: bool,
    ) -> Observation {
        let downed = ops.iter().filter_map(|op| match op {
            Op::SetPort { port, up: false } => Some(port),
            _ => None,
        });
        let is_shut = |port| self.shut.iter().any(|&it| self.router.name_of(it) == Some(port));
        let has_lost_carrier = downed.clone().next().is_some() && !downed.clone().any(is_shut);
        // Word that nothing has happened is about a moment.
        let earliest = self.earliest.get(&at).filter(|_| since.is_none() && !ops.is_empty());
        let span = Span { since: earliest.copied().unwrap_or(at), until: at };
        Observation { since, span, ops, has_new_rules, has_lost_carrier }
    }
}

impl ObservedEvent {
    fn route(&self) -> Option<&RouteEvent> {
        if let Self::Kernel(KernelEvent::Route(event)) = self { Some(event) } else { None }
    }

    fn reconfiguration(&self) -> Option<&Reconfiguration> {
        if let Self::Kernel(KernelEvent::Reconfigured(it)) = self { Some(it) } else { None }
    }

    /// Most next hops are deleted once nothing uses them. For the others a reading is needed.
    fn reconfigure_if(&mut self, is_used: impl Fn(&NextHopUse) -> bool) {
        if matches!(self, Self::Kernel(KernelEvent::NextHopDeleted(all)) if all.iter().any(is_used))
        {
            *self = Self::Kernel(KernelEvent::Reconfigured(Reconfiguration::default()));
        }
    }

    /// Whether a reading that it came during may be of no one state.
    fn spoils_a_reading(&self) -> bool {
        self.reconfiguration().is_some() || matches!(self, Self::Other(Input::Lost))
    }
}
