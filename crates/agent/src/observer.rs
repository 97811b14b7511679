//! Follows the router, and says what each event does to its tables.
//!
//! A plain route message is applied as it is. Everything else makes it read the whole state again:
//! the kernel removes routes with no message when a link or a next hop goes, and drops messages
//! when it has too many.

use std::collections::BTreeSet;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::Context;
use hopcheck_api::unix_us;
use hopcheck_model::{Match, Network, Op, Prefix, SwitchId, Tables, Unmodelled};
use netlink_packet_core::NLM_F_REPLACE;
use netlink_packet_route::route::RouteType;
use netlink_sys::protocols::{NETLINK_NETFILTER, NETLINK_ROUTE};
use tokio::sync::mpsc::UnboundedSender;

use crate::fpm::{self, NextHops};
use crate::netlink::{self, DELETE_NEXT_HOP, DELETE_ROUTE, NEW_NEXT_HOP, NEW_ROUTE};
use crate::router::{Route, Router};

/// The kernel's multicast groups for links, addresses and rules; and for routes and next hops.
const CONFIGURATION_GROUPS: [u32; 5] = [1, 5, 9, 8, 19];
const ROUTE_GROUPS: [u32; 3] = [7, 11, 32];
const NFTABLES_GROUP: u32 = 7;
const TICK: Duration = Duration::from_millis(10);
/// Zebra doesn't mark the end of the routes that it sends on connecting. This much quiet does.
const SETTLED_US: i64 = 500_000;
const MOST_READS: usize = 4;

/// The first has the whole tables. One with no operations says that nothing happened until then.
pub struct Observation {
    pub time_us: i64,
    pub ops: Vec<Op>,
}

type Observations = UnboundedSender<anyhow::Result<Observation>>;

pub enum Input {
    Begin(Arc<Network>, SwitchId, Observations),
    Kernel(Vec<u8>),
    Reread,
    ZebraConnected,
    Zebra(Vec<u8>),
    ZebraGone,
}

#[derive(Clone)]
pub struct Inputs(mpsc::Sender<(i64, Input)>);

impl Inputs {
    /// Starts the threads that read the router, and the observer.
    pub fn listen(fpm: Option<SocketAddr>) -> anyhow::Result<Inputs> {
        let (sender, receiver) = mpsc::channel();
        let inputs = Inputs(sender);
        let groups =
            [&CONFIGURATION_GROUPS[..], if fpm.is_none() { &ROUTE_GROUPS } else { &[] }].concat();
        for (protocol, groups) in
            [(NETLINK_ROUTE, groups), (NETLINK_NETFILTER, vec![NFTABLES_GROUP])]
        {
            let socket = netlink::subscribe(protocol, &groups)
                .context("can't follow the kernel; run with CAP_NET_ADMIN")?;
            let inputs = inputs.clone();
            std::thread::spawn(move || {
                loop {
                    let datagram =
                        socket.recv_from_full().ok().filter(|_| protocol == NETLINK_ROUTE);
                    inputs.send(datagram.map_or(Input::Reread, |(bytes, _)| Input::Kernel(bytes)));
                }
            });
        }
        if let Some(address) = fpm {
            anyhow::ensure!(
                address.ip().is_loopback(),
                "FPM has no authentication, so listen on loopback"
            );
            let (listener, inputs) = (
                TcpListener::bind(address).with_context(|| format!("can't listen on {address}"))?,
                inputs.clone(),
            );
            std::thread::spawn(move || fpm::serve(&listener, &inputs));
        }
        let source = if fpm.is_some() { Source::ZebraGone } else { Source::Kernel };
        std::thread::spawn(move || Observer::new(source).run(&receiver));
        Ok(inputs)
    }

    pub fn send(&self, input: Input) {
        // The observer lives as long as the process.
        drop(self.0.send((unix_us(), input)));
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Kernel,
    ZebraGone,
    /// Zebra is sending its routes, and last did at this time.
    ZebraSettling(i64),
    Zebra,
}

struct Observer {
    source: Source,
    router: Router,
    next_hops: NextHops,
    listener: Option<(Arc<Network>, SwitchId, Observations)>,
    /// As the listener has been told.
    tables: Tables,
    /// The time of the last event that calls for reading everything again.
    outdated_us: Option<i64>,
}

impl Observer {
    fn new(source: Source) -> Observer {
        let (router, next_hops, tables) = Default::default();
        Observer { source, router, next_hops, listener: None, tables, outdated_us: None }
    }

    fn run(mut self, inputs: &Receiver<(i64, Input)>) {
        let mut reads = 0;
        loop {
            let quiet_us = unix_us();
            let done = match inputs.recv_timeout(if self.outdated_us.is_some() {
                Duration::ZERO
            } else {
                TICK
            }) {
                Ok((time_us, input)) => self.handle(time_us, input),
                Err(RecvTimeoutError::Disconnected) => return,
                Err(RecvTimeoutError::Timeout) => self.handle_quiet(quiet_us, inputs, &mut reads),
            };
            if let Err(error) = done
                && let Some((_, _, observations)) = self.listener.take()
            {
                drop(observations.send(Err(error)));
            }
        }
    }

    fn handle_quiet(
        &mut self,
        quiet_us: i64,
        inputs: &Receiver<(i64, Input)>,
        reads: &mut usize,
    ) -> anyhow::Result<()> {
        if matches!(self.source, Source::ZebraSettling(last_us) if quiet_us > last_us + SETTLED_US)
        {
            (self.source, self.outdated_us) = (Source::Zebra, Some(quiet_us));
        }
        let Some(time_us) = self.outdated_us.take() else {
            self.tell(quiet_us, Vec::new());
            return Ok(());
        };
        let is_whole = self.read()?;
        // What came during the reading may be in it, or only half. Under constant churn, go with
        // it even so: the messages that follow put it right.
        *reads += 1;
        if *reads < MOST_READS {
            self.outdated_us = Some(time_us).filter(|_| !is_whole);
            for (time_us, input) in inputs.try_iter() {
                self.outdated_us = Some(time_us);
                self.handle(time_us, input)?;
            }
        }
        if self.outdated_us.is_none() {
            *reads = 0;
            self.tell_everything(time_us)?;
        }
        Ok(())
    }

    fn handle(&mut self, time_us: i64, input: Input) -> anyhow::Result<()> {
        match input {
            Input::Kernel(_) if self.outdated_us.is_some() => {}
            Input::Kernel(bytes) | Input::Zebra(bytes) => {
                return self.handle_messages(time_us, &bytes);
            }
            Input::Begin(network, switch, observations) => {
                (self.listener, self.tables) =
                    (Some((network, switch, observations)), Tables::default());
            }
            Input::Reread => {}
            Input::ZebraConnected => {
                (self.router.routes, self.next_hops) = Default::default();
                self.source = Source::ZebraSettling(time_us);
            }
            Input::ZebraGone => self.source = Source::ZebraGone,
        }
        self.outdated_us = Some(time_us);
        Ok(())
    }

    /// One datagram or frame is one change: zebra replaces a route by deleting and adding it.
    fn handle_messages(&mut self, time_us: i64, bytes: &[u8]) -> anyhow::Result<()> {
        let (mut routes, mut moved) = (Vec::new(), BTreeSet::new());
        for message in netlink::split(bytes) {
            match message.message_type() {
                kind @ (NEW_ROUTE | DELETE_ROUTE) => {
                    let is_replace = message.flags() & NLM_F_REPLACE != 0;
                    routes
                        .extend(netlink::route(&message)?.map(|(dst, it)| {
                            (dst, Route::new(&it), kind == NEW_ROUTE, is_replace)
                        }));
                }
                // The kernel follows it with a message for each route that it alters.
                NEW_NEXT_HOP if self.source == Source::Kernel => {}
                kind @ (NEW_NEXT_HOP | DELETE_NEXT_HOP) if self.source != Source::Kernel => {
                    moved.extend(self.next_hops.handle(message.payload(), kind == NEW_NEXT_HOP)?);
                }
                _ => self.outdated_us = Some(time_us),
            }
        }
        for (&dst, known) in self.router.routes.iter().take_while(|_| !moved.is_empty()) {
            let users = known
                .iter()
                .filter(|route| route.next_hop_id.is_some_and(|id| moved.contains(&id)));
            routes.splice(0..0, users.map(|route| (dst, route.clone(), true, true)));
        }
        let prefixes: BTreeSet<Prefix> = routes.iter().map(|(dst, ..)| *dst).collect();
        let before = self.lower(&prefixes)?;
        routes.into_iter().for_each(|(dst, route, is_new, is_replace)| {
            self.apply(time_us, dst, route, is_new, is_replace)
        });
        if let Source::ZebraSettling(last_us) = &mut self.source {
            *last_us = time_us;
        } else if self.outdated_us.is_none() {
            let ops = before.ops_to_reach(&self.lower(&prefixes)?);
            self.tell(time_us, ops);
        }
        Ok(())
    }

    fn apply(
        &mut self,
        time_us: i64,
        dst: Prefix,
        mut route: Route,
        is_new: bool,
        is_replace: bool,
    ) {
        let known = self.router.routes.entry(dst).or_default();
        if self.source == Source::Kernel {
            let rivals: Vec<usize> = (0..known.len())
                .filter(|&it| (known[it].table, known[it].metric) == (route.table, route.metric))
                .collect();
            match rivals[..] {
                [] if is_new => known.push(route),
                [index] if is_new && is_replace => known[index] = route,
                [index] if !is_new && known[index] == route => _ = known.remove(index),
                // Appending, and removing one of several next hops, have rules of their own.
                _ => self.outdated_us = Some(time_us),
            }
        } else {
            known.retain(|it| it.table != route.table);
            match route.next_hop_id.map(|id| self.next_hops.resolve(id)) {
                Some(Some(hops)) => route.hops = hops,
                Some(None) if route.kind == RouteType::Unicast => route.kind = RouteType::BlackHole,
                _ => {}
            }
            known.extend(is_new.then_some(route));
        }
        if known.is_empty() {
            self.router.routes.remove(&dst);
        }
    }

    fn read(&mut self) -> anyhow::Result<bool> {
        self.router.read_configuration()?;
        if self.source != Source::Kernel {
            return Ok(true);
        }
        let (routes, is_whole) = netlink::dump_routes()?;
        self.router.routes.clear();
        self.router.has_kernel_routes = true;
        routes.iter().for_each(|(dst, route)| {
            self.router.routes.entry(*dst).or_default().push(Route::new(route))
        });
        Ok(is_whole)
    }

    fn lower<'a>(&self, prefixes: impl IntoIterator<Item = &'a Prefix>) -> anyhow::Result<Tables> {
        let Some((network, switch, _)) = &self.listener else { return Ok(Tables::default()) };
        self.router.tables(prefixes, network, *switch)
    }

    fn tell_everything(&mut self, time_us: i64) -> anyhow::Result<()> {
        let ops = match self.source {
            Source::Kernel | Source::Zebra => {
                self.tables.ops_to_reach(&self.lower(self.router.routes.keys())?)
            }
            // Without zebra the routes are neither gone nor unchanged: they aren't known.
            _ if self.tables == Tables::default()
                || self.tables.unmodelled.contains_key("zebra") =>
            {
                Vec::new()
            }
            _ => {
                let why = "the agent has lost zebra's stream of routes".into();
                vec![Op::SetUnmodelled(Arc::new(Unmodelled {
                    id: "zebra".into(),
                    matching: Match::ANY,
                    hook: None,
                    why,
                }))]
            }
        };
        self.tell(time_us, ops);
        Ok(())
    }

    fn tell(&mut self, time_us: i64, ops: Vec<Op>) {
        ops.iter().for_each(|op| self.tables.apply(op));
        if let Some((_, _, observations)) = &self.listener {
            drop(observations.send(Ok(Observation { time_us, ops })));
        }
    }
}
