//! The threads that read the router's sockets, and do nothing else.

use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::Context;
use netlink_sys::Socket;
use netlink_sys::protocols::{NETLINK_NETFILTER, NETLINK_ROUTE, NETLINK_XFRM};

use crate::dumps::Dumps;
use crate::neighbours::{Neighbours, News};
use crate::observer::Observations;
use crate::{fpm, netlink};

/// The kernel's multicast groups for links, `tc`, addresses, rules, forwarding, routes and next hops.
const ROUTING_GROUPS: [u32; 11] = [1, 4, 5, 9, 8, 19, 24, 25, 7, 11, 32];
const NFTABLES_GROUP: u32 = 7;
/// Those for what expires, and for policies.
const IPSEC_GROUPS: [u32; 2] = [2, 4];
const POLL_EVERY: Duration = Duration::from_millis(200);
/// Polling takes no more than one part in this many of a core.
const POLL_REST: u32 = 10;
/// Past this many, the kernel's socket fills and says so, and zebra is made to connect again.
const MOST_QUEUED: usize = 1 << 18;

pub enum Input {
    Begin(Neighbours, Observations),
    /// The cluster has told of other switches' interfaces.
    Neighbours(News),
    Kernel(Vec<u8>),
    /// Something of this name has changed, and only a reading can tell how.
    Changed(&'static str),
    /// What the kernel announces no change of is now so.
    Polled(Dumps),
    /// The kernel has dropped messages.
    Lost,
    /// Nothing is known to have happened.
    Compare,
    ZebraConnected,
    Zebra(Vec<u8>),
    ZebraGone,
}

/// An input, and when it was read.
pub type Timed = (Instant, Input);

#[derive(Clone)]
pub struct Inputs(mpsc::SyncSender<Timed>);

impl Inputs {
    /// Also returns the dumps that [`Input::Polled`] will replace.
    pub fn listen(fpm: Option<&fpm::Settings>) -> anyhow::Result<(Inputs, Receiver<Timed>, Dumps)> {
        const DENIED: &str = "can't follow the kernel; run with CAP_NET_ADMIN";
        let (sender, receiver) = mpsc::sync_channel(MOST_QUEUED);
        let inputs = Inputs(sender);
        let routing = netlink::subscribe(NETLINK_ROUTE, &ROUTING_GROUPS).context(DENIED)?;
        inputs.follow(routing, |bytes| Some(Input::Kernel(bytes)));
        let nftables = netlink::subscribe(NETLINK_NETFILTER, &[NFTABLES_GROUP]).context(DENIED)?;
        inputs.follow(nftables, |bytes| {
            netlink::ends_a_transaction(&bytes).then_some(Input::Changed("nftables"))
        });
        if netlink::has_ipsec() {
            let ipsec = netlink::subscribe(NETLINK_XFRM, &IPSEC_GROUPS).context(DENIED)?;
            inputs.follow(ipsec, |bytes| {
                netlink::changes_a_policy(&bytes).then_some(Input::Changed("IPsec"))
            });
        }
        if let Some(settings) = fpm {
            let (server, inputs) = (fpm::Server::bind(settings)?, inputs.clone());
            std::thread::spawn(move || server.serve(&inputs));
        }
        let polled = Dumps::of_unannounced();
        inputs.poll(polled.clone());
        Ok((inputs, receiver, polled))
    }

    fn follow(&self, socket: Socket, meaning: fn(Vec<u8>) -> Option<Input>) {
        let inputs = self.clone();
        std::thread::spawn(move || {
            loop {
                let input = socket.recv_from_full().map_or(Some(Input::Lost), |it| meaning(it.0));
                input.into_iter().for_each(|it| inputs.send(it));
            }
        });
    }

    fn poll(&self, mut last: Dumps) {
        let inputs = self.clone();
        std::thread::spawn(move || {
            loop {
                let began = Instant::now();
                let dumps = Dumps::of_unannounced();
                let took = began.elapsed();
                if !dumps.has_the_rules_of(&last) {
                    last = dumps.clone();
                    inputs.send(Input::Polled(dumps));
                }
                std::thread::sleep(POLL_EVERY.max(took * POLL_REST));
            }
        });
    }

    /// Waits for room.
    pub fn send(&self, input: Input) {
        // The observer lives as long as the process.
        drop(self.0.send((Instant::now(), input)));
    }

    /// Says whether there was room.
    pub fn offer(&self, input: Input) -> bool {
        self.0.try_send((Instant::now(), input)).is_ok()
    }
}
